//! Requests with a signing time, which keys and buckets put in order.

use barrow_gateway::RequestWatch;
use barrow_protocol::records::{RequestTimes, SignedRequest};
use barrow_types::{ObjectKey, Timestamp};
use tokio::time::Instant;

use super::Connection;

impl Connection {
    /// Starts to watch a request for `key` that arrives now, as the S3 server does. `key` is empty in
    /// a request for its bucket.
    pub fn watch_request(
        &self,
        key: &ObjectKey,
        signed_at: Timestamp,
        arrived_at: Timestamp,
    ) -> SignedRequest {
        let gateway = &self.node.gateway;
        let watch = RequestWatch::new(&gateway.environment, Instant::now());
        gateway.start_watching(&watch, key.clone(), None);
        SignedRequest::new(RequestTimes::new(signed_at, arrived_at, None), watch)
    }
}
