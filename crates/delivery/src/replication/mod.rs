//! Copies the pending versions of one key to one destination, oldest first.
//!
//! A copy under compliance retention can never be deleted, so no attempt may create a second one:
//!
//! - Each copy records the id of its source, and every attempt first looks for that (`lookup`).
//! - A multipart copy uses one remote upload, whose id is in the key's record (`multipart`).
//! - Every other write expires soon after its worker has confirmed the queue's claim. A worker waits
//!   for [`SETTLING_DELAY`] after any attempt whose write may be in flight, which outlasts that.
//! - A remote checks the expiry only at the start of a request. A PutObject is therefore also
//!   conditional on the remote object that the worker saw, and its last byte is sent only while the
//!   worker has the claim (`object`).
//!
//! `decisions`, `attributes` and `retention` say what to write. A version is complete once its copy has been
//! read back (`verification`), and a queue ends once the right version is current there (`head`).

mod attributes;
mod comparison;
mod decisions;
mod existing;
mod findings;
mod head;
mod lookup;
#[cfg(test)]
mod model;
mod multipart;
mod object;
mod part_distribution;
mod part_tasks;
mod recovery;
mod retention;
mod transfers;
mod validation;
mod verification;
mod window;

use std::sync::Arc;
use std::time::Duration;

use barrow_gateway::LocatedKey;
use barrow_protocol::StoreError;
use barrow_protocol::records::{
    CopyOutcome, CopyQueue, CopyResult, DeliveryRules, Destination, ExistingSelection, KeyRecord,
    PendingCopy, QueueClaim, RemoteUpload, Version, VersionLabel,
};
use barrow_types::{Limit, ObjectKey, Timestamp, VersionId};
use tokio::time::{Instant, sleep};

pub use self::comparison::{CompareCopies, ComparisonPage, CopyDifference};
use self::decisions::LocalEntry;
use self::lookup::CopyFinder;
pub(crate) use self::part_tasks::PartTasks;
pub use self::recovery::RemoteCopy;
pub use self::transfers::Transfers;
use crate::dispatcher::{Delivery, Predecessor, SETTLING_DELAY, WRITE_LIFETIME};
use crate::error::{DeliveryError, DeliveryResult};
use crate::targets::RemoteTarget;

/// The queue's position and age are stored after this many versions.
const CHUNK_LENGTH: Limit<usize> = Limit::new(32, 2);
/// No request starts or ends with less time left than this. A confirmation that is too old means
/// that this process may have been paused since the disks answered.
const MIN_TIME_TO_DEADLINE: Duration = Duration::from_secs(4);

/// One attempt of one node to empty a [`CopyQueue`].
struct QueueRun<'a> {
    delivery: &'a Delivery,
    key: &'a LocatedKey,
    destination: &'a Destination,
    /// `None` if no rule names the destination any longer, so that the versions are only dequeued.
    finder: Option<CopyFinder>,
    claim: QueueClaim,
    /// From a read of the key's record that precedes the read of the version being copied.
    upload: Option<RemoteUpload>,
    /// Whether an earlier attempt may have copied a pending version, or may still be doing so.
    is_resumed: bool,
    /// The failure of a version that does not hold back the later ones.
    deferred_error: Option<DeliveryError>,
    /// [`KeyRecord::get_last_stamp`] at the last read.
    last_stamp: u64,
    /// The head that this attempt has queued, because it was not current at the destination.
    requeued_head: Option<VersionId>,
}

impl Delivery {
    pub(crate) async fn copy_versions(
        &self,
        key: &LocatedKey,
        destination: &Destination,
        queue: CopyQueue,
        predecessor: Predecessor,
    ) -> DeliveryResult<()> {
        let is_resumed = predecessor != Predecessor::None;
        let rules = self.read_rules(key, destination).await?;
        let mut finder = None;
        if rules.is_some() {
            let mut created = self.create_finder(&key.name, destination)?;
            if is_resumed && queue.version_count > 0 {
                // While the remote is down, this fails before the claim costs a swap.
                created.find_current(None).await?;
            }
            finder = Some(created);
        }
        let claim = match queue.claim.filter(|_| !is_resumed) {
            Some(claim) => claim,
            None => self.claim_queue(key, destination, queue.claim).await?,
        };
        if predecessor == Predecessor::Silent {
            sleep(SETTLING_DELAY).await;
        }
        let mut run = QueueRun {
            delivery: self,
            key,
            destination,
            finder,
            claim,
            upload: None,
            is_resumed,
            deferred_error: None,
            last_stamp: 0,
            requeued_head: None,
        };
        let result = run.run_passes(rules).await;
        if let Err(error) = result {
            run.defer_error(error);
        }
        run.deferred_error.map_or(Ok(()), Err)
    }

    /// Returns the bucket's rules if any names `destination`. Queued versions are copied even if that is
    /// disabled.
    async fn read_rules(
        &self,
        key: &LocatedKey,
        destination: &Destination,
    ) -> Result<Option<Arc<DeliveryRules>>, StoreError> {
        let settings = match self.gateway.get_key_bucket(key).await {
            Err(StoreError::NoSuchBucket) => return Ok(None),
            bucket => bucket?.settings,
        };
        Ok(settings.delivery.filter(|rules| rules.has_destination(destination)))
    }

    fn create_finder(
        &self,
        key: &ObjectKey,
        destination: &Destination,
    ) -> DeliveryResult<CopyFinder> {
        let remote: Arc<RemoteTarget> = self.get_targets().get_remote(destination, &key.bucket)?;
        Ok(CopyFinder::new(
            remote,
            ObjectKey::new(&destination.bucket, &key.key),
            self.gateway.has_stamps(),
        ))
    }

    async fn claim_queue(
        &self,
        key: &LocatedKey,
        destination: &Destination,
        previous: Option<QueueClaim>,
    ) -> DeliveryResult<QueueClaim> {
        let node = self.gateway.cluster.node;
        let claim = |record: &mut KeyRecord| record.claim_copy_queue(destination, previous, node);
        key.change_record(claim).await?.ok_or(DeliveryError::ClaimLost)
    }
}

impl<'a> QueueRun<'a> {
    /// Ends with the queue, after a deferred error, or once the destination has gained or lost its rules.
    async fn run_passes(&mut self, mut rules: Option<Arc<DeliveryRules>>) -> DeliveryResult<()> {
        while rules.is_none() == self.finder.is_none()
            && self.run_pass(rules.as_deref()).await?
            && self.deferred_error.is_none()
        {
            rules = self.delivery.read_rules(self.key, self.destination).await?;
        }
        Ok(())
    }

    /// Copies the versions that are pending now. Returns whether to continue with another pass.
    async fn run_pass(&mut self, rules: Option<&DeliveryRules>) -> DeliveryResult<bool> {
        let (gateway, key) = (&self.delivery.gateway, self.key);
        let mut record = key.read_durable_record().await?;
        // The older versions must reach the destination first.
        for selection in ExistingSelection::list_selections(rules, &key.name.key) {
            if selection.destination == self.destination && record.needs_existing_scan(&selection) {
                gateway.queue_existing_versions(key, &selection).await?;
                record = key.read_durable_record().await?;
            }
        }
        let Some(queue) = self.adopt_queue(&record)? else { return Ok(false) };
        self.abort_unused_upload().await?;
        if queue.version_count == 0 {
            return self.finish_queue(&queue).await;
        }
        let current = record.get_current_label().copied();
        let labels = match current {
            Some(label) if label.sequence <= queue.first_sequence => vec![label],
            _ => gateway.list_version_labels(key, &record, queue.first_sequence).await?,
        };
        // A version that is newer than `record` belongs to the next pass.
        let last_sequence = current.map_or(0, |label| label.sequence);
        let labels = Vec::from_iter(labels.into_iter().filter(|it| it.sequence <= last_sequence));
        for chunk in labels.chunks(CHUNK_LENGTH.get()) {
            if !self.copy_chunk(chunk).await? {
                return Ok(false);
            }
            let last = chunk[chunk.len() - 1];
            if !self.advance_queue(&queue, (last.sequence + 1, last.published)).await? {
                return Ok(false);
            }
        }
        match labels.last() {
            Some(last) if last.sequence == last_sequence => Ok(true),
            _ => self.advance_queue(&queue, (last_sequence + 1, Timestamp(0))).await,
        }
    }

    /// Returns false once the queue has ended, or the destination has gained or lost its rules.
    async fn copy_chunk(&mut self, labels: &[VersionLabel]) -> DeliveryResult<bool> {
        for label in labels {
            let version = self.key.set.read_version(self.key.get_upload_ref(label.upload)).await?;
            let Some(version) = version else { continue };
            let Some(pending) = version.find_pending_copy(self.destination) else { continue };
            let result = match self.copy_version(&version, pending).await {
                Err(error @ DeliveryError::Store(StoreError::ObjectLost { .. })) => {
                    self.defer_error(error);
                    continue;
                }
                result => result?,
            };
            let gateway = &self.delivery.gateway;
            let (record, has_rules) =
                gateway.record_copy(&self.key.name, self.destination, &result).await?;
            if let CopyOutcome::Verified { .. } = result.outcome {
                let labels = [("target", self.destination.remote.clone())];
                metrics::counter!("barrow_replication_versions_total", &labels).increment(1);
            }
            if self.adopt_queue(&record)?.is_none() || has_rules != self.finder.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn copy_version(
        &mut self,
        version: &Version,
        pending: PendingCopy,
    ) -> DeliveryResult<CopyResult> {
        let (outcome, is_remote_current) = match self.finder.take() {
            None => (CopyOutcome::Cancelled, false),
            Some(mut finder) => {
                // A reload may have removed the remote, or changed its key.
                let targets = self.delivery.get_targets();
                finder.remote = targets.get_remote(self.destination, &self.key.name.bucket)?;
                let result = self.send_version(&mut finder, version).await;
                self.finder = Some(finder);
                result?
            }
        };
        let version = version.label.get_unique_id();
        let (claim, number) = (self.claim, pending.number);
        Ok(CopyResult { claim, version, number, outcome, is_remote_current })
    }

    fn describe_entry<'b>(&self, version: &'b Version) -> LocalEntry<'b>
    where
        'a: 'b,
    {
        let site = self.delivery.gateway.get_site_id(&self.key.name.bucket);
        LocalEntry { version, destination: self.destination, site, last_stamp: self.last_stamp }
    }

    /// Keeps the first unsettled write, because that decides when the next attempt may start.
    fn defer_error(&mut self, error: DeliveryError) {
        if !matches!(self.deferred_error, Some(DeliveryError::Unsettled(_))) {
            self.deferred_error = Some(error);
        }
    }

    /// Has no effect after a deferred error, whose version is still pending. Returns whether the queue
    /// still exists.
    async fn advance_queue(
        &mut self,
        previous: &CopyQueue,
        position: (u64, Timestamp),
    ) -> DeliveryResult<bool> {
        if self.deferred_error.is_some() {
            return Ok(true);
        }
        let advance = |record: &mut KeyRecord| {
            record.advance_copy_queue(self.destination, previous, position);
            record.clone()
        };
        let record = self.key.change_record(advance).await?;
        Ok(self.adopt_queue(&record)?.is_some())
    }

    /// Returns the queue of `record`, and takes its remote upload.
    fn adopt_queue(&mut self, record: &KeyRecord) -> DeliveryResult<Option<CopyQueue>> {
        let Some(queue) = record.find_copy_queue(self.destination) else { return Ok(None) };
        if queue.claim != Some(self.claim) {
            return Err(DeliveryError::ClaimLost);
        }
        self.upload.clone_from(&queue.upload);
        self.last_stamp = record.get_last_stamp();
        Ok(Some(queue.clone()))
    }

    /// Fails if another node has claimed the queue. Returns the deadline for a write: no successor
    /// starts its attempt before that.
    fn confirm_claim(&self) -> impl Future<Output = DeliveryResult<Instant>> + Send + use<> {
        let (key, destination, expected) = (self.key.clone(), self.destination.clone(), self.claim);
        async move {
            let deadline = Instant::now() + WRITE_LIFETIME;
            let record = key.read_record().await?;
            match record.find_copy_queue(&destination).and_then(|queue| queue.claim) {
                claim if claim != Some(expected) => Err(DeliveryError::ClaimLost),
                _ if is_deadline_near(deadline) => Err(StoreError::Timeout.into()),
                _ => Ok(deadline),
            }
        }
    }
}

fn is_deadline_near(deadline: Instant) -> bool {
    Instant::now() + MIN_TIME_TO_DEADLINE > deadline
}
