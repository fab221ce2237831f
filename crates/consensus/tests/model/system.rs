//! Clients, members and the network between them, and the invariants on what clients observe.
//!
//! A request reaches each member at any time or never, and an accept request may also arrive after
//! its client has moved on. A reply is tallied at once: since a tally never looks at the sender
//! again, that is the same as a reply delayed for arbitrarily long.

use std::collections::BTreeSet;

use barrow_consensus::{Ballot, Reply, Request, StartVector};
use stateright::{Model, Property};

use crate::client::{Activity, Client, Delivery, History, Operation};
use crate::member::{Member, Status};
use crate::scenario::{Scenario, Weakening};

pub const SAFETY: &str = "clients observe a linearizable register";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Start { client: usize },
    Deliver { client: usize, member: usize },
    DeliverDelayed { index: usize },
    TimeOut { client: usize },
    Copy { member: usize, peer: usize },
    LoseState { member: usize },
    CrashDuringCatchUp { member: usize },
    ChooseStartNumber { member: usize, peers: Vec<usize> },
    MergePeer { member: usize, peer: usize },
    FinishCatchUp { member: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    members: Vec<Member>,
    clients: Vec<Client>,
    delayed_accepts: Vec<(usize, Request<History>)>,
    loss_count: usize,
    copy_count: usize,
    /// For each client, the longest durable result that had been returned when it started.
    floors: Vec<History>,
    /// Appends that ended before a refusal that did not see them.
    fenced_clients: BTreeSet<usize>,
}

impl State {
    fn list_results(&self) -> impl Iterator<Item = (usize, &History)> {
        self.clients.iter().enumerate().filter_map(|(index, client)| match &client.activity {
            Activity::Succeeded(history) => Some((index, history)),
            _ => None,
        })
    }

    fn get_durable_history(&self, scenario: &Scenario) -> History {
        let results = self.list_results().filter(|&(client, _)| scenario.is_result_durable(client));
        results.map(|(_, history)| history.clone()).max_by_key(Vec::len).unwrap_or_default()
    }

    fn is_safe(&self, scenario: &Scenario) -> bool {
        if scenario.forbids_rejections && self.clients[0].deliveries.contains(&Delivery::Declined) {
            return false;
        }
        let durable_history = self.get_durable_history(scenario);
        let may_appear = |client: usize| {
            self.clients[client].activity != Activity::FailedDefinitely
                && !self.fenced_clients.contains(&client)
        };
        self.list_results().all(|(client, history)| {
            let is_append = scenario.scripts[client].operation == Operation::Append;
            history.starts_with(&self.floors[client])
                && (!scenario.is_result_durable(client) || durable_history.starts_with(history))
                && history.contains(&(client as u8)) == is_append
                && BTreeSet::from_iter(history).len() == history.len()
                && history.iter().all(|&author| may_appear(author.into()))
        })
    }

    fn list_peers_with_data(&self, member: usize) -> Vec<usize> {
        let has_data = |&peer: &usize| peer != member && !self.members[peer].is_blank;
        (0..self.members.len()).filter(has_data).collect()
    }

    fn can_answer(&self, scenario: &Scenario, member: usize, quorum_size: usize) -> bool {
        let merged_count = self.members.len() - self.members[member].unmerged_peers.len();
        self.members[member].is_voting()
            && (merged_count >= quorum_size || scenario.has(Weakening::ReadCatchUpPermitsWrites))
    }

    /// Symmetry reduction: returns whether a member with a lower index is in the same situation.
    /// Start vectors name members, so this applies only before the first loss.
    fn has_equivalent_member(&self, member: usize) -> bool {
        let list_delayed = |member| {
            let delayed = self.delayed_accepts.iter().filter(move |delayed| delayed.0 == member);
            delayed.map(|(_, request)| request)
        };
        let is_equivalent = |other: usize| {
            self.members[other] == self.members[member]
                && self
                    .clients
                    .iter()
                    .all(|it| it.deliveries.get(other) == it.deliveries.get(member))
                && list_delayed(other).eq(list_delayed(member))
        };
        self.loss_count == 0 && (0..member).any(is_equivalent)
    }

    fn add_client_actions(&self, scenario: &Scenario, client: usize, actions: &mut Vec<Action>) {
        let state = &self.clients[client];
        let predecessor = scenario.scripts[client].predecessor;
        if state.is_running() {
            actions.push(Action::TimeOut { client });
        } else if !state.has_ended() && predecessor.is_none_or(|p| self.clients[p].has_ended()) {
            actions.push(Action::Start { client });
        }
        let quorum_size = scenario.get_required_count(scenario.scripts[client].operation);
        for (member, delivery) in state.deliveries.iter().enumerate() {
            if *delivery == Delivery::Pending && self.can_answer(scenario, member, quorum_size) {
                actions.push(Action::Deliver { client, member });
            }
        }
    }

    fn add_member_actions(&self, scenario: &Scenario, member: usize, actions: &mut Vec<Action>) {
        let state = &self.members[member];
        let peers = self.list_peers_with_data(member);
        let required_count = scenario.quorums.get_catch_up_peer_count(state.is_blank);
        match &state.status {
            Status::Voting => {
                let lost_count = self.members.iter().filter(|member| !member.is_voting()).count();
                if self.loss_count < scenario.losses.len()
                    && lost_count < scenario.concurrent_loss_limit
                {
                    actions.push(Action::LoseState { member });
                }
                if !self.can_answer(scenario, member, scenario.quorums.write) {
                    let peers = state.unmerged_peers.iter().filter(|peer| peers.contains(peer));
                    actions.extend(peers.map(|&peer| Action::MergePeer { member, peer }));
                }
                if self.copy_count < scenario.copy_count {
                    actions.extend(peers.into_iter().map(|peer| Action::Copy { member, peer }));
                }
                return;
            }
            _ if scenario.has(Weakening::NoCatchUp) => {
                actions.push(Action::FinishCatchUp { member });
            }
            Status::Starting => {
                let subsets = list_subsets(&peers, required_count);
                actions.extend(subsets.map(|peers| Action::ChooseStartNumber { member, peers }));
            }
            Status::Merging { merged_peers } if merged_peers.len() == required_count => {
                actions.push(Action::FinishCatchUp { member });
            }
            Status::Merging { merged_peers } => {
                let peers = peers.into_iter().filter(|peer| !merged_peers.contains(peer));
                actions.extend(peers.map(|peer| Action::MergePeer { member, peer }));
            }
        }
        if state.is_blank && state.status == Status::Starting {
            actions.push(Action::CrashDuringCatchUp { member });
        }
    }

    fn handle_request(
        &mut self,
        scenario: &Scenario,
        member: usize,
        request: Request<History>,
    ) -> Reply<History> {
        let acceptor = &mut self.members[member].acceptor;
        if scenario.has(Weakening::AcceptIgnoresPromise) && request.get_ballot().step > 0 {
            acceptor.promised = Ballot::default();
        }
        acceptor.handle_request(request)
    }

    fn deliver_request(&mut self, scenario: &Scenario, client: usize, member: usize) {
        let starts = match scenario.has(Weakening::NoStartVectors) {
            true => StartVector::default(),
            false => self.members[member].starts.clone(),
        };
        if let Activity::Proposing(_, request) = &self.clients[client].activity {
            let reply = self.handle_request(scenario, member, request.clone());
            self.update_client(scenario, client, |client| {
                client.handle_reply(scenario, member, &starts, reply);
            });
        } else {
            let mut acceptor = self.members[member].acceptor.clone();
            acceptor.is_copied &= !scenario.has(Weakening::CopiesVote);
            self.update_client(scenario, client, |client| {
                client.handle_vote(scenario, member, &starts, acceptor.into_vote());
            });
        }
    }

    /// Applies `update`, and leaves the undelivered part of a finished accept phase in the network.
    fn update_client(
        &mut self,
        scenario: &Scenario,
        index: usize,
        update: impl FnOnce(&mut Client),
    ) {
        let before = self.clients[index].clone();
        let client = &mut self.clients[index];
        update(client);
        if let Activity::Proposing(_, request @ Request::Accept(_)) = before.activity
            && !matches!(&client.activity, Activity::Proposing(_, current) if *current == request)
        {
            let members = 0..self.members.len();
            if scenario.scripts[index].operation == Operation::MarkCommit
                && (matches!(client.activity, Activity::Succeeded(_))
                    || scenario.has(Weakening::CommitMarkWithoutQuorum))
                && let Request::Accept(proposal) = request.clone()
            {
                let mark = Request::Accept(proposal.into_commit_mark());
                self.delayed_accepts.extend(members.clone().map(|member| (member, mark.clone())));
            }
            let members = members.filter(|&member| before.deliveries[member] == Delivery::Pending);
            self.delayed_accepts.extend(members.map(|member| (member, request.clone())));
            self.delayed_accepts.sort_by_key(|(member, request)| (*member, request.get_ballot()));
        }
        let script = scenario.scripts[index];
        if let (Operation::Refuse, Some(predecessor), Activity::Succeeded(history)) =
            (script.operation, script.predecessor, &client.activity)
            && !history.contains(&(predecessor as u8))
        {
            self.fenced_clients.insert(predecessor);
        }
    }

    fn announce_start(&mut self, member: usize, peer: usize) {
        self.members[member].unmerged_peers.retain(|&other| other != peer);
        let starts = self.members[member].starts.clone();
        self.members[peer].starts.merge(&starts);
    }

    fn merge_peer(&mut self, member: usize, peer: usize) {
        let [member, peer] = self.members.get_disjoint_mut([member, peer]).unwrap();
        member.starts.merge(&peer.starts);
        member.acceptor.merge(peer.acceptor.clone());
    }

    fn apply_action(&mut self, scenario: &Scenario, action: Action) {
        match action {
            Action::Start { client } => {
                self.floors[client] = self.get_durable_history(scenario);
                let predecessor = scenario.scripts[client].predecessor;
                let committed = predecessor.and_then(|index| self.clients[index].committed.take());
                self.clients[client].start_operation(scenario, committed);
            }
            Action::Deliver { client, member } => self.deliver_request(scenario, client, member),
            Action::DeliverDelayed { index } => {
                let (member, request) = self.delayed_accepts.remove(index);
                self.handle_request(scenario, member, request);
            }
            Action::TimeOut { client } => {
                self.update_client(scenario, client, |client| client.handle_timeout(scenario));
            }
            Action::Copy { member, peer } => {
                self.copy_count += 1;
                self.merge_peer(member, peer);
            }
            Action::LoseState { member } => {
                self.members[member] = Member::from_loss(scenario.losses[self.loss_count]);
                self.loss_count += 1;
            }
            Action::CrashDuringCatchUp { member } => {
                self.members[member].is_blank &= !scenario.has(Weakening::NoBlankMarker);
            }
            Action::ChooseStartNumber { member, peers } => {
                let mut starts = StartVector::default();
                peers.into_iter().for_each(|peer| starts.merge(&self.members[peer].starts));
                starts.record_start(member, 0);
                self.members[member].starts = starts;
                self.members[member].unmerged_peers =
                    (0..self.members.len()).filter(|&peer| peer != member).collect();
                self.members[member].status = Status::Merging { merged_peers: Vec::new() };
            }
            Action::MergePeer { member, peer } => {
                self.announce_start(member, peer);
                self.merge_peer(member, peer);
                if let Status::Merging { merged_peers } = &mut self.members[member].status {
                    merged_peers.push(peer);
                    merged_peers.sort_unstable();
                }
            }
            Action::FinishCatchUp { member } => {
                self.members[member].status = Status::Voting;
                self.members[member].is_blank = false;
            }
        }
    }

    /// Removes delayed requests that can no longer affect any result, to merge equivalent states.
    fn prune_delayed_accepts(&mut self, scenario: &Scenario) {
        if self.loss_count == scenario.losses.len() {
            self.delayed_accepts.retain(|(member, request)| {
                request.get_ballot() >= self.members[*member].acceptor.promised
            });
        }
    }
}

fn list_subsets(items: &[usize], size: usize) -> impl Iterator<Item = Vec<usize>> {
    let masks = (0..1u32 << items.len()).filter(move |mask| mask.count_ones() as usize == size);
    masks.map(|mask| (0..items.len()).filter(|i| mask & (1 << i) != 0).map(|i| items[i]).collect())
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            members: vec![Member::default(); self.quorums.member_count],
            clients: (0..self.scripts.len()).map(Client::new).collect(),
            delayed_accepts: Vec::new(),
            loss_count: 0,
            copy_count: 0,
            floors: vec![History::new(); self.scripts.len()],
            fenced_clients: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.clients.iter().all(Client::has_ended) {
            return;
        }
        (0..state.clients.len()).for_each(|client| state.add_client_actions(self, client, actions));
        (0..state.members.len()).for_each(|member| state.add_member_actions(self, member, actions));
        for (index, (member, _)) in state.delayed_accepts.iter().enumerate() {
            if state.members[*member].is_voting() {
                actions.push(Action::DeliverDelayed { index });
            }
        }
        actions.retain(|action| match *action {
            Action::Deliver { member, .. }
            | Action::Copy { member, .. }
            | Action::LoseState { member } => !state.has_equivalent_member(member),
            Action::DeliverDelayed { index } => {
                !state.has_equivalent_member(state.delayed_accepts[index].0)
            }
            _ => true,
        });
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        state.apply_action(self, action);
        state.prune_delayed_accepts(self);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |scenario, state: &State| state.is_safe(scenario)),
            Property::sometimes("every client succeeds", |_, state: &State| {
                state.list_results().count() == state.clients.len()
            }),
        ]
    }
}
