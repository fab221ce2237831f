//! Checks that a node executes only the messages that name one of its own disks.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use barrow_disk::IoClass;
use barrow_protocol::envelope::{
    DiskCall, DiskOutcome, MemberAddress, Rejection, Response, StreamCall, encode_request,
};
use barrow_protocol::messages::{Ping, ReadShard};
use barrow_rpc::Transport;
use barrow_types::encoding::decode_value;
use barrow_types::{
    NodeId, ObjectKey, PartInfo, PartVersion, SET_SIZE, SetId, Timestamp, UploadId, UploadRef,
};

use crate::world::{DriveSet, World};

/// Sends `node` a call and a stream for every member of every set, and for a member and a set that
/// do not exist. The cluster must be free of faults.
pub async fn check_addressing(world: &World, node: NodeId) -> Result<()> {
    let retirements = world.get_endpoint(node).node.cluster.get_retirements();
    for set in 0..=world.list_installed_sets().len() {
        for member in 0..=SET_SIZE {
            let id = SetId(set as u32);
            let address = MemberAddress {
                set: id,
                generation: retirements.get_generation(id),
                member,
                epochs: Default::default(),
            };
            let disk = world.list_installed_sets().get(set).and_then(|set| set.disks.get(member));
            let own_index = disk.filter(|disk| disk.node == node).map(|disk| disk.index);
            check_address(world, node, address, own_index)
                .await
                .with_context(|| format!("a message for {address:?} on node {}", node.0))?;
        }
    }
    Ok(())
}

/// Requires that `member` of a `set` that has been reset refuses a message of the first generation.
pub async fn check_retired_address(world: &World, set: &DriveSet, member: usize) -> Result<()> {
    let cluster = &world.get_endpoint(set.get_node(member)).node.cluster.clone();
    let generation = cluster.get_retirements().get_format_generation();
    let address = MemberAddress { set: set.id, generation, member, epochs: Default::default() };
    let reply = send_ping(world, set.get_node(member), address).await?;
    ensure!(reply.is_err(), "a successor has executed a message for {address:?}");
    Ok(())
}

fn create_transport(world: &World, node: NodeId) -> Arc<dyn Transport> {
    world.network.create_transport(node, world.get_endpoint(node).process, Default::default())
}

async fn send_ping(
    world: &World,
    node: NodeId,
    address: MemberAddress,
) -> Result<Response<DiskOutcome<()>>> {
    let request = encode_request(Ping::METHOD, Some(address), &Ping);
    Ok(decode_value("reply", &create_transport(world, node).call(node, request).await?)?)
}

/// `own_index` is the index of the addressed disk on `node`, if it is there.
async fn check_address(
    world: &World,
    node: NodeId,
    address: MemberAddress,
    own_index: Option<u16>,
) -> Result<()> {
    let reply = send_ping(world, node, address).await?;
    let actual = reply.map(|(report, _)| Some(report.incarnation));
    let expected = own_index.ok_or(Rejection::WrongNode(address)).map(|index| {
        let opening = world.get_endpoint(node).node.slots[usize::from(index)].get_opening();
        opening.map(|opening| opening.disk.get_report().incarnation)
    });
    ensure!(actual == expected, "the reply is from incarnation {actual:?}, expected {expected:?}");

    let mut stream = create_transport(world, node).open_stream(node).await?;
    let header = encode_request(ReadShard::METHOD, Some(address), &build_shard_read());
    stream.sender.send_frame(header, &[]).await?;
    let is_served = stream.receiver.receive_frame().await?.is_some();
    ensure!(is_served == own_index.is_some(), "the stream has is_served = {is_served}");
    Ok(())
}

/// A disk that executes this read replies that it lacks the shard.
fn build_shard_read() -> ReadShard {
    let part = PartInfo {
        number: 1,
        version: PartVersion { counter: 1, attempt_id: 1 },
        size: 1,
        md5: Default::default(),
        checksum: None,
        modified: Timestamp(0),
        optional: Default::default(),
    };
    let upload =
        UploadRef::new(&ObjectKey::new("absent", "absent"), UploadId { number: 1, nonce: 1 });
    ReadShard { upload, part, range: 0..1, class: IoClass::Client }
}
