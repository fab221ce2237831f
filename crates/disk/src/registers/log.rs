//! The write-ahead log, and the memory that serves its contents until the next checkpoint.
//!
//! A redb commit writes many scattered pages. A batch therefore costs only one append to the
//! log, and a checkpoint moves many registers into redb at once. The log is then zeroed. A crash
//! in between is harmless, since replay only moves a register forward. A corrupt frame ends the
//! replay. If a later frame shows that it was not merely torn, the database becomes blank.
//!
//! Otherwise nothing tells an interrupted append from a damaged frame that was acknowledged. The disk
//! then catches up as after a rollback, and until then no reset relies on its records.

use std::collections::BTreeMap;

use barrow_consensus::AcceptorState;
use barrow_types::encoding::{DecodeError, Versioned};
use serde::{Deserialize, Serialize};

use super::RegisterVersion;
use super::format::RegisterKey;

/// Bytes of registers that are kept after a read.
const READ_CACHE_SIZE: usize = 256 << 10;

pub(super) type RegisterMap = BTreeMap<RegisterKey, AcceptorState>;

/// The registers that one batch changed. On disk it follows its length and its CRC-32C.
#[derive(Serialize, Deserialize)]
pub(super) struct LogFrame(pub RegisterMap);

impl Versioned for LogFrame {
    const FORMAT_NAME: &str = "register log frame";
    const FORMAT_VERSION: u8 = 1;
}

impl LogFrame {
    pub fn encode_with_header(&self) -> Vec<u8> {
        let body = self.to_bytes();
        let header = [body.len() as u32, crc_fast::crc32_iscsi(&body)].map(u32::to_le_bytes);
        [header.as_flattened(), &body].concat()
    }

    /// Decodes the frames before the first one that is torn or corrupt, or the zeros at the end.
    /// Also returns the offset at which they end.
    pub fn decode_log(log: &[u8]) -> Result<(Vec<Self>, u64), DecodeError> {
        let mut offset = 0;
        let take_body = || {
            let (length, rest) = log[offset..].split_first_chunk()?;
            let (crc, rest) = rest.split_first_chunk()?;
            let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            let is_intact = !body.is_empty() && crc_fast::crc32_iscsi(body).to_le_bytes() == *crc;
            offset = is_intact.then_some(log.len() - rest.len())?;
            Some(body)
        };
        let frames: Result<_, _> = std::iter::from_fn(take_body).map(Self::from_bytes).collect();
        Ok((frames?, offset as u64))
    }

    /// Returns whether `log` has anything but zeros after the frames that end at `offset`.
    pub fn has_undecoded_bytes(log: &[u8], offset: u64) -> bool {
        log[offset as usize..].iter().any(|&byte| byte != 0)
    }

    /// Decodes the frames that follow the torn or corrupt one at `offset`. It relies on that frame's
    /// length, because a search could mistake the bytes of an inline object for a frame.
    pub fn decode_later_frames(log: &[u8], offset: u64) -> Vec<Self> {
        let decode_frames = || {
            let (length, rest) = log[offset as usize..].split_first_chunk()?;
            let rest = rest.get(size_of::<u32>() + u32::from_le_bytes(*length) as usize..)?;
            Some(Self::decode_log(rest).ok()?.0)
        };
        decode_frames().unwrap_or_default()
    }
}

/// The durable registers that can be read without I/O.
#[derive(Default)]
pub(super) struct MemoryTable {
    /// In the log, and newer than in redb.
    pub logged: RegisterMap,
    /// Equal to redb.
    cached: RegisterMap,
    cached_size: usize,
    pub checkpoint_count: u64,
}

impl MemoryTable {
    pub fn find_register(&self, key: &RegisterKey) -> Option<AcceptorState> {
        self.logged.get(key).or_else(|| self.cached.get(key)).cloned()
    }

    pub fn list_logged_versions(&self) -> BTreeMap<RegisterKey, RegisterVersion> {
        self.logged.iter().map(|(key, state)| (*key, state.into())).collect()
    }

    /// Keeps `state`, which was read from redb, unless a checkpoint has finished since the read
    /// began at `checkpoint_count`.
    pub fn cache_register(
        &mut self,
        key: RegisterKey,
        state: AcceptorState,
        checkpoint_count: u64,
    ) {
        if checkpoint_count != self.checkpoint_count {
            return;
        }
        if self.cached_size >= READ_CACHE_SIZE {
            (self.cached, self.cached_size) = (RegisterMap::new(), 0);
        }
        self.cached_size += size_of::<AcceptorState>() + state.accepted.value.payload.body.len();
        self.cached.insert(key, state);
    }

    /// Drops the cached registers too, because a checkpoint also writes some that were never logged.
    pub fn finish_checkpoint(&mut self) {
        *self = Self { checkpoint_count: self.checkpoint_count + 1, ..Self::default() };
    }
}
