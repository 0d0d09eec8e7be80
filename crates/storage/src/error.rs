//! Storage errors, grouped by their remedy.

use std::io::{self, ErrorKind};

use userseq_disk::is_device_error;
use userseq_model::{Error, ErrorCode, Sequence};

/// The result of a storage operation.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// Why a storage operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The disk failed or is full. Take the node out of service.
    #[error("disk operation on `{path}` failed: {source}")]
    Io {
        /// The file or directory.
        path: String,
        /// The operating system's error.
        source: io::Error,
    },
    /// Stored or received bytes are damaged or missing. Repair from another replica.
    #[error("{name} is corrupt: {reason}")]
    Corrupt {
        /// The file's path, or the kind of in-memory data.
        name: String,
        /// The check that failed.
        reason: String,
    },
    /// The bytes are intact but were written in a newer format. Upgrade the binary.
    #[error("{name} has format version {version}, which this release cannot read")]
    UnsupportedVersion {
        /// The file's path, or the kind of in-memory data.
        name: String,
        /// The version that was found.
        version: u32,
    },
    /// An argument is invalid. Fix the request.
    #[error("{0}")]
    Invalid(String),
    /// The store does not hold the requested snapshot. Ask another replica or use another snapshot.
    #[error("snapshot {sequence} is outside the retained sequences {floor} to {applied_sequence}")]
    SnapshotUnavailable {
        /// The requested snapshot.
        sequence: Sequence,
        /// The oldest retained snapshot.
        floor: Sequence,
        /// The newest snapshot.
        applied_sequence: Sequence,
    },
}

impl StorageError {
    /// Returns whether the remedy is a repair from another replica.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    #[cold]
    pub(crate) fn corrupt(name: &str, reason: impl ToString) -> Self {
        Self::Corrupt { name: name.to_owned(), reason: reason.to_string() }
    }
}

impl From<StorageError> for Error {
    fn from(error: StorageError) -> Self {
        let code = match error {
            StorageError::Invalid(_) => ErrorCode::InvalidRequest,
            StorageError::SnapshotUnavailable { sequence, floor, .. } if sequence < floor => ErrorCode::SnapshotExpired,
            _ => ErrorCode::PartitionUnavailable,
        };
        Self::new(code, error.to_string())
    }
}

/// Adds the path to an I/O error.
pub trait WithPath<T> {
    /// Converts the error to [`StorageError::Io`] for `path`.
    fn with_path(self, path: &str) -> Result<T>;

    /// Like [`Self::with_path`], for a read of a file that must exist. A missing or truncated file and an unreadable
    /// sector are [`StorageError::Corrupt`]. A limit of the machine, such as a lack of memory or descriptors, is not.
    fn with_read_path(self, path: &str) -> Result<T>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &str) -> Result<T> {
        self.map_err(|source| StorageError::Io { path: path.to_owned(), source })
    }

    fn with_read_path(self, path: &str) -> Result<T> {
        let is_damage = |error: &io::Error| {
            matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) || is_device_error(error)
        };
        match self {
            Err(error) if is_damage(&error) => Err(StorageError::corrupt(path, format!("it cannot be read: {error}"))),
            outcome => outcome.with_path(path),
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn damage_that_the_file_system_reports_is_corruption_and_a_limit_is_not() {
        let is_corruption =
            |errno: Errno| Err::<(), _>(errno.into()).with_read_path("run").unwrap_err().is_corruption();
        assert_eq!(
            [Errno::IO, Errno::BADMSG, Errno::MFILE, Errno::NOMEM].map(is_corruption),
            [true, true, false, false]
        );
        #[cfg(target_os = "linux")]
        assert!(is_corruption(Errno::UCLEAN));
    }
}
