//! Recognizes retries of clients that do not declare their attempt number.

use std::collections::HashMap;

use barrow_types::{PartNumber, UploadId};

/// Parts in one generation. A retry follows its refusal within seconds.
const GENERATION_SIZE: usize = 8192;

type PartKey = (UploadId, PartNumber);

/// Counts the refusals of recently refused parts, in bounded memory.
#[derive(Default)]
pub(crate) struct RefusalHistory {
    current: HashMap<PartKey, u32>,
    previous: HashMap<PartKey, u32>,
}

impl RefusalHistory {
    pub(crate) fn set_count(&mut self, part: PartKey, refusal_count: u32) {
        if self.current.len() == GENERATION_SIZE {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(part, refusal_count);
    }

    pub(crate) fn take_count(&mut self, part: PartKey) -> u32 {
        self.current.remove(&part).or_else(|| self.previous.remove(&part)).unwrap_or(0)
    }
}
