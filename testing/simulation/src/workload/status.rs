//! Compares the status with the files while faults are running.

use anyhow::{Result, ensure};
use barrow_protocol::reports::Health;
use barrow_types::{MemberSet, ObjectData, ObjectKey, UploadRef};
use tokio::time::Instant;

use super::Workload;
use super::client::send_request;
use super::objects::ReadOutcome;
use crate::files::read_object_paths;

pub const STATUS_EVENT: &str = "statuses while a recorded holder lacks files";

impl Workload<'_> {
    /// Reads `key`. If a recorded holder has recovered from a state loss without the object's
    /// files, the status must not be healthy until they are repaired or the object is replaced.
    pub async fn check_status_of_object(&self, key: &ObjectKey) -> Result<()> {
        let ReadOutcome::Found(object) = self.head_object(key).await? else { return Ok(()) };
        let ObjectData::Sharded { manifest, holders, .. } = &object.data else { return Ok(()) };
        let set = self.world.find_set(key, object.upload_id);
        let paths = read_object_paths(set, UploadRef::new(key, object.upload_id), *manifest)?;
        let lacks_files = |&member: &usize| {
            !paths.iter().all(|path| set.drives[member].has_synced_since_state_loss(path))
        };
        let unrecovered: MemberSet = {
            let losses = set.state_losses.lock();
            losses.iter().filter(|loss| loss.recovery.is_none()).map(|loss| loss.member).collect()
        };
        let lacking: MemberSet =
            (holders.get_members() - unrecovered).iter().filter(lacks_files).collect();
        if lacking.is_empty() {
            return Ok(());
        }

        let start = Instant::now();
        let status = send_request(self.world, async |connection| {
            Ok(connection.node.administration.get_cluster_status().await)
        });
        let Ok(status) = status.await else { return Ok(()) };
        self.count_event(STATUS_EVENT, 1);
        let lacking: MemberSet =
            (lacking - set.find_state_losses(start)).iter().filter(lacks_files).collect();
        if status.health == Health::Healthy && !lacking.is_empty() {
            let is_current = matches!(
                self.head_object(key).await?,
                ReadOutcome::Found(current) if current.upload_id == object.upload_id
            );
            ensure!(!is_current, "the status is healthy, but the holders {lacking:?} lack {key}");
        }
        Ok(())
    }
}
