//! Races of Complete against another request on the same upload, through different nodes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use barrow_types::ObjectKey;
use fastrand::Rng;
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::RunOptions;
use super::session::{ANSWER_TIMEOUT, Session};
use super::workload::LoadClient;
use crate::SHARD_COUNT;
use crate::history::{BUCKET, Body, Competitor, Event, Request};

/// Requests that miss each other are no race, so a batch may have to be followed by another.
const MAX_BATCHES: usize = 40;

/// Runs each kind of race until enough have overlapped and both outcomes have occurred.
pub async fn run_races(session: &Arc<Session>, options: &RunOptions, random: &mut Rng) {
    for competitor in Competitor::ALL {
        let mut outcomes = Vec::new();
        for batch in 0..MAX_BATCHES {
            let missing_count = options.race_count.saturating_sub(outcomes.len());
            if missing_count == 0 && outcomes.contains(&true) && outcomes.contains(&false) {
                break;
            }
            let races = (0..missing_count + options.client_count).map(|index| {
                let client = LoadClient::new(session, random.fork(), ANSWER_TIMEOUT);
                let key =
                    ObjectKey::new(BUCKET, format!("race/{competitor:?}/{batch:02}/{index:06}"));
                client.run_race(key, competitor)
            });
            let results: Vec<_> =
                stream::iter(races).buffer_unordered(options.client_count).collect().await;
            outcomes.extend(results.into_iter().flatten());
        }
    }
}

impl LoadClient {
    async fn run_race(mut self, key: ObjectKey, competitor: Competitor) -> Option<bool> {
        let start = Instant::now();
        let (upload_id, parts) = self.prepare_upload(&key, 2).await?;
        // Scaling with the time of those three requests gives both outcomes on any machine.
        let outcome =
            self.race_complete(&key, upload_id, parts, competitor, start.elapsed() / 3).await;
        for request in [Request::GET_WHOLE, Request::Head, Request::List] {
            self.session.require_answer(self.random.usize(..SHARD_COUNT), &key, request).await;
        }
        self.session.recorder.record_event(&Event::Race { competitor, has_complete_won: outcome? });
        outcome
    }

    /// Starts Complete and `competitor` within `max_offset` of each other. Returns whether Complete won,
    /// or `None` if they did not overlap. Of identical requests, the first to succeed wins.
    pub async fn race_complete(
        &mut self,
        key: &ObjectKey,
        upload_id: String,
        parts: Vec<Body>,
        competitor: Competitor,
        max_offset: Duration,
    ) -> Option<bool> {
        let build_complete = |parts: &[Body]| Request::Complete {
            upload_id: upload_id.clone(),
            parts: parts.to_vec(),
            condition: None,
        };
        let complete = build_complete(&parts);
        let other = match competitor {
            Competitor::Abort => Request::Abort { upload_id },
            Competitor::OtherComplete => build_complete(&parts[..1]),
            Competitor::IdenticalComplete => complete.clone(),
            Competitor::Reupload => {
                Request::UploadPart { upload_id, number: 1, body: self.generate_body() }
            }
        };
        let [complete, other] = [complete, other].map(|request| {
            let mut client = self.fork_client();
            async move {
                sleep(max_offset.mul_f64(client.random.f64())).await;
                client.send_with_retries(key, request).await
            }
        });
        let (complete, other) = tokio::join!(complete, other);
        let has_won = complete.is_success() && (!other.is_success() || complete.end < other.end);
        (complete.start < other.end && other.start < complete.end).then_some(has_won)
    }
}
