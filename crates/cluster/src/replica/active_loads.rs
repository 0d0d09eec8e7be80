//! The loads that a store may have yet to apply, by dataset.
//!
//! The catalog keeps each load for a day, and a node may have 16,000 stores. So no work per store may visit all loads.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_catalog::{CatalogState, DatasetId, Load};

#[derive(Default)]
pub(super) struct ActiveLoads(Mutex<Option<Index>>);

struct Index {
    /// Has only the two fields from which the index was built.
    state: CatalogState,
    loads: BTreeMap<DatasetId, Vec<Arc<Load>>>,
}

impl ActiveLoads {
    /// Returns the loads of a dataset that are uncommitted or above the log floor.
    pub fn list_loads(&self, state: &CatalogState, dataset_id: DatasetId) -> Vec<Arc<Load>> {
        let mut index = self.0.lock();
        index.take_if(|index| !index.state.loads.ptr_eq(&state.loads) || index.state.log_floor != state.log_floor);
        let index = index.get_or_insert_with(|| {
            let mut loads = BTreeMap::<_, Vec<_>>::new();
            for load in state.loads.values().filter(|load| !state.is_load_garbage(load.id)) {
                loads.entry(load.dataset_id).or_default().push(load.clone());
            }
            let mut key = CatalogState::default();
            (key.loads, key.log_floor) = (state.loads.clone(), state.log_floor);
            Index { state: key, loads }
        });
        index.loads.get(&dataset_id).cloned().unwrap_or_default()
    }
}
