//! Where one object or upload is stored, and whether its shards are intact.

use std::time::Duration;

use barrow_disk::{DiskReport, DiskState, Inventory, IoClass};
use barrow_gateway::{LocatedKey, OpenObject};
use barrow_protocol::StoreError;
use barrow_protocol::messages::{Ping, ReadCopies, VerifyManifest, VerifyRegister, VerifyShard};
use barrow_protocol::records::HeldObject;
use barrow_protocol::reports::{
    DiskVerification, Health, Inspection, PartInspection, Verification,
};
use barrow_set_client::{CallError, Retry, SetClient};
use barrow_types::{
    Holders, Manifest, ManifestHash, MemberIndex, MemberSet, ObjectData, ObjectKey, PartNumber,
    READ_QUORUM, SET_SIZE, UploadId, UploadRef, VersionId, WRITE_QUORUM,
};
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::Administration;

/// Shards that each disk verifies at a time.
const VERIFICATION_CONCURRENCY: usize = 2;
/// Parts that are decoded at a time, which fills SIMD lanes with their MD5 computations.
const DECODING_CONCURRENCY: usize = 8;
const INLINE_COPY_TIMEOUT: Duration = Duration::from_secs(2);

impl Administration {
    pub async fn inspect_object(
        &self,
        key: &ObjectKey,
        version: Option<VersionId>,
    ) -> Result<Inspection, StoreError> {
        let OpenObject { key, info: object, .. } = self.gateway.open_version(key, version).await?;
        let set = &key.set;

        let holders = match &object.data {
            ObjectData::Inline(_) => {
                let copies = self.find_inline_copies(&key, version, object.upload_id).await?;
                let members = exclude_outdated_disks(set).await;
                members.iter().filter(|&it| !matches!(copies[it], Ok(false))).collect()
            }
            ObjectData::Sharded { holders, manifest, .. } => {
                let upload = key.get_upload_ref(object.upload_id);
                match has_undecodable_part(set, upload, *manifest).await? {
                    true => MemberSet::EMPTY,
                    false => {
                        let recorded = exclude_replaced_disks(set, holders).await;
                        recorded - find_incomplete_members(set, upload, *manifest).await
                    }
                }
            }
        };
        Ok(Inspection {
            size: object.size,
            etag: Some(object.etag.to_string()),
            is_inline: matches!(object.data, ObjectData::Inline(_)),
            ..create_inspection(&key, object.upload_id, holders)
        })
    }

    pub async fn inspect_upload(
        &self,
        key: &ObjectKey,
        id: UploadId,
    ) -> Result<Inspection, StoreError> {
        let key = self.gateway.locate_upload(key, id).await?;
        key.read_record().await?.find_upload(id).ok_or(StoreError::NoSuchUpload)?;
        let upload = key.get_upload_ref(id);
        let set = &key.set;
        let mut parts = set.resolve_parts(upload).await?.parts;
        let undecodable = set.read_undecodable_parts(upload).await?;
        for part in parts.values_mut().filter(|part| undecodable.contains(&part.info)) {
            part.holders = MemberSet::EMPTY;
        }
        let holders = parts.values().fold(MemberSet::ALL, |common, part| common & part.holders);
        let inspections = parts.values().map(|part| PartInspection {
            number: part.info.number,
            size: part.info.size,
            etag: hex::encode(part.info.md5),
            holders: set.list_member_names(part.holders),
            writers: set.list_member_names(part.pending),
        });
        Ok(Inspection {
            size: parts.values().map(|part| part.info.size).sum(),
            parts: inspections.collect(),
            ..create_inspection(&key, id, holders)
        })
    }

    /// Makes all 12 disks read their shards of an object, and checks each part against its MD5.
    /// Repair replaces what is damaged.
    pub async fn verify_object(
        &self,
        key: &ObjectKey,
        version: Option<VersionId>,
    ) -> Result<Verification, StoreError> {
        let OpenObject { key, info: object, .. } = self.gateway.open_version(key, version).await?;
        let set = &key.set;
        let upload = key.get_upload_ref(object.upload_id);
        let manifest = match object.data {
            ObjectData::Sharded { manifest: hash, .. } => {
                Some((hash, set.load_manifest(upload, hash).await?))
            }
            ObjectData::Inline(_) => None,
        };
        let manifest = manifest.as_ref().map(|(hash, manifest)| (*hash, &**manifest));

        let mut disks =
            join_all((0..SET_SIZE).map(|member| verify_disk(set, member, upload, manifest))).await;
        let undecodable_parts = match manifest {
            Some((_, manifest)) => decode_parts(set, upload, manifest, &mut disks).await?,
            None => {
                let copies = self.find_inline_copies(&key, version, object.upload_id).await?;
                for (disk, copy) in disks.iter_mut().zip(copies) {
                    let error = match copy {
                        Ok(true) => continue,
                        Ok(false) => "register: it lacks the object".to_owned(),
                        Err(error) => format!("register: {error}"),
                    };
                    disk.error.get_or_insert(error);
                }
                Vec::new()
            }
        };

        let verified = disks.iter().filter(|disk| disk.error.is_none());
        let count_intact = |number| {
            verified
                .clone()
                .filter(|disk| disk.damaged_parts.binary_search(number).is_err())
                .count()
        };
        let damaged_parts = verified.clone().flat_map(|disk| &disk.damaged_parts);
        let intact_counts =
            damaged_parts.map(count_intact).chain(undecodable_parts.iter().map(|_| 0));
        let min_intact_shards = intact_counts.min().unwrap_or(verified.clone().count());
        let health = match min_intact_shards {
            SET_SIZE => Health::Healthy,
            WRITE_QUORUM.. => Health::Degraded,
            _ => Health::AtRisk,
        };
        Ok(Verification { health, min_intact_shards, undecodable_parts, disks })
    }

    /// Returns by member whether it stores the inline object `upload_id`. Fails if `version` no
    /// longer names that object, because its absence then proves nothing.
    async fn find_inline_copies(
        &self,
        key: &LocatedKey,
        version: Option<VersionId>,
        upload_id: UploadId,
    ) -> Result<Vec<Result<bool, CallError>>, StoreError> {
        let upload = key.get_upload_ref(upload_id);
        let copies =
            join_all((0..SET_SIZE).map(|it| wait_for_inline_copy(&key.set, it, upload))).await;
        if copies.iter().any(|it| matches!(it, Ok(false)))
            && self.gateway.open_version(&key.name, version).await?.info.upload_id != upload_id
        {
            return Err(StoreError::Contended);
        }
        Ok(copies)
    }
}

/// One read can miss an object that is arriving, or that moves between its two registers.
async fn wait_for_inline_copy(
    set: &SetClient,
    member: MemberIndex,
    upload: UploadRef,
) -> Result<bool, CallError> {
    let mut retry =
        Retry::new(&set.environment, "reading the copy", INLINE_COPY_TIMEOUT).with_min_attempts(5);
    while !has_inline_copy(set, member, upload).await? {
        if retry.wait_for_next_attempt(StoreError::Contended).await.is_err() {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn has_inline_copy(
    set: &SetClient,
    member: MemberIndex,
    upload: UploadRef,
) -> Result<bool, CallError> {
    for register in upload.list_registers() {
        for (_, state) in set.call_member(member, &ReadCopies(vec![register])).await?.value {
            let payload = &state.accepted.value.payload;
            let held = HeldObject::from_payload(payload).unwrap_or_default();
            let unflushed = HeldObject::list_unflushed(payload).unwrap_or_default();
            if held.iter().chain(&unflushed).any(|it| it.upload == upload) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Adds each part to the `disks` whose shard of it is wrong. Returns the parts that have 8
/// shards, but not 8 that decode to their MD5.
async fn decode_parts(
    set: &SetClient,
    upload: UploadRef,
    manifest: &Manifest,
    disks: &mut [DiskVerification],
) -> Result<Vec<PartNumber>, StoreError> {
    let is_readable = |number| {
        let intact = disks.iter().filter(|disk| !disk.damaged_parts.contains(&number));
        intact.filter(|disk| disk.error.is_none()).count() >= READ_QUORUM
    };
    let readable: Vec<_> =
        manifest.parts.iter().filter(|part| is_readable(part.number)).cloned().collect();
    let mut results = stream::iter(readable)
        .map(|part| async move {
            (part.number, set.discard_wrong_shards(upload, &part, IoClass::Repair).await)
        })
        .buffered(DECODING_CONCURRENCY);
    let mut undecodable_parts = Vec::new();
    while let Some((number, result)) = results.next().await {
        let Some(wrong) = result? else {
            undecodable_parts.push(number);
            continue;
        };
        for member in wrong.iter() {
            if let Err(index) = disks[member].damaged_parts.binary_search(&number) {
                disks[member].damaged_parts.insert(index, number);
            }
        }
    }
    Ok(undecodable_parts)
}

async fn verify_disk(
    set: &SetClient,
    member: MemberIndex,
    upload: UploadRef,
    manifest: Option<(ManifestHash, &Manifest)>,
) -> DiskVerification {
    let mut damaged_parts = Vec::new();
    let verified = async {
        let reply = set.call_member(member, &VerifyRegister { upload }).await;
        reply.map_err(|error| format!("register: {error}"))?;
        let Some((hash, manifest)) = manifest else {
            return Ok(());
        };
        let reply = set.call_member(member, &VerifyManifest { upload, hash }).await;
        reply.map_err(|error| format!("manifest: {error}"))?;
        let mut replies = stream::iter(manifest.parts.clone())
            .map(|part| set.call_member(member, &VerifyShard { upload, part }))
            .buffered(VERIFICATION_CONCURRENCY)
            .enumerate();
        while let Some((index, reply)) = replies.next().await {
            let number = manifest.parts[index].number;
            if !reply.map_err(|error| format!("part {number}: {error}"))?.value {
                damaged_parts.push(number);
            }
        }
        Ok(())
    };
    let error = verified.await.err();
    let path = set.get_member_directory(member).map(str::to_owned);
    DiskVerification { id: set.get_member_name(member), path, damaged_parts, error }
}

async fn has_undecodable_part(
    set: &SetClient,
    upload: UploadRef,
    hash: ManifestHash,
) -> Result<bool, StoreError> {
    let recorded = set.read_undecodable_parts(upload).await?;
    Ok(!recorded.is_empty()
        && set.load_manifest(upload, hash).await?.parts.iter().any(|it| recorded.contains(it)))
}

/// Returns the members that answer without the manifest `hash`, or without one of its shards. A record
/// keeps naming such a holder until repair has restored its files.
async fn find_incomplete_members(
    set: &SetClient,
    upload: UploadRef,
    hash: ManifestHash,
) -> MemberSet {
    let manifest = set.load_manifest(upload, hash).await.ok();
    let parts = manifest.as_ref().map_or(&[][..], |manifest| &manifest.parts);
    let is_complete = |files: &Inventory| {
        files.manifests.contains(&hash)
            && parts.iter().all(|part| files.committed.binary_search(part).is_ok())
    };
    let inventories = set.list_member_files(upload).await.into_iter();
    inventories.filter(|(_, files)| !is_complete(files)).map(|(member, _)| member).collect()
}

/// Returns the recorded holders, except those that answer with another incarnation.
async fn exclude_replaced_disks(set: &SetClient, holders: &Holders) -> MemberSet {
    let is_replaced =
        |member: MemberIndex, report: DiskReport| Some(report.incarnation) != holders.0[member];
    exclude_members(set, holders.get_members(), is_replaced).await
}

/// Returns all members, except those that answer that they have not copied their set's records.
async fn exclude_outdated_disks(set: &SetClient) -> MemberSet {
    exclude_members(set, MemberSet::ALL, |_, report| report.state != DiskState::Serving).await
}

async fn exclude_members(
    set: &SetClient,
    mut members: MemberSet,
    is_excluded: impl Fn(MemberIndex, DiskReport) -> bool,
) -> MemberSet {
    let mut replies = set.call_members(members, &Ping);
    while let Some((member, reply)) = replies.next().await {
        if reply.is_ok_and(|reply| is_excluded(member, reply.report)) {
            members.remove(member);
        }
    }
    members
}

fn create_inspection(key: &LocatedKey, id: UploadId, holders: MemberSet) -> Inspection {
    let set = &key.set;
    Inspection {
        home: key.home.0,
        set: set.id.0,
        disks: set.list_member_names(MemberSet::ALL),
        holders: set.list_member_names(holders),
        upload_id: id.to_string(),
        size: 0,
        etag: None,
        is_inline: false,
        parts: Vec::new(),
    }
}
