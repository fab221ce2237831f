//! Sends the manifest while the epoch begins, which saves Complete the wait for one commit.
//!
//! A manifest without an epoch has no effect, like that of an epoch that was reopened. Its receipts
//! count only if the inventory within the epoch gives the same manifest. The publication voids those
//! of members that have started since, as it does for any receipt.

use std::future::pending;
use std::time::Duration;

use barrow_protocol::versions::ResolvedPart;
use barrow_types::{Manifest, MemberSet, mark_rare_branch};
use tokio::time::sleep;

use super::Completion;
use super::holders::MAX_QUEUE_DELAY;
use crate::manifests::StoredManifest;

/// With up to this many parts, the second inventory costs less than any commit.
const MAX_SMALL_PART_COUNT: usize = 16;
/// A longer upload waits this long for each part, so that only disks with slow commits get a second inventory.
const DELAY_PER_PART: Duration = Duration::from_micros(50);

pub(super) struct EarlyManifest {
    manifest: Manifest,
    members: MemberSet,
    stored: StoredManifest,
}

impl Completion {
    /// Runs `begin`. Meanwhile it sends the manifest, if the members answer in time and lack no shard.
    pub(super) async fn begin_with_early_manifest<T>(
        &self,
        begin: impl Future<Output = T>,
    ) -> (T, Option<EarlyManifest>) {
        let mut early = None;
        let send = async {
            early = Box::pin(self.send_early_manifest()).await;
            pending().await
        };
        let result = tokio::select! {
            biased;
            result = begin => result,
            never = send => never,
        };
        (result, early)
    }

    async fn send_early_manifest(&self) -> Option<EarlyManifest> {
        let Self { key, request, .. } = self;
        if request.parts.len() > MAX_SMALL_PART_COUNT {
            sleep(DELAY_PER_PART * request.parts.len() as u32).await;
        }
        let upload = key.get_upload_ref(request.upload_id);
        let mut resolved = key.set.resolve_parts(upload).await.ok()?;
        let parts = request.select_parts(&mut resolved).ok()?;
        let members = resolved.respondents.get_members();
        parts.iter().all(|part| part.select_missing(members).is_empty()).then(|| {
            let infos = parts.into_iter().map(|part| part.info).collect();
            let manifest = Manifest::new(request.key.clone(), upload.id, infos);
            let stored = StoredManifest::send_manifest(key, &manifest, members);
            EarlyManifest { manifest, members, stored }
        })
    }
}

impl EarlyManifest {
    /// Returns the stored manifest, if the epoch would send the same `manifest` to the same members at
    /// once, and 9 of them have stored it. `respondents` have reported `parts` within the epoch.
    pub(super) async fn confirm_manifest(
        self,
        manifest: &Manifest,
        parts: &[ResolvedPart],
        respondents: MemberSet,
    ) -> Option<StoredManifest> {
        if self.manifest != *manifest
            || self.members != respondents
            || parts.iter().any(|part| part.holders != respondents)
        {
            mark_rare_branch!("Complete drops its early manifest");
            return None;
        }
        let mut stored = self.stored.with_queue_delay(MAX_QUEUE_DELAY);
        stored.wait_for_quorum().await.ok().map(|()| stored)
    }
}
