//! The text form of a bearer token: `userseq1.CLAIMS.SIGNATURE.AUTHORITY`, each part in unpadded base64url.
//!
//! The token carries the certificate of the cluster's authority, so it is all that a client needs both to
//! authenticate itself and to authenticate the cluster.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

use crate::ClientError;

const PREFIX: &str = "userseq1";

/// A decoded bearer token. Only a node can verify it. It has no `Debug` form, which keeps it out of logs.
#[derive(Clone)]
pub struct Token {
    /// JSON that states what the bearer may do.
    pub claims: Vec<u8>,
    /// The message authentication code of `claims` under the cluster secret.
    pub signature: Vec<u8>,
    /// The DER certificate of the authority that signs the cluster's nodes.
    pub authority_certificate: Vec<u8>,
}

impl Token {
    /// Decodes the text form. The error never quotes `text`.
    pub fn parse(text: &str) -> Result<Self, ClientError> {
        let malformed = || ClientError::Configuration(format!("the token is not a complete `{PREFIX}` token"));
        let decode = |part: &str| URL_SAFE_NO_PAD.decode(part).map_err(|_| malformed());
        match text.trim().split('.').collect::<Vec<_>>()[..] {
            [PREFIX, claims, signature, authority] => Ok(Self {
                claims: decode(claims)?,
                signature: decode(signature)?,
                authority_certificate: decode(authority)?,
            }),
            _ => Err(malformed()),
        }
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(PREFIX)?;
        [&self.claims, &self.signature, &self.authority_certificate]
            .into_iter()
            .try_for_each(|part| write!(formatter, ".{}", URL_SAFE_NO_PAD.encode(part)))
    }
}
