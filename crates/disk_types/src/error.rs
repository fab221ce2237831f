//! The failures of a disk operation.

use std::io;

use barrow_types::encoding::DecodeError;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::DiskState;

pub type DiskResult<T> = Result<T, DiskError>;

/// Only [`DiskError::NotFound`] and [`DiskError::MissingShards`] say that the disk lacks data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DiskError {
    #[error("the file does not exist")]
    NotFound,
    #[error("the disk lacks {count} of the shards that the manifest lists")]
    MissingShards { count: usize },
    #[error("the disk is full")]
    Full,
    #[error("the disk's queue is full, or its node has no free descriptor")]
    Overloaded,
    #[error("the disk does not complete any I/O")]
    Stalled,
    #[error("the disk is {0}")]
    NotServing(DiskState),
    /// The text names the data.
    #[error("{0} is corrupt")]
    Corrupt(String),
    /// The text names the argument and its value.
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
    /// The text has the path on the disk, and the message and errno of the operating system.
    #[error("I/O error: {0}")]
    Io(String),
    #[error("the directory is locked by another process or by another disk of this node")]
    Locked,
    /// A later release wrote the data, so it is not damaged. The text names format and version.
    #[error("{0}")]
    UnsupportedFormat(String),
}

impl DiskError {
    /// The refusal of a change by an opening that has found its file system read-only.
    pub fn from_read_only_opening() -> Self {
        io::Error::from(Errno::ROFS).into()
    }

    /// Returns whether the cause is `EROFS`. A variant for it would change every reply's format.
    pub fn is_read_only(&self) -> bool {
        matches!(self, Self::Io(text) if text.contains(&io::Error::from(Errno::ROFS).to_string()))
    }

    /// Returns whether a full or read-only disk has refused a change, but can still read.
    pub fn is_write_refusal(&self) -> bool {
        *self == Self::Full || self.is_read_only()
    }
}

impl From<DecodeError> for DiskError {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::UnsupportedVersion { .. } | DecodeError::UnknownField { .. } => {
                Self::UnsupportedFormat(error.to_string())
            }
            DecodeError::Malformed { format } => Self::Corrupt(format!("a {format}")),
        }
    }
}

pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub fn is_read_only(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ReadOnlyFilesystem
}

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::NotFound,
            _ if is_out_of_space(&error) => Self::Full,
            io::ErrorKind::UnexpectedEof => Self::Corrupt("a truncated file".into()),
            _ if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => {
                Self::Overloaded
            }
            _ => Self::Io(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lack_of_descriptors_is_not_a_fault_of_the_device() {
        assert_eq!(DiskError::from(io::Error::from(Errno::MFILE)), DiskError::Overloaded);
        assert!(matches!(DiskError::from(io::Error::from(Errno::IO)), DiskError::Io(_)));
    }
}
