//! Reads the windows of a byte range in order, with bounded read-ahead across parts.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use barrow_disk_types::IoClass;
use barrow_protocol::StoreError;
use barrow_types::{Manifest, MemberSet, UploadRef};
use bytes::Bytes;
use futures::future::{BoxFuture, RemoteHandle};
use tokio::time::Instant;

use super::PartCheck;
use super::fetch::FetchRequest;
use super::part_hasher::{PartHasher, find_crc};
use super::window::{MAX_WINDOW_BYTES, STANDARD_WINDOW_BYTES, Window};
use crate::client::SetClient;
use crate::resources::read_budget::{Headroom, Reservation};

/// A reader starts no further window once this many bytes are in flight, at first and on disks that
/// do not seek.
const READ_AHEAD_BYTES: usize = 2 * STANDARD_WINDOW_BYTES;
/// The same for a fast consumer of disks that seek.
const MAX_READ_AHEAD_BYTES: usize = 2 * MAX_WINDOW_BYTES;
/// Read-ahead is halved after a window that took longer, so that no read times out on a slow set.
const MAX_WINDOW_LATENCY: Duration = Duration::from_secs(8);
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
    /// What has not been requested of the current part.
    remainder: Option<Window>,
    later_parts: Box<dyn Iterator<Item = Window> + Send>,
    in_flight: VecDeque<WindowTask>,
    /// Up to [`MAX_READ_AHEAD_BYTES`], depending on the consumer's speed.
    allowed_bytes: usize,
    /// What the disks justify as `allowed_bytes`.
    limit_bytes: usize,
    /// When the consumer got the previous window, and its size.
    last_delivery: Option<(Instant, usize)>,
    retry_timeout: Duration,
    lease_task: Option<RemoteHandle<()>>,
    check: PartCheck,
    class: IoClass,
    /// Covers the current part from its start, if that part is being checked.
    hasher: Option<PartHasher>,
    uses_cross_checksums: Arc<AtomicBool>,
}

struct WindowTask {
    window: Window,
    /// Whether the window starts a part that `check` selects.
    starts_check: bool,
    chunks: BoxFuture<'static, Result<Vec<Bytes>, StoreError>>,
    reservation: Reservation,
    started_at: Instant,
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
        check: PartCheck,
        class: IoClass,
    ) -> Self {
        let mut parts = list_part_ranges(upload, manifest, range);
        let mut reader = Self {
            set,
            holders,
            remainder: parts.next(),
            later_parts: parts,
            allowed_bytes: READ_AHEAD_BYTES,
            limit_bytes: READ_AHEAD_BYTES,
            last_delivery: None,
            in_flight: VecDeque::new(),
            retry_timeout: FIRST_RETRY_TIMEOUT,
            lease_task: None,
            check,
            class,
            hasher: None,
            uses_cross_checksums: Arc::new(AtomicBool::new(true)),
        };
        reader.start_windows(true);
        // A read whose windows have all started usually ends early in the grace period of deletion.
        reader.lease_task = Some(match reader.remainder {
            Some(_) => reader.set.hold_lease(upload),
            None => reader.set.hold_deferred_lease(upload),
        });
        reader
    }

    /// Returns the bytes of the next window, or `None` after the last.
    pub(crate) async fn read_window(&mut self) -> Result<Option<Vec<Bytes>>, StoreError> {
        if let Some((time, size)) = self.last_delivery {
            self.allowed_bytes =
                adapt_allowance(self.allowed_bytes, size, time.elapsed(), self.limit_bytes);
        }
        self.start_windows(true);
        let Some(WindowTask { window, starts_check, chunks, reservation, started_at }) =
            self.in_flight.pop_front()
        else {
            return Ok(None);
        };
        let chunks = chunks.await?;
        if starts_check {
            self.hasher = Some(PartHasher::new(&self.set.environment, &window.part));
        }
        self.check_part_digest(&window, &chunks).await?;
        self.limit_bytes = if !self.set.has_seeking_disks() {
            READ_AHEAD_BYTES
        } else if started_at.elapsed() > MAX_WINDOW_LATENCY {
            (self.allowed_bytes / 2).max(READ_AHEAD_BYTES)
        } else {
            MAX_READ_AHEAD_BYTES
        };
        self.start_windows(false);
        self.last_delivery = Some((Instant::now(), reservation.byte_count));
        let reservation = Arc::new(reservation);
        let attach_reservation =
            |chunk| Bytes::from_owner(ReservedChunk { chunk, _reservation: reservation.clone() });
        Ok(Some(chunks.into_iter().map(attach_reservation).collect()))
    }

    async fn check_part_digest(
        &mut self,
        window: &Window,
        chunks: &[Bytes],
    ) -> Result<(), StoreError> {
        let Some(mut hasher) = self.hasher.take() else { return Ok(()) };
        hasher.append_chunks(chunks.to_vec()).await;
        if window.range.end < window.part.size {
            self.hasher = Some(hasher);
        } else if !hasher.matches_part(&window.part).await {
            return Err(self.set.report_undecodable_part(window.upload, &window.part).await);
        }
        Ok(())
    }

    /// Returns whether read-ahead waits until the consumer's speed is known. A fast consumer then gets
    /// the rest of a large part as one window, whereas each small one costs every disk a seek or two.
    fn defers_read_ahead(&self, remainder: &Window) -> bool {
        self.last_delivery.is_none()
            && remainder.get_memory_size() > READ_AHEAD_BYTES
            && self.set.has_seeking_disks()
    }

    fn start_windows(&mut self, is_consumer_waiting: bool) {
        while self.in_flight.len() < MAX_WINDOWS_IN_FLIGHT
            && let Some(mut window) = self.remainder.clone()
        {
            let bytes_in_flight =
                self.in_flight.iter().map(|task| task.reservation.byte_count).sum();
            let is_demand = is_consumer_waiting && self.in_flight.is_empty();
            if !is_demand && self.defers_read_ahead(&window) {
                return;
            }
            let is_whole_part = window.is_whole_part();
            let mut remainder = None;
            let (is_client, resources) = (self.class == IoClass::Client, &self.set.resources);
            let choose_size = |headroom| {
                let size = match is_client {
                    true => choose_window_size(
                        self.allowed_bytes,
                        bytes_in_flight,
                        is_demand,
                        headroom,
                    )?,
                    false => is_demand.then(|| self.choose_copy_window_size())?,
                };
                remainder = window.split_off(size);
                Some(window.get_memory_size())
            };
            let budget = if is_client { &resources.read_budget } else { &resources.copy_memory };
            let Some(reservation) = budget.reserve_bytes(self.set.id, choose_size) else { return };
            let needs_check = match find_crc(&window.part) {
                // The fetch of a single window compares the CRC itself.
                Some(_) => remainder.is_some(),
                None => self.check == PartCheck::All,
            };
            self.remainder = remainder.or_else(|| self.later_parts.next());
            let chunks = self.spawn_fetch(window.clone());
            self.in_flight.push_back(WindowTask {
                window,
                starts_check: is_whole_part && needs_check,
                chunks,
                reservation,
                started_at: Instant::now(),
            });
        }
    }

    /// A copy has many parts in flight, so it needs no read-ahead within one.
    fn choose_copy_window_size(&self) -> usize {
        if self.set.has_seeking_disks() { MAX_WINDOW_BYTES } else { STANDARD_WINDOW_BYTES }
    }

    fn spawn_fetch(
        &mut self,
        window: Window,
    ) -> BoxFuture<'static, Result<Vec<Bytes>, StoreError>> {
        let request = FetchRequest {
            window,
            sources: MemberSet::ALL,
            holders: self.holders,
            class: self.class,
            retry_timeout: std::mem::replace(&mut self.retry_timeout, LATER_RETRY_TIMEOUT),
        };
        let (set, uses_cross_checksums) = (self.set.clone(), self.uses_cross_checksums.clone());
        self.set.environment.spawn_with_output(async move {
            set.fetch_correct_data(request, &uses_cross_checksums).await
        })
    }
}

/// Returns the size of the next window, or `None` if it must wait.
///
/// A window that the consumer waits for (`is_demand`) shrinks to fit the node's budget, so that idle
/// consumers cannot stop the others. Read-ahead takes at least a standard window, or none.
fn choose_window_size(
    allowed_bytes: usize,
    bytes_in_flight: usize,
    is_demand: bool,
    headroom: Headroom,
) -> Option<usize> {
    let large_size = (allowed_bytes / 2).min(headroom.large_window_bytes);
    if large_size > STANDARD_WINDOW_BYTES {
        // Powers of two divide a part without a short last window.
        return (bytes_in_flight < allowed_bytes).then_some(1 << large_size.ilog2());
    }
    let size = allowed_bytes.min(STANDARD_WINDOW_BYTES);
    if is_demand {
        return Some(size.min(headroom.demand_bytes));
    }
    let has_free_buffer = size.min(headroom.read_ahead_bytes) == STANDARD_WINDOW_BYTES;
    (has_free_buffer && bytes_in_flight < allowed_bytes.min(READ_AHEAD_BYTES)).then_some(size)
}

/// Returns the allowance after the consumer took `duration` for `size` bytes. It grows gradually while
/// a window could fit in a socket's buffer, which takes bursts even from a slow consumer.
fn adapt_allowance(allowed_bytes: usize, size: usize, duration: Duration, limit: usize) -> usize {
    let consumable_bytes = (size as f64 * READ_AHEAD_TIME.div_duration_f64(duration)) as usize;
    let max_bytes = if size < STANDARD_WINDOW_BYTES { 2 * allowed_bytes.max(size) } else { limit };
    consumable_bytes.min(max_bytes).min(limit)
}

/// Returns the overlap of `range` with each part, as one window of any size.
fn list_part_ranges(
    upload: UploadRef,
    manifest: Arc<Manifest>,
    range: Range<u64>,
) -> Box<dyn Iterator<Item = Window> + Send> {
    let parts = (0..manifest.parts.len()).scan(0, move |next_offset, index| {
        let part = &manifest.parts[index];
        let offset = std::mem::replace(next_offset, *next_offset + part.size);
        let range =
            range.start.saturating_sub(offset)..range.end.checked_sub(offset)?.min(part.size);
        Some((!range.is_empty()).then(|| Window { upload, part: part.clone(), range }))
    });
    Box::new(parts.flatten())
}

#[cfg(test)]
mod tests {
    use barrow_types::SetId;

    use super::*;
    use crate::resources::read_budget::ReadBudget;

    const MIB: usize = 1 << 20;

    #[test]
    fn the_allowance_falls_at_once_and_grows_by_doubling_up_to_a_standard_window() {
        let adapt = |allowed_bytes, size, duration| {
            adapt_allowance(allowed_bytes, size, duration, READ_AHEAD_BYTES)
        };
        assert_eq!(adapt(16 << 20, 8 << 20, Duration::from_secs(32)), 512 << 10);
        assert_eq!(adapt(0, 512 << 10, Duration::ZERO), 1 << 20);
        assert_eq!(adapt(12 << 20, 8 << 20, Duration::ZERO), READ_AHEAD_BYTES);
        let duration = Duration::from_millis(250);
        assert_eq!(adapt_allowance(16 << 20, 8 << 20, duration, MAX_READ_AHEAD_BYTES), 64 << 20);
    }

    #[test]
    fn large_windows_leave_room_for_the_read_ahead_and_demands_of_other_readers() {
        let (budget, mut reservations) = (ReadBudget::default(), Vec::new());
        let mut reserve_window = |allowed_bytes, bytes_in_flight, is_demand| {
            let reservation = budget.reserve_bytes(SetId(0), |headroom| {
                choose_window_size(allowed_bytes, bytes_in_flight, is_demand, headroom)
            });
            let size = reservation.as_ref().map_or(0, |reservation| reservation.byte_count);
            reservations.push(reservation);
            size / MIB
        };
        assert_eq!(reserve_window(MAX_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES, false), 0);
        let sizes = [(); 14].map(|()| reserve_window(MAX_READ_AHEAD_BYTES, 0, false));
        assert_eq!(sizes, [64, 64, 64, 16, 8, 8, 8, 8, 8, 8, 8, 8, 8, 8]);
        assert_eq!(reserve_window(MAX_READ_AHEAD_BYTES, 0, false), 0);
        assert_eq!(reserve_window(MAX_READ_AHEAD_BYTES, 0, true), 8);
        assert_eq!(reserve_window(MIB, 0, true), 1);
    }
}
