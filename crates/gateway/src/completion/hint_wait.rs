//! Decides for which members' hints a Complete waits. See journal/hint-credit.md.
//!
//! | Members | They are awaited if they predict at most |
//! |---|---|
//! | The 9 that lack the fewest shards | Any time |
//! | The next healthy ones, up to [`SAFE_HOLDER_COUNT`] | [`SAFE_HOLDER_WAIT`], or the time below |
//! | The other healthy ones | A share of the upload's duration |
//!
//! Repair makes a member a holder if its hints arrive after the publication.

use std::time::Duration;

use barrow_protocol::messages::HINT_OFFER_INTERVAL;
use barrow_protocol::versions::ResolvedPart;
use barrow_set_client::SetClient;
use barrow_types::{MemberSet, UploadRef, WRITE_QUORUM, mark_rare_branch};
use tokio::time::{Instant, sleep};

use super::holders::REVIEW_INTERVAL;

/// With this many holders, an object still has 9 if one more disk fails.
pub const SAFE_HOLDER_COUNT: usize = WRITE_QUORUM + 1;
const SAFE_HOLDER_WAIT: Duration = Duration::from_secs(10);
/// A client writes nothing while it waits, so the wait for further holders costs it this share of its rate.
const OPTIONAL_WAIT_SHARE: f64 = 0.08;
const MIN_OPTIONAL_WAIT: Duration = Duration::from_secs(2);
const MAX_OPTIONAL_WAIT: Duration = Duration::from_secs(30);

/// The time in which members must expect their hints.
#[derive(Clone, Copy)]
struct TimeLimit {
    started_at: Instant,
    duration: Duration,
}

pub struct HintWait<'a> {
    set: &'a SetClient,
    upload: UploadRef,
    safe_limit: TimeLimit,
    optional_limit: TimeLimit,
}

impl<'a> HintWait<'a> {
    pub fn new(set: &'a SetClient, upload: UploadRef, upload_duration: Duration) -> Self {
        let duration = (upload_duration.mul_f64(OPTIONAL_WAIT_SHARE))
            .clamp(MIN_OPTIONAL_WAIT, MAX_OPTIONAL_WAIT);
        let optional_limit = TimeLimit { started_at: Instant::now(), duration };
        let safe_limit = TimeLimit { duration: duration.max(SAFE_HOLDER_WAIT), ..optional_limit };
        Self { set, upload, safe_limit, optional_limit }
    }

    /// Gives a member that replaces one of the safe number of holders the whole time.
    pub fn restart_safe_limit(&mut self) {
        self.safe_limit.started_at = Instant::now();
    }

    /// Waits up to [`REVIEW_INTERVAL`] for the hints of `respondents`. Returns whether any were expected,
    /// which makes `parts` obsolete. The quorum relies on `failed` members last of all.
    pub async fn wait_for_hints(
        &self,
        parts: &[ResolvedPart],
        respondents: MemberSet,
        failed: MemberSet,
        unhealthy: MemberSet,
    ) -> bool {
        let started_at = Instant::now();
        // A shard that is being written counts as missing, because its disk may have become slow.
        let count_missing =
            |member| parts.iter().filter(|part| !part.holders.contains(member)).count();
        let incomplete: MemberSet =
            respondents.iter().filter(|&member| count_missing(member) > 0).collect();
        let avoided = failed | incomplete & unhealthy;
        let mut members = Vec::from_iter(respondents.iter());
        members.sort_by_cached_key(|&member| (avoided.contains(member), count_missing(member)));
        let mut required = incomplete & members.iter().copied().take(WRITE_QUORUM).collect();

        // A member that is falling behind may have every shard, and still not store the manifest.
        let healthy = respondents - failed - unhealthy - self.set.find_lagging_members();
        let mut preferred = MemberSet::EMPTY;
        for member in members {
            let expected = healthy & (!incomplete | required | preferred);
            if expected.len() < SAFE_HOLDER_COUNT && (healthy - expected).contains(member) {
                let member = MemberSet::from_iter([member]);
                preferred =
                    preferred | self.request_hints(member, self.safe_limit, Duration::ZERO).await;
            }
        }

        let (mut optional, mut has_waited) = (incomplete - required - preferred, false);
        while started_at.elapsed() < REVIEW_INTERVAL {
            let required_time;
            (required, required_time) =
                self.set.expedite_hints(self.upload, required, Duration::MAX).await;
            (preferred, optional) = tokio::join!(
                biased;
                self.request_hints(preferred, self.safe_limit, required_time),
                self.request_hints(optional, self.optional_limit, required_time),
            );
            if (required | preferred | optional).is_empty() {
                break;
            }
            mark_rare_branch!("Complete waits for hints");
            has_waited = true;
            sleep(HINT_OFFER_INTERVAL).await;
        }
        has_waited
    }

    /// Returns the healthy ones of `members` that expect their hints within `limit`. Waiting for them costs
    /// nothing for the `required_time` in which the quorum is incomplete.
    async fn request_hints(
        &self,
        members: MemberSet,
        limit: TimeLimit,
        required_time: Duration,
    ) -> MemberSet {
        let subtract_elapsed =
            |time: Duration| time.saturating_sub(limit.started_at.elapsed()).max(required_time);
        // A disk may take longer than it has predicted.
        let (timeout, max_time) =
            (subtract_elapsed(limit.duration), subtract_elapsed(2 * limit.duration));
        if max_time.is_zero() {
            return MemberSet::EMPTY;
        }
        let health = self.set.get_health();
        let members = members - health.slow - health.failed;
        self.set.expedite_hints_within(self.upload, members, timeout, max_time).await
    }
}
