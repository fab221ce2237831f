//! What the disk has.

use std::io::ErrorKind;

use barrow_types::{PartNumber, UploadRef};

use crate::files::ignore_error;
use crate::format::{UPLOADS_DIRECTORY, get_prefix_path, parse_upload_name};
use crate::{Disk, DiskResult, Inventory, IoClass};

impl Disk {
    /// Returns the entries of one part number. It needs no I/O while the upload is active.
    pub async fn get_part_inventory(
        &self,
        upload: UploadRef,
        number: PartNumber,
    ) -> DiskResult<Inventory> {
        self.check_serving()?;
        let directory = self.0.uploads.get_directory(upload);
        loop {
            if let Some(inventory) = directory.get_cached_part(number) {
                return Ok(inventory);
            }
            self.access_directory(upload, move |access| {
                match access.directory.get_cached_part(number) {
                    Some(_) => Ok(()),
                    None => access.load_files().map(drop),
                }
            })
            .await?;
        }
    }

    /// Reads the upload's directory, so that a file that has disappeared is not reported.
    pub async fn get_inventory(&self, upload: UploadRef) -> DiskResult<Inventory> {
        self.check_serving()?;
        self.get_inventory_for_catch_up(upload).await
    }

    /// Like [`Self::get_inventory`], but also answers while the disk catches up.
    pub async fn get_inventory_for_catch_up(&self, upload: UploadRef) -> DiskResult<Inventory> {
        self.access_directory(upload, |access| {
            access.load_files()?;
            Ok(access.directory.state.lock().inventory.clone())
        })
        .await
    }

    /// Lists the upload's files for background work. It needs no fsync, and so proves no durability.
    pub async fn get_unsynced_inventory(&self, upload: UploadRef) -> DiskResult<Inventory> {
        Ok(self.find_files(upload).await?.into_iter().collect())
    }

    /// Returns the uploads that have a directory, in ascending order after `after`. The result has at
    /// least `min_count` unless no more follow, and ends with a prefix, so that no page lists one again.
    /// It skips the directories in `uploads/` that cannot be listed, and also returns their error.
    pub async fn list_uploads(
        &self,
        after: Option<UploadRef>,
        min_count: usize,
    ) -> DiskResult<(Vec<UploadRef>, DiskResult<()>)> {
        self.run_job(IoClass::Metadata, move |_, file_system| {
            let names = file_system.list_directory(UPLOADS_DIRECTORY)?;
            let mut prefixes: Vec<u8> =
                names.iter().filter_map(|name| u8::from_str_radix(name, 16).ok()).collect();
            prefixes.retain(|&prefix| after.is_none_or(|after| prefix >= after.register.0[0]));
            prefixes.sort_unstable();
            let (mut uploads, mut result) = (Vec::new(), Ok(()));
            for prefix in prefixes {
                let listing = file_system.list_directory(&get_prefix_path(prefix));
                let listing = ignore_error(ErrorKind::NotFound, listing);
                let Ok(Some(names)) = listing.map_err(|error| result = Err(error.into())) else {
                    continue;
                };
                let parsed = names.iter().filter_map(|name| parse_upload_name(name));
                uploads.extend(parsed.filter(|&upload| Some(upload) > after));
                if uploads.len() >= min_count {
                    break;
                }
            }
            uploads.sort_unstable();
            Ok((uploads, result))
        })
        .await
    }
}
