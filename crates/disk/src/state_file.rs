//! A small record in a file of its own, on a volume that is not one of the cluster's disks.

use std::io::ErrorKind;

use barrow_types::encoding::Versioned;

use crate::files::{ignore_error, read_record_file};
use crate::format::{decode_sealed, encode_sealed};
use crate::{DiskIo, DiskResult, FileSystem, IoClass, OpenMode, Volume};

/// A checksummed file in the root of a volume, which is replaced atomically.
pub struct StateFile {
    io: DiskIo,
    name: String,
}

impl StateFile {
    pub fn new(volume: Volume, name: String) -> Self {
        Self { io: DiskIo::new(volume), name }
    }

    /// Returns `None` if the file does not exist.
    pub async fn read_record<R: Versioned + Send + 'static>(&self) -> DiskResult<Option<R>> {
        let name = self.name.clone();
        let read_file = move |file_system: &dyn FileSystem| {
            let contents = ignore_error(ErrorKind::NotFound, read_record_file(file_system, &name))?;
            Ok(contents.map(|contents| decode_sealed(&contents)).transpose()?)
        };
        self.io.run_job(IoClass::Metadata, read_file).await
    }

    /// Returns once `record` is durable. Concurrent writes would share a temporary file, so the
    /// caller must wait for each to end.
    pub async fn write_record(&self, record: &impl Versioned) -> DiskResult<()> {
        let (name, contents) = (self.name.clone(), encode_sealed(record));
        let write_file = move |file_system: &dyn FileSystem| {
            let temporary_name = format!("{name}.new");
            let file = file_system.open_file(&temporary_name, OpenMode::Create)?;
            file.write_all_at(&contents, 0)?;
            file.sync_data()?;
            file_system.rename_file(&temporary_name, &name)?;
            Ok(file_system.sync_directory("")?)
        };
        self.io.run_job(IoClass::Metadata, write_file).await
    }
}
