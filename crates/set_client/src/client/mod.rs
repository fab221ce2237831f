//! The handle to one set, and calls to its members.

pub(crate) mod load;
pub(crate) mod members;
pub(crate) mod observations;
mod quorum_poll;

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use barrow_config::StoreConfig;
use barrow_disk_types::DiskReport;
use barrow_protocol::envelope::{
    DEFAULT_CALL_TIMEOUT, DiskCall, DiskOutcome, MemberAddress, NodeCall, Rejection, StreamCall,
    encode_request,
};
use barrow_rpc::Stream;
use barrow_runtime::Environment;
use barrow_types::version::{Feature, NodeVersions};
use barrow_types::{MemberIndex, MemberSet, NodeId, SetGeneration, SetId};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Either};
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

use self::members::Members;
use self::observations::SetObservations;
use self::quorum_poll::QuorumPoll;
use crate::clock::ClockState;
use crate::error::CallError;
use crate::nodes::NodeClient;
use crate::queue::QueueState;
use crate::register::read_batches::ReadBatches;
use crate::resources::Resources;

/// A cheap handle to one set.
#[derive(Clone)]
pub struct SetClient(Arc<SetState>);

/// What the handles to one set share.
pub struct SetState {
    pub id: SetId,
    pub generation: SetGeneration,
    is_retired: AtomicBool,
    members: RwLock<Arc<Members>>,
    pub environment: Environment,
    pub config: Arc<StoreConfig>,
    pub resources: Arc<Resources>,
    /// Until when the members are assumed to have ample space.
    pub ample_space_until: Mutex<Option<Instant>>,
    pub(crate) clock: Mutex<ClockState>,
    pub(crate) read_batches: ReadBatches,
    pub(crate) queue: QueueState,
    pub(crate) nodes: NodeClient,
    observations: Mutex<SetObservations>,
    /// Held by the request that polls for all.
    last_quorum_poll: tokio::sync::Mutex<Option<QuorumPoll>>,
}

impl Deref for SetClient {
    type Target = SetState;

    fn deref(&self) -> &SetState {
        &self.0
    }
}

pub struct DiskReply<T> {
    pub value: T,
    /// The disk's state when it replied, including its incarnation.
    pub report: DiskReport,
}

pub type CallResult<T> = Result<DiskReply<T>, CallError>;

/// The replies of several members, in order of arrival.
pub type MemberReplies<T> = FuturesUnordered<BoxFuture<'static, (MemberIndex, CallResult<T>)>>;

impl SetClient {
    pub fn has_feature(&self, feature: Feature) -> bool {
        self.get_versions().has_feature(feature)
    }

    pub fn get_versions(&self) -> NodeVersions {
        self.nodes.transport.get_versions()
    }

    pub(crate) fn new(
        id: SetId,
        generation: SetGeneration,
        members: Members,
        environment: Environment,
        config: Arc<StoreConfig>,
        nodes: NodeClient,
        resources: Arc<Resources>,
    ) -> Self {
        let observations = Mutex::default();
        Self(Arc::new(SetState {
            id,
            generation,
            is_retired: AtomicBool::new(false),
            members: RwLock::new(Arc::new(members)),
            environment,
            config,
            resources,
            ample_space_until: Mutex::default(),
            clock: Mutex::default(),
            read_batches: ReadBatches::default(),
            queue: QueueState::default(),
            nodes,
            observations,
            last_quorum_poll: Default::default(),
        }))
    }

    pub(crate) fn get_local_node(&self) -> barrow_types::NodeId {
        self.nodes.local_node
    }

    /// Returns whether `member` is a disk of this node.
    pub(crate) fn is_local(&self, member: MemberIndex) -> bool {
        self.get_disk(member).node == self.nodes.local_node
    }

    /// Returns the members that get a request only once another has accepted it, if it `has_fence`
    /// of start numbers. While this node is paused its own disks miss starts too, so they cannot
    /// enforce one.
    pub(crate) fn select_deferred_members(&self, has_fence: bool) -> MemberSet {
        let local: MemberSet = MemberSet::ALL.iter().filter(|&it| self.is_local(it)).collect();
        if has_fence && local != MemberSet::ALL { local } else { MemberSet::EMPTY }
    }

    /// Returns whether the transport detects changes to a frame's payload.
    pub fn protects_payloads(&self) -> bool {
        self.nodes.transport.protects_payloads()
    }

    /// Returns whether this node has learned of a later generation of the set.
    pub fn is_retired(&self) -> bool {
        self.is_retired.load(Ordering::SeqCst)
    }

    pub(crate) fn mark_retired(&self) {
        self.is_retired.store(true, Ordering::SeqCst);
    }

    /// Waits until this node has loaded the retirements. Fails if they include this generation.
    pub async fn check_generation(&self) -> Result<(), CallError> {
        self.resources.retirements_loaded.wait().await;
        if self.is_retired() { Err(Rejection::DiskUnavailable.into()) } else { Ok(()) }
    }

    /// Once the set is retired, no disk has this address, even on a node that does not know it yet.
    pub fn get_address(&self, members: &Members, member: MemberIndex) -> MemberAddress {
        let generation = if self.is_retired() { SetGeneration::INVALID } else { self.generation };
        MemberAddress {
            set: self.id,
            generation,
            member,
            epochs: members.get_address_epochs(member),
        }
    }

    /// Returns the disk id that operators see, such as `store7/disk3`.
    pub fn get_member_name(&self, member: MemberIndex) -> String {
        self.members.read().names[member].clone()
    }

    pub fn list_member_names(&self, members: MemberSet) -> Vec<String> {
        members.iter().map(|member| self.get_member_name(member)).collect()
    }

    /// Calls one member, and records the outcome in its health.
    pub fn call_member<C: DiskCall>(
        &self,
        member: MemberIndex,
        call: &C,
    ) -> impl Future<Output = CallResult<C::Reply>> + Send + use<C> {
        self.call_disk(&self.get_members(), member, call)
    }

    fn call_disk<C: DiskCall>(
        &self,
        members: &Members,
        member: MemberIndex,
        call: &C,
    ) -> impl Future<Output = CallResult<C::Reply>> + Send + use<C> {
        let request = encode_request(C::METHOD, Some(self.get_address(members, member)), call);
        let node = members.disks[member].node;
        let send_request = move |set: &Self| {
            let response =
                set.nodes.send_request::<DiskOutcome<C::Reply>>(node, request, C::TIMEOUT);
            (response, Instant::now())
        };
        let sending = match self.resources.retirements_loaded.initialized() {
            true => Either::Left(send_request(self)),
            false => Either::Right(send_request),
        };
        let set = self.clone();
        async move {
            let (response, sent_at) = match sending {
                Either::Left(sent) => sent,
                Either::Right(send_request) => {
                    Box::pin(set.check_generation()).await?;
                    send_request(&set)
                }
            };
            let result = response.await.and_then(|(report, result)| {
                // A call with a longer timeout, such as a rebuild, is slow on a healthy node too.
                if C::TIMEOUT <= DEFAULT_CALL_TIMEOUT {
                    set.record_reply_time(member, sent_at);
                }
                set.record_disk_report(member, &report);
                Ok(DiskReply { value: result?, report })
            });
            result.inspect_err(|error| set.record_disk_error(member, error))
        }
    }

    /// Sends the same call to `members`.
    pub fn call_members<C: DiskCall>(
        &self,
        members: MemberSet,
        call: &C,
    ) -> MemberReplies<C::Reply> {
        let disks = self.get_members();
        let send_call =
            |member| self.call_disk(&disks, member, call).map(move |result| (member, result));
        members.iter().map(|member: MemberIndex| send_call(member).boxed()).collect()
    }

    pub fn call_node<C: NodeCall>(
        &self,
        node: NodeId,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + Send + use<C> {
        self.nodes.call_node(node, call)
    }

    /// Opens a stream to `member`, and sends `call` and `payload` as its first frame.
    pub async fn open_stream<C: StreamCall>(
        &self,
        member: MemberIndex,
        call: C,
        payload: &[Bytes],
    ) -> Result<Stream, CallError> {
        self.check_generation().await?;
        let members = self.get_members();
        let header = encode_request(C::METHOD, Some(self.get_address(&members, member)), &call);
        let opening = async {
            let mut stream = self.nodes.transport.open_stream(members.disks[member].node).await?;
            stream.sender.send_frame(header, payload).await?;
            Ok(stream)
        };
        opening.await.inspect_err(|error| self.record_disk_error(member, error))
    }
}
