//! The key by which stored events are looked up.

use serde::{Deserialize, Serialize};

use crate::{HashRange, Timestamp};

/// Selects the events of one user at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventKey {
    /// See [`Id::hash_user`](crate::Id::hash_user).
    pub user_hash: u64,
    /// The timestamp of the events.
    pub timestamp: Timestamp,
}

impl EventKey {
    /// Returns those of the sorted `keys` whose user hash is in `range`.
    pub fn find_range(keys: &[Self], range: HashRange) -> &[Self] {
        let keys = &keys[keys.partition_point(|key| key.user_hash < range.first)..];
        &keys[..keys.partition_point(|key| key.user_hash <= range.last)]
    }
}
