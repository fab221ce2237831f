//! The S3 HTTP API.
//!
//! [`serve`] runs a listener. Each request passes through these modules in order:
//!
//! 1. `server` and `http_server` own the socket: TLS, limits, and closing without a reset.
//!    `connection` holds what they share with a request.
//! 2. `service` assigns the request id, runs the steps below, and logs the outcome.
//! 3. `authentication` verifies the signature of the headers.
//! 4. `routing` selects the operation and refuses what is not supported.
//! 5. `admission` waits for a permit, or has the gateway do so for a part, object or copy. No body
//!    is read, and no `100 Continue` sent, before it.
//!    `isolation` tells it when the node is cut off from the cluster. With the permit,
//!    `revocation` confirms that the access key is not revoked.
//! 6. `operations` calls the store, with one file per family. `payload` decodes and verifies the
//!    body as the store pulls it.
//!
//! `cors` answers preflights, and adds its headers to the responses that a browser receives.
//! `deadlines` limits the retries of a request.
//! `state` holds what all requests share.
//! `audit` collects what a request did, and emits its line of the audit log.
//! `unsent_documents` bounds the memory of large responses.
//! `withdrawal` fails the health check of a node that is far slower than its peers.
//! `outbound` has the HTTP clients of webhooks and remotes.
//! `protocol` holds the text formats of headers and documents, and does no I/O.

mod admin_call;
mod admin_handler;
mod admission;
mod audit;
mod authentication;
mod causes;
mod connection;
mod cors;
mod deadlines;
mod error;
mod header_case;
mod http_server;
mod isolation;
mod operation;
mod operations;
mod outbound;
mod partial_isolation;
mod payload;
mod pool_permit;
mod pools;
mod protocol;
mod quota;
mod rate_monitor;
mod request;
mod request_count;
mod request_id;
mod response;
mod revocation;
mod routing;
mod server;
mod service;
mod signing_order;
mod state;
mod unsent_documents;
mod withdrawal;

pub use admin_handler::{AdminAccess, AdminHandler, QuorumRequirement};
pub use error::{ErrorCode, Result, S3Error};
pub use outbound::create_targets;
pub use payload::chunked;
pub use protocol::target::check_bucket_name;
pub use protocol::versions::parse_version_id;
pub use response::{Response, ResponseExt, create_body};
pub use server::{ServerOptions, bind_listener, serve};
