//! Parts that a paused gateway first sees after their client has given up and sent other bodies.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_types::ObjectKey;
use fastrand::Rng;
use futures::future::join_all;
use tokio::time::sleep;

use super::session::{ANSWER_TIMEOUT, Session};
use super::workload::LoadClient;
use crate::history::{BUCKET, Body, Request};

const PAUSED_NODE: usize = 0;
const RUNNING_NODE: usize = 1;
const PART_COUNT: usize = 16;
const CLIENT_TIMEOUT: Duration = Duration::from_millis(300);
/// Time for the resumed gateway to process the abandoned requests.
const RESUME_DELAY: Duration = Duration::from_secs(1);

pub async fn abandon_parts(session: &Arc<Session>, random: &mut Rng) -> Result<()> {
    let key = ObjectKey::new(BUCKET, "stale-parts");
    let mut client = LoadClient::new(session, random.fork(), ANSWER_TIMEOUT);
    let (upload_id, _) = client.prepare_upload(&key, 0).await.context("cannot create an upload")?;
    let mut upload_parts = async |node, time_limit| {
        let parts: Vec<Body> = (0..PART_COUNT).map(|_| client.generate_body()).collect();
        let send_part = |(body, number)| {
            let request = Request::UploadPart { upload_id: upload_id.clone(), number, body };
            session.send_call(node, &key, request, time_limit)
        };
        join_all(parts.iter().cloned().zip(1..).map(send_part)).await;
        parts
    };
    session.cluster.pause_node(PAUSED_NODE);
    upload_parts(PAUSED_NODE, CLIENT_TIMEOUT).await;
    let parts = upload_parts(RUNNING_NODE, ANSWER_TIMEOUT).await;
    session.cluster.resume_node(PAUSED_NODE);
    sleep(RESUME_DELAY).await;
    client.send_with_retries(&key, Request::ListParts { upload_id: upload_id.clone() }).await;
    client.send_with_retries(&key, Request::Complete { upload_id, parts, condition: None }).await;
    Ok(())
}
