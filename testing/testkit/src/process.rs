//! Processes addressed by pidfd, so that a signal never reaches a process that reuses a pid.

use std::fs::File;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde::Serialize;

/// What a process consumes, from `/proc`.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ResourceUsage {
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
    pub thread_count: u64,
    pub descriptor_count: u64,
    /// User plus system time since the start.
    pub cpu_time: Duration,
}

/// A process that is killed on drop.
pub(crate) struct Process {
    pub(crate) pid: i32,
    pidfd: OwnedFd,
    child: Option<Child>,
}

impl Process {
    /// Takes control of a process that another one started.
    pub fn from_pid(pid: i32) -> Result<Self> {
        let pidfd = pidfd_open(Pid::from_raw(pid).context("pid is 0")?, PidfdFlags::empty())
            .with_context(|| format!("cannot open process {pid}"))?;
        Ok(Self { pid, pidfd, child: None })
    }

    /// Starts `command` with its output appended to `log_path`.
    ///
    /// The process gets SIGTERM when the calling thread ends, so a killed test leaves no cluster.
    #[allow(unsafe_code)]
    pub fn spawn(command: &mut Command, log_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let set_death_signal =
            || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?);
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(set_death_signal) };
        let child = command.spawn().with_context(|| format!("cannot run {command:?}"))?;
        let mut process = Self::from_pid(child.id() as i32)?;
        process.child = Some(child);
        Ok(process)
    }

    /// Sends `signal`, unless the process has already exited.
    pub fn send_signal(&self, signal: Signal) {
        let _ = pidfd_send_signal(&self.pidfd, signal);
    }

    pub fn has_exited(&self) -> bool {
        self.poll_exit(Some(&Timespec::default()))
    }

    pub fn get_resource_usage(&self) -> Result<ResourceUsage> {
        let process = procfs::process::Process::new(self.pid)?;
        let (stat, status) = (process.stat()?, process.status()?);
        let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        Ok(ResourceUsage {
            resident_bytes: status.vmrss.unwrap_or(0) << 10,
            peak_resident_bytes: status.vmhwm.unwrap_or(0) << 10,
            thread_count: status.threads,
            descriptor_count: process.fd_count()? as u64,
            cpu_time: Duration::from_secs_f64(cpu_seconds),
        })
    }

    /// Sends SIGSTOP, and blocks until it has taken effect or the process has exited.
    ///
    /// The kernel gives the signal to one thread. The others run on until that one gets a CPU.
    pub fn pause(&self) {
        self.send_signal(Signal::STOP);
        while !self.has_exited() && !self.is_stopped().unwrap_or(false) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn is_stopped(&self) -> Result<bool> {
        let mut threads = procfs::process::Process::new(self.pid)?.tasks()?;
        Ok(threads.all(|thread| {
            thread.and_then(|thread| thread.stat()).is_ok_and(|stat| stat.state == 'T')
        }))
    }

    fn poll_exit(&self, timeout: Option<&Timespec>) -> bool {
        let mut descriptors = [PollFd::from_borrowed_fd(self.pidfd.as_fd(), PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, timeout)) == Ok(1)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
        self.poll_exit(None);
        if let Some(child) = &mut self.child {
            let _ = child.wait();
        }
    }
}
