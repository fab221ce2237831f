//! The wire format of a stream.
//!
//! A frame is a [`Prefix`], whose body is the header and whose tag is the payload's size, followed
//! by both. The payload has no checksum here, because shard blocks have their own. [`END_MARKER`]
//! ends one direction, after which the connection can carry another stream.

use std::io::{self, IoSlice};

use barrow_buffer::AlignedBuffer;
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use super::check_size;
use super::connection::write_slices;
use super::prefix::{PREFIX_SIZE, Prefix, encode_prefix};
use crate::{Frame, MAX_MESSAGE_SIZE, MAX_PAYLOAD_SIZE, RpcError};

const END_MARKER: [u8; PREFIX_SIZE] = [0xff; PREFIX_SIZE];

/// The encoded prefix of a frame whose sizes are within their limits.
#[derive(Clone, Copy)]
pub(super) struct FramePrefix([u8; PREFIX_SIZE]);

impl FramePrefix {
    pub(super) fn for_frame(header: &[u8], payload: &[Bytes]) -> Result<Self, RpcError> {
        Self::new(header, payload.iter().map(Bytes::len).sum())
    }

    pub(super) fn new(header: &[u8], payload_size: usize) -> Result<Self, RpcError> {
        check_size(header.len(), MAX_MESSAGE_SIZE)?;
        check_size(payload_size, MAX_PAYLOAD_SIZE)?;
        Ok(Self(encode_prefix(payload_size as u64, header)))
    }
}

pub(super) async fn write_frame(
    writer: &mut (impl AsyncWrite + Unpin),
    FramePrefix(prefix): FramePrefix,
    header: &[u8],
    payload: &[Bytes],
) -> io::Result<()> {
    let chunks = [&prefix, header].into_iter().chain(payload.iter().map(Bytes::as_ref));
    let mut slices: Vec<_> = chunks.map(IoSlice::new).collect();
    write_slices(writer, &mut slices).await
}

pub(super) async fn write_end_marker(writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    write_slices(writer, &mut [IoSlice::new(&END_MARKER)]).await
}

/// Holds a partly received frame, so that a cancelled read loses nothing.
#[derive(Default)]
pub struct FrameReader {
    prefix: PartialBuffer<[u8; PREFIX_SIZE]>,
    header: Option<PartialBuffer<Vec<u8>>>,
    payload: Option<PartialBuffer<AlignedBuffer>>,
}

impl FrameReader {
    /// Returns `None` for the end marker, and reads no byte past it.
    pub async fn read_frame(
        &mut self,
        reader: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<Frame>> {
        fill_buffer(reader, &mut self.prefix.bytes, &mut self.prefix.filled_size).await?;
        if self.prefix.bytes == END_MARKER {
            return Ok(None);
        }
        let prefix = Prefix::from_bytes(&self.prefix.bytes)?;
        let payload_size = prefix.tag as usize;
        check_size(payload_size, MAX_PAYLOAD_SIZE).map_err(io::Error::other)?;
        let header =
            self.header.get_or_insert_with(|| PartialBuffer::new(vec![0; prefix.body_size]));
        fill_buffer(reader, &mut header.bytes, &mut header.filled_size).await?;
        prefix.verify_body(&header.bytes)?;
        if payload_size > 0 {
            let allocate_payload = || PartialBuffer::new(AlignedBuffer::allocate(payload_size));
            let payload = self.payload.get_or_insert_with(allocate_payload);
            fill_buffer(reader, &mut payload.bytes, &mut payload.filled_size).await?;
        }
        let Self { header, payload, .. } = std::mem::take(self);
        Ok(Some(Frame {
            header: header.map(|header| header.bytes.into()).unwrap_or_default(),
            payload: payload.map(|payload| payload.bytes.freeze()).unwrap_or_default(),
        }))
    }

    /// Fails if the peer sends a frame instead of the end marker.
    pub(super) async fn read_end_marker(
        &mut self,
        reader: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<()> {
        fill_buffer(reader, &mut self.prefix.bytes, &mut self.prefix.filled_size).await?;
        if self.prefix.bytes == END_MARKER {
            Ok(())
        } else {
            Err(io::ErrorKind::InvalidData.into())
        }
    }
}

#[derive(Default)]
struct PartialBuffer<T> {
    bytes: T,
    filled_size: usize,
}

impl<T> PartialBuffer<T> {
    fn new(bytes: T) -> Self {
        Self { bytes, filled_size: 0 }
    }
}

async fn fill_buffer(
    reader: &mut (impl AsyncRead + Unpin),
    buffer: &mut [u8],
    filled_size: &mut usize,
) -> io::Result<()> {
    while *filled_size < buffer.len() {
        match reader.read(&mut buffer[*filled_size..]).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => *filled_size += byte_count,
        }
    }
    Ok(())
}
