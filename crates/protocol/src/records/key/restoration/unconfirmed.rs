//! *Unconfirmed* versions were restored from so few disks that all of those may have missed their
//! removal. The key records their source, because a salvage may find those disks erased.

use barrow_types::{SetGeneration, SetId};

use super::RetiredVersion;
use crate::records::key::KeyRecord;
use crate::records::version::VersionLabel;

impl KeyRecord {
    pub fn has_unconfirmed_versions(&self) -> bool {
        !self.extension.unconfirmed_sequences.is_empty()
    }

    /// Returns the retired sets that may have supplied `label` as an unconfirmed version.
    pub(super) fn list_unconfirmed_sources(
        &self,
        label: VersionLabel,
    ) -> Vec<(SetId, SetGeneration)> {
        let ranges = self.extension.unconfirmed_sequences.iter();
        let ranges = ranges.filter(|&(_, &(first, last))| (first..=last).contains(&label.sequence));
        ranges.map(|(&source, _)| source).collect()
    }

    pub(super) fn record_unconfirmed_sources(&mut self, retired: &RetiredVersion) {
        let (sequence, ranges) =
            (retired.version.label.sequence, &mut self.extension.unconfirmed_sequences);
        for &source in &retired.unconfirmed_sources {
            let (first, last) = ranges.entry(source).or_insert((sequence, sequence));
            (*first, *last) = (sequence.min(*first), sequence.max(*last));
        }
    }

    /// Returns whether this retired record may precede the publication of `label`.
    pub fn may_precede_version(&self, label: VersionLabel) -> bool {
        self.may_issue_upload(label.upload) || self.find_upload(label.upload).is_some()
    }
}
