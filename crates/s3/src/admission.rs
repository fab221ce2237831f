//! Assigns each request to a bounded pool, so that one class of request cannot starve another.

use std::sync::Arc;
use std::time::Duration;

use barrow_admission::{Admission, Download, Permit, PoolPermit, Refusal, Requester};
use barrow_config::S3Config;
use barrow_protocol::StoreError;
use barrow_types::{PartNumber, UploadId, WRITE_QUORUM};
use tokio::time::{Instant, sleep, timeout_at};

use crate::error::{ErrorCode, Result, S3Error};
use crate::operation::Operation;
use crate::pools::SHORT_QUEUE_TIMEOUT;
use crate::protocol::client::{ClientKind, get_attempt_number};
use crate::request::Request;

/// Below the 6 s after which the Rust SDK abandons a body that is not being read.
const RUST_SDK_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
const QUORUM_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Request {
    /// Returns `None` for the operations that call [`Self::acquire_body_permit`] instead.
    pub async fn acquire_pool_permit(&self, operation: Operation) -> Result<Option<PoolPermit>> {
        use Operation::*;
        let pools = &self.service.pools;
        let pool = match operation {
            PutObject | CopyObject | UploadPart | UploadPartCopy => return Ok(None),
            GetObject => &pools.reads,
            CompleteMultipartUpload | AbortMultipartUpload => &pools.completions,
            _ => &pools.metadata,
        };
        let deadline = self.arrival + SHORT_QUEUE_TIMEOUT;
        self.isolation.wait_for_probe(deadline).await;
        if !self.is_retry() && self.service.isolation.is_isolated() {
            return Err(Refusal::Isolated.into());
        }
        // A retry waits with its permit, so that the pool bounds how many do.
        let requester = Requester { set: Some(self.get_set()), client: self.client };
        let permit = pool.acquire_permit(requester, self.arrival).await?;
        self.isolation.wait_until_connected(deadline).await?;
        if matches!(
            operation,
            CreateMultipartUpload | CompleteMultipartUpload | AbortMultipartUpload
        ) {
            self.run_unless_isolated(self.wait_for_write_quorum(self.arrival)).await??;
        }
        self.check_revocations().await?;
        Ok(Some(permit))
    }

    /// A prompt error would let a gap of seconds use up a client's attempts, and fail its upload.
    async fn wait_for_write_quorum(&self, start: Instant) -> Result<()> {
        let timeout = SHORT_QUEUE_TIMEOUT.min(self.service.pools.bodies.get_queue_timeout());
        let set = self.guess_set();
        // The first check is no wait, so it may outlast a very short timeout.
        let Err(mut error) = set.check_write_quorum().await else { return Ok(()) };
        let check_again = async {
            loop {
                sleep(QUORUM_POLL_INTERVAL).await;
                let Err(next_error) = set.check_write_quorum().await else { break };
                error = next_error;
            }
        };
        let result = timeout_at(start + timeout, check_again).await;
        result.map_err(|_| ErrorCode::SlowDown.with_message(S3Error::from(error).message))
    }

    /// Returns whether the key's set lacked a write quorum, and has regained it within the timeout.
    pub async fn wait_for_outage_end(&self) -> bool {
        let wait = async {
            let Err(error) = self.guess_set().check_write_quorum().await else { return false };
            tracing::warn!(%error, "a request waits for its set to regain a quorum");
            self.wait_for_write_quorum(Instant::now()).await.is_ok()
        };
        self.run_unless_isolated(wait).await.unwrap_or(false)
    }

    /// Waits until the key's set can serve a GetObject of `size` bytes without delaying others.
    pub async fn start_download(&self, size: u64) -> Result<Download> {
        let (credits, deadline) =
            (&self.service.pools.read_credits, self.arrival + SHORT_QUEUE_TIMEOUT);
        Ok(credits.start_download(self.get_set(), self.client, size, deadline).await?)
    }

    /// Waits for the right to write a part, or an object if `part` is `None`, of `size` bytes.
    pub async fn acquire_body_permit(
        &self,
        part: Option<(UploadId, PartNumber)>,
        size: u64,
    ) -> Result<Permit> {
        // A SlowDown costs a client less of its retry quota than a timeout does.
        let client_timeout = match ClientKind::from_headers(&self.head.headers) {
            ClientKind::Crt | ClientKind::JavaSdk => SHORT_QUEUE_TIMEOUT,
            ClientKind::RustSdk => RUST_SDK_QUEUE_TIMEOUT,
            ClientKind::Other => Duration::MAX,
        };
        let bodies = &self.service.pools.bodies;
        let deadline = self.arrival + client_timeout.min(bodies.get_queue_timeout());
        self.isolation.wait_for_probe(deadline).await;
        let timeout = Some(deadline.saturating_duration_since(Instant::now()));
        let (set, attempt) = (self.guess_set(), get_attempt_number(&self.head.headers));
        let upload = part.map(|(upload, _)| upload);
        let request = barrow_admission::Request {
            set: set.id,
            part,
            attempt,
            timeout,
            size,
            node_count: self.get_gateway().cluster.get_map().list_nodes().len(),
            predict_delay: Arc::new(move |added_bytes| {
                set.predict_write_delay(upload, added_bytes)
            }),
        };
        let permit = bodies.acquire_permit(request).await;
        let permit = permit.map_err(|refusal| self.explain_refusal(refusal))?;
        match self.run_unless_isolated(self.check_revocations()).await? {
            Ok(()) => Ok(permit),
            Err(error) => self.renew_body_permit(permit, error).await,
        }
    }

    /// Takes the `error` of a request that has not started its body. If the cause may pass, the
    /// request returns to the queue, and this returns its next permit.
    pub async fn renew_body_permit(
        &self,
        mut permit: Permit,
        mut error: S3Error,
    ) -> Result<Permit> {
        while error.code == ErrorCode::ServiceUnavailable {
            permit = permit.return_to_queue().await.map_err(|refusal| match refusal {
                Refusal::Timeout => ErrorCode::SlowDown.with_message(error.message),
                _ => refusal.into(),
            })?;
            match self.run_unless_isolated(self.check_revocations()).await? {
                Ok(()) => return Ok(permit),
                Err(next_error) => error = next_error,
            }
        }
        Err(error)
    }

    fn explain_refusal(&self, refusal: Refusal) -> S3Error {
        let set = self.guess_set();
        let usable_count = (!set.get_health().failed).len();
        if refusal != Refusal::Timeout || usable_count >= WRITE_QUORUM {
            return refusal.into();
        }
        let cause = S3Error::from(StoreError::from_write_quorum(set.id, usable_count));
        ErrorCode::SlowDown.with_message(cause.message)
    }

    /// Runs `future`, but cancels it if this is a first attempt and the node becomes isolated.
    pub async fn run_unless_isolated<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = self.isolation.wait_until_isolated(), if !self.is_retry() => {
                Err(Refusal::Isolated.into())
            }
        }
    }

    /// Returns the monitor for a body that is read under [`Self::acquire_body_permit`].
    pub fn create_upload_monitor(&self) -> RateMonitor {
        let admission = Some(self.service.pools.bodies.clone());
        let config = &self.service.config;
        // Congestion can delay a healthy client too, and its last attempt decides the whole upload.
        let max_lag = config.max_body_lag * get_attempt_number(&self.head.headers).clamp(1, 3);
        RateMonitor {
            admission,
            upload: self.get_upload_id().ok(),
            max_lag,
            ..RateMonitor::new(config)
        }
    }

    fn is_retry(&self) -> bool {
        get_attempt_number(&self.head.headers) > 1
    }
}

/// Takes the permit from a client that sends too slowly.
///
/// Only time spent waiting for the client counts, so backpressure from the disks never does.
pub(crate) struct RateMonitor {
    /// If present, the minimum rate applies only while a request waits in its queue.
    admission: Option<Admission>,
    /// The upload that the body is a part of.
    upload: Option<UploadId>,
    min_bytes_per_second: u64,
    max_lag: Duration,
    idle_timeout: Duration,
    /// How far the client is behind the minimum rate. Sending faster earns no credit.
    lag: Duration,
    idle_time: Duration,
}

impl RateMonitor {
    /// The longest wait for the client between two calls of [`Self::record_wait`].
    pub const CHECK_INTERVAL: Duration = Duration::from_millis(250);

    pub fn new(config: &S3Config) -> Self {
        Self {
            admission: None,
            upload: None,
            min_bytes_per_second: config.min_body_rate.as_u64(),
            max_lag: config.max_body_lag,
            idle_timeout: config.idle_timeout,
            lag: Duration::ZERO,
            idle_time: Duration::ZERO,
        }
    }

    /// Records that waiting for `duration` yielded `byte_count` bytes.
    pub fn record_wait(&mut self, duration: Duration, byte_count: usize) -> Result<()> {
        // A longer wait means that this process was paused, which is not the client's fault.
        let duration = duration.min(Self::CHECK_INTERVAL);
        let rate = self.min_bytes_per_second;
        let allowance = Duration::from_secs_f64(byte_count as f64 / rate as f64);
        self.lag = (self.lag + duration).saturating_sub(allowance).min(self.max_lag);
        self.idle_time = if byte_count == 0 { self.idle_time + duration } else { Duration::ZERO };

        let has_waiters = |admission: &Admission| admission.get_status().queue_depth > 0;
        let message = if self.idle_time >= self.idle_timeout {
            format!("No byte of the body arrived for {:?}.", self.idle_timeout)
        } else if self.lag == self.max_lag && self.admission.as_ref().is_none_or(has_waiters) {
            format!("The body arrived at less than {rate} bytes per second.")
        } else {
            return Ok(());
        };
        if let (Some(admission), Some(upload)) = (&self.admission, self.upload) {
            admission.record_slow_upload(upload);
        }
        Err(ErrorCode::RequestTimeout.with_message(message))
    }
}
