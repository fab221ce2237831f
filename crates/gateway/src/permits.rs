//! The permit protocol, through which every part, object and copy is written.
//!
//! 1. **Queue.** The request waits until the queue of its set grants it, and then for a permit.
//! 2. **Confirm.** It opens its shard streams. Each disk counts the shard and reports its real delay,
//!    which includes the bodies that the queue does not know of.
//! 3. **Announce.** If that is within the grant's limit, the node reports it to the queue, and reads
//!    the body.
//! 4. **Return.** Otherwise, and after any other transient failure with the body unread, the request
//!    returns to the queue with its rank and deadline.
//!
//! The deadline also cancels step 2, which a silent disk would otherwise prolong by call timeouts.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use barrow_admission::{
    Admission, BodyOrigin, Permit, Refusal, SetGate, SetGrant, TARGET_DELAY, report_if_abandoned,
};
use barrow_protocol::StoreError;
use barrow_set_client::{Body, BodyError, SetClient, WriteKind};
use barrow_types::{
    ChecksumAlgorithm, ChecksumType, PartNumber, RegisterId, UploadId, mark_rare_branch,
};
use futures::FutureExt;
use futures::future::try_join;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};

use crate::put::MAX_INLINE_SIZE;
use crate::state::Gateway;

/// A permit leaves at least this long to start the body. A long queue grants most of its permits
/// just before their deadlines, so cancelling exactly then would leave the disks idle.
pub const MIN_START_TIMEOUT: Duration = Duration::from_secs(2);
/// No request is cancelled sooner after its arrival, however short the queue timeout is. It suffices
/// to end the epoch of a crashed Complete.
pub const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

/// The checksum that a multipart upload requires of every part.
pub type UploadChecksum = (ChecksumType, ChecksumAlgorithm);

/// A body that has not been read, and the queue in which it waits.
pub struct BodyRequest<'a> {
    pub admission: &'a Admission,
    /// The attempt number that the client declares, from 1.
    pub attempt: u32,
    /// Shortens the timeout of the queue for a client that abandons requests sooner.
    pub deadline: Option<Instant>,
    /// See [`barrow_admission::Request::has_waited`].
    pub has_waited: bool,
    pub source: &'a mut dyn BodySource,
}

/// The caller's side of a write. It retains the cause of any [`StoreError::Body`].
#[async_trait]
pub trait BodySource: Send {
    /// Returns zero if the length is unknown before [`Self::prepare_body`].
    fn get_declared_length(&self) -> u64;

    fn get_origin(&self) -> BodyOrigin;

    /// Returns the signal that a byte was asked for. From then on the request keeps its permit.
    fn get_start_signal(&self) -> &Arc<SetOnce<()>>;

    fn has_started(&self) -> bool {
        self.get_start_signal().initialized()
    }

    /// Runs under each permit, because a right can end while the request waits.
    async fn authorize_request(&mut self) -> Result<(), StoreError>;

    /// Runs under each permit, once the bucket or the upload is known to exist.
    async fn prepare_body(&mut self, checksum: Option<UploadChecksum>) -> Result<(), BodyError>;

    fn get_body(&mut self) -> &mut dyn Body;
}

#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    /// The request had no effect. Except on an isolated node, its body is unread.
    #[error("{refusal}")]
    Refused {
        refusal: Refusal,
        /// The failure of the set that made the request wait until its timeout.
        cause: Option<StoreError>,
    },
    #[error(transparent)]
    Failed(#[from] StoreError),
}

/// What a request does under each of its permits.
pub(crate) trait BodyWrite {
    type Output;

    /// Returns the set that stores the body. It is a guess until the request has had a permit.
    fn get_set(&self) -> &SetClient;

    /// Returns the register that the request changes under its permit, if that is contended.
    fn find_contended_key(&self) -> Option<RegisterId> {
        None
    }

    /// Fails unless the bucket or the upload exists.
    async fn open_target(&mut self) -> Result<Option<UploadChecksum>, StoreError>;

    async fn write_body(
        &mut self,
        permit: &Arc<Permit>,
        body: &mut dyn Body,
    ) -> Result<Self::Output, StoreError>;
}

impl Gateway {
    /// Runs `write`, which stores a body, under a permit. `part` is `None` for an object.
    pub(crate) async fn write_with_permit<W: BodyWrite>(
        &self,
        part: Option<(UploadId, PartNumber)>,
        BodyRequest { admission, attempt, deadline, has_waited, source }: BodyRequest<'_>,
        mut write: W,
    ) -> Result<W::Output, WriteError> {
        let request = barrow_admission::Request {
            set: write.get_set().id,
            part,
            attempt,
            timeout: deadline.map(|deadline| deadline - Instant::now()),
            has_waited,
            size: source.get_declared_length(),
            origin: BodyOrigin { contended_key: write.find_contended_key(), ..source.get_origin() },
        };
        let kind = part.map_or(WriteKind::NewUpload, |_| WriteKind::Other);
        let start_signal = source.get_start_signal().clone();
        let (upload, arrival, set) = (part.map(|(id, _)| id), Instant::now(), write.get_set());
        let acquisition = admission.acquire_permit(request, create_set_gate(set));
        let mut decision =
            report_if_abandoned(acquisition, upload, arrival, |it| set.report_abandonment(it))
                .await;
        let mut cause = None;
        loop {
            let permit =
                Arc::new(decision.map_err(|it| explain_refusal(it, cause, write.get_set()))?);
            let result = {
                let writing = pin!(run_write(&mut write, &permit, source));
                tokio::select! {
                    biased;
                    result = writing => result,
                    () = wait_for_start_timeout(&permit, &start_signal) => Err(StoreError::Timeout),
                    // The client's retry may reach another node.
                    () = admission.wait_until_isolated(), if attempt <= 1 => {
                        return Err(match permit.may_take_effect() {
                            true => StoreError::OutcomeUnknown.into(),
                            false => WriteError::Refused { refusal: Refusal::Isolated, cause: None },
                        });
                    }
                }
            };
            match self.verify_storage_full(result, source.get_declared_length(), kind).await {
                Err(error) if error.is_transient() && !source.has_started() => cause = Some(error),
                result => return Ok(result?),
            }
            if let Some(StoreError::NoQuorum { set, .. }) = cause {
                permit.record_failed_set(set);
            }
            mark_rare_branch!("a request returns to the queue");
            let permit = Arc::into_inner(permit).expect("only a commit shares the permit");
            let set = write.get_set();
            let acquisition = permit.return_to_queue(set.id, create_set_gate(set));
            decision =
                report_if_abandoned(acquisition, upload, arrival, |it| set.report_abandonment(it))
                    .await;
        }
    }
}

/// Returns how a body waits for `set`. An inline object writes no shard, so it needs only a write quorum.
pub fn create_set_gate(set: &SetClient) -> SetGate {
    let set = set.clone();
    Arc::new(move |waiter| {
        let set = set.clone();
        async move {
            if waiter.upload.is_some() || waiter.size > MAX_INLINE_SIZE {
                return set.wait_for_grant(waiter).await;
            }
            set.wait_for_known_quorum().await;
            SetGrant { delay_limit: TARGET_DELAY, guard: Box::new(()) }
        }
        .boxed()
    })
}

async fn run_write<W: BodyWrite>(
    write: &mut W,
    permit: &Arc<Permit>,
    source: &mut dyn BodySource,
) -> Result<W::Output, StoreError> {
    // A request without the right must not learn whether its target exists.
    let set = write.get_set().clone();
    let checks = try_join(source.authorize_request(), write.open_target().map(Ok));
    let ((), checksum) = Box::pin(set.combine_calls(checks)).await?;
    source.prepare_body(checksum?).await?;
    if source.has_started() {
        permit.remove_delay_limit();
    }
    let body = source.get_body();
    let output = write.write_body(permit, body).await?;
    write.get_set().report_stored_body();
    metrics::counter!("barrow_s3_stored_bytes_total").increment(body.get_length());
    Ok(output)
}

/// Returns if `start_signal` is not set by the deadline of `permit`, and otherwise never.
async fn wait_for_start_timeout(permit: &Permit, start_signal: &SetOnce<()>) {
    let min_timeout =
        MIN_START_TIMEOUT.max(MIN_REQUEST_TIMEOUT.saturating_sub(permit.get_request_age()));
    sleep_until(permit.get_deadline().max(Instant::now() + min_timeout)).await;
    if start_signal.initialized() {
        pending().await
    }
}

/// `last_error` is the failure after which the request last returned to the queue.
fn explain_refusal(
    refusal: Refusal,
    last_error: Option<StoreError>,
    set: &SetClient,
) -> WriteError {
    WriteError::Refused {
        refusal,
        cause: last_error
            .or(set.check_known_quorum().err())
            .filter(|_| refusal == Refusal::Timeout),
    }
}
