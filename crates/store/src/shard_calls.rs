//! Calls about the shard files and manifests of one disk.

use crate::routing::Router;

pub(crate) fn add_routes(_router: &mut Router) {}
