//! Counts the bytes of a download that its connection has sent, for the audit log.
//!
//! hyper takes chunks from a body long before it writes them, so the body alone would report bytes
//! that never left the node. Each write offers everything that hyper has buffered. The sent bytes
//! are therefore those that it has taken, minus those that the last write has not accepted.

use std::sync::Arc;

use http_body_util::BodyExt;
use parking_lot::Mutex;

use super::ConnectionState;
use crate::audit::AuditRecord;
use crate::error::S3Error;
use crate::response::Response;

/// The download that a connection is sending, if any. Its audit line is written when it is dropped.
#[derive(Default)]
pub(crate) struct DownloadMeter(Mutex<Option<Download>>);

struct Download {
    audit: Arc<AuditRecord>,
    /// What hyper has taken from the body.
    taken_bytes: u64,
    sent_bytes: u64,
}

impl Drop for Download {
    fn drop(&mut self) {
        self.audit.lock_fields().sent_bytes = Some(self.sent_bytes);
    }
}

impl DownloadMeter {
    /// Records a write that has left `unwritten_bytes` in hyper's buffer.
    pub fn record_write(&self, unwritten_bytes: usize) {
        if let Some(download) = &mut *self.0.lock() {
            download.sent_bytes = download.taken_bytes.saturating_sub(unwritten_bytes as u64);
        }
    }

    /// Ends the download after its last flush, or when the next request begins. A pipelined request
    /// can begin before that flush, so bytes that are still buffered count as sent.
    pub fn finish_download(&self) {
        if let Some(mut download) = self.0.lock().take() {
            download.sent_bytes = download.taken_bytes;
        }
    }
}

impl ConnectionState {
    /// Delays the line of `audit` until the body of `response` is sent or the connection has ended.
    pub fn meter_download(
        self: &Arc<Self>,
        response: Response,
        audit: Arc<AuditRecord>,
    ) -> Response {
        audit.emit_download_start();
        *self.download.0.lock() =
            Some(Download { audit: audit.clone(), taken_bytes: 0, sent_bytes: 0 });
        let connection = self.clone();
        let count_frame = move |frame: &http_body::Frame<bytes::Bytes>| {
            if let Some(download) = &mut *connection.download.0.lock() {
                download.taken_bytes += frame.data_ref().map_or(0, |chunk| chunk.len() as u64);
            }
        };
        let record_error =
            move |error: &S3Error| audit.lock_fields().body_error = Some(error.clone());
        response
            .map(|body| body.inspect_frame(count_frame).inspect_err(record_error).boxed_unsync())
    }
}
