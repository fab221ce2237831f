//! Runs queues on this node. Each target has its own slots, so one that hangs delays no other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_gateway::{Gateway, LocatedKey};
pub(crate) use barrow_protocol::messages::Predecessor;
use barrow_protocol::messages::{AttemptProgress, IsDeliveryRunning};
use barrow_protocol::records::{DeliveryTarget, OutboxQueue, TargetName};
use barrow_protocol::reports::DeliveryFailure;
use barrow_set_client::{NewQueue, SetClient};
use barrow_types::{Limit, NodeId, ObjectKey, RegisterId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep};

use crate::error::{DeliveryError, DeliveryResult};
use crate::polled_tasks::PolledTasks;
use crate::replication::PartTasks;
use crate::targets::Targets;

/// The queues of one target that a node runs at a time.
const SLOT_COUNT: Limit<usize> = Limit::new(64, 2);
/// A gateway that has this many queues of one target leaves further ones to the coordinators.
const MAX_REGISTERED_QUEUES: Limit<usize> = Limit::new(4096, 3);
/// The pauses before the further attempts of a queue whose target has been working.
const QUICK_RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(500)];
/// No node starts a queue again for this long after its last attempt has failed.
const FAILURE_DELAY: Duration = Duration::from_secs(5);
/// A write to a remote expires this long after its worker has last confirmed the queue's claim.
pub const WRITE_LIFETIME: Duration = Duration::from_secs(7);
/// No attempt on a queue of copies starts earlier than this after one whose write may be in flight. The
/// excess over [`WRITE_LIFETIME`] lets the remote apply a write that has arrived just in time.
pub(crate) const SETTLING_DELAY: Duration = Duration::from_secs(10);
/// A target is down for this node once this many queues in a row have failed.
const MAX_CONSECUTIVE_FAILURES: u32 = 4;
/// A refusal counts as such a failure only beyond this many queues, which limits the rate of retries.
const MAX_REFUSED_QUEUES: usize = 1024;
/// Outlasts the timeout of a request and the pause before the next.
const FAILURE_LIFETIME: Duration = Duration::from_mins(2);

/// The delivery role of one node.
pub struct Delivery {
    pub(crate) gateway: Arc<Gateway>,
    pub(crate) targets: watch::Sender<Arc<Targets>>,
    pub(crate) part_tasks: PartTasks,
    pub(crate) attempt_tasks: PolledTasks<(ObjectKey, DeliveryTarget), AttemptProgress>,
    /// When each node last failed to say whether it runs a queue.
    pub(crate) silent_nodes: Mutex<BTreeMap<NodeId, Instant>>,
    states: Mutex<BTreeMap<TargetName, TargetState>>,
    started_at: Instant,
}

/// What this node knows of one target.
pub(crate) struct TargetState {
    /// The node that repeats failed attempts for this one. `None` is this node.
    pub delegate: Option<NodeId>,
    slots: Arc<Semaphore>,
    /// The queues that run, wait for a slot or have just failed, each with its number of tasks.
    registered: BTreeMap<IsDeliveryRunning, usize>,
    consecutive_failures: u32,
    last_failure: Option<(Instant, DeliveryFailure)>,
}

/// Makes this node answer [`IsDeliveryRunning`] with true until it is dropped.
pub(crate) struct Registration {
    delivery: Arc<Delivery>,
    pub queue: IsDeliveryRunning,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.delivery.change_state(&self.queue.target, |state| {
            if let Some(count @ 2..) = state.registered.remove(&self.queue) {
                state.registered.insert(self.queue.clone(), count - 1);
            }
        });
    }
}

impl Delivery {
    /// It has no targets until [`Self::set_targets`].
    pub fn new(gateway: Arc<Gateway>) -> Self {
        Self {
            gateway,
            targets: watch::Sender::default(),
            part_tasks: PartTasks::default(),
            attempt_tasks: PolledTasks::default(),
            silent_nodes: Mutex::default(),
            states: Mutex::default(),
            started_at: Instant::now(),
        }
    }

    /// Running queues use `targets` from their next attempt on.
    pub fn set_targets(&self, targets: Targets) {
        for remote in targets.remotes.values() {
            let gateway = self.gateway.clone();
            let read_time =
                move || gateway.cluster.peer_clocks.compare_clocks().median.to_system_time();
            remote.client.set_clock(Arc::new(read_time));
        }
        self.targets.send_replace(Arc::new(targets));
    }

    pub(crate) fn get_targets(&self) -> Arc<Targets> {
        self.targets.borrow().clone()
    }

    /// Starts each queue that a swap of this node creates, until the node stops.
    pub async fn run_new_queues(self: Arc<Self>) {
        loop {
            let NewQueue { set, key, queue } = self.gateway.cluster.pop_new_queue().await;
            let target = queue.get_target();
            let registered_count = self.change_state(&target, |state| state.registered.len());
            if registered_count >= MAX_REGISTERED_QUEUES.get() {
                continue;
            }
            let (delivery, registration) = (self.clone(), self.register_queue(&key, target));
            self.gateway.environment.spawn_task(async move {
                let slot = delivery.acquire_slot(&registration.queue.target).await;
                let key = delivery.locate_on_set(&key, delivery.gateway.cluster.get_set(set));
                delivery.run_queue(&key, queue, Predecessor::None, registration, slot).await;
            });
        }
    }

    /// Also returns true while the writes of this node's previous process may be in flight.
    pub fn is_running(&self, queue: &IsDeliveryRunning) -> bool {
        let is_remote = matches!(queue.target, DeliveryTarget::Remote(_));
        (is_remote && self.started_at.elapsed() < SETTLING_DELAY) || self.count_tasks(queue) > 0
    }

    pub(crate) fn count_tasks(&self, queue: &IsDeliveryRunning) -> usize {
        self.change_state(&queue.target, |state| state.registered.get(queue).map_or(0, |&it| it))
    }

    /// Returns the last failure of each target, unless it is old or its key has succeeded since.
    pub fn list_failures(&self) -> Vec<DeliveryFailure> {
        let states = self.states.lock();
        let failures = states.values().filter_map(|state| state.last_failure.as_ref());
        let recent = failures.filter(|(time, _)| time.elapsed() < FAILURE_LIFETIME);
        recent
            .map(|(time, it)| DeliveryFailure {
                age_seconds: time.elapsed().as_secs(),
                ..it.clone()
            })
            .collect()
    }

    pub(crate) fn locate_on_set(&self, key: &ObjectKey, set: SetClient) -> LocatedKey {
        LocatedKey { set, ..self.gateway.get_last_owner(key, None) }
    }

    pub(crate) fn register_queue(
        self: &Arc<Self>,
        key: &ObjectKey,
        target: DeliveryTarget,
    ) -> Registration {
        let queue = IsDeliveryRunning { register: RegisterId::for_key(key), target };
        self.change_state(&queue.target, |it| {
            *it.registered.entry(queue.clone()).or_default() += 1
        });
        Registration { delivery: self.clone(), queue }
    }

    pub(crate) async fn acquire_slot(&self, target: &DeliveryTarget) -> OwnedSemaphorePermit {
        let slots = self.change_state(target, |state| state.slots.clone());
        slots.acquire_owned().await.expect("the semaphore is never closed")
    }

    pub(crate) fn is_target_down(&self, target: &DeliveryTarget) -> bool {
        self.change_state(target, |state| state.consecutive_failures >= MAX_CONSECUTIVE_FAILURES)
    }

    /// Delivers `queue` until it is empty or keeps failing.
    pub(crate) async fn run_queue(
        &self,
        key: &LocatedKey,
        queue: OutboxQueue,
        predecessor: Predecessor,
        registration: Registration,
        slot: OwnedSemaphorePermit,
    ) {
        use DeliveryError::{ClaimLost, Unsettled};
        let target = &registration.queue.target;
        let mut result = self.attempt_queue(key, queue, predecessor).await;
        for delay in QUICK_RETRY_DELAYS {
            if matches!(result, Ok(()) | Err(ClaimLost | Unsettled(_)))
                || result.as_ref().is_err_and(DeliveryError::is_refusal)
                || self.is_target_down(target)
            {
                break;
            }
            sleep(delay).await;
            result = self.repeat_queue(key, target).await;
        }
        drop(slot);
        if matches!(result, Err(ClaimLost)) {
            return;
        }
        let error = result.err();
        self.record_result(target, &key.name, error.as_ref());
        if let Some(error) = error {
            sleep(if matches!(error, Unsettled(_)) { SETTLING_DELAY } else { FAILURE_DELAY }).await;
        }
    }

    async fn repeat_queue(&self, key: &LocatedKey, target: &DeliveryTarget) -> DeliveryResult<()> {
        let record = key.read_durable_record().await?;
        let queue = record.list_queues().find(|queue| queue.get_target() == *target);
        if let Some(queue) = queue
            && let Some(predecessor) = self.find_predecessor(key, target, queue.find_node()).await
        {
            return self.attempt_queue(key, queue, predecessor).await;
        }
        Ok(())
    }

    fn record_result(
        &self,
        target: &DeliveryTarget,
        key: &ObjectKey,
        error: Option<&DeliveryError>,
    ) {
        let (name, key) = (target.get_name(), key.to_string());
        self.change_state(target, |state| {
            let Some(error) = error else {
                state.consecutive_failures = 0;
                state.last_failure.take_if(|(_, failure)| failure.key == key);
                return;
            };
            let labels = [("kind", name.kind.get_name().to_owned()), ("target", name.name.clone())];
            metrics::counter!("barrow_delivery_failures_total", &labels).increment(1);
            let is_isolated = error.is_refusal() && state.registered.len() < MAX_REFUSED_QUEUES;
            let error = error.format_excerpt();
            if state.last_failure.as_ref().is_none_or(|(time, _)| time.elapsed() >= FAILURE_LIFETIME) {
                tracing::warn!(target = %name, key, %error, "a delivery failed, and will be repeated");
            }
            state.consecutive_failures = if is_isolated { 0 } else { state.consecutive_failures.saturating_add(1) };
            let failure = DeliveryFailure { target: name, key, error, age_seconds: 0 };
            state.last_failure = Some((Instant::now(), failure));
        });
    }

    pub(crate) fn change_state<T>(
        &self,
        target: &DeliveryTarget,
        change: impl FnOnce(&mut TargetState) -> T,
    ) -> T {
        let create_state = || TargetState {
            delegate: None,
            slots: Arc::new(Semaphore::new(SLOT_COUNT.get())),
            registered: BTreeMap::new(),
            consecutive_failures: 0,
            last_failure: None,
        };
        change(self.states.lock().entry(target.get_name()).or_insert_with(create_state))
    }
}
