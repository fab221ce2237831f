//! A request that its gateway resumes after its client has made a later change.

use std::time::Duration;

use anyhow::Result;
use barrow_gateway::PutRequest;
use barrow_linearizability::Effect;
use barrow_protocol::records::{DeleteRequest, Deletion, PublishedObject};
use barrow_types::{NodeId, ObjectLock};
use futures::future::join;
use tokio::time::sleep;

use super::delete::record_marker;
use super::put::record_publication;
use crate::client::{Connection, Reply};
use crate::model::Key;
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions};

/// A healthy deletion has ended after this time.
const MAX_INTERRUPTION_OFFSET: Duration = Duration::from_millis(25);
/// The gateway can count a late reply as contact for 1 s, and ignores a gap of another second.
const MIN_INTERRUPTION: Duration = Duration::from_millis(2100);
/// The later write has usually ended after this time.
const WRITE_DURATION: Duration = Duration::from_secs(1);

/// The calls of a gateway are held up during a deletion, whose client meanwhile writes the key through
/// any node. The deletion may take effect before that write, but not after it.
pub async fn overtake_interrupted_deletion(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, node) = (workload.world, workload.world.choose_node());
    if !world.has_had_faults.get() {
        return Ok(());
    }
    let write_during_interruption = async {
        sleep(world.random.generate_offset(MAX_INTERRUPTION_OFFSET)).await;
        let request = Disruption::Delay(MIN_INTERRUPTION + WRITE_DURATION);
        let delay = Disruptions { request, ..Default::default() };
        let rules = &world.network.rules;
        let rule =
            rules.add_overriding_rule(move |message| (message.sender == node).then_some(delay));
        tracing::info!(node = node.0, "a gateway is cut off during a deletion");
        sleep(MIN_INTERRUPTION).await;
        rules.remove_rule(rule);
        send_signed_put(workload, key).await
    };
    let (deletion, write) =
        join(send_signed_deletion(workload, key, node), write_during_interruption).await;
    let write = write?;
    tracing::info!(key = %key.name, ?deletion, "interrupted deletion");
    record_marker(key, &deletion);
    if let Some(mut interval) = deletion.find_effect_interval() {
        // A deletion without effect looks like one that immediately precedes the write.
        if write.result.is_ok() {
            interval.end = interval.end.min(write.interval.end);
        }
        key.record_effect(Effect::Delete, interval);
    }
    Ok(())
}

async fn send_signed_deletion(workload: &Workload<'_>, key: &Key, node: NodeId) -> Reply<Deletion> {
    let (name, now) = (key.name.clone(), workload.world.get_timestamp());
    let send = |connection: Connection| {
        let mut request = DeleteRequest::default();
        request.conditions.signed_request = Some(connection.watch_request(&name, now, now));
        async move { connection.node.gateway.delete_object(&name, &request, None).await }
    };
    workload.send_once_to(node, send).await
}

async fn send_signed_put(workload: &Workload<'_>, key: &Key) -> Result<Reply<PublishedObject>> {
    let (payload, now) = (workload.generate_payload(), workload.world.get_timestamp());
    let content = workload.contents.add_single_part(payload.clone());
    let send = |connection: Connection| {
        let mut request = PutRequest::new(key.name.clone());
        request.conditions.signed_request = Some(connection.watch_request(&key.name, now, now));
        async move { connection.put_object(request, payload).await }
    };
    let reply = workload.send_once(send).await;
    record_publication(workload, key, &content, ObjectLock::default(), None, &reply)?;
    Ok(reply)
}
