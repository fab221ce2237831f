//! Gets a report on a set in seconds, although a paused node or a stalled disk never answers.

use std::time::Duration;

use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::Ping;
use barrow_set_client::{CallError, SetClient};
use barrow_types::MemberSet;
use futures::StreamExt;
use tokio::time::sleep;

const PING_INTERVAL: Duration = Duration::from_secs(1);

/// Asks one of `candidates` for a report that waits for the members passed to `create_call`.
/// Those exclude `unresponsive`, and the call starts again without any that stop responding.
pub(super) async fn request_report<C: DiskCall>(
    set: &SetClient,
    candidates: MemberSet,
    mut unresponsive: MemberSet,
    create_call: impl Fn(MemberSet) -> C,
) -> Option<C::Reply> {
    loop {
        let call = create_call(!unresponsive);
        tokio::select! {
            biased;
            reply = set.call_first_member(candidates - unresponsive, &call) => return reply,
            members = wait_until_unresponsive(set, !unresponsive) => {
                unresponsive = unresponsive | members;
            }
        }
    }
}

/// Returns those of `members` that are stalled or let a ping time out, once there is one.
async fn wait_until_unresponsive(set: &SetClient, members: MemberSet) -> MemberSet {
    loop {
        sleep(PING_INTERVAL).await;
        let (mut replies, mut unresponsive) = (set.call_members(members, &Ping), MemberSet::EMPTY);
        while let Some((member, reply)) = replies.next().await {
            let is_stalled = reply.as_ref().is_ok_and(|reply| reply.report.load.is_stalled());
            if is_stalled || matches!(reply, Err(CallError::Timeout)) {
                unresponsive.insert(member);
            }
        }
        if !unresponsive.is_empty() {
            return unresponsive;
        }
    }
}
