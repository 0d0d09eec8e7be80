//! Gives the strings of a property one dense id across all the runs of a node.
//!
//! Runs have their own dictionaries. The translation of a run's codes is kept for as long as the run lives and memory
//! allows, so queries group by integers and read strings only for the groups that they return.

mod code_map;
mod strings;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::query::{FIRST_DERIVED_INDEX, Field};
use userseq_storage::{Run, StorageError};

pub(crate) use self::code_map::CodeMap;
pub(crate) use self::strings::{SharedDictionary, Strings};

/// A dictionary is rebuilt when it has this many more entries than twice those of the live runs.
const GARBAGE_ALLOWANCE: usize = 1 << 16;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum PropertyKey {
    /// The index in the schema, which a rename keeps.
    Stored(usize),
    /// The name in the query, since the index differs between queries.
    Derived(String),
}

/// The dataset and the property.
type EntryKey = (u64, PropertyKey);
type Entries = BTreeMap<EntryKey, Entry>;

#[derive(Default)]
struct Dictionaries {
    entries: Entries,
    /// The sum of their `byte_count`.
    total_bytes: usize,
    use_count: u64,
}

#[derive(Clone, Default)]
struct Entry {
    property: Arc<Mutex<PropertyDictionary>>,
    /// As of the latest measurement. Only a scan of the dataset changes the size.
    byte_count: usize,
    last_use: u64,
}

pub(crate) struct DictionaryCache {
    properties: Arc<Mutex<Dictionaries>>,
    /// The dataset whose fields are translated.
    dataset_id: u64,
    /// A run with more codes is translated on demand.
    pub max_eager_code_count: usize,
}

#[derive(Default)]
struct PropertyDictionary {
    strings: SharedDictionary,
    /// By the address of the run. The weak pointer keeps the address from being reused.
    code_maps: foldhash::HashMap<usize, (std::sync::Weak<Run>, Arc<CodeMap>)>,
}

impl Default for DictionaryCache {
    fn default() -> Self {
        Self { properties: Arc::default(), dataset_id: 0, max_eager_code_count: 1 << 14 }
    }
}

impl DictionaryCache {
    /// Returns a handle of the same cache for the fields of `dataset_id`.
    pub fn select_dataset(&self, dataset_id: u64) -> Self {
        Self { properties: self.properties.clone(), dataset_id, ..*self }
    }

    /// Returns the node's dictionary of the property `field`, and the code map of each of `runs`.
    pub fn translate_runs<'a>(
        &self,
        field: &Field,
        runs: impl Iterator<Item = &'a Arc<Run>>,
    ) -> Result<(SharedDictionary, Vec<Arc<CodeMap>>), StorageError> {
        let property_index = field.property_index.expect("the field is a property");
        let property = self.touch_property(match property_index {
            ..FIRST_DERIVED_INDEX => PropertyKey::Stored(property_index),
            _ => PropertyKey::Derived(field.name.clone()),
        });
        let mut property = property.lock();
        property.collect_garbage();
        let code_maps = runs.map(|run| property.get_code_map(run, property_index, self.max_eager_code_count));
        let code_maps = code_maps.collect::<Result<_, _>>()?;
        Ok((property.strings.clone(), code_maps))
    }

    fn touch_property(&self, key: PropertyKey) -> Arc<Mutex<PropertyDictionary>> {
        let Dictionaries { entries, use_count, .. } = &mut *self.properties.lock();
        let entry = entries.entry((self.dataset_id, key)).or_default();
        *use_count += 1;
        entry.last_use = *use_count;
        entry.property.clone()
    }

    /// Measures the properties of this handle's dataset, and returns the bytes of all datasets. If those exceed
    /// `max_byte_count`, it calls [`Self::trim_all`].
    pub fn trim(&self, max_byte_count: usize) -> usize {
        let keys = (self.dataset_id, PropertyKey::Stored(0))..;
        let list_own = |entries: &Entries| {
            Vec::from_iter(entries.range(keys).take_while(|(key, _)| key.0 == self.dataset_id).map(copy_entry))
        };
        let entries = list_own(&self.properties.lock().entries);
        match self.retain_entries(entries, usize::MAX) {
            byte_count if byte_count <= max_byte_count => byte_count,
            _ => self.trim_all(max_byte_count),
        }
    }

    /// Drops properties of any dataset until the others take at most `max_byte_count` bytes, and returns what they take.
    /// The most recently used ones that fit are kept.
    pub fn trim_all(&self, max_byte_count: usize) -> usize {
        let mut entries = Vec::from_iter(self.properties.lock().entries.iter().map(copy_entry));
        entries.sort_unstable_by_key(|(_, entry)| Reverse(entry.last_use));
        self.retain_entries(entries, max_byte_count)
    }

    /// Keeps the first of `entries` that fit `max_byte_count`, unless none of their runs is alive. Returns the bytes of
    /// the whole cache.
    fn retain_entries(&self, entries: Vec<(EntryKey, Entry)>, max_byte_count: usize) -> usize {
        let mut kept_bytes = 0;
        for (key, Entry { property, .. }) in entries {
            // A scan that is about to translate its runs has a third reference.
            let is_used = Arc::strong_count(&property) > 2 || property.lock().has_live_run();
            let byte_count = property.lock().memory_bytes();
            let Dictionaries { entries, total_bytes, .. } = &mut *self.properties.lock();
            let Some(entry) = entries.get_mut(&key) else { continue };
            *total_bytes -= std::mem::replace(&mut entry.byte_count, byte_count);
            if is_used && kept_bytes + byte_count <= max_byte_count {
                (kept_bytes, *total_bytes) = (kept_bytes + byte_count, *total_bytes + byte_count);
            } else {
                entries.remove(&key);
            }
        }
        self.properties.lock().total_bytes
    }
}

fn copy_entry((key, entry): (&EntryKey, &Entry)) -> (EntryKey, Entry) {
    (key.clone(), entry.clone())
}

impl PropertyDictionary {
    fn count_codes(&self) -> usize {
        self.code_maps.values().map(|(_, code_map)| code_map.code_count()).sum()
    }

    fn memory_bytes(&self) -> usize {
        let map_bytes: usize = self.code_maps.values().map(|(_, code_map)| code_map.memory_bytes()).sum();
        self.strings.read_recursive().memory_bytes() + map_bytes
    }

    fn has_live_run(&self) -> bool {
        self.code_maps.values().any(|(run, _)| run.strong_count() > 0)
    }

    fn collect_garbage(&mut self) {
        self.code_maps.retain(|_, (run, _)| run.strong_count() > 0);
        if self.strings.read_recursive().entries().len() > 2 * self.count_codes() + GARBAGE_ALLOWANCE {
            *self = Self::default();
        }
    }

    fn get_code_map(
        &mut self,
        run: &Arc<Run>,
        property_index: usize,
        max_eager_code_count: usize,
    ) -> Result<Arc<CodeMap>, StorageError> {
        let address = Arc::as_ptr(run).addr();
        if let Some((_, code_map)) = self.code_maps.get(&address) {
            return Ok(code_map.clone());
        }
        let code_map = Arc::new(CodeMap::new(run, property_index, &self.strings, max_eager_code_count)?);
        self.code_maps.insert(address, (Arc::downgrade(run), code_map.clone()));
        Ok(code_map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trimming_drops_the_properties_without_runs_unless_a_scan_holds_them() {
        let cache = DictionaryCache::default();
        let mut properties =
            Vec::from_iter((0..3).map(|id| cache.select_dataset(id).touch_property(PropertyKey::Stored(0))));
        properties.truncate(1);
        let list_datasets = || Vec::from_iter(cache.properties.lock().entries.keys().map(|key| key.0));
        // A scan visits only its own dataset.
        cache.select_dataset(1).trim(usize::MAX);
        assert_eq!(list_datasets(), [0, 2]);
        cache.trim_all(usize::MAX);
        assert_eq!(list_datasets(), [0]);
    }
}
