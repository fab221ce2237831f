//! Notices the shards and manifests that another program removes, replaces or writes to.
//!
//! The kernel queues an inotify event before the call that causes it returns, so reading the queue
//! yields every earlier change. A user may have only 128 queues, so all disks of a process share one.
//!
//! Only a privileged process can watch a whole file system, so each upload's directory needs a watch,
//! which pins its inode. Once the kernel refuses another, the process gives up the watches of all small
//! objects. It then still notices the removal of their directories, and inventory passes find the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use barrow_types::UploadRef;
use parking_lot::{Mutex, MutexGuard};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use crate::format::{UPLOADS_DIRECTORY, get_prefix_path, get_upload_path, parse_upload_name};

/// With more changed uploads than this, the whole disk counts as changed.
const MAX_CHANGED_UPLOADS: usize = 4096;
/// Each removal of a watch queues an event, and by default the kernel's queue holds 16,384.
const REMOVAL_BATCH_SIZE: usize = 1024;
/// How often a refused watch is tried again while this process or another one frees some.
const RETRY_COUNT: usize = 50;
const RETRY_DELAY: Duration = Duration::from_millis(20);

static QUEUE: Mutex<EventQueue> =
    Mutex::new(EventQueue { descriptor: None, watches: BTreeMap::new(), is_releasing: false });

/// The directory of a watch.
#[derive(Clone, Copy)]
enum Target {
    /// [`UPLOADS_DIRECTORY`].
    Root,
    /// One of the up to 256 directories in it.
    Prefix,
    /// A master, or an upload that is not known to be a small object.
    Upload(UploadRef),
    SmallObject(UploadRef),
}

/// What other programs have changed on one disk.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ExternalChanges {
    pub uploads: BTreeSet<UploadRef>,
    /// Whether any other upload may have changed too.
    pub is_incomplete: bool,
}

struct EventQueue {
    descriptor: Option<Arc<OwnedFd>>,
    /// By watch descriptor.
    watches: BTreeMap<i32, (Weak<Watcher>, Target)>,
    /// Whether a thread is removing the watches of small objects.
    is_releasing: bool,
}

impl EventQueue {
    fn open_descriptor(&mut self) -> Result<Arc<OwnedFd>, Errno> {
        if let Some(descriptor) = &self.descriptor {
            return Ok(descriptor.clone());
        }
        let descriptor = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        Ok(self.descriptor.insert(Arc::new(descriptor)).clone())
    }

    /// Its entry in `watches` stays until the events before this have been dispatched.
    fn remove_watch(&self, watch: i32) {
        if let Some(descriptor) = &self.descriptor {
            // It fails if the directory has just been removed, which has ended the watch too.
            let _ = inotify::remove_watch(descriptor, watch);
        }
    }

    /// Passes the queued events to their watchers. It never waits for a device.
    fn dispatch_events(&mut self) {
        let Some(descriptor) = &self.descriptor else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(descriptor, &mut buffer);
        while let Ok(event) = reader.next() {
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                let watchers = self.watches.values().filter_map(|(watcher, _)| watcher.upgrade());
                watchers.for_each(|watcher| watcher.record_event(Target::Root, None));
            } else if event.events().contains(ReadFlags::IGNORED) {
                if let Some((watcher, Target::Upload(upload))) = self.watches.remove(&event.wd())
                    && let Some(watcher) = watcher.upgrade()
                {
                    let watches = &mut watcher.state.lock().upload_watches;
                    watches.extract_if(upload..=upload, |_, watch| *watch == event.wd()).next();
                }
            } else if !event.events().contains(ReadFlags::UNMOUNT)
                && let Some((watcher, target)) = self.watches.get(&event.wd())
                && let Some(watcher) = watcher.upgrade()
            {
                watcher.record_event(*target, event.file_name().and_then(|it| it.to_str().ok()));
            }
        }
    }
}

/// Starts to remove the watches of all small objects. Millions take seconds, so it uses a thread.
fn release_small_objects() {
    if std::mem::replace(&mut QUEUE.lock().is_releasing, true) {
        return;
    }
    let release = || {
        let mut next_watch = Some(0);
        while let Some(first_watch) = next_watch {
            let mut queue = QUEUE.lock();
            let mut watches = queue.watches.range(first_watch..);
            for (&watch, (watcher, target)) in watches.by_ref().take(REMOVAL_BATCH_SIZE) {
                if matches!(target, Target::SmallObject(_)) {
                    watcher.upgrade().inspect(|it| it.state.lock().skips_small_objects = true);
                    queue.remove_watch(watch);
                }
            }
            next_watch = watches.next().map(|(&watch, _)| watch);
            queue.dispatch_events();
            queue.is_releasing = next_watch.is_some();
            MutexGuard::unlock_fair(queue);
        }
    };
    if thread::Builder::new().name("unwatch".into()).spawn(release).is_err() {
        release();
    }
}

#[derive(Default)]
struct WatcherState {
    changes: ExternalChanges,
    /// The watch descriptor of each [`Target::Upload`].
    upload_watches: BTreeMap<UploadRef, i32>,
    skips_small_objects: bool,
    /// The uploads that have no watch because their directory could not be read, with that error.
    unreadable_uploads: BTreeMap<UploadRef, Errno>,
    /// The names of the files that this process is renaming or removing.
    ignored_names: Vec<String>,
    error: Option<Errno>,
    /// How many watches the kernel has refused.
    error_count: u64,
}

/// Watches the directories of one volume.
pub(crate) struct Watcher {
    root: PathBuf,
    state: Mutex<WatcherState>,
}

fn is_data_file(name: &str) -> bool {
    name.ends_with(".shard") || name.ends_with(".manifest")
}

impl Watcher {
    pub fn new(root: PathBuf) -> Self {
        Self { root, state: Mutex::default() }
    }

    /// Forgets the earlier changes and errors, because every upload is about to be checked. It may block.
    pub fn restart_watching(self: &Arc<Self>) {
        self.take_changes();
        self.state.lock().error = None;
        self.state.lock().skips_small_objects = false;
        self.start_pass();
    }

    /// Precedes a check of every upload, and returns the argument of [`Self::clear_error`]. It may block.
    pub fn start_pass(self: &Arc<Self>) -> u64 {
        let error_count = self.state.lock().error_count;
        self.add_watch(UPLOADS_DIRECTORY, Target::Root);
        error_count
    }

    /// Follows a check of every upload. Does nothing if a watch has failed since `error_count`.
    pub fn clear_error(&self, error_count: u64) {
        let state = &mut *self.state.lock();
        state.error.take_if(|_| state.error_count == error_count);
    }

    /// The watch ends when the directory is removed. It may block.
    pub fn watch_upload(self: &Arc<Self>, upload: UploadRef) {
        self.add_watch(&get_prefix_path(upload.register.0[0]), Target::Prefix);
        self.add_watch(&get_upload_path(upload), Target::Upload(upload));
    }

    /// Like [`Self::watch_upload`] until the kernel's limit is reached. From then on, it ends the watch.
    pub fn watch_small_object(self: &Arc<Self>, upload: UploadRef) {
        self.add_watch(&get_prefix_path(upload.register.0[0]), Target::Prefix);
        if !self.skips_small_objects() {
            self.add_watch(&get_upload_path(upload), Target::SmallObject(upload));
        }
        let watch = self.state.lock().upload_watches.remove(&upload);
        if let Some(watch) = watch.filter(|_| self.skips_small_objects()) {
            let mut queue = QUEUE.lock();
            queue.remove_watch(watch);
            queue.dispatch_events();
        }
    }

    /// Watches `upload` if its directory was unreadable before, and fails if it still is. Its files
    /// must not count then. It may block.
    pub fn restore_watch(self: &Arc<Self>, upload: UploadRef) -> io::Result<()> {
        let find_error = || self.state.lock().unreadable_uploads.get(&upload).copied();
        if find_error().is_some() {
            self.watch_upload(upload);
        }
        find_error().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Returns whether some small objects have no watch.
    pub fn skips_small_objects(&self) -> bool {
        self.state.lock().skips_small_objects
    }

    pub fn take_changes(&self) -> ExternalChanges {
        QUEUE.lock().dispatch_events();
        std::mem::take(&mut self.state.lock().changes)
    }

    /// Says why a directory is not watched.
    pub fn describe_error(&self) -> Option<String> {
        Some(match self.state.lock().error? {
            Errno::NOSPC => "the limit fs.inotify.max_user_watches is reached".to_owned(),
            Errno::MFILE => "the limit fs.inotify.max_user_instances is reached".to_owned(),
            error => format!("inotify fails: {error}"),
        })
    }

    /// Runs `operation`, and ignores the events that it causes for the files or directories at `paths`.
    pub fn run_own_change(
        &self,
        paths: &[&str],
        operation: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut names = paths.iter().filter_map(|path| path.rsplit('/').next());
        let Some(name) =
            names.rfind(|name| is_data_file(name) || parse_upload_name(name).is_some())
        else {
            return operation();
        };
        self.state.lock().ignored_names.push(name.to_owned());
        let result = operation();
        QUEUE.lock().dispatch_events();
        let ignored_names = &mut self.state.lock().ignored_names;
        if let Some(index) = ignored_names.iter().position(|it| it == name) {
            ignored_names.swap_remove(index);
        }
        result
    }

    fn add_watch(self: &Arc<Self>, path: &str, target: Target) {
        let mut result = self.try_add_watch(path, target);
        if result == Err(Errno::NOSPC) {
            if !std::mem::replace(&mut self.state.lock().skips_small_objects, true) {
                release_small_objects();
            }
            if matches!(target, Target::SmallObject(_)) {
                return;
            }
            // A disk that has an error already must not delay each of its uploads.
            let retry_count = if self.state.lock().error.is_none() { RETRY_COUNT } else { 0 };
            for _ in 0..retry_count {
                release_small_objects();
                thread::sleep(RETRY_DELAY);
                result = self.try_add_watch(path, target);
                if result != Err(Errno::NOSPC) {
                    break;
                }
            }
        }
        let state = &mut *self.state.lock();
        if let Target::Upload(upload) | Target::SmallObject(upload) = target {
            match result {
                Err(error @ (Errno::IO | Errno::ACCESS)) => {
                    state.unreadable_uploads.insert(upload, error)
                }
                _ => state.unreadable_uploads.remove(&upload),
            };
        }
        match result {
            Ok(()) | Err(Errno::NOENT | Errno::IO | Errno::ACCESS) => {}
            Err(error) => (state.error, state.error_count) = (Some(error), state.error_count + 1),
        }
    }

    fn try_add_watch(self: &Arc<Self>, path: &str, target: Target) -> Result<(), Errno> {
        let changes = WatchFlags::DELETE | WatchFlags::MOVED_TO;
        let flags = match target {
            Target::Root => WatchFlags::empty(),
            Target::Prefix => changes,
            Target::Upload(_) | Target::SmallObject(_) => changes | WatchFlags::MODIFY,
        };
        // With MASK_ADD, repeating a watch never clears its events, not even briefly.
        let flags = flags | WatchFlags::MOVED_FROM | WatchFlags::MOVE_SELF | WatchFlags::MASK_ADD;
        // The lookup of `path` can hang, so it must not hold the lock that all disks share.
        let descriptor = QUEUE.lock().open_descriptor()?;
        let watch = inotify::add_watch(descriptor, self.root.join(path), flags)?;
        let mut queue = QUEUE.lock();
        queue.watches.insert(watch, (Arc::downgrade(self), target));
        if let Target::Upload(upload) = target {
            self.state.lock().upload_watches.insert(upload, watch);
        }
        Ok(())
    }

    /// `name` is `None` if the event concerns the whole directory.
    fn record_event(&self, target: Target, name: Option<&str>) {
        let WatcherState { changes, ignored_names, .. } = &mut *self.state.lock();
        if ignored_names.iter().any(|ignored| Some(ignored.as_str()) == name) {
            return;
        }
        let upload = match (target, name) {
            (Target::Root, _) | (Target::Prefix, None) => return changes.is_incomplete = true,
            (Target::Prefix, Some(name)) => parse_upload_name(name),
            (Target::Upload(upload) | Target::SmallObject(upload), _) => {
                name.is_none_or(is_data_file).then_some(upload)
            }
        };
        if changes.uploads.len() < MAX_CHANGED_UPLOADS {
            changes.uploads.extend(upload);
        } else {
            changes.is_incomplete |= upload.is_some();
        }
    }
}
