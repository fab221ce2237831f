//! The wire form of a report that gains fields without a new message.

use std::marker::PhantomData;

use barrow_types::encoding::DecodeError;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A `T` in JSON. A reader ignores the fields that it does not know, and `#[serde(default)]` supplies
/// those that the sender's program lacks.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct JsonReport<T> {
    bytes: Bytes,
    #[serde(skip)]
    report: PhantomData<fn() -> T>,
}

impl<T: Serialize + DeserializeOwned> JsonReport<T> {
    pub fn new(report: &T) -> Self {
        let bytes = serde_json::to_vec(report).expect("the maps of a report have string keys");
        Self { bytes: bytes.into(), report: PhantomData }
    }

    pub fn decode_report(&self) -> Result<T, DecodeError> {
        serde_json::from_slice(&self.bytes).map_err(|_| DecodeError::Malformed { format: "report" })
    }
}
