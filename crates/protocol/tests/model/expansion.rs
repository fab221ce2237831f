//! Two operators add different nodes at once, while a node with the first map lists and writes.

use barrow_placement::{AddedNode, Expansion, NodeLayout};
use barrow_protocol::records::{ExpansionPhase, ExpansionRecord};
use stateright::{Model, Property};

use crate::{SAFETY, assert_caught, assert_safe, run_checker};

/// The sets of the first map. Set 0 decides.
const SET_COUNT: usize = 2;

#[test]
fn one_expansion_wins_and_no_listing_misses_its_keys() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::ActiveBeforeEverySetCommits));
    assert_caught(run_checker(Protocol::ListingTrustsItsMap));
    assert_caught(run_checker(Protocol::ReadersAdoptDecided));
}

#[test]
fn later_expansion_replaces_an_abandoned_proposal() {
    let (mut record, [abandoned, later]) =
        (ExpansionRecord::default(), [0, 1].map(create_expansion));
    record.propose_expansion(&abandoned);
    record.propose_expansion(&later);
    record.list_proposal(&abandoned);
    record.list_proposal(&later);
    assert_eq!(record, ExpansionRecord { phase: ExpansionPhase::Listed, expansion: later });
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Real,
    ActiveBeforeEverySetCommits,
    ListingTrustsItsMap,
    ReadersAdoptDecided,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// The operator's proposal reaches 8 disks, which a reader accepts, and its node crashes.
    ProposeIncompletely(usize),
    /// 4 of those disks lose their state.
    LoseIncompleteProposal,
    Propose(usize),
    List(usize),
    Store {
        node: usize,
        set: usize,
    },
    Activate(usize),
    Refresh {
        node: usize,
        set: usize,
    },
    Restart(usize),
    WriteToAddedSet(usize),
    BeginListing,
    FinishListing {
        set: usize,
    },
}

/// Nodes 0 and 1 belong to the two expansions, and node 2 to the first map.
const OLD_NODE: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    registers: [ExpansionRecord; SET_COUNT],
    is_decision_durable: bool,
    /// The expansion that each added node has last found in a durable register.
    proposals: [Option<Expansion>; OLD_NODE],
    views: [ExpansionRecord; 3],
    has_key_on_added_set: bool,
    /// Whether the key existed when the running listing began.
    listing: Option<bool>,
    has_missed_key: bool,
}

fn create_expansion(operator: usize) -> Expansion {
    let layout = NodeLayout { name: format!("node{operator}"), rack: None, disk_count: 1 };
    Expansion { nodes: vec![AddedNode { layout, host: String::new(), rpc_port: 0 }] }
}

impl Protocol {
    fn refresh_view(self, state: &mut State, node: usize, set: usize) {
        let lowest_phase = match self {
            Self::ReadersAdoptDecided => ExpansionPhase::Decided,
            _ => ExpansionPhase::Listed,
        };
        if state.registers[set].phase >= lowest_phase {
            state.views[node].merge_record(&state.registers[set]);
        }
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::LoseIncompleteProposal, Action::BeginListing]);
        for node in 0..OLD_NODE {
            actions.extend(
                [Action::ProposeIncompletely, Action::Propose, Action::List].map(|it| it(node)),
            );
            actions.push(Action::Activate(node));
        }
        for node in 0..=OLD_NODE {
            actions.extend([Action::Restart(node), Action::WriteToAddedSet(node)]);
            for set in 0..SET_COUNT {
                actions.extend([Action::Store { node, set }, Action::Refresh { node, set }]);
            }
        }
        actions.extend((0..SET_COUNT).map(|set| Action::FinishListing { set }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::ProposeIncompletely(node) => {
                state.registers[0].propose_expansion(&create_expansion(node));
            }
            Action::LoseIncompleteProposal if !state.is_decision_durable => {
                state.registers[0] = ExpansionRecord::default();
            }
            Action::Propose(node) => {
                state.registers[0].propose_expansion(&create_expansion(node));
                state.proposals[node] = Some(state.registers[0].expansion.clone());
                state.is_decision_durable = true;
            }
            Action::List(node) => {
                state.registers[0].list_proposal(&state.proposals[node].take()?);
                self.refresh_view(&mut state, node, 0);
            }
            Action::Store { node, set } => state.registers[set].merge_record(&state.views[node]),
            Action::Activate(node) => {
                let required_count = match self {
                    Self::ActiveBeforeEverySetCommits => 1,
                    _ => SET_COUNT,
                };
                let mut registers = state.registers[..required_count].iter();
                let is_committed = registers.all(|it| it.phase >= ExpansionPhase::Listed);
                let is_winner = state.views[node].expansion == create_expansion(node);
                (is_committed && is_winner).then_some(())?;
                state.views[node].phase = ExpansionPhase::Active;
            }
            Action::Refresh { node, set } => self.refresh_view(&mut state, node, set),
            Action::Restart(node) => state.views[node] = ExpansionRecord::default(),
            Action::WriteToAddedSet(node) => {
                state.has_key_on_added_set |= state.views[node].phase == ExpansionPhase::Active;
            }
            Action::BeginListing => state.listing = Some(state.has_key_on_added_set),
            Action::FinishListing { set } => {
                if *self != Self::ListingTrustsItsMap {
                    self.refresh_view(&mut state, OLD_NODE, set);
                }
                let is_scanned = state.views[OLD_NODE].phase > ExpansionPhase::Undecided;
                state.has_missed_key |= state.listing.take()? && !is_scanned;
            }
            Action::LoseIncompleteProposal => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                let views = state.views.iter().filter(|it| it.phase > ExpansionPhase::Undecided);
                let expansions: Vec<_> = views.map(|view| &view.expansion).collect();
                !state.has_missed_key && expansions.windows(2).all(|pair| pair[0] == pair[1])
            }),
            Property::sometimes("listed", |_, state: &State| state.listing == Some(true)),
        ]
    }
}
