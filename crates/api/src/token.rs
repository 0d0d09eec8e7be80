//! The text form of a bearer token: `userseq1.CLAIMS.SIGNATURE.AUTHORITY`, each part in unpadded base64url.
//!
//! The token carries the certificate of the cluster's authority, so it is all that a client needs both to
//! authenticate itself and to authenticate the cluster.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

const PREFIX: &str = "userseq1";

/// The text is not a token.
#[derive(Debug, thiserror::Error)]
#[error("the token is not a complete `{PREFIX}` token")]
pub struct MalformedToken;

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
    pub fn parse(text: &str) -> Result<Self, MalformedToken> {
        let decode = |part: &str| URL_SAFE_NO_PAD.decode(part).map_err(|_| MalformedToken);
        match text.trim().split('.').collect::<Vec<_>>()[..] {
            [PREFIX, claims, signature, authority] => Ok(Self {
                claims: decode(claims)?,
                signature: decode(signature)?,
                authority_certificate: decode(authority)?,
            }),
            _ => Err(MalformedToken),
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
