//! The recently dropped datasets of releases up to 0.3.0, whose batches have keys that only the dataset's id finds.
//!
//! No command depends on these records, which a voter lacks if its checkpoint from such a release includes the drop.
//! Only the id is known then, so the dataset counts as a predecessor of every dataset that was created after the drop.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{CatalogState, Dataset, DatasetId, DeletionKind, remove_where};

/// Exceeds the time for which the voters keep the key of a batch.
const PREDECESSOR_RETENTION: Duration = Duration::from_secs(2 * 3600);

/// A dropped dataset. Its purge removes its name from every disk, so only a hash is kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Predecessor {
    name_hash: u64,
    expires_at: Duration,
}

impl CatalogState {
    /// Returns the ids of the dropped datasets that may have had `name` and keys of an earlier release.
    pub fn list_predecessor_ids(&self, name: &str) -> Vec<DatasetId> {
        let is_match = |it: &Predecessor| self.clock <= it.expires_at && it.name_hash == xxh3_64(name.as_bytes());
        let named_ids = self.predecessors.iter().filter(|(_, predecessor)| is_match(predecessor)).map(|(id, _)| *id);
        let created_sequence = self.datasets.get(name).map(|dataset| dataset.created_sequence);
        // A drop without a key is that of a table or a provisional dataset, which has no batches.
        let unnamed_drops = self.iter_legacy_deletions().filter(|(sequence, deletion)| {
            deletion.kind == DeletionKind::Drop
                && deletion.key.is_some()
                && Some(**sequence) <= created_sequence
                && self.clock <= deletion.committed_at + PREDECESSOR_RETENTION
        });
        named_ids.chain(unnamed_drops.map(|(_, deletion)| deletion.dataset_id)).collect()
    }

    /// Records `dataset`, which is about to be dropped, if an earlier release may have committed batches to it.
    pub(super) fn record_predecessor(&mut self, dataset: &Dataset) {
        let clock = self.clock;
        remove_where(&mut self.predecessors, |predecessor| clock > predecessor.expires_at);
        if !self.exact_datasets.contains_key(&dataset.id) && !self.tables.contains_key(&dataset.id) {
            let (name_hash, expires_at) = (xxh3_64(dataset.name.as_bytes()), clock + PREDECESSOR_RETENTION);
            self.predecessors.insert(dataset.id, Predecessor { name_hash, expires_at });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{DropDataset, IdempotencyKey, PutDataset};
    use super::*;

    #[test]
    fn a_drop_in_a_checkpoint_of_an_earlier_release_is_listed_for_every_later_dataset() {
        let mut state = CatalogState::default();
        let create_definition =
            |name: &str| PutDataset { name: name.into(), properties: Vec::new(), event_order: None };
        let [_, id] = ["earlier", "ads"].map(|name| state.apply(&create_definition(name)).unwrap().id);
        let key = IdempotencyKey::new(id, "drop");
        state.apply(&DropDataset { name: "ads".into(), dataset_id: Some(id), key }).unwrap();
        state.apply(&create_definition("later")).unwrap();
        assert!(state.list_predecessor_ids("later").is_empty());
        (state.purges, state.predecessors) = Default::default();
        assert_eq!(["earlier", "later"].map(|name| state.list_predecessor_ids(name)), [Vec::new(), vec![id]]);
        state.clock += PREDECESSOR_RETENTION + Duration::from_secs(1);
        assert!(state.list_predecessor_ids("later").is_empty());
    }

    #[test]
    fn only_a_dataset_of_an_earlier_release_is_listed_and_only_until_its_keys_expire() {
        let mut state = CatalogState::default();
        let dataset_ids = [true, false].map(|is_legacy| {
            let definition = PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None };
            let id = state.apply(&definition).unwrap().id;
            if !is_legacy {
                state.exact_datasets.insert(id, true);
            }
            let key = IdempotencyKey::new(id, "drop");
            state.apply(&DropDataset { name: "ads".into(), dataset_id: Some(id), key }).unwrap();
            id
        });
        assert_eq!(state.list_predecessor_ids("ads"), dataset_ids[..1]);
        assert!(state.list_predecessor_ids("other").is_empty());
        state.clock += PREDECESSOR_RETENTION + Duration::from_secs(1);
        assert!(state.list_predecessor_ids("ads").is_empty());
    }
}
