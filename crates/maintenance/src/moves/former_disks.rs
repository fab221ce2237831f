//! Keeps an object from counting as lost while the disks that its members have left may restore it.

use std::time::Duration;

use barrow_protocol::messages::{FindOldDisks, ListOldFiles, OldDisk, OldVolume};
use barrow_protocol::reports::Availability;
use barrow_set_client::SetClient;
use barrow_types::{
    DiskId, MemberIndex, MemberSet, MoveCause, ObjectInfo, RegisterId, SET_SIZE, UploadRef,
};
use futures::future::join_all;
use tokio::time::timeout;

use crate::administration::Administration;

const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

/// The former disks of one set that may still have shards.
#[derive(Default)]
pub(crate) struct FormerDisks {
    /// Those that answer with their member's label.
    readable: Vec<OldDisk>,
    /// The members with one that does not answer, and that no operator has given up by a drain.
    silent: MemberSet,
}

impl Administration {
    pub(crate) async fn find_former_disks(&self, set: &SetClient) -> FormerDisks {
        let (cluster, membership) = (&self.cluster, &set.get_members().membership);
        let record = cluster.get_known_move_record().unwrap_or_default();
        let search_disk = |(member, disk): (MemberIndex, DiskId)| async move {
            let reply =
                cluster.call_node(disk.node, &FindOldDisks(OldVolume::Position(disk.index)));
            (member, disk, timeout(SEARCH_TIMEOUT, reply).await)
        };
        let list_disks =
            |member| set.list_former_disks(member).into_iter().map(move |disk| (member, disk));
        let mut former = FormerDisks::default();
        for (member, disk, reply) in
            join_all((0..SET_SIZE).flat_map(list_disks).map(search_disk)).await
        {
            let is_drained = record.drained_nodes.contains(&disk.node)
                || membership
                    .find_disk_move(disk)
                    .is_some_and(|last| last.cause == MoveCause::Drain);
            match reply {
                Ok(Ok(Ok(found))) => former.readable.extend(found.into_iter().filter(|old| {
                    (old.set, old.generation, old.member) == (set.id, set.generation, member)
                })),
                _ if is_drained => {}
                _ => former.silent.insert(member),
            }
        }
        former
    }

    /// Returns whether `object`, which the members of `set` have lost, may return from `former`.
    pub(crate) async fn may_be_restored(
        &self,
        set: &SetClient,
        former: &FormerDisks,
        register: RegisterId,
        object: &ObjectInfo,
    ) -> bool {
        let upload = UploadRef { register, id: object.upload_id };
        let find_files = |disk: &OldDisk| {
            let reply =
                self.cluster.call_node(disk.node, &ListOldFiles { disk: disk.clone(), upload });
            let member = disk.member;
            async move {
                let is_empty = matches!(reply.await, Ok(Ok(files)) if files.committed.is_empty());
                (!is_empty).then_some(member)
            }
        };
        let sources = join_all(former.readable.iter().map(find_files)).await;
        let restorable = former.silent | sources.into_iter().flatten().collect();
        !restorable.is_empty()
            && set.check_availability_with(register, object, restorable).await != Availability::Lost
    }
}
