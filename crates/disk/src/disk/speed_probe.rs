//! Measures how fast an idle device writes, so that placement need not find that out with a master.
//!
//! The probe appends growing blocks to a file until their size dominates their time. It thus takes a healthy hard
//! disk about 0.25 s, and adapts to any speed. The time of the smallest write is subtracted, because
//! shards share their seeks and fsyncs.

use std::io;
use std::time::Duration;

use barrow_buffer::{ALIGNMENT, AlignedBuffer};
use tokio::time::Instant;

use crate::{Disk, DiskResult, FileSystem, IoClass, OpenMode};

const MAX_WRITE_SIZE: usize = 4 << 20;
const GROWTH_FACTOR: usize = 4;
/// A transfer that takes less, or less than the smallest write, cannot be told from a seek.
const MIN_TRANSFER_TIME: Duration = Duration::from_millis(50);
/// The result for any disk that is at least this fast.
const MAX_BYTES_PER_SECOND: f64 = MAX_WRITE_SIZE as f64 / MIN_TRANSFER_TIME.as_secs_f64();

impl Disk {
    /// Returns the bytes per second of a large write. The disk must have ample space.
    pub async fn probe_write_speed(&self) -> DiskResult<u64> {
        self.run_job(IoClass::Metadata, |disk, file_system| {
            let path = disk.0.temporary_files.generate_path();
            let result = probe_file(file_system, &path);
            disk.abandon_file(path, None);
            Ok(result? as u64)
        })
        .await
    }
}

fn probe_file(file_system: &dyn FileSystem, path: &str) -> io::Result<f64> {
    let (file, mut offset) = (file_system.open_file(path, OpenMode::Create)?, 0);
    find_write_speed(|size| {
        let mut content = AlignedBuffer::allocate(size);
        content.fill(0xa5);
        let started_at = Instant::now();
        file.write_extent_at(&[&content], offset)?;
        offset += size as u64;
        file.sync_data().map(|()| started_at.elapsed())
    })
}

/// `time_write` returns how long a durable write of the given size has taken.
fn find_write_speed(mut time_write: impl FnMut(usize) -> io::Result<Duration>) -> io::Result<f64> {
    let (mut size, mut overhead) = (ALIGNMENT, Duration::MAX);
    while size <= MAX_WRITE_SIZE {
        let is_measurable = |time: Duration| {
            time.checked_sub(overhead).is_some_and(|it| it >= MIN_TRANSFER_TIME.max(overhead))
        };
        let mut time = time_write(size)?;
        // One slow write is a straggler, and two are a slow disk.
        if is_measurable(time) {
            time = time.min(time_write(size)?);
        }
        if is_measurable(time) {
            return Ok(size as f64 / (time - overhead).as_secs_f64());
        } else if size as f64 >= MAX_BYTES_PER_SECOND * time.as_secs_f64() {
            break;
        }
        (size, overhead) = (size * GROWTH_FACTOR, overhead.min(time));
    }
    Ok(MAX_BYTES_PER_SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn speed_is_independent_of_the_latency_and_of_one_straggler() {
        for (bytes_per_second, latency_ms) in [(3e5, 0), (1e6, 30), (12e6, 30), (200e6, 100)] {
            for straggler_index in 0..8 {
                let mut write_indexes = 0..;
                let time_write = |size| {
                    let is_straggler = write_indexes.next() == Some(straggler_index);
                    let latency =
                        Duration::from_millis(latency_ms + 3000 * u64::from(is_straggler));
                    Ok(latency + Duration::from_secs_f64(size as f64 / bytes_per_second))
                };
                let speed = find_write_speed(time_write).unwrap();
                let ratio = speed / bytes_per_second.min(MAX_BYTES_PER_SECOND);
                assert!((1.0..1.4).contains(&ratio), "{speed} instead of {bytes_per_second} B/s");
            }
        }
    }
}
