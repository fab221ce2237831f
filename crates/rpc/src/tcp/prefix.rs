//! The checksummed prefix of a control message or stream frame.
//!
//! TCP's checksum misses damage that occurs in a network card, a switch or a proxy. The prefix has
//! a CRC of its own, because a reader with a damaged size would wait for bytes that never come.
//! The format is the same under TLS, which costs far more than these CRCs.
//!
//! ```text
//! body size: u32 | tag: u64 | CRC-32C of the body: u32 | CRC-32C of these 16 bytes: u32
//! ```

use std::io;

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi;

use super::check_size;
use crate::MAX_MESSAGE_SIZE;

pub const PREFIX_SIZE: usize = 20;
const FIELDS_SIZE: usize = PREFIX_SIZE - size_of::<u32>();

/// Returns the bytes that precede `body`. `tag` is a call's id, or the size of a frame's payload.
pub fn encode_prefix(tag: u64, body: &[u8]) -> [u8; PREFIX_SIZE] {
    let mut bytes = [0; PREFIX_SIZE];
    let (fields, checksum) = bytes.split_at_mut(FIELDS_SIZE);
    let mut unwritten = &mut *fields;
    unwritten.put_u32(body.len() as u32);
    unwritten.put_u64(tag);
    unwritten.put_u32(crc32_iscsi(body));
    checksum.copy_from_slice(&crc32_iscsi(fields).to_be_bytes());
    bytes
}

#[derive(Clone, Copy)]
pub(super) struct Prefix {
    pub(super) body_size: usize,
    pub(super) tag: u64,
    body_checksum: u32,
}

impl Prefix {
    pub(super) fn from_bytes(bytes: &[u8; PREFIX_SIZE]) -> io::Result<Self> {
        let (mut fields, mut checksum) = bytes.split_at(FIELDS_SIZE);
        verify_checksum(fields, checksum.get_u32())?;
        let body_size = fields.get_u32() as usize;
        check_size(body_size, MAX_MESSAGE_SIZE).map_err(io::Error::other)?;
        Ok(Self { body_size, tag: fields.get_u64(), body_checksum: fields.get_u32() })
    }

    pub(super) fn verify_body(self, body: &[u8]) -> io::Result<()> {
        verify_checksum(body, self.body_checksum)
    }
}

fn verify_checksum(bytes: &[u8], expected: u32) -> io::Result<()> {
    if crc32_iscsi(bytes) == expected {
        return Ok(());
    }
    const MESSAGE: &str = "a message from another node does not match its checksum";
    metrics::counter!("barrow_rpc_checksum_mismatches_total").increment(1);
    tracing::warn!("{MESSAGE}; closing the connection");
    Err(io::Error::new(io::ErrorKind::InvalidData, MESSAGE))
}
