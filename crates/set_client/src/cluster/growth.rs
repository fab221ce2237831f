//! Learns of expansions from the sets' registers.
//!
//! A new set takes keys only after every set has committed its expansion. A read of any one set
//! therefore finds every set that had a key when the read started.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use barrow_placement::{ClusterMap, Expansion, ExpansionNumber};
use barrow_protocol::StoreError;
use barrow_protocol::records::{DECIDING_SET, ExpansionPhase, ExpansionRecord};
use barrow_rpc::NodeAddress;
use barrow_types::{NodeId, READ_QUORUM, RegisterId, Role, SetGeneration, SetId};

use super::Cluster;
use super::search::ANY_SET_TIMEOUT;
use crate::client::SetClient;
use crate::client::members::Members;

const REPORT_REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

/// What this node has learned of the map.
#[derive(Clone)]
pub(super) struct View {
    pub map: Arc<ClusterMap>,
    /// By set id.
    pub sets: Vec<SetClient>,
    /// The sets of the configured map, by id. They count only once `sets` has them too.
    pub configured_sets: Vec<SetClient>,
    /// The created set that follows `sets`, from the moves that give it disks until it is listed.
    pub forming_set: Option<SetClient>,
    /// The latest generation of each set that has been reset.
    pub successors: BTreeMap<SetId, SetClient>,
    pub active_set_count: usize,
    /// In the order of their numbers. All are active, except that the last may be only listed.
    pub expansions: Vec<ExpansionRecord>,
    /// The members that this node's disks have, by disk index.
    pub local_roles: BTreeMap<u16, Role>,
}

impl View {
    /// Also finds a configured or created set whose expansion is not listed.
    pub fn find_possible_set(&self, id: SetId) -> Option<SetClient> {
        let set = self.sets.get(id.0 as usize).or_else(|| self.configured_sets.get(id.0 as usize));
        set.or(self.forming_set.as_ref().filter(|set| set.id == id)).cloned()
    }
}

impl Cluster {
    /// Learns of every set that could take keys before this call. Needs 8 disks of any set.
    pub async fn refresh_map(&self) -> Result<(), StoreError> {
        let ask_set = async |set| self.refresh_map_from(&set).await.map(Some);
        let first = self.get_local_set();
        let refresh = self.search_sets(&first, Self::list_possible_sets, ANY_SET_TIMEOUT, ask_set);
        self.map_read.run_read(refresh).await
    }

    /// Like [`Self::refresh_map`], for a report that must also work while no set has a quorum.
    /// Returns false if the map may still lack sets.
    pub async fn attempt_map_refresh(&self) -> bool {
        matches!(tokio::time::timeout(REPORT_REFRESH_TIMEOUT, self.refresh_map()).await, Ok(Ok(())))
    }

    /// Like [`Self::refresh_map`], and an expansion that the map then lacks is listed only if one of
    /// its nodes continues the join. Needs the deciding set.
    pub async fn settle_expansions(&self) -> Result<(), StoreError> {
        let set = &self.get_set(DECIDING_SET);
        let read_record = |id| async move {
            let record: ExpansionRecord = set.read_register(id).await?;
            if record.phase != ExpansionPhase::Decided {
                return Ok(record);
            }
            // An interrupted swap may have listed it on a few disks. This commits or outranks that.
            set.change_register(id, |record: &mut ExpansionRecord| Ok(record.clone())).await
        };
        self.learn_expansions(read_record).await
    }

    /// Returns the sets of the view, and the configured or created ones that it lacks. After a
    /// restart, those may be the only ones to answer.
    pub fn list_possible_sets(&self) -> Vec<SetClient> {
        let View { sets, configured_sets, forming_set, .. } = &*self.view.read();
        let unlisted = configured_sets.iter().skip(sets.len()).chain(forming_set);
        sets.iter().chain(unlisted).cloned().collect()
    }

    /// Like [`Self::refresh_map`], but asks only `set`.
    pub async fn refresh_map_from(&self, set: &SetClient) -> Result<(), StoreError> {
        self.learn_expansions(|id| set.read_register(id)).await?;
        // A set that has not joined knows nothing of the cluster.
        let error =
            StoreError::NoQuorum { set: set.id, available_count: 0, required_count: READ_QUORUM };
        self.find_set(set.id).map(drop).ok_or(error)
    }

    /// Adopts the expansions after the active ones, as far as `read_record` finds them.
    pub async fn learn_expansions<F: Future<Output = Result<ExpansionRecord, StoreError>>>(
        &self,
        read_record: impl Fn(RegisterId) -> F,
    ) -> Result<(), StoreError> {
        loop {
            let number = self.count_active_expansions() + 1;
            let record = read_record(ExpansionRecord::get_register_id(number)).await?;
            self.adopt_expansion(number, &record)?;
            if record.phase < ExpansionPhase::Active {
                return Ok(());
            }
        }
    }

    /// Returns the client for an `id` from a record or a request, which may be newer than this
    /// node's map. `None` means that the set has never had a key.
    pub async fn fetch_set(&self, id: SetId) -> Result<Option<SetClient>, StoreError> {
        if self.find_set(id).is_none() {
            Box::pin(self.refresh_map()).await?;
        }
        Ok(self.find_set(id))
    }

    /// Returns the records of the expansions from number 1 on.
    pub fn list_expansions(&self) -> Vec<ExpansionRecord> {
        self.view.read().expansions.clone()
    }

    pub fn count_active_expansions(&self) -> ExpansionNumber {
        let view = self.view.read();
        view.expansions.iter().filter(|it| it.phase == ExpansionPhase::Active).count() as _
    }

    /// Takes `record` into the view. Every earlier expansion must be in it already.
    pub fn adopt_expansion(
        &self,
        number: ExpansionNumber,
        record: &ExpansionRecord,
    ) -> Result<(), StoreError> {
        if record.phase < ExpansionPhase::Listed {
            return Ok(());
        }
        let mut view = self.view.write();
        let index = number as usize - 1;
        if index == view.expansions.len() {
            self.extend_view(&mut view, record).map_err(|reason| {
                self.report_layout_conflict(reason.clone());
                StoreError::UnreadableRecord { reason }
            })?;
        }
        view.expansions[index].merge_record(record);
        if view.expansions.iter().all(|it| it.phase == ExpansionPhase::Active) {
            view.active_set_count = view.sets.len();
        }
        Ok(())
    }

    /// Makes the nodes of `expansion` callable before they are in the map. Returns false if this node
    /// has yet to learn of an earlier expansion, so that its map ends before `first_node`.
    pub fn prepare_peers(&self, first_node: NodeId, expansion: &Expansion) -> bool {
        let view = self.view.read();
        let node_count = view.map.list_nodes().len() as u32;
        if node_count == first_node.0 {
            self.add_peers(&view, expansion);
        }
        node_count >= first_node.0
    }

    fn add_peers(&self, view: &View, expansion: &Expansion) {
        for (id, node) in (view.map.list_nodes().len() as u32..).zip(&expansion.nodes) {
            let address = NodeAddress { host: node.host.clone(), port: node.rpc_port };
            self.nodes.transport.add_node(NodeId(id), &node.layout.name, address);
        }
    }

    fn extend_view(&self, view: &mut View, record: &ExpansionRecord) -> Result<(), String> {
        let map = view.map.add_nodes(record.expansion.list_layouts());
        let map = map.map_err(|error| error.to_string())?;
        if let Some(conflict) = self.map.find_extension_conflict(&map) {
            return Err(conflict);
        }
        self.add_peers(view, &record.expansion);
        view.active_set_count = view.sets.len();
        for id in map.list_sets().skip(view.sets.len()) {
            let create_client = || self.create_set_client(&map, id, SetGeneration::FIRST);
            view.sets.push(view.find_possible_set(id).unwrap_or_else(create_client));
            view.forming_set = None;
        }
        tracing::info!(epoch = map.epoch, set_count = view.sets.len(), "adopted a later map");
        self.resources.node_count.fetch_max(map.list_nodes().len(), Ordering::Relaxed);
        view.map = Arc::new(map);
        view.expansions.push(record.clone());
        self.replace_retired_clients(view);
        self.update_members(view);
        Ok(())
    }

    pub(super) fn create_set_client(
        &self,
        map: &ClusterMap,
        id: SetId,
        generation: SetGeneration,
    ) -> SetClient {
        let (environment, config) = (self.environment.clone(), self.config.clone());
        SetClient::new(
            id,
            generation,
            Members::new(map, &self.get_membership(), id),
            environment,
            config,
            self.nodes.clone(),
            self.resources.clone(),
        )
    }

    /// Records that this node's configuration contradicts a disk or the cluster.
    fn report_layout_conflict(&self, description: String) {
        _ = self.layout_conflict.set(description);
    }

    /// Reports a layout conflict if all `maps` on a starting node's disks contradict its
    /// configuration. If any agrees, only the other disks are wrong.
    pub fn check_stored_maps(&self, maps: &[ClusterMap]) {
        let conflicts = maps.iter().map(|map| self.map.find_extension_conflict(map));
        if let Some(conflict) = conflicts.reduce(Option::and).flatten() {
            self.report_layout_conflict(conflict);
        }
    }

    pub async fn wait_for_layout_conflict(&self) -> String {
        self.layout_conflict.wait().await.clone()
    }
}
