//! A simulated network link, which the concurrent bodies of one client share.

use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// How far a sender may be ahead of the link. Without it, the timer's resolution would limit the rate.
const BUFFER_TIME: Duration = Duration::from_millis(10);

pub(crate) struct Link {
    bytes_per_second: NonZeroU64,
    /// When the link has carried every byte that it was given so far.
    idle_time: Mutex<Instant>,
}

impl Link {
    pub fn new(bytes_per_second: NonZeroU64) -> Self {
        Self { bytes_per_second, idle_time: Mutex::new(Instant::now()) }
    }

    /// Waits until the link has carried `byte_count` bytes after those of earlier calls.
    pub async fn transmit_bytes(&self, byte_count: u64) {
        let seconds = byte_count as f64 / self.bytes_per_second.get() as f64;
        let end_time = {
            let mut idle_time = self.idle_time.lock();
            *idle_time = Instant::now().max(*idle_time) + Duration::from_secs_f64(seconds);
            *idle_time
        };
        sleep_until(end_time - BUFFER_TIME).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_senders_share_the_rate_and_idle_time_is_not_saved() {
        let link = Link::new(NonZeroU64::new(1000).unwrap());
        tokio::time::sleep(Duration::from_secs(60)).await;
        let start = Instant::now();
        tokio::join!(link.transmit_bytes(1000), link.transmit_bytes(2000));
        assert_eq!(start.elapsed() + BUFFER_TIME, Duration::from_secs(3));
    }
}
