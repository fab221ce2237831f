//! A request before it is signed.

use std::time::{Duration, SystemTime};

use http::Method;

use crate::{BodyFault, Payload, PayloadMode};

/// A path-style request. The path and the query are given without percent-encoding.
#[derive(Clone, Debug)]
pub struct Request {
    pub(crate) method: Method,
    pub(crate) path: String,
    pub(crate) query: Vec<(String, String)>,
    pub(crate) headers: Vec<(String, Vec<u8>)>,
    pub(crate) payload: Payload,
    pub(crate) payload_mode: PayloadMode,
    pub(crate) expects_continue: bool,
    pub(crate) body_fault: Option<BodyFault>,
    pub(crate) signing_time: Option<SystemTime>,
    pub(crate) lifetime: Option<Duration>,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self {
            method,
            path: path.into(),
            query: Vec::new(),
            headers: Vec::new(),
            payload: "".into(),
            payload_mode: PayloadMode::Signed,
            expects_continue: false,
            body_fault: None,
            signing_time: None,
            lifetime: None,
        }
    }

    pub fn for_object(method: Method, bucket: &str, key: &str) -> Self {
        Self::new(method, format!("/{bucket}/{key}"))
    }

    pub fn with_query(mut self, name: &str, value: impl ToString) -> Self {
        self.query.push((name.to_owned(), value.to_string()));
        self
    }

    /// Adds a signed header. It replaces one that the client would generate under the same name.
    pub fn with_header(self, name: &str, value: impl ToString) -> Self {
        self.with_raw_header(name, value.to_string())
    }

    /// Like [`Self::with_header`], for a `value` in any encoding.
    pub fn with_raw_header(mut self, name: &str, value: impl Into<Vec<u8>>) -> Self {
        self.headers.push((name.to_owned(), value.into()));
        self
    }

    /// A caller that sets an invocation id sends the attempts of that call itself, and numbers them.
    pub(crate) fn with_attempt_number(self, number: usize, maximum: u32) -> Self {
        if self.headers.iter().any(|(name, _)| name == "amz-sdk-invocation-id") {
            return self;
        }
        self.with_header("amz-sdk-request", format!("attempt={number}; max={maximum}"))
    }

    pub fn with_body(self, payload: impl Into<Payload>) -> Self {
        Self { payload: payload.into(), ..self }
    }

    pub fn with_payload_mode(self, payload_mode: PayloadMode) -> Self {
        Self { payload_mode, ..self }
    }

    /// Holds the body back until `100 Continue` arrives or `continue_timeout` passes.
    pub fn with_expect_continue(self) -> Self {
        Self { expects_continue: true, ..self }
    }

    pub fn with_body_fault(self, fault: BodyFault) -> Self {
        Self { body_fault: Some(fault), ..self }
    }

    /// Signs every attempt at `time`, like a delayed request or a client with a wrong clock.
    pub fn with_signing_time(self, time: SystemTime) -> Self {
        Self { signing_time: Some(time), ..self }
    }

    /// Signs in the query instead of a header, so that a server refuses the request `lifetime` after its
    /// signing time. The body is then unsigned.
    pub fn with_lifetime(self, lifetime: Duration) -> Self {
        Self { lifetime: Some(lifetime), payload_mode: PayloadMode::Unsigned, ..self }
    }

    pub(crate) fn get_header(&self, name: &str) -> Option<&str> {
        let header = self.headers.iter().find(|(other, _)| other.eq_ignore_ascii_case(name));
        str::from_utf8(&header?.1).ok()
    }
}
