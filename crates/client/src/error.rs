//! The reasons that a request fails.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use userseq_model::ErrorCode;

/// The failure of a request, after any retries.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// A URL or the token is malformed.
    #[error("{0}")]
    Configuration(String),
    /// A node answered with an error.
    #[error("{error}")]
    Api {
        /// The node's code and message.
        error: userseq_model::Error,
        /// The value of the `Retry-After` header.
        retry_after: Option<Duration>,
    },
    /// The connection failed or the node stopped responding. A write may or may not have been committed.
    #[error("{}", describe_connection_error(.0))]
    Unreachable(#[source] Arc<reqwest::Error>),
    /// The response is not one that a userseq node sends.
    #[error("invalid response from {url}: {reason}")]
    InvalidResponse {
        /// The URL of the request.
        url: String,
        /// What is wrong with the response.
        reason: String,
    },
}

impl From<reqwest::Error> for ClientError {
    fn from(error: reqwest::Error) -> Self {
        Self::Unreachable(Arc::new(error))
    }
}

impl ClientError {
    /// Returns the error code, if a node answered.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api { error, .. } => Some(error.code),
            _ => None,
        }
    }

    /// Returns whether the same request may succeed later or on another node.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Api { error, .. } => {
                matches!(error.code, ErrorCode::Overloaded | ErrorCode::PartitionUnavailable | ErrorCode::NoQuorum)
            }
            Self::Unreachable(error) => !error.is_builder(),
            Self::Configuration(_) | Self::InvalidResponse { .. } => false,
        }
    }

    pub(crate) fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Api { retry_after, .. } => *retry_after,
            _ => None,
        }
    }
}

/// A failed TLS handshake is an `InvalidData` error, which the HTTP library wraps in another I/O error.
fn describe_connection_error(error: &reqwest::Error) -> &'static str {
    let causes = std::iter::successors(error.source(), |cause| (*cause).source());
    let mut wrapped_errors = causes.filter_map(|cause| cause.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref());
    if wrapped_errors.any(|error: &io::Error| error.kind() == io::ErrorKind::InvalidData) {
        "TLS failed: the node does not have the secret that issued the token (USERSEQ_TOKEN)"
    } else {
        "no response from the cluster"
    }
}
