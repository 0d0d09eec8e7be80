//! Idempotency keys, which tell a retry from a new request, and from another request that reuses its key.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use userseq_runtime::{NodeId, frame};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{BootId, DatasetId, Sequence};

/// The reply for a batch that is void because its key was used for other events. No commit has this sequence.
pub const KEY_CONFLICT: Sequence = Sequence::MAX;

const NAME_SIZE: usize = 10;
/// The random bytes at the start of the name of a node's own key. The others are of its boot id.
const RANDOM_SIZE: usize = 6;
/// Follows the name in a key that ends with a fingerprint.
const FINGERPRINT_TAG: [u8; 2] = *b"fp";

/// The hash of a client's idempotency key and its dataset. Its first bytes are the *name*, by which it is looked up.
/// The others may hold a fingerprint of the request's content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdempotencyKey([u8; 16]);

impl IdempotencyKey {
    /// Hashes `key`. The same text in two datasets gives two keys.
    pub fn new(dataset_id: DatasetId, key: &str) -> Self {
        Self(xxh3_128_with_seed(key.as_bytes(), dataset_id.0).to_le_bytes())
    }

    /// Hashes a whole request, which includes the client's key.
    pub fn hash_request(request: &impl Serialize) -> Self {
        Self(xxh3_128_with_seed(&frame::encode(request), 0).to_le_bytes())
    }

    /// Returns the key of a load that only one boot of a node continues. Its suffix is a checksum that names the node.
    pub fn for_boot(node_id: NodeId, boot_id: BootId, random: u64) -> Self {
        let mut key = Self([0; 16]);
        key.0[..RANDOM_SIZE].copy_from_slice(&random.to_le_bytes()[..RANDOM_SIZE]);
        key.with_boot(boot_id).with_node(node_id)
    }

    /// Returns whether [`Self::for_boot`] made this key for `node_id`, and for a boot other than `boot_id`.
    pub fn is_of_other_boot(self, node_id: NodeId, boot_id: BootId) -> bool {
        self == self.with_node(node_id) && self != self.with_boot(boot_id)
    }

    fn with_boot(mut self, boot_id: BootId) -> Self {
        self.0[RANDOM_SIZE..NAME_SIZE].copy_from_slice(&boot_id.0.to_le_bytes()[..NAME_SIZE - RANDOM_SIZE]);
        self
    }

    fn with_node(mut self, node_id: NodeId) -> Self {
        let checksum = Self::hash_request(&(node_id, &self.0[..NAME_SIZE]));
        self.0[NAME_SIZE..].copy_from_slice(&checksum.0[NAME_SIZE..]);
        self
    }

    /// Binds the key to the content that has `fingerprint`.
    pub fn with_fingerprint(mut self, fingerprint: u32) -> Self {
        let (tag, suffix) = self.0[NAME_SIZE..].split_at_mut(FINGERPRINT_TAG.len());
        tag.copy_from_slice(&FINGERPRINT_TAG);
        suffix.copy_from_slice(&fingerprint.to_le_bytes());
        self
    }

    /// Binds the key to `content`.
    pub fn with_content(self, content: &impl Serialize) -> Self {
        self.with_fingerprint(xxh3_128_with_seed(&frame::encode(content), 0) as u32)
    }

    /// Returns all keys that have the name of this one.
    pub(crate) fn get_name_range(self) -> RangeInclusive<Self> {
        let fill_suffix = |byte| {
            let mut key = self;
            key.0[NAME_SIZE..].fill(byte);
            key
        };
        fill_suffix(u8::MIN)..=fill_suffix(u8::MAX)
    }

    /// Returns whether this key and `earlier_key`, which has the same name, are bound to different contents.
    pub(crate) fn conflicts_with(self, earlier_key: Self) -> bool {
        let has_fingerprint = |key: Self| key.0[NAME_SIZE..].starts_with(&FINGERPRINT_TAG);
        self != earlier_key && has_fingerprint(self) && has_fingerprint(earlier_key)
    }

    /// Returns the reply to a batch with this key, given the first use of its name and the reply to that.
    pub(crate) fn get_repeated_reply(self, (first_key, first_sequence): (Self, Sequence)) -> Sequence {
        if self.conflicts_with(first_key) { KEY_CONFLICT } else { first_sequence }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_two_different_fingerprints_conflict() {
        let plain_key = IdempotencyKey::new(DatasetId(1), "monday");
        let [first_key, second_key] = [1, 2].map(|fingerprint| plain_key.with_fingerprint(fingerprint));
        assert!(first_key.get_name_range().contains(&plain_key) && first_key.get_name_range().contains(&second_key));
        assert!(!first_key.get_name_range().contains(&IdempotencyKey::new(DatasetId(1), "tuesday")));
        assert!(second_key.conflicts_with(first_key));
        assert!(!first_key.conflicts_with(first_key));
        assert!(!first_key.conflicts_with(plain_key) && !plain_key.conflicts_with(first_key));
    }
}
