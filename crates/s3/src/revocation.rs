//! Refuses the requests of revoked access keys.
//!
//! A request is checked when it gets its permit. Its client can then prolong it at will, so it is
//! checked again after its body, and periodically during a download.

use std::sync::Arc;
use std::time::Duration;

use barrow_gateway::{Gateway, RevocationError};
use barrow_protocol::StoreError;
use barrow_set_client::Retry;
use barrow_types::SetId;
use futures::{Stream, TryStreamExt, stream};
use tokio::time::Instant;

use crate::error::{ErrorCode, Result, S3Error};
use crate::pools::SHORT_QUEUE_TIMEOUT;
use crate::request::Request;

/// A change takes about this long to commit anyway, so a small one needs no second check.
const MAX_WRITE_CHECK_AGE: Duration = Duration::from_millis(10);
const MAX_READ_CHECK_AGE: Duration = Duration::from_secs(1);

/// A check of an access key that has passed, and that can be repeated.
#[derive(Clone)]
pub(crate) struct KeyCheck {
    gateway: Arc<Gateway>,
    key_id: String,
    preferred_set: Option<SetId>,
    passed_at: Instant,
}

impl KeyCheck {
    pub async fn repeat_before_write(&mut self) -> Result<()> {
        self.repeat_if_older(MAX_WRITE_CHECK_AGE).await
    }

    pub async fn repeat_before_read(&mut self) -> Result<()> {
        self.repeat_if_older(MAX_READ_CHECK_AGE).await
    }

    /// Ends `chunks` with an error once the key is revoked.
    pub fn guard_download<T>(
        self,
        chunks: impl Stream<Item = Result<T>> + Unpin,
    ) -> impl Stream<Item = Result<T>> {
        stream::try_unfold((self, chunks), |(mut check, mut chunks)| async move {
            let Some(chunk) = chunks.try_next().await? else { return Ok(None) };
            check.repeat_before_read().await?;
            Ok(Some((chunk, (check, chunks))))
        })
    }

    /// Waits through a gap in the quorum, because a failure would waste the transferred bytes.
    async fn repeat_if_older(&mut self, max_age: Duration) -> Result<()> {
        let gateway = &self.gateway;
        if self.passed_at.elapsed() > max_age {
            let mut retry =
                Retry::new(&gateway.environment, "checking the access key", SHORT_QUEUE_TIMEOUT);
            while let Err(cause) = gateway.refresh_revocations(self.preferred_set).await {
                retry.wait_for_next_attempt(cause).await?;
            }
            self.passed_at = Instant::now();
        }
        Ok(gateway.check_known_revocations(&self.key_id)?)
    }
}

impl Request {
    /// Checks only against the revocations that this node has learned.
    pub fn check_known_revocations(&self) -> Result<()> {
        Ok(self.get_gateway().check_known_revocations(&self.access_key.id)?)
    }

    /// The caller has just checked the access key.
    pub fn record_key_check(&self) -> KeyCheck {
        KeyCheck {
            gateway: self.get_gateway().clone(),
            key_id: self.access_key.id.clone(),
            preferred_set: self.find_object_set(),
            passed_at: Instant::now(),
        }
    }

    fn find_object_set(&self) -> Option<SetId> {
        (!self.target.key.is_empty()).then(|| self.get_set())
    }

    /// Fails unless the access key was valid at some time during this call. A request for an object
    /// asks only that object's set. The caller holds a permit, which bounds how many requests wait.
    pub async fn check_revocations(&self) -> Result<()> {
        let refresh = self.refresh_revocations().await;
        self.check_known_revocations()?;
        Ok(refresh?)
    }

    /// Also fails if the access key is suspended.
    pub async fn refresh_revocations(&self) -> Result<(), StoreError> {
        self.get_gateway().refresh_revocations(self.find_object_set()).await?;
        self.get_gateway().check_suspension(&self.access_key.id)
    }
}

impl From<RevocationError> for S3Error {
    fn from(error: RevocationError) -> Self {
        let code = match error {
            RevocationError::NoOtherAdminKey { .. } => ErrorCode::InvalidRequest,
            RevocationError::Incomplete { .. } => ErrorCode::ServiceUnavailable,
        };
        code.with_message(error.to_string())
    }
}
