//! The reads of a part, which share messages.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_admission::{Admission, Limits, Request, SetGate, SetGrant};
use barrow_protocol::envelope::CombinedCalls;
use barrow_protocol::versions::SigningTime;
use barrow_set_client::PartRequest;
use barrow_types::SET_SIZE;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;

use super::parts::{PART_SIZE, create_upload, upload_part};
use super::{ONE_SET, delay_calls, run_test};
use crate::client::{Payload, send_request_to};

/// Returns how many combined messages each member gets for one part, if those to `silent_count` are late.
fn count_messages(silent_count: usize) -> Result<[usize; SET_SIZE]> {
    run_test(1, ONE_SET, async |workload| {
        let id = create_upload(workload).await?;
        let counts = Arc::new(Mutex::new([0; SET_SIZE]));
        let rule_counts = counts.clone();
        delay_calls(workload.world, move |_, call| {
            let member = call.address.filter(|_| call.method == CombinedCalls::METHOD)?.member;
            rule_counts.lock()[member] += 1;
            (member < silent_count).then_some(Duration::from_hours(1))
        });
        upload_part(workload, id, 1).await?;
        Ok(*counts.lock())
    })
}

#[test]
fn each_round_of_reads_asks_nine_members_once() -> Result<()> {
    let message_count: usize = count_messages(0)?.iter().sum();
    ensure!(message_count == 3 * 9, "the part has sent {message_count} messages");
    Ok(())
}

#[test]
fn part_asks_the_other_members_if_four_are_silent() -> Result<()> {
    let counts = count_messages(4)?;
    ensure!(counts[4..] == [3; 8], "the members have got {counts:?} messages");
    Ok(())
}

#[test]
fn part_that_is_replaced_during_the_last_check_of_its_upload_is_not_acknowledged() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, workload.keys[0].name.clone());
        let (id, now) = (create_upload(workload).await?, world.get_timestamp());
        let [first, second] =
            [(); 2].map(|()| Payload::generate_with_size(&world.random, PART_SIZE));
        let request = send_request_to(world, world.nodes[1], async move |mut connection| {
            let owner = connection.node.gateway.locate_upload(&key, id).await?;
            let limits =
                Limits { permits: 1, queue_limit: 1, queue_timeout: Duration::from_mins(1) };
            let gate: SetGate = Arc::new(|_| {
                async { SetGrant { delay_limit: Duration::MAX, guard: Box::new(()) } }.boxed()
            });
            let (set, origin) = (owner.set.id, Default::default());
            let request = Request {
                set,
                part: None,
                attempt: 1,
                timeout: None,
                has_waited: false,
                size: 0,
                origin,
            };
            let permit = Admission::new(limits).acquire_permit(request, gate).await.map(Arc::new);
            let signing_time = SigningTime::Header(now.subtract_duration(Duration::from_secs(5)));
            let (upload, request) =
                (owner.get_upload_ref(id), PartRequest { number: 1, signing_time });
            let mut body = connection.open_body(first, true);
            let permit = permit.expect("the only permit is free");
            let mut attempt = owner.set.write_part(upload, request, &permit, &mut body).await?;

            connection.signed_at = Some(now);
            let replace =
                connection.upload_part(&key, (id, 1), 1, connection.open_body(second, true));
            Ok(attempt.confirm_winner(replace.map_ok(drop)).await)
        });
        let result = request.await?;
        ensure!(matches!(result, Err(barrow_protocol::StoreError::StalePart { .. })), "{result:?}");
        Ok(())
    })
}
