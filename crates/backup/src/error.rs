//! The errors of exports, backups and restores.

use userseq_client::ClientError;
use userseq_loader::LoadError;

/// The result of an export, a backup or a restore.
pub type Result<T, E = BackupError> = std::result::Result<T, E>;

/// The reason that an export, a backup or a restore stopped.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The cluster refused a request or did not answer.
    #[error(transparent)]
    Request(#[from] ClientError),
    /// A part could not be staged.
    #[error(transparent)]
    Load(#[from] LoadError),
    /// A part is not valid under the schema.
    #[error(transparent)]
    Format(#[from] userseq_formats::Error),
    /// An S3 location or its configuration is invalid.
    #[error(transparent)]
    S3(#[from] userseq_s3::S3Error),
    /// A file could not be read or written.
    #[error("{0}")]
    Storage(Box<object_store::Error>),
    /// A file differs from what was written.
    #[error("{name} is corrupt: {reason}")]
    Corrupt {
        /// The name of the file.
        name: String,
        /// What is wrong with it.
        reason: String,
    },
    /// The location or the dataset is not in a state that allows the operation.
    #[error("{0}")]
    Refused(String),
}

impl BackupError {
    pub(crate) fn corrupt(name: &str, reason: impl ToString) -> Self {
        Self::Corrupt { name: name.to_owned(), reason: reason.to_string() }
    }
}

impl From<object_store::Error> for BackupError {
    fn from(error: object_store::Error) -> Self {
        Self::Storage(Box::new(error))
    }
}
