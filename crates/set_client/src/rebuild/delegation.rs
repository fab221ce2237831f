//! Runs a rebuild on another node of its set, if this node has no memory for it.
//!
//! A rebuild holds its part in memory for as long as 8 saturated disks need to read it. So a node can keep
//! only about one disk at repair's share, but after an outage all of its disks lack shards. The other
//! nodes of their sets have the memory, and then also share the traffic and the decoding.

use barrow_disk_types::IoClass;
use barrow_protocol::messages::{RebuildShards, RebuiltShards};
use barrow_types::version::Feature;
use barrow_types::{MemberIndex, mark_rare_branch};

use super::claims::{Rebuild, RebuildOutcome};
use crate::client::SetClient;

impl SetClient {
    /// Returns a random healthy source on another node, if `rebuild` may run there.
    pub(super) fn select_delegate(&self, rebuild: &Rebuild) -> Option<MemberIndex> {
        if rebuild.class != IoClass::Repair || !self.has_feature(Feature::DELEGATED_REBUILDS) {
            return None;
        }
        let health = self.get_health();
        let is_candidate = |&member: &_| health.is_healthy(member) && !self.is_local(member);
        let candidates = Vec::from_iter(rebuild.sources.iter().filter(is_candidate));
        let index = (self.environment.generate_u64() as usize).checked_rem(candidates.len())?;
        Some(candidates[index])
    }

    /// Returns `None` after any failure. Its cause may be on the node of `delegate` or on that node's
    /// links, so the caller must repeat the rebuild itself.
    pub(super) async fn delegate_rebuild(
        &self,
        delegate: MemberIndex,
        &Rebuild { upload, part, sources, targets, optional_targets, .. }: &Rebuild<'_>,
    ) -> Option<RebuildOutcome> {
        let call = RebuildShards { upload, part: part.clone(), sources, targets, optional_targets };
        let RebuiltShards { rebuilt, busy } = tokio::select! {
            biased;
            reply = self.call_member(delegate, &call) => reply.ok()?.value?,
            () = self.nodes.wait_until_silent(self.get_disk(delegate).node) => return None,
        };
        mark_rare_branch!("a rebuild runs on another node");
        Some(RebuildOutcome { rebuilt, busy, ..RebuildOutcome::default() })
    }

    /// Waits for this node's memory, so a rebuild is delegated at most once.
    pub async fn run_delegated_rebuild(&self, call: RebuildShards) -> Option<RebuiltShards> {
        let RebuildShards { upload, ref part, sources, targets, optional_targets } = call;
        let rebuild = Rebuild {
            optional_targets,
            ..Rebuild::new(upload, part, sources, targets, IoClass::Repair)
        };
        let reservation = self.reserve_set_memory(&rebuild).await;
        let outcome = self.rebuild_locally(rebuild, reservation).await.ok()?;
        let RebuildOutcome { rebuilt, busy, failed } = outcome;
        (failed & targets).is_empty().then_some(RebuiltShards { rebuilt, busy })
    }
}
