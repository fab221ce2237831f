//! The invocation log as release 0.2.0 wrote it. Never change this definition.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::InvocationId;

pub const LOG_LENGTH: usize = 16;

/// Oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InvocationLog<A>(pub VecDeque<(InvocationId, A)>);

impl<A> Default for InvocationLog<A> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<A> InvocationLog<A> {
    pub fn find_entry(&self, id: InvocationId) -> Option<&A> {
        self.0.iter().find(|(other, _)| *other == id).map(|(_, answer)| answer)
    }

    pub fn add_entry(&mut self, id: InvocationId, answer: A) {
        if self.0.len() >= LOG_LENGTH {
            self.0.pop_front();
        }
        self.0.push_back((id, answer));
    }
}
