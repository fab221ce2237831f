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

impl OldSet<'_> {
    /// Prepends the versions of `key` that were gone before the loss but are still on a few disks,
    /// and tells the other `versions` what such disks have instead of them.
    pub async fn add_outdated_versions(
        &self,
        retirements: &Retirements,
        key: &ObjectKey,
        home: &SetClient,
        versions: &mut Vec<OldVersion>,
    ) -> Result<(), StoreError> {
        for members in self.list_generations() {
            // Without a reset the live set is authoritative, and without 8 disks nothing is restored.
            if members[0].disk.generation >= retirements.get_generation(members[0].disk.set)
                || !self.is_quorum(collect_members(members))
            {
                continue;
            }
            let disks = members.iter().map(|member| read_key(slice::from_ref(member), key));
            let disks = try_join_all(disks).await?;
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
                // The disks from before a reset by 0.2.0 share this generation with the later ones.
                let is_later = members[0].disk.generation == SetGeneration::FIRST
                    && !record.has_reached_date(version.label);
                if !is_later && may_be_acknowledged_removal(members, &disks, id) {
                    versions.retain(|old| old.retired.version.label.upload != id);
                    add_outdated_version(versions, &version, |it| {
                        it.label.is_null && version.label.is_null
                    });
                    let retired = RetiredVersion::new(version, &record, &[]);
                    versions
                        .insert(0, OldVersion { retired, is_from_quorum: true, is_outdated: true });
                }
            }
        }
        Ok(())
    }
}

/// An acknowledged removal of the upload `id` leaves it on at most 3 members. `disks` has the key as
/// each of `members` has it.
fn may_be_acknowledged_removal(
    members: &[OldMember<'_>],
    disks: &[(KeyRecord, Vec<Version>)],
    id: UploadId,
) -> bool {
    let (mut holders, mut non_holders) = (MemberSet::EMPTY, MemberSet::EMPTY);
    for (member, (_, copies)) in members.iter().zip(disks).filter(|(it, _)| !it.is_replaced()) {
        if copies.iter().any(|copy| copy.label.upload == id) {
            holders.insert(member.disk.member);
        } else if member.has_all_records() {
            non_holders.insert(member.disk.member);
        }
    }
    (holders - non_holders).len() < MIN_DATABASE_COUNT && non_holders.len() >= MIN_DATABASE_COUNT
}

async fn read_key(
    members: &[OldMember<'_>],
    key: &ObjectKey,
) -> Result<(KeyRecord, Vec<Version>), StoreError> {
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
