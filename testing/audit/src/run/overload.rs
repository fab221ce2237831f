//! Floods one node with parts, and observes on the wire when it asks for each body.

use std::net::Ipv4Addr;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use barrow_client::{BodyFault, Content, Upload};
use barrow_testkit::{Cluster, ClusterBuilder};
use futures::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::recorder::Recorder;
use super::session::ANSWER_TIMEOUT;
use crate::history::{BUCKET, Event, Overload, OverloadAttempt, SECOND, Time};

const PERMITS: usize = 3;
const QUEUE_LIMIT: usize = 8;
const QUEUE_TIMEOUT: Time = SECOND;
const REQUEST_COUNT: usize = 48;
const PART_SIZE: u64 = 256 << 10;
/// How long an admitted client withholds its body, unless every request has been admitted or
/// refused. The short times pass permits on; under the long one, only the timeout empties the queue.
const HOLD_TIMES: [Duration; 3] =
    [Duration::from_millis(20), Duration::from_millis(400), Duration::from_secs(30)];
const CONTINUE_STATUS: &[u8; 12] = b"HTTP/1.1 100";

pub async fn run_overload(builder: ClusterBuilder, recorder: &Recorder) -> Result<()> {
    let builder = builder
        .with_setting("admission.permits", PERMITS)
        .with_setting("admission.queue_limit", QUEUE_LIMIT)
        .with_setting("admission.queue_timeout", format!("{QUEUE_TIMEOUT}us"))
        .with_setting("s3.max_body_lag", "1h");
    let cluster = builder.start().await?;
    let client = cluster.create_client();
    client.create_bucket(BUCKET).await?;
    let upload = client.create_upload(BUCKET, "overload").await?;
    for hold_time in HOLD_TIMES {
        let decided_count = watch::Sender::new(0);
        let burst =
            Burst { cluster: &cluster, recorder, upload: &upload, hold_time, decided_count };
        let attempts =
            try_join_all((1..=REQUEST_COUNT as u32).map(|number| burst.send_part(number))).await?;
        let metrics = cluster.get_node_metrics(0).await?;
        recorder.record_event(&Event::Overload(Overload {
            permits: PERMITS,
            queue_limit: QUEUE_LIMIT,
            queue_timeout: QUEUE_TIMEOUT,
            peak_permits: metrics.sum_values("barrow_admission_permits_in_use_peak") as usize,
            peak_queue_depth: metrics.sum_values("barrow_admission_queue_depth_peak") as usize,
            attempts,
        }));
    }
    Ok(())
}

struct Burst<'a> {
    cluster: &'a Cluster,
    recorder: &'a Recorder,
    upload: &'a Upload,
    hold_time: Duration,
    /// Requests that the node has admitted or refused.
    decided_count: watch::Sender<usize>,
}

impl Burst<'_> {
    /// Sends one part through a relay of its own, which sees the node's first status line.
    async fn send_part(&self, number: u32) -> Result<OverloadAttempt> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let endpoint = format!("http://{}", listener.local_addr()?).parse()?;
        let client = self.cluster.create_node_client(0).with_options(|options| {
            options.endpoints = vec![endpoint];
            options.continue_timeout = ANSWER_TIMEOUT;
        })?;
        let resume = CancellationToken::new();
        let request = client
            .build_part_request(self.upload, number, Content::new(number.into(), PART_SIZE))
            .with_body_fault(BodyFault::Pause { offset: PART_SIZE / 2, resume: resume.clone() });

        let body_period = OnceLock::new();
        let hold_body = async {
            let start = self.recorder.get_time();
            let mut decided_count = self.decided_count.subscribe();
            _ = timeout(self.hold_time, decided_count.wait_for(|&count| count == REQUEST_COUNT))
                .await;
            body_period.get_or_init(|| start..self.recorder.get_time());
            resume.cancel();
        };
        let start = self.recorder.get_time();
        let result = tokio::select! {
            result = client.send(&request) => result,
            Err(error) = self.relay_request(listener, hold_body) => return Err(error),
        };
        Ok(OverloadAttempt {
            period: start..self.recorder.get_time(),
            body_period: body_period.into_inner(),
            code: result.as_ref().map_or_else(|error| error.get_code(), |_| "OK").to_owned(),
        })
    }

    async fn relay_request(
        &self,
        listener: TcpListener,
        on_continue: impl Future<Output = ()>,
    ) -> Result<()> {
        let (mut client, _) = listener.accept().await?;
        let mut node =
            TcpStream::connect(self.cluster.nodes[0].get_endpoint().get_address()).await?;
        let (mut client_reader, mut client_writer) = client.split();
        let (mut node_reader, mut node_writer) = node.split();
        let forward_response = async {
            let mut status = [0; CONTINUE_STATUS.len()];
            node_reader.read_exact(&mut status).await?;
            self.decided_count.send_modify(|count| *count += 1);
            client_writer.write_all(&status).await?;
            if &status == CONTINUE_STATUS {
                on_continue.await;
            }
            copy(&mut node_reader, &mut client_writer).await
        };
        tokio::try_join!(copy(&mut client_reader, &mut node_writer), forward_response)?;
        Ok(())
    }
}
