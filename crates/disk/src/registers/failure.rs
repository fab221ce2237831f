//! Classifies the errors of a transaction.

use barrow_types::encoding::DecodeError;

use super::create_corruption_error;
use crate::DiskError;
use crate::format::DATABASE_PATH;

/// An error inside a transaction. `CheckedFile` has recorded any I/O error before redb passes it
/// on, so what else redb reports is corruption.
pub(super) struct Failure(pub DiskError);

macro_rules! convert_redb_errors {
    ($($name:ident),*) => {$(
        impl From<redb::$name> for Failure {
            fn from(error: redb::$name) -> Self {
                Self(create_corruption_error(error))
            }
        }
    )*};
}
convert_redb_errors!(CommitError, StorageError, TransactionError);

impl From<redb::TableError> for Failure {
    fn from(error: redb::TableError) -> Self {
        Self(match error {
            redb::TableError::Storage(error) => create_corruption_error(error),
            // The table's page passed its checksum, so another program defined the table.
            _ => DiskError::UnsupportedFormat(format!("{DATABASE_PATH}: {error}")),
        })
    }
}

impl From<DiskError> for Failure {
    fn from(error: DiskError) -> Self {
        Self(error)
    }
}

impl From<DecodeError> for Failure {
    fn from(error: DecodeError) -> Self {
        Self(match error {
            // The data of a newer program is intact, and must not be set aside.
            DecodeError::UnsupportedVersion { .. } | DecodeError::UnknownField { .. } => {
                error.into()
            }
            DecodeError::Malformed { .. } => create_corruption_error(error),
        })
    }
}
