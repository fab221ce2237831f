//! Request bodies: literal bytes, or pseudorandom bytes that are a function of seed and offset.

use std::ops::Range;

use bytes::Bytes;

use crate::{Error, Result};

const WORD_SIZE: usize = size_of::<u64>();
/// Verification generates this many bytes at a time, which keeps them in the L1 cache.
const VERIFY_BLOCK_SIZE: usize = 8 << 10;

/// A range of the endless pseudorandom byte sequence that a seed defines.
///
/// Every 8-byte word depends on its own index, so a block that is misplaced, repeated or taken from
/// another object fails verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content {
    key: u64,
    offset: u64,
    length: u64,
}

impl Content {
    pub fn new(seed: u64, length: u64) -> Self {
        Self { key: generate_word(0, seed.wrapping_add(1)), offset: 0, length }
    }

    pub fn len(&self) -> u64 {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the bytes in `range`, which is relative to the start of `self`.
    pub fn slice(&self, range: Range<u64>) -> Self {
        let Range { start, end } = range;
        assert!(start <= end && end <= self.length, "{start}..{end} is not in 0..{}", self.length);
        Self { key: self.key, offset: self.offset + start, length: end - start }
    }

    /// Returns consecutive slices of `part_size` bytes; the last one may be shorter.
    pub fn split_parts(self, part_size: u64) -> impl Iterator<Item = Self> + Send {
        (0..self.length.div_ceil(part_size)).map(move |index| {
            self.slice(index * part_size..self.length.min((index + 1) * part_size))
        })
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut buffer = Vec::new();
        let range = self.generate_into(&mut buffer);
        Bytes::from(buffer.into_flattened()).slice(range)
    }

    /// Checks that `self` starts with `actual`, and advances past those bytes.
    pub fn verify_prefix(&mut self, actual: &[u8]) -> Result<()> {
        if actual.len() as u64 > self.length {
            return Err(Error::ContentMismatch { offset: self.offset + self.length });
        }
        let mut buffer = Vec::new();
        for block in actual.chunks(VERIFY_BLOCK_SIZE) {
            let prefix = self.split_to(block.len() as u64);
            let range = prefix.generate_into(&mut buffer);
            let expected = &buffer.as_flattened()[range];
            if block != expected {
                let equal_count = block.iter().zip(expected).take_while(|(a, b)| a == b).count();
                return Err(Error::ContentMismatch { offset: prefix.offset + equal_count as u64 });
            }
        }
        Ok(())
    }

    /// Checks that [`Self::verify_prefix`] has consumed every byte.
    pub fn verify_end(&self) -> Result<()> {
        if self.is_empty() { Ok(()) } else { Err(Error::ContentMismatch { offset: self.offset }) }
    }

    fn split_to(&mut self, length: u64) -> Self {
        let prefix = self.slice(0..length);
        *self = self.slice(length..self.length);
        prefix
    }

    /// Replaces `words` with the words that cover `self`, and returns its byte range among them.
    fn generate_into(&self, words: &mut Vec<[u8; WORD_SIZE]>) -> Range<usize> {
        let start = self.offset as usize % WORD_SIZE;
        let end = start + self.length as usize;
        let (key, first_index) = (self.key, self.offset / WORD_SIZE as u64);
        words.clear();
        words.extend(
            (0..end.div_ceil(WORD_SIZE))
                .map(|index| generate_word(key, first_index + index as u64).to_le_bytes()),
        );
        start..end
    }
}

/// Hashes a counter with one folded 128-bit multiplication.
#[inline(always)]
fn generate_word(key: u64, index: u64) -> u64 {
    let counter = key.wrapping_add(index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let product = u128::from(counter) * u128::from(counter ^ 0xd6e8_feb8_6659_fd93);
    product as u64 ^ (product >> 64) as u64
}

/// The body of a request. Cloning it is cheap, so every attempt can send it from the start.
#[derive(Clone, Debug)]
pub enum Payload {
    Literal(Bytes),
    Generated(Content),
}

impl Payload {
    pub fn len(&self) -> u64 {
        match self {
            Self::Literal(bytes) => bytes.len() as u64,
            Self::Generated(content) => content.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the bytes in chunks of `chunk_size`; the last one may be shorter.
    pub(crate) fn into_chunks(mut self, chunk_size: u64) -> impl Iterator<Item = Bytes> + Send {
        std::iter::from_fn(move || {
            let length = chunk_size.min(self.len());
            (length > 0).then(|| match &mut self {
                Self::Literal(bytes) => bytes.split_to(length as usize),
                Self::Generated(content) => content.split_to(length).to_bytes(),
            })
        })
    }
}

impl From<Content> for Payload {
    fn from(content: Content) -> Self {
        Self::Generated(content)
    }
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        Self::Literal(bytes)
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Literal(bytes.into())
    }
}

impl From<String> for Payload {
    fn from(text: String) -> Self {
        Self::Literal(text.into())
    }
}

impl From<&str> for Payload {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verify_bytes(mut expected: Content, actual: &[u8]) -> Result<()> {
        actual.chunks(4099).try_for_each(|chunk| expected.verify_prefix(chunk))?;
        expected.verify_end()
    }

    #[test]
    fn slices_equal_the_same_range_of_the_whole() {
        let content = Content::new(7, 1000);
        for (start, end) in [(0, 0), (0, 1), (3, 5), (7, 9), (8, 16), (13, 1000)] {
            let expected = content.to_bytes().slice(start..end);
            assert_eq!(content.slice(start as u64..end as u64).to_bytes(), expected);
        }
    }

    #[test]
    fn verification_reports_the_first_wrong_offset() {
        let content = Content::new(7, 30_001);
        verify_bytes(content, &content.to_bytes()).unwrap();
        let mut flipped = content.to_bytes().to_vec();
        flipped[20_000] ^= 1;
        for (actual, expected_offset) in [
            (flipped.into(), 20_000),
            (Content::new(8, 30_001).to_bytes(), 0),
            (Content::new(7, 30_000).to_bytes(), 30_000),
            (Content::new(7, 30_002).to_bytes(), 30_001),
        ] {
            let error = verify_bytes(content, &actual).unwrap_err();
            assert!(
                matches!(error, Error::ContentMismatch { offset } if offset == expected_offset)
            );
        }
    }
}
