//! Reads the windows of a byte range in order, with bounded read-ahead across parts.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::IoClass;
use barrow_protocol::StoreError;
use barrow_types::{Manifest, MemberSet, READ_QUORUM, UploadRef};
use bytes::Bytes;
use futures::future::RemoteHandle;
use tokio::sync::OwnedSemaphorePermit;

use super::fetch::FetchRequest;
use super::window::Window;
use crate::client::SetClient;

/// One reader starts no further window once this many bytes are in flight.
const READ_AHEAD_BYTES: usize = 16 << 20;
/// Bounds the streams of one reader when the parts are small.
const MAX_WINDOWS_IN_FLIGHT: usize = 8;
/// Before the response starts, a failure is a 503 that every client retries.
const FIRST_RETRY_TIMEOUT: Duration = Duration::from_millis(500);
/// Later a failure truncates the body, which some clients never retry. This covers a node restart.
const LATER_RETRY_TIMEOUT: Duration = Duration::from_secs(20);

pub struct ObjectReader {
    set: SetClient,
    holders: MemberSet,
    unstarted: Peekable<Box<dyn Iterator<Item = Window> + Send>>,
    in_flight: VecDeque<WindowTask>,
    retry_timeout: Duration,
    lease_task: Option<RemoteHandle<()>>,
}

struct WindowTask {
    chunks: RemoteHandle<Result<Vec<Bytes>, StoreError>>,
    size: usize,
    _read_ahead_permit: Option<OwnedSemaphorePermit>,
}

impl ObjectReader {
    pub fn new(
        set: SetClient,
        upload: UploadRef,
        holders: MemberSet,
        manifest: Arc<Manifest>,
        range: Range<u64>,
    ) -> Self {
        let mut reader = Self {
            set,
            holders,
            unstarted: list_windows(upload, manifest, range).peekable(),
            in_flight: VecDeque::new(),
            retry_timeout: FIRST_RETRY_TIMEOUT,
            lease_task: None,
        };
        reader.start_windows(1);
        // The grace period of deletion protects a read whose windows have all started.
        if reader.unstarted.peek().is_some() {
            reader.lease_task = Some(reader.set.hold_lease(upload));
        }
        reader
    }

    /// Returns the bytes of the next window, or `None` after the last.
    pub(crate) async fn read_window(&mut self) -> Result<Option<Vec<Bytes>>, StoreError> {
        self.start_windows(1);
        let Some(task) = self.in_flight.pop_front() else { return Ok(None) };
        let chunks = task.chunks.await?;
        self.start_windows(0);
        Ok(Some(chunks))
    }

    /// The first `guaranteed_count` windows in flight need no share of the node's read-ahead
    /// budget, so that idle consumers cannot stop the others.
    fn start_windows(&mut self, guaranteed_count: usize) {
        while self.in_flight.len() < MAX_WINDOWS_IN_FLIGHT
            && self.in_flight.iter().map(|task| task.size).sum::<usize>() < READ_AHEAD_BYTES
            && let Some(window) = self.unstarted.peek().cloned()
        {
            let size = READ_QUORUM * window.get_shard_length();
            let budget = self.set.resources.read_ahead_bytes.clone();
            let permit = budget.try_acquire_many_owned(size as u32).ok();
            if permit.is_none() && self.in_flight.len() >= guaranteed_count {
                return;
            }
            self.unstarted.next();
            let chunks = self.spawn_fetch(window);
            self.in_flight.push_back(WindowTask { chunks, size, _read_ahead_permit: permit });
        }
    }

    fn spawn_fetch(&mut self, window: Window) -> RemoteHandle<Result<Vec<Bytes>, StoreError>> {
        let request = FetchRequest {
            required: window.get_data_members(),
            window,
            sources: MemberSet::ALL,
            holders: self.holders,
            class: IoClass::Client,
            retry_timeout: std::mem::replace(&mut self.retry_timeout, LATER_RETRY_TIMEOUT),
        };
        let set = self.set.clone();
        self.set.environment.spawn_scoped(async move {
            Ok(request.window.extract_data(&set.fetch_window(&request).await?))
        })
    }
}

fn list_windows(
    upload: UploadRef,
    manifest: Arc<Manifest>,
    range: Range<u64>,
) -> Box<dyn Iterator<Item = Window> + Send> {
    let parts = (0..manifest.parts.len()).scan(0, move |next_offset, index| {
        let part = &manifest.parts[index];
        let offset = std::mem::replace(next_offset, *next_offset + part.size);
        let overlap =
            range.start.saturating_sub(offset)..range.end.checked_sub(offset)?.min(part.size);
        Some((!overlap.is_empty()).then(|| Window::split_range(upload, part.clone(), overlap)))
    });
    Box::new(parts.flatten().flatten())
}
