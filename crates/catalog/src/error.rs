//! The errors of the catalog.

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode};

use crate::LeaseId;

/// The reason that a committed command changed nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    /// The client's request is wrong, for instance a schema conflict or an unknown dataset.
    #[error(transparent)]
    Client(#[from] Error),
    /// The lease is closed. An earlier attempt of the same commit may have succeeded.
    #[error("writer lease {0} is closed")]
    LeaseClosed(LeaseId),
    /// The state changed since the command was prepared. Read it again and retry.
    #[error("the catalog changed concurrently: {0}")]
    Stale(String),
}

/// The reason that a catalog operation failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum CatalogError {
    /// The command was committed and had no effect.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// No leader confirmed the operation in time. A command may still take effect.
    #[error("the catalog has no quorum: {0}")]
    NoQuorum(String),
    /// The catalog's files on this node cannot be read or written.
    #[error("catalog storage failed: {0}")]
    Storage(String),
}

impl From<std::io::Error> for CatalogError {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<CatalogError> for Error {
    fn from(error: CatalogError) -> Self {
        let code = match error {
            CatalogError::Rejected(Rejection::Client(error)) => return error,
            CatalogError::Rejected(_) | CatalogError::NoQuorum(_) => ErrorCode::NoQuorum,
            CatalogError::Storage(_) => ErrorCode::Internal,
        };
        Self::new(code, error.to_string())
    }
}
