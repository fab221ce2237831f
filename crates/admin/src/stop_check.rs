//! The admin call behind `barrow admin can-stop`.

use barrow_maintenance::StopCheck;
use barrow_node::Node;
use barrow_s3::{Result, S3Error};
use barrow_types::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};
use http::Method;
use serde::{Deserialize, Serialize};

use crate::calls::AdminCall;

/// Tells whether every set keeps its quorums while all of `nodes` are down.
#[derive(Serialize, Deserialize)]
pub struct CheckStop {
    pub nodes: Vec<String>,
    /// The live holders that every object and part must keep. The default is a write quorum.
    pub min_holders: Option<usize>,
}

impl AdminCall for CheckStop {
    const NAME: &str = "can-stop";
    const METHOD: Method = Method::GET;
    type Reply = StopCheck;
}

impl CheckStop {
    pub(crate) async fn execute(&self, node: &Node) -> Result<StopCheck> {
        let min_holders = self.min_holders.unwrap_or(WRITE_QUORUM);
        if !(READ_QUORUM..SET_SIZE).contains(&min_holders) {
            return Err(S3Error::from_invalid_value("min_holders", &min_holders.to_string()));
        }
        if self.nodes.iter().any(|name| node.cluster.get_map().find_node(name).is_none()) {
            node.cluster.attempt_map_refresh().await;
        }
        let map = node.cluster.get_map();
        let find_node = |name: &String| {
            map.find_node(name).ok_or_else(|| S3Error::from_invalid_value("node", name))
        };
        let nodes: Vec<_> = self.nodes.iter().map(find_node).collect::<Result<_>>()?;
        Ok(node.administration.check_stop(&nodes, min_holders).await)
    }
}
