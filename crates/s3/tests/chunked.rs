//! The `aws-chunked` decoder returns exactly the encoded data or an error, however its input is
//! split or damaged.

use std::time::SystemTime;

use barrow_s3::chunked::{ChunkDecoder, ChunkError, MIN_CHUNK_SIZE, Trailer};
use barrow_signature::{ChunkSigner, Signature, Signer};
use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;
use sha2::{Digest, Sha256};

#[derive(Debug)]
struct Sample {
    size: usize,
    chunk_size: usize,
    is_signed: bool,
    has_trailer: bool,
}

impl Sample {
    fn get_content(&self) -> (Vec<u8>, Option<Trailer>) {
        let trailer = Trailer { name: "x-amz-checksum-crc32".into(), value: "sOO8/Q==".into() };
        (
            (0..self.size).map(|index| (index % 251) as u8).collect(),
            self.has_trailer.then_some(trailer),
        )
    }

    fn encode_body(&self) -> Vec<u8> {
        let (data, trailer) = self.get_content();
        let (mut body, mut signer) = (Vec::new(), self.is_signed.then(create_signer));
        for chunk in data.chunks(self.chunk_size).chain([&[][..]]) {
            body.extend(format!("{:x}", chunk.len()).bytes());
            if let Some(signer) = &mut signer {
                let signature = signer.sign_chunk(&Sha256::digest(chunk).into());
                body.extend(format!(";chunk-signature={signature}").bytes());
            }
            body.extend(b"\r\n");
            if !chunk.is_empty() {
                body.extend([chunk, b"\r\n"].concat());
            }
        }
        if let Some(Trailer { name, value }) = trailer {
            body.extend(format!("{name}:{value}\r\n").bytes());
            if let Some(signature) = signer.map(|signer| signer.sign_trailer(&name, &value)) {
                body.extend(format!("x-amz-trailer-signature:{signature}\r\n").bytes());
            }
        }
        body.extend(b"\r\n");
        body
    }
}

fn create_signer() -> ChunkSigner {
    let request_signature = Signature::from_hex("ab".repeat(32)).unwrap();
    ChunkSigner::new(Signer::new("secret", "us-east-1", SystemTime::UNIX_EPOCH), request_signature)
}

fn decode_body(
    body: &[u8],
    is_signed: bool,
    read_size: usize,
) -> Result<(Vec<u8>, Option<Trailer>), ChunkError> {
    let (mut data, mut decoder) = (Vec::new(), ChunkDecoder::new(is_signed.then(create_signer)));
    for mut input in body.chunks(read_size).map(Bytes::copy_from_slice) {
        while let Some(slice) = decoder.decode_next(&mut input)? {
            data.extend(slice);
        }
    }
    Ok((data, decoder.finish()?))
}

prop_compose! {
    fn generate_sample()(
        size in prop_oneof![0..20_usize, 0..30_000_usize],
        chunk_size in MIN_CHUNK_SIZE as usize..20_000,
        is_signed: bool,
        has_trailer: bool,
    ) -> Sample {
        Sample { size, chunk_size, is_signed, has_trailer }
    }
}

const TOKENS: &[&str] =
    &["0", "1", "a", "ffffffffffffffff", ";", ":", "\r\n", "\r\n", "\r", "\n", "chunk-signature="];

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn decodes_at_any_read_size(sample in generate_sample(), read_size in 1..300_usize) {
        let decoded = decode_body(&sample.encode_body(), sample.is_signed, read_size);
        prop_assert_eq!(decoded, Ok(sample.get_content()));
    }

    #[test]
    fn refuses_every_truncation(sample in generate_sample(), length: Index) {
        let body = sample.encode_body();
        for length in [length.index(body.len()), body.len() - 2, body.len() - 1] {
            let decoded = decode_body(&body[..length], sample.is_signed, 100);
            prop_assert_eq!(decoded, Err(ChunkError::Truncated));
        }
    }

    #[test]
    fn never_accepts_altered_signed_content(sample in generate_sample(), offset: Index, byte: u8) {
        let sample = Sample { is_signed: true, ..sample };
        let mut body = sample.encode_body();
        *offset.get_mut(&mut body) = byte;
        if let Ok(content) = decode_body(&body, true, 100) {
            prop_assert_eq!(content, sample.get_content());
        }
    }

    #[test]
    fn arbitrary_input_gives_one_result_at_any_read_size(
        tokens in prop::collection::vec(select(TOKENS), 0..40),
    ) {
        let body = tokens.concat().into_bytes();
        prop_assert_eq!(decode_body(&body, false, 1), decode_body(&body, false, 1000));
    }
}

#[test]
fn returns_the_data_of_an_unfinished_chunk_without_copying_it() {
    let mut input = Bytes::from_static(b"140000000\r\ndata");
    let expected_address = input[11..].as_ptr();
    let data = ChunkDecoder::new(None).decode_next(&mut input).unwrap().unwrap();
    assert_eq!((data.as_ptr(), data.len()), (expected_address, 4));
}

#[test]
fn accepts_the_trailer_framing_of_minio_go() {
    let (data, trailer) = decode_body(b"1\r\na\r\n0\r\nname:value\n\r\n\r\n", false, 1).unwrap();
    assert_eq!((data, trailer.unwrap().value), (b"a".to_vec(), "value".to_owned()));
}

#[test]
fn bounds_the_framing() {
    for (body, expected) in [
        ("0".repeat(1000), ChunkError::MalformedChunk),
        ("1\r\nab\r\n0\r\n\r\n".into(), ChunkError::MalformedChunk),
        ("1\r\na\r\n1\r\nb\r\n0\r\n\r\n".into(), ChunkError::ChunkTooSmall),
        ("0\r\na:1\r\nb:2\r\n\r\n".into(), ChunkError::MalformedTrailer),
        ("0".to_owned() + &"\r\n".repeat(1000), ChunkError::MalformedTrailer),
    ] {
        assert_eq!(decode_body(body.as_bytes(), false, 7), Err(expected), "{body:?}");
    }
}
