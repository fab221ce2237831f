//! Merges the indexes of many sets into one ordered page.

use std::collections::{BTreeMap, BTreeSet};

use barrow_disk_types::IndexRow;
use barrow_protocol::StoreError;
use barrow_protocol::records::RegisterRecord;
use barrow_protocol::selection::{Position, Selection};
use barrow_types::{Limit, SetId, mark_rare_branch};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::fetch::SetScanRequest;
use super::tally::{Candidate, tally_scans};
use crate::state::Gateway;

/// Registers that one listing reads at a time.
const RESOLVE_CONCURRENCY: usize = 32;
/// The most names that one scan of a set returns.
const MAX_SCAN_LIMIT: Limit<usize> = Limit::new(1024, 2);

/// Decides from an index key and its summary whether a listing shows it.
pub type Filter<'a> = &'a (dyn Fn(&[u8], &[u8]) -> bool + Sync);

/// A name that exists, with its summary unless it is a common prefix.
pub type Found = (Bytes, Option<Bytes>);

pub struct Merge<'a> {
    gateway: &'a Gateway,
    selection: Selection,
    filter: Filter<'a>,
    positions: BTreeMap<SetId, Position>,
    /// Names that were scanned but not returned yet.
    candidates: BTreeMap<Bytes, Vec<(SetId, Candidate)>>,
    round_count: u32,
    /// Names with these prefixes, which have one length, are neither resolved nor returned.
    pub skipped_prefixes: BTreeSet<Bytes>,
}

impl<'a> Merge<'a> {
    pub fn new(
        gateway: &'a Gateway,
        sets: impl IntoIterator<Item = SetId>,
        selection: Selection,
        start: Bytes,
        filter: Filter<'a>,
    ) -> Self {
        let start = if start < selection.get_end() { Position::At(start) } else { Position::End };
        let positions = sets.into_iter().map(|set| (set, start.clone())).collect();
        Self {
            gateway,
            selection,
            filter,
            positions,
            candidates: BTreeMap::new(),
            round_count: 0,
            skipped_prefixes: BTreeSet::new(),
        }
    }

    /// Returns the first `count` names, or all if there are fewer. `R` is the type of the records
    /// that own the selected index entries.
    pub(crate) async fn collect_names<R: RegisterRecord>(
        mut self,
        count: usize,
    ) -> Result<Vec<Found>, StoreError> {
        let mut names = Vec::new();
        while names.len() < count {
            let scanned = self.take_scanned(count - names.len());
            if !scanned.is_empty() {
                let resolutions = stream::iter(scanned).map(|it| self.resolve_name::<R>(it));
                let resolved: Vec<_> =
                    resolutions.buffered(RESOLVE_CONCURRENCY).try_collect().await?;
                names.extend(resolved.into_iter().flatten());
            } else if !self.scan_further(count - names.len()).await? {
                break;
            }
        }
        Ok(names)
    }

    /// Removes up to `count` of the first names, as far as every set has been scanned.
    fn take_scanned(&mut self, count: usize) -> Vec<Vec<(SetId, Candidate)>> {
        let watermark = self.positions.values().min().unwrap_or(&Position::End);
        let take_first = || {
            let first = self.candidates.first_entry()?;
            watermark.is_after(first.key()).then(|| first.remove())
        };
        std::iter::from_fn(take_first).take(count).collect()
    }

    /// Scans the sets that may have one of the next `count` names. Returns false at the end.
    async fn scan_further(&mut self, count: usize) -> Result<bool, StoreError> {
        // Keys are spread, so each set has about an equal share of a page. Common prefixes occur
        // in many sets at once, which the growth from round to round covers.
        let share = count.min(MAX_SCAN_LIMIT.get()).div_ceil(self.positions.len().max(1));
        let limit =
            ((2 * share + 4) << (2 * self.round_count.min(5))).min(count).min(MAX_SCAN_LIMIT.get());
        self.round_count += 1;

        let last_needed = self.candidates.keys().nth(count - 1);
        let mut requests = Vec::new();
        for (&set, position) in &self.positions {
            if let Position::At(start) = position
                && last_needed.is_none_or(|name| start <= name)
            {
                requests.push(SetScanRequest { set, start: start.clone(), limit });
            }
        }
        if requests.is_empty() {
            return Ok(false);
        }
        let is_skipped = |name: &Bytes| {
            let prefix = self.skipped_prefixes.range::<Bytes, _>(..=name).next_back();
            prefix.is_some_and(|prefix| name.starts_with(prefix))
        };
        for (set, scans) in self.gateway.scan_sets(&self.selection, requests).await? {
            let (position, candidates) = tally_scans(&self.selection, scans)?;
            self.positions.insert(set, position);
            for candidate in candidates.into_iter().filter(|it| !is_skipped(&it.name)) {
                self.candidates.entry(candidate.name.clone()).or_default().push((set, candidate));
            }
        }
        Ok(true)
    }

    /// Decides whether the name that `candidates` share exists and passes the filter.
    ///
    /// A key that changes its owner during the listing can have a row on two sets. Only an owner
    /// commits a row, so each was current when it was scanned, and either may be returned.
    async fn resolve_name<R: RegisterRecord>(
        &self,
        mut candidates: Vec<(SetId, Candidate)>,
    ) -> Result<Option<Found>, StoreError> {
        candidates.sort_by_key(|(_, candidate)| !candidate.is_committed);
        for (set, Candidate { name, row, is_committed }) in candidates {
            let summary = if is_committed {
                Some(row.summary.clone())
            } else {
                self.read_summary::<R>(set, &row).await?
            };
            let summary = summary.filter(|summary| (self.filter)(&row.key, summary));
            if self.selection.find_common_prefix(&row.key).is_none() {
                if summary.is_some() {
                    return Ok(Some((name, summary)));
                }
            } else if summary.is_some() || self.has_key_under::<R>(set, name.clone()).await? {
                return Ok(Some((name, None)));
            }
        }
        Ok(None)
    }

    async fn read_summary<R: RegisterRecord>(
        &self,
        set: SetId,
        row: &IndexRow,
    ) -> Result<Option<Bytes>, StoreError> {
        mark_rare_branch!("a listing reads a register on which the members disagree");
        metrics::counter!("barrow_listing_register_reads_total").increment(1);
        // Boxed, to keep the future small for the usual name, which needs no read.
        let set = self.gateway.cluster.get_set(set);
        let record = set.read_register::<R>(row.register).boxed().await?;
        let mut entries = record.get_index_entries().into_iter();
        Ok(entries.find(|entry| entry.key == row.key).map(|entry| entry.summary))
    }

    /// Looks past the first key of a common prefix, which turned out to be deleted or hidden.
    fn has_key_under<R: RegisterRecord>(
        &self,
        set: SetId,
        common_prefix: Bytes,
    ) -> BoxFuture<'a, Result<bool, StoreError>> {
        let selection = Selection::new(common_prefix.clone(), "");
        let merge = Self::new(self.gateway, [set], selection, common_prefix, self.filter);
        async move { Ok(!merge.collect_names::<R>(1).await?.is_empty()) }.boxed()
    }
}
