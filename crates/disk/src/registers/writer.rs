//! Group commit: the operations that arrive during one fsync share the next one.

use std::sync::Arc;

use barrow_runtime::Environment;
use barrow_types::RegisterId;
use tokio::sync::{broadcast, mpsc, oneshot};
use tokio::time::Instant;

use super::batch::Batch;
use super::database::Database;
use super::failure::Failure;
use crate::budget::{Account, Charge, Demand};
use crate::space::SpaceAccount;
use crate::{DiskError, DiskIo, DiskResult, IoClass};

/// Bounds the operations that wait for a stalled disk.
const QUEUE_CAPACITY: usize = 2048;
/// Bounds their records, including those of the batch that is being written.
pub(super) const MAX_QUEUED_BYTES: usize = 64 << 20;
/// A record is in memory as it was received and as it is encoded for the log.
const COPY_COUNT: u64 = 2;
const MAX_BATCH_SIZE: usize = 256;

/// Edits the batch, and returns the function that replies once the batch is durable.
type Operation = Box<dyn FnOnce(&mut Batch) -> Result<Completion, Failure> + Send>;
type Completion = Box<dyn FnOnce() + Send>;

/// A handle to the task that writes one opening of the database. The task ends with the last one.
#[derive(Clone)]
pub(super) struct Writer {
    pub database: Arc<Database>,
    pub opened_at: Instant,
    queue: mpsc::Sender<Operation>,
    memory: Account,
}

impl Writer {
    pub fn spawn(
        database: Database,
        io: &DiskIo,
        environment: &Environment,
        space: &Arc<SpaceAccount>,
        changes: &broadcast::Sender<Vec<RegisterId>>,
    ) -> Self {
        let database = Arc::new(database);
        let (queue, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let memory = io.get_accounts().record_bytes.clone();
        let (io, space, changes) = (io.clone(), space.clone(), changes.clone());
        environment.spawn_task(run_writer(database.clone(), io, space, receiver, changes));
        Self { database, opened_at: Instant::now(), queue, memory }
    }

    /// An empty queue accepts any record, so that the largest one can be written too.
    fn reserve_memory(&self, byte_count: usize) -> Option<Charge> {
        let (used, amount) = (self.memory.get_used(), COPY_COUNT * byte_count as u64);
        let fits = used + amount <= COPY_COUNT * MAX_QUEUED_BYTES as u64
            && self.memory.can_charge(amount, Demand::Required);
        (fits || used == 0).then(|| self.memory.charge(amount))
    }

    /// Returns the result of `operation` once its effect is durable. It holds `byte_count` bytes of
    /// records.
    pub async fn submit_operation<T: Send + 'static>(
        &self,
        byte_count: usize,
        operation: impl FnOnce(&mut Batch) -> Result<T, Failure> + Send + 'static,
    ) -> DiskResult<T> {
        let charge = self.reserve_memory(byte_count).ok_or(DiskError::Overloaded)?;
        let (sender, receiver) = oneshot::channel();
        let queued = self.queue.try_send(Box::new(move |batch| {
            let result = operation(batch)?;
            // The caller may have stopped waiting.
            Ok(Box::new(move || {
                drop(charge);
                _ = sender.send(result);
            }))
        }));
        if queued.is_err() {
            return Err(DiskError::Overloaded);
        }
        // A batch is dropped if the database has failed or the I/O queue has refused the job.
        let get_cause = |_| {
            let failure = self.database.file.check_health().err();
            failure
                .or_else(|| self.database.batch_error.lock().clone())
                .unwrap_or(DiskError::Overloaded)
        };
        receiver.await.map_err(get_cause)
    }
}

async fn run_writer(
    database: Arc<Database>,
    io: DiskIo,
    space: Arc<SpaceAccount>,
    mut queue: mpsc::Receiver<Operation>,
    changes: broadcast::Sender<Vec<RegisterId>>,
) {
    let mut extended_turn = None;
    loop {
        let mut operations = Vec::new();
        if queue.recv_many(&mut operations, MAX_BATCH_SIZE).await == 0 {
            return;
        }
        let mut turn = match extended_turn.take() {
            Some(turn) => turn,
            None => io.wait_for_register_turn().await,
        };
        let remaining_count = MAX_BATCH_SIZE - operations.len();
        operations.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(remaining_count));
        let (database, space) = (database.clone(), space.clone());
        let commit = io.run_job(IoClass::Metadata, move |file_system| {
            let written_bytes = database.file.get_written_bytes();
            let result = database.write_batch(file_system, |batch| {
                let results = operations.into_iter().map(|operation| operation(batch));
                let completions = results.collect::<Result<Vec<_>, _>>()?;
                let needs_sync = !batch.updates.is_empty();
                Ok((completions, std::mem::take(&mut batch.changed_registers), needs_sync))
            });
            // Only the file system knows how many of a checkpoint's pages were new.
            if database.file.get_written_bytes() != written_bytes
                && let Ok(measured) = file_system.get_space()
            {
                space.set_space(measured);
            }
            result
        });
        if let Ok((completions, changed_registers, has_synced)) = commit.await {
            if has_synced {
                turn.record_sync();
            }
            completions.into_iter().for_each(|complete| complete());
            if !changed_registers.is_empty() {
                // Sending fails only while there is no subscriber.
                _ = changes.send(changed_registers);
            }
        }
        extended_turn = (!queue.is_empty() && turn.try_extend()).then_some(turn);
    }
}
