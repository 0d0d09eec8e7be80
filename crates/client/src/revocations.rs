//! The endpoints that revoke bearer tokens.

use std::convert::identity;

use reqwest::Method;

use crate::wire::{Revocation, RevocationList};
use crate::{Client, ClientError};

impl Client {
    /// Makes every node refuse the tokens that have `name`.
    pub async fn revoke_token(&self, name: &str) -> Result<(), ClientError> {
        let body = Revocation { name: name.to_owned() };
        self.execute((Method::POST, &["cluster", "revocations"]), |request| request.json(&body)).await
    }

    /// Returns the names of the revoked tokens.
    pub async fn list_revocations(&self) -> Result<RevocationList, ClientError> {
        self.fetch((Method::GET, &["cluster", "revocations"]), identity).await
    }
}
