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

    /// Encodes `keys` as pairs of little-endian 64-bit integers.
    pub fn encode_list(keys: &[Self]) -> Vec<u8> {
        keys.iter().flat_map(|key| [key.user_hash.to_le_bytes(), key.timestamp.to_le_bytes()]).flatten().collect()
    }

    /// Reverses [`Self::encode_list`]. Returns `None` unless the keys are complete, sorted and distinct.
    pub fn decode_list(bytes: &[u8]) -> Option<Vec<Self>> {
        let (words, []) = bytes.as_chunks() else { return None };
        let (pairs, []) = words.as_chunks() else { return None };
        let decode =
            |[hash, time]: &[_; 2]| Self { user_hash: u64::from_le_bytes(*hash), timestamp: i64::from_le_bytes(*time) };
        Some(Vec::from_iter(pairs.iter().map(decode))).filter(|keys| keys.is_sorted_by(|left, right| left < right))
    }
}
