//! Describes a request for the [order of requests](barrow_protocol::records::SigningOrder).

use std::sync::Arc;

use barrow_protocol::StoreError;
use barrow_protocol::records::{RequestTimes, SignedRequest};
use barrow_types::Timestamp;

use crate::authentication::find_signing_time;
use crate::connection::ConnectionState;
use crate::operation::Operation;
use crate::protocol::invocation::compute_invocation;
use crate::request::Request;

impl Request {
    /// Starts to observe whether the client is waiting, if `operation` can be stale.
    pub fn start_watching(&self, operation: Operation, connection: &ConnectionState) {
        use Operation::*;
        let is_unordered = matches!(operation, CreateMultipartUpload | UploadPart | UploadPartCopy);
        if self.head.method.is_safe() || is_unordered {
            return;
        }
        let upload = self.get_upload_id().ok();
        self.get_gateway().start_watching(&self.watch, self.target.clone(), upload);
        // A Complete can take minutes, and its refusal can fail a whole upload.
        if matches!(operation, CompleteMultipartUpload) {
            connection.completion_watch.send_replace(Arc::downgrade(&self.watch));
        }
    }

    /// Runs `destroy`, which ends uploads unless its request is stale. A part changes no record, so
    /// `read_last_use` finds out when a client has last used those uploads.
    pub async fn destroy_uploads<R, D>(
        &self,
        read_last_use: impl FnOnce() -> R,
        destroy: impl Fn(SignedRequest) -> D,
    ) -> Result<(), StoreError>
    where
        R: Future<Output = Result<Timestamp, StoreError>>,
        D: Future<Output = Result<(), StoreError>>,
    {
        // With this, the request succeeds only if its client is evidently waiting.
        const UNKNOWN_USE: Timestamp = Timestamp(u64::MAX);
        let signed = self.to_signed_request();
        if !signed.can_be_stale() {
            match Box::pin(destroy(signed.clone().with_last_upload_use(UNKNOWN_USE))).await {
                // The request has been held up since.
                Err(StoreError::StaleRequest) => {}
                result => return result,
            }
        }
        let last_use = Box::pin(read_last_use()).await.unwrap_or(UNKNOWN_USE);
        Box::pin(destroy(signed.with_last_upload_use(last_use))).await
    }

    /// A presigned URL does not tell when it was sent, so it counts as signed at its arrival.
    pub fn to_signed_request(&self) -> SignedRequest {
        let now = self.get_gateway().cluster.peer_clocks.compare_clocks().median;
        let arrived_at = now.subtract_duration(self.arrival.elapsed());
        let signed_at =
            find_signing_time(&self.head.headers).map_or(arrived_at, Timestamp::from_system_time);
        let invocation_id = compute_invocation(self, None).map(|invocation| invocation.id);
        let times = RequestTimes::new(signed_at, arrived_at, invocation_id);
        SignedRequest::new(times, self.watch.clone())
    }
}
