//! Bounds the memory of large documents, such as listings, that their clients have not read yet.
//!
//! The HTTP server takes a document whole, which releases its request's permit. Keeping the permit
//! instead would let clients that stop reading block all others.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body::Body;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::error::Result;
use crate::response::{Response, create_body};

const MAX_UNSENT_BYTES: u32 = 256 << 20;
/// A smaller document counts as a part of its connection's buffers.
const MIN_COUNTED_BYTES: u64 = 16 << 10;
/// While a document waits for memory, a connection is closed if it has held one for this long.
const EVICTION_AGE: Duration = Duration::from_secs(5);
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct UnsentDocuments {
    free_bytes: Arc<Semaphore>,
    /// When each document got its memory, and what closes its connection. The oldest is first.
    holders: Mutex<BTreeMap<(Instant, usize), CancellationToken>>,
}

struct UnsentDocument {
    content: Bytes,
    documents: Arc<UnsentDocuments>,
    holder_key: (Instant, usize),
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for UnsentDocument {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

impl Drop for UnsentDocument {
    fn drop(&mut self) {
        self.documents.holders.lock().remove(&self.holder_key);
    }
}

impl UnsentDocuments {
    pub fn new() -> Arc<Self> {
        let free_bytes = Arc::new(Semaphore::new(MAX_UNSENT_BYTES as usize));
        Arc::new(Self { free_bytes, holders: Mutex::default() })
    }

    /// Waits until the document of `response` fits, and counts it until its last byte is sent. The
    /// caller must hold a permit meanwhile. `eviction` closes the connection.
    pub async fn admit_response(
        self: &Arc<Self>,
        response: Response,
        eviction: &CancellationToken,
    ) -> Result<Response> {
        let size = response.body().size_hint().exact().filter(|&size| size >= MIN_COUNTED_BYTES);
        let Some(size) = size else { return Ok(response) };
        let _permit = self.acquire_bytes(size.min(MAX_UNSENT_BYTES.into()) as u32).await;
        let (head, body) = response.into_parts();
        let content = body.collect().await?.to_bytes();
        let holder_key = (Instant::now(), content.as_ptr().addr());
        self.holders.lock().insert(holder_key, eviction.clone());
        let document = UnsentDocument { content, documents: self.clone(), holder_key, _permit };
        Ok(Response::from_parts(head, create_body(Bytes::from_owner(document))))
    }

    async fn acquire_bytes(&self, byte_count: u32) -> OwnedSemaphorePermit {
        let mut acquisition = pin!(self.free_bytes.clone().acquire_many_owned(byte_count));
        loop {
            if let Ok(permit) = timeout(EVICTION_INTERVAL, &mut acquisition).await {
                return permit.expect("the semaphore is never closed");
            }
            if let Some(oldest) = self.holders.lock().first_entry()
                && oldest.key().0.elapsed() >= EVICTION_AGE
            {
                oldest.remove().cancel();
                metrics::counter!("barrow_s3_evicted_connections_total").increment(1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_oldest_unread_document_makes_room_for_another() {
        let (documents, start) = (UnsentDocuments::new(), Instant::now());
        // Like a connection, the task keeps the bytes without the body until it is evicted.
        let send_document = async || {
            let response = Response::new(create_body(vec![0; MAX_UNSENT_BYTES as usize / 2]));
            let eviction = CancellationToken::new();
            let response = documents.admit_response(response, &eviction).await.unwrap();
            let bytes = response.collect().await.unwrap().to_bytes();
            let cancellation = eviction.clone().cancelled_owned();
            let connection = tokio::spawn(async { drop((cancellation.await, bytes)) });
            (eviction, connection)
        };
        let first = send_document().await;
        tokio::time::sleep(EVICTION_INTERVAL).await;
        let second = send_document().await;
        let third = send_document().await;
        assert!(first.0.is_cancelled() && !second.0.is_cancelled());
        assert_eq!(start.elapsed(), EVICTION_AGE);

        third.1.abort();
        send_document().await;
        assert!(!second.0.is_cancelled());
        assert_eq!(start.elapsed(), EVICTION_AGE);
    }
}
