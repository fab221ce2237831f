//! Formats the disks of a new cluster or an expansion, which lets a blank disk count as one that has
//! lost nothing.
//!
//! A cluster id is formatted only once, because the disks of the first format may merely be offline.
//! The nodes' state files remember that format. In case all of those are lost too, the sets first get
//! a new generation. A repeated or concurrent format continues an unfinished one.

use std::time::Duration;

use barrow_protocol::StoreError;
use barrow_protocol::messages::{DiskFormatState, FormatDisk, ReadFormatState};
use barrow_set_client::{CallError, Retry, SetClient, UpgradeError};
use barrow_types::{
    Incarnation, MemberIndex, MemberSet, READ_QUORUM, Retirements, SET_SIZE, SetGeneration,
    WRITE_QUORUM,
};
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use super::Administration;
use crate::retirement::reset::wait_for_write_quorum;

/// How long blank disks may take to reopen with a new generation.
const REOPEN_TIMEOUT: Duration = Duration::from_secs(10);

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
        "the cluster holds data or may have lost it, and only {formatted_count} disks of set {set} are \
         formatted; restore its other disks, or reset the set if they are lost"
    )]
    SetLost { set: u32, formatted_count: usize },
    #[error(
        "this cluster.id has been formatted before, but no formatted disk is available; restore the \
         disks or, if they are lost, start a new cluster by changing cluster.id on every node"
    )]
    AlreadyFormatted,
    #[error("formatting {disk} failed: {source}")]
    Disk { disk: String, source: CallError },
    #[error("all nodes of a new cluster must run the same release: {0}")]
    Upgrade(#[from] UpgradeError),
    #[error(transparent)]
    Store(#[from] StoreError),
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
        let cluster = &self.cluster;
        self.announce_retirements(&Retirements::default()).await;
        let mut open_counts = Vec::new();
        let (states, is_unfinished) = loop {
            // An added set may have data, and may be all that remains of the cluster.
            let sets = cluster.list_possible_sets();
            let (known, states) = self.read_format_states(&sets, &open_counts).await;
            states.iter().try_for_each(|(set, state)| state.require_disks(set, WRITE_QUORUM))?;
            let generation = match known.find_unfinished_format() {
                unfinished if states.iter().any(|(_, state)| !state.formatted.is_empty()) => {
                    break (states, unfinished.is_some());
                }
                Some(it) if states.iter().all(|(set, _)| set.generation >= it) => {
                    break (states, true);
                }
                Some(generation) => Ok(generation),
                None if !known.is_empty() => Err(FormatError::AlreadyFormatted),
                None => self.choose_format_generation(&states[0].0, &known).await,
            };
            open_counts = states.iter().map(|(_, state)| state.blank.len()).collect();
            if cluster.get_retirements() == known {
                let generation = generation?;
                let mut retirements = assign_generation(&sets, generation);
                retirements.merge_retirements(&Retirements::from_format(generation, false));
                self.announce_retirements(&retirements).await;
            }
        };
        let has_data = states.iter().any(|(_, state)| state.has_data);
        // Any 4 disks of a set show whether it has acknowledged a write.
        let required_count = match (has_data, is_unfinished) {
            (true, _) => READ_QUORUM,
            (false, false) => SET_SIZE - WRITE_QUORUM + 1,
            (false, true) => 0,
        };
        let (mut report, mut formatting) = (FormatReport::default(), Vec::new());
        for (set, state) in &states {
            report.unavailable_disks.extend(set.describe_members(state.get_unavailable()));
            let (formatted_count, has_joined) =
                (state.formatted.len(), cluster.find_set(set.id).is_some());
            if formatted_count < required_count && has_joined {
                return Err(FormatError::SetLost { set: set.id.0, formatted_count });
            } else if !has_data && (has_joined || is_unfinished) {
                report.formatted_count += state.blank.len();
                formatting.push(self.format_blank_disks(set, state));
            }
        }
        try_join_all(formatting).await?;
        cluster.finish_format();
        self.announce_retirements(&Retirements::default()).await;
        if is_unfinished && let Err(error) = self.store_retirements().await {
            tracing::info!(%error, "the replicator will store the retirements");
        }
        Ok(report)
    }

    /// A reset reads the generation of a disk that has lost its label from this record.
    async fn store_retirements(&self) -> Result<(), StoreError> {
        let sets = self.cluster.list_active_sets();
        try_join_all(sets.iter().map(wait_for_write_quorum)).await?;
        self.gateway.store_on_sets(&sets, &(), &self.cluster.get_retirements()).await.map(drop)
    }

    /// Also raises the cluster version, so that a new cluster starts with the newest formats.
    async fn choose_format_generation(
        &self,
        set: &SetClient,
        known: &Retirements,
    ) -> Result<SetGeneration, FormatError> {
        self.cluster.raise_version(Duration::ZERO).await?;
        let random = self.cluster.environment.generate_u64();
        Ok(known.get_highest_generation().generate_successor(set.read_clock().await?, random))
    }

    /// Formats the `sets` of an expansion that is not active. Each needs `required_count` open disks,
    /// unless it has data from an earlier attempt. A blank set gets the highest generation of the
    /// cluster, which retires its client.
    pub async fn format_added_sets(
        &self,
        sets: &[SetClient],
        required_count: usize,
    ) -> Result<(), FormatError> {
        let mut open_counts = vec![0; sets.len()];
        loop {
            let (known, mut states) = self.read_format_states(sets, &open_counts).await;
            open_counts = states.iter().map(|(_, state)| state.blank.len()).collect();
            states.retain(|(_, state)| !state.has_data);
            states.iter().try_for_each(|(set, state)| state.require_disks(set, required_count))?;
            let generation = known.get_highest_generation();
            let blank_sets = states.iter().filter(|(_, state)| state.formatted.is_empty());
            let outdated = blank_sets.map(|(set, _)| set).filter(|set| set.generation < generation);
            let retirements = assign_generation(outdated, generation);
            if retirements.is_empty() {
                let calls = states.iter().map(|(set, state)| self.format_blank_disks(set, state));
                return try_join_all(Vec::from_iter(calls)).await.map(drop);
            } else if self.cluster.get_retirements() == known {
                self.announce_retirements(&retirements).await;
            }
        }
    }

    /// Returns retirements, and the later states of their generations of `sets`. A disk reopens when
    /// its node learns of a generation, so it waits for each set's number in `open_counts`, or for 9.
    async fn read_format_states(
        &self,
        sets: &[SetClient],
        open_counts: &[usize],
    ) -> (Retirements, Vec<(SetClient, FormatState)>) {
        let cluster = &self.cluster;
        let mut retry = Retry::new(&cluster.environment, "reopening the disks", REOPEN_TIMEOUT);
        loop {
            let known = cluster.get_retirements();
            let sets = Vec::from_iter(sets.iter().map(|set| cluster.get_latest_generation(set.id)));
            let states = join_all(sets.iter().map(read_format_state)).await;
            let is_open = |(index, state): (usize, &FormatState)| {
                let open_count = (!state.get_unavailable()).len();
                open_count >= open_counts.get(index).copied().unwrap_or(WRITE_QUORUM)
            };
            if cluster.get_retirements() == known
                && (states.iter().enumerate().all(is_open)
                    || retry.wait_for_next_attempt(StoreError::Contended).await.is_err())
            {
                return (known, sets.into_iter().zip(states).collect());
            }
        }
    }

    /// Returns whether all 12 disks of `set` are open, and fewer than 8 have its state.
    pub(crate) async fn is_set_lost(&self, set: &SetClient) -> bool {
        let state = read_format_state(set).await;
        state.get_unavailable().is_empty() && state.formatted.len() < READ_QUORUM
    }

    async fn format_blank_disks(
        &self,
        set: &SetClient,
        state: &FormatState,
    ) -> Result<(), FormatError> {
        let format_disk = |&(member, incarnation)| async move {
            let members = set.get_members();
            let call = FormatDisk { address: set.get_address(&members, member), incarnation };
            let reply = self.cluster.call_node(members.disks[member].node, &call).await;
            let disk = set.describe_member(member);
            reply
                .and_then(|result| Ok(result?))
                .map_err(|source| FormatError::Disk { disk, source })
        };
        let calls: Vec<_> = state.blank_incarnations.iter().map(format_disk).collect();
        join_all(calls).await.into_iter().collect()
    }
}

fn assign_generation<'a>(
    sets: impl IntoIterator<Item = &'a SetClient>,
    generation: SetGeneration,
) -> Retirements {
    let mut retirements = Retirements::default();
    for set in sets {
        retirements.merge_retirements(&Retirements::from_successor(set.id, generation, true));
    }
    retirements
}

async fn read_format_state(set: &SetClient) -> FormatState {
    let mut state = FormatState::default();
    let mut replies = set.call_members(MemberSet::ALL, &ReadFormatState);
    while let Some((member, reply)) = replies.next().await {
        let Ok(reply) = reply else { continue };
        let DiskFormatState { is_blank, has_data } = reply.value;
        state.blank_incarnations.extend(is_blank.then_some((member, reply.report.incarnation)));
        if is_blank { &mut state.blank } else { &mut state.formatted }.insert(member);
        state.has_data |= has_data;
    }
    state
}
