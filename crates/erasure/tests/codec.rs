//! Checks the shard format against an independent implementation, and decoding against every loss.

use std::array;
use std::collections::HashSet;

use barrow_erasure::*;
use barrow_hashing::Crc64;
use barrow_types::{PartVersion, UploadId};
use bytes::Bytes;
use sha2::{Digest, Sha256};

const UPLOAD_ID: UploadId = UploadId { number: 1, nonce: 2 };
const VERSION: PartVersion = PartVersion { counter: 4, attempt_id: 5 };
const PART_SIZES: [usize; 10] =
    [0, 1, 7, 8, 9, 4096, STRIPE_SIZE - 1, STRIPE_SIZE, STRIPE_SIZE + 1, 2 * STRIPE_SIZE + 12_345];

type Shards = [Vec<u8>; SHARD_COUNT];

fn get_identity() -> PartIdentity {
    PartIdentity::new(UPLOAD_ID, 3, VERSION)
}

fn generate_part(size: usize) -> Bytes {
    (1..=size as u64)
        .map(|n| (n * n).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()[0])
        .collect()
}

fn encode_in_chunks(
    mut part: Bytes,
    cluster_version: u16,
    mut get_chunk_size: impl FnMut() -> usize,
) -> Shards {
    let mut shards = Shards::default();
    let mut append_segments = |segments: ShardSegments| {
        shards.iter_mut().zip(segments).for_each(|(shard, segment)| shard.extend(segment.concat()));
    };
    let mut encoder = PartEncoder::new(get_identity()).with_cross_checksums(cluster_version >= 3);
    while !part.is_empty() {
        encoder.push_chunk(part.split_to(get_chunk_size().min(part.len())));
        assert_eq!(encoder.get_segment_length() % STORED_BLOCK_SIZE, 0);
        append_segments(encoder.take_segments());
    }
    append_segments(encoder.finish());
    shards
}

fn encode_part(part: &Bytes) -> Shards {
    encode_in_chunks(part.clone(), 3, || usize::MAX)
}

/// The format as `docs/design/erasure-coding.md` specifies it, one bit at a time and with no library.
mod reference {
    use super::Shards;

    fn multiply_in_field(left: u8, right: u8) -> u8 {
        (0..8).rev().fold(0, |product, bit| {
            (product << 1) ^ ((product >> 7) * 0x1d) ^ ((right >> bit & 1) * left)
        })
    }

    fn compute_crc(data: &[u8]) -> u64 {
        let shift_bit = |crc: u64, _| (crc >> 1) ^ ((crc & 1) * 0x9a6c_9329_ac4b_c9b5);
        !data.iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u64::from(byte), shift_bit))
    }

    fn compute_crc32c(data: &[u8]) -> u32 {
        let shift_bit = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * 0x82f6_3b78);
        !data.iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift_bit))
    }

    fn compute_cross_checksum(shard_index: usize, stripe: &[u8]) -> u32 {
        let mut blocks = stripe.chunks(stripe.len() / 8);
        if shard_index < 8 {
            return compute_crc32c(blocks.nth((shard_index + 7) % 8).unwrap());
        }
        compute_crc32c(&Vec::from_iter(blocks.map(compute_crc32c).flat_map(u32::to_le_bytes)))
    }

    fn compute_parity_block(shard_index: u8, stripe: &[u8]) -> Vec<u8> {
        let mut parity = vec![0; stripe.len() / 8];
        for (data_index, block) in (0..).zip(stripe.chunks(parity.len())) {
            let is_inverse = |&value: &u8| multiply_in_field(value, shard_index ^ data_index) == 1;
            let coefficient = (1..=255).find(is_inverse).unwrap();
            for (output, &input) in parity.iter_mut().zip(block) {
                *output ^= multiply_in_field(coefficient, input);
            }
        }
        parity
    }

    pub fn encode_part(part: &[u8], cluster_version: u16) -> Shards {
        let identity = compute_crc(&[1, 2, 3, 4, 5]);
        let mut shards = Shards::default();
        for (stripe_index, stripe) in (0..).zip(part.chunks(8 * 65_528)) {
            let mut stripe = stripe.to_vec();
            stripe.resize(stripe.len().next_multiple_of(8), 0);
            let data = stripe.chunks(stripe.len() / 8).map(<[u8]>::to_vec);
            let blocks = data.chain((8..12).map(|index| compute_parity_block(index, &stripe)));
            for ((shard_index, block), shard) in (0..).zip(blocks).zip(&mut shards) {
                let position = [identity, shard_index, stripe_index].map(u64::to_le_bytes);
                shard.extend(&block);
                let crc = compute_crc(&[position.as_flattened(), &block].concat());
                let mut halves = [crc as u32, (crc >> 32) as u32];
                if cluster_version >= 3 {
                    let cross_checksum = compute_cross_checksum(shard_index as usize, &stripe);
                    halves = [halves[0] ^ halves[1] ^ cross_checksum, cross_checksum];
                }
                shard.extend(halves.map(u32::to_le_bytes).as_flattened());
            }
        }
        shards
    }
}

#[test]
fn shards_equal_the_reference_for_any_chunking() {
    let mut random = fastrand::Rng::with_seed(1);
    for size in PART_SIZES {
        let part = generate_part(size);
        let expected = reference::encode_part(&part, 3);
        assert_eq!(PartLayout::new(size as u64).get_shard_length(), expected[0].len() as u64);
        for max_chunk_size in [3, 20_000, 1 << 20] {
            let shards = encode_in_chunks(part.clone(), 3, || random.usize(..max_chunk_size));
            assert!(shards == expected, "size {size}, chunks below {max_chunk_size} bytes");
        }
    }
}

#[test]
fn shards_match_the_published_test_vector() {
    let part = Bytes::from("barrow".repeat(100_000));
    for (cluster_version, expected) in [
        (2, "63b8c5cb667fd71ae02a2a49e44872a64b6adb88e73bfba1e21a016a29d648ad"),
        (3, "9c60ed9f2bd93a3ac520857db43e5af377fbace3ef647ec35d7ebb31cfdfdbe0"),
    ] {
        let shards = encode_in_chunks(part.clone(), cluster_version, || usize::MAX);
        assert!(shards == reference::encode_part(&part, cluster_version));
        assert_eq!(hex::encode(Sha256::digest(shards.concat())), expected);
        assert_eq!(get_identity().verify_blocks(0, 0, &shards[0]), Ok(()));
    }
}

#[test]
fn cross_checksums_of_any_eight_shards_detect_a_flipped_bit() {
    let mut shards = encode_part(&generate_part(1001));
    for mask in (0..1u16 << SHARD_COUNT).filter(|mask| mask.count_ones() == 8) {
        let is_present = |index: usize| mask >> index & 1 == 1;
        let is_confirmed = |shards: &Shards| {
            let lost: Vec<_> = (0..DATA_SHARD_COUNT).filter(|&index| !is_present(index)).collect();
            let mut blocks = array::from_fn(|index| is_present(index).then(|| &shards[index][..]));
            let rebuilt = reconstruct_shards(blocks, &lost).unwrap();
            lost.iter().zip(&rebuilt).for_each(|(&index, block)| blocks[index] = Some(block));
            matches_cross_checksums(blocks, [None; 8], 0..DATA_SHARD_COUNT)
        };
        assert!(is_confirmed(&shards), "mask {mask:b}");
        for index in (0..SHARD_COUNT).filter(|&index| is_present(index)) {
            shards[index][0] ^= 1;
            assert!(!is_confirmed(&shards), "mask {mask:b}, shard {index}");
            shards[index][0] ^= 1;
        }
    }
}

#[test]
fn a_data_block_is_confirmed_by_its_verifying_shard_but_not_by_itself() {
    let shards = encode_part(&generate_part(1001));
    let other_shards = encode_part(&vec![1; 1001].into());
    for index in 0..DATA_SHARD_COUNT {
        let (mut blocks, verifying_index) = ([None; SHARD_COUNT], get_verifying_shard(index));
        assert!(!matches_cross_checksums(blocks, [None; 8], index..=index));
        blocks[index] = Some(&shards[index][..]);
        assert!(!matches_cross_checksums(blocks, [None; 8], index..=index));
        blocks[verifying_index] = Some(&shards[verifying_index]);
        assert!(matches_cross_checksums(blocks, [None; 8], index..=index));
        blocks[index] = Some(&other_shards[index]);
        assert!(!matches_cross_checksums(blocks, [None; 8], index..=index));
    }
}

#[test]
fn all_495_losses_of_four_shards_are_reconstructed() {
    let shards = encode_part(&generate_part(STRIPE_SIZE + 1001));
    let mut expected = shards.clone();
    for block in expected.iter_mut().flat_map(|shard| shard.chunks_mut(STORED_BLOCK_SIZE)) {
        *block.last_chunk_mut().unwrap() = [0; CHECKSUM_SIZE];
    }
    let losses: Vec<_> = (0..1u16 << SHARD_COUNT).filter(|mask| mask.count_ones() == 4).collect();
    assert_eq!(losses.len(), 495);
    for mask in losses {
        let lost: Vec<_> = (0..SHARD_COUNT).filter(|index| mask >> index & 1 == 1).collect();
        let sources = array::from_fn(|index| (!lost.contains(&index)).then(|| &shards[index][..]));
        let rebuilt = reconstruct_shards(sources, &lost).unwrap();
        assert!(rebuilt.iter().eq(lost.iter().map(|&index| &expected[index])), "lost {lost:?}");
    }
}

#[test]
fn reconstruction_refuses_too_few_or_uneven_sources() {
    let shards = encode_part(&generate_part(1000));
    let mut sources = array::from_fn(|index| (index < 7).then(|| &shards[index][..]));
    let reconstruct = |sources| reconstruct_shards(sources, &[11]);
    assert_eq!(reconstruct(sources), Err(ReconstructError::TooFewShards(7)));
    sources[7] = Some(&shards[7][1..]);
    assert_eq!(reconstruct(sources), Err(ReconstructError::InvalidLength));
}

#[test]
fn extents_locate_any_range_inside_its_stripes() {
    let mut random = fastrand::Rng::with_seed(2);
    for size in PART_SIZES {
        let (part, layout) = (generate_part(size), PartLayout::new(size as u64));
        let shards = encode_part(&part);
        for _ in 0..100 {
            let start = random.usize(..=size);
            let end = size.min(random.usize(start..=2 * size));
            let range = start as u64..end as u64;
            let shard_range = layout.get_shard_range(layout.get_stripe_range(range.clone()));
            let mut actual = Vec::<u8>::new();
            for DataExtent { shard_index, shard_offset, length, .. } in
                layout.get_data_extents(range)
            {
                assert!(shard_range.contains(&shard_offset));
                actual.extend(&shards[shard_index][shard_offset as usize..][..length]);
            }
            assert!(actual == part[start..end], "size {size}, range {start}..{end}");
        }
    }
}

#[test]
fn verification_rejects_damaged_blocks() {
    let [mut shard, ..] = encode_part(&generate_part(STRIPE_SIZE + 100));
    assert_eq!(get_identity().verify_blocks(0, 0, &shard), Ok(()));
    let expected = Err(CorruptBlock { shard_index: 0, stripe_index: 1 });
    for length in STORED_BLOCK_SIZE + 1..shard.len() {
        assert_eq!(get_identity().verify_blocks(0, 0, &shard[..length]), expected);
    }
    for bit in STORED_BLOCK_SIZE * 8..shard.len() * 8 {
        shard[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(get_identity().verify_blocks(0, 0, &shard), expected);
        shard[bit / 8] ^= 1 << (bit % 8);
    }
    shard[STORED_BLOCK_SIZE..].fill(0);
    assert_eq!(get_identity().verify_blocks(0, 0, &shard), expected);
}

#[test]
fn verification_rejects_intact_blocks_at_a_wrong_position() {
    let [shard, ..] = encode_part(&generate_part(100));
    assert!(get_identity().verify_blocks(1, 0, &shard).is_err());
    assert!(get_identity().verify_blocks(0, 1, &shard).is_err());
    for other in [
        PartIdentity::new(UploadId { nonce: 9, ..UPLOAD_ID }, 3, VERSION),
        PartIdentity::new(UPLOAD_ID, 9, VERSION),
        PartIdentity::new(UPLOAD_ID, 3, PartVersion { attempt_id: 9, ..VERSION }),
    ] {
        assert!(other.verify_blocks(0, 0, &shard).is_err());
    }
}

#[test]
fn the_verifier_accepts_any_chunking_and_names_the_first_damaged_block() {
    for size in PART_SIZES.into_iter().filter(|&size| size > 0) {
        let shard = &encode_part(&generate_part(size))[9];
        let verify = |bytes: &[u8], shard_index, chunk_size| {
            let mut verifier = ShardVerifier::new(get_identity(), shard_index, shard.len() as u64);
            let result = bytes.chunks(chunk_size).try_for_each(|it| verifier.verify_chunk(it));
            result.err().map(|block| block.stripe_index as usize)
        };
        for chunk_size in [3, 4097, STORED_BLOCK_SIZE - 3, usize::MAX] {
            assert_eq!(verify(shard, 9, chunk_size), None);
            assert_eq!(verify(shard, 8, chunk_size), Some(0));
            assert!(verify(&[shard, &[0][..]].concat(), 9, chunk_size).is_some());
            for offset in [0, shard.len() / 2, shard.len() - CHECKSUM_SIZE, shard.len() - 1] {
                let mut damaged = shard.clone();
                damaged[offset] ^= 1;
                assert_eq!(verify(&damaged, 9, chunk_size), Some(offset / STORED_BLOCK_SIZE));
            }
        }
    }
}

#[test]
fn block_checksums_combine_to_the_crc_of_the_encoded_body_and_of_no_other() {
    let version = PartVersion { counter: 4, attempt_id: 5 };
    let identity = PartIdentity::new(UPLOAD_ID, 3, version);
    for size in [1, 8, 1001, STRIPE_SIZE - 1, STRIPE_SIZE, 2 * STRIPE_SIZE + 13] {
        let (mut random, mut body) = (fastrand::Rng::with_seed(1), vec![0; size]);
        random.fill(&mut body);
        let mut encoder = PartEncoder::new(identity);
        body.chunks(50_000).for_each(|chunk| encoder.push_chunk(Bytes::copy_from_slice(chunk)));
        let (_, data_crc) = encoder.finish_with_crc();
        assert!(data_crc.matches_body(Crc64::from_bytes(&body)), "size {size}");
        body[random.usize(..size)] ^= 1;
        assert!(!data_crc.matches_body(Crc64::from_bytes(&body)), "size {size}");
    }
}

#[test]
fn any_nine_shards_or_fingerprints_detect_a_flipped_bit() {
    let version = PartVersion { counter: 4, attempt_id: 5 };
    let identity = PartIdentity::new(UPLOAD_ID, 3, version);
    let mut random = fastrand::Rng::with_seed(1);
    for size in [1, 1001, STRIPE_SIZE + 803] {
        let mut encoder = PartEncoder::new(identity);
        encoder.push_chunk((0..size).map(|_| random.u8(..)).collect());
        let mut shards = encoder.finish().map(|segment| segment.concat());
        for wrong_index in 0..SHARD_COUNT {
            let others = (0..SHARD_COUNT).filter(|&index| index != wrong_index);
            let missing = random.choose_multiple(others, 3);
            let last_offset = shards[0].len() - CHECKSUM_SIZE - 1;
            for (offset, is_wrong) in
                [(0, true), (0, false), (last_offset, true), (last_offset, false)]
            {
                shards[wrong_index][offset] ^= 0x80;
                let present: [_; SHARD_COUNT] =
                    array::from_fn(|index| (!missing.contains(&index)).then(|| &shards[index][..]));
                assert_eq!(is_codeword(present), !is_wrong, "size {size}, shard {wrong_index}");
                let fingerprints = present.map(|shard| {
                    let mut fingerprint = Fingerprint::default();
                    fingerprint.append_blocks(identity, shard?);
                    Some(fingerprint)
                });
                assert_eq!(Fingerprint::has_conflict(fingerprints), is_wrong);
            }
        }
    }
}

/// The function is linear, so two errors cancel exactly if their own fingerprints are equal.
#[test]
fn equal_errors_cancel_at_no_two_offsets_of_one_part_or_of_several() {
    let (mut fingerprints, mut block) = (HashSet::from([0]), vec![0; 8003 + CHECKSUM_SIZE]);
    for part_number in 4..=6 {
        let identity = PartIdentity::new(UPLOAD_ID, part_number, VERSION);
        for offset in 0..block.len() - CHECKSUM_SIZE {
            let mut fingerprint = Fingerprint::default();
            block[offset] = 1;
            fingerprint.append_blocks(identity, &block);
            block[offset] = 0;
            assert!(fingerprints.insert(fingerprint.0), "part {part_number}, offset {offset}");
        }
    }
}
