//! Responses, streamed or buffered.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::connection::{Connection, ConnectionPool};
use crate::{Content, Error, Result};

/// An error quotes at most this many bytes of a body that is not in the expected format.
const MAX_QUOTED_SIZE: usize = 1024;

/// A response with its whole body.
#[derive(Clone, Debug)]
pub struct Response {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ErrorDocument {
    code: String,
    #[serde(default)]
    message: String,
}

impl Response {
    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    pub fn get_text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }

    fn quote_body(&self) -> String {
        String::from_utf8_lossy(&self.body[..self.body.len().min(MAX_QUOTED_SIZE)]).into_owned()
    }

    pub fn parse_xml<T: DeserializeOwned>(&self) -> Result<T> {
        quick_xml::de::from_reader(&self.body[..])
            .map_err(|error| Error::InvalidResponse(format!("{error} in {:?}", self.quote_body())))
    }

    pub(crate) fn require_header(&self, name: &str) -> Result<String> {
        let value = self.get_header(name).map(str::to_owned);
        value.ok_or_else(|| Error::InvalidResponse(format!("header {name} is missing")))
    }

    /// Returns the error that the body describes. Complete can send one under status 200.
    pub fn parse_error(&self) -> Option<Error> {
        let ErrorDocument { code, message } = self.parse_xml().ok()?;
        Some(Error::Service { status: self.status, code, message })
    }
}

/// A response whose body is still on the connection. Dropping it early closes the connection.
pub struct StreamingResponse {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub(crate) body: Incoming,
    pub(crate) timeout: Duration,
    pub(crate) max_buffered_size: usize,
    pub(crate) connection: Option<Connection>,
    pub(crate) pool: Arc<ConnectionPool>,
}

impl StreamingResponse {
    /// Returns the next bytes of the body, or `None` at its end.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let frame = tokio::time::timeout(self.timeout, self.body.frame()).await;
        let frame = frame.map_err(|_| Error::Timeout(self.timeout))?.transpose()?;
        let chunk = frame.and_then(|frame| frame.into_data().ok());
        // After an error status, part of the request body may be unsent.
        if chunk.is_none()
            && self.status.is_success()
            && let Some(connection) = self.connection.take()
        {
            self.pool.return_connection(connection);
        }
        Ok(chunk)
    }

    /// A body beyond `max_response_size` is an error. If the status is one too, it is cut off instead.
    pub async fn read_to_end(mut self) -> Result<Response> {
        let (mut body, limit) = (Vec::new(), self.max_buffered_size);
        while body.len() <= limit
            && let Some(chunk) = self.read_chunk().await?
        {
            body.extend_from_slice(&chunk);
        }
        if body.len() > limit && self.status.is_success() {
            return Err(Error::InvalidResponse(format!("the body has more than {limit} bytes")));
        }
        Ok(Response { status: self.status, headers: self.headers, body: body.into() })
    }

    /// Compares the rest of the body with `expected` in constant memory.
    pub async fn verify_body(mut self, mut expected: Content) -> Result<()> {
        while let Some(chunk) = self.read_chunk().await? {
            expected.verify_prefix(&chunk)?;
        }
        expected.verify_end()
    }

    /// Turns a status other than 2xx into [`Error::Service`].
    pub async fn check_status(self) -> Result<Self> {
        if self.status.is_success() {
            return Ok(self);
        }
        let response = self.read_to_end().await?;
        Err(response.parse_error().unwrap_or_else(|| Error::Service {
            status: response.status,
            code: response.status.canonical_reason().unwrap_or("Unknown").replace(' ', ""),
            message: response.quote_body(),
        }))
    }
}
