//! Reads the disks' directories directly, as `docs/design/disk-format.md` describes them.

use std::collections::BTreeMap;
use std::fs::{self, DirEntry};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use barrow_testkit::{Cluster, Disk};
use barrow_types::{ObjectKey, RegisterId};

use super::recorder::Recorder;
use crate::READ_QUORUM;
use crate::history::{Body, Files, Nodes, Request};

/// A PutObject of up to this size has no files.
const MAX_INLINE_SIZE: u64 = 12 << 10;

#[derive(Clone)]
pub struct DiskReader {
    disks: Arc<[Disk]>,
    recorder: Arc<Recorder>,
}

pub struct ShardFile {
    pub path: PathBuf,
    pub attempt_id: u64,
    md5: String,
}

impl ShardFile {
    pub fn from_entry(entry: &DirEntry) -> Option<Self> {
        let name = entry.file_name().into_string().ok()?;
        let fields: Vec<_> = name.strip_suffix(".shard")?.split(['-', '+']).collect();
        let attempt_id = u64::from_str_radix(fields.get(2)?, 16).ok()?;
        Some(Self { path: entry.path(), attempt_id, md5: fields.get(5)?.to_string() })
    }

    fn is_shard_of(&self, part: &Body) -> bool {
        let min_length = part.size.div_ceil(READ_QUORUM as u64);
        self.md5 == part.md5 && self.path.metadata().is_ok_and(|file| file.len() > min_length)
    }
}

impl DiskReader {
    pub fn new(cluster: &Cluster, recorder: Arc<Recorder>) -> Self {
        Self { disks: cluster.list_disks().into_iter().cloned().collect(), recorder }
    }

    /// Returns the node and the files of each upload directory that `key` has on any disk.
    pub fn list_directories(
        &self,
        key: &ObjectKey,
        upload_id: Option<&str>,
    ) -> Vec<(usize, Vec<DirEntry>)> {
        let register = hex::encode(RegisterId::for_key(key).0);
        let prefix = format!("{register}-{}", upload_id.unwrap_or_default());
        let mut directories = Vec::new();
        for disk in &*self.disks {
            for entry in list_entries(&disk.path.join("uploads").join(&register[..2])) {
                if entry.file_name().to_string_lossy().starts_with(&prefix) {
                    directories.push((disk.node_index, list_entries(&entry.path())));
                }
            }
        }
        directories
    }

    /// Returns `None` if `request` stores no files.
    pub async fn find_files(&self, key: &ObjectKey, request: &Request) -> Option<Files> {
        self.find_upload_files(key, request, request.get_upload_id()).await
    }

    /// Like [`Self::find_files`], but only in the directories of `upload_id`, if there is one.
    pub async fn find_upload_files(
        &self,
        key: &ObjectKey,
        request: &Request,
        upload_id: Option<&str>,
    ) -> Option<Files> {
        let is_inline =
            matches!(request, Request::Put { body, .. } if body.size <= MAX_INLINE_SIZE);
        if is_inline || request.get_parts().is_empty() {
            return None;
        }
        let (reader, key, request) = (self.clone(), key.clone(), request.clone());
        let upload_id = upload_id.map(String::from);
        let scan = tokio::task::spawn_blocking(move || {
            reader.scan_disks(&key, &request, upload_id.as_deref())
        });
        Some(scan.await.expect("the scan does not panic"))
    }

    fn scan_disks(&self, key: &ObjectKey, request: &Request, upload_id: Option<&str>) -> Files {
        let parts = request.get_parts();
        let mut attempt_holders = vec![BTreeMap::<u64, Nodes>::new(); parts.len()];
        let mut manifest_holders = BTreeMap::<_, Nodes>::new();
        for (node, entries) in self.list_directories(key, upload_id) {
            let shards: Vec<_> = entries.iter().filter_map(ShardFile::from_entry).collect();
            let has_part = |part| shards.iter().any(|shard| shard.is_shard_of(part));
            for (part, holders) in parts.iter().zip(&mut attempt_holders) {
                for shard in shards.iter().filter(|shard| shard.is_shard_of(part)) {
                    holders.entry(shard.attempt_id).or_default().insert(node);
                }
            }
            if parts.iter().all(has_part) {
                let names = entries.iter().map(DirEntry::file_name);
                for name in names.filter(|name| name.to_string_lossy().ends_with(".manifest")) {
                    manifest_holders.entry(name).or_default().insert(node);
                }
            }
        }
        let object_holders =
            manifest_holders.into_values().max_by_key(Nodes::len).unwrap_or_default();
        // The store does not combine shards of different attempts, even with equal bodies.
        let part_holders = attempt_holders
            .into_iter()
            .map(|holders| holders.into_values().max_by_key(Nodes::len).unwrap_or_default())
            .collect();
        Files { end: self.recorder.get_time(), part_holders, object_holders }
    }
}

/// A directory that does not exist, or vanishes meanwhile, is empty.
fn list_entries(directory: &Path) -> Vec<DirEntry> {
    fs::read_dir(directory).into_iter().flatten().flatten().collect()
}
