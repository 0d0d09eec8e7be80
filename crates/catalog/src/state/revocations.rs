//! The revoked bearer tokens.
//!
//! Invariant: a revocation is permanent, so no delayed or repeated command can make a token valid again.

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode};

use super::{CatalogState, Proposal};
use crate::Rejection;

const MAX_NAME_BYTES: usize = 256;
const MAX_REVOKED_NAME_COUNT: usize = 100_000;

/// Makes every node refuse the tokens that have `name`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RevokeToken {
    /// The name in the token's claims.
    pub name: String,
}

/// Fails unless a token with `name` can be revoked.
pub fn validate_token_name(name: &str) -> Result<(), Error> {
    if name.len() > MAX_NAME_BYTES {
        let message = format!("the token name has {} bytes, and the limit is {MAX_NAME_BYTES}", name.len());
        return Err(Error::invalid_request(message));
    }
    Ok(())
}

impl Proposal for RevokeToken {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        validate_token_name(&self.name)?;
        state.revoked_token_names.insert(self.name.clone());
        if state.revoked_token_names.len() > MAX_REVOKED_NAME_COUNT {
            let message = format!("{MAX_REVOKED_NAME_COUNT} token names are revoked already; replace the secret");
            return Err(Error::new(ErrorCode::TooLarge, message).into());
        }
        Ok(())
    }
}
