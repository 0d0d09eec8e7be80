//! Has the engine build its projections before queries need them: for the runs of a merge or a load before these serve,
//! after rows were hidden, and after a restart, for which their definitions are stored.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use userseq_catalog::DatasetId;
use userseq_engine::{BuildPriority, Engine, ProjectionDefinition};
use userseq_model::HashRange;
use userseq_runtime::frame;
use userseq_storage::Snapshot;

use super::state::OpenStore;
use crate::context::Context;

const PATH: &str = "used-projections";

#[derive(Default)]
pub(crate) struct ProjectionBuilder {
    engine: OnceLock<Arc<Engine>>,
    /// The content of the file, once it is read.
    stored_definitions: Mutex<Option<Vec<ProjectionDefinition>>>,
    /// The datasets whose stored definitions the engine has been given.
    restored_datasets: Mutex<Vec<u64>>,
}

impl ProjectionBuilder {
    /// Makes `engine` the one whose projections are built, and tells it of the new runs of all stores.
    pub fn set_engine(&self, context: &Context, engine: &Arc<Engine>) {
        let weak_engine = Arc::downgrade(self.engine.get_or_init(|| engine.clone()));
        context.settings().store.run_observer.set_callback(move |current, next| {
            if let Some(Err(error)) = weak_engine.upgrade().map(|engine| engine.prepare_projections(current, next)) {
                tracing::debug!(%error, "the projections of new runs were not built");
            }
        });
    }

    /// Builds the projections of a dataset for the users in the disjoint `ranges`. Blocks.
    pub(super) fn build_projections(
        &self,
        context: &Context,
        (dataset_id, stores): (DatasetId, &[Arc<OpenStore>]),
        ranges: &[HashRange],
        priority: BuildPriority,
    ) {
        let Some(engine) = self.engine.get().filter(|_| !stores.is_empty()) else { return };
        let mut definitions = engine.list_projections();
        if !self.restored_datasets.lock().contains(&dataset_id.0) {
            self.restored_datasets.lock().push(dataset_id.0);
            definitions.extend(self.read_definitions(context));
        }
        definitions.retain(|definition| definition.dataset_id == dataset_id.0);
        if definitions.is_empty() {
            return;
        }
        let list_inputs = |snapshot: Snapshot| {
            let ranges = ranges.iter().filter_map(|range| range.intersect(snapshot.hash_range()));
            Vec::from_iter(ranges.map(|range| (snapshot.clone(), range)))
        };
        let inputs = Vec::from_iter(stores.iter().flat_map(|store| list_inputs(store.preview_snapshot())));
        if let Err(error) =
            definitions.iter().try_for_each(|definition| engine.build_projection(definition, &inputs, priority))
        {
            tracing::debug!(%dataset_id, %error, "a projection was not built");
        }
    }

    fn read_definitions(&self, context: &Context) -> Vec<ProjectionDefinition> {
        let read_file = || frame::decode(&context.disk.read(PATH).ok()?).ok();
        self.stored_definitions.lock().get_or_insert_with(|| read_file().unwrap_or_default()).clone()
    }

    /// Stores the definitions of the engine's projections, if they have changed. Blocks.
    pub(super) fn store_definitions(&self, context: &Context) {
        let Some(engine) = self.engine.get() else { return };
        let (stored_definitions, state) = (self.read_definitions(context), context.catalog.get_state());
        let is_pending =
            |definition: &&ProjectionDefinition| !self.restored_datasets.lock().contains(&definition.dataset_id);
        let mut definitions = engine.list_projections();
        definitions.extend(stored_definitions.iter().filter(is_pending).cloned());
        definitions.retain(|definition| state.get_dataset_by_id(DatasetId(definition.dataset_id)).is_ok());
        if definitions != stored_definitions {
            match context.disk.write_atomic(PATH, &frame::encode(&definitions)) {
                Ok(()) => *self.stored_definitions.lock() = Some(definitions),
                Err(error) => tracing::warn!("{PATH} was not written: {error}"),
            }
        }
    }
}
