//! Gets a report on a set in seconds, although a paused node or a stalled disk never answers,
//! and a member that cannot call its peers takes them for failed.

use std::cmp::Reverse;
use std::time::Duration;

use barrow_disk::DiskState;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::Ping;
use barrow_set_client::{CallError, SetClient};
use barrow_types::{MemberSet, SET_SIZE};
use futures::StreamExt;
use tokio::time::sleep;

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// One more than the members that a set which accepts writes can have cut off.
const MAX_REPORT_COUNT: usize = 4;

/// The members of a set that can report on it.
#[derive(Clone, Copy)]
pub(super) struct Reporters<'a> {
    pub set: &'a SetClient,
    pub candidates: MemberSet,
    /// The members that no report waits for.
    pub unresponsive: MemberSet,
    /// The members that a report should cover. If it has fewer, its author may be the faulty one.
    pub expected_count: usize,
}

impl<'a> Reporters<'a> {
    /// `states` has `None` for a member that is unresponsive. A member that has not caught up is a
    /// candidate only if no other is.
    pub fn new(set: &'a SetClient, states: [Option<DiskState>; SET_SIZE]) -> Self {
        let [serving, catching_up, unresponsive] =
            [Some(DiskState::Serving), Some(DiskState::CatchingUp), None].map(|state| {
                MemberSet::from_iter((0..SET_SIZE).filter(|&member| states[member] == state))
            });
        let candidates = if serving.is_empty() { catching_up } else { serving };
        Self { set, candidates, unresponsive, expected_count: serving.len() }
    }

    pub async fn from_pings(set: &'a SetClient) -> Self {
        Self::new(set, read_states(set, MemberSet::ALL).await)
    }

    /// Asks for a report that waits for the members passed to `create_call`. The call starts again
    /// without any that stop responding. `decode_reply` returns the report, and the number of
    /// members that it covers.
    pub async fn request_report<C: DiskCall, T>(
        mut self,
        create_call: impl Fn(MemberSet) -> C,
        decode_reply: impl Fn(C::Reply) -> Option<(T, usize)>,
    ) -> Option<(T, usize)> {
        loop {
            let call = create_call(!self.unresponsive);
            let members = tokio::select! {
                biased;
                report = self.find_best_report(&call, &decode_reply) => return report,
                members = wait_until_unresponsive(self.set, !self.unresponsive) => members,
            };
            self.unresponsive = self.unresponsive | members;
            self.expected_count = self.expected_count.saturating_sub(members.len());
        }
    }

    /// The first candidate is usually the coordinator, which already knows the open uploads.
    async fn find_best_report<C: DiskCall, T>(
        self,
        call: &C,
        decode_reply: impl Fn(C::Reply) -> Option<(T, usize)>,
    ) -> Option<(T, usize)> {
        let candidates = self.candidates - self.unresponsive;
        let preferred = candidates - self.set.get_health().failed;
        let mut reports = Vec::new();
        for member in preferred.iter().chain((candidates - preferred).iter()) {
            let reply = self.set.call_member(member, call).await;
            reports.extend(reply.ok().and_then(|reply| decode_reply(reply.value)));
            let is_complete = reports.last().is_some_and(|it| it.1 >= self.expected_count);
            if is_complete || reports.len() == MAX_REPORT_COUNT {
                break;
            }
        }
        reports.into_iter().min_by_key(|&(_, member_count)| Reverse(member_count))
    }
}

/// Returns the state of each of `members`, or `None` if it is stalled or lets a ping time out.
async fn read_states(set: &SetClient, members: MemberSet) -> [Option<DiskState>; SET_SIZE] {
    let mut states = [Some(DiskState::Failed); SET_SIZE];
    let mut replies = set.call_members(members, &Ping);
    while let Some((member, reply)) = replies.next().await {
        match reply.map(|reply| reply.report) {
            Ok(report) => states[member] = (!report.load.is_stalled()).then_some(report.state),
            Err(CallError::Timeout) => states[member] = None,
            Err(_) => {}
        }
    }
    states
}

/// Returns those of `members` that are stalled or let a ping time out, once there is one.
async fn wait_until_unresponsive(set: &SetClient, members: MemberSet) -> MemberSet {
    loop {
        sleep(PING_INTERVAL).await;
        let states = read_states(set, members).await;
        let unresponsive: MemberSet = members.iter().filter(|&it| states[it].is_none()).collect();
        if !unresponsive.is_empty() {
            return unresponsive;
        }
    }
}
