//! Receives each FLUSH as a write, so that the kernel submits other commands while it is pending.
//!
//! A loop device turns a FLUSH into an fsync of its backing file, and FUSE blocks all writes to a file
//! during its fsync. A SAS drive therefore has two loop devices: the file system uses the upper one,
//! which is backed by the lower one, which is backed by the FUSE file. The lower device has one more
//! page, the *flush page*, which is kept dirty in the page cache. An fsync of the lower device starts
//! by writing that page and waiting for it, without any lock. That write is the model's FLUSH.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;

use fuser::ReplyWrite;

use crate::device::{Device, Request};

pub const PAGE_SIZE: u32 = 4096;

/// Returns the channel for the writes of the flush page, which is at `offset` of `lower_device`.
pub fn start_flush_thread(
    device: Arc<Device>,
    lower_device: PathBuf,
    offset: u64,
) -> mpsc::Sender<ReplyWrite> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        for reply in receiver {
            // An fsync that finds the page clean waits for this write instead. Marking the page
            // before the FLUSH starts ensures that this FLUSH covers the writes of that fsync.
            match mark_page_dirty(&lower_device, offset) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    panic!("write to {}: {error}", lower_device.display())
                }
                _ => device.submit_request(Request::FlushPage { reply }, Vec::new()),
            }
        }
    });
    sender
}

/// Closes `lower_device` again, because an open loop device cannot be detached.
fn mark_page_dirty(lower_device: &Path, offset: u64) -> io::Result<()> {
    File::options().write(true).open(lower_device)?.write_all_at(&[0; PAGE_SIZE as usize], offset)
}
