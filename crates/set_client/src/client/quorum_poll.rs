//! Lets all requests of a node that wait for a set's write quorum share one series of polls.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::SetClient;

const QUORUM_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The last poll that has ended.
#[derive(Clone, Copy)]
pub(super) enum QuorumPoll {
    Succeeded { started_at: Instant },
    Failed { ended_at: Instant },
}

impl SetClient {
    /// Returns after a successful [`Self::check_write_quorum`] that has started since this call.
    pub async fn wait_for_write_quorum(&self) {
        let called_at = Instant::now();
        let mut last_poll = self.last_quorum_poll.lock().await;
        loop {
            match *last_poll {
                Some(QuorumPoll::Succeeded { started_at }) if started_at >= called_at => return,
                Some(QuorumPoll::Failed { ended_at }) => {
                    sleep_until(ended_at + QUORUM_POLL_INTERVAL).await;
                }
                _ => {}
            }
            let started_at = Instant::now();
            *last_poll = Some(match self.check_write_quorum().await {
                Ok(()) => QuorumPoll::Succeeded { started_at },
                Err(_) => QuorumPoll::Failed { ended_at: Instant::now() },
            });
        }
    }
}
