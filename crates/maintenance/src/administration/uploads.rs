//! The multipart uploads in progress, over all sets.

use barrow_disk::DiskState;
use barrow_protocol::messages::ListUploadProgress;
use barrow_protocol::reports::UploadList;
use barrow_set_client::SetClient;
use barrow_types::SET_SIZE;
use futures::future::join_all;

use super::Administration;
use super::responsive::Reporters;

impl Administration {
    /// Describes the `limit` oldest uploads of the sets that answer.
    pub async fn list_uploads(&self, limit: usize) -> UploadList {
        self.cluster.attempt_map_refresh().await;
        let list_set = |set: SetClient| async move {
            let create_call = |members| ListUploadProgress { members, limit };
            let reporters = Reporters::new(&set, [Some(DiskState::Serving); SET_SIZE]);
            // A member whose index is outdated refuses the call.
            (set.id, reporters.request_report(create_call, |reply| Some((reply, SET_SIZE))).await)
        };
        let mut list = UploadList::default();
        for (set, reply) in join_all(self.cluster.list_sets().into_iter().map(list_set)).await {
            match reply {
                Some(((uploads, upload_count), _)) => {
                    list.uploads.extend(uploads);
                    list.upload_count += upload_count;
                }
                None => list.unavailable_sets.push(set.0),
            }
        }
        list.uploads.sort_by_key(|upload| upload.initiated_unix_ms);
        list.uploads.truncate(limit);
        list
    }
}
