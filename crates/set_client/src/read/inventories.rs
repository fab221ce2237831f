//! Takes the inventories of an upload for a request that only reads.

use barrow_disk_types::{DiskError, Inventory};
use barrow_protocol::envelope::{DiskCall, Rejection};
use barrow_protocol::messages::ListReadableFiles;
use barrow_types::{MemberIndex, MemberSet, UploadRef};
use futures::Stream;
use futures::stream::FuturesUnordered;

use crate::client::{CallResult, SetClient};
use crate::error::CallError;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum InventoryKind {
    /// From a disk that has caught up, and has fsynced the directory.
    Durable,
    /// From a full or read-only disk that could not.
    Readable,
}

impl SetClient {
    /// Sends `call` to all members. If `required_kind` allows it, those that cannot write are then
    /// asked for the readable files of `upload`.
    pub(crate) fn request_inventories<C: DiskCall<Reply = Inventory>>(
        &self,
        call: &C,
        upload: UploadRef,
        required_kind: InventoryKind,
    ) -> impl Stream<Item = (MemberIndex, InventoryKind, CallResult<Inventory>)> + Unpin + use<C>
    {
        let accepts_readable = required_kind == InventoryKind::Readable;
        let request_inventory = |member| {
            let (set, reply) = (self.clone(), self.call_member(member, call));
            async move {
                match reply.await {
                    Err(error) if accepts_readable && may_serve_only_reads(&error) => {
                        let reply = set.call_member(member, &ListReadableFiles(upload));
                        (member, InventoryKind::Readable, reply.await)
                    }
                    result => (member, InventoryKind::Durable, result),
                }
            }
        };
        FuturesUnordered::from_iter(MemberSet::ALL.iter().map(request_inventory))
    }
}

pub(crate) fn may_serve_only_reads(error: &CallError) -> bool {
    match error {
        CallError::Rejected(Rejection::DiskUnavailable)
        | CallError::Disk(DiskError::NotServing(_)) => true,
        CallError::Disk(error) => error.is_write_refusal(),
        _ => false,
    }
}
