//! Votes on registers, and serves the list of revoked keys.

use std::sync::Arc;

use barrow_consensus::{Reply, StartVector, Vote};
use barrow_disk::{DiskError, DiskResult};
use barrow_protocol::messages::{Propose, ReadRevocations, ReadVote, RevocationCopy};
use barrow_protocol::records::{REVOCATIONS_REGISTER, is_needed_for_deletion};
use barrow_types::READ_QUORUM;
use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::handler::DiskHandler;
use crate::replica::Replica;

impl DiskHandler<ReadRevocations> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReadRevocations) -> DiskResult<RevocationCopy> {
        let (registers, id) = (self.disk.get_registers(), REVOCATIONS_REGISTER);
        // This also keeps the register in memory.
        let is_voting = registers.read_vote(id).await.is_ok();
        let state = match registers.find_local_in_memory(id) {
            Some(state) => state,
            None => registers.read_local(id).await?,
        };
        let body = state.accepted.value.payload.body;
        let is_known = call.known_digest.is_some_and(|digest| Sha256::digest(&body) == digest);
        Ok(RevocationCopy { is_voting, body: if is_known { Bytes::new() } else { body } })
    }
}

impl DiskHandler<ReadVote> for Replica {
    async fn handle_call(self: &Arc<Self>, call: ReadVote) -> DiskResult<(Vote, StartVector)> {
        if !self.disk.serves_reads() {
            return Err(DiskError::NotServing(self.disk.get_state()));
        }
        let vote = self.disk.get_registers().read_vote(call.id);
        match self.is_serving() || call.quorum > READ_QUORUM {
            true => self.run_vote(call.quorum, vote).await,
            false => vote.await,
        }
    }
}

impl DiskHandler<Propose> for Replica {
    async fn handle_call(self: &Arc<Self>, call: Propose) -> DiskResult<(Reply, StartVector)> {
        let Propose { id, quorum, request, fence } = call;
        let registers = self.disk.get_registers();
        let vote = registers.handle_fenced_request(id, request, fence, is_needed_for_deletion);
        self.run_vote(quorum, vote).await
    }
}
