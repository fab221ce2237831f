//! Which index keys a listing covers, and how it groups them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Sorts after every byte of UTF-8 text.
const AFTER_ALL_TEXT: u8 = 0xff;

/// The start of what remains to be scanned. Every name before it has been.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Position {
    At(Bytes),
    End,
}

impl Position {
    pub fn is_after(&self, name: &[u8]) -> bool {
        match self {
            Self::At(start) => name < &start[..],
            Self::End => true,
        }
    }
}

/// The index keys that start with `prefix`. The *name* of such a key is its common prefix if the
/// rest contains `delimiter`, and otherwise the key itself. Names sort as their keys do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Selection {
    pub prefix: Bytes,
    /// Empty if keys are not grouped.
    pub delimiter: Bytes,
}

impl Selection {
    pub fn new(prefix: impl Into<Bytes>, delimiter: &str) -> Self {
        Self { prefix: prefix.into(), delimiter: delimiter.to_owned().into() }
    }

    /// Returns the exclusive upper bound of the selected keys.
    pub fn get_end(&self) -> Bytes {
        append_byte(&self.prefix, AFTER_ALL_TEXT)
    }

    pub fn find_common_prefix(&self, key: &Bytes) -> Option<Bytes> {
        let rest = key.strip_prefix(&self.prefix[..]).filter(|_| !self.delimiter.is_empty())?;
        let offset = rest.windows(self.delimiter.len()).position(|text| text == self.delimiter)?;
        Some(key.slice(..self.prefix.len() + offset + self.delimiter.len()))
    }

    pub fn get_name(&self, key: &Bytes) -> Bytes {
        self.find_common_prefix(key).unwrap_or_else(|| key.clone())
    }

    /// Returns the lowest selected key whose name sorts after `key`.
    pub fn get_successor(&self, key: &Bytes) -> Bytes {
        match self.find_common_prefix(key) {
            Some(common_prefix) => append_byte(&common_prefix, AFTER_ALL_TEXT),
            None => append_byte(key, 0).max(self.prefix.clone()),
        }
    }
}

fn append_byte(bytes: &[u8], last: u8) -> Bytes {
    [bytes, &[last]].concat().into()
}
