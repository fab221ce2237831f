//! The framing of streams and calls: how the bytes arrive does not affect the result.

use barrow_rpc::wire::{FrameReader, PREFIX_SIZE, encode_prefix, read_messages};
use bytes::Bytes;
use crc_fast::crc32_iscsi;
use futures::executor::block_on;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Target;

pub const FRAMES: Target = Target {
    name: "frames",
    check_input: |input| [input, &repair_checksums(input)].into_iter().for_each(check_frames),
    create_seeds: || {
        vec![
            [encode_frame(b"header", &[7; 300]), encode_frame(b"", b""), vec![0xff; PREFIX_SIZE]]
                .concat(),
        ]
    },
};

pub const CALLS: Target = Target {
    name: "calls",
    check_input: |input| [input, &repair_checksums(input)].into_iter().for_each(check_calls),
    create_seeds: || vec![[encode_call(1, b"request"), encode_call(u64::MAX, b"")].concat()],
};

/// Returns `input` with valid checksums in its first prefix. Without them, no mutated size or tag
/// would reach the code that uses it.
fn repair_checksums(input: &[u8]) -> Vec<u8> {
    let Some((prefix, rest)) = input.split_first_chunk::<PREFIX_SIZE>() else { return Vec::new() };
    let body_size = u32::from_be_bytes(*prefix.first_chunk().unwrap()) as usize;
    let mut output = prefix[..PREFIX_SIZE - 2 * size_of::<u32>()].to_vec();
    output.extend(crc32_iscsi(&rest[..body_size.min(rest.len())]).to_be_bytes());
    output.extend(crc32_iscsi(&output).to_be_bytes());
    output.extend(rest);
    output
}

/// Returns a reader that delivers `input` in two reads.
fn split_input(input: &[u8]) -> impl AsyncRead + Unpin {
    let offset = usize::from(input.last().copied().unwrap_or(0)).min(input.len());
    AsyncReadExt::chain(&input[..offset], &input[offset..])
}

fn encode_frame(header: &[u8], payload: &[u8]) -> Vec<u8> {
    [&encode_prefix(payload.len() as u64, header), header, payload].concat()
}

fn encode_call(call_id: u64, body: &[u8]) -> Vec<u8> {
    [&encode_prefix(call_id, body), body].concat()
}

/// The decoded frames, encoded again, are a prefix of the input.
fn check_frames(input: &[u8]) {
    let (mut reader, mut source) = (FrameReader::default(), split_input(input));
    let mut encoded = Vec::new();
    while let Ok(Some(frame)) = block_on(reader.read_frame(&mut source)) {
        encoded.extend(encode_frame(&frame.header, &frame.payload));
    }
    assert!(input.starts_with(&encoded));
}

/// The decoded calls, encoded again, are a prefix of the input.
fn check_calls(input: &[u8]) {
    let mut encoded = Vec::new();
    let encode = |call_id, body: Bytes| encoded.extend(encode_call(call_id, &body));
    assert!(block_on(read_messages(split_input(input), encode)).is_err());
    assert!(input.starts_with(&encoded));
}
