//! The calls that address a node as a whole.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use barrow_config::ConfigSummary;
use barrow_disk::{DiskError, DiskResult};
use barrow_protocol::messages::{
    AwaitGrant, ChangeFaults, ControlScrub, DiskScanRequest, FinishGrant, FormatDisk, GatewayLoad,
    GetConfigSummary, GetGatewayLoad, IsPutRunning, ListHintedMembers, ListQuotaReports,
    ListUnreachableSets, PredictHintDelivery, QueueOutcome, ReportAbandonment, ReportQuotaUsage,
    ScanIndexes, SetFaultErrno, StartRepair,
};
use barrow_replica::{NodeHandler, RepairListener, scan_names_within};
use barrow_types::encoding::encode_value;
use barrow_types::{MemberSet, SetId};
use bytes::Bytes;
use futures::future::join_all;

use crate::node::Node;

impl NodeHandler<GetConfigSummary> for Node {
    async fn handle_call(self: &Arc<Self>, _: GetConfigSummary) -> ConfigSummary {
        self.config_summary.lock().clone()
    }
}

impl NodeHandler<GetGatewayLoad> for Node {
    async fn handle_call(self: &Arc<Self>, _: GetGatewayLoad) -> GatewayLoad {
        *self.gateway.load.lock()
    }
}

impl NodeHandler<AwaitGrant> for Node {
    async fn handle_call(self: &Arc<Self>, call: AwaitGrant) -> QueueOutcome {
        match self.cluster.find_set(call.set) {
            Some(set) => set.serve_queued_body(call).await,
            None => QueueOutcome::UnknownSet,
        }
    }
}

impl NodeHandler<FinishGrant> for Node {
    async fn handle_call(self: &Arc<Self>, call: FinishGrant) {
        self.cluster.find_set(call.set).inspect(|set| set.finish_queued_body(call));
    }
}

impl NodeHandler<ReportAbandonment> for Node {
    async fn handle_call(self: &Arc<Self>, call: ReportAbandonment) {
        self.cluster.find_set(call.set).inspect(|set| set.record_abandonment(call));
    }
}

impl NodeHandler<ListUnreachableSets> for Node {
    async fn handle_call(self: &Arc<Self>, call: ListUnreachableSets) -> BTreeSet<SetId> {
        self.cluster.list_unreachable_sets(&call.0).await
    }
}

impl NodeHandler<ReportQuotaUsage> for Node {
    async fn handle_call(self: &Arc<Self>, report: ReportQuotaUsage) {
        self.gateway.quotas.record_report(report, Duration::ZERO);
    }
}

impl NodeHandler<ListQuotaReports> for Node {
    async fn handle_call(
        self: &Arc<Self>,
        _: ListQuotaReports,
    ) -> Vec<(ReportQuotaUsage, Duration)> {
        self.gateway.quotas.list_reports()
    }
}

/// Bounds the index rows in one reply, which all of a node's disks share.
pub(crate) const MAX_SCAN_BYTES: usize = barrow_rpc::MAX_MESSAGE_SIZE / 4;

impl NodeHandler<ScanIndexes> for Node {
    async fn handle_call(self: &Arc<Self>, call: ScanIndexes) -> Vec<Option<Bytes>> {
        let (selection, disk_timeout) = (&call.selection, call.disk_timeout);
        let byte_limit = MAX_SCAN_BYTES / call.scans.len().max(1);
        let scan_disk = |request: DiskScanRequest| async move {
            let replica =
                self.find_opening(request.address).ok().filter(|it| it.disk.serves_reads())?;
            let (registers, DiskScanRequest { start, limit, .. }) =
                (replica.disk.get_registers(), request);
            let scan = scan_names_within(registers, selection, start, limit, byte_limit);
            Some(encode_value(&tokio::time::timeout(disk_timeout, scan).await.ok()?.ok()?))
        };
        join_all(call.scans.into_iter().map(scan_disk)).await
    }
}

impl NodeHandler<ChangeFaults> for Node {
    async fn handle_call(self: &Arc<Self>, call: ChangeFaults) -> DiskResult<()> {
        let slots = self.slots.iter();
        slots
            .filter(|slot| call.disk.is_none_or(|disk| disk == slot.id))
            .try_for_each(|slot| slot.get_io().change_faults(&call.change))
    }
}

impl NodeHandler<SetFaultErrno> for Node {
    async fn handle_call(self: &Arc<Self>, call: SetFaultErrno) {
        let slots = self.slots.iter().filter(|slot| call.disk.is_none_or(|disk| disk == slot.id));
        slots.for_each(|slot| slot.get_io().set_fault_errno(call.errno));
    }
}

impl NodeHandler<FormatDisk> for Node {
    async fn handle_call(self: &Arc<Self>, call: FormatDisk) -> DiskResult<()> {
        let slot = self.find_slot(call.address);
        slot.map_err(|error| DiskError::InvalidArgument(error.to_string()))?
            .format_blank_disk(call.incarnation)
            .await
    }
}

impl NodeHandler<StartRepair> for Node {
    async fn handle_call(self: &Arc<Self>, _: StartRepair) {
        self.list_openings().filter(|replica| replica.is_serving()).for_each(|replica| {
            replica.repair_queue.request_inventory();
            replica.backfill.tracker.lock().request_inventory();
        });
    }
}

impl NodeHandler<ControlScrub> for Node {
    async fn handle_call(self: &Arc<Self>, call: ControlScrub) {
        let slots = self.slots.iter().filter(|slot| call.disk.is_none_or(|id| id == slot.id));
        for replica in slots.filter_map(|slot| slot.get_opening()) {
            if call.is_cancellation {
                replica.scrubber.cancel_request();
            } else {
                replica.scrubber.request_pass();
            }
        }
    }
}

impl NodeHandler<PredictHintDelivery> for Node {
    async fn handle_call(self: &Arc<Self>, _: PredictHintDelivery) -> Duration {
        self.cluster.predict_hint_delivery().await.unwrap_or_default()
    }
}

impl NodeHandler<ListHintedMembers> for Node {
    async fn handle_call(self: &Arc<Self>, call: ListHintedMembers) -> MemberSet {
        self.cluster.select_hinted_members(&call)
    }
}

impl NodeHandler<IsPutRunning> for Node {
    async fn handle_call(self: &Arc<Self>, call: IsPutRunning) -> bool {
        self.gateway.is_put_running(call.0)
    }
}
