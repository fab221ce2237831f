//! A small S3 client that behaves on the wire as the stock SDKs do.
//!
//! A [`Client`] signs a [`Request`], waits for `100 Continue`, streams the body in one of the five
//! [`PayloadMode`]s, and retries with backoff on the next endpoint. The common operations have
//! typed methods; [`Client::send`] and [`Client::send_once`] take any other request.
//!
//! [`Content`] describes reproducible bytes of any length, so that tools and tests can upload and
//! verify terabytes without storing them.

mod body;
mod client;
mod connection;
mod content;
mod error;
mod link;
mod multipart;
mod objects;
mod options;
mod payload_mode;
mod request;
mod response;
mod retry_quota;
mod signing;
mod streams;
mod versions;

pub use barrow_signature::Credentials;
pub use barrow_tls::KeyExchange;
pub use body::BodyFault;
pub use client::{Client, Clock, Statistics};
pub use connection::Endpoint;
pub use content::{Content, Payload};
pub use error::{Error, Result};
pub use http::{Method, StatusCode};
pub use multipart::{ListedPart, Part, Upload};
pub use objects::ObjectSummary;
pub use options::ClientOptions;
pub use payload_mode::PayloadMode;
pub use request::Request;
pub use response::{Response, StreamingResponse};
pub use versions::ListedVersion;
