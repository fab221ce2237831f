//! Lets a fault wait for a message of a rare type, and delay or drop the messages of one type.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use barrow_consensus::Request;
use barrow_protocol::envelope::{DiskCall, Envelope};
use barrow_protocol::messages::Propose;
use barrow_rpc::RpcError;
use barrow_types::{NodeId, SET_SIZE};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Random;

/// A call, or the first frame of a stream.
#[derive(Clone)]
pub struct Message {
    pub sender: NodeId,
    pub receiver: NodeId,
    /// Identifies the method, and the phase of a proposal.
    pub method_id: u64,
    /// Identifies the kind of request or worker that sends the message.
    pub task_type: usize,
    request: Bytes,
}

impl Message {
    pub fn new(sender: NodeId, receiver: NodeId, request: Bytes, task_type: usize) -> Self {
        let mut message = Self { sender, receiver, method_id: 0, task_type, request };
        let envelope = message.get_envelope();
        let is_accept = envelope.method == Propose::METHOD
            && matches!(envelope.decode_message(), Ok(Propose { request: Request::Accept(_), .. }));
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        message.method_id = hasher.hash_one((envelope.method, is_accept));
        message
    }

    pub fn get_envelope(&self) -> Envelope<'_> {
        Envelope::from_bytes(&self.request).expect("a request starts with its method")
    }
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

type Rule = Box<dyn Fn(&Message) -> Option<Disruptions> + Send>;

pub struct MessageRules {
    random: Random,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    rules: BTreeMap<usize, Rule>,
    last_rule_id: usize,
    /// By method id and task type.
    message_counts: BTreeMap<(u64, usize), usize>,
    triggers: Vec<(f64, oneshot::Sender<Message>)>,
}

impl MessageRules {
    pub fn new(random: Random) -> Self {
        Self { random, state: Mutex::default() }
    }

    /// Applies `rule` to each message when it arrives, and returns the rule's id.
    pub fn add_rule(
        &self,
        rule: impl Fn(&Message) -> Option<Disruptions> + Send + 'static,
    ) -> usize {
        let State { rules, last_rule_id, .. } = &mut *self.state.lock();
        *last_rule_id += 1;
        rules.insert(*last_rule_id, Box::new(rule));
        *last_rule_id
    }

    pub fn remove_rule(&self, id: usize) {
        self.state.lock().rules.remove(&id);
    }

    #[cfg(test)]
    pub fn clear_rules(&self) {
        self.state.lock().rules.clear();
    }

    /// Returns a random message while it is in flight. Its probability is `rate` divided by the
    /// number of earlier messages of its type, so periodic messages do not hide the rare ones.
    pub async fn wait_for_message(&self, rate: f64) -> Message {
        let (sender, receiver) = oneshot::channel();
        self.state.lock().triggers.push((rate, sender));
        receiver.await.expect("the network outlives the faults")
    }

    pub(super) fn observe_message(&self, message: &Message) {
        let State { message_counts, triggers, .. } = &mut *self.state.lock();
        let count =
            message_counts.entry((message.method_id, message.task_type)).or_insert(SET_SIZE);
        *count += 1;
        let is_selected =
            |(rate, _): &mut (f64, _)| self.random.generate_bool(*rate / *count as f64);
        for (_, sender) in triggers.extract_if(.., is_selected) {
            _ = sender.send(message.clone());
        }
    }

    pub(super) fn find_disruptions(&self, message: &Message) -> Disruptions {
        self.state.lock().rules.values().find_map(|rule| rule(message)).unwrap_or_default()
    }
}
