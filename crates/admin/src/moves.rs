//! The calls behind `barrow admin drain`, `suspend-spares`, `resume-spares`, `create-sets` and
//! `barrow cluster remove-node`.

use barrow_maintenance::{DrainSelection, MoveError};
use barrow_node::Node;
use barrow_protocol::reports::SetCreationPlan;
use barrow_s3::{ErrorCode, Result, S3Error};
use serde::{Deserialize, Serialize};

use crate::calls::AdminCall;

#[derive(Serialize, Deserialize)]
pub struct ControlDrains {
    /// Disk ids and node names.
    pub names: Vec<String>,
    pub is_cancellation: bool,
}

impl AdminCall for ControlDrains {
    const NAME: &str = "drain";
    type Reply = ();
}

impl ControlDrains {
    pub(crate) async fn execute(self, node: &Node) -> Result<()> {
        node.cluster.refresh_map().await?;
        let map = node.cluster.get_map();
        let mut selection = DrainSelection::default();
        for name in &self.names {
            match (map.find_node(name), map.find_disk(name)) {
                (Some(node), _) => selection.nodes.push(node),
                (_, Some(disk)) => selection.disks.push(disk),
                _ => return Err(S3Error::from_invalid_value("disk or node", name)),
            }
        }
        let result = match self.is_cancellation {
            true => node.administration.cancel_drains(&selection).await,
            false => node.administration.start_drains(&selection).await,
        };
        result.map_err(convert_error)
    }
}

#[derive(Serialize, Deserialize)]
pub struct SuspendSpares {
    pub is_suspended: bool,
}

impl AdminCall for SuspendSpares {
    const NAME: &str = "suspend-spares";
    type Reply = ();
}

impl SuspendSpares {
    pub(crate) async fn execute(self, node: &Node) -> Result<()> {
        node.administration.suspend_moves(self.is_suspended).await.map_err(convert_error)
    }
}

#[derive(Serialize, Deserialize)]
pub struct RemoveNodes {
    pub names: Vec<String>,
}

impl AdminCall for RemoveNodes {
    const NAME: &str = "remove-nodes";
    type Reply = ();
}

impl RemoveNodes {
    pub(crate) async fn execute(self, node: &Node) -> Result<()> {
        node.cluster.refresh_map().await?;
        let map = node.cluster.get_map();
        let find_node = |name: &String| {
            map.find_node(name).ok_or_else(|| S3Error::from_invalid_value("node", name))
        };
        let nodes = self.names.iter().map(find_node).collect::<Result<Vec<_>>>()?;
        node.administration.remove_nodes(&nodes).await.map_err(convert_error)
    }
}

#[derive(Serialize, Deserialize)]
pub struct CreateSets {
    pub kept_spare_count: usize,
    pub is_dry_run: bool,
}

impl AdminCall for CreateSets {
    const NAME: &str = "create-sets";
    type Reply = SetCreationPlan;
}

impl CreateSets {
    pub(crate) async fn execute(self, node: &Node) -> Result<SetCreationPlan> {
        let request = node.administration.request_sets(self.kept_spare_count, self.is_dry_run);
        request.await.map_err(convert_error)
    }
}

#[derive(Serialize, Deserialize)]
pub struct CancelSetCreation;

impl AdminCall for CancelSetCreation {
    const NAME: &str = "cancel-set-creation";
    type Reply = ();
}

impl CancelSetCreation {
    pub(crate) async fn execute(self, node: &Node) -> Result<()> {
        node.administration.cancel_set_request().await.map_err(convert_error)
    }
}

fn convert_error(error: MoveError) -> S3Error {
    match error {
        MoveError::Store(error) => error.into(),
        error => ErrorCode::InvalidRequest.with_message(error.to_string()),
    }
}
