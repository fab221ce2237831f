//! The changes of the cluster map as cluster records.

use std::collections::BTreeSet;

use barrow_placement::ExpansionNumber;
use barrow_protocol::StoreError;
use barrow_protocol::records::{ExpansionRecord, RETIREMENTS_REGISTER};
use barrow_set_client::SetClient;
use barrow_types::{RegisterId, Retirements};

use super::ClusterRecord;
use crate::state::Gateway;

impl Gateway {
    /// Returns once `sets` have every expansion that this node knows of.
    pub async fn store_expansions(&self, sets: &[SetClient]) -> Result<(), StoreError> {
        for (number, record) in (1..).zip(self.cluster.list_expansions()) {
            self.store_on_sets(sets, &number, &record).await?;
        }
        Ok(())
    }

    /// Returns once the active `set` has committed that it is active, which must precede its first
    /// key. Otherwise 8 of its disks alone could not check a request against the revoked keys.
    pub(crate) async fn confirm_activation(&self, set: &SetClient) -> Result<(), StoreError> {
        if !self.confirmed_sets.lock().contains(&set.id) {
            self.store_expansions(std::slice::from_ref(set)).await?;
            self.confirmed_sets.lock().insert(set.id);
        }
        Ok(())
    }
}

impl ClusterRecord for ExpansionRecord {
    type Name = ExpansionNumber;
    type Copy = Self;

    fn list_names(gateway: &Gateway, _: BTreeSet<String>) -> BTreeSet<ExpansionNumber> {
        (1..=gateway.cluster.count_active_expansions() + 1).collect()
    }

    fn get_register_id(&number: &ExpansionNumber) -> RegisterId {
        Self::get_register_id(number)
    }

    fn merge_record(&mut self, other: &Self) {
        self.merge_record(other);
    }

    fn get_known_record(gateway: &Gateway, &number: &ExpansionNumber) -> Self {
        gateway.cluster.list_expansions().into_iter().nth(number as usize - 1).unwrap_or_default()
    }

    fn adopt_record(&self, gateway: &Gateway, &number: &ExpansionNumber) -> Result<(), StoreError> {
        gateway.cluster.adopt_expansion(number, self)
    }
}

impl ClusterRecord for Retirements {
    type Name = ();
    type Copy = Self;

    fn list_names(_: &Gateway, _: BTreeSet<String>) -> BTreeSet<()> {
        [()].into()
    }

    fn get_register_id((): &()) -> RegisterId {
        RETIREMENTS_REGISTER
    }

    fn merge_record(&mut self, other: &Self) {
        self.merge_retirements(other);
    }

    fn get_known_record(gateway: &Gateway, (): &()) -> Self {
        gateway.cluster.get_retirements()
    }

    fn adopt_record(&self, gateway: &Gateway, (): &()) -> Result<(), StoreError> {
        gateway.cluster.adopt_retirements(self);
        Ok(())
    }
}
