//! The files of a disk that has no member.
//!
//! A spare is empty. While it copies or erases files, it has no label but a *spare marker*: an empty
//! file whose name says so. The files beside a marker are the only ones that Barrow deletes without
//! a label, so the shards of a disk that has lost its label are safe at a spare's path.

use barrow_types::{MemberIndex, Role, SetGeneration, SetId};

use crate::disk::opening::{lock_volume, read_root_record, update_label_at_opening};
use crate::files::{create_name_file, list_paths, remove_entry, remove_if_present};
use crate::format::{
    LABEL_FILE, RETIRED_DIRECTORY, SPARE_MARKER_PREFIX, TEMPORARY_DIRECTORY, TOKEN_PREFIX,
    UPLOADS_DIRECTORY, is_root_name,
};
use crate::{Disk, DiskError, DiskIo, DiskResult, FileSystem, IoClass, Label, OpenMode, Space};

const ERASURE_SUFFIX: &str = "erasing";
/// The root's directories that an erasure keeps. `retired/` belongs to `barrow admin erase-retired`.
const KEPT_DIRECTORIES: [&str; 4] =
    [RETIRED_DIRECTORY, TEMPORARY_DIRECTORY, UPLOADS_DIRECTORY, "lost+found"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpareMarker {
    /// The files are copies of this member's shards, from a disk that still has them. The target of a
    /// takeover has this marker too, until it first serves.
    Copy {
        set: SetId,
        member: MemberIndex,
        /// That of the set when the copy began. Cluster version 5 does not store it.
        generation: Option<SetGeneration>,
    },
    Erasure,
}

impl SpareMarker {
    /// Returns whether the files are shards of the member of `role`, in any generation.
    pub fn is_copy_for(self, role: Role) -> bool {
        matches!(self, Self::Copy { set, member, .. } if (set, member) == (role.set, role.member))
    }

    fn to_name(self) -> String {
        match self {
            Self::Copy { set: SetId(set), member, generation } => {
                let suffix = generation.map(|it| format!("-{it}")).unwrap_or_default();
                format!("{SPARE_MARKER_PREFIX}copy-{set}-{member}{suffix}")
            }
            Self::Erasure => format!("{SPARE_MARKER_PREFIX}{ERASURE_SUFFIX}"),
        }
    }

    fn parse_name(name: &str) -> Option<Self> {
        match name.strip_prefix(SPARE_MARKER_PREFIX)? {
            ERASURE_SUFFIX => Some(Self::Erasure),
            suffix => {
                let mut fields = suffix.strip_prefix("copy-")?.splitn(3, '-');
                let set = SetId(fields.next()?.parse().ok()?);
                let member = fields.next()?.parse().ok()?;
                let generation = fields.next().map(|text| u64::from_str_radix(text, 16));
                Some(Self::Copy {
                    set,
                    member,
                    generation: generation.transpose().ok()?.map(SetGeneration),
                })
            }
        }
    }
}

impl DiskIo {
    /// An unfinished erasure takes precedence over the copy that it erases.
    pub async fn read_spare_marker(&self) -> DiskResult<Option<SpareMarker>> {
        let markers = self.run_job(IoClass::Metadata, list_markers).await?;
        Ok(markers.into_iter().max_by_key(|&marker| marker == SpareMarker::Erasure))
    }

    /// Must precede the first copied file.
    pub async fn write_spare_marker(&self, marker: SpareMarker) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, move |file_system| write_marker(file_system, marker)).await
    }

    /// Returns whether any upload has a directory on the volume.
    pub async fn has_uploads(&self) -> DiskResult<bool> {
        self.run_job(IoClass::Metadata, |file_system| {
            for prefix in list_paths(file_system, UPLOADS_DIRECTORY)? {
                if !list_paths(file_system, &prefix)?.is_empty() {
                    return Ok(true);
                }
            }
            Ok(false)
        })
        .await
    }

    pub async fn measure_space(&self) -> DiskResult<Space> {
        self.run_job(IoClass::Metadata, |file_system| Ok(file_system.get_space()?)).await
    }

    /// Fails unless an empty volume stores a small file.
    pub async fn probe_spare(&self) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, |file_system| {
            let _root_lock = lock_volume(file_system)?;
            // An opening removes this file like any token, if a crash leaves it.
            let path = format!("{TOKEN_PREFIX}probe");
            let file = file_system.open_file(&path, OpenMode::Create)?;
            file.write_all_at(path.as_bytes(), 0)?;
            file.sync_data()?;
            Ok(file_system.remove_file(&path)?)
        })
        .await
    }

    /// Durably replaces the label `previous` of a closed disk. Fails if the volume now has another.
    pub async fn replace_label(&self, previous: Label, label: Label) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, move |file_system| {
            let _root_lock = lock_volume(file_system)?;
            require_label(file_system, previous)?;
            update_label_at_opening(file_system, &label)
        })
        .await
    }

    /// Removes `label`, and marks the other files for [`Self::erase_marked_files`]. Fails if the
    /// volume now has another label.
    pub async fn release_disk(&self, label: Label) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, move |file_system| {
            let _root_lock = lock_volume(file_system)?;
            require_label(file_system, label)?;
            write_marker(file_system, SpareMarker::Erasure)?;
            file_system.remove_file(LABEL_FILE)?;
            Ok(file_system.sync_directory("")?)
        })
        .await
    }

    /// Empties a volume that has a spare marker and no label. A repeated call finishes an
    /// interrupted one.
    pub async fn erase_marked_files(&self) -> DiskResult<()> {
        let _root_lock = self.run_job(IoClass::Metadata, lock_volume).await?;
        self.run_erasure_step(|file_system| write_marker(file_system, SpareMarker::Erasure))
            .await?;
        let list_children = async |directory: String| {
            self.run_erasure_step(move |file_system| Ok(list_paths(file_system, &directory)?)).await
        };
        for prefix in list_children(UPLOADS_DIRECTORY.to_owned()).await? {
            for upload in list_children(prefix.clone()).await? {
                self.run_erasure_step(move |file_system| erase_directory(file_system, &upload))
                    .await?;
            }
            self.run_erasure_step(move |file_system| erase_directory(file_system, &prefix)).await?;
        }
        self.run_erasure_step(|file_system| {
            erase_directory(file_system, UPLOADS_DIRECTORY)?;
            let mut names = file_system.list_directory("")?;
            names.retain(|name| is_root_name(name) && !KEPT_DIRECTORIES.contains(&name.as_str()));
            names.retain(|name| SpareMarker::parse_name(name) != Some(SpareMarker::Erasure));
            names.iter().try_for_each(|name| remove_if_present(file_system, name))?;
            file_system.sync_directory("")?;
            remove_spare_markers(file_system)
        })
        .await
    }

    /// Runs `step` unless another volume has been mounted since the previous one.
    async fn run_erasure_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&dyn FileSystem) -> DiskResult<T> + Send + 'static,
    ) -> DiskResult<T> {
        self.run_job(IoClass::Metadata, move |file_system| {
            let has_label = file_system.list_directory("")?.iter().any(|name| name == LABEL_FILE);
            if has_label || list_markers(file_system)?.is_empty() {
                return Err(DiskError::Io("the disk changed while it was being erased".into()));
            }
            step(file_system)
        })
        .await
    }
}

impl Disk {
    /// The first label removes the marker.
    pub async fn write_spare_marker(&self, marker: SpareMarker) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, move |_, file_system| write_marker(file_system, marker))
            .await
    }

    /// Returns whether the disk was the target of a move, and has not served since.
    pub async fn has_spare_marker(&self) -> DiskResult<bool> {
        self.run_job(IoClass::Metadata, |_, file_system| Ok(!list_markers(file_system)?.is_empty()))
            .await
    }
}

fn require_label(file_system: &dyn FileSystem, expected: Label) -> DiskResult<()> {
    match read_root_record(file_system, LABEL_FILE)? == Some(expected) {
        true => Ok(()),
        false => Err(DiskError::Io("another disk has been mounted meanwhile".into())),
    }
}

fn list_markers(file_system: &dyn FileSystem) -> DiskResult<Vec<SpareMarker>> {
    let names = file_system.list_directory("")?;
    Ok(names.iter().filter_map(|name| SpareMarker::parse_name(name)).collect())
}

fn write_marker(file_system: &dyn FileSystem, marker: SpareMarker) -> DiskResult<()> {
    if !list_markers(file_system)?.contains(&marker) {
        create_name_file(file_system, &marker.to_name())?;
    }
    Ok(file_system.sync_directory("")?)
}

/// Must precede the first label of a disk, whose files are no longer expendable then.
pub(crate) fn remove_spare_markers(file_system: &dyn FileSystem) -> DiskResult<()> {
    for marker in list_markers(file_system)? {
        file_system.remove_file(&marker.to_name())?;
        file_system.sync_directory("")?;
    }
    Ok(())
}

/// Removes a directory without subdirectories, or a file.
fn erase_directory(file_system: &dyn FileSystem, path: &str) -> DiskResult<()> {
    for file in list_paths(file_system, path)? {
        remove_if_present(file_system, &file)?;
    }
    Ok(remove_entry(file_system, path)?)
}
