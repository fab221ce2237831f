//! The framing of streams and calls: how the bytes arrive does not affect the result.

use barrow_rpc::wire::{FrameReader, PREFIX_SIZE, encode_prefix, read_messages};
use bytes::Bytes;
use futures::executor::block_on;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Target;

pub const FRAMES: Target = Target {
    name: "frames",
    check_input: check_frames,
    create_seeds: || {
        vec![
            [encode_frame(b"header", &[7; 300]), encode_frame(b"", b""), vec![0xff; PREFIX_SIZE]]
                .concat(),
        ]
    },
};

pub const CALLS: Target = Target {
    name: "calls",
    check_input: check_calls,
    create_seeds: || vec![[encode_call(1, b"request"), encode_call(u64::MAX, b"")].concat()],
};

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
