//! Idempotency keys, which tell a retry from a new request, and from another request that reuses its key.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use userseq_runtime::{NodeId, frame};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{BootId, CatalogState, Dataset, DatasetId, Sequence};

/// The reply for a batch that is void because its key was used for other events. No commit has this sequence.
pub const KEY_CONFLICT: Sequence = Sequence::MAX;

const NAME_SIZE: usize = 10;
/// The size of the name in a [`CommitKey::Client`]. The other seven bytes are the fingerprint.
const BATCH_NAME_SIZE: usize = 9;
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
        Self::hash_request(&(dataset_id, key))
    }

    /// Hashes `key` as releases up to 0.3.0 did, to look up their records. XXH3 XORs its seed into a short input, so
    /// different texts in two datasets can give one key.
    pub fn hash_legacy(dataset_id: DatasetId, key: &str) -> Self {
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

    /// Returns whether [`Self::for_boot`] made this key for `node_id`.
    pub(crate) fn is_of_node(self, node_id: NodeId) -> bool {
        self == self.with_node(node_id)
    }

    /// Returns whether [`Self::for_boot`] made this key for `node_id`, and for a boot other than `boot_id`.
    pub fn is_of_other_boot(self, node_id: NodeId, boot_id: BootId) -> bool {
        self.is_of_node(node_id) && self != self.with_boot(boot_id)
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
        self.get_prefix_range(NAME_SIZE)
    }

    fn get_prefix_range(self, prefix_size: usize) -> RangeInclusive<Self> {
        let fill_suffix = |byte| {
            let mut key = self;
            key.0[prefix_size..].fill(byte);
            key
        };
        fill_suffix(u8::MIN)..=fill_suffix(u8::MAX)
    }

    /// Returns whether this key and `earlier_key`, which has the same name, are bound to different contents.
    pub(crate) fn conflicts_with(self, earlier_key: Self) -> bool {
        let has_fingerprint = |key: Self| key.0[NAME_SIZE..].starts_with(&FINGERPRINT_TAG);
        self != earlier_key && has_fingerprint(self) && has_fingerprint(earlier_key)
    }
}

/// The key of a live batch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitKey {
    /// The batch is never a repeat.
    #[default]
    None,
    /// A random key, or any key of an earlier release.
    Plain(IdempotencyKey),
    /// A client's key, bound to the dataset and the body. See [`Self::bind`].
    Client {
        /// The key that is recorded.
        key: IdempotencyKey,
        /// The key that a release up to 0.3.0 would have recorded. Its use is a conflict, since it has no hash of the body.
        legacy_key: IdempotencyKey,
        /// The [`Dataset::created_sequence`]. A use of `legacy_key` up to it was in another dataset.
        created_sequence: Sequence,
    },
    /// [`Self::Client`] in a Raft log of release 0.4.0, which compared the fingerprint of `legacy_key`.
    #[allow(missing_docs)]
    Bound { key: IdempotencyKey, legacy_key: IdempotencyKey, created_sequence: Sequence },
    /// Like [`Self::Bound`], and also records `body_keys`.
    #[allow(missing_docs)]
    BoundToBody {
        key: IdempotencyKey,
        legacy_key: IdempotencyKey,
        created_sequence: Sequence,
        body_keys: [IdempotencyKey; 2],
    },
}

impl CommitKey {
    /// Returns the key of a batch of `dataset` that has the client's key `text` and events with `fingerprint`. It
    /// conflicts with every use of `text` in a dropped dataset of the same name, of which it may be a late copy.
    pub fn bind(dataset: &Dataset, text: &str, fingerprint: u128) -> Self {
        let mut key = IdempotencyKey::hash_request(&(&dataset.name, text));
        let content = IdempotencyKey::hash_request(&(dataset.id, text, fingerprint));
        key.0[BATCH_NAME_SIZE..].copy_from_slice(&content.0[BATCH_NAME_SIZE..]);
        let legacy_key = IdempotencyKey::hash_legacy(dataset.id, text);
        Self::Client { key, legacy_key, created_sequence: dataset.created_sequence }
    }

    /// Returns the key under which the first use is recorded.
    pub(crate) fn get_recorded_key(self) -> Option<IdempotencyKey> {
        match self {
            Self::None => None,
            Self::Plain(key) | Self::Client { key, .. } | Self::Bound { key, .. } | Self::BoundToBody { key, .. } => {
                Some(key)
            }
        }
    }

    /// Returns the reply to a batch with this key, if its name was used. `find_first_use` returns a recorded key within
    /// a range, and the reply to it.
    pub(crate) fn find_repeated_reply(
        self,
        find_first_use: impl Fn(RangeInclusive<IdempotencyKey>) -> Option<(IdempotencyKey, Sequence)>,
    ) -> Option<Sequence> {
        let compare_keys = |key: IdempotencyKey, (first_key, sequence)| {
            if key.conflicts_with(first_key) { KEY_CONFLICT } else { sequence }
        };
        match self {
            Self::None => None,
            Self::Plain(key) => Some(compare_keys(key, find_first_use(key.get_name_range())?)),
            Self::Client { key, legacy_key, created_sequence }
            | Self::Bound { key, legacy_key, created_sequence }
            | Self::BoundToBody { key, legacy_key, created_sequence, .. } => {
                if let Some((first_key, sequence)) = find_first_use(key.get_prefix_range(BATCH_NAME_SIZE)) {
                    return Some(if first_key == key { sequence } else { KEY_CONFLICT });
                }
                let first_use =
                    find_first_use(legacy_key.get_name_range()).filter(|(_, sequence)| *sequence > created_sequence)?;
                Some(if matches!(self, Self::Client { .. }) {
                    KEY_CONFLICT
                } else {
                    compare_keys(legacy_key, first_use)
                })
            }
        }
    }

    /// Like [`Self::find_repeated_reply`], among the keys in `replies`.
    pub(super) fn find_reply_in(self, replies: &BTreeMap<IdempotencyKey, Sequence>) -> Option<Sequence> {
        self.find_repeated_reply(|range| replies.range(range).next().map(|(key, sequence)| (*key, *sequence)))
    }
}

impl From<Option<IdempotencyKey>> for CommitKey {
    fn from(key: Option<IdempotencyKey>) -> Self {
        key.map_or(Self::None, Self::Plain)
    }
}

impl CatalogState {
    /// Returns the key, without a fingerprint, of the load of `dataset_id` or its tables that has the client's key `text`.
    /// A load of an earlier release keeps the key that it was begun with.
    pub fn resolve_load_key(&self, dataset_id: DatasetId, text: &str) -> IdempotencyKey {
        let legacy_key = IdempotencyKey::hash_legacy(dataset_id, text);
        let is_own_load = self.find_load(legacy_key).is_some_and(|load| {
            // The owner of a table that was dropped or replaced is unknown, but is older than the table.
            let is_dropped = self.get_dataset_by_id(load.dataset_id).is_err();
            self.get_owner_id(load.dataset_id) == dataset_id || (is_dropped && load.dataset_id > dataset_id)
        });
        if is_own_load { legacy_key } else { IdempotencyKey::new(dataset_id, text) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BeginLoad, PutDataset};

    fn create_datasets(state: &mut CatalogState) -> [Dataset; 3] {
        ["first", "second", "third"].map(|name| {
            let command = PutDataset { name: name.into(), properties: Vec::new(), event_order: None };
            Dataset::clone(&state.apply(&command).unwrap())
        })
    }

    /// Returns texts of which several have one legacy key in the first three datasets.
    fn iter_short_texts() -> impl Iterator<Item = String> {
        (0..100).map(|number| format!("{}000{}", number / 10, number % 10))
    }

    fn record_key(key: CommitKey) -> BTreeMap<IdempotencyKey, Sequence> {
        [(key.get_recorded_key().unwrap(), Sequence(5))].into()
    }

    #[test]
    fn short_batch_keys_of_different_datasets_differ() {
        let mut replies = BTreeMap::new();
        for dataset in create_datasets(&mut CatalogState::default()) {
            for text in iter_short_texts() {
                let key = CommitKey::bind(&dataset, &text, 7);
                assert_eq!(key.find_reply_in(&replies), None, "{text} of {}", dataset.name);
                replies.extend(record_key(key));
            }
        }
    }

    #[test]
    fn a_batch_key_conflicts_with_other_events_and_in_a_recreated_dataset() {
        let [dataset, other_dataset, _] = create_datasets(&mut CatalogState::default());
        let replies = record_key(CommitKey::bind(&dataset, "monday", 7));
        assert_eq!(CommitKey::bind(&dataset, "monday", 7).find_reply_in(&replies), Some(Sequence(5)));
        for bit in 0..u128::BITS {
            assert_eq!(CommitKey::bind(&dataset, "monday", 7 ^ 1 << bit).find_reply_in(&replies), Some(KEY_CONFLICT));
        }
        let successor = Dataset { id: other_dataset.id, ..dataset };
        assert_eq!(CommitKey::bind(&successor, "monday", 7).find_reply_in(&replies), Some(KEY_CONFLICT));
    }

    #[test]
    fn a_batch_key_of_an_earlier_release_conflicts() {
        let [dataset, ..] = create_datasets(&mut CatalogState::default());
        let legacy_key = IdempotencyKey::hash_legacy(dataset.id, "monday").with_fingerprint(7);
        let plain_replies = record_key(CommitKey::Plain(IdempotencyKey::hash_legacy(dataset.id, "monday")));
        let replies = record_key(CommitKey::Plain(legacy_key));
        for (replies, fingerprint) in [(&plain_replies, 7), (&replies, 7), (&replies, 8)] {
            assert_eq!(CommitKey::bind(&dataset, "monday", fingerprint).find_reply_in(replies), Some(KEY_CONFLICT));
        }
        let later_dataset = Dataset { created_sequence: Sequence(5), ..dataset };
        assert_eq!(CommitKey::bind(&later_dataset, "monday", 7).find_reply_in(&replies), None);
    }

    #[test]
    fn a_load_key_finds_only_the_load_of_its_dataset_in_either_release() {
        let mut state = CatalogState::default();
        let [old_dataset, other_datasets @ ..] = create_datasets(&mut state);
        for text in iter_short_texts() {
            let (dataset_id, key) = (old_dataset.id, IdempotencyKey::hash_legacy(old_dataset.id, &text));
            state.apply(&BeginLoad { dataset_id, key }).unwrap();
            assert_eq!(state.resolve_load_key(dataset_id, &text), key);
        }
        for Dataset { id: dataset_id, .. } in other_datasets {
            for text in iter_short_texts() {
                let key = state.resolve_load_key(dataset_id, &text);
                assert_eq!(state.apply(&BeginLoad { dataset_id, key }).unwrap().dataset_id, dataset_id);
                assert_eq!(state.resolve_load_key(dataset_id, &text), key);
            }
        }
        assert_eq!(state.loads.len(), 300);
    }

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
