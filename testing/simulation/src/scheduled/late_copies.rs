//! A write of replication reaches the remote late: after its connection has broken, or a clock has jumped.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use barrow_protocol::records::{DeleteRequest, ReplicationRule};
use barrow_types::{NodeId, ObjectLock, Retention, RetentionMode, VersionId};
use tokio::time::sleep;

use super::{DAY_MS, ONE_SET, run_test};
use crate::client::send_request_to;
use crate::operations::delivery::{change_delivery_rules, create_rule};
use crate::operations::put::send_object;
use crate::operations::settings::Setting;
use crate::wait::wait_until;
use crate::workload::Workload;

impl Workload<'_> {
    /// Returns the id of the deleted version, or of the new delete marker.
    async fn delete_from_key(&self, version: Option<VersionId>) -> Result<VersionId> {
        let (key, request) =
            (self.keys[0].name.clone(), DeleteRequest { version, ..Default::default() });
        let deletion = send_request_to(self.world, NodeId(0), async move |connection| {
            connection.node.gateway.delete_object(&key, &request, None).await
        });
        deletion.await?.version.context("the bucket has no versioning")
    }

    /// Returns the id of the current version, once no copy is pending.
    async fn wait_for_copies(&self) -> Result<VersionId> {
        wait_until("the outbox is empty", async || {
            let key = self.keys[0].name.clone();
            let (_, record) = send_request_to(self.world, NodeId(0), async move |connection| {
                connection.node.gateway.locate_key(&key).await
            })
            .await?;
            let label = record.get_current_label().filter(|_| record.is_outbox_empty());
            Ok(label.map(|label| label.get_unique_id()).context("a copy is pending"))
        })
        .await
    }
}

/// Delays the copy of a delete marker by `delay`, and then writes a version that must stay current.
fn run_with_late_marker(seed: u64, delay: Duration, deletes_versions: bool) -> Result<()> {
    run_test(seed, ONE_SET, async |workload| {
        let (key, targets) = (&workload.keys[0], &workload.world.targets);
        workload.store_setting(Setting::IsVersioningEnabled(true)).await?;
        let rule =
            ReplicationRule { copies_delete_markers: true, ..create_rule(workload, &key.bucket) };
        let result =
            change_delivery_rules(workload, &key.bucket, Setting::Replication(vec![rule])).await?;
        result.context("the rule was not stored")?;
        workload.put_version(false).await?;
        let first = workload.wait_for_copies().await?;

        targets.lock_state().next_write_delay = Some(delay);
        let marker = workload.delete_from_key(None).await?;
        while targets.lock_state().next_write_delay.is_some() {
            sleep(Duration::from_millis(10)).await;
        }
        if deletes_versions {
            workload.delete_from_key(Some(marker)).await?;
            workload.delete_from_key(Some(first)).await?;
        }
        workload.put_version(false).await?;
        workload.wait_for_copies().await?;
        sleep(delay).await;
        let state = targets.lock_state();
        let is_object =
            Vec::from_iter(state.versions[&key.name].iter().map(|it| it.object.is_some()));
        ensure!(
            is_object == [true, false, true],
            "the remote's versions that are objects: {is_object:?}"
        );
        Ok(())
    })
}

#[test]
fn marker_that_arrives_after_its_retry_hides_no_later_version() -> Result<()> {
    run_with_late_marker(1, Duration::from_secs(30), false)
}

#[test]
fn marker_in_flight_hides_no_later_version_after_the_deletion_of_all_pending_ones() -> Result<()> {
    run_with_late_marker(2, Duration::from_secs(5), true)
}

#[test]
fn clocks_that_are_ahead_drop_no_retention_of_a_copy() -> Result<()> {
    run_test(3, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &workload.keys[0]);
        workload.enable_object_lock().await?;
        let setting = Setting::Replication(vec![create_rule(workload, &key.bucket)]);
        change_delivery_rules(workload, &key.bucket, setting)
            .await?
            .context("the rule was not stored")?;
        world.targets.set_failure_rate(1.0);
        let until = world.get_timestamp().add_duration(Duration::from_hours(24));
        let retention = Some(Retention { mode: RetentionMode::Compliance, until });
        send_object(workload, key, ObjectLock { retention, legal_hold: None }, None)
            .await?
            .context("PutObject failed")?;
        for &node in &world.nodes {
            world.get_endpoint(node).process.set_clock_offset(2 * DAY_MS);
        }
        world.targets.set_failure_rate(0.0);
        workload.wait_for_copies().await?;
        let state = world.targets.lock_state();
        let copy = state.versions[&key.name][0].object.as_ref().context("the copy is a marker")?;
        ensure!(copy.attributes.lock.retention == retention, "the copy is {copy:?}");
        Ok(())
    })
}
