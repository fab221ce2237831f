//! Two movers create a set, while nodes try to join with the same expansion number, and a failed
//! disk takes a spare. Any mover may pause between its steps for any time.

use barrow_placement::{AddedNode, Expansion, NodeLayout};
use barrow_protocol::records::{ExpansionPhase, ExpansionRecord, MoveRecord, ReservedSet};
use barrow_types::{DiskId, MoveCause, NodeId, Role, SetId};
use stateright::{Model, Property};

use crate::{SAFETY, assert_caught, assert_safe, run_checker};

#[test]
fn set_id_and_spares_each_get_one_owner() {
    assert_safe(run_checker(Protocol::Real));
    assert_caught(run_checker(Protocol::NodesReplaceProposalOfSet));
    assert_caught(run_checker(Protocol::MovesPrecedeProposal));
    assert_caught(run_checker(Protocol::TakeoverIgnoresReservation));
    assert_caught(run_checker(Protocol::MoverUsesLatestNumber));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Real,
    NodesReplaceProposalOfSet,
    MovesPrecedeProposal,
    TakeoverIgnoresReservation,
    /// Instead of the number in the reservation.
    MoverUsesLatestNumber,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// One swap of the move record, from a survey of it.
    Reserve,
    TakeSpare,
    AdvanceMover(usize),
    RestartMover(usize),
    ProposeNodes,
    ListNodes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Mover {
    #[default]
    Idle,
    Proposing(ReservedSet),
    Settling(ReservedSet, bool),
    Listing(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    moves: MoveRecord,
    /// Those with the numbers 1 and 2, each of which adds the set with its number as the id.
    expansions: [ExpansionRecord; 2],
    movers: [Mover; 2],
    has_proposed_nodes: bool,
    has_taken_spare: bool,
}

fn create_spare(node: usize) -> DiskId {
    DiskId { node: NodeId(node as u32), index: 1 }
}

fn create_nodes() -> Expansion {
    let layout = NodeLayout { name: "added".into(), rack: None, disk_count: 1 };
    Expansion { nodes: vec![AddedNode { layout, host: String::new(), rpc_port: 0 }] }
}

impl State {
    /// Returns the index of the first expansion that is not listed.
    fn find_next_index(&self) -> Option<usize> {
        self.expansions.iter().position(|record| record.phase < ExpansionPhase::Listed)
    }

    fn has_disks(&self, index: usize) -> bool {
        self.moves.membership.has_all_members(SetId(index as u32 + 1))
    }

    fn is_spare_free(&self) -> bool {
        self.moves.membership.find_disk_move(create_spare(0)).is_none()
    }

    fn is_consistent(&self) -> bool {
        let has_one_owner = |(index, record): (usize, &ExpansionRecord)| {
            let is_created =
                record.phase > ExpansionPhase::Undecided && record.expansion.is_created_set();
            // Nothing could ever join after a proposal that gets no disks.
            let is_awaited =
                self.moves.reserved_set.is_some_and(|it| it.number as usize == index + 1);
            match self.has_disks(index) {
                true => is_created || record.phase < ExpansionPhase::Listed,
                false => !is_created || is_awaited,
            }
        };
        let moves = self.moves.membership.list_moves();
        moves.filter(|entry| entry.target == create_spare(0)).count() <= 1
            && self.expansions.iter().enumerate().all(has_one_owner)
    }
}

impl Protocol {
    fn advance_mover(self, state: &mut State, mover: Mover) -> Option<Mover> {
        Some(match (mover, state.moves.reserved_set) {
            (Mover::Idle, Some(reserved)) if self == Self::MovesPrecedeProposal => {
                Mover::Settling(reserved, true)
            }
            (Mover::Idle, Some(reserved)) => Mover::Proposing(reserved),
            (Mover::Idle, None) => {
                Mover::Listing(state.find_next_index().filter(|&index| state.has_disks(index))?)
            }
            (Mover::Proposing(reserved), _) => {
                let index = match self {
                    Self::MoverUsesLatestNumber => state.find_next_index()?,
                    _ => reserved.number as usize - 1,
                };
                state.expansions[index].propose_expansion(&Expansion::CREATED_SET);
                Mover::Settling(reserved, state.expansions[index].expansion.is_created_set())
            }
            (Mover::Settling(reserved, has_number), _) => {
                state.moves.settle_reserved_set(&reserved, has_number);
                Mover::Idle
            }
            (Mover::Listing(index), _) => {
                state.expansions[index].propose_expansion(&Expansion::CREATED_SET);
                state.expansions[index].list_proposal(&Expansion::CREATED_SET);
                Mover::Idle
            }
        })
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([
            Action::Reserve,
            Action::TakeSpare,
            Action::ProposeNodes,
            Action::ListNodes,
        ]);
        actions.extend((0..2).flat_map(|it| [Action::AdvanceMover(it), Action::RestartMover(it)]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Reserve => {
                (state.is_spare_free() && state.moves.reserved_set.is_none()).then_some(())?;
                let number = state.find_next_index()? as u32 + 1;
                let disks = std::array::from_fn(create_spare);
                state.moves.reserved_set = Some(ReservedSet { number, set: SetId(number), disks });
            }
            Action::TakeSpare => {
                let is_reserved = state.moves.is_reserved(create_spare(0))
                    && *self != Self::TakeoverIgnoresReservation;
                (state.is_spare_free() && !is_reserved).then_some(())?;
                let role = Role { set: SetId(0), member: 0, epoch: 0 };
                let source = DiskId { index: 0, ..create_spare(0) };
                state.moves.membership.add_move(
                    role,
                    source,
                    create_spare(0),
                    MoveCause::DiskFault,
                );
                state.has_taken_spare = true;
            }
            Action::AdvanceMover(index) => {
                let mover = state.movers[index];
                state.movers[index] = self.advance_mover(&mut state, mover)?;
            }
            Action::RestartMover(index) => state.movers[index] = Mover::Idle,
            Action::ProposeNodes => {
                let record = &mut state.expansions[0];
                if *self == Self::NodesReplaceProposalOfSet
                    && record.phase == ExpansionPhase::Decided
                {
                    *record = ExpansionRecord::default();
                }
                record.propose_expansion(&create_nodes());
                state.has_proposed_nodes |= record.expansion == create_nodes();
            }
            Action::ListNodes => {
                state.has_proposed_nodes.then_some(())?;
                state.expansions[0].list_proposal(&create_nodes());
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.is_consistent()),
            Property::sometimes("the set follows the nodes", |_, state: &State| {
                state.find_next_index().is_none()
            }),
            Property::sometimes("a failed disk has the spare", |_, state: &State| {
                state.has_taken_spare
            }),
        ]
    }
}
