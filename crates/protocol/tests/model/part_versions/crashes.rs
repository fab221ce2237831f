//! A first attempt whose client or gateway dies at any step, and what ListParts and status then say.

use barrow_protocol::versions::{PartListing, describe_abandonment};

use super::*;

const VERSION: PartVersion = PartVersion { counter: 0, attempt_id: 1 };

#[test]
fn interrupted_attempt_is_listed_only_if_readable_and_never_looks_like_a_loss() {
    assert_safe(run_checker(Safeguards::All));
    assert_caught(run_checker(Safeguards::ClientCancelsCommit));
    assert_caught(run_checker(Safeguards::EveryWinnerIsListed));
    assert_caught(run_checker(Safeguards::UnknownPartIsOmitted));
    assert_caught(run_checker(Safeguards::NoRefusals));
    assert_caught(run_checker(Safeguards::RefusesAfterReport));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Safeguards {
    All,
    ClientCancelsCommit,
    EveryWinnerIsListed,
    UnknownPartIsOmitted,
    NoRefusals,
    RefusesAfterReport,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disks {
    has_ended: bool,
    has_shard: bool,
    has_refusal: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct CrashState {
    groups: [Disks; GROUP_SIZES.len()],
    /// The members whose commit the gateway has counted.
    reported: MemberSet,
    is_gateway_dead: bool,
    has_lost_disks: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    KillClient,
    KillGateway,
    /// The group has received the last frame.
    Commit(usize),
    /// The group's stream breaks before the last frame.
    Disconnect(usize),
    EmptyDisks(usize),
}

impl CrashState {
    fn find_members(&self, condition: fn(&Disks) -> bool) -> MemberSet {
        let groups = (0..GROUP_SIZES.len()).filter(|&group| condition(&self.groups[group]));
        groups.flat_map(|group| get_members(group).iter()).collect()
    }

    fn is_safe(&self, safeguards: Safeguards, respondents: MemberSet) -> bool {
        let inventories = self.groups.map(|disks| Inventory {
            committed: Vec::from_iter(disks.has_shard.then(|| create_part(VERSION))),
            refusals: Vec::from_iter(
                disks.has_refusal.then(|| describe_abandonment(PART, VERSION)),
            ),
            in_progress: Vec::from_iter((!disks.has_ended).then_some((PART, VERSION))),
            ..Inventory::default()
        });
        let resolution = resolve_versions(&select_replies(&inventories, respondents));
        let has_winner = resolution.winners.contains_key(&PART);
        let is_abandoned = resolution.abandoned.contains(&PART);
        let is_readable = self.find_members(|it| it.has_shard).len() >= READ_QUORUM;
        let is_acknowledged = self.reported.len() >= WRITE_QUORUM;
        let is_final = respondents & self.find_members(|it| it.has_ended) == MemberSet::ALL;
        let may_omit = !(is_readable && (is_acknowledged || is_final));
        let is_listing_correct = match resolution.list_part(PART) {
            _ if has_winner && safeguards == Safeguards::EveryWinnerIsListed => is_readable,
            PartListing::Listed(_) => is_readable,
            PartListing::Unknown(_) if safeguards != Safeguards::UnknownPartIsOmitted => !is_final,
            _ => may_omit,
        };
        let hides_loss = is_abandoned && is_acknowledged;
        let reports_false_loss =
            is_final && !self.has_lost_disks && has_winner && !is_readable && !is_abandoned;
        is_listing_correct && !hides_loss && !reports_false_loss
    }
}

impl Model for Safeguards {
    type State = CrashState;
    type Action = Step;

    fn init_states(&self) -> Vec<CrashState> {
        vec![CrashState::default()]
    }

    fn actions(&self, state: &CrashState, steps: &mut Vec<Step>) {
        steps.extend([Step::KillClient, Step::KillGateway]);
        for (group, disks) in state.groups.iter().enumerate() {
            steps.extend((!state.has_lost_disks).then_some(Step::EmptyDisks(group)));
            steps.extend((!disks.has_ended).then_some(Step::Commit(group)));
            let has_stream = !disks.has_ended || *self == Self::RefusesAfterReport;
            steps.extend((state.is_gateway_dead && has_stream).then_some(Step::Disconnect(group)));
        }
    }

    fn next_state(&self, state: &CrashState, step: Step) -> Option<CrashState> {
        let mut state = state.clone();
        let has_refusal = state.is_gateway_dead && *self != Self::NoRefusals;
        match step {
            Step::KillClient if *self == Self::ClientCancelsCommit => {
                state.groups.iter_mut().for_each(|disks| disks.has_ended = true);
            }
            Step::KillClient => {}
            Step::KillGateway => state.is_gateway_dead = true,
            Step::Commit(group) => {
                state.groups[group] = Disks { has_ended: true, has_shard: true, has_refusal };
                if !state.is_gateway_dead {
                    state.reported = state.reported | get_members(group);
                }
            }
            Step::Disconnect(group) => {
                state.groups[group] = Disks { has_ended: true, has_refusal, ..state.groups[group] };
            }
            Step::EmptyDisks(group) => {
                state.groups[group] = Disks { has_ended: true, ..Disks::default() };
                state.has_lost_disks = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, |&safeguards: &Self, state: &CrashState| {
            list_read_quorums().all(|respondents| state.is_safe(safeguards, respondents))
        })]
    }
}
