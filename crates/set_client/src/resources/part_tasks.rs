//! Work on a whole part that the readers of its windows share.

use std::num::NonZeroUsize;
use std::sync::Arc;

use barrow_protocol::StoreError;
use barrow_runtime::Environment;
use barrow_types::{PartNumber, PartVersion, UploadRef};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lru::LruCache;
use parking_lot::Mutex;

use crate::read::window::Window;

/// The stripe CRCs of this many parts take 0.5 MB, or 40 MB if the parts have the largest size.
const CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

type Key = (UploadRef, PartNumber, PartVersion);
type Outcome<T> = Result<Option<T>, StoreError>;
type Task<T> = Shared<BoxFuture<'static, Outcome<T>>>;

/// At most one task per part. It outlives its callers, so that the retry of a request that has timed
/// out does not start over.
pub struct PartTasks<T: 'static>(Arc<Mutex<LruCache<Key, Task<T>>>>);

impl<T: 'static> Default for PartTasks<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(LruCache::sparse(CAPACITY))))
    }
}

impl<T: Clone + Send + Sync + 'static> PartTasks<T> {
    /// Returns the outcome of the task for the part of `window`, which it starts if there is none.
    /// Only an outcome with a value is kept for later calls.
    pub(crate) fn run_task<F: Future<Output = Outcome<T>> + Send + 'static>(
        &self,
        environment: &Environment,
        window: &Window,
        create_task: impl FnOnce() -> F,
    ) -> Task<T> {
        let (key, tasks) = (get_key(window), Arc::downgrade(&self.0));
        let spawn = || {
            let task = create_task().inspect(move |outcome| {
                if let (Ok(None) | Err(_), Some(tasks)) = (outcome, tasks.upgrade()) {
                    tasks.lock().pop(&key);
                }
            });
            environment.spawn_with_output(task).shared()
        };
        self.0.lock().get_or_insert(key, spawn).clone()
    }

    pub(crate) fn forget_result(&self, window: &Window) {
        self.0.lock().pop(&get_key(window));
    }
}

fn get_key(Window { upload, part, .. }: &Window) -> Key {
    (*upload, part.number, part.version)
}
