//! Calls that check a disk and the files on it. Whatever damage they find goes to repair.

use std::sync::Arc;
use std::time::Duration;

use barrow_disk::registers::ScanStep;
use barrow_disk::{DiskError, DiskResult, FailedRead, IoClass, ObjectFingerprints};
use barrow_erasure::Fingerprint;
use barrow_protocol::messages::{
    CheckWrites, DiscardWrongShard, DiskFormatState, ExpectedBlock, Ping, ReadClock,
    ReadCountedTime, ReadFingerprints, ReadFormatState, RecordDecoding, ReportCorruptShard,
    VerifyManifest, VerifyRegister, VerifyShard,
};
use barrow_protocol::records::ClockRecord;
use barrow_types::{ObjectData, PartInfo, Timestamp, UploadRef, mark_rare_branch};
use bytes::Bytes;
use tokio::time::sleep;

use crate::handler::DiskHandler;
use crate::replica::Replica;

impl DiskHandler<ReadFormatState> for Replica {
    async fn handle_call(self: &Arc<Self>, _: ReadFormatState) -> DiskResult<DiskFormatState> {
        let note_row = |has_rows: &mut bool, _| {
            *has_rows = true;
            ScanStep::Stop
        };
        let has_data = self.disk.get_registers().scan_index(Bytes::new(), false, note_row).await?
            || {
                let (uploads, result) = self.disk.list_uploads(None, 1).await?;
                result.map(|()| !uploads.is_empty())?
            };
        Ok(DiskFormatState { is_blank: self.disk.is_blank(), has_data })
    }
}

impl DiskHandler<DiscardWrongShard> for Replica {
    async fn handle_call(self: &Arc<Self>, call: DiscardWrongShard) -> DiskResult<()> {
        let DiscardWrongShard { upload, part, expected: ExpectedBlock { range, sha256 } } = call;
        let result = self.disk.discard_wrong_shard(upload, &part, range, sha256).await;
        self.report_damage(upload);
        result
    }
}

/// A shard that fails this many reads in a row on a working disk lies on a bad sector.
const READ_ATTEMPT_COUNT: usize = 3;
const CHECK_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Replica {
    /// Checks each file whose read has failed. It runs while the disk is open.
    pub(crate) async fn run_read_checks(self: Arc<Self>) {
        futures::join!(self.store_failed_reads(), self.check_failed_reads());
    }

    async fn check_failed_reads(&self) {
        let worker = self.workers.register_worker("read-checks");
        loop {
            let mut result = Ok(());
            for read in self.disk.wait_for_failed_reads().await {
                result = result.and(worker.track_step(self.check_failed_read(&read)).await);
            }
            if worker.record_run(result).is_none() {
                sleep(CHECK_RETRY_DELAY).await;
            }
        }
    }

    /// Lets the next opening continue the checks. Its failure, as on a full disk, delays none of them.
    async fn store_failed_reads(&self) {
        loop {
            if self.disk.store_failed_reads().await.is_err() {
                sleep(CHECK_RETRY_DELAY).await;
            }
        }
    }

    async fn check_failed_read(&self, read: &FailedRead) -> DiskResult<()> {
        match &read.shard {
            Some(part) => {
                mark_rare_branch!("a shard is checked after a failed read");
                self.scrub_shard(read.upload, part, IoClass::Repair).await?;
            }
            None => {
                self.disk.audit_external_change(read.upload).await?;
                self.report_damage(read.upload);
            }
        }
        self.disk.remove_failed_read(read);
        Ok(())
    }

    /// Has repair check the files of `upload`, whether its version is current or not.
    pub fn report_damage(&self, upload: UploadRef) {
        for register in upload.list_registers() {
            self.repair_listener.schedule_file_check(register);
        }
    }

    /// Reads a whole shard and returns its fingerprint if it is intact. Otherwise repair replaces it.
    pub async fn scrub_shard(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        class: IoClass,
    ) -> DiskResult<Option<Fingerprint>> {
        for attempt in 1..=READ_ATTEMPT_COUNT {
            match self.disk.compute_fingerprint(upload, part, class).await {
                Ok(Some(fingerprint)) => return Ok(Some(fingerprint)),
                Ok(None) => break,
                Err(DiskError::Io(_)) if attempt < READ_ATTEMPT_COUNT => {
                    // Status must know of the error during the retries, which can take seconds.
                    self.disk.add_failed_read(FailedRead { upload, shard: Some(part.clone()) });
                    self.disk.check_device().await?
                }
                Err(DiskError::Io(_)) => self.disk.discard_shard(upload, part).await?,
                Err(error) => return Err(error),
            }
        }
        self.report_damage(upload);
        Ok(None)
    }
}

impl DiskHandler<Ping> for Replica {
    async fn handle_call(self: &Arc<Self>, _: Ping) -> DiskResult<()> {
        Ok(())
    }
}

impl DiskHandler<CheckWrites> for Replica {
    async fn handle_call(self: &Arc<Self>, _: CheckWrites) -> DiskResult<()> {
        self.disk.check_writes()
    }
}

impl DiskHandler<ReadCountedTime> for Replica {
    async fn handle_call(self: &Arc<Self>, _: ReadCountedTime) -> DiskResult<ClockRecord> {
        Ok(self.set.report_counted_time().await)
    }
}

impl DiskHandler<ReadClock> for Replica {
    async fn handle_call(self: &Arc<Self>, _: ReadClock) -> DiskResult<Timestamp> {
        Ok(self.environment.get_timestamp())
    }
}

impl DiskHandler<VerifyShard> for Replica {
    async fn handle_call(self: &Arc<Self>, call: VerifyShard) -> DiskResult<bool> {
        Ok(self.scrub_shard(call.upload, &call.part, IoClass::Repair).await?.is_some())
    }
}

impl DiskHandler<ReportCorruptShard> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReportCorruptShard) -> DiskResult<()> {
        self.disk.add_failed_read(FailedRead { upload: call.upload, shard: Some(call.part) });
        Ok(())
    }
}

impl DiskHandler<RecordDecoding> for Replica {
    async fn handle_call(self: &Arc<Self>, call: RecordDecoding) -> DiskResult<()> {
        self.disk.set_part_undecodable(call.upload, call.part, call.is_undecodable);
        self.disk.store_findings().await
    }
}

impl DiskHandler<ReadFingerprints> for Replica {
    async fn handle_call(
        self: &Arc<Self>,
        call: ReadFingerprints,
    ) -> DiskResult<Option<ObjectFingerprints>> {
        self.disk.read_fingerprints(call.0).await
    }
}

impl DiskHandler<VerifyManifest> for Replica {
    async fn handle_call(self: &Arc<Self>, call: VerifyManifest) -> DiskResult<()> {
        let result = self.disk.scrub_manifest(call.upload, call.hash, IoClass::Repair).await;
        result.inspect_err(|_| self.report_damage(call.upload))
    }
}

impl DiskHandler<VerifyRegister> for Replica {
    async fn handle_call(self: &Arc<Self>, call: VerifyRegister) -> DiskResult<()> {
        for register in call.upload.list_registers() {
            let (held, unflushed) = self.read_local_objects(register).await?;
            let object = held.iter().chain(&unflushed).find(|it| it.upload == call.upload);
            // A cache may have answered, and the database does not tell which pages have the object.
            if object.is_some_and(|it| matches!(it.object.data, ObjectData::Inline(_))) {
                return self.disk.get_registers().verify_file().await;
            }
        }
        Ok(())
    }
}
