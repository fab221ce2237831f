//! Every message between nodes, with the role that handles it.

use std::sync::Arc;

use barrow_maintenance::MaintainedReplica;
use barrow_protocol::messages::*;
use barrow_replica::Replica;
use barrow_rpc::Service;

use crate::node::Node;
use crate::router::{RouteTable, Router};

/// Returns the service that answers the other nodes' requests to `node`.
pub fn create_service(node: Arc<Node>) -> Arc<dyn Service> {
    let mut router = Router::new(node);
    add_routes(&mut router);
    Arc::new(router)
}

pub(crate) fn add_routes(router: &mut impl RouteTable) {
    router.add_node_call::<GetConfigSummary>();
    router.add_node_call::<GetGatewayLoad>();
    router.add_node_call::<ReportQuotaUsage>();
    router.add_node_call::<ListQuotaReports>();
    router.add_node_call::<ChangeFaults>();
    router.add_node_call::<SetFaultErrno>();
    router.add_disk_call::<Replica, ReadFormatState>();
    router.add_node_call::<FormatDisk>();
    router.add_node_call::<ExchangeVersion>();
    router.add_node_call::<ProbeAbsentNodes>();
    router.add_node_call::<AnnounceExpansions>();
    router.add_node_call::<ProbeAddedNodes>();
    router.add_node_call::<StartRepair>();
    router.add_node_call::<ControlScrub>();
    router.add_node_call::<GetNodeStatus>();
    router.add_disk_call::<MaintainedReplica, ListKeysAtRisk>();
    router.add_disk_call::<MaintainedReplica, SummarizeSet>();
    router.add_disk_call::<MaintainedReplica, AssessStop>();
    router.add_disk_call::<MaintainedReplica, ListUploadProgress>();

    router.add_disk_call::<Replica, ExchangeStarts>();
    router.add_disk_call::<Replica, ListVersions>();
    router.add_disk_call::<Replica, ReadCopies>();
    router.add_disk_call::<Replica, ReadStarts>();
    router.add_disk_call::<Replica, ScanOpenUploads>();
    router.add_disk_call::<Replica, ReadInventoryForCatchUp>();

    router.add_disk_call::<Replica, Ping>();
    router.add_disk_call::<Replica, CheckWrites>();
    router.add_disk_call::<Replica, ReadClock>();
    router.add_disk_call::<Replica, ReadCountedTime>();
    router.add_node_call::<ReadNodeClock>();
    router.add_node_call::<ReadAgreedTime>();
    router.add_disk_call::<Replica, VerifyShard>();
    router.add_disk_call::<Replica, ReportCorruptShard>();
    router.add_disk_call::<Replica, RecordDecoding>();
    router.add_disk_call::<Replica, ReadFingerprints>();
    router.add_disk_call::<Replica, VerifyManifest>();
    router.add_disk_call::<Replica, VerifyRegister>();

    router.add_disk_call::<Replica, StoreManifest>();

    router.add_disk_call::<MaintainedReplica, IsUploadIdle>();
    router.add_disk_call::<Replica, ReleaseFiles>();
    router.add_node_call::<IsPutRunning>();

    router.add_node_call::<ScanIndexes>();

    router.add_node_call::<IsDeliveryRunning>();
    router.add_node_call::<AttemptDelivery>();
    router.add_node_call::<CopyPart>();

    router.add_disk_call::<Replica, ReadUploadLoad>();
    router.add_disk_call::<Replica, ReserveUpload>();
    router.add_disk_call::<Replica, ProbeWriteSpeed>();
    router.add_disk_call::<Replica, ScanClaims>();

    router.add_node_call::<ExchangeRetirements>();
    router.add_node_call::<LockDiskForReset>();
    router.add_node_call::<RetireDisk>();
    router.add_node_call::<EraseRetiredData>();

    router.add_node_call::<ExchangeMembership>();
    router.add_node_call::<SurveyNode>();
    router.add_node_call::<RelaySurvey>();
    router.add_node_call::<ListOldUploads>();
    router.add_node_call::<ListOldShards>();

    router.add_node_call::<FindDisksOfAnyCluster>();
    router.add_node_call::<FindOldDisks>();
    router.add_node_call::<ScanOldIndex>();
    router.add_node_call::<CheckOldDatabase>();
    router.add_node_call::<ReadOldRegisters>();
    router.add_node_call::<ReadVacatedRegisters>();
    router.add_node_call::<ListOldFiles>();
    router.add_node_call::<ReadOldManifest>();
    router.add_node_call::<ReadOldShard>();
    router.add_disk_call::<Replica, LinkRetiredShard>();

    router.add_disk_call::<Replica, RenewLease>();
    router.add_disk_call::<Replica, CheckLease>();
    router.add_disk_call::<Replica, ListFiles>();
    router.add_disk_call::<Replica, ListReadableFiles>();
    router.add_disk_call::<Replica, ReadManifest>();
    router.add_stream_call::<Replica, ReadShard>();
    router.add_stream_call::<Replica, ReadShardForCopy>();

    router.add_disk_call::<Replica, ReadRevocations>();
    router.add_disk_call::<Replica, ReadVote>();
    router.add_disk_call::<Replica, Propose>();
    router.add_disk_call::<Replica, PollProposerQueue>();

    router.add_disk_call::<Replica, ListChangedUploads>();
    router.add_disk_call::<Replica, DiscardWrongShard>();
    router.add_stream_call::<Replica, WriteRebuiltShard>();
    router.add_disk_call::<Replica, ClaimShard>();
    router.add_disk_call::<Replica, RebuildShards>();
    router.add_disk_call::<MaintainedReplica, ListMissingHolders>();
    router.add_disk_call::<MaintainedReplica, ListSuspectedFiles>();
    router.add_disk_call::<MaintainedReplica, ReadCoordinatorState>();

    router.add_disk_call::<Replica, OfferHints>();
    router.add_stream_call::<Replica, WriteHint>();
    router.add_disk_call::<Replica, AwaitHints>();
    router.add_node_call::<PredictHintDelivery>();
    router.add_node_call::<ListHintedMembers>();

    router.add_node_call::<AwaitGrant>();
    router.add_node_call::<FinishGrant>();
    router.add_node_call::<ReportAbandonment>();
    router.add_node_call::<ListUnreachableSets>();

    router.add_disk_call::<Replica, CancelShard>();
    router.add_stream_call::<Replica, WriteShard>();
    router.add_disk_call::<Replica, StoreRecord>();
    router.add_disk_call::<Replica, ReadInventory>();
    router.add_disk_call::<Replica, ReadPartInventory>();
}
