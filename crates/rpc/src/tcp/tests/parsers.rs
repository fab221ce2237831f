use std::io::ErrorKind;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::control::read_messages;
use super::frame::{FramePrefix, FrameReader, write_end_marker, write_frame};
use super::prefix::{PREFIX_SIZE, encode_prefix};
use super::*;
use crate::Frame;

/// Returns the frames of `input`, and whether the end marker follows them.
fn parse_frames(mut input: &[u8]) -> (Vec<Frame>, bool) {
    let (mut reader, mut frames) = (FrameReader::default(), Vec::new());
    loop {
        match reader.read_frame(&mut input).now_or_never().unwrap() {
            Ok(Some(frame)) => frames.push(frame),
            result => return (frames, result.is_ok()),
        }
    }
}

/// Mostly zeros and ones, like the fields of a prefix and the end marker.
fn generate_input() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![12 => Just(0), 2 => Just(0xff), 2 => 0..16u8, 1 => any::<u8>()], 0..200)
}

/// Returns the messages of `input`, and the kind of error that ends it.
fn parse_messages(input: &[u8]) -> (Vec<(u64, Bytes)>, ErrorKind) {
    let mut messages = Vec::new();
    let reading = read_messages(input, |call_id, body| messages.push((call_id, body)));
    let error = reading.now_or_never().unwrap().unwrap_err();
    (messages, error.kind())
}

#[test]
fn any_flipped_bit_in_a_message_or_frame_header_is_detected_without_further_input() {
    let body = Bytes::from("accept");
    let wire = [&encode_prefix(0, &body)[..], &body].concat();
    assert_eq!(parse_messages(&wire), (vec![(0, body.clone())], ErrorKind::UnexpectedEof));
    assert_eq!(parse_frames(&wire).0, [Frame { header: body, payload: Bytes::new() }]);
    for bit_index in 0..8 * wire.len() {
        let mut damaged = wire.clone();
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        assert_eq!(parse_messages(&damaged), (vec![], ErrorKind::InvalidData), "bit {bit_index}");
        let result = FrameReader::default().read_frame(&mut &damaged[..]).now_or_never().unwrap();
        assert_eq!(result.unwrap_err().kind(), ErrorKind::InvalidData, "bit {bit_index}");
    }
}

#[test]
fn a_payload_size_above_the_limit_is_refused() {
    let wire = encode_prefix(u64::MAX, b"");
    let result = FrameReader::default().read_frame(&mut &wire[..]).now_or_never().unwrap();
    assert!(result.unwrap_err().to_string().contains("exceeds the limit"));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_truncated_stream_yields_a_prefix_of_its_frames_and_no_end(
        contents in vec((generate_input(), generate_input()), 0..5),
        truncation: prop::sample::Index,
    ) {
        let create_frame = |(header, payload): (Vec<u8>, Vec<u8>)| Frame { header: header.into(), payload: payload.into() };
        let frames: Vec<_> = contents.into_iter().map(create_frame).collect();
        let mut wire = Vec::new();
        for Frame { header, payload } in &frames {
            let payload = std::slice::from_ref(payload);
            let prefix = FramePrefix::for_frame(header, payload).unwrap();
            write_frame(&mut wire, prefix, header, payload).now_or_never().unwrap().unwrap();
        }
        write_end_marker(&mut wire).now_or_never().unwrap().unwrap();

        let (received, has_ended) = parse_frames(&wire[..truncation.index(wire.len())]);
        prop_assert!(frames.starts_with(&received) && !has_ended);
        prop_assert_eq!(parse_frames(&wire), (frames, true));
    }

    #[test]
    fn arbitrary_input_yields_no_more_bytes_than_it_has(
        tag in 0..300u64,
        body in generate_input(),
        rest in generate_input(),
        has_valid_prefix in any::<bool>(),
    ) {
        let input = match has_valid_prefix {
            true => [&encode_prefix(tag, &body)[..], &body, &rest].concat(),
            false => rest,
        };
        let (frames, _) = parse_frames(&input);
        let frame_sizes = frames.iter().map(|frame| PREFIX_SIZE + frame.header.len() + frame.payload.len());
        prop_assert!(frame_sizes.sum::<usize>() <= input.len());

        let mut message_size_sum = 0;
        let reading = read_messages(&input[..], |_, body| message_size_sum += PREFIX_SIZE + body.len());
        prop_assert!(reading.now_or_never().unwrap().is_err());
        prop_assert!(message_size_sum <= input.len());
    }
}
