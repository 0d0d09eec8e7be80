//! The bodies that revoke bearer tokens.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
