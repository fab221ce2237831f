//! The id of one request.

use std::fmt;

/// Appears in the response and in every log line of a request.
#[derive(Clone, Copy)]
pub(crate) struct RequestId(u64);

impl RequestId {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn get_nonce(self) -> u32 {
        self.0 as u32
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016X}", self.0)
    }
}
