//! Tells within a second that a node has stopped answering, while a call to it may take minutes.
//!
//! Any reply of the node counts. So a probe is sent only if there are no other calls to it.

use std::collections::BTreeMap;
use std::time::Duration;

use barrow_protocol::messages::GetGatewayLoad;
use barrow_types::NodeId;
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared, pending};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::nodes::NodeClient;

/// A watched node is probed this long after its latest reply.
const PROBE_DELAY: Duration = Duration::from_millis(400);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Liveness(Mutex<BTreeMap<NodeId, Peer>>);

#[derive(Default)]
struct Peer {
    replied_at: Option<Instant>,
    /// Whether a call that was sent after the latest reply has failed.
    is_silent: bool,
    /// Lives while any caller waits for it.
    watch: Option<WeakShared<BoxFuture<'static, ()>>>,
}

impl Liveness {
    pub fn record_reply(&self, node: NodeId) {
        let mut peers = self.0.lock();
        let peer = peers.entry(node).or_default();
        (peer.replied_at, peer.is_silent) = (Some(Instant::now()), false);
    }

    /// Records that a call which was sent at `sent_at` has got no reply.
    pub fn record_failure(&self, node: NodeId, sent_at: Instant) {
        let mut peers = self.0.lock();
        let peer = peers.entry(node).or_default();
        peer.is_silent |= peer.replied_at <= Some(sent_at);
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|peer| peer.is_silent)
    }

    /// Returns the time of the latest reply of `node`, if that is after `time`.
    pub fn find_reply_since(&self, node: NodeId, time: Instant) -> Option<Instant> {
        self.0.lock().get(&node)?.replied_at.filter(|&replied_at| replied_at > time)
    }
}

impl NodeClient {
    /// Returns once `node` has neither answered a probe nor any other call.
    pub async fn wait_until_silent(&self, node: NodeId) {
        if node == self.local_node {
            return pending().await;
        }
        let watch = {
            let mut peers = self.liveness.0.lock();
            let weak_watch = &mut peers.entry(node).or_default().watch;
            let running = weak_watch.as_ref().and_then(WeakShared::upgrade);
            let watch = running
                .filter(|watch| watch.peek().is_none())
                .unwrap_or_else(|| self.clone().probe_until_silent(node).boxed().shared());
            *weak_watch = watch.downgrade();
            watch
        };
        watch.await;
    }

    async fn probe_until_silent(self, node: NodeId) {
        let mut alive_at = Instant::now();
        loop {
            sleep_until(alive_at + PROBE_DELAY).await;
            if self.liveness.find_reply_since(node, alive_at).is_none() {
                _ = timeout(PROBE_TIMEOUT, self.call_node(node, &GetGatewayLoad)).await;
            }
            let Some(replied_at) = self.liveness.find_reply_since(node, alive_at) else {
                return self.liveness.record_failure(node, alive_at);
            };
            alive_at = replied_at;
        }
    }
}
