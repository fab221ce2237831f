//! The two operator steps that let a blank disk count as one that has lost nothing: formatting a
//! new cluster, and resetting a set that has too few disks with state left to catch up from.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{DiskFormatState, FormatDisk, ReadFormatState};
use barrow_protocol::reports::SetStatus;
use barrow_set_client::{CallError, SetClient};
use barrow_types::{
    Incarnation, MemberIndex, MemberSet, READ_QUORUM, SET_SIZE, SetId, WRITE_QUORUM,
};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryFutureExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Administration;
use super::lost_set::LostSet;

/// How long a set may take to serve again after its reset.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// Retrying helps once the nodes have started.
    #[error(
        "set {set} needs {required_count} disks, and `barrow admin status` shows why these are \
         unavailable: {}",
        disks.join(", ")
    )]
    DisksUnavailable { set: u32, required_count: usize, disks: Vec<String> },
    #[error(
        "the cluster holds data, and only {formatted_count} disks of set {set} are formatted; \
         restore its other disks, or reset the set if they are lost"
    )]
    SetLost { set: u32, formatted_count: usize },
    #[error("set {set} has {formatted_count} formatted disks, so it recovers without a reset")]
    SetNotLost { set: u32, formatted_count: usize },
    #[error("set {set} does not exist")]
    UnknownSet { set: u32 },
    #[error(
        "set {set} cannot be reset until every other set accepts writes, or is lost and has all \
         its disks open, because they may own its keys: {source}"
    )]
    OwnersUnknown { set: u32, source: StoreError },
    #[error(
        "the blank disks of set {set} have not copied the records of its other disks; repeat the \
         command while all 12 work: {source}"
    )]
    MembersNotMerged { set: u32, source: StoreError },
    #[error("formatting {disk} failed: {source}")]
    Disk { disk: String, source: CallError },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FormatReport {
    /// The disks that this call formatted.
    pub formatted_count: usize,
    /// Disks that were not open. Each joins by itself once it is.
    pub unavailable_disks: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResetReport {
    pub formatted_disks: Vec<String>,
    /// The objects that the surviving disks knew before the reset. All but those stored inline in
    /// their registers are lost.
    pub previous_status: SetStatus,
}

#[derive(Default)]
struct FormatState {
    blank: MemberSet,
    formatted: MemberSet,
    blank_incarnations: Vec<(MemberIndex, Incarnation)>,
    has_data: bool,
}

impl FormatState {
    fn get_unavailable(&self) -> MemberSet {
        !(self.blank | self.formatted)
    }

    fn to_lost_set(&self, set: SetClient) -> LostSet {
        let blank_incarnations = self.blank_incarnations.clone();
        LostSet { set, survivors: self.formatted, blank_incarnations }
    }

    fn require_disks(&self, set: &SetClient, required_count: usize) -> Result<(), FormatError> {
        if (!self.get_unavailable()).len() >= required_count {
            return Ok(());
        }
        let disks = set.describe_members(self.get_unavailable());
        Err(FormatError::DisksUnavailable { set: set.id.0, required_count, disks })
    }
}

impl Administration {
    /// Formats the blank disks of a cluster that holds no data yet. It can be repeated.
    pub async fn format_cluster(&self) -> Result<FormatReport, FormatError> {
        // An added set may have data, and may be all that remains of the cluster.
        let sets = self.cluster.list_possible_sets();
        let states = sets.iter().map(|set| self.read_format_state(set, WRITE_QUORUM));
        let states: Vec<_> = sets.iter().zip(try_join_all(states).await?).collect();
        let has_data = states.iter().any(|(_, state)| state.has_data);
        // A new cluster starts with the newest formats, unless some of its programs are older.
        if !has_data && let Err(error) = self.cluster.raise_version(Duration::ZERO).await {
            tracing::info!(%error, "the new cluster starts with an earlier cluster version");
        }
        let (mut report, mut formatting) = (FormatReport::default(), Vec::new());
        for (set, state) in &states {
            report.unavailable_disks.extend(set.describe_members(state.get_unavailable()));
            let formatted_count = state.formatted.len();
            if !has_data {
                report.formatted_count += state.blank.len();
                formatting.push(self.format_blank_disks(set, state));
            } else if formatted_count < READ_QUORUM && self.cluster.find_set(set.id).is_some() {
                return Err(FormatError::SetLost { set: set.id.0, formatted_count });
            }
        }
        try_join_all(formatting).await?;
        Ok(report)
    }

    /// Formats the `sets` of an expansion that is not active. All disks of a set must be open,
    /// unless it has data from an earlier attempt.
    pub async fn format_added_sets(&self, sets: &[SetClient]) -> Result<(), FormatError> {
        let format_set = async |set| {
            let state = self.read_format_state(set, 0).await?;
            if state.has_data {
                return Ok(());
            }
            state.require_disks(set, SET_SIZE)?;
            self.format_blank_disks(set, &state).await
        };
        try_join_all(sets.iter().map(format_set)).await.map(drop)
    }

    /// Lets a set that has lost the state of 5 or more disks serve again, and accepts the loss.
    /// All 12 disks must be open, so that no survivor is overlooked.
    pub async fn reset_set(&self, id: SetId) -> Result<ResetReport, FormatError> {
        // Any set may own keys of this one.
        let refresh = self.refresh_map_without_quorum().await;
        refresh.map_err(|source| FormatError::OwnersUnknown { set: id.0, source })?;
        let set = &self.cluster.find_set(id).ok_or(FormatError::UnknownSet { set: id.0 })?;
        let state = self.read_format_state(set, MemberSet::ALL.len()).await?;
        let formatted_count = state.formatted.len();
        if formatted_count >= READ_QUORUM {
            return Err(FormatError::SetNotLost { set: set.id.0, formatted_count });
        }
        let previous_status = self.get_set_status(set, state.formatted, MemberSet::EMPTY).await;
        let target = state.to_lost_set(set.clone());
        let merge = target.merge_members().await;
        merge.map_err(|source| FormatError::MembersNotMerged { set: id.0, source })?;
        let lost = self.list_lost_sets().await;
        let restoration = async {
            self.restore_ownership(&target, &lost).await?;
            self.restore_shared_records(&target, &lost).await
        };
        restoration.await.map_err(|source| FormatError::OwnersUnknown { set: id.0, source })?;
        self.format_blank_disks(set, &state).await?;
        if let Err(error) = self.synchronize_reset_set(set).await {
            tracing::warn!(set = set.id.0, %error, "the buckets are synchronized in the background");
        }
        tracing::warn!(
            set = set.id.0,
            object_count = previous_status.object_count,
            "a set was reset"
        );
        Ok(ResetReport { formatted_disks: set.describe_members(state.blank), previous_status })
    }

    /// Refreshes the map. If no set has a quorum, it learns the expansions from the disks that have
    /// survived, and fails unless they cover the configured map.
    async fn refresh_map_without_quorum(&self) -> Result<(), StoreError> {
        let Err(error) = self.cluster.refresh_map().await else { return Ok(()) };
        for set in self.cluster.list_possible_sets() {
            let lost = self.read_format_state(&set, 0).await.unwrap_or_default().to_lost_set(set);
            self.cluster
                .learn_expansions(|id| lost.read_surviving_record(id).map_ok(|it| it.1))
                .await?;
        }
        if self.cluster.get_map().epoch < self.cluster.map.epoch { Err(error) } else { Ok(()) }
    }

    async fn list_lost_sets(&self) -> Vec<LostSet> {
        let find_lost_set = async |set: SetClient| {
            let state = self.read_format_state(&set, SET_SIZE).await.ok()?;
            (state.formatted.len() < READ_QUORUM).then(|| state.to_lost_set(set))
        };
        join_all(self.cluster.list_sets().into_iter().map(find_lost_set))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    /// Waits until a `set` that was reset serves, and exchanges the buckets with the other sets,
    /// whose copies may be older than its survivors' records.
    async fn synchronize_reset_set(&self, set: &SetClient) -> Result<(), StoreError> {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        loop {
            let sets = self.cluster.list_active_sets();
            match self.gateway.copy_records(&sets, &sets, &[]).await {
                Err(error @ StoreError::NoQuorum { set: id, .. }) if id != set.id => {
                    return Err(error);
                }
                // The disks of `set` start to serve one by one.
                Err(_) if Instant::now() < deadline => sleep(CATCH_UP_POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    async fn read_format_state(
        &self,
        set: &SetClient,
        required_count: usize,
    ) -> Result<FormatState, FormatError> {
        let mut state = FormatState::default();
        let mut replies = set.call_members(MemberSet::ALL, &ReadFormatState);
        while let Some((member, reply)) = replies.next().await {
            let Ok(reply) = reply else { continue };
            let DiskFormatState { is_blank, has_data } = reply.value;
            state.blank_incarnations.extend(is_blank.then_some((member, reply.report.incarnation)));
            if is_blank { &mut state.blank } else { &mut state.formatted }.insert(member);
            state.has_data |= has_data;
        }
        state.require_disks(set, required_count)?;
        Ok(state)
    }

    async fn format_blank_disks(
        &self,
        set: &SetClient,
        state: &FormatState,
    ) -> Result<(), FormatError> {
        let format_disk = |&(member, incarnation)| async move {
            let call = FormatDisk { address: set.get_address(member), incarnation };
            let reply = self.cluster.call_node(set.disks[member].node, &call).await;
            let disk = set.describe_member(member);
            reply
                .and_then(|result| Ok(result?))
                .map_err(|source| FormatError::Disk { disk, source })
        };
        let calls: Vec<_> = state.blank_incarnations.iter().map(format_disk).collect();
        join_all(calls).await.into_iter().collect()
    }
}
