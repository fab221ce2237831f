//! Hashing throughput, by the number of concurrent bodies.

use barrow_hashing::{BodyHasher, HashOptions, Sha256Sequence};
use bytes::Bytes;
use divan::Bencher;
use divan::counter::BytesCount;
use tokio::runtime::Builder;

const CHUNK_SIZE: usize = 64 << 10;
const CHUNK_COUNT: usize = 128;

fn main() {
    divan::main();
}

fn hash_bodies(bencher: Bencher, body_count: usize, options: HashOptions) {
    let runtime = Builder::new_current_thread().build().unwrap();
    let chunk = Bytes::from(vec![1; CHUNK_SIZE]);
    bencher.counter(BytesCount::new(body_count * CHUNK_COUNT * CHUNK_SIZE)).bench(|| {
        let mut hashers: Vec<_> = (0..body_count).map(|_| BodyHasher::new(options)).collect();
        for _ in 0..CHUNK_COUNT {
            hashers.iter_mut().for_each(|hasher| runtime.block_on(hasher.update(chunk.clone())));
        }
        hashers.into_iter().map(|hasher| runtime.block_on(hasher.finish())).collect::<Vec<_>>()
    });
}

#[divan::bench(args = [1, 2, 4, 8, 16], sample_count = 20)]
fn hash_md5(bencher: Bencher, body_count: usize) {
    hash_bodies(bencher, body_count, HashOptions::default());
}

#[divan::bench(args = [1, 2, 4, 8, 16], sample_count = 20)]
fn hash_md5_and_sha256(bencher: Bencher, body_count: usize) {
    hash_bodies(bencher, body_count, HashOptions { sha256: true, checksum: None });
}

#[divan::bench(sample_count = 20)]
fn hash_signed_chunks(bencher: Bencher) {
    let chunk = Bytes::from(vec![1; CHUNK_SIZE]);
    bencher.counter(BytesCount::new(CHUNK_COUNT * CHUNK_SIZE)).bench(|| {
        let mut sequence = Sha256Sequence::default();
        for _ in 0..CHUNK_COUNT {
            sequence.update(chunk.clone());
            sequence.end_message();
        }
        sequence
    });
}
