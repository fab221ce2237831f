//! Receives a body from the client and removes its framing.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use metrics::{Counter, counter};
use tokio::time::{Instant, timeout_at};

use super::chunked::{ChunkDecoder, Trailer};
use crate::connection::ConnectionState;
use crate::error::{ErrorCode, Result};
use crate::rate_monitor::RateMonitor;

pub(super) struct PayloadReader {
    body: Incoming,
    /// Received bytes that the decoder has not consumed.
    input: Bytes,
    decoder: Option<ChunkDecoder>,
    monitor: RateMonitor,
    connection: Arc<ConnectionState>,
    /// Whether the first read must request a `100 Continue` that hyper would not send.
    needs_continue: bool,
    received_bytes: Counter,
}

impl PayloadReader {
    pub fn new(
        body: Incoming,
        decoder: Option<ChunkDecoder>,
        monitor: RateMonitor,
        connection: Arc<ConnectionState>,
        needs_continue: bool,
    ) -> Self {
        let (input, received_bytes) = (Bytes::new(), counter!("barrow_s3_received_bytes_total"));
        Self { body, input, decoder, monitor, connection, needs_continue, received_bytes }
    }

    /// Returns the next decoded bytes, or `None` at the end of the HTTP body.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        if mem::take(&mut self.needs_continue) {
            self.connection.needs_continue.store(true, Relaxed);
        }
        while let Some(decoder) = &mut self.decoder {
            if let Some(data) = decoder.decode_next(&mut self.input)? {
                return Ok(Some(data));
            }
            match self.receive_bytes().await? {
                Some(input) => self.input = input,
                None => return Ok(None),
            }
        }
        self.receive_bytes().await
    }

    /// Checks that the framing is complete, and returns the trailing header.
    pub fn finish(&mut self) -> Result<Option<Trailer>> {
        Ok(self.decoder.take().map_or(Ok(None), ChunkDecoder::finish)?)
    }

    async fn receive_bytes(&mut self) -> Result<Option<Bytes>> {
        loop {
            let start = Instant::now();
            let frame = timeout_at(start + RateMonitor::CHECK_INTERVAL, self.body.frame()).await;
            let data = match frame {
                Ok(Some(Ok(frame))) => frame.into_data().unwrap_or_default(),
                Ok(Some(Err(_))) => {
                    let message = "The connection ended before the body was complete.";
                    return Err(ErrorCode::IncompleteBody.with_message(message));
                }
                Ok(None) => {
                    self.connection.has_unread_body.store(false, Relaxed);
                    self.monitor.record_end();
                    return Ok(None);
                }
                Err(_) => Bytes::new(),
            };
            self.monitor.record_wait(start.elapsed(), data.len())?;
            if !data.is_empty() {
                self.received_bytes.increment(data.len() as u64);
                return Ok(Some(data));
            }
        }
    }
}
