//! Lets a fault wait for a message of a rare type, and delay or drop the messages of one type.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use barrow_consensus::Request;
use barrow_protocol::envelope::{CombinedCalls, DiskCall, Envelope};
use barrow_protocol::messages::{Propose, ReadVote};
use barrow_rpc::RpcError;
use barrow_types::{NodeId, RegisterId, SET_SIZE};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::Random;
use super::process::TaskType;

/// A call, or the first frame of a stream.
#[derive(Clone)]
pub struct Message {
    pub sender: NodeId,
    pub receiver: NodeId,
    /// Identifies the method, the phase of a proposal, and the methods of combined calls.
    pub method_id: u64,
    pub task: TaskType,
    register: Option<RegisterId>,
    request: Bytes,
}

impl Message {
    pub fn new(sender: NodeId, receiver: NodeId, request: Bytes, task: TaskType) -> Self {
        let envelope = parse_envelope(&request);
        let (register, is_accept) = match envelope.method {
            ReadVote::METHOD => (envelope.decode_message().ok().map(|it: ReadVote| it.id), None),
            Propose::METHOD => {
                let proposal = envelope.decode_message::<Propose>().ok();
                proposal.map(|it| (it.id, matches!(it.request, Request::Accept(_)))).unzip()
            }
            _ => (None, None),
        };
        let requests = list_combined_requests(&envelope);
        let combined_methods =
            BTreeSet::from_iter(requests.iter().map(|it| parse_envelope(it).method));
        let message_type = (envelope.method, is_accept, combined_methods);
        let method_id = BuildHasherDefault::<DefaultHasher>::default().hash_one(message_type);
        Self { sender, receiver, method_id, task, register, request }
    }

    pub fn get_envelope(&self) -> Envelope<'_> {
        parse_envelope(&self.request)
    }

    fn list_combined_messages(&self) -> Vec<Self> {
        let requests = list_combined_requests(&self.get_envelope()).into_iter();
        requests.map(|it| Self::new(self.sender, self.receiver, it, self.task)).collect()
    }
}

/// Returns nothing for a single call.
fn list_combined_requests(envelope: &Envelope<'_>) -> Vec<Bytes> {
    let envelope = Some(envelope).filter(|it| it.method == CombinedCalls::METHOD);
    let calls = envelope.and_then(|it| it.decode_message::<CombinedCalls>().ok());
    calls.map(|CombinedCalls(requests)| requests).unwrap_or_default()
}

fn parse_envelope(request: &[u8]) -> Envelope<'_> {
    Envelope::from_bytes(request).expect("a request starts with its method")
}

#[derive(Clone, Copy, Debug, Default)]
pub enum Disruption {
    #[default]
    None,
    Delay(Duration),
    Loss,
}

impl Disruption {
    pub async fn apply(self) -> Result<(), RpcError> {
        match self {
            Self::None => {}
            Self::Delay(delay) => tokio::time::sleep(delay).await,
            Self::Loss => return Err(RpcError::Disconnected),
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Disruptions {
    pub request: Disruption,
    pub reply: Disruption,
}

/// The matching rule with the lowest id applies, and overriding rules have ids below this.
const FIRST_ORDINARY_RULE_ID: usize = usize::MAX / 2;

type Rule = Box<dyn Fn(&Message) -> Option<Disruptions> + Send>;

pub struct MessageRules {
    random: Random,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    rules: BTreeMap<usize, Rule>,
    last_rule_id: usize,
    message_counts: BTreeMap<MessageType, usize>,
    triggers: Vec<Trigger>,
}

/// The method id, the task type and, in the finer of the two counts, the register.
type MessageType = (u64, TaskType, Option<Option<RegisterId>>);

struct Trigger {
    /// Gets the message, and how often its type has occurred without and with its register.
    get_probability: Box<GetProbability>,
    sender: oneshot::Sender<Message>,
}

type GetProbability = dyn Fn(&Message, [f64; 2]) -> f64 + Send;

impl MessageRules {
    pub fn new(random: Random) -> Self {
        Self { random, state: Mutex::default() }
    }

    /// Like [`Self::add_rule`], for a check that depends on its rule. No other kind of rule can hide it.
    pub fn add_overriding_rule(
        &self,
        rule: impl Fn(&Message) -> Option<Disruptions> + Send + 'static,
    ) -> usize {
        let State { rules, last_rule_id, .. } = &mut *self.state.lock();
        *last_rule_id += 1;
        rules.insert(*last_rule_id, Box::new(rule));
        *last_rule_id
    }

    /// Applies `rule` to each message when it arrives, unless an earlier rule matches, and returns its id.
    pub fn add_rule(
        &self,
        rule: impl Fn(&Message) -> Option<Disruptions> + Send + 'static,
    ) -> usize {
        let State { rules, last_rule_id, .. } = &mut *self.state.lock();
        *last_rule_id += 1;
        let id = FIRST_ORDINARY_RULE_ID + *last_rule_id;
        rules.insert(id, Box::new(rule));
        id
    }

    /// Applies `request` to the messages that `is_selected`, for a random `share` of the methods.
    pub fn disrupt_methods(
        &self,
        share: f64,
        request: Disruption,
        is_selected: impl Fn(&Message) -> bool + Send + 'static,
    ) -> usize {
        let seed = self.random.generate_u64();
        self.add_rule(move |message| {
            let is_match = Random::from_seed(seed ^ message.method_id).generate_bool(share);
            (is_match && is_selected(message))
                .then_some(Disruptions { request, ..Default::default() })
        })
    }

    pub async fn remove_rule_after(&self, id: usize, delay: Duration) {
        tokio::time::sleep(delay).await;
        self.remove_rule(id);
    }

    pub fn remove_rule(&self, id: usize) {
        self.state.lock().rules.remove(&id);
    }

    #[cfg(test)]
    pub fn clear_rules(&self) {
        self.state.lock().rules.clear();
    }

    /// Returns a random message while it is in flight. Its probability falls with the number of
    /// earlier messages of its type, so periodic messages do not hide the rare ones.
    pub async fn wait_for_message(&self, deadline: Instant) -> Option<Message> {
        let (rate, index) =
            (self.random.choose_item(&[0.1, 0.5, 2.0]), self.random.generate_in(..2));
        self.wait_for_trigger(Box::new(move |_, counts| rate / counts[index]), deadline).await
    }

    /// Returns one of the next few broadcasts about `register` from a task that outlives requests.
    pub async fn wait_for_background_access(
        &self,
        register: RegisterId,
        deadline: Instant,
    ) -> Option<Message> {
        let get_probability = move |message: &Message, _| {
            let is_match = message.register == Some(register) && message.task.is_worker;
            if is_match { 0.5 / SET_SIZE as f64 } else { 0.0 }
        };
        self.wait_for_trigger(Box::new(get_probability), deadline).await
    }

    async fn wait_for_trigger(
        &self,
        get_probability: Box<GetProbability>,
        deadline: Instant,
    ) -> Option<Message> {
        let (sender, receiver) = oneshot::channel();
        self.state.lock().triggers.push(Trigger { get_probability, sender });
        timeout_at(deadline, receiver).await.ok()?.ok()
    }

    pub(super) fn observe_message(&self, message: &Message) {
        let State { message_counts, triggers, .. } = &mut *self.state.lock();
        let counts = [false, true].map(|is_per_register| {
            let register = is_per_register.then_some(message.register);
            let count = message_counts
                .entry((message.method_id, message.task, register))
                .or_insert(SET_SIZE);
            *count += 1;
            *count as f64
        });
        let is_selected =
            |it: &mut Trigger| self.random.generate_bool((it.get_probability)(message, counts));
        for trigger in triggers.extract_if(.., is_selected) {
            _ = trigger.sender.send(message.clone());
        }
    }

    /// A rule for one of several combined calls applies to their whole message.
    pub(super) fn find_disruptions(&self, message: &Message) -> Disruptions {
        let (state, combined) = (self.state.lock(), message.list_combined_messages());
        let mut messages = std::iter::once(message).chain(&combined);
        messages.find_map(|it| state.rules.values().find_map(|rule| rule(it))).unwrap_or_default()
    }
}
