//! P2 for an upload that outlives its disks: an interrupted attempt leaves one body of its part usable.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_gateway::ListedPart;
use barrow_types::{
    MemberSet, NodeId, PartNumber, READ_QUORUM, SET_SIZE, UploadRef, WRITE_QUORUM, mark_rare_branch,
};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::{Upload, build_part_list, list_parts};
use crate::checks::files::find_durable_holders;
use crate::client::{Payload, is_retryable, send_request_to};
use crate::model::Key;
use crate::wait::wait_for_answer;
use crate::workload::Workload;
use crate::world::{Disruption, Disruptions, Message, Snapshot};

/// An attempt has reached its interruption after this time, and a disk has noticed a change.
const SETTLING_TIME: Duration = Duration::from_secs(1);
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(40);
const STALL_DURATION: Duration = Duration::from_secs(45);
/// About as many as a whole UploadPart has.
const MAX_WAKEUP_COUNT: usize = 50;
const MAX_METHOD_COUNT: usize = 3;

/// The part numbers whose second attempt succeeded despite its interruption.
#[derive(Default)]
struct SecondAttempts {
    acknowledged: RefCell<BTreeSet<PartNumber>>,
    /// The subset that afterwards lost 2 of only 9 holders at once, which exceeds the fault model.
    destroyed: RefCell<BTreeSet<PartNumber>>,
}

/// Interrupts a second attempt of each part, replaces the drives in turn, and lists the parts.
pub async fn check_interrupted_parts(workload: &Workload<'_>, key: &Key) -> Result<()> {
    let (world, random) = (workload.world, &workload.world.random);
    let Some((upload, first)) = &Upload::create_with_parts(workload, key).await? else {
        return Ok(());
    };
    let second = Vec::from_iter(first.iter().map(|_| Payload::generate(random)));
    let bodies = build_part_list(first).into_iter().zip(build_part_list(&second));
    let bodies: Vec<[ListedPart; 2]> = bodies.map(Into::into).collect();
    let fail_members = |members: MemberSet| {
        world.fail_drives(|set, member| set.id == upload.set.id && members.contains(member));
    };

    world.has_had_faults.set(true);
    let minority =
        random.generate_bool(0.5).then(|| random.choose_members(random.generate_in(1..=2)));
    let outcomes = &SecondAttempts::default();
    let attempts = (1..).zip(second).map(|(number, payload)| {
        upload.send_interrupted_part(world.choose_node(), number, payload, minority, outcomes)
    });
    let offline = minority.filter(|_| random.generate_bool(0.5)).unwrap_or_default();
    let replacement = async {
        sleep(SETTLING_TIME).await;
        fail_members(offline);
        upload.replace_drives(!offline, &bodies, outcomes).await;
    };
    let (_, repair) = futures::join!(join_all(attempts), timeout(REPLACEMENT_TIMEOUT, replacement));

    for failing_count in [0, SET_SIZE - READ_QUORUM, 0] {
        fail_members(random.choose_members(failing_count));
        sleep(4 * SETTLING_TIME).await;
        let check_listing = async || upload.check_listed_bodies(&bodies, outcomes).await;
        // Backfill has then seen every marker, so no part depends on a failing member.
        if minority.is_some() && offline.is_empty() && repair.is_ok() {
            wait_for_answer("ListParts succeeds", check_listing).await?;
        } else {
            check_listing().await?;
        }
    }
    Ok(())
}

impl Upload<'_> {
    /// From a random step on, the request reaches only `minority`. Without one, it stalls there.
    async fn send_interrupted_part(
        &self,
        node: NodeId,
        number: PartNumber,
        payload: Payload,
        minority: Option<MemberSet>,
        outcomes: &SecondAttempts,
    ) {
        let (world, name, id) = (self.workload.world, self.key.name.clone(), self.id);
        let (process, task_type) = (world.get_endpoint(node).process, Arc::new(OnceLock::new()));
        let (request_type, methods) = (task_type.clone(), RefCell::new(BTreeSet::new()));
        let method_count = world.random.generate_in(1..=MAX_METHOD_COUNT);
        let rule = world.network.rules.add_rule(move |message: &Message| {
            if message.sender != node || request_type.get() != Some(&message.task) {
                return None;
            }
            methods.borrow_mut().insert(message.method_id);
            let is_lost = methods.borrow().len() > method_count
                && !minority?.contains(message.get_envelope().address?.member);
            is_lost.then_some(Disruptions { request: Disruption::Loss, ..Default::default() })
        });
        let wakeup_count =
            minority.map_or(world.random.generate_in(..MAX_WAKEUP_COUNT), |_| usize::MAX);
        let result = send_request_to(world, node, async move |connection| {
            task_type.get_or_init(|| process.get_task_type());
            let body = connection.open_body(payload, true);
            let request = connection.upload_part(&name, (id, number), 1, body);
            process.stall_task(request, wakeup_count, STALL_DURATION).await
        });
        let result = result.await.map(|part| part.version);
        tracing::info!(number, ?minority, method_count, wakeup_count, ?result, "interrupted part");
        world.network.rules.remove_rule(rule);
        if result.is_ok() {
            outcomes.acknowledged.borrow_mut().insert(number);
        }
    }

    /// Empties many of `members`, two at a time. Before and after each pair, it waits until all of
    /// them have a body of every part.
    async fn replace_drives(
        &self,
        members: MemberSet,
        bodies: &[[ListedPart; 2]],
        outcomes: &SecondAttempts,
    ) {
        let upload = UploadRef::new(&self.key.name, self.id);
        let is_repaired = |body: &ListedPart| {
            let parts = std::slice::from_ref(body);
            (members - find_durable_holders(self.set, upload, parts, Instant::now())).is_empty()
        };
        let random = &self.workload.world.random;
        let mut order =
            random.choose_indexes(random.generate_in(SET_SIZE / 2..=SET_SIZE), SET_SIZE);
        order.retain(|&member| members.contains(member));
        for group in order.chunks(2).chain([&[][..]]) {
            while !bodies.iter().all(|attempts| attempts.iter().any(is_repaired)) {
                sleep(SETTLING_TIME).await;
            }
            mark_rare_branch!("drives are replaced after an interrupted attempt");
            tracing::info!(?group, "drives are replaced");
            for &number in outcomes.acknowledged.borrow().iter() {
                let second = &bodies[usize::from(number) - 1][1..];
                let holders = find_durable_holders(self.set, upload, second, Instant::now());
                let survivors = holders - group.iter().copied().collect();
                if holders.len() == WRITE_QUORUM && survivors.len() < READ_QUORUM {
                    tracing::info!(number, ?holders, "an acknowledged part loses 2 of 9 holders");
                    outcomes.destroyed.borrow_mut().insert(number);
                }
            }
            group.iter().for_each(|&it| self.set.replace_files(it, Snapshot::new_empty()));
            sleep(SETTLING_TIME).await;
        }
    }

    /// Returns `None` if ListParts gets a retryable error.
    async fn check_listed_bodies(
        &self,
        bodies: &[[ListedPart; 2]],
        outcomes: &SecondAttempts,
    ) -> Result<Option<()>> {
        let reply = list_parts(self.workload, self.key, self.id).await;
        let answer = (!reply.result.as_ref().is_err_and(is_retryable)).then_some(());
        let Some(listed) = self.accept_result(reply.result)? else { return Ok(answer) };
        for (number, attempts) in (1..).zip(bodies) {
            if outcomes.acknowledged.borrow().contains(&number) {
                let is_stale = listed.iter().any(|it| it.number == number && *it != attempts[1]);
                ensure!(!is_stale, "P2: part {number} is listed with its replaced body");
            }
            if outcomes.destroyed.borrow().contains(&number) {
                continue;
            }
            let is_listed = attempts.iter().any(|body| listed.contains(body));
            ensure!(is_listed, "P2: an interrupted attempt has cost part {number} its body");
        }
        Ok(answer)
    }
}
