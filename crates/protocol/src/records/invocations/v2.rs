//! The invocation log as release 0.2.0 wrote it. Never change this definition.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::InvocationId;

/// Oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvocationLog<A>(pub VecDeque<(InvocationId, A)>);

impl<A> Default for InvocationLog<A> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}
