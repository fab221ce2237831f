//! An in-memory tree of files that knows which of its changes have been synced.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

const PAGE_SIZE: usize = 4096;
/// An XOR with these bytes changes no CRC-64/NVME.
pub const CRC_POLYNOMIAL: &[u8] =
    ((0x9a6c_9329_ac4b_c9b5_u128 << 1) | 1).to_le_bytes().split_at(9).0;

/// What a running process sees, and what is certain to survive power loss.
#[derive(Default)]
pub struct Cached<T> {
    pub current: T,
    pub durable: T,
}

impl<T: Clone> Cached<T> {
    fn from_durable(value: T) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { current: value.clone(), durable: value }))
    }

    pub fn sync_changes(&mut self) {
        self.durable = self.current.clone();
    }

    pub fn discard_changes(&mut self) {
        self.current = self.durable.clone();
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DamageKind {
    FlippedBit,
    /// A read that includes the damaged byte fails.
    BadSector,
    Truncation,
    /// A change that keeps the CRC of its block.
    WrongBlock,
    /// A failed fsync has dropped the data.
    LostWrite,
}

#[derive(Clone, Copy, Debug)]
pub struct Damage {
    pub kind: DamageKind,
    pub offset: usize,
    /// When a read of the file last failed, or its disk renamed it.
    pub detection_time: Option<Instant>,
}

/// The bytes of a sparse file. Clones share their pages.
#[derive(Clone, Default)]
pub struct Content {
    pages: BTreeMap<usize, Arc<[u8; PAGE_SIZE]>>,
    pub size: usize,
    pub damage: Option<Damage>,
}

impl Content {
    pub fn read_bytes(&self, mut buffer: &mut [u8], mut offset: usize) -> io::Result<()> {
        if offset + buffer.len() > self.size {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        while !buffer.is_empty() {
            let start = offset % PAGE_SIZE;
            let (chunk, rest) = buffer.split_at_mut(buffer.len().min(PAGE_SIZE - start));
            match self.pages.get(&(offset / PAGE_SIZE)) {
                Some(page) => chunk.copy_from_slice(&page[start..][..chunk.len()]),
                None => chunk.fill(0),
            }
            (buffer, offset) = (rest, offset + chunk.len());
        }
        Ok(())
    }

    pub fn write_bytes(&mut self, mut data: &[u8], mut offset: usize) {
        self.size = self.size.max(offset + data.len());
        while !data.is_empty() {
            let start = offset % PAGE_SIZE;
            let (chunk, rest) = data.split_at(data.len().min(PAGE_SIZE - start));
            let page = self.pages.entry(offset / PAGE_SIZE);
            let page = Arc::make_mut(page.or_insert_with(|| Arc::new([0; PAGE_SIZE])));
            page[start..][..chunk.len()].copy_from_slice(chunk);
            (data, offset) = (rest, offset + chunk.len());
        }
    }

    pub fn contains_bytes(&self, bytes: &[u8]) -> bool {
        let pages: Vec<_> = self.pages.values().map(|page| &page[..]).collect();
        memchr::memmem::find(&pages.concat(), bytes).is_some()
    }

    pub fn is_allocated(&self, offset: usize) -> bool {
        self.pages.contains_key(&(offset / PAGE_SIZE))
    }

    /// `offset` is below the size.
    pub fn add_damage(&mut self, kind: DamageKind, offset: usize) {
        match kind {
            DamageKind::FlippedBit => self.flip_bits(&[1], offset),
            DamageKind::WrongBlock => self.flip_bits(CRC_POLYNOMIAL, offset),
            DamageKind::BadSector => {}
            DamageKind::Truncation => self.set_size(offset),
            DamageKind::LostWrite => _ = self.pages.split_off(&(offset / PAGE_SIZE)),
        }
        self.damage = Some(Damage { kind, offset, detection_time: None });
    }

    fn flip_bits(&mut self, mask: &[u8], offset: usize) {
        let mut bytes = vec![0; mask.len()];
        self.read_bytes(&mut bytes, offset).expect("the mask ends within the file");
        bytes.iter_mut().zip(mask).for_each(|(byte, bits)| *byte ^= bits);
        self.write_bytes(&bytes, offset);
    }

    pub fn set_size(&mut self, size: usize) {
        self.pages.split_off(&size.div_ceil(PAGE_SIZE));
        if let Some(page) = self.pages.get_mut(&(size / PAGE_SIZE)) {
            Arc::make_mut(page)[size % PAGE_SIZE..].fill(0);
        }
        self.size = size;
    }
}

/// What the checks know about one file.
pub struct FileState {
    /// Whether a power loss would keep the file with its full size.
    pub is_durable: bool,
    pub damage: Option<Damage>,
}

pub type FileInode = Arc<Mutex<Cached<Content>>>;
pub type DirectoryInode = Arc<Mutex<Cached<BTreeMap<String, Inode>>>>;

#[derive(Clone)]
pub enum Inode {
    File(FileInode),
    Directory(DirectoryInode),
}

impl Inode {
    pub fn new_directory() -> Self {
        Self::Directory(Arc::default())
    }

    pub fn into_file(self) -> io::Result<FileInode> {
        match self {
            Self::File(file) => Ok(file),
            Self::Directory(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    pub fn into_directory(self) -> io::Result<DirectoryInode> {
        match self {
            Self::Directory(directory) => Ok(directory),
            Self::File(_) => Err(ErrorKind::NotADirectory.into()),
        }
    }

    pub fn resolve_path(&self, path: &str) -> io::Result<Self> {
        path.split_terminator('/').try_fold(self.clone(), |inode, name| {
            let entry = inode.into_directory()?.lock().current.get(name).cloned();
            entry.ok_or(ErrorKind::NotFound.into())
        })
    }

    /// Returns a fully synced copy. `keep_change` decides separately for each page, file size and
    /// directory entry whether its unsynced change is part of the copy.
    pub fn copy_tree(&self, keep_change: &dyn Fn() -> bool) -> Self {
        match self {
            Self::File(file) => {
                let Cached { current, durable } = &*file.lock();
                let pages = mix_maps(&current.pages, &durable.pages, keep_change);
                let mut content = Content { pages, size: 0, damage: current.damage };
                content.set_size(if keep_change() { current.size } else { durable.size });
                Self::File(Cached::from_durable(content))
            }
            Self::Directory(directory) => {
                let Cached { current, durable } = &*directory.lock();
                let mut entries = mix_maps(current, durable, keep_change);
                entries.values_mut().for_each(|inode| *inode = inode.copy_tree(keep_change));
                Self::Directory(Cached::from_durable(entries))
            }
        }
    }

    /// Adds to `files` every file below this inode. Its own `path` survives a power loss if it
    /// `is_durable`.
    pub fn collect_files(
        &self,
        path: String,
        is_durable: bool,
        files: &mut BTreeMap<String, FileState>,
    ) {
        match self {
            Self::File(file) => {
                let Cached { current, durable } = &*file.lock();
                let is_durable = is_durable && current.size == durable.size;
                files.insert(path, FileState { is_durable, damage: current.damage });
            }
            Self::Directory(directory) => {
                let Cached { current, durable } = &*directory.lock();
                for (name, inode) in current {
                    let is_durable = is_durable && durable.contains_key(name);
                    inode.collect_files(join_path(&path, name), is_durable, files);
                }
            }
        }
    }

    /// Adds to `paths` the files that would survive a power loss with their full size.
    pub fn collect_synced_paths(&self, path: &str, paths: &mut BTreeSet<String>) {
        match self {
            Self::File(file) => {
                let Cached { current, durable } = &*file.lock();
                let is_lost = current.damage.is_some_and(|it| it.kind == DamageKind::LostWrite);
                if current.size == durable.size && !is_lost && !paths.contains(path) {
                    paths.insert(path.to_owned());
                }
            }
            Self::Directory(directory) => {
                for (name, inode) in &directory.lock().durable {
                    inode.collect_synced_paths(&join_path(path, name), paths);
                }
            }
        }
    }
}

fn join_path(parent: &str, name: &str) -> String {
    if parent.is_empty() { name.to_owned() } else { [parent, name].join("/") }
}

fn mix_maps<K: Ord + Clone, V: Clone>(
    current: &BTreeMap<K, V>,
    durable: &BTreeMap<K, V>,
    keep_change: &dyn Fn() -> bool,
) -> BTreeMap<K, V> {
    let keys: BTreeSet<&K> = current.keys().chain(durable.keys()).collect();
    let choose_entry = |key: &K| {
        let source = if keep_change() { current } else { durable };
        Some((key.clone(), source.get(key)?.clone()))
    };
    keys.into_iter().filter_map(choose_entry).collect()
}
