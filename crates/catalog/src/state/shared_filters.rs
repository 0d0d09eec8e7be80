//! Encodes the deletions of the state with one copy of each erased list of users.
//!
//! An erasure commits once for each user table, without a key, and directly afterwards for its dataset. All these
//! commits share one filter and are in one epoch, so the log floor passes them together. Only the last is encoded with
//! the filter.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Deletion, Sequence};

type Deletions = OrdMap<Sequence, Deletion>;

pub(super) fn serialize<S: Serializer>(deletions: &Deletions, serializer: S) -> Result<S::Ok, S::Error> {
    let mut encoded = deletions.clone();
    for (sequence, _) in
        deletions.iter().filter(|(_, deletion)| deletion.is_table_erasure() && deletion.filter.is_some())
    {
        encoded[sequence].filter = None;
    }
    encoded.serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Deletions, D::Error> {
    let encoded = Deletions::deserialize(deserializer)?;
    let (mut deletions, mut filter) = (encoded.clone(), None::<&Arc<_>>);
    for (sequence, deletion) in encoded.iter().rev() {
        if deletion.is_table_erasure() {
            deletions[sequence].filter = filter.cloned();
        } else {
            filter = deletion.filter.as_ref();
        }
    }
    Ok(deletions)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use userseq_model::DeletionFilter;
    use userseq_runtime::frame;

    use super::super::{CatalogState, DatasetId, DeletionKind, IdempotencyKey};
    use super::*;

    #[test]
    fn an_erasure_is_encoded_once_for_all_tables() {
        let filters = [None, Some("ann"), Some("bob")]
            .map(|user_id| user_id.map(|user_id| Arc::new(DeletionFilter::Users([user_id.repeat(300)].into()))));
        let mut state = CatalogState::default();
        for (filter, id) in filters.iter().flat_map(|filter| (0..10).map(move |id| (filter.clone(), DatasetId(id)))) {
            let key = (id == DatasetId(9)).then(|| IdempotencyKey::new(id, "erase"));
            let deletion =
                Deletion { dataset_id: id, kind: DeletionKind::Erasure(1), filter, committed_at: Duration::ZERO, key };
            state.deletions.insert(Sequence(state.deletions.len() as u64 + 1), deletion);
        }
        let bytes = frame::encode(&state);
        assert!(bytes.len() < 3 * 900, "{}", bytes.len());
        assert_eq!(frame::decode::<CatalogState>(&bytes).unwrap(), state);
    }
}
