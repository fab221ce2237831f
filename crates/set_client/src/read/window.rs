//! The unit of reading: a run of stripes of one part.

use std::array;
use std::ops::Range;

use barrow_erasure::{
    PartIdentity, PartLayout, STORED_BLOCK_SIZE, STRIPE_SIZE, get_verifying_shard, is_codeword,
    matches_cross_checksums, reconstruct_shards,
};
use barrow_rpc::MAX_PAYLOAD_SIZE;
use barrow_types::{MemberSet, PartInfo, READ_QUORUM, SET_SIZE, UploadRef};
use bytes::Bytes;

/// The memory size of a window that reads 1 MiB from each disk. Larger ones save no CPU time.
pub const STANDARD_WINDOW_BYTES: usize = 8 << 20;
/// Reads the whole shard of a 64 MiB part, on which a hard disk spends a fifth of its time seeking.
pub const MAX_WINDOW_BYTES: usize = 64 << 20;
const STRIPE_MEMORY_BYTES: usize = READ_QUORUM * STORED_BLOCK_SIZE;
/// A remainder of up to this many stripes joins the previous window, to save 8 more disk reads.
const MAX_REMAINDER_STRIPE_COUNT: u64 = 4;

const _: () = assert!(
    MAX_WINDOW_BYTES / READ_QUORUM + MAX_REMAINDER_STRIPE_COUNT as usize * STORED_BLOCK_SIZE
        <= MAX_PAYLOAD_SIZE
);

/// The verified blocks of one window, by member.
pub type WindowShards = [Option<Bytes>; SET_SIZE];

/// The CRC-32C of each block of a window, by data shard. It is empty where they are not yet computed.
pub type BlockCrcs = [Vec<u32>; READ_QUORUM];

#[derive(Clone, Debug)]
pub struct Window {
    pub upload: UploadRef,
    pub part: PartInfo,
    /// Offsets in the part.
    pub range: Range<u64>,
}

impl Window {
    /// Cuts the bytes `range` of `part` into standard windows that share no stripe.
    pub(crate) fn split_range(
        upload: UploadRef,
        part: PartInfo,
        range: Range<u64>,
    ) -> impl Iterator<Item = Self> {
        let mut remainder = (!range.is_empty()).then_some(Self { upload, part, range });
        std::iter::from_fn(move || {
            let mut window = remainder.take()?;
            remainder = window.split_off(STANDARD_WINDOW_BYTES);
            Some(window)
        })
    }

    /// Cuts the window into standard windows, each with its blocks of `shards`.
    pub(crate) fn split_with_shards(
        self,
        shards: WindowShards,
    ) -> impl Iterator<Item = (Self, WindowShards)> {
        let shard_offset = self.get_shard_range().start;
        Self::split_range(self.upload, self.part, self.range).map(move |window| {
            let start = (window.get_shard_range().start - shard_offset) as usize;
            let range = start..start + window.get_shard_length();
            (window, shards.each_ref().map(|shard| Some(shard.as_ref()?.slice(range.clone()))))
        })
    }

    /// Returns the bytes of the 8 shards that the window is decoded from.
    pub(crate) fn get_memory_size(&self) -> usize {
        READ_QUORUM * self.get_shard_length()
    }

    /// Shortens the window to `memory_size`, but not below one stripe, and returns the remainder.
    /// From [`STANDARD_WINDOW_BYTES`], it keeps a remainder of a few stripes.
    pub(crate) fn split_off(&mut self, memory_size: usize) -> Option<Self> {
        let stripes = self.get_stripes();
        let end_stripe = stripes.start + (memory_size / STRIPE_MEMORY_BYTES).max(1) as u64;
        let kept_count =
            if memory_size >= STANDARD_WINDOW_BYTES { MAX_REMAINDER_STRIPE_COUNT } else { 0 };
        if end_stripe + kept_count >= stripes.end {
            return None;
        }
        let offset = end_stripe * STRIPE_SIZE as u64;
        let range = offset..std::mem::replace(&mut self.range.end, offset);
        Some(Self { range, ..self.clone() })
    }

    /// Returns whether the window exceeds a standard one with the largest remainder.
    pub(crate) fn is_large(&self) -> bool {
        self.clone().split_off(STANDARD_WINDOW_BYTES).is_some()
    }

    /// Cuts the window into windows of one stripe each.
    pub(crate) fn split_stripes(&self) -> impl Iterator<Item = Self> {
        let get_offset =
            |stripe: u64| (stripe * STRIPE_SIZE as u64).clamp(self.range.start, self.range.end);
        let ranges =
            self.get_stripes().map(move |stripe| get_offset(stripe)..get_offset(stripe + 1));
        ranges.map(|range| Self { range, ..self.clone() })
    }

    pub(crate) fn get_identity(&self) -> PartIdentity {
        PartIdentity::new(self.upload.id, self.part.number, self.part.version)
    }

    pub(crate) fn get_stripes(&self) -> Range<u64> {
        self.get_layout().get_stripe_range(self.range.clone())
    }

    /// Returns the byte range of the window in each shard.
    pub(crate) fn get_shard_range(&self) -> Range<u64> {
        self.get_layout().get_shard_range(self.get_stripes())
    }

    pub fn get_shard_length(&self) -> usize {
        let shard_range = self.get_shard_range();
        (shard_range.end - shard_range.start) as usize
    }

    pub(crate) fn is_whole_part(&self) -> bool {
        self.range == (0..self.part.size)
    }

    /// Returns the smallest window of whole stripes that contains this one.
    pub(crate) fn extend_to_stripes(&self) -> Self {
        let Range { start, end } = self.get_stripes();
        let range = start * STRIPE_SIZE as u64..self.part.size.min(end * STRIPE_SIZE as u64);
        Self { range, ..self.clone() }
    }

    /// Returns the members whose shards contain the part's bytes unencoded.
    pub(crate) fn get_data_members(&self) -> MemberSet {
        let extents = self.get_layout().get_data_extents(0..STRIPE_SIZE as u64);
        extents.map(|extent| self.part.version.get_member(extent.shard_index)).collect()
    }

    /// Returns the members that store the window's bytes unencoded, or their cross-checksums.
    pub(crate) fn get_cross_check_members(&self) -> MemberSet {
        let extents = self.get_layout().get_data_extents(self.range.clone());
        let indexes = extents.flat_map(|it| [it.shard_index, get_verifying_shard(it.shard_index)]);
        indexes.map(|index| self.part.version.get_member(index)).collect()
    }

    /// Returns whether the cross-checksums in `shards` confirm every byte of the window.
    pub(crate) fn matches_cross_checksums(&self, shards: &WindowShards, crcs: &BlockCrcs) -> bool {
        self.split_stripes().enumerate().all(|(position, stripe)| {
            let blocks = array::from_fn(|index| {
                let shard = shards[self.part.version.get_member(index)].as_ref()?;
                Some(&shard[position * STORED_BLOCK_SIZE..][..stripe.get_shard_length()])
            });
            let extents = self.get_layout().get_data_extents(stripe.range);
            let known_crcs = crcs.each_ref().map(|crcs| crcs.get(position).copied());
            matches_cross_checksums(blocks, known_crcs, extents.map(|extent| extent.shard_index))
        })
    }

    /// Returns whether there are at least 9 `shards`, and they agree.
    pub(crate) fn is_codeword(&self, shards: &WindowShards) -> bool {
        is_codeword(array::from_fn(|index| shards[self.part.version.get_member(index)].as_deref()))
    }

    /// Computes the data members' shards that are absent. That requires 8 others in `shards`.
    pub(crate) fn reconstruct_missing(&self, shards: &mut WindowShards) {
        let missing = self.get_data_members().iter().filter(|&member| shards[member].is_none());
        let indexes: Vec<_> =
            missing.map(|member| self.part.version.get_shard_index(member)).collect();
        if indexes.is_empty() {
            return;
        }
        let sources =
            array::from_fn(|index| shards[self.part.version.get_member(index)].as_deref());
        let rebuilt = reconstruct_shards(sources, &indexes)
            .expect("8 verified shards of the window's length are present");
        for (index, shard) in indexes.into_iter().zip(rebuilt) {
            shards[self.part.version.get_member(index)] = Some(shard);
        }
    }

    /// Returns the window's bytes as slices of `shards`, which has every data member's shard.
    pub(crate) fn extract_data(&self, shards: &WindowShards) -> Vec<Bytes> {
        let window_offset = self.get_shard_range().start;
        let extents = self.get_layout().get_data_extents(self.range.clone());
        let chunks = extents.map(|extent| {
            let shard = shards[self.part.version.get_member(extent.shard_index)].as_ref();
            let start = (extent.shard_offset - window_offset) as usize;
            shard.expect("every data member's shard is present").slice(start..start + extent.length)
        });
        chunks.collect()
    }

    fn get_layout(&self) -> PartLayout {
        PartLayout::new(self.part.size)
    }
}

#[cfg(test)]
mod tests {
    use barrow_erasure::PartEncoder;
    use barrow_types::{PartVersion, RegisterId, Timestamp, UploadId};

    use super::*;

    #[test]
    fn windows_decode_to_the_requested_range_without_four_members() {
        let body: Bytes = (0..21 * STRIPE_SIZE + 5).map(|offset| (offset % 251) as u8).collect();
        let size = body.len() as u64;
        let upload =
            UploadRef { register: RegisterId([1; 32]), id: UploadId { number: 1, nonce: 2 } };
        let version = PartVersion { counter: 1, attempt_id: 7 };
        let part = PartInfo {
            number: 1,
            version,
            size,
            md5: [0; 16],
            checksum: None,
            modified: Timestamp(0),
            optional: Default::default(),
        };
        let mut encoder = PartEncoder::new(PartIdentity::new(upload.id, 1, version));
        encoder.push_chunk(body.clone());
        let files = encoder.finish().map(|segment| Bytes::from(segment.concat()));

        for (range, window_count) in
            [(0..size, 2), (1000..(8 << 20) + 1000, 1), (65_527..65_529, 1), (size - 1..size, 1)]
        {
            let windows: Vec<_> =
                Window::split_range(upload, part.clone(), range.clone()).collect();
            assert_eq!(windows.len(), window_count, "range {range:?}");
            let chunks = windows.iter().flat_map(|window| {
                let Range { start, end } = window.get_shard_range();
                let mut shards = array::from_fn(|member| {
                    let file = &files[version.get_shard_index(member)];
                    (!(5..9).contains(&member)).then(|| file.slice(start as usize..end as usize))
                });
                window.reconstruct_missing(&mut shards);
                window.extract_data(&shards)
            });
            let expected = &body[range.start as usize..range.end as usize];
            assert!(chunks.collect::<Vec<_>>().concat() == expected, "range {range:?}");
        }
    }
}
