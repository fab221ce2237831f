//! Lists keys across all sets.

use crate::routing::Router;

pub(crate) fn add_routes(_router: &mut Router) {}
