//! `barrow admin refill-lost`: gives a lost version its files back from a copy of its bytes.

use std::ops::Range;

use barrow_gateway::LocatedKey;
use barrow_protocol::StoreError;
use barrow_protocol::messages::{FindOldDisks, OldDisk};
use barrow_set_client::ObjectStream;
use barrow_types::{ObjectData, ObjectInfo};
use tokio::time::Instant;

use super::RetirementError;
use super::files::ObjectFiles;
use super::old_files::OldFiles;
use super::old_set::OldSet;
use super::salvage::STEP_DURATION;
use crate::administration::Administration;

impl Administration {
    /// Stores the parts of `object` that lack shards, for a limited time, and returns the bytes of
    /// those that remain. `read_range` returns a range of the object's bytes. `mounted` are further
    /// old disks, of any sets.
    pub async fn refill_object<F: Future<Output = Result<ObjectStream, StoreError>>>(
        &self,
        key: &LocatedKey,
        object: &ObjectInfo,
        mounted: Vec<OldDisk>,
        read_range: impl Fn(Range<u64>) -> F,
    ) -> Result<Option<u64>, StoreError> {
        let ObjectData::Sharded { manifest, .. } = object.data else { return Ok(None) };
        let (set, upload) = (&key.set, key.get_upload_ref(object.upload_id));
        // After a reset, only old disks have the manifest.
        let mut disks = self.find_retired_data(set).await.disks;
        disks.extend(mounted.into_iter().filter(|disk| disk.set == set.id));
        let old_set = OldSet::new(&self.cluster, disks);
        let old_files = OldFiles::new(&old_set, upload, false);
        let current = set.list_member_files(upload).await;
        match ObjectFiles::read_manifest(&old_files, set, manifest, current).await? {
            Some(files) if files.is_complete(manifest) => Ok(None),
            Some(files) => {
                files.refill_files(Instant::now() + STEP_DURATION.get(), &read_range).await
            }
            None => Err(StoreError::UnreadableRecord {
                reason: "no disk has the manifest of the version; name an old disk of its set with --from".into(),
            }),
        }
    }

    /// Returns the old disks that any node has in `paths`.
    pub async fn find_mounted_disks(
        &self,
        paths: &[String],
    ) -> Result<Vec<OldDisk>, RetirementError> {
        Ok(self.search_paths(paths, FindOldDisks).await?.disks)
    }
}
