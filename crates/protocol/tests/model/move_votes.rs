//! Proposers change the move record on three voters, beside a node that knows only set 0 and a reset
//! of any voter. Each step can be delayed for any time, or lost.

use std::collections::BTreeSet;

use barrow_protocol::records::{MoveBallot, MoveRecord, MoveVote, MoveVotes};
use barrow_types::{NodeId, SetGeneration};
use stateright::{Model, Property};

use crate::{SAFETY, assert_caught, assert_safe, run_checker};

const PROPOSER_COUNT: usize = 2;
const SINGLE_CHANGE: NodeId = NodeId(PROPOSER_COUNT as u32);

#[test]
fn no_decided_change_is_lost() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::BallotsOmitGenerations));
    assert_caught(run_checker(Protocol::SuccessorCountsAtOnce));
    assert_caught(run_checker(Protocol::FirstSetIgnoresPromises));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Real,
    BallotsOmitGenerations,
    SuccessorCountsAtOnce,
    FirstSetIgnoresPromises,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Start { proposer: usize },
    Prepare { proposer: usize, voter: usize },
    Propose { proposer: usize },
    Accept { proposer: usize, voter: usize },
    ChangeFirstSet,
    Reset { voter: usize },
}

/// One round, whose change adds the proposer's index to `drained_nodes`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Round {
    ballot: MoveBallot,
    was_reset: [bool; 3],
    votes: MoveVotes,
    proposal: Option<MoveRecord>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    voters: [MoveVote; 3],
    was_reset: [bool; 3],
    rounds: [Option<Round>; PROPOSER_COUNT],
    /// The records that their proposers have seen decided.
    decided: BTreeSet<BTreeSet<NodeId>>,
}

impl State {
    /// The decided records must form one history, which every further round continues.
    fn is_consistent(&self) -> bool {
        let is_ordered =
            |a: &BTreeSet<_>| self.decided.iter().all(|b| a.is_subset(b) || b.is_subset(a));
        let ballot = MoveBallot { generations: [SetGeneration::INVALID; 3], counter: 0, nonce: 0 };
        let continues_history = |absent: usize| {
            let votes = MoveVotes(std::array::from_fn(|voter| {
                (voter != absent)
                    .then(|| MoveVote { promised: Some(ballot), ..self.voters[voter].clone() })
            }));
            let read = MoveVotes(std::array::from_fn(|it| {
                (it != absent).then(|| self.voters[it].clone())
            }));
            let mut records = votes
                .choose_record(ballot, self.was_reset)
                .into_iter()
                .chain(read.find_settled_record());
            records.all(|record| self.decided.iter().all(|it| it.is_subset(&record.drained_nodes)))
        };
        self.decided.iter().all(is_ordered) && (0..=3).all(continues_history)
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.push(Action::ChangeFirstSet);
        actions.extend((0..3).map(|voter| Action::Reset { voter }));
        for proposer in 0..PROPOSER_COUNT {
            actions.extend([Action::Start { proposer }, Action::Propose { proposer }]);
            actions.extend((0..3).map(|voter| Action::Prepare { proposer, voter }));
            actions.extend((0..3).map(|voter| Action::Accept { proposer, voter }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Start { proposer } => {
                let has_generations = *self != Self::BallotsOmitGenerations;
                let generations =
                    state.was_reset.map(|it| SetGeneration((it && has_generations).into()));
                let ballot = MoveBallot { generations, counter: 1, nonce: proposer as u64 };
                let round = Round {
                    ballot,
                    was_reset: state.was_reset,
                    votes: <_>::default(),
                    proposal: None,
                };
                state.rounds[proposer].get_or_insert(round);
            }
            Action::Prepare { proposer, voter } => {
                let round = state.rounds[proposer].as_mut()?;
                // A call to a retired generation fails.
                (round.was_reset[voter] == state.was_reset[voter]).then_some(())?;
                state.voters[voter].promise_ballot(round.ballot);
                if round.proposal.is_none() {
                    round.votes.0[voter].get_or_insert(state.voters[voter].clone());
                }
            }
            Action::Propose { proposer } => {
                let round = state.rounds[proposer].as_mut().filter(|it| it.proposal.is_none())?;
                let was_reset =
                    round.was_reset.map(|it| it && *self != Self::SuccessorCountsAtOnce);
                let mut record = round.votes.choose_record(round.ballot, was_reset)?.clone();
                record.drained_nodes.insert(NodeId(proposer as u32));
                (round.proposal, round.votes) = (Some(record), MoveVotes::default());
            }
            Action::Accept { proposer, voter } => {
                let round = state.rounds[proposer].as_mut()?;
                let record = round.proposal.as_ref()?;
                (round.was_reset[voter] == state.was_reset[voter]).then_some(())?;
                state.voters[voter].accept_record(round.ballot, record);
                round.votes.0[voter].get_or_insert(state.voters[voter].clone());
                if round.votes.is_accepted(round.ballot) {
                    state.decided.insert(record.drained_nodes.clone());
                }
            }
            Action::ChangeFirstSet => {
                // The node learns of the other voters from a successor.
                (!state.was_reset[0]).then_some(())?;
                let vote = &mut state.voters[0];
                let record = match self {
                    Self::FirstSetIgnoresPromises => &mut vote.record,
                    _ => vote.find_unshared_record()?,
                };
                record.drained_nodes.insert(SINGLE_CHANGE);
                state.decided.insert(record.drained_nodes.clone());
            }
            Action::Reset { voter } => {
                // Before the record is shared, a reset of set 0 loses it. The nodes restore its moves.
                let is_shared =
                    state.decided.iter().all(|it| it.iter().any(|&node| node != SINGLE_CHANGE))
                        || state.decided.len() > 1;
                (state.was_reset == [false; 3] && (voter > 0 || is_shared)).then_some(())?;
                (state.voters[voter], state.was_reset[voter]) = (MoveVote::default(), true);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.is_consistent()),
            Property::sometimes("all changes outlast a reset", |_, state: &State| {
                state.was_reset[0] && state.decided.iter().any(|it| it.len() > PROPOSER_COUNT)
            }),
        ]
    }
}
