//! Decodes `aws-chunked` bodies. There is no I/O, and chunk data is never copied or buffered.
//!
//! ```text
//! SIZE[;chunk-signature=HEX] CRLF DATA CRLF      (repeated)
//! 0[;chunk-signature=HEX] CRLF
//! [NAME:VALUE CRLF [x-amz-trailer-signature:HEX CRLF]]
//! CRLF
//! ```
//!
//! Data is returned before its chunk's signature is verified, because one chunk can be a whole
//! part. Nothing may be committed until [`ChunkDecoder::finish`] succeeds.

use std::collections::VecDeque;

use barrow_hashing::Sha256Sequence;
use barrow_signature::{ChunkSigner, Signature};
use bytes::{Buf, Bytes};

/// S3's minimum for every chunk but the last with data. It bounds the framing per byte of data.
pub const MIN_CHUNK_SIZE: u64 = 8192;
const MAX_LINE_LENGTH: usize = 256;
/// A checksum and its signature, and the empty lines that minio-go puts between and after them.
const MAX_TRAILER_LINE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChunkError {
    #[error("The aws-chunked framing of the body is malformed.")]
    MalformedChunk,
    #[error("A chunk other than the last has fewer than {MIN_CHUNK_SIZE} bytes.")]
    ChunkTooSmall,
    #[error("The trailer of the aws-chunked body is malformed.")]
    MalformedTrailer,
    #[error("The signature of a chunk or of the trailer is absent or does not match.")]
    SignatureMismatch,
    #[error("The aws-chunked body is truncated.")]
    Truncated,
}

/// The header that follows the last chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trailer {
    /// In lower case.
    pub name: String,
    pub value: String,
}

#[derive(Clone, Copy)]
enum State {
    ChunkHeader,
    Data { remaining_length: u64 },
    DataTerminator,
    Trailer { line_count: usize, is_terminated: bool },
}

pub struct ChunkDecoder {
    state: State,
    /// The part of a line that has arrived.
    line: Vec<u8>,
    has_short_chunk: bool,
    trailer: Option<Trailer>,
    verifier: Option<Verifier>,
}

struct Verifier {
    signer: ChunkSigner,
    chunk_hasher: Sha256Sequence,
    /// The signatures of the chunks that `chunk_hasher` has not yet returned a digest for.
    chunk_signatures: VecDeque<Option<Signature>>,
    trailer_signature: Option<Signature>,
}

impl ChunkDecoder {
    /// With a `signer`, every chunk and the trailer must carry a valid signature.
    pub fn new(signer: Option<ChunkSigner>) -> Self {
        let verifier = signer.map(|signer| Verifier {
            signer,
            chunk_hasher: Sha256Sequence::default(),
            chunk_signatures: VecDeque::new(),
            trailer_signature: None,
        });
        let state = State::ChunkHeader;
        Self { state, line: Vec::new(), has_short_chunk: false, trailer: None, verifier }
    }

    /// Consumes `input` up to the end of the next slice of data, and returns that slice. Returns
    /// `None` once `input` is empty. The decoder must not be used after an error.
    pub fn decode_next(&mut self, input: &mut Bytes) -> Result<Option<Bytes>, ChunkError> {
        while !input.is_empty() {
            if let State::Data { remaining_length } = self.state {
                return Ok(Some(self.take_data(input, remaining_length)));
            }
            let window = &input[..input.len().min(MAX_LINE_LENGTH - self.line.len())];
            let newline_index = window.iter().position(|&byte| byte == b'\n');
            let length = newline_index.map_or(window.len(), |index| index + 1);
            self.line.extend_from_slice(&window[..length]);
            input.advance(length);
            if newline_index.is_some() {
                let line = std::mem::take(&mut self.line);
                self.state = self.parse_line(&line)?;
            } else if self.line.len() == MAX_LINE_LENGTH {
                return Err(ChunkError::MalformedChunk);
            }
        }
        Ok(None)
    }

    /// Checks that the input was a complete body, and returns its trailer.
    pub fn finish(self) -> Result<Option<Trailer>, ChunkError> {
        if !matches!(self.state, State::Trailer { is_terminated: true, .. })
            || !self.line.is_empty()
        {
            return Err(ChunkError::Truncated);
        }
        if let (Some(verifier), Some(Trailer { name, value })) = (&self.verifier, &self.trailer)
            && verifier.trailer_signature != Some(verifier.signer.sign_trailer(name, value))
        {
            return Err(ChunkError::SignatureMismatch);
        }
        Ok(self.trailer)
    }

    fn take_data(&mut self, input: &mut Bytes, remaining_length: u64) -> Bytes {
        let data = input.split_to(remaining_length.min(input.len() as u64) as usize);
        if let Some(verifier) = &mut self.verifier {
            verifier.chunk_hasher.update(data.clone());
        }
        self.state = match remaining_length - data.len() as u64 {
            0 => State::DataTerminator,
            remaining_length => State::Data { remaining_length },
        };
        data
    }

    /// Returns the state that follows `line`, which includes its line ending.
    fn parse_line(&mut self, line: &[u8]) -> Result<State, ChunkError> {
        let line = str::from_utf8(line).map_err(|_| ChunkError::MalformedChunk)?;
        match (self.state, line.strip_suffix("\r\n")) {
            (State::ChunkHeader, Some(header)) => self.parse_chunk_header(header),
            (State::DataTerminator, Some("")) => self.end_chunk(false).map(|()| State::ChunkHeader),
            (State::Trailer { line_count: MAX_TRAILER_LINE_COUNT, .. }, _) => {
                Err(ChunkError::MalformedTrailer)
            }
            (State::Trailer { line_count, .. }, content) => {
                let is_terminated = content == Some("");
                if !is_terminated {
                    self.parse_trailer_line(line)?;
                }
                Ok(State::Trailer { line_count: line_count + 1, is_terminated })
            }
            _ => Err(ChunkError::MalformedChunk),
        }
    }

    fn parse_chunk_header(&mut self, header: &str) -> Result<State, ChunkError> {
        let (size, extension) = header.split_once(';').unwrap_or((header, ""));
        let size = u64::from_str_radix(size.trim_ascii_end(), 16)
            .map_err(|_| ChunkError::MalformedChunk)?;
        if let Some(verifier) = &mut self.verifier {
            let signature = extension.trim_ascii().strip_prefix("chunk-signature=");
            verifier.chunk_signatures.push_back(signature.and_then(Signature::from_hex));
        }
        if size == 0 {
            self.end_chunk(true)?;
            return Ok(State::Trailer { line_count: 0, is_terminated: false });
        }
        if self.has_short_chunk {
            return Err(ChunkError::ChunkTooSmall);
        }
        self.has_short_chunk = size < MIN_CHUNK_SIZE;
        Ok(State::Data { remaining_length: size })
    }

    /// Verifies every chunk whose digest is available. Chunks are hashed in groups.
    fn end_chunk(&mut self, is_last: bool) -> Result<(), ChunkError> {
        let Some(verifier) = &mut self.verifier else { return Ok(()) };
        verifier.chunk_hasher.end_message();
        if is_last {
            verifier.chunk_hasher.flush();
        }
        while let Some(digest) = verifier.chunk_hasher.pop_digest() {
            let expected = verifier.signer.sign_chunk(&digest);
            if verifier.chunk_signatures.pop_front().flatten() != Some(expected) {
                return Err(ChunkError::SignatureMismatch);
            }
        }
        Ok(())
    }

    fn parse_trailer_line(&mut self, line: &str) -> Result<(), ChunkError> {
        let (name, value) = line.split_once(':').ok_or(ChunkError::MalformedTrailer)?;
        let (name, value) = (name.to_ascii_lowercase(), value.trim().to_owned());
        match (&self.trailer, &mut self.verifier) {
            (None, _) => self.trailer = Some(Trailer { name, value }),
            (Some(_), Some(verifier)) if name == "x-amz-trailer-signature" => {
                verifier.trailer_signature = Signature::from_hex(value);
            }
            _ => return Err(ChunkError::MalformedTrailer),
        }
        Ok(())
    }
}
