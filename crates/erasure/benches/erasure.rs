//! Throughput of one core, in bytes of the part, for one stripe that is in the CPU cache.

use barrow_erasure::*;
use barrow_types::{PartVersion, UploadId};
use bytes::Bytes;
use divan::Bencher;

fn main() {
    divan::Divan::from_args().bytes_count(STRIPE_SIZE).sample_count(1000).main();
}

fn get_identity() -> PartIdentity {
    PartIdentity::new(
        UploadId { number: 1, nonce: 2 },
        3,
        PartVersion { counter: 4, attempt_id: 5 },
    )
}

fn encode_part(part: Bytes) -> ShardSegments {
    let mut encoder = PartEncoder::new(get_identity());
    encoder.push_chunk(part);
    encoder.finish()
}

fn generate_stripe() -> Bytes {
    (0..STRIPE_SIZE).map(|_| fastrand::u8(..)).collect()
}

#[divan::bench]
fn encode_and_checksum(bencher: Bencher) {
    let stripe = generate_stripe();
    bencher.bench(|| drop(encode_part(stripe.clone())));
}

#[divan::bench]
fn verify_data_shards(bencher: Bencher) {
    let shards = encode_part(generate_stripe()).map(|segment| segment.concat());
    let identity = get_identity();
    bencher.bench(|| {
        (0..DATA_SHARD_COUNT).try_for_each(|index| identity.verify_blocks(index, 0, &shards[index]))
    });
}

#[divan::bench]
fn verify_cross_checksums(bencher: Bencher) {
    let shards = encode_part(generate_stripe()).map(|segment| segment.concat());
    let blocks = std::array::from_fn(|index| (index < 8).then(|| shards[index].as_slice()));
    bencher.bench(|| matches_cross_checksums(blocks, [None; 8], 0..DATA_SHARD_COUNT));
}

#[divan::bench]
fn verify_with_ninth_shard(bencher: Bencher) {
    let shards = encode_part(generate_stripe()).map(|segment| segment.concat());
    let blocks = std::array::from_fn(|index| (index < 9).then(|| shards[index].as_slice()));
    bencher.bench(|| (get_identity().verify_blocks(8, 0, &shards[8]), is_codeword(blocks)));
}

/// What the 12 disks together spend on a stripe that arrives without TLS.
#[divan::bench]
fn verify_received_shards(bencher: Bencher) {
    let shards = encode_part(generate_stripe()).map(|segment| segment.concat());
    let identity = get_identity();
    bencher.bench(|| {
        shards.iter().enumerate().try_for_each(|(index, shard)| {
            ShardVerifier::new(identity, index, shard.len() as u64).verify_chunk(shard)
        })
    });
}

#[divan::bench]
fn reconstruct_four_shards(bencher: Bencher) {
    let shards = encode_part(generate_stripe()).map(|segment| segment.concat());
    let sources = std::array::from_fn(|index| (index >= 4).then(|| shards[index].as_slice()));
    bencher.bench(|| reconstruct_shards(sources, &[0, 1, 2, 3]).map(drop));
}
