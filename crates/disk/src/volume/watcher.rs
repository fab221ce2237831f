//! Notices the shards and manifests that another program removes, replaces or writes to.
//!
//! The kernel queues an inotify event before the call that causes it returns, so reading the queue
//! yields every earlier change. A user may have only 128 queues, so all disks of a process share one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use barrow_types::UploadRef;
use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use crate::format::{UPLOADS_DIRECTORY, get_upload_path};

/// With more changed uploads than this, the whole disk counts as changed.
const MAX_CHANGED_UPLOADS: usize = 4096;

static QUEUE: Mutex<EventQueue> =
    Mutex::new(EventQueue { descriptor: None, watches: BTreeMap::new() });

/// What other programs have changed on one disk.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ExternalChanges {
    pub uploads: BTreeSet<UploadRef>,
    /// Whether any other upload may have changed too.
    pub is_incomplete: bool,
}

struct EventQueue {
    descriptor: Option<Arc<OwnedFd>>,
    /// By watch descriptor. The upload is `None` for [`UPLOADS_DIRECTORY`].
    watches: BTreeMap<i32, (Weak<Watcher>, Option<UploadRef>)>,
}

impl EventQueue {
    fn open_descriptor(&mut self) -> Result<Arc<OwnedFd>, Errno> {
        if let Some(descriptor) = &self.descriptor {
            return Ok(descriptor.clone());
        }
        let descriptor = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        Ok(self.descriptor.insert(Arc::new(descriptor)).clone())
    }

    /// Passes the queued events to their watchers. It never waits for a device.
    fn dispatch_events(&mut self) {
        let Some(descriptor) = &self.descriptor else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(descriptor, &mut buffer);
        while let Ok(event) = reader.next() {
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                let watchers = self.watches.values().filter_map(|(watcher, _)| watcher.upgrade());
                watchers.for_each(|watcher| watcher.record_event(None, None));
            } else if event.events().contains(ReadFlags::IGNORED) {
                self.watches.remove(&event.wd());
            } else if !event.events().contains(ReadFlags::UNMOUNT)
                && let Some((watcher, upload)) = self.watches.get(&event.wd())
                && let Some(watcher) = watcher.upgrade()
            {
                watcher.record_event(*upload, event.file_name().and_then(|it| it.to_str().ok()));
            }
        }
    }
}

#[derive(Default)]
struct WatcherState {
    changes: ExternalChanges,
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
        self.add_watch(UPLOADS_DIRECTORY, None, WatchFlags::empty());
    }

    /// Precedes a check of every upload, and returns the argument of [`Self::clear_error`]. It may block.
    pub fn start_pass(self: &Arc<Self>) -> u64 {
        let error_count = self.state.lock().error_count;
        self.add_watch(UPLOADS_DIRECTORY, None, WatchFlags::empty());
        error_count
    }

    /// Follows a check of every upload. Does nothing if a watch has failed since `error_count`.
    pub fn clear_error(&self, error_count: u64) {
        let state = &mut *self.state.lock();
        state.error.take_if(|_| state.error_count == error_count);
    }

    /// The watch ends when the directory is removed. It may block.
    pub fn watch_upload(self: &Arc<Self>, upload: UploadRef) {
        let flags = WatchFlags::DELETE | WatchFlags::MODIFY | WatchFlags::MOVED_TO;
        self.add_watch(&get_upload_path(upload), Some(upload), flags);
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

    /// Runs `operation`, and ignores the events that it causes for the files at `paths`.
    pub fn run_own_change(
        &self,
        paths: &[&str],
        operation: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut names = paths.iter().filter_map(|path| path.rsplit('/').next());
        let Some(name) = names.rfind(|name| is_data_file(name)) else { return operation() };
        self.state.lock().ignored_names.push(name.to_owned());
        let result = operation();
        QUEUE.lock().dispatch_events();
        let ignored_names = &mut self.state.lock().ignored_names;
        if let Some(index) = ignored_names.iter().position(|it| it == name) {
            ignored_names.swap_remove(index);
        }
        result
    }

    fn add_watch(self: &Arc<Self>, path: &str, upload: Option<UploadRef>, flags: WatchFlags) {
        let flags = flags | WatchFlags::MOVED_FROM | WatchFlags::MOVE_SELF;
        // The lookup of `path` can hang, so it must not hold the lock that all disks share.
        let descriptor = QUEUE.lock().open_descriptor();
        match descriptor.and_then(|it| inotify::add_watch(it, self.root.join(path), flags)) {
            Ok(watch) => _ = QUEUE.lock().watches.insert(watch, (Arc::downgrade(self), upload)),
            // The caller's next operation fails too, so no file of the directory counts.
            Err(Errno::NOENT | Errno::IO | Errno::ACCESS) => {}
            Err(error) => {
                let state = &mut *self.state.lock();
                (state.error, state.error_count) = (Some(error), state.error_count + 1);
            }
        }
    }

    /// `name` is `None` if the event concerns the whole directory.
    fn record_event(&self, upload: Option<UploadRef>, name: Option<&str>) {
        let WatcherState { changes, ignored_names, .. } = &mut *self.state.lock();
        let is_ignored = |name| !is_data_file(name) || ignored_names.iter().any(|it| it == name);
        match upload {
            Some(_) if name.is_some_and(is_ignored) => {}
            Some(upload) if changes.uploads.len() < MAX_CHANGED_UPLOADS => {
                changes.uploads.insert(upload);
            }
            _ => changes.is_incomplete = true,
        }
    }
}
