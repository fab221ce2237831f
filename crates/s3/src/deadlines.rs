//! The deadline of a request, after which none of its retry loops starts another attempt.

use std::time::Duration;

use tokio::time::Instant;

use crate::operation::Operation;
use crate::request::Request;

/// Twice the time for which stock clients wait for a response. It starts again at the end of a body.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_mins(2);
/// For operations that rebuild a master's shards or delete 1,000 keys, while their client waits.
pub(crate) const LONG_REQUEST_TIMEOUT: Duration = Duration::from_hours(6);

impl Request {
    pub fn get_deadline(&self, operation: Operation) -> Instant {
        use Operation::*;
        let timeout = match operation {
            CompleteMultipartUpload | DeleteObjects => LONG_REQUEST_TIMEOUT,
            PutObject | CopyObject | UploadPart | UploadPartCopy => {
                self.service.pools.bodies.get_queue_timeout() + REQUEST_TIMEOUT
            }
            _ => REQUEST_TIMEOUT,
        };
        self.arrival + timeout
    }
}
