//! One change or write-back, through all of its rounds.

use crate::quorum::Tally;
use crate::{Ballot, OutcomeExpired, Proposal, Reply, Request, StartVector};

/// Rounds that other proposers may commit during a retry before its outcome becomes unknown. An
/// entry takes about 12 bytes, and only registers with that many writes reach the limit.
const OUTCOME_LOG_CAPACITY: usize = 128;

/// A proposal that a quorum has accepted, and what the change returned when it took effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit<P, T> {
    pub proposal: Proposal<P>,
    pub outcome: T,
}

/// The effect of one reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress<P, T> {
    Pending,
    /// The member has promised this higher ballot. The other members may still form a quorum.
    Rejected(Ballot),
    /// The caller must call [`Proposer::propose`] next.
    Prepared,
    Committed(Commit<P, T>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase<P, T> {
    Idle,
    Preparing {
        ballot: Ballot,
        highest: Proposal<P>,
        tally: Tally<()>,
    },
    /// Holds the current value under the ballot of the coming accept phase.
    Prepared(Proposal<P>),
    Accepting {
        proposal: Proposal<P>,
        outcome: T,
        tally: Tally<()>,
    },
}

/// A changed value that was sent to acceptors. Any proposer may commit it at any later time.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct SentChange<T> {
    sequence: u64,
    round_id: u64,
    outcome: T,
}

/// Applies one change to payload `P` at most once, and yields the change's outcome `T`.
///
/// The caller passes only replies to the latest request to [`handle_reply`](Self::handle_reply). It
/// may abandon a round at any time and [`prepare`](Self::prepare) a higher ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposer<P, T> {
    required_count: usize,
    log_capacity: usize,
    phase: Phase<P, T>,
    sent_changes: Vec<SentChange<T>>,
}

impl<P: Clone + Default, T: Clone> Proposer<P, T> {
    /// `required_count` is the quorum of both phases.
    pub fn new(required_count: usize) -> Self {
        Self::with_log_capacity(required_count, OUTCOME_LOG_CAPACITY)
    }

    pub fn with_log_capacity(required_count: usize, log_capacity: usize) -> Self {
        Self { required_count, log_capacity, phase: Phase::Idle, sent_changes: Vec::new() }
    }

    /// Starts a round. No other round may have used `ballot.round_id`.
    pub fn prepare(&mut self, ballot: Ballot) -> Request<P> {
        self.phase =
            Phase::Preparing { ballot, highest: Proposal::default(), tally: Tally::default() };
        Request::Prepare(ballot)
    }

    /// Skips the prepare phase by continuing the round of `committed`. If another proposer has
    /// prepared since, the accept phase is rejected.
    ///
    /// `committed` must come from a [`Commit`] with at least this proposer's quorum, and may be
    /// continued only once: a second use would send two values under one ballot.
    pub fn continue_round(&mut self, committed: Proposal<P>) {
        let ballot = committed.ballot.to_next_step();
        self.phase = Phase::Prepared(Proposal { ballot, value: committed.value });
    }

    /// Starts the accept phase. `change` returns the new payload, or `None` to keep the current
    /// one, and an outcome. It is not called if it has taken effect in an earlier round.
    ///
    /// An unchanged value is written back too. That commits it, and fences every lower proposal
    /// that a minority still holds, so a refusal stays true.
    pub fn propose(
        &mut self,
        change: impl FnOnce(&P) -> (Option<P>, T),
    ) -> Result<Request<P>, OutcomeExpired> {
        let Phase::Prepared(mut proposal) = std::mem::replace(&mut self.phase, Phase::Idle) else {
            panic!("propose requires a prepared round");
        };
        let outcome = match self.find_applied_change(&proposal)? {
            Some(applied) => applied.outcome.clone(),
            None => {
                let (payload, outcome) = change(&proposal.value.payload);
                if let Some(payload) = payload {
                    let round_id = proposal.ballot.round_id;
                    proposal.value =
                        proposal.value.create_successor(payload, round_id, self.log_capacity);
                    let (sequence, outcome) = (proposal.value.sequence, outcome.clone());
                    self.sent_changes.push(SentChange { sequence, round_id, outcome });
                }
                outcome
            }
        };
        let request = Request::Accept(proposal.clone());
        self.phase = Phase::Accepting { proposal, outcome, tally: Tally::default() };
        Ok(request)
    }

    pub fn handle_reply(
        &mut self,
        member: usize,
        starts: &StartVector,
        reply: Reply<P>,
    ) -> Progress<P, T> {
        let required_count = self.required_count;
        let completes_quorum = |tally: &mut Tally<()>| {
            tally.add_reply(member, starts, ());
            tally.count_replies(&()) >= required_count
        };
        let is_complete = match (&mut self.phase, reply) {
            (_, Reply::Rejected(promised)) => return Progress::Rejected(promised),
            (Phase::Preparing { highest, tally, .. }, Reply::Promised(accepted)) => {
                if accepted.ballot > highest.ballot {
                    *highest = accepted;
                }
                completes_quorum(tally)
            }
            (Phase::Accepting { tally, .. }, Reply::Accepted) => completes_quorum(tally),
            _ => false,
        };
        if is_complete { self.finish_phase() } else { Progress::Pending }
    }

    /// Returns whether the change may yet take effect if the caller gives up now. Otherwise the
    /// failure is definite.
    pub fn may_take_effect(&self) -> bool {
        !self.sent_changes.is_empty()
    }

    fn finish_phase(&mut self) -> Progress<P, T> {
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Preparing { ballot, highest, .. } => {
                self.phase = Phase::Prepared(Proposal { ballot, value: highest.value });
                Progress::Prepared
            }
            Phase::Accepting { proposal, outcome, .. } => {
                Progress::Committed(Commit { proposal, outcome })
            }
            Phase::Idle | Phase::Prepared(_) => unreachable!("only a phase with a tally finishes"),
        }
    }

    fn find_applied_change(
        &self,
        current: &Proposal<P>,
    ) -> Result<Option<&SentChange<T>>, OutcomeExpired> {
        // A history includes at most one of the sent changes, so a match settles expired ones too.
        let mut result = Ok(None);
        for sent in &self.sent_changes {
            match current.value.includes_change(sent.sequence, sent.round_id) {
                Ok(true) => return Ok(Some(sent)),
                Ok(false) => {}
                Err(expired) => result = Err(expired),
            }
        }
        result
    }
}
