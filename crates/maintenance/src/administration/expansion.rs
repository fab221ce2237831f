//! The steps that add an expansion to the map, for added nodes and for a created set alike.
//!
//! Each step can be repeated, also by several nodes at once.

use barrow_placement::{Expansion, ExpansionNumber};
use barrow_protocol::StoreError;
use barrow_protocol::records::{DECIDING_SET, ExpansionPhase, ExpansionRecord};
use barrow_runtime::audit_layout_change;

use super::Administration;

impl Administration {
    /// Returns the proposal for `number` that 9 disks have accepted, which may be a competing one.
    pub async fn propose_expansion(
        &self,
        number: ExpansionNumber,
        expansion: &Expansion,
    ) -> Result<Expansion, StoreError> {
        let propose = |record: &mut ExpansionRecord| {
            record.propose_expansion(expansion);
            Ok(record.expansion.clone())
        };
        let id = ExpansionRecord::get_register_id(number);
        self.cluster.get_set(DECIDING_SET).change_register(id, propose).await
    }

    /// Adds a result of [`Self::propose_expansion`] to the map, whose sets must be formatted. Returns
    /// the listed record, which has a competing proposal if that has replaced `proposal`.
    pub async fn list_expansion(
        &self,
        number: ExpansionNumber,
        proposal: &Expansion,
    ) -> Result<ExpansionRecord, StoreError> {
        let list = |record: &mut ExpansionRecord| {
            record.list_proposal(proposal);
            Ok(record.clone())
        };
        let id = ExpansionRecord::get_register_id(number);
        let record = self.cluster.get_set(DECIDING_SET).change_register(id, list).await?;
        if record.phase < ExpansionPhase::Listed {
            return Err(StoreError::Contended);
        }
        self.cluster.adopt_expansion(number, &record)?;
        Ok(record)
    }

    /// Gives the cluster records to the sets of the `listed` expansion, and lets them take keys.
    pub async fn activate_expansion(
        &self,
        number: ExpansionNumber,
        listed: ExpansionRecord,
    ) -> Result<(), StoreError> {
        let cluster = &self.cluster;
        // If another node has activated the expansion, this is too high, and nothing remains to copy.
        let first_index = cluster.count_active_sets();
        let sets = cluster.list_sets();
        let added_sets = &sets[first_index..];
        self.gateway.store_expansions(&sets).await?;
        self.gateway.copy_records(added_sets, &sets, &[]).await?;

        let active = ExpansionRecord { phase: ExpansionPhase::Active, ..listed };
        cluster.adopt_expansion(number, &active)?;
        let names = active.expansion.nodes.iter().map(|node| node.layout.name.as_str());
        match active.expansion.is_created_set() {
            true => audit_layout_change("create_set", format!("expansion {number}")),
            false => audit_layout_change(
                "add_nodes",
                format!("expansion {number}: {}", Vec::from_iter(names).join(", ")),
            ),
        }
        self.gateway.store_expansions(&sets).await?;
        tracing::info!(expansion = number, set_count = added_sets.len(), "added sets take keys");
        Ok(())
    }
}
