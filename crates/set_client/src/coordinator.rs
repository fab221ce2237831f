//! Selects the members that do background work for their whole set.

use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use barrow_protocol::messages::{CoordinatorState, Ping, ReadCoordinatorState};
use barrow_types::{MemberIndex, MemberSet, mark_rare_branch};
use futures::StreamExt;
use tokio::time::sleep;

use crate::Worker;
use crate::client::SetClient;

/// Work that fails on this many members would fail on the others too.
const MAX_FAILING_COORDINATORS: usize = 2;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

impl SetClient {
    /// Returns whether `member` must run `worker` for the set: it is live, and no member before it
    /// does that work successfully. A member that fails keeps trying beside its successor, so the
    /// work must be safe to repeat.
    pub async fn is_coordinator(&self, member: MemberIndex, worker: &Worker) -> bool {
        let call =
            ReadCoordinatorState { worker: worker.get_name().to_owned(), probed: MemberSet::EMPTY };
        let mut failing_count = 0;
        for candidate in 0..member {
            let Some(state) = self.read_coordinator_state(candidate, &call).await else { continue };
            if state.is_behind || self.has_live_member(!state.reachable).await {
                mark_rare_branch!("a live member is unfit to coordinate its set");
                continue;
            }
            failing_count += usize::from(state.is_failing);
            if !state.is_failing || failing_count == MAX_FAILING_COORDINATORS {
                return false;
            }
        }
        self.has_live_member(MemberSet::from_iter([member])).await
    }

    /// Returns whether one of this node's members must run `worker` for the set.
    pub async fn is_coordinated_locally(&self, worker: &Worker) -> bool {
        for member in MemberSet::ALL.iter() {
            if self.is_local(member) && self.is_coordinator(member, worker).await {
                return true;
            }
        }
        false
    }

    /// Returns whether a member that is not behind reaches more members than this node. That member
    /// or one like it is then a coordinator too, and has the truer view of the set.
    pub async fn has_better_connected_member(&self, worker: &Worker) -> bool {
        let reachable = !self.get_health().failed;
        if reachable == MemberSet::ALL {
            return false;
        }
        let call =
            ReadCoordinatorState { worker: worker.get_name().to_owned(), probed: !reachable };
        let is_better =
            |state: CoordinatorState| !state.is_behind && state.reachable.len() > reachable.len();
        let replies = self.call_members(reachable, &call);
        replies.any(|(_, reply)| ready(reply.is_ok_and(|reply| is_better(reply.value)))).await
    }

    /// Returns the members that are not known to have failed, without those of `probed` that are
    /// silent. A node may not have called them since their failure.
    pub async fn find_reachable_members(&self, probed: MemberSet) -> MemberSet {
        let mut silent = probed;
        let mut replies = pin!(self.call_members(probed, &Ping).take_until(sleep(PROBE_TIMEOUT)));
        while let Some((member, reply)) = replies.next().await {
            if reply.is_ok() {
                silent.remove(member);
            }
        }
        !(self.get_health().failed | silent)
    }

    /// Returns `None` if `member` is not live.
    async fn read_coordinator_state(
        &self,
        member: MemberIndex,
        call: &ReadCoordinatorState,
    ) -> Option<CoordinatorState> {
        let reply = self.call_member(member, call).await.ok()?;
        (!self.get_health().failed.contains(member)).then_some(reply.value)
    }

    /// Returns whether any of `members` answers this node, serves and completes I/O.
    pub async fn has_live_member(&self, members: MemberSet) -> bool {
        let replies = self.call_members(members, &Ping);
        let is_live = |member| !self.get_health().failed.contains(member);
        replies.any(|(member, reply)| ready(reply.is_ok() && is_live(member))).await
    }
}
