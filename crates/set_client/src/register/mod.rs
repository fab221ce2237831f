//! Linearizable reads and changes of the registers on a set's disks.
//!
//! This module drives `barrow_consensus` over the network. `phases` sends one message to a set and
//! waits for a quorum, `contention` chooses ballots and backoff, and the proposer locks serialize this node's
//! proposers per register and let them skip the prepare phase. `space` refuses what `demand` says
//! a full set has no space for. `queue` serializes the nodes that contend for one register, and
//! `read_batches` limits the concurrent reads of one.

mod commit_marks;
pub(crate) mod contention;
pub(crate) mod keys;
pub(crate) mod phases;
pub(crate) mod queue;
pub(crate) mod read_batches;
pub(crate) mod space;

use std::time::Duration;

use barrow_consensus::{Commit, Payload, Proposer, StartVector};
use barrow_protocol::StoreError;
use barrow_protocol::records::{RegisterRecord, decode_record, encode_record};
use barrow_types::{MemberSet, READ_QUORUM, RegisterId, WRITE_QUORUM, mark_rare_branch};
use futures::future::select;
use tokio::time::{Instant, sleep, timeout_at};

use self::contention::Contention;
use self::phases::PhaseError;
use self::space::WriteKind;
use crate::client::SetClient;
use crate::resources::proposer_locks::SavedRound;
use crate::retry::Retry;

/// No new round starts after this long. Stock clients wait 60 s for a response.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(20);
/// The pauses between one-round reads of an unsettled register. Together they outlast a writer's
/// accept phase on busy hard disks, so that a read rarely pre-empts a live writer.
const READ_RETRY_DELAYS_MS: [u64; 9] = [1, 2, 4, 8, 16, 32, 64, 64, 64];
const READ_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl SetClient {
    /// Returns a committed value that includes every change acknowledged before the call. Needs 8
    /// disks.
    pub async fn read_register<R: RegisterRecord>(&self, id: RegisterId) -> Result<R, StoreError> {
        decode_record(&self.read_payload(id, READ_QUORUM).await?)
    }

    /// Like [`read_register`](Self::read_register), but the value is on 9 disks, so it survives
    /// state loss as an acknowledged change does. Only such a value may permit deleting files.
    pub async fn read_durable_register<R: RegisterRecord>(
        &self,
        id: RegisterId,
    ) -> Result<R, StoreError> {
        decode_record(&self.read_payload(id, WRITE_QUORUM).await?)
    }

    /// Applies `change` atomically and returns its result. Needs 9 disks.
    ///
    /// `change` may run several times, on different values, and at most one run takes effect. If it
    /// returns an error, its edits are dropped. A result that changes nothing is committed like any
    /// other, so no earlier change with an unknown outcome can take effect after it. Every error
    /// but [`StoreError::OutcomeUnknown`] means that the change has not taken effect and never will.
    pub async fn change_register<R: RegisterRecord, T: Send>(
        &self,
        id: RegisterId,
        mut change: impl FnMut(&mut R) -> Result<T, StoreError> + Send,
    ) -> Result<T, StoreError> {
        self.change_register_with_fence(id, None, |record, _| change(record)).await
    }

    /// Like [`change_register`](Self::change_register), for a change that depends on which members
    /// have started again.
    ///
    /// `change` gets the starts in `fence` and all that the members have reported since, up to the
    /// prepare phase. A member that knows of a later start rejects the result, and `change` runs
    /// again unless another member has accepted it. Without a `fence`, `change` gets no starts.
    pub(crate) async fn change_register_with_fence<R: RegisterRecord, T: Send>(
        &self,
        id: RegisterId,
        fence: Option<StartVector>,
        mut change: impl FnMut(&mut R, &StartVector) -> Result<T, StoreError> + Send,
    ) -> Result<T, StoreError> {
        let starts = fence.clone().unwrap_or_default();
        self.check_space(id, |record| change(record, &starts)).await?;
        let mut retry = Retry::new(&self.environment, "changing a register", OPERATION_TIMEOUT);
        let lock = self.acquire_lock(id, &mut retry).await?;
        let previous = lock.take_committed_round(fence.is_some());
        // A continued round starts from this node's last commit, which may be older than what the caller
        // has read. It is then rejected, so its result counts as a violation only once it is committed.
        let speculative_run = previous.as_ref().map(|_| 0);
        let mut results = Vec::new();
        let mut change_payload = |payload: &Payload, starts: &StartVector| {
            let change = |record: &mut R| change(record, starts);
            let (payload, result) = match apply_change(payload, change) {
                Ok((payload, outcome)) => (payload, Ok(outcome)),
                Err(error) => (None, Err(error)),
            };
            if speculative_run != Some(results.len()) {
                report_violation(id, &result);
            }
            results.push(result);
            (payload, results.len() - 1)
        };
        let result =
            self.run_proposer(id, WRITE_QUORUM, previous, fence, retry, &mut change_payload).await;
        let commit = match result {
            Err(StoreError::StorageFull { .. }) => {
                return Err(Box::pin(self.explain_full_disk(0, WriteKind::Other)).await);
            }
            result => result?,
        };
        lock.save_committed_round(commit.proposal);
        if speculative_run == Some(commit.outcome) {
            report_violation(id, &results[commit.outcome]);
        }
        results.swap_remove(commit.outcome)
    }

    async fn read_payload(&self, id: RegisterId, quorum: usize) -> Result<Payload, StoreError> {
        let mut retry = Retry::new(&self.environment, "reading a register", OPERATION_TIMEOUT);
        for delay_ms in READ_RETRY_DELAYS_MS {
            if let Some(payload) = self.run_batched_read(id, quorum).await? {
                return Ok(payload);
            }
            let delay = Duration::from_millis(delay_ms);
            if retry.wait_for_delay(delay, StoreError::Contended).await.is_err() {
                break;
            }
        }
        // The write-back can wait for many writers, each of which settles the register.
        let poll_until_settled = async {
            loop {
                sleep(READ_POLL_INTERVAL).await;
                if let Ok(Some(payload)) = self.run_batched_read(id, quorum).await {
                    return Ok(payload);
                }
            }
        };
        let write_back = Box::pin(self.write_back_payload(id, quorum, retry));
        select(write_back, Box::pin(poll_until_settled)).await.factor_first().0
    }

    async fn write_back_payload(
        &self,
        id: RegisterId,
        quorum: usize,
        mut retry: Retry,
    ) -> Result<Payload, StoreError> {
        let _lock = self.acquire_lock(id, &mut retry).await?;
        // The previous holder of the lock has probably settled the register.
        if let Some(payload) = self.run_read_phase(id, quorum, MemberSet::ALL).await? {
            return Ok(payload);
        }
        mark_rare_branch!("a read settles an undecided register");
        metrics::counter!("barrow_register_write_backs_total").increment(1);
        match self.run_proposer(id, quorum, None, None, retry, &mut |_, _| (None, 0)).await {
            // A read stores nothing for its client, and can succeed once other members answer.
            Err(StoreError::StorageFull { set }) => Err(StoreError::NoQuorum {
                set,
                available_count: quorum - 1,
                required_count: quorum,
            }),
            result => Ok(result?.proposal.value.payload),
        }
    }

    /// Runs rounds until one commits. The first continues the round of `previous`, if there is one.
    async fn run_proposer(
        &self,
        id: RegisterId,
        quorum: usize,
        mut previous: Option<SavedRound>,
        mut fence: Option<StartVector>,
        mut retry: Retry,
        change: &mut PayloadChange<'_>,
    ) -> Result<Commit<Payload, RunIndex>, StoreError> {
        let mut proposer = Proposer::new(quorum);
        let mut contention = Contention::new(&self.environment, &self.resources.ballot_clock);
        let (started_at, mut ticket) = (Instant::now(), None);
        let error = loop {
            if ticket.is_none() {
                let _urgency = self.resources.contended_registers.extend_timeout(id, &mut retry);
                match timeout_at(retry.get_deadline(), self.acquire_ticket(id)).await {
                    Ok(acquired) => ticket = acquired,
                    // One more round may still learn the outcome.
                    Err(_) if proposer.may_take_effect() => {}
                    Err(_) => break StoreError::Contended,
                }
                previous.take_if(|_| ticket.as_ref().is_some_and(|ticket| ticket.has_waited));
            }
            let round_start = Instant::now();
            let round = async {
                // Only a prepare phase learns of starts before anything is sent. A member that has
                // missed one would accept an outdated result, and the next round would have to adopt
                // it. The committed ballot is promised already, so its prepare phase needs no fsync.
                if let Some(committed) = previous.as_ref().filter(|it| it.repeats_prepare) {
                    let prepare = proposer.prepare(committed.proposal.ballot);
                    match self
                        .run_proposer_phase(id, quorum, &mut proposer, prepare, &mut fence)
                        .await
                    {
                        Err(PhaseError::Preempted(_)) => previous = None,
                        result => _ = result?,
                    }
                }
                if let Some(committed) = previous.take() {
                    proposer.continue_round(committed.proposal);
                } else {
                    let prepare = proposer.prepare(contention.choose_ballot());
                    self.run_proposer_phase(id, quorum, &mut proposer, prepare, &mut fence).await?;
                }
                let starts = fence.clone().unwrap_or_default();
                let accept = proposer.propose(|payload| change(payload, &starts))?;
                let commit =
                    self.run_proposer_phase(id, quorum, &mut proposer, accept, &mut fence).await?;
                Ok(commit.expect("a complete accept phase commits"))
            };
            match round.await {
                Ok(commit) => return Ok(commit),
                Err(PhaseError::Failed(error)) => break error,
                Err(PhaseError::Preempted(promised)) => {
                    metrics::counter!("barrow_register_preemptions_total").increment(1);
                    if proposer.may_take_effect() {
                        mark_rare_branch!("a round is preempted after it has sent its value");
                    }
                    let backoff = contention.record_preemption(
                        promised,
                        round_start.elapsed(),
                        proposer.may_take_effect(),
                    );
                    if let Err(error) = retry.wait_for_delay(backoff, StoreError::Contended).await {
                        break error;
                    }
                    self.resources.contended_registers.record_delay(id, started_at);
                }
            }
        };
        Err(if proposer.may_take_effect() { StoreError::OutcomeUnknown } else { error })
    }
}

/// Identifies one run of a change, whose result its caller has kept.
pub type RunIndex = usize;

type PayloadChange<'a> =
    dyn FnMut(&Payload, &StartVector) -> (Option<Payload>, RunIndex) + Send + 'a;

/// Returns the new payload, or `None` if `change` leaves the record as it is.
fn apply_change<R: RegisterRecord, T>(
    payload: &Payload,
    change: impl FnOnce(&mut R) -> Result<T, StoreError>,
) -> Result<(Option<Payload>, T), StoreError> {
    let current: R = decode_record(payload)?;
    let mut record = current.clone();
    let outcome = change(&mut record)?;
    if record == current {
        return Ok((None, outcome));
    }
    if let Err(invariant) = record.check_transition(&current) {
        if cfg!(debug_assertions) {
            tracing::warn!(invariant, ?current, ?record, "a change would violate an invariant");
        }
        return Err(StoreError::InvariantViolated {
            format: R::FORMAT_NAME.into(),
            invariant: invariant.into(),
        });
    }
    Ok((Some(encode_record(&record)), outcome))
}

/// Has no effect unless `result` is the refusal to violate an invariant.
fn report_violation<T>(id: RegisterId, result: &Result<T, StoreError>) {
    let Err(StoreError::InvariantViolated { format, invariant }) = result else { return };
    // Tests and the simulation panic. In production, each retry would abort another node.
    debug_assert!(false, "violated invariant: {invariant}");
    tracing::error!(register = ?id, format, invariant, "refused to violate an invariant");
    metrics::counter!("barrow_invariant_violations_total").increment(1);
}
