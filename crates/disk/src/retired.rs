//! The files that a disk keeps of retired generations of its set.
//!
//! Each subdirectory of `retired/` has the layout of a disk. Only salvage reads it, and only
//! [`DiskIo::erase_retired_directory`] changes it.
//!
//! A retirement moves several files, and an opening between two moves would replace the moved ones and
//! discard the register log. The retirement therefore first creates a token, and a disk with that token
//! is opened only after [`DiskIo::finish_retirement`].

use std::io::{self, ErrorKind};

use barrow_buffer::ALIGNMENT;
use barrow_types::{Incarnation, SetGeneration};

use crate::disk::opening::{ORPHAN_SUFFIX, lock_volume, read_root_record};
use crate::files::{
    create_if_missing, create_name_file, ignore_error, list_paths, remove_entry, remove_if_present,
};
use crate::format::{
    ACTIVITY_FILE, CHECKED_FILE, DAMAGE_FILE, DATABASE_PATH, FINDINGS_FILE, LABEL_FILE, Label,
    RETIRED_DIRECTORY, RETIREMENT_TOKEN_PREFIX, SCRUB_FILE, ShardFooter, TOKEN_PREFIX,
    UPLOADS_DIRECTORY, encode_sealed,
};
use crate::{DiskIo, DiskResult, FileSystem, IoClass, OpenMode};

/// A disk can have objects of several sets, if a salvage has moved their keys.
const FOOTER_SAMPLE_COUNT: usize = 16;

impl DiskIo {
    /// Moves the label, registers and uploads of a closed disk to `retired/`, which leaves the disk
    /// blank. `label` describes them if the disk has no intact one. A repeated call finishes an interrupted one.
    pub async fn retire_contents(&self, label: Label) -> DiskResult<()> {
        self.run_job(IoClass::Metadata, move |file_system| {
            let _root_lock = lock_volume(file_system)?;
            if find_unfinished_directory(file_system)?.is_none() {
                begin_retirement(file_system, &label)?;
            }
            finish_retirement(file_system, label).map(drop)
        })
        .await
    }

    /// Finishes an interrupted [`Self::retire_contents`] of a closed disk, and returns whether there was
    /// one. If the disk has no intact label, `label` supplies the fields that the token lacks.
    pub async fn finish_retirement(&self, label: Label) -> DiskResult<bool> {
        self.run_job(IoClass::Metadata, move |file_system| {
            let _root_lock = lock_volume(file_system)?;
            finish_retirement(file_system, label)
        })
        .await
    }

    /// Returns the label in `directory`, which is `""` for the root, if it has an intact one.
    pub async fn read_label(&self, directory: &str) -> DiskResult<Option<Label>> {
        let path = format!("{directory}/{LABEL_FILE}").trim_start_matches('/').to_owned();
        self.run_job(IoClass::Metadata, move |file_system| read_root_record(file_system, &path))
            .await
    }

    /// Returns the footers of a few intact shards in `directory`, which is `""` for the root.
    pub async fn sample_shard_footers(&self, directory: &str) -> DiskResult<Vec<ShardFooter>> {
        let uploads = format!("{directory}/{UPLOADS_DIRECTORY}").trim_start_matches('/').to_owned();
        self.run_job(IoClass::Metadata, move |file_system| {
            let prefixes = list_names(file_system, &uploads)?.into_iter();
            let footers =
                prefixes.filter_map(|it| find_footer(file_system, &format!("{uploads}/{it}")));
            Ok(footers.take(FOOTER_SAMPLE_COUNT).collect())
        })
        .await
    }

    /// Returns the paths of the subdirectories of `retired/`.
    pub async fn list_retired_directories(&self) -> DiskResult<Vec<String>> {
        self.list_paths(RETIRED_DIRECTORY.into()).await
    }

    /// Deletes a `directory` of [`Self::list_retired_directories`], in jobs that yield to clients.
    /// The label is deleted last, so that an interrupted call can be repeated.
    pub async fn erase_retired_directory(&self, directory: String) -> DiskResult<()> {
        let uploads = format!("{directory}/{UPLOADS_DIRECTORY}");
        for prefix in self.list_paths(uploads.clone()).await? {
            for upload in self.list_paths(prefix.clone()).await? {
                self.erase_directory(upload).await?;
            }
            self.erase_directory(prefix).await?;
        }
        self.erase_directory(uploads).await?;
        self.erase_directory(directory).await
    }

    async fn list_paths(&self, directory: String) -> DiskResult<Vec<String>> {
        self.run_job(IoClass::Metadata, move |file_system| {
            let mut paths = list_paths(file_system, &directory)?;
            paths.sort_unstable();
            Ok(paths)
        })
        .await
    }

    /// `directory` must have no subdirectory. It may be a file, such as that of an interrupted probe.
    async fn erase_directory(&self, directory: String) -> DiskResult<()> {
        let mut paths = self.list_paths(directory.clone()).await?;
        paths.sort_by_key(|path| path.ends_with(LABEL_FILE));
        for path in paths {
            self.run_job(IoClass::Repair, move |it| Ok(remove_if_present(it, &path)?)).await?;
        }
        self.run_job(IoClass::Repair, move |file_system| Ok(remove_entry(file_system, &directory)?))
            .await
    }
}

/// Returns the sorted entries of `directory`, or none if it does not exist.
fn list_names(file_system: &dyn FileSystem, directory: &str) -> io::Result<Vec<String>> {
    let mut names = ignore_error(ErrorKind::NotFound, file_system.list_directory(directory))?
        .unwrap_or_default();
    names.sort_unstable();
    Ok(names)
}

/// Returns the first intact footer in the upload directories of `prefix`. It skips every error.
fn find_footer(file_system: &dyn FileSystem, prefix: &str) -> Option<ShardFooter> {
    let list_paths = |directory: &str| {
        let names = list_names(file_system, directory).unwrap_or_default();
        Vec::from_iter(names.iter().map(|name| format!("{directory}/{name}")))
    };
    let paths = list_paths(prefix).into_iter().flat_map(|upload| list_paths(&upload));
    paths.filter(|path| path.ends_with(".shard")).find_map(|path| {
        let file = file_system.open_file(&path, OpenMode::Read).ok()?;
        let offset = file.get_size().ok()?.checked_sub(ALIGNMENT as u64)?;
        let mut file_tail = vec![0; ALIGNMENT];
        file.read_exact_at(&mut file_tail, offset).ok()?;
        ShardFooter::from_file_tail(&file_tail).ok()
    })
}

fn has_intact_label(file_system: &dyn FileSystem, path: &str) -> DiskResult<bool> {
    Ok(read_root_record::<Label>(file_system, path)?.is_some())
}

/// Returns the entries of the root that a retirement moves, except the label.
fn list_data_names(file_system: &dyn FileSystem) -> io::Result<Vec<String>> {
    let mut names = list_names(file_system, "")?;
    names.retain(|name| name.starts_with(DATABASE_PATH) || name == UPLOADS_DIRECTORY);
    Ok(names)
}

fn format_retirement_token(directory: &str) -> String {
    format!("{RETIREMENT_TOKEN_PREFIX}{}", &directory[RETIRED_DIRECTORY.len() + 1..])
}

/// Returns the target directory that the retirement token names.
fn find_unfinished_directory(file_system: &dyn FileSystem) -> io::Result<Option<String>> {
    let names = list_names(file_system, "")?;
    let name = names.iter().find_map(|name| name.strip_prefix(RETIREMENT_TOKEN_PREFIX));
    Ok(name.map(|name| format!("{RETIRED_DIRECTORY}/{name}")))
}

/// Creates the target directory and the retirement token, unless the disk has nothing to retire.
fn begin_retirement(file_system: &dyn FileSystem, label: &Label) -> DiskResult<()> {
    let has_label = has_intact_label(file_system, LABEL_FILE)?;
    let names = list_names(file_system, "")?;
    // Without its token, a job of the closed opening writes no further record.
    let tokens = names.iter().map(String::as_str).filter(|name| name.starts_with(TOKEN_PREFIX));
    for name in tokens.chain([ACTIVITY_FILE, CHECKED_FILE, DAMAGE_FILE, FINDINGS_FILE, SCRUB_FILE])
    {
        remove_if_present(file_system, name)?;
    }
    let has_orphan = names.contains(&format!("{DATABASE_PATH}{ORPHAN_SUFFIX}"));
    if !has_label
        && !has_orphan
        && list_names(file_system, UPLOADS_DIRECTORY)?.iter().all(|it| it.len() != 2)
    {
        return Ok(());
    }
    let directory = create_target_directory(file_system, label, &list_data_names(file_system)?)?;
    Ok(create_name_file(file_system, &format_retirement_token(&directory))?)
}

/// Returns false if the disk has no retirement token.
fn finish_retirement(file_system: &dyn FileSystem, label: Label) -> DiskResult<bool> {
    let Some(directory) = find_unfinished_directory(file_system)? else { return Ok(false) };
    let Some((generation, incarnation)) = parse_retired_directory(&directory) else {
        return Ok(false);
    };
    let label = &Label { generation, incarnation, ..label };
    // This also makes the token durable before any move.
    create_retired_directory(file_system, &directory)?;
    let moved_names = list_names(file_system, &directory)?;
    let (duplicates, names): (Vec<_>, Vec<_>) =
        list_data_names(file_system)?.into_iter().partition(|name| moved_names.contains(name));
    move_entries(file_system, &names, &directory)?;
    // A power failure can leave an entry in both directories of its rename.
    if !duplicates.is_empty() {
        let other_directory = create_target_directory(file_system, label, &duplicates)?;
        move_entries(file_system, &duplicates, &other_directory)?;
    }
    // An earlier release refuses the disk only for as long as it has its label.
    let label_path = format!("{directory}/{LABEL_FILE}");
    if has_intact_label(file_system, LABEL_FILE)? {
        file_system.rename_file(LABEL_FILE, &label_path)?;
    } else if !has_intact_label(file_system, &label_path)? {
        let temporary_path = format!("{label_path}.new");
        let file = file_system.open_file(&temporary_path, OpenMode::Create)?;
        file.write_all_at(&encode_sealed(label), 0)?;
        file.sync_data()?;
        file_system.rename_file(&temporary_path, &label_path)?;
    }
    sync_with_root(file_system, &directory)?;
    file_system.remove_file(&format_retirement_token(&directory))?;
    file_system.sync_directory("")?;
    Ok(true)
}

/// Durably moves the entries `names` of the root to `directory`.
fn move_entries(file_system: &dyn FileSystem, names: &[String], directory: &str) -> io::Result<()> {
    for name in names {
        file_system.rename_file(name, &format!("{directory}/{name}"))?;
    }
    sync_with_root(file_system, directory)
}

fn sync_with_root(file_system: &dyn FileSystem, directory: &str) -> io::Result<()> {
    file_system.sync_directory(directory)?;
    file_system.sync_directory("")
}

/// Returns the fields of the label that a path of [`DiskIo::list_retired_directories`] repeats.
pub fn parse_retired_directory(path: &str) -> Option<(SetGeneration, Incarnation)> {
    let (generation, incarnation) =
        path.split_once('/')?.1.trim_end_matches('+').split_once('-')?;
    let parse_hex = |text| u64::from_str_radix(text, 16).ok();
    Some((SetGeneration(parse_hex(generation)?), Incarnation(parse_hex(incarnation)?)))
}

/// Returns the first directory of the disk with `label` in which a move of `names` replaces nothing.
fn create_target_directory(
    file_system: &dyn FileSystem,
    label: &Label,
    names: &[String],
) -> io::Result<String> {
    let mut directory =
        format!("{RETIRED_DIRECTORY}/{}-{:016x}", label.generation, label.incarnation.0);
    let is_conflict = |name: &String| name == LABEL_FILE || names.contains(name);
    while list_names(file_system, &directory)?.iter().any(is_conflict) {
        directory.push('+');
    }
    create_retired_directory(file_system, &directory).map(|()| directory)
}

fn create_retired_directory(file_system: &dyn FileSystem, directory: &str) -> io::Result<()> {
    create_if_missing(file_system, RETIRED_DIRECTORY)?;
    create_if_missing(file_system, directory)?;
    sync_with_root(file_system, RETIRED_DIRECTORY)
}
