//! Encodes the offsets of earlier epochs as the changes from each to the next.
//!
//! In memory the epochs share all offsets that did not change. Whole copies would multiply them by the hundreds of epochs
//! that are readable, in the encoding and again after decoding. Releases up to 0.5.0 stored those copies, as a map.

use std::fmt;

use imbl::OrdMap;
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serializer};

use super::{DatasetId, Sequence, SourceOffsets};

type Offsets = OrdMap<DatasetId, SourceOffsets>;
type History = OrdMap<Sequence, Offsets>;
/// The keys of a map that have changed. Those with `None` were removed.
type Changes<K, C> = Vec<(K, Option<C>)>;
type EpochChanges = Changes<DatasetId, Changes<String, Changes<u32, u64>>>;

/// Returns the changes from `old` to `new`, unless these are equal. `compare_values` does the same for two values.
fn find_changes<K: Ord + Clone, V: Clone, C>(
    old: Option<&OrdMap<K, V>>,
    new: &OrdMap<K, V>,
    compare_values: impl Fn(Option<&V>, &V) -> Option<C>,
) -> Option<Changes<K, C>> {
    if old.is_some_and(|old| old.ptr_eq(new)) {
        return None;
    }
    let removed_keys = old.into_iter().flat_map(OrdMap::keys).filter(|key| !new.contains_key(*key));
    let mut changes = Vec::from_iter(removed_keys.map(|key| (key.clone(), None)));
    for (key, value) in new {
        let change = compare_values(old.and_then(|old| old.get(key)), value);
        changes.extend(change.map(|change| (key.clone(), Some(change))));
    }
    (old.is_none() || !changes.is_empty()).then_some(changes)
}

fn apply_changes<K: Ord + Clone, V: Clone + Default, C>(
    map: &mut OrdMap<K, V>,
    changes: Changes<K, C>,
    change_value: impl Fn(&mut V, C),
) {
    for (key, change) in changes {
        match change {
            Some(change) => change_value(map.entry(key).or_default(), change),
            None => drop(map.remove(&key)),
        }
    }
}

pub(super) fn serialize<S: Serializer>(history: &History, serializer: S) -> Result<S::Ok, S::Error> {
    let previous_offsets = std::iter::once(None).chain(history.values().map(Some));
    let epochs = history.iter().zip(previous_offsets).map(|((sequence, offsets), previous)| {
        let changes = find_changes(previous, offsets, |old, new| {
            find_changes(old, new, |old, new| find_changes(old, new, |old, new| (old != Some(new)).then_some(*new)))
        });
        (*sequence, changes.unwrap_or_default())
    });
    serializer.collect_seq(Vec::<(Sequence, EpochChanges)>::from_iter(epochs))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<History, D::Error> {
    deserializer.deserialize_seq(HistoryVisitor)
}

struct HistoryVisitor;

impl<'de> Visitor<'de> for HistoryVisitor {
    type Value = History;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the changes or the offsets of each epoch")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut epochs: A) -> Result<History, A::Error> {
        let (mut history, mut offsets) = (History::new(), Offsets::new());
        while let Some((sequence, changes)) = epochs.next_element::<(Sequence, EpochChanges)>()? {
            apply_changes(&mut offsets, changes, |sources, changes| {
                apply_changes(sources, changes, |partitions, changes| {
                    apply_changes(partitions, changes, |offset, new_offset| *offset = new_offset);
                });
            });
            history.insert(sequence, offsets.clone());
        }
        Ok(history)
    }

    fn visit_map<A: MapAccess<'de>>(self, epochs: A) -> Result<History, A::Error> {
        History::deserialize(MapAccessDeserializer::new(epochs))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use userseq_runtime::Encoding;

    use super::super::CatalogState;
    use super::*;

    #[test]
    fn offsets_that_do_not_change_are_encoded_once() {
        let (mut state, mut offsets) = (CatalogState::default(), Offsets::new());
        let partitions = OrdMap::from_iter((0..1_000_u32).map(|partition| (partition, 5_000_000_000_u64)));
        offsets.insert(DatasetId(1), OrdMap::unit("idle".to_owned(), partitions));
        for epoch in 0..100_u32 {
            let sources = offsets.entry(DatasetId(2)).or_default();
            sources.entry("live".to_owned()).or_default().insert(epoch % 7, epoch.into());
            match epoch % 10 {
                2 => drop(sources["live"].remove(&(epoch % 7))),
                4 => drop(sources.insert("empty".to_owned(), OrdMap::new())),
                6 => drop(sources.remove("empty")),
                8 => drop(offsets.remove(&DatasetId(2))),
                _ => {}
            }
            state.earlier_offsets.insert(Sequence(epoch.into()), offsets.clone());
        }
        for encoding in [Encoding::Compact, Encoding::Tagged] {
            let bytes = encoding.encode(1, &state);
            assert!(bytes.len() < 20_000, "{}", bytes.len());
            let decoded: CatalogState = encoding.decode(1, &bytes).unwrap();
            assert_eq!(decoded, state);
            let get_idle_sources = |epoch| &decoded.earlier_offsets[&Sequence(epoch)][&DatasetId(1)];
            assert!(get_idle_sources(0).ptr_eq(get_idle_sources(99)));
        }
        let released_bytes = Encoding::Tagged.encode(1, &BTreeMap::from([("earlier_offsets", &state.earlier_offsets)]));
        assert_eq!(Encoding::Tagged.decode::<CatalogState>(1, &released_bytes).unwrap(), state);
    }
}
