//! The names and records on a disk. `docs/design/disk-format.md` specifies them.

mod names;
mod records;

pub use names::*;
#[cfg(test)]
pub(crate) use records::v1;
pub use records::v2::Label as LabelV2;
pub use records::{Label, LabelFields, ScrubProgress, ShardFooter};
pub(crate) use records::{decode_sealed, encode_sealed};
