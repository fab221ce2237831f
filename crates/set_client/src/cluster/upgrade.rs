//! Raises the cluster version after a rolling upgrade. Any node may do so, also several at once.
//!
//! 1. No node that answers runs an older program. None of them has heard from the others, and no set
//!    needs those for its write quorum. The required version rises, so the nodes store it in their
//!    labels and refuse older peers.
//! 2. In every set, 8 disks require the new version. An older program that was absent can then never
//!    form a quorum, so the write version rises.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use barrow_placement::ClusterMap;
use barrow_protocol::messages::{AbsenceReport, ExchangeVersion, ProbeAbsentNodes, VersionReport};
use barrow_types::version::{ClusterVersion, OLDEST_VERSION, UnsupportedClusterVersion};
use barrow_types::{DiskId, Membership, NodeId, READ_QUORUM, SetId, WRITE_QUORUM};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use super::Cluster;

/// Longer than a restart, so that the last node of an upgrade can still be rolled back.
pub const ABSENCE_TIMEOUT: Duration = Duration::from_secs(30);
const ABSENCE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const LABEL_POLL_INTERVAL: Duration = Duration::from_millis(500);
const LABEL_TIMEOUT: Duration = Duration::from_secs(10);

/// Why the cluster version has not risen.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpgradeError {
    #[error("{node} runs a program without cluster version {version}")]
    OlderProgram { node: String, version: u16 },
    #[error("nodes are stopping or starting")]
    NodesChanged,
    #[error(
        "{node} does not answer, and may run an older program; start it, or wait until it has \
         been absent for {ABSENCE_TIMEOUT:?}"
    )]
    AbsentNode { node: String },
    #[error(
        "set {} has {disk_count} open disks with cluster version {version}, but \
         {required_count} are required",
        set.0
    )]
    TooFewDisks { set: SetId, disk_count: usize, required_count: usize, version: u16 },
    #[error(transparent)]
    Unsupported(#[from] UnsupportedClusterVersion),
}

impl UpgradeError {
    /// Returns whether this happens during every rolling upgrade.
    pub fn is_expected(&self) -> bool {
        matches!(self, Self::OlderProgram { .. } | Self::NodesChanged)
    }
}

/// The reports of the nodes that answered.
struct Survey {
    map: Arc<ClusterMap>,
    membership: Arc<Membership>,
    reports: BTreeMap<NodeId, VersionReport>,
}

impl Survey {
    fn list_absent_nodes(&self) -> Vec<NodeId> {
        self.map.list_nodes().filter(|node| !self.reports.contains_key(node)).collect()
    }

    fn check_programs(&self, version: u16) -> Result<(), UpgradeError> {
        let older = self.reports.iter().find(|(_, report)| report.newest < version);
        older.map_or(Ok(()), |(&node, _)| {
            Err(UpgradeError::OlderProgram { node: self.map.get_node_name(node), version })
        })
    }

    /// Fails unless 8 disks of every set are open and require at least `version`. A set with a disk
    /// on an absent node needs `incomplete_set_quorum` such disks.
    fn check_disks(&self, version: u16, incomplete_set_quorum: usize) -> Result<(), UpgradeError> {
        let find_required = |disk: &DiskId| {
            *self.reports.get(&disk.node)?.required_by_disks.get(disk.index as usize)?
        };
        for set in self.map.list_sets() {
            let members = self.map.resolve_members(set, &self.membership);
            let members = members.iter();
            let is_complete = members.clone().all(|disk| self.reports.contains_key(&disk.node));
            let required_count = if is_complete { READ_QUORUM } else { incomplete_set_quorum };
            let disk_count = members.filter(|disk| find_required(disk) >= Some(version)).count();
            if disk_count < required_count {
                return Err(UpgradeError::TooFewDisks { set, disk_count, required_count, version });
            }
        }
        Ok(())
    }
}

impl Cluster {
    /// Gives this node and `peer` the higher of their versions. Returns `None` without a reply.
    pub async fn exchange_version(&self, peer: NodeId) -> Option<VersionReport> {
        let call = ExchangeVersion(self.versions.get_cluster_version());
        let report = self.call_node(peer, &call).await.ok()?;
        self.versions.merge_version(report.current).ok().map(|()| report)
    }

    /// Raises the version to that of this program. Nodes that do not answer for `absence_timeout`
    /// are left behind, and must be upgraded before they can return.
    pub async fn raise_version(&self, absence_timeout: Duration) -> Result<(), UpgradeError> {
        let newest = self.versions.get_newest_version();
        let is_required = || self.versions.get_cluster_version().required >= newest;
        if !is_required() {
            // The confirmation fails if another node finishes its own first.
            let confirmation = self.confirm_programs(absence_timeout).await;
            confirmation.or_else(|error| if is_required() { Ok(()) } else { Err(error) })?;
            self.versions
                .merge_version(ClusterVersion { required: newest, ..ClusterVersion::OLDEST })?;
        }
        let deadline = Instant::now() + LABEL_TIMEOUT;
        while let Err(error) = self.survey_versions().await.check_disks(newest, READ_QUORUM) {
            if Instant::now() >= deadline {
                return Err(error);
            }
            sleep(LABEL_POLL_INTERVAL).await;
        }
        self.versions.merge_version(ClusterVersion { required: newest, write: newest })?;
        self.survey_versions().await;
        Ok(())
    }

    /// Like [`Self::raise_version`], but fails at once if a node does not answer.
    pub async fn raise_version_on_all_nodes(&self) -> Result<(), UpgradeError> {
        let survey = self.survey_versions().await;
        survey.check_programs(self.versions.get_newest_version())?;
        let mut absent_nodes = survey.list_absent_nodes().into_iter();
        if let Some(node) = absent_nodes.find(|&node| !self.is_node_removed(node)) {
            return Err(UpgradeError::AbsentNode { node: survey.map.get_node_name(node) });
        }
        self.raise_version(ABSENCE_TIMEOUT).await
    }

    pub async fn probe_absent_nodes(&self, nodes: &[NodeId]) -> AbsenceReport {
        // The caller may know of a later expansion.
        let map = self.get_map();
        let known_nodes = map.list_nodes().filter(|node| nodes.contains(node));
        let reports = join_all(known_nodes.map(|node| self.exchange_version(node))).await;
        AbsenceReport {
            has_reply: reports.iter().any(Option::is_some),
            older_call_count: self.versions.get_older_call_count(),
        }
    }

    async fn confirm_programs(&self, absence_timeout: Duration) -> Result<(), UpgradeError> {
        let (survey, is_map_current) = self.survey_programs(absence_timeout).await?;
        let absent_nodes = survey.list_absent_nodes();
        if absent_nodes.is_empty() && is_map_current {
            return Ok(());
        }
        let initial_reports = self.confirm_absence(&survey).await?;
        let (deadline, initial) =
            (Instant::now() + absence_timeout, self.versions.get_cluster_version());
        while Instant::now() < deadline {
            sleep(ABSENCE_POLL_INTERVAL).await;
            if self.probe_absent_nodes(&absent_nodes).await.has_reply
                || self.versions.get_cluster_version() != initial
            {
                return Err(UpgradeError::NodesChanged);
            }
        }
        let (survey, _) = self.survey_programs(absence_timeout).await?;
        let is_unchanged = survey.list_absent_nodes() == absent_nodes
            && self.confirm_absence(&survey).await? == initial_reports;
        if is_unchanged { Ok(()) } else { Err(UpgradeError::NodesChanged) }
    }

    /// Fails unless every node that answered `survey` confirms that the others do not answer it.
    async fn confirm_absence(&self, survey: &Survey) -> Result<Vec<AbsenceReport>, UpgradeError> {
        let call = &ProbeAbsentNodes(survey.list_absent_nodes());
        let read_report = |&node| async move {
            let report = self.call_node(node, call).await.ok().filter(|it| !it.has_reply);
            report.ok_or(UpgradeError::NodesChanged)
        };
        try_join_all(survey.reports.keys().map(read_report)).await
    }

    /// Fails unless the nodes that answer permit the rise. Also returns whether the map is current.
    /// If it is not, an unknown expansion may have further absent nodes.
    async fn survey_programs(&self, map_timeout: Duration) -> Result<(Survey, bool), UpgradeError> {
        let newest = self.versions.get_newest_version();
        // Reading the map takes 12 calls per set, so it waits until the known nodes are upgraded.
        self.survey_versions().await.check_programs(newest)?;
        let refresh = tokio::time::timeout(map_timeout, self.refresh_map()).await;
        let survey = self.survey_versions().await;
        survey.check_programs(newest)?;
        survey.check_disks(OLDEST_VERSION, WRITE_QUORUM)?;
        Ok((survey, matches!(refresh, Ok(Ok(_)))))
    }

    async fn survey_versions(&self) -> Survey {
        let map = self.get_map();
        let read_report = |node| async move { Some((node, self.exchange_version(node).await?)) };
        let reports = join_all(map.list_nodes().map(read_report)).await;
        Survey {
            map,
            membership: self.get_membership(),
            reports: reports.into_iter().flatten().collect(),
        }
    }
}
