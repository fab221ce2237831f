//! A restart with more open uploads than one reply can list.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use barrow_protocol::envelope::DiskCall;
use barrow_protocol::messages::{ReadInventoryForCatchUp, ScanOpenUploads};
use barrow_types::{ObjectKey, UploadRef};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{LIFECYCLE_DAY, ONE_SET, drop_calls, run_test_with_parameters};
use crate::world::Parameters;

#[test]
fn catch_up_lists_the_open_uploads_in_pages() -> Result<()> {
    let shrink_pages = |parameters: &mut Parameters| parameters.limit_mask = u64::MAX;
    run_test_with_parameters(1, ONE_SET, shrink_pages, async |workload| {
        let (world, mut uploads) = (workload.world, BTreeSet::new());
        let gateway = world.get_endpoint(world.nodes[0]).node.gateway.clone();
        for key in (0..20).map(|index| ObjectKey::new("masters", index.to_string())) {
            let creation = gateway.create_upload(
                &key,
                Default::default(),
                None,
                "client",
                crate::client::create_deadlines(Default::default()),
                None,
            );
            uploads.insert(UploadRef::new(&key, creation.await?));
        }
        let progress = Arc::new(Mutex::new((BTreeSet::new(), uploads)));
        let recorded = progress.clone();
        drop_calls(world, move |_, call| {
            let (page_starts, uncopied_uploads) = &mut *recorded.lock();
            if call.method == ScanOpenUploads::METHOD {
                page_starts.insert(call.decode_message::<ScanOpenUploads>().unwrap().0);
            } else if call.method == ReadInventoryForCatchUp::METHOD {
                let message: ReadInventoryForCatchUp = call.decode_message().unwrap();
                uncopied_uploads.remove(&message.upload);
            }
            false
        });
        world.nodes.iter().for_each(|&node| world.restart_node(node));
        sleep(LIFECYCLE_DAY).await;
        workload.put_version(false).await?;
        let (page_starts, uncopied_uploads) = &*progress.lock();
        assert!(page_starts.len() > 2 && uncopied_uploads.is_empty(), "{page_starts:?}");
        Ok(())
    })
}
