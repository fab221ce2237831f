//! The rules that let the last acknowledged body win, and keep a delayed request from being that.
//!
//! An attempt is acknowledged only while no other content has won above it. So it must outrank
//! every *conflict*, which is a current attempt with other content, or else be refused. A refusal is
//! always safe: a client that still waits sends its body again, and one that has left does not.
//!
//! A *predecessor* is a conflict that may have won before the attempt opened its streams. Every other
//! conflict *overlaps* it. The `modified` of an attempt is the signing time in its headers, or else
//! the end of its body.

use std::time::Duration;

use barrow_disk_types::Inventory;
use barrow_types::{MemberIndex, MemberSet, PartInfo, PartVersion, READ_QUORUM, Timestamp};
use serde::{Deserialize, Serialize};

use super::{
    Attempts, Evidence, collect_evidence, find_silent, get_next_counter, has_same_content,
    iterate_durable,
};

/// Covers the truncation of a signing time to seconds, the transmission of the headers, and the lag
/// of a cached reading of the set's clock.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(2);
/// A client that abandons a request sooner can sign the next in the same second, which has no order.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The leading bits of an attempt id that hold a URL's signing second. They span the 7 days for
/// which a URL can be valid.
const URL_TIME_BITS: u32 = 20;
/// The clock of a client that presigns URLs may be this far behind.
const MAX_CLOCK_LAG_SECONDS: u64 = 900;

/// What the signature of a request says about the time at which its client sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SigningTime {
    /// The client signs each attempt when it sends it.
    Header(Timestamp),
    /// A presigned URL can be used much later, and for several bodies.
    Url(Timestamp),
    Unknown,
}

impl SigningTime {
    pub fn get_header_time(self) -> Option<Timestamp> {
        match self {
            Self::Header(time) => Some(time),
            Self::Url(_) | Self::Unknown => None,
        }
    }

    /// Returns an attempt id by which a later request can compare the times of their URLs.
    pub fn build_attempt_id(self, random: u64) -> u64 {
        let Self::Url(time) = self else { return random };
        (time.0 / 1000) << (u64::BITS - URL_TIME_BITS) | (random & (u64::MAX >> URL_TIME_BITS))
    }
}

/// The times of a request, by the set's clock.
#[derive(Clone, Copy)]
pub struct RequestTiming {
    pub signing_time: SigningTime,
    pub arrival: Timestamp,
    /// The time since `arrival`, without any wait for [`Precedence::AfterDelay`].
    pub age: Duration,
    /// The latest time at which a client with a correct clock can have signed a stored attempt.
    pub max_signing_time: Timestamp,
}

impl RequestTiming {
    fn get_sending_time(&self) -> Timestamp {
        self.signing_time.get_header_time().unwrap_or(self.arrival)
    }

    fn get_transit_time(&self) -> Duration {
        self.arrival.duration_since(self.get_sending_time())
    }

    /// A request whose own time is right can tell that one in the future is from a wrong clock.
    fn trusts_time_of(&self, conflict: &PartInfo) -> bool {
        conflict.modified <= self.max_signing_time
            || self.arrival.get_distance(self.get_sending_time()) >= CLOCK_TOLERANCE
    }
}

/// Whether an attempt may outrank its conflicts, in ascending order of caution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Precedence {
    Immediate,
    /// Its client may have left, which a closing connection would show within seconds.
    AfterDelay,
    /// Its client has probably given up on it, and sent other content.
    Stale,
}

/// What a member knows about a part when a stream opens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartState {
    pub inventory: Inventory,
    /// The signing times of the other attempts in progress.
    pub signing_times: Vec<(PartVersion, Timestamp)>,
}

/// The states of a part on the 9 or more members that answered an attempt's first opening.
#[derive(Clone, Default)]
pub struct OpeningStates(pub Vec<(MemberIndex, PartState)>);

impl OpeningStates {
    /// Returns the highest version that may have been acknowledged or listed before the opening.
    pub fn find_last_predecessor(&self) -> Option<PartVersion> {
        let inventories = self.list_inventories();
        let is_predecessor = |attempt: &Evidence| {
            let receivers = self.find_receivers(attempt.info.version) - attempt.committers;
            !attempt.markers.is_empty()
                || attempt.may_have_won(find_silent(&inventories))
                    && (!receivers).len() >= READ_QUORUM
        };
        collect_evidence(&inventories).into_iter().rfind(is_predecessor).map(|it| it.info.version)
    }

    /// Decides whether `part` may replace its predecessors.
    pub fn compare_with_predecessors(&self, part: &PartInfo, timing: &RequestTiming) -> Precedence {
        let (inventories, last_predecessor) =
            (self.list_inventories(), self.find_last_predecessor());
        let mut evidence = collect_evidence(&inventories);
        evidence.retain(|it| Some(it.info.version) <= last_predecessor);
        let is_late = timing.get_transit_time() >= CLOCK_TOLERANCE;
        let compare = |conflict: &PartInfo| match timing.signing_time {
            SigningTime::Header(time) if is_earlier_second(time, conflict.modified) => {
                Precedence::Stale
            }
            SigningTime::Header(time) if is_late && !is_earlier_second(conflict.modified, time) => {
                Precedence::Stale
            }
            SigningTime::Header(time) if !is_late && time <= timing.arrival => {
                Precedence::Immediate
            }
            SigningTime::Url(time)
                if is_earlier_second(time, conflict.modified)
                    && !follows_url_of(time, conflict) =>
            {
                Precedence::Stale
            }
            _ => Precedence::AfterDelay,
        };
        compare_with_conflicts(part, timing, &evidence, &inventories, compare)
    }

    /// Returns the members on which the client's request `version` has a stream.
    fn find_receivers(&self, version: PartVersion) -> MemberSet {
        let has_stream = |state: &PartState| state.signing_times.iter().any(|it| it.0 == version);
        self.0.iter().filter(|(_, state)| has_stream(state)).map(|&(member, _)| member).collect()
    }

    pub fn list_inventories(&self) -> Vec<(MemberIndex, &Inventory)> {
        self.0.iter().map(|(member, state)| (*member, &state.inventory)).collect()
    }
}

/// Decides whether `part` may outrank the overlapping attempts in the `inventories` of its number.
pub fn compare_with_overlaps(
    part: &PartInfo,
    timing: &RequestTiming,
    last_predecessor: Option<PartVersion>,
    inventories: &[(MemberIndex, &Inventory)],
) -> Precedence {
    let sending_time = timing.get_sending_time();
    let may_have_timed_out = timing.age >= MIN_CLIENT_TIMEOUT
        || timing.get_transit_time() + timing.age >= CLOCK_TOLERANCE;
    let compare = |conflict: &PartInfo| {
        if Some(conflict.version) <= last_predecessor
            || is_earlier_second(conflict.modified, sending_time)
        {
            Precedence::Immediate
        } else if may_have_timed_out && is_earlier_second(sending_time, conflict.modified) {
            Precedence::Stale
        } else {
            Precedence::AfterDelay
        }
    };
    compare_with_conflicts(part, timing, &collect_evidence(inventories), inventories, compare)
}

/// Returns the most cautious result of `compare` for the conflicts of `part` in `evidence`.
///
/// A request that follows the refusal of the same content, in a later second, is not stale: its
/// client is still sending.
fn compare_with_conflicts(
    part: &PartInfo,
    timing: &RequestTiming,
    evidence: &[Evidence],
    inventories: &[(MemberIndex, &Inventory)],
    compare: impl Fn(&PartInfo) -> Precedence,
) -> Precedence {
    let last_refusal = (inventories.iter().flat_map(|(_, inventory)| &inventory.refusals))
        .filter(|it| has_same_content(it, part) && is_earlier_second(it.modified, part.modified))
        .map(|refusal| refusal.version)
        .max();
    let attempts = Attempts { all: evidence, silent: find_silent(inventories) };
    let conflicts = attempts.iterate_current().filter(|other| !has_same_content(other, part));
    let results = conflicts.map(|conflict| {
        let may_be_stale = last_refusal < Some(conflict.version) && timing.trusts_time_of(conflict);
        compare(conflict).min(if may_be_stale { Precedence::Stale } else { Precedence::AfterDelay })
    });
    results.max().unwrap_or(Precedence::Immediate)
}

/// Returns whether `inventories` have an attempt whose content differs from that of `part`.
pub fn has_other_content(part: &PartInfo, inventories: &[(MemberIndex, &Inventory)]) -> bool {
    let mut attempts = inventories.iter().flat_map(|(_, inventory)| iterate_durable(inventory));
    attempts.any(|other| !has_same_content(other, part))
}

/// Where an attempt that has its votes stands among the others of its part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    /// No other content can have been acknowledged above it.
    Highest,
    /// It needs a marker above this version.
    Below(PartVersion),
    /// A request that it must not outrank has won, or may be about to.
    Superseded,
}

/// Ranks `marker`, which is an attempt or its latest marker, by the `inventories` of its number.
///
/// It may outrank the attempts that began before its body ended, whose counters are at most
/// `max_overlap_counter`. A client may have sent any other one after it had given up waiting for
/// this one's response.
pub fn rank_attempt(
    marker: &PartInfo,
    signing_time: SigningTime,
    max_overlap_counter: u32,
    inventories: &[(MemberIndex, &Inventory)],
) -> Rank {
    let mut higher = collect_evidence(inventories);
    higher.retain(|it| it.info.version > marker.version && !has_same_content(it.info, marker));
    let (earlier, later): (Vec<_>, Vec<_>) = higher
        .iter()
        .partition(|Evidence { info, .. }| info.version.counter <= max_overlap_counter);
    // A delayed request may have missed this attempt's commit, and be about to store its markers.
    let is_delayed = |other: &PartInfo| {
        signing_time.get_header_time().is_some_and(|it| is_earlier_second(other.modified, it))
    };
    if later.iter().any(|attempt| !attempt.markers.is_empty() || is_delayed(attempt.info)) {
        return Rank::Superseded;
    }
    earlier.last().map_or(Rank::Highest, |attempt| Rank::Below(attempt.info.version))
}

/// Returns a unique version above `version`. It keeps the counter, so that a marker that arrives
/// late stays below every attempt that has opened its streams in the meantime.
pub fn build_version_above(version: PartVersion, random: u64) -> PartVersion {
    match version.attempt_id.checked_add((random >> 28) + 1) {
        Some(attempt_id) => PartVersion { attempt_id, ..version },
        None => PartVersion { counter: get_next_counter(Some(version)), attempt_id: random },
    }
}

/// Returns whether `conflict` came with a URL that was signed at `time` or shortly before.
fn follows_url_of(time: Timestamp, conflict: &PartInfo) -> bool {
    let conflict_second = conflict.version.attempt_id >> (u64::BITS - URL_TIME_BITS);
    (time.0 / 1000).wrapping_sub(conflict_second) % (1 << URL_TIME_BITS) <= MAX_CLOCK_LAG_SECONDS
}

/// Signatures state whole seconds, so two requests of the same second have no order.
fn is_earlier_second(left: Timestamp, right: Timestamp) -> bool {
    left.0 / 1000 < right.0 / 1000
}

impl<'a> Attempts<'a> {
    /// Returns the attempts whose content is current or may become so: those above the winner,
    /// and those that have written its content since the last other winner.
    fn iterate_current(&self) -> impl Iterator<Item = &'a PartInfo> {
        let winner = self.find_winner().map(|winner| winner.info);
        let is_current = move |it: &&Evidence| {
            winner.is_none_or(|winner| {
                it.info.version > winner.version || has_same_content(it.info, winner)
            })
        };
        let recent = self.all.iter().rev();
        let recent = recent.take_while(move |it| is_current(it) || !it.can_win(self.silent));
        recent.filter(is_current).map(|attempt| attempt.info)
    }
}
