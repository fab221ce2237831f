//! Counts each request by its final outcome, which may follow the status of its response.

use std::sync::{Arc, OnceLock};

use http::StatusCode;
use http_body::Body;
use http_body_util::BodyExt;

use crate::error::S3Error;
use crate::response::{Response, ResponseExt};

/// The extension of a response whose body may turn out to be an error document.
#[derive(Clone, Default)]
pub(crate) struct LateFailure(Arc<OnceLock<StatusCode>>);

impl LateFailure {
    pub(crate) fn record_error(&self, error: &S3Error) {
        _ = self.0.set(error.get_status());
    }
}

/// Increments the counter when it is dropped.
struct PendingCount {
    operation: &'static str,
    sent_status: StatusCode,
    failure: LateFailure,
}

impl Drop for PendingCount {
    fn drop(&mut self) {
        let status = self.failure.0.get().unwrap_or(&self.sent_status).as_u16();
        let labels = [("operation", self.operation.to_owned()), ("status", status.to_string())];
        metrics::counter!("barrow_s3_requests_total", &labels).increment(1);
    }
}

/// Counts `response` now, or when its body ends if that is a stream.
pub(crate) fn count_request(operation: &'static str, mut response: Response) -> Response {
    let failure: LateFailure = response.extensions_mut().remove().unwrap_or_default();
    let count =
        PendingCount { operation, sent_status: response.status(), failure: failure.clone() };
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    let record_error = move |error| {
        failure.record_error(&error);
        error
    };
    response.map(|body| body.map_err(record_error).boxed_unsync()).hold_until_sent(count)
}
