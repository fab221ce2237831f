//! Finds the shards of an upload on every drive, whether it is a member, vacated or a spare.

use std::collections::BTreeSet;

use barrow_disk::UploadFile;
use barrow_types::{SET_SIZE, UploadRef};

use super::files::parse_shard_path;
use crate::world::{Drive, DriveSet, World};

/// The shards of the nonempty parts of one upload.
pub struct UploadShards {
    paths: Vec<String>,
}

impl UploadShards {
    /// Every member of `set` must have the shards of `upload`, and no other attempts.
    pub fn from_drives(set: &DriveSet, upload: UploadRef) -> Self {
        let paths = set.drives[0].list_files().into_keys();
        let parts = paths.filter_map(|path| parse_shard_path(upload, &path));
        let parts = parts.filter(|part| part.size > 0);
        let paths = parts.map(|part| UploadFile::Shard(part).get_path(upload));
        Self { paths: paths.collect() }
    }

    /// Returns the fewest different shards of any part that the members of `set` have themselves.
    pub fn count_on_members(&self, set: &DriveSet) -> usize {
        self.count_shards(set.drives.iter().map(|drive| (drive, String::new())).collect())
    }

    /// Like [`Self::count_on_members`], with the vacated drives. A read needs no command for those.
    pub fn count_on_labelled_drives(&self, world: &World) -> usize {
        let labelled = world.drives.values().filter(|drive| drive.has_file("label"));
        self.count_shards(labelled.map(|drive| (drive, String::new())).collect())
    }

    /// Like [`Self::count_on_labelled_drives`], with the copies of drains and the retired generations.
    pub fn count_on_all_drives(&self, world: &World) -> usize {
        let list_roots = |drive| {
            let paths = Drive::list_files(drive).into_keys();
            let roots = paths.filter_map(|path| Some(path.split_once("uploads/")?.0.to_owned()));
            BTreeSet::from_iter(roots).into_iter().map(move |root| (drive, root))
        };
        self.count_shards(world.drives.values().flat_map(list_roots).collect())
    }

    /// All drives of a member have the same bytes at a path, and those of two members differ.
    fn count_shards(&self, roots: Vec<(&Drive, String)>) -> usize {
        let count_part = |path: &String| {
            let files =
                roots.iter().filter_map(|(drive, root)| drive.read_file(&(root.clone() + path)));
            BTreeSet::from_iter(files).len()
        };
        self.paths.iter().map(count_part).min().unwrap_or(SET_SIZE)
    }
}
