//! The decoder of `aws-chunked` bodies.

use std::time::SystemTime;

use barrow_s3::chunked::{ChunkDecoder, ChunkError, Trailer};
use barrow_signature::{ChunkSigner, Signature, Signer};
use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::Target;

const DATA: &str = "signed data";

pub const CHUNKS: Target = Target { name: "chunks", check_input, create_seeds };

fn create_signer() -> ChunkSigner {
    let request_signature = Signature::from_hex("ab".repeat(32)).unwrap();
    ChunkSigner::new(Signer::new("secret", "us-east-1", SystemTime::UNIX_EPOCH), request_signature)
}

fn create_seeds() -> Vec<Vec<u8>> {
    let mut signer = create_signer();
    let signed = [DATA, ""].map(|data| {
        let signature = signer.sign_chunk(&Sha256::digest(data).into());
        format!("{:x};chunk-signature={signature}\r\n{data}\r\n", data.len())
    });
    let short = "4\r\ndata\r\n0\r\nx-amz-checksum-crc32:rfPzYw==\r\n\r\n".to_owned();
    let long = format!("2000\r\n{}\r\n{short}", "x".repeat(0x2000));
    [signed.concat(), short, long].map(Vec::from).into()
}

/// The result does not depend on how the input is split, and only signed data passes as signed.
fn check_input(input: &[u8]) {
    assert_eq!(decode_body(input, usize::MAX, None), decode_body(input, 7, None));
    if let Ok(body) = decode_body(input, usize::MAX, Some(create_signer())) {
        assert_eq!(body, (DATA.into(), None));
    }
}

fn decode_body(
    input: &[u8],
    read_size: usize,
    signer: Option<ChunkSigner>,
) -> Result<(Vec<u8>, Option<Trailer>), ChunkError> {
    let (mut decoder, mut data) = (ChunkDecoder::new(signer), Vec::new());
    let mut input = Bytes::copy_from_slice(input);
    while !input.is_empty() {
        let mut received = input.split_to(read_size.min(input.len()));
        while let Some(slice) = decoder.decode_next(&mut received)? {
            data.extend_from_slice(&slice);
        }
    }
    Ok((data, decoder.finish()?))
}
