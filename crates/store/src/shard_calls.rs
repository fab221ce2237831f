//! Calls that check a disk and the files on it. Whatever damage they find goes to repair.

use std::time::Duration;

use barrow_disk::{DiskError, DiskResult, IoClass};
use barrow_types::{ManifestHash, PartInfo, UploadRef};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::local_disks::LocalDisk;
use crate::routing::{DiskCall, Router};

/// A shard that fails this many reads in a row on a working disk lies on a bad sector.
const READ_ATTEMPT_COUNT: usize = 3;

impl LocalDisk {
    /// Reads a whole shard and returns whether it is intact. If it is not, repair replaces it.
    pub(crate) async fn scrub_shard(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        class: IoClass,
    ) -> DiskResult<bool> {
        for attempt in 1..=READ_ATTEMPT_COUNT {
            match self.verify_shard(upload, part, class).await {
                Ok(true) => return Ok(true),
                Ok(false) => break,
                Err(DiskError::Io(_)) if attempt < READ_ATTEMPT_COUNT => {
                    self.check_device().await?
                }
                Err(DiskError::Io(_)) => self.discard_shard(upload, part).await?,
                Err(error) => return Err(error),
            }
        }
        self.ledger.add_suspect(upload.register);
        Ok(false)
    }
}

/// Asks only for the report that comes with every reply.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

impl DiskCall for Ping {
    const METHOD: &str = "disk.ping";
    const TIMEOUT: Duration = Duration::from_secs(3);
    const ALLOWS_CATCHING_UP: bool = true;
    type Reply = ();

    async fn execute(self, _: &Store, _: &LocalDisk) -> DiskResult<()> {
        Ok(())
    }
}

/// Replies whether the shard is present and intact.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyShard {
    pub upload: UploadRef,
    pub part: PartInfo,
}

impl DiskCall for VerifyShard {
    const METHOD: &str = "shard.verify";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Reply = bool;

    async fn execute(self, _: &Store, disk: &LocalDisk) -> DiskResult<bool> {
        disk.scrub_shard(self.upload, &self.part, IoClass::Repair).await
    }
}

/// Fails unless the manifest is present and intact.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyManifest {
    pub upload: UploadRef,
    pub hash: ManifestHash,
}

impl DiskCall for VerifyManifest {
    const METHOD: &str = "manifest.verify";
    type Reply = ();

    async fn execute(self, _: &Store, disk: &LocalDisk) -> DiskResult<()> {
        let result = disk.read_manifest(self.upload, self.hash).await.map(drop);
        result.inspect_err(|_| disk.ledger.add_suspect(self.upload.register))
    }
}

/// Fails if the disk cannot read its copy of the upload's register.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyRegister {
    pub upload: UploadRef,
}

impl DiskCall for VerifyRegister {
    const METHOD: &str = "register.verify";
    type Reply = ();

    async fn execute(self, _: &Store, disk: &LocalDisk) -> DiskResult<()> {
        disk.get_registers().read_local(self.upload.register).await.map(drop)
    }
}

pub(crate) fn add_routes(router: &mut Router) {
    router.add_disk_call::<VerifyRegister>();
    router.add_disk_call::<Ping>();
    router.add_disk_call::<VerifyShard>();
    router.add_disk_call::<VerifyManifest>();
}
