//! Decides whether old disks have the latest cluster records.

use std::ops::Range;

use barrow_gateway::{OldRecords, RecordDisk};
use barrow_protocol::StoreError;
use barrow_protocol::messages::OldDisk;
use barrow_protocol::records::{RETIREMENTS_REGISTER, RecordGap};
use barrow_set_client::SetClient;
use barrow_types::{Retirements, SetGeneration, SetId, Successor};
use bytes::Bytes;
use futures::future::try_join_all;

use super::RetirementError;
use super::old_member::OldMember;
use super::old_set::{
    MIN_DATABASE_COUNT, OldSet, collect_members, count_readable_members, read_records,
};
use crate::administration::Administration;

impl Administration {
    /// Opens a gap unless one of `predecessors` has all acknowledged records. `successors` include all active sets.
    pub(super) async fn protect_outdated_records(
        &self,
        successors: &[SetClient],
        predecessors: &[OldSet<'_>],
        signer_id: &str,
    ) -> Result<(), StoreError> {
        let (mut generations, mut abandoned) = (Vec::new(), Vec::new());
        for predecessor in predecessors {
            // Any later generation is that of an unfinished reset.
            let mut members = predecessor.list_generations().pop().unwrap_or_default();
            if !members.is_empty() && !has_served(members).await? {
                members = &[];
            }
            if count_readable_members(members) >= MIN_DATABASE_COUNT {
                return Ok(());
            }
            generations.push(members.first().map_or(SetGeneration::FIRST, |it| it.disk.generation));
            for members in predecessor.list_generations() {
                // Fewer members may have missed the activation, and the changes after it.
                if read_successor(members).await?.is_some_and(|it| !it.is_active)
                    && count_readable_members(members) >= MIN_DATABASE_COUNT
                {
                    abandoned.push((members[0].disk.set, members[0].disk.generation));
                }
            }
        }
        let survivors: Vec<_> = predecessors.iter().flat_map(OldSet::list_record_disks).collect();
        self.gateway
            .open_record_gap(successors, &generations, &abandoned, &survivors, signer_id)
            .await
    }
}

impl OldSet<'_> {
    /// Removes the generations before the latest one that was active. Its reset has read them on at
    /// least as many survivors, which may have known a deletion that these have missed.
    pub async fn remove_superseded_generations(&mut self) -> Result<(), StoreError> {
        let mut latest = SetGeneration::FIRST;
        for members in self.list_generations() {
            if read_successor(members).await?.is_some_and(|it| it.is_active) {
                latest = members[0].disk.generation;
                break;
            }
        }
        self.members.retain(|member| member.disk.generation >= latest);
        Ok(())
    }

    /// Fails if an I/O error has hidden records, and makes every later I/O error fail its call. A
    /// repeated reset would not remove what this one has taken from the other, outdated survivors.
    pub fn require_records(&mut self, set: SetId) -> Result<(), RetirementError> {
        if !self.list_unreadable_members().is_empty() {
            let failures = Vec::from_iter(self.describe_skipped_records());
            return Err(RetirementError::SurvivorsUnreadable { set: set.0, failures });
        }
        self.members.iter_mut().for_each(|member| member.is_required = true);
        Ok(())
    }
}

/// Returns the state that `members`, which have one generation, have stored for that.
async fn read_successor(members: &[OldMember<'_>]) -> Result<Option<Successor>, StoreError> {
    let stored: Vec<Retirements> = read_records(members, vec![RETIREMENTS_REGISTER]).await?;
    let disk = &members[0].disk;
    Ok(stored[0].find_successor(disk.set).filter(|it| it.generation == disk.generation))
}

/// Returns false if an unfinished reset may have formatted `members`. That stores the retirements
/// before any indexed record, whereas a format leaves them to the replicator.
async fn has_served(members: &[OldMember<'_>]) -> Result<bool, StoreError> {
    if let Some(successor) = read_successor(members).await? {
        return Ok(successor.is_active);
    }
    let scans = members.iter().map(|it| it.scan_page(Bytes::new(), Bytes::new()));
    Ok(try_join_all(scans).await?.iter().any(|scan| !scan.rows.is_empty()))
}

/// The disks from which a salvage takes the cluster records.
pub(super) struct RecordSources<'a> {
    old_set: &'a OldSet<'a>,
    /// What the configured disks of all sets have of earlier generations.
    positioned_disks: &'a OldSet<'a>,
    /// The generations of `old_set` that clients may have changed.
    served_generations: Vec<SetGeneration>,
}

impl<'a> RecordSources<'a> {
    pub async fn open(
        old_set: &'a OldSet<'a>,
        positioned_disks: &'a OldSet<'a>,
    ) -> Result<Self, StoreError> {
        let mut served_generations = Vec::new();
        for members in old_set.list_generations() {
            if has_served(members).await? || members.iter().any(OldMember::has_io_error) {
                served_generations.push(members[0].disk.generation);
            }
        }
        Ok(Self { old_set, positioned_disks, served_generations })
    }
}

fn filter_earlier_disks<'a>(
    members: impl Iterator<Item = &'a OldMember<'a>>,
    gap: &RecordGap,
) -> Vec<&'a dyn RecordDisk> {
    let earlier = members.filter(|it| Some(it.disk.generation) < gap.find_successor(it.disk.set));
    earlier.map(|it| it as &dyn RecordDisk).collect()
}

impl OldRecords for RecordSources<'_> {
    fn list_decisive_disks(&self) -> Vec<&dyn RecordDisk> {
        let old_set = self.old_set;
        if old_set.has_quorum() { old_set.list_record_disks().collect() } else { Vec::new() }
    }

    fn list_earlier_disks(&self, gap: &RecordGap) -> Vec<&dyn RecordDisk> {
        filter_earlier_disks(self.old_set.members.iter(), gap)
    }

    fn list_survivors(&self, gap: &RecordGap) -> Vec<&dyn RecordDisk> {
        // The operator may have moved a survivor to another path.
        let members = self.old_set.members.iter().chain(&self.positioned_disks.members);
        filter_earlier_disks(members.filter(|it| !it.disk.directory.is_empty()), gap)
    }

    fn has_all_changes(&self, gap: &RecordGap) -> bool {
        self.old_set.list_generations().into_iter().any(|members| {
            let OldDisk { set, generation, .. } = members[0].disk;
            // A reset without survivors cannot know which generation in `range` was the last.
            let is_last = |range: &Range<SetGeneration>| {
                range.contains(&generation)
                    && !self
                        .served_generations
                        .iter()
                        .any(|it| *it > generation && range.contains(it))
            };
            gap.generations.get(&set).is_some_and(is_last)
                && self.old_set.is_quorum(collect_members(members))
                && count_readable_members(members) >= MIN_DATABASE_COUNT
        })
    }
}
