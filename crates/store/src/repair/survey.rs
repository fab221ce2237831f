//! Merges the ledgers of a set's members into the live holders of each object.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_disk::{DiskReport, DiskResult};
use barrow_types::{DiskId, MemberSet, RegisterId, SetId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::ledger::Deficit;
use crate::local_disks::LocalDisk;
use crate::routing::DiskCall;
use crate::status::STALL_THRESHOLD;
use crate::{CallError, Store};

const PAGE_SIZE: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// A disk that has had client I/O within this time counts as busy.
const CLIENT_IDLE_THRESHOLD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct SetSurvey {
    /// The members that serve and complete I/O.
    pub live: MemberSet,
    /// The live members that know what they lack.
    pub audited: MemberSet,
    pub is_serving_clients: bool,
    pub deficits: BTreeMap<RegisterId, Deficit>,
}

impl SetSurvey {
    /// Returns the live members that are not known to lack the register's object.
    pub fn get_sources(&self, register: RegisterId) -> MemberSet {
        self.deficits.get(&register).map_or(self.live, |deficit| self.live - deficit.lacking)
    }
}

impl Store {
    pub(crate) async fn survey_deficits(&self, set: SetId, members: MemberSet) -> SetSurvey {
        let disks = self.map.get_members(set);
        let ledgers =
            join_all(members.iter().map(|member| self.fetch_deficits(disks[member]))).await;
        let mut survey = SetSurvey::default();
        for (member, ledger) in members.iter().zip(ledgers) {
            let Ok((report, page)) = ledger else { continue };
            survey.live.insert(member);
            if page.is_audited {
                survey.audited.insert(member);
            }
            survey.is_serving_clients |=
                report.load.client_idle_time.is_some_and(|time| time < CLIENT_IDLE_THRESHOLD);
            for (register, deficit) in page.deficits {
                let merged = survey.deficits.entry(register).or_default();
                merged.lacking = merged.lacking | deficit.lacking;
                merged.repair_error = merged.repair_error.take().or(deficit.repair_error);
            }
        }
        survey
    }

    async fn fetch_deficits(&self, disk: DiskId) -> Result<(DiskReport, DeficitPage), CallError> {
        let first = self.call_disk(disk, &ListDeficits { after: None }).await?;
        let (mut merged, report) = (first.value, first.report);
        let mut page_length = merged.deficits.len();
        while page_length == PAGE_SIZE {
            let after = merged.deficits.last().map(|(register, _)| *register);
            let page = self.call_disk(disk, &ListDeficits { after }).await?.value;
            page_length = page.deficits.len();
            merged.deficits.extend(page.deficits);
        }
        Ok((report, merged))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct ListDeficits {
    after: Option<RegisterId>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct DeficitPage {
    is_audited: bool,
    deficits: Vec<(RegisterId, Deficit)>,
}

impl DiskCall for ListDeficits {
    const METHOD: &str = "repair.list_deficits";
    const TIMEOUT: Duration = STALL_THRESHOLD;
    type Reply = DeficitPage;

    async fn execute(self, _: &Store, disk: &LocalDisk) -> DiskResult<DeficitPage> {
        if self.after.is_none() {
            // The ledger is in memory, and would answer for a disk that has just died.
            disk.check_volume().await?;
            let _ = timeout(FLUSH_TIMEOUT, disk.ledger.flush_checks()).await;
        }
        let is_audited = disk.ledger.is_complete();
        Ok(DeficitPage { is_audited, deficits: disk.ledger.list_deficits(self.after, PAGE_SIZE) })
    }
}
