//! Key derivation, and the signatures of requests, chunks and trailers.

use std::fmt;
use std::time::SystemTime;

use hmac::{Hmac, KeyInit, Mac};
use jiff::civil::DateTime;
use jiff::tz::Offset;
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::{ALGORITHM, CanonicalRequest, payload};

const TIMESTAMP_FORMAT: &str = "%Y%m%dT%H%M%SZ";
const UNIX_EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

/// Formats `time` as `x-amz-date` carries it, for example `20130524T000000Z`.
pub fn format_timestamp(time: SystemTime) -> String {
    convert_to_utc(time).strftime(TIMESTAMP_FORMAT).to_string()
}

/// Limits `time` to the years 1970 to 9999. A `jiff::Timestamp` would lack the last day of those.
pub fn convert_to_utc(time: SystemTime) -> DateTime {
    UNIX_EPOCH.saturating_add(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

/// Returns the time at which a clock with `offset` shows `date_time`.
pub fn convert_to_system_time(date_time: DateTime, offset: Offset) -> Option<SystemTime> {
    let utc = date_time.checked_sub(offset.duration_since(Offset::UTC)).ok()?;
    let since_epoch = utc.duration_since(UNIX_EPOCH);
    if since_epoch.is_negative() {
        SystemTime::UNIX_EPOCH.checked_sub(since_epoch.unsigned_abs())
    } else {
        SystemTime::UNIX_EPOCH.checked_add(since_epoch.unsigned_abs())
    }
}

/// Parses the output of [`format_timestamp`].
pub fn parse_timestamp(text: &str) -> Option<SystemTime> {
    convert_to_system_time(DateTime::strptime(TIMESTAMP_FORMAT, text).ok()?, Offset::UTC)
}

/// An HMAC-SHA256 value. It displays as hexadecimal and compares in constant time.
#[derive(Clone, Copy, Debug, Eq)]
pub struct Signature([u8; 32]);

impl Signature {
    pub fn from_hex(text: impl AsRef<[u8]>) -> Option<Self> {
        hex::FromHex::from_hex(text).ok().map(Self)
    }
}

impl PartialEq for Signature {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl fmt::Display for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// A secret key bound to the time and region of one request.
#[derive(Clone)]
pub struct Signer {
    key: [u8; 32],
    timestamp: String,
    scope: String,
}

impl Signer {
    pub fn new(secret_key: &str, region: &str, time: SystemTime) -> Self {
        let timestamp = format_timestamp(time);
        let scope = [&timestamp[..8], region, "s3", "aws4_request"];
        let date_key = compute_hmac(format!("AWS4{secret_key}").as_bytes(), scope[0]);
        let key = scope[1..].iter().fold(date_key, |key, field| compute_hmac(&key, field));
        Self { key, scope: scope.join("/"), timestamp }
    }

    /// Returns the value of `x-amz-date`.
    pub fn get_timestamp(&self) -> &str {
        &self.timestamp
    }

    /// Returns `DATE/REGION/s3/aws4_request`.
    pub fn get_scope(&self) -> &str {
        &self.scope
    }

    pub fn sign_request(&self, request: &CanonicalRequest<'_>) -> Signature {
        self.sign_text("", &hex::encode(request.compute_digest()))
    }

    fn sign_text(&self, algorithm_suffix: &str, text: &str) -> Signature {
        let Self { key, timestamp, scope } = self;
        let message = format!("{ALGORITHM}{algorithm_suffix}\n{timestamp}\n{scope}\n{text}");
        Signature(compute_hmac(key, &message))
    }
}

/// Signs the chunks of one streaming payload in order. Each signature covers the previous one.
#[derive(Clone)]
pub struct ChunkSigner {
    signer: Signer,
    previous: Signature,
}

impl ChunkSigner {
    pub fn new(signer: Signer, request_signature: Signature) -> Self {
        Self { signer, previous: request_signature }
    }

    /// Signs the next chunk, given the SHA-256 of its data. The last chunk is empty.
    pub fn sign_chunk(&mut self, data_sha256: &[u8; 32]) -> Signature {
        let text = format!("{}\n{}\n{}", self.previous, payload::EMPTY, hex::encode(data_sha256));
        self.previous = self.signer.sign_text("-PAYLOAD", &text);
        self.previous
    }

    /// Signs the trailing header that follows the last chunk.
    pub fn sign_trailer(&self, name: &str, value: &str) -> Signature {
        let digest = hex::encode(Sha256::digest(format!("{name}:{value}\n")));
        self.signer.sign_text("-TRAILER", &format!("{}\n{digest}", self.previous))
    }
}

fn compute_hmac(key: &[u8], message: &str) -> [u8; 32] {
    let hmac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts a key of any length");
    hmac.chain_update(message).finalize().into_bytes().into()
}
