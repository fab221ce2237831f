//! A client that performs one operation, driving the real code as the store does.

use barrow_consensus::{
    Ballot, Progress, Proposal, Proposer, ReadRound, Reply, Request, StartVector, Vote,
};

use crate::scenario::{Scenario, Weakening};

/// The register's payload: the clients whose appends took effect, in order.
pub type History = Vec<u8>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Append,
    /// A change whose condition fails.
    Refuse,
    Read,
    DurableRead,
    /// Writes the value back, and then sends its commit mark.
    MarkCommit,
}

#[derive(Clone, Copy, Debug)]
pub struct Script {
    pub operation: Operation,
    /// The client that must have ended before this one starts.
    pub predecessor: Option<usize>,
    pub continues_round: bool,
    /// The most prepare phases that the client runs.
    pub round_limit: u64,
}

impl Script {
    pub fn new(operation: Operation) -> Self {
        Self { operation, predecessor: None, continues_round: false, round_limit: 1 }
    }

    pub fn start_after(self, client: usize) -> Self {
        Self { predecessor: Some(client), ..self }
    }

    pub fn continue_round_of(self, client: usize) -> Self {
        Self { continues_round: true, ..self.start_after(client).limit_rounds(0) }
    }

    pub fn limit_rounds(self, round_limit: u64) -> Self {
        Self { round_limit, ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Activity {
    Waiting,
    Reading(ReadRound<History>),
    Proposing(Box<Proposer<History, ()>>, Request<History>),
    Succeeded(History),
    FailedDefinitely,
    OutcomeUnknown,
}

/// What has become of the current request at one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Delivery {
    Pending,
    Declined,
    Granted,
    Voted(Ballot),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Client {
    index: usize,
    round_count: u64,
    pub activity: Activity,
    /// By member.
    pub deliveries: Vec<Delivery>,
    /// Kept only if another client continues this round.
    pub committed: Option<Proposal<History>>,
}

impl Client {
    pub fn new(index: usize) -> Self {
        let activity = Activity::Waiting;
        Self { index, round_count: 0, activity, deliveries: Vec::new(), committed: None }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.activity, Activity::Reading(_) | Activity::Proposing(..))
    }

    pub fn has_ended(&self) -> bool {
        !self.is_running() && self.activity != Activity::Waiting
    }

    pub fn start_operation(&mut self, scenario: &Scenario, committed: Option<Proposal<History>>) {
        let operation = scenario.scripts[self.index].operation;
        let is_read = matches!(operation, Operation::Read | Operation::DurableRead)
            || (operation == Operation::Refuse && scenario.has(Weakening::RefusalOnlyReads));
        let mut proposer = self.create_proposer(scenario);
        if is_read && scenario.has(Weakening::ReadsAlwaysWriteBack) {
            self.restart_with_highest_ballot(scenario);
        } else if is_read {
            let round = ReadRound::new(scenario.get_required_count(operation));
            self.set_activity(scenario, Activity::Reading(round));
        } else if let Some(committed) = committed {
            proposer.continue_round(committed);
            self.send_accept(scenario, proposer);
        } else {
            self.send_prepare(scenario, proposer);
        }
    }

    pub fn handle_vote(
        &mut self,
        scenario: &Scenario,
        member: usize,
        starts: &StartVector,
        vote: Vote<History>,
    ) {
        self.deliveries[member] = match &vote {
            Vote::Accepted(proposal) => Delivery::Voted(proposal.ballot),
            Vote::Abstained => Delivery::Declined,
        };
        let Activity::Reading(round) = &mut self.activity else { unreachable!() };
        if let Some(value) = round.handle_vote(member, starts, vote) {
            self.set_activity(scenario, Activity::Succeeded(value.payload));
        }
    }

    pub fn handle_reply(
        &mut self,
        scenario: &Scenario,
        member: usize,
        starts: &StartVector,
        reply: Reply<History>,
    ) {
        let is_rejected = matches!(reply, Reply::Rejected(_));
        self.deliveries[member] = if is_rejected { Delivery::Declined } else { Delivery::Granted };
        let Activity::Proposing(proposer, _) = &mut self.activity else { unreachable!() };
        match proposer.handle_reply(member, starts, reply) {
            Progress::Pending | Progress::Rejected(_) => {}
            Progress::Prepared => {
                let proposer = proposer.clone();
                self.send_accept(scenario, proposer);
            }
            Progress::Committed(commit) => {
                let history = commit.proposal.value.payload.clone();
                let is_continued = |script: &Script| {
                    script.continues_round && script.predecessor == Some(self.index)
                };
                self.committed =
                    scenario.scripts.iter().any(is_continued).then_some(commit.proposal);
                self.set_activity(scenario, Activity::Succeeded(history));
            }
        }
    }

    pub fn handle_timeout(&mut self, scenario: &Scenario) {
        let proposer = match &self.activity {
            Activity::Proposing(proposer, _) => proposer.clone(),
            _ => self.create_proposer(scenario),
        };
        self.send_prepare(scenario, proposer);
    }

    fn create_proposer(&self, scenario: &Scenario) -> Box<Proposer<History, ()>> {
        let required_count = scenario.get_required_count(scenario.scripts[self.index].operation);
        Box::new(Proposer::with_log_capacity(required_count, scenario.log_capacity))
    }

    fn send_prepare(&mut self, scenario: &Scenario, mut proposer: Box<Proposer<History, ()>>) {
        if self.round_count == scenario.scripts[self.index].round_limit {
            let is_definite =
                !proposer.may_take_effect() || scenario.has(Weakening::TimeoutIsDefinite);
            let activity =
                if is_definite { Activity::FailedDefinitely } else { Activity::OutcomeUnknown };
            return self.set_activity(scenario, activity);
        }
        self.round_count += 1;
        let round_id = self.round_count * scenario.scripts.len() as u64 + self.index as u64;
        let request = proposer.prepare(Ballot::new(self.round_count, round_id));
        self.set_activity(scenario, Activity::Proposing(proposer, request));
    }

    fn send_accept(&mut self, scenario: &Scenario, mut proposer: Box<Proposer<History, ()>>) {
        let is_append = scenario.scripts[self.index].operation == Operation::Append;
        let append = |history: &History| [history, &[self.index as u8][..]].concat();
        match proposer.propose(|history| (is_append.then(|| append(history)), ())) {
            Ok(request) => self.set_activity(scenario, Activity::Proposing(proposer, request)),
            Err(_) if scenario.has(Weakening::RetryAfterExpiry) => {
                self.restart_with_highest_ballot(scenario);
            }
            Err(_) => self.set_activity(scenario, Activity::OutcomeUnknown),
        }
    }

    fn restart_with_highest_ballot(&mut self, scenario: &Scenario) {
        let mut proposer = self.create_proposer(scenario);
        let request = proposer.prepare(Ballot::new(u64::MAX, u64::MAX - self.index as u64));
        self.set_activity(scenario, Activity::Proposing(proposer, request));
    }

    fn set_activity(&mut self, scenario: &Scenario, activity: Activity) {
        self.activity = activity;
        let member_count = if self.is_running() { scenario.quorums.member_count } else { 0 };
        self.deliveries = vec![Delivery::Pending; member_count];
    }
}
