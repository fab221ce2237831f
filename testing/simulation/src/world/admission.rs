//! The real admission of one process, and the checks of its limits (P8).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use barrow_admission::{Admission, AdmissionStatus, Limits, Request};
use barrow_protocol::StoreError;
use barrow_set_client::SetClient;
use barrow_types::{PartNumber, UploadId};
use tokio::time::Instant;

use crate::world::{Process, Random};

/// Stands for SlowDown: it is also a 503 that never takes effect.
const SLOW_DOWN: StoreError = StoreError::Contended;
/// Tokio rounds a deadline up to this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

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

    /// Runs `write` under a permit, as the S3 API does. `attempt` counts from 1.
    ///
    /// # Panics
    ///
    /// If the wait, the queue or the bodies in flight exceed their limit.
    pub async fn run_with_permit<T>(
        &self,
        set: SetClient,
        part: Option<(UploadId, PartNumber)>,
        attempt: u32,
        write: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let Limits { permits, queue_limit, queue_timeout } = self.limits;
        let deadline = Instant::now() + queue_timeout;
        let upload = part.map(|(upload, _)| upload);
        let request = Request {
            set: set.id,
            part,
            attempt,
            timeout: None,
            size: 0,
            node_count: 1,
            predict_delay: Arc::new(move |bytes| set.predict_write_delay(upload, bytes)),
        };
        let decision = self.admission.acquire_permit(request).await;
        let delay = deadline.max(self.process.get_resume_time()).elapsed();
        assert!(delay <= TIMER_RESOLUTION, "P8: a request waited {delay:?} past its timeout");
        let depth = self.get_status().queue_depth_peak;
        assert!(depth <= queue_limit, "P8: {depth} requests waited, with a limit of {queue_limit}");

        let _permit = decision.map_err(|_| SLOW_DOWN)?;
        let body_count = self.body_count.fetch_add(1, Ordering::Relaxed) + 1;
        let _body = BodyGuard(self.body_count.clone());
        assert!(body_count <= permits, "P8: {body_count} bodies share {permits} permits");
        write.await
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
