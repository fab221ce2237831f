//! Limits the read phases that a node runs for one register at a time.
//!
//! Every reply carries the whole record, which can have megabytes, and a node drops the replies that
//! exceed its memory limit. So further readers form a batch, which shares the next phase. A batch
//! closes before its phase starts, so its result is newer than the arrival of each of its readers.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use barrow_consensus::Payload;
use barrow_protocol::StoreError;
use barrow_types::{Limit, MemberSet, RegisterId};
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::client::SetClient;

const MAX_CONCURRENT_PHASES: Limit<usize> = Limit::new(4, 1);
/// A batch exceeds the limit after this long, because the running phases may await lost messages.
const BATCH_TIMEOUT: Duration = Duration::from_millis(250);

/// A register and the quorum of its read.
type ReadId = (RegisterId, usize);
type PhaseResult = Result<Option<Payload>, StoreError>;

/// The registers of one set that have readers.
#[derive(Default)]
pub(crate) struct ReadBatches(Mutex<BTreeMap<ReadId, Weak<RegisterReaders>>>);

struct RegisterReaders {
    set: SetClient,
    id: ReadId,
    phase_permits: Semaphore,
    open_batch: Mutex<Option<WeakShared<BoxFuture<'static, PhaseResult>>>>,
}

impl SetClient {
    /// Returns the result of a read phase that started after this call.
    pub(super) async fn run_batched_read(&self, id: RegisterId, quorum: usize) -> PhaseResult {
        let readers = self.join_readers((id, quorum));
        if let Ok(_permit) = readers.phase_permits.try_acquire() {
            return readers.run_phase().await;
        }
        let batch = {
            let mut open_batch = readers.open_batch.lock();
            let batch = open_batch.as_ref().and_then(WeakShared::upgrade);
            let batch = batch.unwrap_or_else(|| readers.clone().run_batch().boxed().shared());
            *open_batch = batch.downgrade();
            batch
        };
        batch.await
    }

    fn join_readers(&self, id: ReadId) -> Arc<RegisterReaders> {
        let mut registers = self.read_batches.0.lock();
        registers.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let readers = Arc::new(RegisterReaders {
                set: self.clone(),
                id,
                phase_permits: Semaphore::new(MAX_CONCURRENT_PHASES.get()),
                open_batch: Mutex::default(),
            });
            registers.insert(id, Arc::downgrade(&readers));
            readers
        })
    }
}

impl RegisterReaders {
    async fn run_batch(self: Arc<Self>) -> PhaseResult {
        let _permit = timeout(BATCH_TIMEOUT, self.phase_permits.acquire()).await;
        *self.open_batch.lock() = None;
        self.run_phase().await
    }

    async fn run_phase(&self) -> PhaseResult {
        let (register, quorum) = self.id;
        self.set.run_read_phase(register, quorum, MemberSet::ALL).await
    }
}

impl Drop for RegisterReaders {
    fn drop(&mut self) {
        let mut registers = self.set.read_batches.0.lock();
        // A new reader may have replaced the entry already.
        if registers.get(&self.id).is_some_and(|it| it.strong_count() == 0) {
            registers.remove(&self.id);
        }
    }
}
