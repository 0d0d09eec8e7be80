//! Authentication and encryption, all derived from one cluster secret. `docs/security.md` describes the model.

mod secret;
mod tls;

use std::io;
use std::path::PathBuf;

pub use secret::ClusterSecret;
pub(crate) use tls::NodeTls;
pub use userseq_catalog::validate_token_name;
pub use userseq_model::{Principal, Role};

/// The reason that a secret or a certificate could not be read or made. No message quotes the secret.
#[derive(Debug, thiserror::Error)]
pub enum SecurityError {
    /// The secret file could not be read or created.
    #[error("cannot access secret file {}", path.display())]
    File {
        /// The secret file.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// The secret is short enough to guess.
    #[error(
        "secret file {} has {byte_count} bytes, expected at least {}; create one with `userseq secret create`",
        path.display(),
        secret::MIN_SECRET_BYTES
    )]
    ShortSecret {
        /// The secret file.
        path: PathBuf,
        /// The length of its content, without surrounding white space.
        byte_count: usize,
    },
    /// The cryptography library refused a key or a certificate.
    #[error("cannot create the TLS configuration: {0}")]
    Cryptography(String),
}

impl SecurityError {
    fn from_library(error: impl ToString) -> Self {
        Self::Cryptography(error.to_string())
    }
}
