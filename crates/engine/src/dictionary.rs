//! Gives the strings of a property one dense id across all the runs of a node.
//!
//! Runs have their own dictionaries. Translating each one once, and keeping the translation for as long as the run
//! lives, lets every query test a predicate once per distinct string and index its groups by array position.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use userseq_model::DictionaryBuilder;
use userseq_storage::{Run, StorageError};

/// A dictionary is rebuilt when it has this many more entries than twice those of the live runs.
const GARBAGE_ALLOWANCE: usize = 1 << 16;

/// Append-only strings. Id 0 is null, and id `i` is entry `i - 1`.
pub(crate) type SharedDictionary = Arc<RwLock<DictionaryBuilder>>;

/// Maps the dictionary codes of a run to ids.
pub(crate) type CodeMap = Arc<[u32]>;

#[derive(Default)]
pub(crate) struct DictionaryCache {
    properties: Mutex<HashMap<String, Arc<Mutex<PropertyDictionary>>>>,
}

#[derive(Default)]
struct PropertyDictionary {
    strings: SharedDictionary,
    /// By the address of the run. The weak pointer keeps the address from being reused.
    code_maps: HashMap<usize, (Weak<Run>, CodeMap)>,
}

impl DictionaryCache {
    /// Returns the node's dictionary of the property `name`, and the code map of each of `runs`.
    pub fn translate_runs<'a>(
        &self,
        name: &str,
        property_index: usize,
        runs: impl Iterator<Item = &'a Arc<Run>>,
    ) -> Result<(SharedDictionary, Vec<CodeMap>), StorageError> {
        let property = self.properties.lock().entry(name.to_owned()).or_default().clone();
        let mut property = property.lock();
        property.collect_garbage();
        let code_maps = runs.map(|run| property.translate_run(run, property_index)).collect::<Result<_, _>>()?;
        Ok((property.strings.clone(), code_maps))
    }
}

impl PropertyDictionary {
    fn collect_garbage(&mut self) {
        self.code_maps.retain(|_, (run, _)| run.strong_count() > 0);
        let live_count: usize = self.code_maps.values().map(|(_, code_map)| code_map.len()).sum();
        if self.strings.read().entries().len() > 2 * live_count + GARBAGE_ALLOWANCE {
            *self = Self::default();
        }
    }

    fn translate_run(&mut self, run: &Arc<Run>, property_index: usize) -> Result<CodeMap, StorageError> {
        let address = Arc::as_ptr(run).addr();
        if let Some((_, code_map)) = self.code_maps.get(&address) {
            return Ok(code_map.clone());
        }
        let reader = run.open_transient_reader();
        let dictionary = reader.dictionary(property_index)?;
        let mut strings = self.strings.write();
        let mut ids = vec![0];
        dictionary.visit_texts(0..dictionary.len(), |_, text| ids.push(strings.intern(text)))?;
        let code_map = CodeMap::from(ids);
        self.code_maps.insert(address, (Arc::downgrade(run), code_map.clone()));
        Ok(code_map)
    }
}
