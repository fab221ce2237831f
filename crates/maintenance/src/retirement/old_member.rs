//! Calls one old disk, which may have bad sectors, a lost database or transient errors.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use barrow_consensus::{AcceptorState, StartVector};
use barrow_disk::registers::IndexRow;
use barrow_disk::{DiskError, DiskResult};
use barrow_gateway::RecordDisk;
use barrow_protocol::StoreError;
use barrow_protocol::envelope::NodeCall;
use barrow_protocol::messages::{
    CheckOldDatabase, DiskScan, ExchangeRetirements, OldDisk, OldVolume, ReadOldRegisters,
    ScanOldIndex,
};
use barrow_protocol::selection::Position;
use barrow_set_client::{CallError, Cluster};
use barrow_types::{DiskId, Limit, RegisterId, Retirements};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::sleep;

/// Keys or registers per call.
pub(super) const PAGE_LENGTH: Limit<usize> = Limit::new(64, 2);
/// The delays before the repetitions of a call that a disk has failed.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::ZERO, Duration::from_millis(10), Duration::from_millis(100)];
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_FAILED_PROBES: usize = 4;

/// The handle to one old disk on any node.
pub(super) struct OldMember<'a> {
    cluster: &'a Cluster,
    pub disk: OldDisk,
    /// The member's latest move. A disk that had it before that lacks the later changes.
    pub member_epoch: u32,
    /// Once it is set, the disk counts as one without records.
    database_error: OnceLock<DiskError>,
    /// The reply to [`CheckOldDatabase`], which precedes the first read of a record.
    starts: OnceCell<DiskResult<Option<StartVector>>>,
    /// The merged `starts` of all disks of this generation that have been read.
    latest_starts: Arc<Mutex<StartVector>>,
}

impl<'a> OldMember<'a> {
    pub fn new(
        cluster: &'a Cluster,
        disk: OldDisk,
        latest_starts: Arc<Mutex<StartVector>>,
    ) -> Self {
        Self {
            cluster,
            disk,
            member_epoch: 0,
            database_error: OnceLock::new(),
            starts: OnceCell::new(),
            latest_starts,
        }
    }

    pub fn describe_location(&self) -> String {
        describe_location(self.cluster, &self.disk)
    }

    /// Returns why a read of the disk's database has failed.
    pub fn get_database_error(&self) -> Option<&DiskError> {
        self.database_error.get()
    }

    /// Makes the disk count as one without records.
    pub fn skip_database(&self, reason: &str) {
        _ = self.database_error.set(DiskError::InvalidArgument(reason.into()));
    }

    /// Returns whether the database has failed with an error that may be transient.
    pub fn has_io_error(&self) -> bool {
        matches!(self.get_database_error(), Some(DiskError::Io(_)))
    }

    /// Returns whether the reads so far have found every record that the disk's member has accepted.
    pub fn has_all_records(&self) -> bool {
        self.get_database_error().is_none()
            && self.starts.get() != Some(&Ok(None))
            && !self.is_replaced()
    }

    /// Returns whether the reads so far show that another disk has become this one's member.
    pub fn is_replaced(&self) -> bool {
        let Some(Ok(Some(starts))) = self.starts.get() else { return false };
        let member = self.disk.member;
        starts.get_start_number(member) < self.latest_starts.lock().get_start_number(member)
            || starts.get_member_epoch(member) < self.member_epoch
    }

    /// The inner error means that the data is missing or damaged. The outer one means that the disk
    /// or its node does not answer, which says nothing about the data.
    pub async fn call_disk<T, C: NodeCall<Reply = DiskResult<T>>>(
        &self,
        create_call: impl Fn(OldDisk) -> C,
    ) -> Result<DiskResult<T>, StoreError> {
        use DiskError::{Corrupt, Io, NotFound, Overloaded, Stalled};
        let mut delays = RETRY_DELAYS.into_iter();
        let reason = loop {
            let reply = self.cluster.call_node(self.disk.node, &create_call(self.disk.clone()));
            let reply = tokio::select! {
                biased;
                reply = reply => reply,
                error = self.wait_until_unresponsive() => Err(error),
            };
            match (reply, delays.next()) {
                (Ok(Err(Io(_) | Overloaded | Stalled)), Some(delay)) => sleep(delay).await,
                (Ok(result @ (Ok(_) | Err(NotFound | Corrupt(_) | Io(_)))), _) => {
                    return Ok(result);
                }
                (Ok(Err(error)), _) => break error.to_string(),
                (Err(error), _) => break error.to_string(),
            }
        };
        Err(StoreError::DiskUnreachable { disk: self.describe_location(), reason })
    }

    /// A call may take minutes, so only further calls tell a slow disk from a frozen node.
    async fn wait_until_unresponsive(&self) -> CallError {
        let mut failure_count = 0;
        loop {
            sleep(PROBE_INTERVAL).await;
            let probe = ExchangeRetirements(Retirements::default());
            match self.cluster.call_node(self.disk.node, &probe).await {
                Ok(_) => failure_count = 0,
                Err(error) if failure_count + 1 == MAX_FAILED_PROBES => return error,
                Err(_) => failure_count += 1,
            }
        }
    }

    /// Returns `None` if the database is unreadable. The disk's shards do not depend on it.
    async fn call_database<T, C: NodeCall<Reply = DiskResult<T>>>(
        &self,
        create_call: impl Fn(OldDisk) -> C,
    ) -> Result<Option<T>, StoreError> {
        if self.get_database_error().is_some() {
            return Ok(None);
        }
        let check_database = || self.call_disk(CheckOldDatabase);
        let result = match self.starts.get_or_try_init(check_database).await? {
            Ok(starts) => {
                starts.iter().for_each(|starts| self.latest_starts.lock().merge(starts));
                self.call_disk(create_call).await?
            }
            Err(error) => Err(error.clone()),
        };
        Ok(result.map_err(|error| self.database_error.set(error)).ok())
    }

    pub async fn scan_page(&self, prefix: Bytes, start: Bytes) -> Result<DiskScan, StoreError> {
        let limit = PAGE_LENGTH.get();
        let create_call =
            |disk| ScanOldIndex { disk, prefix: prefix.clone(), start: start.clone(), limit };
        let scan = self.call_database(create_call).await?;
        Ok(scan.unwrap_or(DiskScan { rows: Vec::new(), end: Position::End }))
    }
}

/// Returns a name such as `store7:/mnt/old`, or `store7/disk3` for a configured disk.
pub(super) fn describe_location(cluster: &Cluster, disk: &OldDisk) -> String {
    let map = cluster.get_largest_map();
    match &disk.volume {
        &OldVolume::Position(index) => map.get_disk_name(DiskId { node: disk.node, index }),
        OldVolume::Path(path) => format!("{}:{path}", map.get_node_name(disk.node)),
    }
}

#[async_trait]
impl RecordDisk for OldMember<'_> {
    async fn scan_index(&self, prefix: Bytes) -> Result<Vec<IndexRow>, StoreError> {
        let (mut rows, mut position) = (Vec::new(), Position::At(prefix.clone()));
        while let Position::At(start) = position {
            let scan = self.scan_page(prefix.clone(), start).await?;
            rows.extend(scan.rows);
            position = scan.end;
        }
        Ok(rows)
    }

    async fn read_states(&self, ids: Vec<RegisterId>) -> Result<Vec<AcceptorState>, StoreError> {
        let mut states = Vec::new();
        for ids in ids.chunks(PAGE_LENGTH.get()) {
            let page = self.call_database(|disk| ReadOldRegisters { disk, ids: ids.into() });
            states.extend(page.await?.unwrap_or_else(|| vec![AcceptorState::default(); ids.len()]));
        }
        Ok(states)
    }
}
