//! The clock and the output file of a run.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::history::{Event, Time};

pub struct Recorder {
    start: Instant,
    last_time: Mutex<Time>,
    file: Mutex<File>,
}

impl Recorder {
    pub fn new(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
        Ok(Self { start: Instant::now(), last_time: Mutex::new(0), file: Mutex::new(file) })
    }

    pub fn get_time(&self) -> Time {
        let mut time = self.last_time.lock();
        *time = (*time + 1).max(self.start.elapsed().as_micros() as Time);
        *time
    }

    pub fn record_event(&self, event: &Event) {
        let line = serde_json::to_string(event).expect("events are serializable") + "\n";
        self.file.lock().write_all(line.as_bytes()).expect("the history file is writable");
    }

    pub fn record_fault(&self, description: String) {
        self.record_event(&Event::Fault { time: self.get_time(), description });
    }

    pub fn log_progress(&self, phase: &str) {
        eprintln!("{:7.1} s  {phase}", self.start.elapsed().as_secs_f64());
    }
}
