//! Tasks that other nodes start on this one. A task can take longer than a call, so its caller polls it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// How long one call waits for its task. It is below the timeout of the call.
const POLL_DURATION: Duration = Duration::from_secs(4);

/// The running tasks, and those whose result no caller has fetched yet.
pub(crate) struct PolledTasks<K, T>(Arc<Mutex<BTreeMap<K, Task<T>>>>);

/// Each receiver is a call that waits for the result.
type Task<T> = Arc<watch::Sender<Option<T>>>;

/// Tells a task about its callers.
pub(crate) struct Callers<T>(Task<T>);

impl<K, T> Default for PolledTasks<K, T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Ord + Send + 'static, T: Clone + Send + Sync + 'static> PolledTasks<K, T> {
    /// Returns the result of the task `id`, or `None` if it is still running after [`POLL_DURATION`]. It
    /// starts the task with `start` unless that exists.
    pub async fn poll_task<F: Future<Output = T> + Send + 'static>(
        &self,
        environment: &Environment,
        id: K,
        start: impl FnOnce(Callers<T>) -> F,
    ) -> Option<T> {
        let start_task = || {
            let task = Task::default();
            let future = start(Callers(task.clone()));
            let (tasks, id, sender) = (self.0.clone(), id.clone(), task.clone());
            environment.spawn_task(async move {
                sender.send_replace(Some(future.await));
                // The caller may be between two calls, or may have stopped.
                sleep(POLL_DURATION).await;
                let mut tasks = tasks.lock();
                if tasks.get(&id).is_some_and(|other| Arc::ptr_eq(other, &sender)) {
                    tasks.remove(&id);
                }
            });
            task
        };
        let mut result = self.0.lock().entry(id.clone()).or_insert_with(start_task).subscribe();
        _ = timeout(POLL_DURATION, result.wait_for(Option::is_some)).await;
        let result = result.borrow().clone();
        if result.is_some() {
            self.0.lock().remove(&id);
        }
        result
    }
}

impl<T> Callers<T> {
    /// Returns once no call has waited for the task for [`POLL_DURATION`].
    pub async fn wait_until_gone(&self) {
        loop {
            self.0.closed().await;
            // A call that starts in either half still waits at its end.
            sleep(POLL_DURATION / 2).await;
            if self.0.is_closed() {
                sleep(POLL_DURATION / 2).await;
                if self.0.is_closed() {
                    return;
                }
            }
        }
    }
}
