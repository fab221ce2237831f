//! Clients with different clocks send different bodies for one part at about the same time (P2).

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result};
use barrow_protocol::StoreError;
use barrow_types::{Timestamp, mark_rare_branch};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{PartAttempt, Upload, list_parts};
use crate::client::retry_request;
use crate::model::{Interval, Key, Timeline, to_ticks};
use crate::workload::Workload;

const MAX_START_DELAY: Duration = Duration::from_millis(400);
const MAX_CLOCK_OFFSET_MS: usize = 3000;

pub async fn send_overlapping_parts(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let Some(upload) = Upload::create(workload, key).await? else { return Ok(()) };
    let (world, winners) = (workload.world, RefCell::new(Timeline::default()));
    let clients = (0..world.random.generate_in(2..=4)).map(async |_| {
        let (payload, offset_ms) =
            (workload.generate_payload(), world.random.generate_in(..2 * MAX_CLOCK_OFFSET_MS));
        let delays = [
            world.random.generate_delay(MAX_START_DELAY),
            world.random.generate_offset(MAX_START_DELAY),
        ];
        sleep(world.random.choose_item(&delays)).await;
        let result = retry_request(async |attempt| {
            let signed_at = Some(Timestamp(
                world.get_timestamp().0 + offset_ms as u64 - MAX_CLOCK_OFFSET_MS as u64,
            ));
            let mut interval = Interval::from_start(workload.advance_tick());
            let result = upload
                .send_part(PartAttempt { attempt, signed_at, ..upload.sign_part(1, &payload) })
                .await;
            // Another body may be about to replace this one.
            workload.contents.forget_part(upload.id, 1, None);
            match result {
                // It must win over every body that was acknowledged before its own had ended.
                Ok(()) => {
                    let body_end = payload.verified_at.lock().expect("the body was read");
                    interval.start = interval.start.max(to_ticks(body_end - world.start));
                    interval.end = workload.advance_tick();
                }
                Err(StoreError::OutcomeUnknown) => {}
                Err(_) => return result,
            }
            winners.borrow_mut().record_write(interval, Some(payload.md5));
            result
        });
        upload.accept_result(result.await)
    });
    try_join_all(clients).await?;

    let reply = list_parts(workload, key, upload.id).await;
    let Some(listed) = upload.accept_result(reply.result)? else { return Ok(()) };
    if !upload.may_have_lost_parts() {
        mark_rare_branch!("overlapping attempts of a part are checked");
        winners.borrow_mut().record_read(reply.interval, listed.first().map(|part| part.md5));
    }
    winners.into_inner().check_reads().with_context(|| format!("P2: upload {}", upload.id))
}
