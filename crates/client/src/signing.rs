//! Signature and framing of a request in each payload mode.

use std::iter;

use std::time::SystemTime;

use barrow_signature::{ChunkSigner, encode_component, encode_path, payload};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use http::header::{EXPECT, HeaderValue};
use sha2::{Digest, Sha256};

use crate::body::Chunks;
use crate::{ClientOptions, Endpoint, Payload, PayloadMode, Request, Result};

/// Size of the aws-chunked chunks that mc and the Rust SDK send, and of every write.
const CHUNK_SIZE: u64 = 64 << 10;
const TRAILER_NAME: &str = "x-amz-checksum-crc32";
const TRAILER_VALUE_LENGTH: usize = 8;
const CHUNK_SIGNATURE_PREFIX: &str = ";chunk-signature=";
const TRAILER_SIGNATURE_PREFIX: &str = "x-amz-trailer-signature:";
const SIGNATURE_LENGTH: usize = 64;
const CRLF: &str = "\r\n";

impl PayloadMode {
    /// Returns the `Content-Length` of a body that carries `data_length` bytes.
    fn compute_wire_length(self, data_length: u64) -> u64 {
        if !self.is_chunked() {
            return data_length;
        }
        let signature_count = usize::from(self.has_signed_chunks());
        let compute_overhead = |size: u64| {
            let signature = signature_count * (CHUNK_SIGNATURE_PREFIX.len() + SIGNATURE_LENGTH);
            (format!("{size:x}{CRLF}{CRLF}").len() + signature) as u64
        };
        let mut overhead = data_length / CHUNK_SIZE * compute_overhead(CHUNK_SIZE);
        if !data_length.is_multiple_of(CHUNK_SIZE) {
            overhead += compute_overhead(data_length % CHUNK_SIZE);
        }
        if self.has_trailer() {
            let checksum = format!("{TRAILER_NAME}:{CRLF}").len() + TRAILER_VALUE_LENGTH;
            let signature = TRAILER_SIGNATURE_PREFIX.len() + SIGNATURE_LENGTH + CRLF.len();
            overhead += (checksum + signature_count * signature) as u64;
        }
        data_length + overhead + compute_overhead(0)
    }
}

pub(crate) async fn sign_request(
    request: &Request,
    endpoint: &Endpoint,
    options: &ClientOptions,
    now: SystemTime,
) -> Result<http::Request<Chunks>> {
    let mut builder = http::Request::builder().method(&request.method).uri(format_uri(request));
    for (name, value) in generate_headers(request, endpoint) {
        if request.get_header(name).is_none() {
            builder = builder.header(name, value);
        }
    }
    for (name, value) in &request.headers {
        builder = builder.header(name, value.as_slice());
    }
    let mut message = builder.body(())?;
    let payload_hash = compute_payload_hash(request).await;
    let time = request.signing_time.unwrap_or(now);
    let chunks = request.payload.clone().into_chunks(CHUNK_SIZE);
    let mode = request.payload_mode;
    let body: Chunks = if let Some(lifetime) = request.lifetime {
        options.credentials.presign_request(&mut message, time, lifetime)?;
        Box::new(chunks)
    } else {
        let signer = options.credentials.sign_request(&mut message, &payload_hash, time)?;
        if mode.is_chunked() { frame_chunks(chunks, mode, signer) } else { Box::new(chunks) }
    };
    // A proxy such as nginx answers this header itself and removes it, so it must not be signed.
    if request.expects_continue {
        message.headers_mut().entry(EXPECT).or_insert(HeaderValue::from_static("100-continue"));
    }
    Ok(message.map(|()| body))
}

fn format_uri(request: &Request) -> String {
    let mut uri = encode_path(&request.path);
    for (index, (name, value)) in request.query.iter().enumerate() {
        let separator = if index == 0 { '?' } else { '&' };
        uri += &format!("{separator}{}={}", encode_component(name), encode_component(value));
    }
    uri
}

fn generate_headers(request: &Request, endpoint: &Endpoint) -> Vec<(&'static str, String)> {
    let (mode, length) = (request.payload_mode, request.payload.len());
    let mut headers = vec![("host", endpoint.authority.to_string())];
    if length > 0 || !request.method.is_safe() {
        headers.push(("content-length", mode.compute_wire_length(length).to_string()));
    }
    if mode.is_chunked() {
        headers.push(("content-encoding", "aws-chunked".to_owned()));
        headers.push(("x-amz-decoded-content-length", length.to_string()));
    }
    if mode.has_trailer() {
        headers.push(("x-amz-trailer", TRAILER_NAME.to_owned()));
    }
    headers
}

async fn compute_payload_hash(request: &Request) -> String {
    let text = match (request.get_header("x-amz-content-sha256"), request.payload_mode) {
        (Some(value), _) => value,
        (None, PayloadMode::Signed) => return compute_sha256(request.payload.clone()).await,
        (None, PayloadMode::Unsigned) => payload::UNSIGNED,
        (None, PayloadMode::UnsignedTrailer) => payload::UNSIGNED_CHUNKS_WITH_TRAILER,
        (None, PayloadMode::SignedChunks) => payload::SIGNED_CHUNKS,
        (None, PayloadMode::SignedTrailer) => payload::SIGNED_CHUNKS_WITH_TRAILER,
    };
    text.to_owned()
}

async fn compute_sha256(payload: Payload) -> String {
    let mut hasher = Sha256::new();
    for chunk in payload.into_chunks(CHUNK_SIZE) {
        hasher.update(chunk);
        // A large part takes tens of milliseconds, which would distort other requests' latencies.
        tokio::task::yield_now().await;
    }
    hex::encode(hasher.finalize())
}

/// Wraps `chunks` in aws-chunked framing.
fn frame_chunks(
    chunks: impl Iterator<Item = Bytes> + Send + 'static,
    mode: PayloadMode,
    signer: ChunkSigner,
) -> Chunks {
    let mut signer = mode.has_signed_chunks().then_some(signer);
    let mut checksum = crc_fast::Digest::new(CrcAlgorithm::Crc32IsoHdlc);
    Box::new(chunks.chain(iter::once(Bytes::new())).map(move |data| {
        let mut header = format!("{:x}", data.len());
        if let Some(signer) = &mut signer {
            let signature = signer.sign_chunk(&Sha256::digest(&data).into());
            header += &format!("{CHUNK_SIGNATURE_PREFIX}{signature}");
        }
        header += CRLF;
        checksum.update(&data);
        if data.is_empty() && mode.has_trailer() {
            let value = BASE64_STANDARD.encode((checksum.finalize() as u32).to_be_bytes());
            header += &format!("{TRAILER_NAME}:{value}{CRLF}");
            if let Some(signer) = &signer {
                let signature = signer.sign_trailer(TRAILER_NAME, &value);
                header += &format!("{TRAILER_SIGNATURE_PREFIX}{signature}{CRLF}");
            }
        }
        [header.as_bytes(), &data, CRLF.as_bytes()].concat().into()
    }))
}
