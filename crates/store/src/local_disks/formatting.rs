//! The two operator steps that let a blank disk count as one that has lost nothing: formatting a
//! new cluster, and resetting a set that has too few disks with state left to catch up from.

use std::time::Duration;

use barrow_disk::registers::ScanStep;
use barrow_disk::{DiskError, DiskResult, DiskState};
use barrow_types::{DiskId, MemberSet, READ_QUORUM, SetId, WRITE_QUORUM};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use super::LocalDisk;
use crate::routing::{DiskCall, NodeCall};
use crate::status::SetStatus;
use crate::{CallError, Store};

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
struct SetSurvey {
    blank: MemberSet,
    formatted: MemberSet,
    has_data: bool,
}

impl SetSurvey {
    fn get_unavailable(&self) -> MemberSet {
        !(self.blank | self.formatted)
    }
}

impl Store {
    /// Formats the blank disks of a cluster that holds no data yet. It can be repeated.
    pub async fn format_cluster(&self) -> Result<FormatReport, FormatError> {
        let surveys = self.map.list_sets().map(|set| self.survey_set(set, WRITE_QUORUM));
        let surveys: Vec<_> = self.map.list_sets().zip(try_join_all(surveys).await?).collect();
        let has_data = surveys.iter().any(|(_, survey)| survey.has_data);
        let (mut report, mut formatting) = (FormatReport::default(), Vec::new());
        for (set, survey) in surveys {
            report.unavailable_disks.extend(self.list_member_names(set, survey.get_unavailable()));
            let formatted_count = survey.formatted.len();
            if !has_data {
                report.formatted_count += survey.blank.len();
                formatting.push(self.format_members(set, survey.blank));
            } else if formatted_count < READ_QUORUM {
                return Err(FormatError::SetLost { set: set.0, formatted_count });
            }
        }
        try_join_all(formatting).await?;
        Ok(report)
    }

    /// Lets a set that has lost the state of 5 or more disks serve again, and accepts the loss.
    /// All 12 disks must be open, so that no survivor is overlooked.
    pub async fn reset_set(&self, set: SetId) -> Result<ResetReport, FormatError> {
        if !self.map.list_sets().any(|known| known == set) {
            return Err(FormatError::UnknownSet { set: set.0 });
        }
        let survey = self.survey_set(set, MemberSet::ALL.len()).await?;
        let formatted_count = survey.formatted.len();
        if formatted_count >= READ_QUORUM {
            return Err(FormatError::SetNotLost { set: set.0, formatted_count });
        }
        let previous_status = self.get_set_status(set, survey.formatted).await;
        self.format_members(set, survey.blank).await?;
        tracing::warn!(set = set.0, object_count = previous_status.object_count, "a set was reset");
        Ok(ResetReport {
            formatted_disks: self.list_member_names(set, survey.blank),
            previous_status,
        })
    }

    async fn survey_set(
        &self,
        set: SetId,
        required_count: usize,
    ) -> Result<SetSurvey, FormatError> {
        let mut survey = SetSurvey::default();
        let mut replies = self.call_members(set, MemberSet::ALL, &SurveyDisk);
        while let Some((member, reply)) = replies.next().await {
            let Ok(DiskSurvey { is_blank, has_data }) = reply.map(|reply| reply.value) else {
                continue;
            };
            if is_blank { &mut survey.blank } else { &mut survey.formatted }.insert(member);
            survey.has_data |= has_data;
        }
        if (!survey.get_unavailable()).len() < required_count {
            let disks = self.list_member_names(set, survey.get_unavailable());
            return Err(FormatError::DisksUnavailable { set: set.0, required_count, disks });
        }
        Ok(survey)
    }

    async fn format_members(&self, set: SetId, members: MemberSet) -> Result<(), FormatError> {
        let calls =
            members.iter().map(|member| self.format_disk(self.map.get_members(set)[member]));
        join_all(calls).await.into_iter().collect()
    }

    async fn format_disk(&self, disk: DiskId) -> Result<(), FormatError> {
        let reply = self.call_node(disk.node, &FormatDisk { disk_index: disk.index }).await;
        let result = reply.and_then(|result| Ok(result?));
        result.map_err(|source| FormatError::Disk { disk: self.map.get_disk_name(disk), source })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct SurveyDisk;

#[derive(Serialize, Deserialize)]
pub(super) struct DiskSurvey {
    is_blank: bool,
    has_data: bool,
}

impl DiskCall for SurveyDisk {
    const METHOD: &str = "disks.survey";
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = DiskSurvey;

    async fn execute(self, _: &Store, disk: &LocalDisk) -> DiskResult<DiskSurvey> {
        let note_row = |has_rows: &mut bool, _| {
            *has_rows = true;
            ScanStep::Stop
        };
        let has_data = disk.get_registers().scan_index(Bytes::new(), false, note_row).await?
            || !disk.list_uploads(None, 1).await?.is_empty();
        Ok(DiskSurvey { is_blank: disk.is_blank(), has_data })
    }
}

/// A node call, because the report of the disk that it closes would read as a failure.
#[derive(Serialize, Deserialize)]
pub(super) struct FormatDisk {
    disk_index: u16,
}

impl NodeCall for FormatDisk {
    const METHOD: &str = "disks.format";
    const TIMEOUT: Duration = Duration::from_mins(1);
    type Reply = DiskResult<()>;

    async fn execute(self, store: &Store) -> DiskResult<()> {
        let not_open = DiskError::NotServing(DiskState::Opening);
        let disk = store.get_open_disk(self.disk_index).ok_or(not_open)?;
        let _transition = store.local_disks.get_slot(disk.id).transition.lock().await;
        disk.format_blank_disk().await
    }
}
