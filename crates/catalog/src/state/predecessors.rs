//! The datasets of releases up to 0.3.0, whose batches have keys that only the dataset's id finds, and fingerprints that
//! depend on the schema of that time.
//!
//! No command depends on these records. A voter lacks that of a drop if its checkpoint from such a release includes it.
//! Only the id is known then, so the dataset counts as a predecessor of every dataset that was created after the drop.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{PropertyType, Schema};
use xxhash_rust::xxh3::xxh3_64;

use super::load_inputs::restore_property_types;
use super::{CatalogState, Dataset, DatasetId, DeletionKind, remove_where};

/// Exceeds the time for which the voters keep the key of a batch.
const PREDECESSOR_RETENTION: Duration = Duration::from_secs(2 * 3600);

/// A dataset of an earlier release.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Predecessor {
    /// It exists, and its first properties had these types at the upgrade. It had no others.
    Upgraded(Arc<Vec<PropertyType>>),
    /// Its purge removes its name from every disk, so only a hash is kept.
    Dropped { name_hash: u64, expires_at: Duration },
}

impl CatalogState {
    /// Returns the ids of the dropped datasets that may have had `name` and keys of an earlier release.
    pub fn list_predecessor_ids(&self, name: &str) -> Vec<DatasetId> {
        let is_match = |predecessor: &Predecessor| match *predecessor {
            Predecessor::Dropped { name_hash, expires_at } => {
                self.clock <= expires_at && name_hash == xxh3_64(name.as_bytes())
            }
            Predecessor::Upgraded(_) => false,
        };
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

    /// Returns the last schema that `dataset` had under an earlier release, if it is that old.
    pub fn find_legacy_schema(&self, dataset: &Dataset) -> Option<Schema> {
        let Predecessor::Upgraded(property_types) = self.predecessors.get(&dataset.id)? else { return None };
        let mut schema = dataset.schema.clone();
        restore_property_types(&mut schema, property_types);
        Some(schema)
    }

    /// Records the schema of each dataset of an earlier release, once. Call it before this release changes any.
    pub(super) fn record_legacy_schemas(&mut self) {
        for dataset in self.datasets.clone().values() {
            if self.is_legacy_dataset(dataset.id) {
                let list_types = || dataset.schema.properties.iter().map(|property| property.property_type).collect();
                self.predecessors.entry(dataset.id).or_insert_with(|| Predecessor::Upgraded(Arc::new(list_types())));
            }
        }
    }

    /// Records `dataset`, which is about to be dropped, if an earlier release may have committed batches to it.
    pub(super) fn record_predecessor(&mut self, dataset: &Dataset) {
        let clock = self.clock;
        remove_where(
            &mut self.predecessors,
            |it| matches!(it, Predecessor::Dropped { expires_at, .. } if clock > *expires_at),
        );
        if self.is_legacy_dataset(dataset.id) {
            let (name_hash, expires_at) = (xxh3_64(dataset.name.as_bytes()), clock + PREDECESSOR_RETENTION);
            self.predecessors.insert(dataset.id, Predecessor::Dropped { name_hash, expires_at });
        }
    }

    fn is_legacy_dataset(&self, id: DatasetId) -> bool {
        !self.exact_datasets.contains_key(&id) && !self.tables.contains_key(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{DropDataset, IdempotencyKey, PutDataset, WidenDataset};
    use super::*;

    #[test]
    fn a_dataset_keeps_its_legacy_schema_after_later_changes() {
        let mut state = CatalogState::default();
        let create_definition = |names: &[&str], property_type| PutDataset {
            name: "ads".into(),
            properties: names
                .iter()
                .map(|&name| userseq_model::Property { name: name.into(), property_type })
                .collect(),
            event_order: None,
        };
        let legacy_dataset = state.apply(&create_definition(&["a"], PropertyType::Unknown)).unwrap();
        state.record_legacy_schemas();
        let properties = create_definition(&["a"], PropertyType::String).properties;
        state.apply(&WidenDataset { dataset_id: legacy_dataset.id, properties }).unwrap();
        let dataset = state.apply(&create_definition(&["a", "b"], PropertyType::String)).unwrap();
        state.record_legacy_schemas();
        assert_eq!(state.find_legacy_schema(&dataset).as_ref(), Some(&legacy_dataset.schema));
    }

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
