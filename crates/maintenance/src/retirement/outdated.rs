//! Undoes what a reset has taken from survivors that had missed a key's last changes.

use std::collections::BTreeMap;
use std::slice;

use barrow_gateway::AuditedDeletion;
use barrow_protocol::StoreError;
use barrow_protocol::records::{ChangePage, DeleteRequest, KeyRecord, RetiredVersion, Version};
use barrow_set_client::SetClient;
use barrow_types::{MemberSet, ObjectKey, RegisterId, Retirements, SetGeneration, UploadId};
use futures::future::try_join_all;

use super::old_member::OldMember;
use super::old_set::{
    MIN_DATABASE_COUNT, OldSet, OldVersion, collect_members, read_records, read_versions,
};
use super::salvage::SalvageState;
use crate::administration::Administration;

/// A key's record and versions on some old disks.
type KeyCopy = (KeyRecord, Vec<Version>);

impl<'a> OldSet<'a> {
    /// Without a reset the live set is authoritative, and without 8 disks nothing is restored.
    fn list_deciding_generations(&self, retirements: &Retirements) -> Vec<&[OldMember<'a>]> {
        let mut generations = self.list_generations();
        generations.retain(|members| {
            members[0].disk.generation < retirements.get_generation(members[0].disk.set)
                && self.is_quorum(collect_members(members))
        });
        generations
    }

    /// Prepends the versions of `key` that were gone before the loss but are still on a few disks,
    /// and tells the other `versions` what such disks have instead of them.
    pub async fn add_outdated_versions(
        &self,
        retirements: &Retirements,
        key: &ObjectKey,
        home: &SetClient,
        versions: &mut Vec<OldVersion>,
    ) -> Result<(), StoreError> {
        for members in self.list_deciding_generations(retirements) {
            let disks = read_key_copies(members, key).await?;
            if disks.iter().all(|disk| *disk == disks[0]) {
                continue;
            }
            let (record, latest) = read_key(members, key).await?;
            let mut removed = BTreeMap::new();
            for (own_record, copies) in &disks {
                let pages = read_pages(members, home, record.list_later_pages(own_record)).await?;
                for copy in copies.iter().cloned() {
                    let id = copy.label.upload;
                    match latest.iter().find(|version| version.label.upload == id) {
                        // That may be a failed restoration of a version from an earlier generation.
                        None if !own_record.is_written_since_reset(copy.label)
                            && !record.has_later_removal(own_record, &pages, copy.label) =>
                        {
                            let is_listed =
                                versions.iter().any(|it| it.retired.version.label.upload == id);
                            if pages.contains(&ChangePage::default()) && !is_listed {
                                let retired = RetiredVersion::new(copy, &record, &[]);
                                versions.push(OldVersion {
                                    retired,
                                    is_from_quorum: false,
                                    is_outdated: true,
                                    is_disputed: false,
                                });
                            }
                        }
                        None => _ = removed.entry(id).or_insert(copy),
                        Some(version) if get_tags(version) == get_tags(&copy) => {}
                        Some(_) => {
                            add_outdated_version(versions, &copy, |it| it.label.upload == id)
                        }
                    }
                }
            }
            for (id, version) in removed {
                let relation = compare_histories(members, &disks, &record, id);
                if relation == HistoryRelation::Disputed {
                    if !versions.iter().any(|old| old.retired.version.label.upload == id) {
                        let retired = RetiredVersion::new(version, &record, &[]);
                        versions.push(OldVersion {
                            retired,
                            is_from_quorum: false,
                            is_outdated: false,
                            is_disputed: true,
                        });
                    }
                } else if relation == HistoryRelation::Same
                    && may_be_acknowledged_removal(members, &disks, id, |_| true)
                {
                    versions.retain(|old| old.retired.version.label.upload != id);
                    add_outdated_version(versions, &version, |it| {
                        it.label.is_null && version.label.is_null
                    });
                    let retired = RetiredVersion::new(version, &record, &[]);
                    versions.insert(
                        0,
                        OldVersion {
                            retired,
                            is_from_quorum: true,
                            is_outdated: true,
                            is_disputed: false,
                        },
                    );
                }
            }
        }
        Ok(())
    }
}

/// How the disks that have a version relate to those whose record lacks it and has the highest ballot.
#[derive(Clone, Copy, PartialEq, Eq)]
enum HistoryRelation {
    Same,
    Unknown,
    /// They have no start in common, and the version may have been acknowledged.
    Disputed,
}

/// Releases before 0.4.0 could begin another history without a new generation, and the ballots of two
/// histories have no order. `record` has the highest one of `disks`, and lacks the upload `id`.
fn compare_histories(
    members: &[OldMember<'_>],
    disks: &[KeyCopy],
    record: &KeyRecord,
    id: UploadId,
) -> HistoryRelation {
    if members[0].disk.generation != SetGeneration::FIRST {
        return HistoryRelation::Same;
    }
    let (holders, mut latest): (Vec<_>, Vec<_>) = members
        .iter()
        .zip(disks)
        .partition(|(_, (_, copies))| copies.iter().any(|copy| copy.label.upload == id));
    latest.retain(|(_, (own_record, _))| own_record == record);
    let mut disjoint_holders = MemberSet::EMPTY;
    for (holder, _) in holders {
        if latest.iter().any(|(it, _)| it.continues_history(holder)) {
            return HistoryRelation::Same;
        } else if !latest.is_empty() && latest.iter().all(|(it, _)| it.has_disjoint_starts(holder))
        {
            disjoint_holders.insert(holder.disk.member);
        }
    }
    match disjoint_holders.len() {
        MIN_DATABASE_COUNT.. => HistoryRelation::Disputed,
        _ => HistoryRelation::Unknown,
    }
}

/// An acknowledged removal of the upload `id` leaves it on at most 3 members. `disks` has the key as
/// each of `members` has it. A member has missed the removal unless its record `has_removal`.
fn may_be_acknowledged_removal(
    members: &[OldMember<'_>],
    disks: &[KeyCopy],
    id: UploadId,
    has_removal: impl Fn(&KeyRecord) -> bool,
) -> bool {
    let (mut holders, mut non_holders) = (MemberSet::EMPTY, MemberSet::EMPTY);
    for (member, (record, copies)) in members.iter().zip(disks).filter(|(it, _)| !it.is_replaced())
    {
        if copies.iter().any(|copy| copy.label.upload == id) || !has_removal(record) {
            holders.insert(member.disk.member);
        } else if member.has_all_records() {
            non_holders.insert(member.disk.member);
        }
    }
    (holders - non_holders).len() < MIN_DATABASE_COUNT && non_holders.len() >= MIN_DATABASE_COUNT
}

async fn read_key_copies(
    members: &[OldMember<'_>],
    key: &ObjectKey,
) -> Result<Vec<KeyCopy>, StoreError> {
    try_join_all(members.iter().map(|member| read_key(slice::from_ref(member), key))).await
}

async fn read_key(members: &[OldMember<'_>], key: &ObjectKey) -> Result<KeyCopy, StoreError> {
    let record: KeyRecord = read_records(members, vec![RegisterId::for_key(key)]).await?.remove(0);
    let versions = read_versions(members, &record).await?;
    Ok((record, versions))
}

/// The pages of a forwarded key are on its `home`. One that neither source has is empty.
async fn read_pages(
    members: &[OldMember<'_>],
    home: &SetClient,
    ids: Vec<RegisterId>,
) -> Result<Vec<ChangePage>, StoreError> {
    let mut pages: Vec<ChangePage> = read_records(members, ids.clone()).await?;
    for (page, id) in pages.iter_mut().zip(ids) {
        if *page == ChangePage::default() {
            *page = home.read_register(id).await?;
        }
    }
    Ok(pages)
}

fn get_tags(version: &Version) -> Option<&BTreeMap<String, String>> {
    version.object.as_ref().map(|object| &object.attributes.tags)
}

fn add_outdated_version(
    versions: &mut [OldVersion],
    outdated: &Version,
    is_concerned: impl Fn(&Version) -> bool,
) {
    for old in versions.iter_mut().filter(|old| is_concerned(&old.retired.version)) {
        old.retired.outdated_versions.push(outdated.clone());
    }
}

impl Administration {
    /// Prepends the live versions of `key` that a client has deleted by their ids while a generation of
    /// `old_set` lacked them. A salvage of earlier disks has restored those without knowing that.
    pub(super) async fn add_deleted_versions(
        &self,
        old_set: &OldSet<'_>,
        key: &ObjectKey,
        home: &SetClient,
        versions: &mut Vec<OldVersion>,
    ) -> Result<(), StoreError> {
        for members in old_set.list_deciding_generations(&self.cluster.get_retirements()) {
            let record: KeyRecord =
                read_records(members, vec![RegisterId::for_key(key)]).await?.remove(0);
            if !record.may_have_absent_deletion() {
                continue;
            }
            let disks = read_key_copies(members, key).await?;
            let pages =
                read_pages(members, home, record.list_later_pages(&KeyRecord::default())).await?;
            for live in self.gateway.list_other_versions(key, &[].into()).await? {
                let label = live.version.label;
                let find_deletion =
                    |it: &KeyRecord| it.find_absent_deletion(&pages, label.get_unique_id());
                let Some(generation) = find_deletion(&record) else { continue };
                let is_copy = |it: &OldVersion| it.retired.version.label.upload == label.upload;
                // The key should then have refused the deletion, or a client has protected the version since.
                let copies = versions.iter().filter(|it| is_copy(it)).map(|it| &it.retired);
                let is_locked = copies.chain([&live]).any(|it| it.may_have_lock_since(generation));
                let has_removal = |it: &KeyRecord| find_deletion(it).is_some();
                if !is_locked
                    && may_be_acknowledged_removal(members, &disks, label.upload, has_removal)
                {
                    versions.retain(|it| !is_copy(it));
                    versions.insert(
                        0,
                        OldVersion {
                            retired: live,
                            is_from_quorum: true,
                            is_outdated: true,
                            is_disputed: false,
                        },
                    );
                }
            }
        }
        Ok(())
    }

    /// Without `is_confirmed`, it only determines the state.
    pub(super) async fn remove_outdated_version(
        &self,
        old: &OldVersion,
        is_confirmed: bool,
    ) -> Result<SalvageState, StoreError> {
        let RetiredVersion { key, version: Version { label, .. }, .. } = &old.retired;
        let (owner, _) = self.gateway.locate_key(key).await?;
        if owner.set.read_version(owner.get_upload_ref(label.upload)).await?.is_none() {
            return Ok(SalvageState::Removed);
        } else if !old.is_from_quorum {
            // A lost page of the key's log may have its removal.
            return Ok(SalvageState::TooFewDisks);
        } else if !is_confirmed {
            return Ok(SalvageState::Outdated);
        }
        let request = DeleteRequest { version: Some(label.get_unique_id()), ..Default::default() };
        let (version, upload_id) = (Some(label.get_version_id()), Some(label.upload));
        let audit = AuditedDeletion {
            version,
            upload_id,
            ..AuditedDeletion::new("DeleteOutdatedVersion", key)
        };
        match audit.run_deletion(&self.gateway, &request).await {
            Err(StoreError::Locked | StoreError::RetentionUncertain) => Ok(SalvageState::Uncertain),
            result => result.map(|_| SalvageState::Removed),
        }
    }
}
