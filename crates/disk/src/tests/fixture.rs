use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use barrow_erasure::{PartEncoder, PartIdentity};
use barrow_runtime::Environment;
use barrow_types::*;
use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::*;

pub const UPLOAD: UploadRef =
    UploadRef { register: RegisterId([7; 32]), id: UploadId { number: 1, nonce: 2 } };
const MEMBER: MemberIndex = 3;
pub const PAGE_SIZE: usize = 4096;

/// By path and page index. A read of one fails until it is overwritten.
type BadPages = Arc<Mutex<BTreeSet<(String, usize)>>>;
/// The next resize of a file takes the receiver, and blocks until its sender is dropped.
type ResizeBlocker = Arc<Mutex<Option<mpsc::Receiver<()>>>>;

/// Counts and fails selected operations of a real file system.
pub struct Interceptor {
    inner: Arc<dyn FileSystem>,
    pub directory_sync_count: AtomicUsize,
    pub fails_directory_syncs: AtomicBool,
    /// The next directory fsync takes this, blocks until the sender is dropped, and fails.
    pub directory_sync_blocker: Mutex<Option<mpsc::Receiver<()>>>,
    pub fails_removals: AtomicBool,
    /// Makes the device return zeros, while the page cache still has the data.
    pub has_erased_device: AtomicBool,
    pub bad_pages: BadPages,
    /// Makes the page cache return zeros until it is evicted, while the device has the data.
    pub has_wrong_cache: Arc<AtomicBool>,
    /// Makes the files that are opened for reading and writing refuse writes.
    pub is_read_only: Arc<AtomicBool>,
    pub resize_blocker: ResizeBlocker,
}

impl Interceptor {
    pub fn add_bad_page(&self, path: &str, index: usize) {
        self.bad_pages.lock().insert((path.to_owned(), index));
    }
}

struct DamagedFile {
    inner: Box<dyn File>,
    path: String,
    is_erased: bool,
    bad_pages: BadPages,
    has_wrong_cache: Arc<AtomicBool>,
    is_read_only: Arc<AtomicBool>,
    resize_blocker: ResizeBlocker,
}

impl DamagedFile {
    fn list_pages(&self, offset: u64, length: usize) -> impl Iterator<Item = (String, usize)> {
        let indexes = offset as usize / PAGE_SIZE..(offset as usize + length).div_ceil(PAGE_SIZE);
        indexes.map(|index| (self.path.clone(), index))
    }

    fn check_pages(&self, offset: u64, length: usize) -> io::Result<()> {
        let is_bad = self.list_pages(offset, length).any(|it| self.bad_pages.lock().contains(&it));
        fail_if(&is_bad.into())
    }
}

impl File for DamagedFile {
    fn read_from_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        if self.is_erased {
            return Ok(vec![0; length].into());
        }
        self.check_pages(offset, length)?;
        self.inner.read_from_device(offset, length)
    }
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.check_pages(offset, buffer.len())?;
        if self.has_wrong_cache.load(Ordering::SeqCst) {
            buffer.fill(0);
            return Ok(());
        }
        self.inner.read_exact_at(buffer, offset)
    }
    fn evict_cached_pages(&self) -> io::Result<()> {
        self.has_wrong_cache.store(false, Ordering::SeqCst);
        self.inner.evict_cached_pages()
    }
    fn release_preallocation(&self) -> io::Result<()> {
        self.inner.release_preallocation()
    }
    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        if self.is_read_only.load(Ordering::SeqCst) {
            return Err(rustix::io::Errno::ROFS.into());
        }
        self.list_pages(offset, data.len()).for_each(|it| _ = self.bad_pages.lock().remove(&it));
        self.inner.write_all_at(data, offset)
    }
    fn get_size(&self) -> io::Result<u64> {
        self.inner.get_size()
    }
    fn set_size(&self, size: u64) -> io::Result<()> {
        let blocker = self.resize_blocker.lock().take();
        _ = blocker.map(|receiver| receiver.recv());
        self.inner.set_size(size)
    }
    fn sync_data(&self) -> io::Result<()> {
        self.inner.sync_data()
    }
}

fn fail_if(flag: &AtomicBool) -> io::Result<()> {
    if flag.load(Ordering::SeqCst) { Err(io::Error::other("injected")) } else { Ok(()) }
}

impl FileSystem for Interceptor {
    fn sync_directory(&self, path: &str) -> io::Result<()> {
        self.directory_sync_count.fetch_add(1, Ordering::SeqCst);
        let blocker = self.directory_sync_blocker.lock().take();
        blocker.map_or(Ok(()), |receiver| receiver.recv().map_err(io::Error::other))?;
        fail_if(&self.fails_directory_syncs)?;
        self.inner.sync_directory(path)
    }
    fn link_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.inner.link_file(source, destination)
    }
    fn remove_file(&self, path: &str) -> io::Result<()> {
        fail_if(&self.fails_removals)?;
        self.bad_pages.lock().retain(|(bad_path, _)| bad_path != path);
        self.inner.remove_file(path)
    }
    fn open_file(&self, path: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let file = self.inner.open_file(path, mode)?;
        if mode == OpenMode::Create {
            return Ok(file);
        }
        Ok(Box::new(DamagedFile {
            inner: file,
            path: path.to_owned(),
            is_erased: self.has_erased_device.load(Ordering::SeqCst),
            bad_pages: self.bad_pages.clone(),
            has_wrong_cache: self.has_wrong_cache.clone(),
            is_read_only: self.is_read_only.clone(),
            resize_blocker: self.resize_blocker.clone(),
        }))
    }
    fn get_file_size(&self, path: &str) -> io::Result<u64> {
        self.inner.get_file_size(path)
    }
    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.bad_pages.lock().retain(|(bad_path, _)| bad_path != destination);
        self.inner.rename_file(source, destination)
    }
    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.inner.create_directory(path)
    }
    fn list_directory(&self, path: &str) -> io::Result<Vec<String>> {
        self.inner.list_directory(path)
    }
    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.inner.remove_directory(path)
    }
    fn get_space(&self) -> io::Result<Space> {
        self.inner.get_space()
    }
    fn is_mount_point(&self) -> io::Result<bool> {
        self.inner.is_mount_point()
    }
    fn lock_root(&self) -> io::Result<RootLock> {
        self.inner.lock_root()
    }
}

pub struct Fixture {
    pub root: TempDir,
    pub interceptor: Arc<Interceptor>,
    pub io: DiskIo,
    pub disk: Disk,
}

pub fn create_label() -> Label {
    let disk = DiskId { node: NodeId(0), index: 0 };
    Label {
        generation: Default::default(),
        retirements: Default::default(),
        disk,
        member: MEMBER,
        incarnation: Incarnation(5),
        cluster_map: "map".into(),
        cluster_version: version::ClusterVersion::OLDEST,
        optional: Default::default(),
    }
}

pub async fn try_open_disk(io: &DiskIo) -> DiskResult<Disk> {
    let contents = io.inspect_volume().await?;
    Disk::open(io.clone(), Environment::from_system(), create_label(), &contents, |_| None).await
}

pub async fn open_disk(io: &DiskIo) -> Disk {
    try_open_disk(io).await.unwrap()
}

/// Returns a part of [`UPLOAD`] and the fixture's shard of it.
pub fn encode_part(number: PartNumber, counter: u32, size: u64) -> (PartInfo, Bytes) {
    let version = PartVersion { counter, attempt_id: size };
    let mut body = vec![0; size as usize];
    fastrand::Rng::with_seed(size).fill(&mut body);
    let mut encoder = PartEncoder::new(PartIdentity::new(UPLOAD.id, number, version));
    encoder.push_chunk(body.into());
    let shard = encoder.finish()[version.get_shard_index(MEMBER)].concat();
    (
        PartInfo {
            number,
            version,
            size,
            md5: [9; 16],
            checksum: None,
            modified: Timestamp(1),
            optional: Default::default(),
        },
        shard.into(),
    )
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let polling = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_mins(1), polling)
        .await
        .expect("the condition stayed false");
}

impl Disk {
    /// Returns whether the shard is present and intact.
    pub async fn verify_shard(
        &self,
        upload: UploadRef,
        part: &PartInfo,
        class: IoClass,
    ) -> DiskResult<bool> {
        Ok(self.compute_fingerprint(upload, part, class).await?.is_some())
    }
}

impl Fixture {
    /// Creates a disk that serves.
    pub async fn new() -> Self {
        Self::with_budget(&NodeBudget::new(1, 4 << 30)).await
    }

    pub async fn with_budget(budget: &NodeBudget) -> Self {
        let root = TempDir::new().unwrap();
        let volume = Volume::from_directory(root.path());
        let interceptor = Arc::new(Interceptor {
            inner: volume.file_system,
            directory_sync_count: AtomicUsize::default(),
            fails_directory_syncs: AtomicBool::default(),
            directory_sync_blocker: Mutex::default(),
            fails_removals: AtomicBool::default(),
            has_erased_device: AtomicBool::default(),
            bad_pages: BadPages::default(),
            has_wrong_cache: Arc::default(),
            is_read_only: Arc::default(),
            resize_blocker: Arc::default(),
        });
        let io = DiskIo::new(
            Volume::new(interceptor.clone(), volume.executor)
                .with_budget(budget)
                .with_fault_injection(),
        );
        let disk = open_disk(&io).await;
        disk.format_blank_disk().await.unwrap();
        let mut fixture = Self { root, interceptor, io, disk };
        fixture.reopen_disk().await;
        fixture
    }

    pub async fn reopen_disk(&mut self) {
        self.disk.close().await;
        self.disk = open_disk(&self.io).await;
        self.disk.get_registers().start_voting().await.unwrap();
    }

    pub fn create_writer(&self, part: &PartInfo) -> DiskResult<ShardWriter> {
        self.disk.create_shard(
            UPLOAD,
            part.number,
            part.version,
            None,
            IoClass::Client,
            crate::ShardPurpose::NewData,
        )
    }

    pub async fn stage_shard(&self, part: &PartInfo, shard: &Bytes) -> DiskResult<StagedShard> {
        let mut writer = self.create_writer(part)?;
        writer.append(shard.clone()).await?;
        writer.stage(part.clone()).await
    }

    pub async fn commit_part(
        &self,
        number: PartNumber,
        counter: u32,
        size: u64,
    ) -> DiskResult<PartInfo> {
        let (part, shard) = encode_part(number, counter, size);
        self.stage_shard(&part, &shard).await?.commit().await?;
        Ok(part)
    }

    pub async fn get_inventory(&self) -> Inventory {
        self.disk.get_inventory(UPLOAD).await.unwrap()
    }

    pub fn get_shard_path(&self, part: &PartInfo) -> PathBuf {
        self.root.path().join(UploadFile::Shard(part.clone()).get_path(UPLOAD))
    }

    pub fn count_temporary_files(&self) -> usize {
        std::fs::read_dir(self.root.path().join("tmp")).unwrap().count()
    }

    pub fn set_faults(&self, faults: Faults) {
        self.io.change_faults(&FaultChange::Set(faults)).unwrap();
    }
}
