//! Which sets a listing covers.

use std::collections::BTreeSet;

use barrow_protocol::StoreError;
use barrow_protocol::records::{
    BUCKET_COPY_SCOPE, BUCKET_SCOPE, BucketCopy, BucketRecord, BucketSummary, KeyRecord,
    ObjectSummary, RegisterRecord, format_object_scope,
};
use barrow_types::SetId;

use super::page::{ListEntry, ListPage, ListRequest};
use super::{NO_FILTER, Query};
use crate::state::Gateway;

impl Gateway {
    /// Runs `scan_sets` on every set that could have a key before this call.
    pub(super) async fn scan_every_set<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        scan_sets: impl Fn(Vec<SetId>) -> F,
    ) -> Result<T, StoreError> {
        let map = self.cluster.get_map();
        let scan = scan_sets(map.list_sets().collect());
        let (found, ()) = futures::try_join!(scan, self.cluster.refresh_map())?;
        let latest = self.cluster.get_map();
        if latest.epoch == map.epoch {
            Ok(found)
        } else {
            Box::pin(scan_sets(latest.list_sets().collect())).await
        }
    }

    /// Lists the objects outside `skipped_sets`, to which it adds every set that has no quorum.
    pub async fn list_available_objects(
        &self,
        request: &ListRequest,
        skipped_sets: &mut BTreeSet<SetId>,
    ) -> Result<ListPage<ObjectSummary>, StoreError> {
        let list_sets = |sets| {
            let query = Query::from_request(&format_object_scope(&request.bucket), request);
            let query = Query { sets: Some(sets), ..query };
            self.run_query::<KeyRecord, _>(query, NO_FILTER, request.get_lookahead_count())
        };
        Ok(request.create_page(self.scan_available_sets(skipped_sets, list_sets).await?))
    }

    /// Like [`Self::list_available_objects`]. The copies name the buckets of the skipped sets.
    pub async fn list_available_buckets(
        &self,
        skipped_sets: &mut BTreeSet<SetId>,
    ) -> Result<BTreeSet<String>, StoreError> {
        let list_sets = async |sets: Vec<_>| self.list_bucket_names(&sets).await;
        self.scan_available_sets(skipped_sets, list_sets).await
    }

    /// Returns the buckets that have their register or a copy on one of `sets`.
    async fn list_bucket_names(&self, sets: &[SetId]) -> Result<BTreeSet<String>, StoreError> {
        let mut names = self.list_names::<BucketRecord>(BUCKET_SCOPE, sets).await?;
        names.extend(self.list_names::<BucketCopy>(BUCKET_COPY_SCOPE, sets).await?);
        Ok(names)
    }

    async fn scan_available_sets<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        skipped_sets: &mut BTreeSet<SetId>,
        scan_sets: impl Fn(Vec<SetId>) -> F,
    ) -> Result<T, StoreError> {
        self.cluster.refresh_map().await?;
        loop {
            let sets = self.cluster.get_map().list_sets().filter(|set| !skipped_sets.contains(set));
            match scan_sets(sets.collect()).await {
                Err(StoreError::NoQuorum { set, .. }) if skipped_sets.insert(set) => {}
                result => return result,
            }
        }
    }

    /// Returns the bucket names in `scope` on `sets`, which records of type `R` have indexed.
    async fn list_names<R: RegisterRecord>(
        &self,
        scope: &str,
        sets: &[SetId],
    ) -> Result<BTreeSet<String>, StoreError> {
        let query = Query { sets: Some(sets.to_vec()), ..Query::from_scope(scope.into()) };
        let entries = self.run_query::<R, BucketSummary>(query, NO_FILTER, usize::MAX).await?;
        let get_name = |(ListEntry::Key(name, _) | ListEntry::CommonPrefix(name))| name;
        Ok(entries.into_iter().map(get_name).collect())
    }
}
