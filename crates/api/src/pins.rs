//! The bodies that pin a snapshot for an export.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Keeps a snapshot readable by exports of its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PinRequest {
    /// The default is the newest.
    pub snapshot: Option<u64>,
    /// The time until the pin expires, at most 3600.
    pub seconds: u64,
}

/// Changes when a pin expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PinRenewal {
    /// The time until the pin expires, at most 3600. Zero releases it.
    pub seconds: u64,
}

/// A pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pin {
    /// The snapshot that it keeps.
    pub snapshot: u64,
    /// Whether the dataset has a key that was declared after that snapshot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub precedes_key: bool,
}
