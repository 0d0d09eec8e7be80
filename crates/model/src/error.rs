//! The errors that clients see, grouped by what the client should do next.

use serde::{Deserialize, Serialize};

/// A result whose error can be shown to a client.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The class of an [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is wrong and must be changed.
    InvalidRequest,
    /// The request carries no valid token.
    Unauthorized,
    /// The token or origin does not permit the request.
    Forbidden,
    /// The dataset, load or route does not exist.
    NotFound,
    /// The route exists, but not with this HTTP method.
    MethodNotAllowed,
    /// Somebody cancelled the query.
    Cancelled,
    /// The requested snapshot is no longer retained.
    SnapshotExpired,
    /// The request exceeds a stated limit.
    TooLarge,
    /// The cluster is shedding load; retry later.
    Overloaded,
    /// Some partition has no replica that can answer; retry later.
    PartitionUnavailable,
    /// The catalog cannot commit; retry later.
    NoQuorum,
    /// The request did not finish within its timeout.
    Timeout,
    /// A defect or an I/O failure in the node.
    Internal,
    /// The idempotency key was used for other events, or another consumer has committed the batch's offsets.
    Conflict,
    /// The write may count events twice. The message names the declarations that resolve this.
    AmbiguousIdentity,
}

impl ErrorCode {
    /// Returns the HTTP status code of this class.
    pub fn http_status(self) -> u16 {
        match self {
            Self::InvalidRequest => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::Cancelled | Self::Conflict | Self::AmbiguousIdentity => 409,
            Self::SnapshotExpired => 410,
            Self::TooLarge => 413,
            Self::Overloaded => 429,
            Self::Internal => 500,
            Self::PartitionUnavailable | Self::NoQuorum => 503,
            Self::Timeout => 504,
        }
    }
}

/// An error with a message for the client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[error("{message}")]
pub struct Error {
    /// What the client should do next.
    pub code: ErrorCode,
    /// The cause, naming the parameters and values involved.
    pub message: String,
}

impl Error {
    /// Creates an error of class `code`.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// Creates an [`ErrorCode::InvalidRequest`] error.
    pub fn invalid_request(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }

    /// Prefixes the message with `context`, such as a field path or a file name.
    pub fn with_context(self, context: impl std::fmt::Display) -> Self {
        Self::new(self.code, format!("{context}: {}", self.message))
    }
}
