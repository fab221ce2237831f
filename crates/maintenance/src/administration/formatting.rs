//! Formats the disks of a new cluster or an expansion, which lets a blank disk count as one that has
//! lost nothing.

use std::time::Duration;

use barrow_protocol::messages::{DiskFormatState, FormatDisk, ReadFormatState};
use barrow_set_client::{CallError, SetClient};
use barrow_types::{Incarnation, MemberIndex, MemberSet, READ_QUORUM, SET_SIZE, WRITE_QUORUM};
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use super::Administration;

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

    /// Returns whether all 12 disks of `set` are open, and fewer than 8 have its state.
    pub(crate) async fn is_set_lost(&self, set: &SetClient) -> bool {
        let state = self.read_format_state(set, SET_SIZE).await;
        state.is_ok_and(|state| state.formatted.len() < READ_QUORUM)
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
