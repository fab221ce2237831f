//! Decides which old disks a reset may trust.
//!
//! An acknowledged change is on 9 disks, so any 4 complete databases of the set's last generation
//! have it. Fewer, or those of an earlier generation, may have missed a deletion or a revocation.

use barrow_gateway::RecordDisk;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{OldDisk, OldVolume};
use barrow_protocol::records::{RETIREMENTS_REGISTER, RegisterRecord};
use barrow_set_client::{Cluster, SetClient};
use barrow_types::{MemberSet, RegisterId, Retirements, SetGeneration, SetId};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};

use super::RetirementError;
use super::old_member::OldMember;
use super::old_set::{MIN_DATABASE_COUNT, OldSet, count_complete_databases, read_record};
use crate::administration::Administration;

/// The remaining disks of the last generation of a set that had all its records.
pub(super) struct Predecessor<'a> {
    set: SetId,
    pub disks: OldSet<'a>,
}

impl<'a> Predecessor<'a> {
    /// Selects those of `candidates`, and checks their databases. `set` is the latest generation.
    pub async fn open(
        cluster: &'a Cluster,
        set: &SetClient,
        mut candidates: Vec<OldDisk>,
    ) -> Result<Self, StoreError> {
        let retirements = cluster.get_retirements();
        let known_generation = retirements.find_complete_generation(set.id);
        candidates.retain(|disk| {
            let is_possible = match known_generation {
                Some(generation) => disk.generation == generation,
                None => !retirements.is_pending(set.id) || disk.generation < set.generation,
            };
            disk.set == set.id && is_possible
        });
        let mut disks = OldSet::new(cluster, candidates);
        // The positions are those after all moves, but a mounted disk may be the source of one.
        let membership = cluster.get_membership();
        for member in &mut disks.members {
            if let OldVolume::Path(_) = member.disk.volume {
                let last_move = membership.find_member_move(set.id, member.disk.member);
                member.member_epoch = last_move.map_or(0, |entry| entry.epoch);
            }
        }
        let mut selected = None;
        for members in disks.list_generations() {
            // This also reads each database for the first time, which shows the incomplete ones.
            let may_be_complete = may_have_served(members).await?;
            if may_be_complete || known_generation.is_some() {
                selected = Some(members[0].disk.generation);
                break;
            }
        }
        disks.members.retain(|member| Some(member.disk.generation) == selected);
        Ok(Self { set: set.id, disks })
    }

    fn count_databases(&self) -> usize {
        count_complete_databases(&self.disks.members)
    }

    /// Returns whether the reads so far have found every acknowledged change.
    pub fn has_all_records(&self) -> bool {
        self.count_databases() >= MIN_DATABASE_COUNT
    }

    /// Must follow the reads whose results a reset stores, because a database can fail at any time.
    pub fn require_all_records(&self) -> Result<(), RetirementError> {
        if self.has_all_records() {
            return Ok(());
        }
        let failures = Vec::from_iter(self.disks.describe_skipped_records());
        Err(RetirementError::SurvivorsUnreadable { set: self.set.0, failures })
    }

    /// Returns whether the disks have all records. Fails if only I/O errors keep them from that.
    pub fn check_records(&self) -> Result<bool, RetirementError> {
        let members = self.disks.members.iter();
        let usable = members.filter(|member| member.has_all_records() || member.has_io_error());
        if usable.map(|member| member.disk.member).collect::<MemberSet>().len() < MIN_DATABASE_COUNT
        {
            return Ok(false);
        }
        self.require_all_records().map(|()| true)
    }

    /// Returns the refusal of a reset that [`Self::check_records`] leaves without keys.
    pub fn describe_missing_databases(&self, is_pending: bool) -> RetirementError {
        RetirementError::TooFewDatabases {
            set: self.set.0,
            is_pending,
            database_count: self.count_databases(),
            failures: Vec::from_iter(self.disks.describe_skipped_records()),
        }
    }

    pub async fn read_record<R: RegisterRecord>(&self, id: RegisterId) -> Result<R, StoreError> {
        read_record(&self.disks.members, id).await
    }

    pub fn list_record_disks(&self) -> impl Iterator<Item = &dyn RecordDisk> {
        self.disks.members.iter().map(|member| member as &dyn RecordDisk)
    }
}

/// Returns false if `members`, which have one generation, are from a reset that never finished. A
/// reset stores the retirements before any indexed record, whereas a format may leave them to the replicator.
async fn may_have_served(members: &[OldMember<'_>]) -> Result<bool, StoreError> {
    let OldDisk { set, generation, .. } = members[0].disk;
    let stored: Retirements = read_record(members, RETIREMENTS_REGISTER).await?;
    if generation == SetGeneration::FIRST || members.iter().any(OldMember::has_io_error) {
        return Ok(true);
    } else if stored.get_generation(set) == generation {
        return Ok(stored.is_complete(set));
    }
    let scans = members.iter().map(|member| member.scan_page(Bytes::new(), Bytes::new()));
    Ok(try_join_all(scans).await?.iter().any(|scan| !scan.rows.is_empty()))
}

impl Administration {
    /// Opens the predecessor of `set` from its positions, and from the `mounted` old disks.
    pub(super) async fn find_predecessor(
        &self,
        set: &SetClient,
        mounted: &[OldDisk],
    ) -> Result<Predecessor<'_>, StoreError> {
        let candidates = [&self.search_positions(set).await.disks, mounted].concat();
        Predecessor::open(&self.cluster, set, candidates).await
    }

    /// Learns every expansion from a set or from old disks that have all cluster records. Fails if
    /// there are none, because a reset could then overlook a set, a bucket or a revoked key.
    pub(super) async fn prove_cluster_map(
        &self,
        mounted: &[OldDisk],
    ) -> Result<(), RetirementError> {
        let cluster = &self.cluster;
        let retirements = cluster.get_retirements();
        let sets = cluster.list_possible_sets();
        let sets = Vec::from_iter(sets.iter().map(|set| cluster.get_latest_generation(set.id)));
        // An added set has the cluster records only once it is active.
        let is_active = |set: &SetClient| cluster.find_active_set(set.id).is_some();
        let read_live_set = async |set: &SetClient| {
            retirements.is_complete(set.id)
                && cluster.refresh_map_from(set).await.is_ok()
                && is_active(set)
        };
        if join_all(sets.iter().map(read_live_set)).await.contains(&true) {
            return Ok(());
        }
        let mut error = RetirementError::ClusterRecordsUnknown;
        for set in &sets {
            let predecessor = self.find_predecessor(set, mounted).await?;
            if predecessor.has_all_records() {
                cluster.learn_expansions(|id| predecessor.read_record(id)).await?;
            }
            match predecessor.check_records() {
                Ok(true) if is_active(set) => return Ok(()),
                Ok(_) => {}
                Err(read_error) => error = read_error,
            }
        }
        Err(error)
    }
}
