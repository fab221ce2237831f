//! The real admission of one process, and the checks of its limits (P8).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use barrow_admission::{Admission, AdmissionStatus, BodyOrigin, Limits};
use barrow_gateway::{BodyRequest, BodySource, UploadChecksum, WriteError};
use barrow_protocol::StoreError;
use barrow_set_client::{Body, BodyError, VerifiedDigests};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::world::{Process, Random};

/// Stands for SlowDown: it is also a 503 that never takes effect.
const SLOW_DOWN: StoreError = StoreError::Contended;
/// Tokio rounds a deadline up to this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// How long after its timeout a request that has had a permit may be refused. Three timers round up.
const MAX_START_DELAY: Duration = Duration::from_millis(2002);

/// Most limits are so low that the few simulated clients wait and are refused.
pub fn choose_limits(random: &Random) -> Limits {
    Limits {
        permits: random.choose_item(&[1, 1, 2, 64]),
        queue_limit: random.choose_item(&[1, 4, 1024]),
        queue_timeout: Duration::from_secs(random.choose_item(&[2, 25])),
    }
}

pub struct CheckedAdmission {
    admission: Admission,
    limits: Limits,
    process: Process,
    /// Counted here, so that the check does not depend on the code under test.
    body_count: Arc<AtomicUsize>,
}

/// Counts one body while it exists.
struct BodyGuard(Arc<AtomicUsize>);

impl Drop for BodyGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl CheckedAdmission {
    pub fn new(limits: Limits, process: Process) -> Self {
        let admission = Admission::new(limits);
        Self { admission, limits, process, body_count: Arc::default() }
    }

    /// Returns `body` as a source that checks the limits of the queue and of the bodies in flight.
    pub fn create_source<B: Body>(&self, body: B) -> CheckedSource<'_, B> {
        let deadline = Mutex::new(None);
        CheckedSource {
            checker: self,
            body,
            deadline,
            has_had_permit: false,
            guard: None,
            start_signal: Arc::default(),
        }
    }

    /// Returns the queue for bodies that are not checked.
    pub fn get_admission(&self) -> &Admission {
        &self.admission
    }

    pub fn get_status(&self) -> AdmissionStatus {
        self.admission.get_status()
    }

    /// Fails if a permit or a queue entry is in use.
    pub fn check_idle(&self) -> Result<()> {
        let status = self.get_status();
        ensure!(status.permits_in_use + status.queue_depth == 0, "admission is busy: {status:?}");
        Ok(())
    }
}

/// Panics if the wait, the queue or the bodies in flight exceed their limit.
pub struct CheckedSource<'a, B> {
    checker: &'a CheckedAdmission,
    body: B,
    /// The latest end of the wait. It is set when the gateway reads the declared length to queue the request.
    deadline: Mutex<Option<Instant>>,
    has_had_permit: bool,
    /// Present from the first read.
    guard: Option<BodyGuard>,
    start_signal: Arc<SetOnce<()>>,
}

impl<B: Body> CheckedSource<'_, B> {
    /// `attempt` counts from 1.
    pub fn create_request(&mut self, attempt: u32) -> BodyRequest<'_> {
        BodyRequest {
            admission: &self.checker.admission,
            attempt,
            deadline: None,
            has_waited: false,
            source: self,
        }
    }

    /// Checks a refusal, and returns the error that stands for it.
    pub fn convert_error(&self, error: WriteError) -> StoreError {
        if let WriteError::Failed(error) = error {
            return error;
        }
        assert!(!self.has_started(), "P7: a request was refused after its body was read");
        self.check_wait(if self.has_had_permit { MAX_START_DELAY } else { Duration::ZERO });
        SLOW_DOWN
    }

    fn check_wait(&self, max_delay: Duration) {
        let CheckedAdmission { process, limits: Limits { queue_limit, .. }, .. } = self.checker;
        let deadline = self.deadline.lock().unwrap_or_else(Instant::now);
        let delay = deadline.max(process.get_resume_time()).elapsed();
        assert!(
            delay <= max_delay + TIMER_RESOLUTION,
            "P8: a request waited {delay:?} past its timeout"
        );
        let depth = self.checker.get_status().queue_depth_peak;
        assert!(
            depth <= *queue_limit,
            "P8: {depth} requests waited, with a limit of {queue_limit}"
        );
    }
}

#[async_trait]
impl<B: Body> BodySource for CheckedSource<'_, B> {
    fn get_declared_length(&self) -> u64 {
        let (now, mut deadline) = (Instant::now(), self.deadline.lock());
        // A request that returns to the queue gets no new timeout.
        *deadline = Some(deadline.unwrap_or(now + self.checker.limits.queue_timeout).max(now));
        self.get_length()
    }

    fn get_origin(&self) -> BodyOrigin {
        BodyOrigin::default()
    }

    fn get_start_signal(&self) -> &Arc<SetOnce<()>> {
        &self.start_signal
    }

    async fn authorize_request(&mut self) -> Result<(), StoreError> {
        self.has_had_permit = true;
        self.check_wait(Duration::ZERO);
        Ok(())
    }

    async fn prepare_body(&mut self, _: Option<UploadChecksum>) -> Result<(), BodyError> {
        Ok(())
    }

    fn get_body(&mut self) -> &mut dyn Body {
        self
    }
}

#[async_trait]
impl<B: Body> Body for CheckedSource<'_, B> {
    fn get_length(&self) -> u64 {
        self.body.get_length()
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, BodyError> {
        let CheckedAdmission { body_count, limits: Limits { permits, .. }, .. } = self.checker;
        _ = self.start_signal.set(());
        self.guard.get_or_insert_with(|| {
            let count = body_count.fetch_add(1, Ordering::Relaxed) + 1;
            assert!(count <= *permits, "P8: {count} bodies share {permits} permits");
            BodyGuard(body_count.clone())
        });
        self.body.read_chunk().await
    }

    async fn finish(&mut self) -> Result<VerifiedDigests, BodyError> {
        self.body.finish().await
    }

    async fn repeat_key_check(&mut self) -> Result<(), BodyError> {
        self.body.repeat_key_check().await
    }
}
