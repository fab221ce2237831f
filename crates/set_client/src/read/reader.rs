//! Reads the windows of a byte range in order, with bounded read-ahead across parts.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use barrow_disk::IoClass;
use barrow_protocol::StoreError;
use barrow_types::{Manifest, MemberSet, UploadRef};
use bytes::Bytes;
use futures::future::RemoteHandle;
use tokio::time::Instant;

use super::fetch::FetchRequest;
use super::window::Window;
use crate::client::SetClient;
use crate::resources::read_budget::{Headroom, Reservation};

/// One reader starts no further window once this many bytes are in flight.
const READ_AHEAD_BYTES: usize = 16 << 20;
/// A reader fetches no more than its consumer takes in this time, so a slow one needs little memory.
const READ_AHEAD_TIME: Duration = Duration::from_secs(2);
/// Bounds the streams of one reader when the parts are small.
const MAX_WINDOWS_IN_FLIGHT: usize = 8;
/// Before the response starts, a failure is a 503 that every client retries.
const FIRST_RETRY_TIMEOUT: Duration = Duration::from_millis(500);
/// Later a failure truncates the body, which some clients never retry. This covers a node restart.
const LATER_RETRY_TIMEOUT: Duration = Duration::from_secs(20);

pub struct ObjectReader {
    set: SetClient,
    holders: MemberSet,
    next_window: Option<Window>,
    later_windows: Box<dyn Iterator<Item = Window> + Send>,
    in_flight: VecDeque<WindowTask>,
    /// Up to [`READ_AHEAD_BYTES`], depending on the consumer's speed.
    allowed_bytes: usize,
    /// When the consumer got the previous window, and its size.
    last_delivery: Option<(Instant, usize)>,
    retry_timeout: Duration,
    lease_task: Option<RemoteHandle<()>>,
}

struct WindowTask {
    chunks: RemoteHandle<Result<Vec<Bytes>, StoreError>>,
    reservation: Reservation,
}

/// A slice keeps its whole shard alive, so the window counts until its last chunk is dropped.
struct ReservedChunk {
    chunk: Bytes,
    _reservation: Arc<Reservation>,
}

impl AsRef<[u8]> for ReservedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.chunk
    }
}

impl ObjectReader {
    pub fn new(
        set: SetClient,
        upload: UploadRef,
        holders: MemberSet,
        manifest: Arc<Manifest>,
        range: Range<u64>,
    ) -> Self {
        let mut windows = list_windows(upload, manifest, range);
        let mut reader = Self {
            set,
            holders,
            next_window: windows.next(),
            later_windows: windows,
            allowed_bytes: READ_AHEAD_BYTES,
            last_delivery: None,
            in_flight: VecDeque::new(),
            retry_timeout: FIRST_RETRY_TIMEOUT,
            lease_task: None,
        };
        reader.start_windows(true);
        // The grace period of deletion protects a read whose windows have all started.
        if reader.next_window.is_some() {
            reader.lease_task = Some(reader.set.hold_lease(upload));
        }
        reader
    }

    /// Returns the bytes of the next window, or `None` after the last.
    pub(crate) async fn read_window(&mut self) -> Result<Option<Vec<Bytes>>, StoreError> {
        if let Some((time, size)) = self.last_delivery {
            self.allowed_bytes = adapt_allowance(self.allowed_bytes, size, time.elapsed());
        }
        self.start_windows(true);
        let Some(WindowTask { chunks, reservation }) = self.in_flight.pop_front() else {
            return Ok(None);
        };
        let chunks = chunks.await?;
        self.start_windows(false);
        self.last_delivery = Some((Instant::now(), reservation.byte_count));
        let reservation = Arc::new(reservation);
        let attach_reservation =
            |chunk| Bytes::from_owner(ReservedChunk { chunk, _reservation: reservation.clone() });
        Ok(Some(chunks.into_iter().map(attach_reservation).collect()))
    }

    /// A window that the consumer waits for shrinks to fit the node's budget, down to one stripe,
    /// so that idle consumers cannot stop the others. Read-ahead takes whole windows or none.
    fn start_windows(&mut self, is_consumer_waiting: bool) {
        while self.in_flight.len() < MAX_WINDOWS_IN_FLIGHT
            && let Some(mut window) = self.next_window.clone()
        {
            let bytes_in_flight: usize =
                self.in_flight.iter().map(|task| task.reservation.byte_count).sum();
            let mut remainder = None;
            let choose_size = |Headroom { demand_bytes, read_ahead_bytes }| {
                if is_consumer_waiting && self.in_flight.is_empty() {
                    remainder = window.split_off(self.allowed_bytes.min(demand_bytes));
                    return Some(window.get_memory_size());
                }
                let max_size = self.allowed_bytes.min(read_ahead_bytes);
                Some(window.get_memory_size())
                    .filter(|&size| size <= max_size && bytes_in_flight < self.allowed_bytes)
            };
            let budget = &self.set.resources.read_budget;
            let Some(reservation) = budget.reserve_bytes(self.set.id, choose_size) else { return };
            self.next_window = remainder.or_else(|| self.later_windows.next());
            let chunks = self.spawn_fetch(window);
            self.in_flight.push_back(WindowTask { chunks, reservation });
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

/// Returns the allowance after the consumer took `duration` for `size` bytes. It grows gradually,
/// because a socket's buffer takes bursts even from a slow consumer.
fn adapt_allowance(allowed_bytes: usize, size: usize, duration: Duration) -> usize {
    let consumable_bytes = (size as f64 * READ_AHEAD_TIME.div_duration_f64(duration)) as usize;
    consumable_bytes.min(2 * allowed_bytes.max(size)).min(READ_AHEAD_BYTES)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allowance_falls_at_once_and_grows_by_doubling() {
        assert_eq!(adapt_allowance(16 << 20, 8 << 20, Duration::from_secs(32)), 512 << 10);
        assert_eq!(adapt_allowance(0, 512 << 10, Duration::ZERO), 1 << 20);
        assert_eq!(adapt_allowance(12 << 20, 8 << 20, Duration::ZERO), READ_AHEAD_BYTES);
    }
}
