//! Finds a node that answers, normally with one message.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

/// After each such delay without an answer, the number of running probes doubles.
const PROBE_DELAY: Duration = Duration::from_millis(100);

/// Returns the first success of `probes`, or the last error. Panics if `probes` is empty.
pub async fn race_probes<T, E>(
    mut probes: impl Iterator<Item = impl Future<Output = Result<T, E>>>,
) -> Result<T, E> {
    let mut running: FuturesUnordered<_> = probes.by_ref().take(1).collect();
    loop {
        match timeout(PROBE_DELAY, running.next()).await {
            Err(_) => running.extend(probes.by_ref().take(running.len())),
            Ok(result) => {
                let result = result.expect("there is at least one probe");
                if result.is_err() {
                    running.extend(probes.next());
                }
                if result.is_ok() || running.is_empty() {
                    return result;
                }
            }
        }
    }
}
