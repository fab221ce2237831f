//! Opens and closes a [`RecordGap`].
//!
//! While one is open, nothing may depend on the records being current: the inherited buckets have
//! settings that delete no data, and only the key that signed the reset works.

use barrow_protocol::StoreError;
use barrow_protocol::records::{BucketRecord, RecordGap};
use barrow_set_client::SetClient;
use barrow_types::{SetGeneration, SetId, mark_rare_branch};

use super::disks::{RecordDisk, read_old_records};
use crate::state::Gateway;

impl Gateway {
    /// Opens a gap on the pending `successors`, which are all sets. `predecessors` has the latest
    /// known active generation of each. It only merges records, so a delayed call is harmless.
    ///
    /// `abandoned` has the generations that were never active, and whose records `survivors` all have.
    pub async fn open_record_gap(
        &self,
        successors: &[SetClient],
        predecessors: &[SetGeneration],
        abandoned: &[(SetId, SetGeneration)],
        survivors: &[&dyn RecordDisk],
        signer_id: &str,
    ) -> Result<(), StoreError> {
        mark_rare_branch!("a reset cannot know the latest cluster records");
        let (mut revocations, id) = (self.get_known_revocations(), successors[0].generation);
        let mut gap = RecordGap::default();
        for (set, &predecessor) in successors.iter().zip(predecessors) {
            let find_lower_bound = |(_, earlier): (_, &RecordGap)| {
                let range = earlier.generations.get(&set.id)?;
                let is_abandoned = !earlier.is_closed && abandoned.contains(&(set.id, range.end));
                Some(if is_abandoned { range.start } else { range.end })
            };
            let bounds = revocations.gaps.range(..id).filter_map(find_lower_bound);
            let start = bounds.fold(predecessor, Ord::max);
            gap.generations.insert(set.id, start..set.generation);
        }
        gap.trusted_key_ids.insert(signer_id.to_owned());
        revocations.gaps.insert(id, gap);
        self.revocations.merge_record(&self.store_on_sets(successors, &(), &revocations).await?);
        for (name, mut record) in read_old_records::<BucketRecord>(self, survivors).await? {
            record.apply_safe_settings();
            self.store_on_sets(successors, &name, &record).await?;
        }
        Ok(())
    }

    /// Closes the gaps from `first_id` on, of those that the last refresh of the revocations found.
    pub async fn close_record_gaps(&self, first_id: SetGeneration) -> Result<(), StoreError> {
        let mut revocations = self.get_known_revocations();
        revocations.gaps.range_mut(first_id..).for_each(|(_, gap)| gap.is_closed = true);
        self.commit_record(&(), &revocations).await?;
        self.refresh_revocations(None).await
    }
}
