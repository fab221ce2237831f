//! Assigns each request to a bounded pool, so that one class of request cannot starve another.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use barrow_admission::{
    BodyOrigin, Download, Pool, PoolPermit, Refusal, Requester, TransferablePermit,
};
use barrow_gateway::{
    BodyRequest, BodySource, MIN_START_TIMEOUT, OutageDeadlines, create_set_gate,
};
use barrow_protocol::StoreError;
use barrow_types::SetId;
use futures::FutureExt;
use http::Method;
use http::header::USER_AGENT;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::error::{ErrorCode, Result, S3Error};
use crate::operation::Operation;
use crate::pools::SHORT_QUEUE_TIMEOUT;
use crate::protocol::client::{can_resend_body, find_attempt_number, get_attempt_number};
use crate::rate_monitor::RateMonitor;
use crate::request::Request;

impl Request {
    /// Returns `None` for the operations that write a body, whose permit the gateway takes.
    pub async fn acquire_pool_permit(
        &self,
        operation: Operation,
    ) -> Result<Option<TransferablePermit>> {
        use Operation::*;
        let pools = &self.service.pools;
        let pool = match operation {
            PutObject | CopyObject | UploadPart | UploadPartCopy => return Ok(None),
            GetObject => &pools.reads,
            CompleteMultipartUpload | AbortMultipartUpload => &pools.completions,
            ListObjects | ListObjectsV2 | ListObjectVersions | ListMultipartUploads => {
                &pools.listings
            }
            _ => &pools.metadata,
        };
        let set = self.get_gateway().get_last_owner(&self.target, self.get_upload_id().ok()).set.id;
        let permit = self.enter_pool(pool, set).await?;
        let deadline = self.get_outage_deadline(self.arrival);
        match operation {
            CreateMultipartUpload => self.wait_for_revocations(deadline).await?,
            CompleteMultipartUpload | AbortMultipartUpload => {
                self.wait_for_read(deadline, || self.check_upload_quorum()).await?;
                self.wait_for_revocations(deadline).await?;
            }
            ListObjects | ListObjectsV2 | ListObjectVersions | ListMultipartUploads => {
                let refresh = self.wait_for_listing(|| self.refresh_revocations());
                self.read_with_timeout(MIN_START_TIMEOUT, refresh).await?;
                self.check_known_revocations()?;
            }
            _ => self.read_with_timeout(MIN_START_TIMEOUT, self.check_revocations()).await?,
        }
        Ok(Some(TransferablePermit::new(permit, self.arrival)))
    }

    /// Waits for a permit of `pool` for work on `set`, and until the node reaches the cluster.
    pub async fn enter_pool(&self, pool: &Pool, set: SetId) -> Result<PoolPermit> {
        let deadline = self.arrival + SHORT_QUEUE_TIMEOUT;
        self.isolation.wait_for_probe(deadline).await;
        if !self.is_retry() && self.service.isolation.is_isolated() {
            return Err(Refusal::Isolated.into());
        }
        // A retry waits with its permit, so that the pool bounds how many do.
        let requester = Requester { set: Some(set), client: self.client };
        let permit = pool.acquire_permit(requester, self.arrival).await?;
        self.isolation.wait_until_connected(deadline).await?;
        Ok(permit)
    }

    /// Returns until when a Create, Complete or Abort that waits for a set from `start` does so.
    pub fn get_outage_deadline(&self, start: Instant) -> OutageDeadlines {
        let cancellation = start + SHORT_QUEUE_TIMEOUT;
        let retry = cancellation.min(start + self.service.pools.bodies.get_queue_timeout());
        OutageDeadlines { retry, cancellation }
    }

    /// Cancels `read` at the timeout of the request's pool, but leaves it at least `min_timeout`.
    pub async fn read_with_timeout<T, E: From<StoreError>>(
        &self,
        min_timeout: Duration,
        read: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let deadline = (self.arrival + SHORT_QUEUE_TIMEOUT).max(Instant::now() + min_timeout);
        timeout_at(deadline, read).await.map_err(|_| StoreError::Timeout)?
    }

    /// Repeats `read` while its set is down, and refuses the request at `deadline`.
    pub async fn wait_for_read<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        deadline: OutageDeadlines,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let reading =
            Box::pin(self.get_gateway().retry_during_outage("a read", deadline, None, read));
        self.run_unless_isolated(reading).await?.map_err(S3Error::from_failed_wait)
    }

    /// Repeats a `read` of a listing during a short outage. s5cmd and mc use up their attempts within
    /// seconds, and then take the bucket for empty.
    pub async fn wait_for_listing<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let retry = self.get_queue_deadline().min(self.arrival + SHORT_QUEUE_TIMEOUT);
        // A large page may take long, so only a repetition is cancelled.
        let cause = match self.run_unless_isolated(Box::pin(read())).await? {
            Err(cause) if cause.is_transient() && Instant::now() < retry => cause,
            result => return Ok(result?),
        };
        let deadlines = OutageDeadlines { retry, cancellation: retry };
        let reading =
            Box::pin(self.get_gateway().retry_during_outage("a listing", deadlines, None, read));
        let result = self.run_unless_isolated(reading).await?;
        Ok(result.map_err(|error| if error == StoreError::Timeout { cause } else { error })?)
    }

    /// Like [`Self::check_revocations`], but waits until `deadline` for a set that can answer.
    pub async fn wait_for_revocations(&self, deadline: OutageDeadlines) -> Result<()> {
        self.wait_for_read(deadline, || self.refresh_revocations()).await?;
        self.check_known_revocations()
    }

    /// Fails if the set of the request's upload lacks a write quorum. An invalid id is left to the
    /// operation.
    async fn check_upload_quorum(&self) -> Result<(), StoreError> {
        let Ok(id) = self.get_upload_id() else { return Ok(()) };
        match self.get_gateway().locate_upload(&self.target, id).await {
            Ok(key) => key.set.check_write_quorum().await,
            Err(error) if error.is_transient() => Err(error),
            Err(_) => Ok(()),
        }
    }

    /// Returns whether the upload's set lacked a write quorum, and has regained it in time.
    pub async fn wait_for_outage_end(&self) -> bool {
        let Ok(Err(error)) = self.run_unless_isolated(self.check_upload_quorum()).await else {
            return false;
        };
        tracing::warn!(%error, "a request waits for its set to regain a quorum");
        let deadline = self.get_outage_deadline(Instant::now());
        self.wait_for_read(deadline, || self.check_upload_quorum()).await.is_ok()
    }

    /// Waits until `set` can serve a GetObject of `size` bytes without delaying others.
    pub async fn start_download(&self, set: SetId, size: u64) -> Result<Download> {
        if let Some(permit) = self.get_pool_permit() {
            permit.transfer_to_set(set).await?;
        }
        let (credits, deadline) =
            (&self.service.pools.read_credits, self.arrival + SHORT_QUEUE_TIMEOUT);
        Ok(credits.start_download(set, self.client, size, deadline).await?)
    }

    /// Returns the request with which `source` waits for its permit in the gateway.
    pub async fn create_body_request<'a>(
        &'a self,
        source: &'a mut dyn BodySource,
    ) -> BodyRequest<'a> {
        let deadline = self.get_queue_deadline();
        self.isolation.wait_for_probe(deadline).await;
        BodyRequest {
            admission: &self.service.pools.bodies,
            attempt: self.estimate_attempt_number(),
            deadline: Some(deadline),
            has_waited: self.get_unread_body_timeout().is_some() && self.is_retry(),
            source,
        }
    }

    /// Returns when a part, object or copy that has not started gets SlowDown.
    pub fn get_queue_deadline(&self) -> Instant {
        // A SlowDown costs a client less of its retry quota than a timeout does.
        let client_timeout = self.get_unread_body_timeout().unwrap_or(self.profile.max_queue_time);
        self.arrival + client_timeout.min(self.service.pools.bodies.get_queue_timeout())
    }

    fn get_unread_body_timeout(&self) -> Option<Duration> {
        let has_body =
            self.head.method == Method::PUT && !self.head.headers.contains_key("x-amz-copy-source");
        self.profile.max_unread_body_time.filter(|_| has_body)
    }

    /// Returns a function that extends the SlowDown of a body of the Rust SDK, up to the queue timeout.
    /// That client would otherwise use all of its attempts within 20 s.
    pub fn create_refusal_pacer(
        &self,
        operation: Operation,
    ) -> impl FnOnce(S3Error) -> S3Error + use<> {
        let needs_pacing = matches!(operation, Operation::PutObject | Operation::UploadPart)
            && self.get_unread_body_timeout().is_some();
        let response_end = needs_pacing.then(|| self.wait_until_retry_is_due().boxed().shared());
        move |error| S3Error {
            response_end: response_end.filter(|_| error.code == ErrorCode::SlowDown),
            ..error
        }
    }

    /// After a first attempt, the retry is due when its turn in the queue has come. If a retry is
    /// refused too, the queue cannot tell when the body would start, so it waits for the whole timeout.
    fn wait_until_retry_is_due(&self) -> impl Future<Output = ()> + use<> {
        let admission = self.service.pools.bodies.clone();
        let (end, is_retry) = (self.arrival + admission.get_queue_timeout(), self.is_retry());
        let (queue_deadline, set) = (self.get_queue_deadline(), self.guess_set());
        let placeholder = barrow_admission::Request {
            set: set.id,
            part: self.get_upload_id().ok().zip(self.get_part_number().ok()),
            attempt: 1,
            timeout: None,
            has_waited: true,
            size: self.parse_header("content-length").ok().flatten().unwrap_or(0),
            origin: self.create_upload_monitor().0,
        };
        async move {
            if is_retry {
                sleep_until(end).await;
            } else if Instant::now() >= queue_deadline {
                tokio::spawn(
                    admission.reserve_retry(placeholder, create_set_gate(&set), end).await,
                );
            }
        }
    }

    /// Runs `future`, but cancels it if this is a first attempt and the node becomes isolated.
    async fn run_unless_isolated<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = self.isolation.wait_until_isolated(), if !self.is_retry() => {
                Err(Refusal::Isolated.into())
            }
        }
    }

    /// Returns the origin of the body of a part or object, and the monitor that reports its speed.
    pub fn create_upload_monitor(&self) -> (BodyOrigin, RateMonitor) {
        let client = (self.client, &self.access_key.id, self.head.headers.get(USER_AGENT));
        let client_id = BuildHasherDefault::<DefaultHasher>::new().hash_one(client);
        let may_be_stream = !can_resend_body(&self.head.headers);
        let origin = BodyOrigin { client_id, may_be_stream, ..Default::default() };
        let attempt = get_attempt_number(&self.head.headers);
        let monitor =
            RateMonitor::for_upload(&self.service.config, origin.progress.clone(), attempt);
        (origin, monitor)
    }

    fn is_retry(&self) -> bool {
        self.estimate_attempt_number() > 1
    }

    pub fn estimate_attempt_number(&self) -> u32 {
        // The CRT client declares every attempt as the first.
        let is_reliable = |&number: &u32| number > 1 || !self.profile.is_crt;
        find_attempt_number(&self.head.headers)
            .filter(is_reliable)
            .unwrap_or(1 + u32::from(self.isolation.is_repeated))
    }
}
