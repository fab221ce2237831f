//! Writes between the pages of a listing, and many listings that wait for a set.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use barrow_gateway::{ListEntry, ListRequest};
use barrow_protocol::StoreError;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{DiskScan, DiskScanRequest, Ping, ScanIndexes};
use barrow_protocol::records::{ALL_OBJECTS_SCOPE, KeyRecord};
use barrow_protocol::selection::{Position, Selection};
use barrow_rpc::MAX_MESSAGE_SIZE;
use barrow_types::encoding::{decode_value, encode_value};
use barrow_types::{NodeId, ObjectData, ObjectInfo, ObjectKey, VersionId};
use futures::future::{join, try_join_all};
use tokio::time::{Instant, sleep_until};

use super::pause::put_object;
use super::{ONE_SET, drop_calls, run_test};
use crate::client::create_deadlines;

#[test]
fn listing_does_not_restart_after_a_replaced_null_version_of_the_first_release() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, key) = (workload.world, &ObjectKey::new("nulls", "key"));
        let gateway = &world.get_endpoint(world.nodes[0]).node.gateway;
        gateway.create_bucket(&key.bucket, "owner").await?;
        put_object(world, key).await?;
        let object = gateway.open_object(key).await?;
        // Without a policy, the object gets sequence 0, like one of release 0.1.0.
        let publish = |record: &mut KeyRecord| {
            let (time, conditions) = (object.info.modified, &Default::default());
            let (upload_id, epoch) = record.begin_put(key, 1, time, NodeId(0), conditions)?;
            let data = ObjectData::Inline(Default::default());
            let info = ObjectInfo { upload_id, data, size: 0, ..object.info.clone() };
            record.publish_object(epoch, Default::default(), info, conditions)
        };
        assert!(object.key.change_record(publish).await?.is_ok());
        gateway.change_bucket_settings(&key.bucket, None, |it| it.set_versioning(true)).await?;
        put_object(world, key).await?;

        let mut request =
            ListRequest { bucket: key.bucket.clone(), limit: 2, ..Default::default() };
        let page = gateway.list_versions(&request, None).await?;
        let [_, ListEntry::Key(_, last)] = &page.entries[..] else { bail!("expected 2 versions") };
        assert_eq!(last.id, VersionId::Null);
        gateway.change_bucket_settings(&key.bucket, None, |it| it.set_versioning(false)).await?;
        put_object(world, key).await?;
        request.start_after.clone_from(&key.key);
        assert_eq!(gateway.list_versions(&request, Some(last.marker)).await?.entries.len(), 0);
        Ok(())
    })
}

#[test]
fn listing_of_long_keys_fits_the_replies_of_dense_nodes() -> Result<()> {
    run_test(1, ONE_SET, async |workload| {
        let (world, set) = (workload.world, &workload.world.sets[0]);
        for index in 0..300 {
            put_object(world, &ObjectKey::new("masters", format!("{index:01024}"))).await?;
        }
        let cluster = world.get_endpoint(world.nodes[0]).node.cluster.clone();
        let selection = Selection::new(ALL_OBJECTS_SCOPE, "");
        // One disk stands in for each of 120.
        let scans = Vec::from_iter((0..120).map(|_| DiskScanRequest {
            address: cluster.get_set(set.id).get_address(&cluster.get_set(set.id).get_members(), 0),
            start: selection.prefix.clone(),
            limit: 1000,
        }));
        let call = ScanIndexes { selection, scans, disk_timeout: Duration::from_secs(5) };
        let reply = cluster.call_node(set.get_node(0), &call).await?;
        assert!(encode_value(&reply).len() < MAX_MESSAGE_SIZE);
        for encoded in reply {
            let scan: DiskScan = decode_value("index scan", &encoded.context("a scan failed")?)?;
            let Position::At(next) = scan.end else { bail!("a scan claims to be complete") };
            assert!(!scan.rows.is_empty());
            assert!(next.ends_with(format!("{:01024}", scan.rows.len()).as_bytes()));
        }
        Ok(())
    })
}

#[test]
fn requests_that_wait_for_a_set_share_their_polls() -> Result<()> {
    const OUTAGE: Duration = Duration::from_secs(10);
    run_test(1, ONE_SET, async |workload| {
        let (world, node) = (workload.world, workload.world.nodes[0]);
        let gateway = world.get_endpoint(node).node.gateway.clone();
        let (set, ping_count) = (gateway.cluster.get_local_set(), Arc::new(AtomicUsize::new(0)));
        let counter = ping_count.clone();
        let rule = drop_calls(world, move |sender, call| {
            let is_ping = sender == node && call.method == Ping::METHOD;
            counter.fetch_add(is_ping.into(), Relaxed);
            is_ping
        });
        let outage_end = Instant::now() + OUTAGE;
        let error = StoreError::from_write_quorum(set.id, 1);
        let read = || ready(if Instant::now() < outage_end { Err(error.clone()) } else { Ok(()) });
        let deadlines = create_deadlines(2 * OUTAGE);
        let reads = (0..100).map(|_| gateway.retry_during_outage("a read", deadlines, None, read));
        let end_outage = async {
            sleep_until(outage_end).await;
            world.network.rules.remove_rule(rule);
        };
        join(try_join_all(reads), end_outage).await.0?;
        // One request alone sends 12 pings twice a second.
        assert!((1..1000).contains(&ping_count.load(Relaxed)), "{ping_count:?}");
        assert!(outage_end.elapsed() < Duration::from_secs(2), "{:?}", outage_end.elapsed());
        Ok(())
    })
}
