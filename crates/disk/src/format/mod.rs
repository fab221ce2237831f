//! The names and records on a disk. `docs/disk-format.md` specifies them.

mod names;
mod records;

pub(crate) use names::*;
pub(crate) use records::{decode_sealed, encode_sealed};
pub use records::{Label, ScrubProgress, ShardFooter};
