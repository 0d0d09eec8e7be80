//! The endpoints that revoke bearer tokens, and their JSON bodies.

use std::convert::identity;

use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Client, ClientError};

/// Revokes every token that has a name, permanently.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    /// The `--name` with which the token was created.
    pub name: String,
}

/// The revoked tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevocationList {
    /// Their names, in bytewise order.
    pub names: Vec<String>,
}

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
