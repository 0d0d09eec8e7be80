//! Has the engine build its projections in the background: for the runs of a merge or a load before these serve, after rows
//! were hidden, for the users that scans keep reading from the runs, and after a restart, for which their definitions
//! are stored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use userseq_catalog::DatasetId;
use userseq_engine::{BuildPriority, Engine, ProjectionDefinition, ProjectionStatistics};
use userseq_model::{HashRange, intersect_ranges, subtract_ranges};
use userseq_runtime::{JobPriority, frame};
use userseq_storage::{RunView, Snapshot};

use super::Replicas;
use super::state::{OpenStore, ReplicaKey};
use crate::context::Context;

const PATH: &str = "used-projections";
/// A cell is built once this many scans have missed it within the period. One takeover is not worth a build.
const MIN_MISS_COUNT: usize = 2;
const MISS_PERIOD: Duration = Duration::from_secs(30);
/// Bounds the work for misses while the cache has no room.
const MIN_BUILD_INTERVAL: Duration = Duration::from_millis(250);
/// Scans build the parts of new runs with a smaller share of a store's events. Those are mostly the runs of a flush,
/// whose CPU time would delay the live feed.
const MIN_PREPARED_EVENTS_DIVISOR: usize = 256;

#[derive(Default)]
struct BuildRequests {
    /// By the dataset and the hash range of a cell.
    miss_counts: Mutex<BTreeMap<(DatasetId, HashRange), usize>>,
    /// The stores that have new masks.
    changed_stores: Mutex<BTreeSet<ReplicaKey>>,
    change: Notify,
}

#[derive(Default)]
pub(crate) struct ProjectionBuilder {
    engine: OnceLock<Arc<Engine>>,
    requests: Arc<BuildRequests>,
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
            if !has_large_new_runs(current, next) {
                return;
            }
            if let Some(Err(error)) = weak_engine.upgrade().map(|engine| engine.prepare_projections(current, next)) {
                tracing::debug!(%error, "the projections of new runs were not built");
            }
        });
        let requests = self.requests.clone();
        engine.observe_projection_misses(move |dataset_id, ranges| {
            let mut miss_counts = requests.miss_counts.lock();
            ranges.into_iter().for_each(|range| *miss_counts.entry((DatasetId(dataset_id), range)).or_default() += 1);
            requests.change.notify_one();
        });
    }

    pub fn get_statistics(&self) -> ProjectionStatistics {
        self.engine.get().map(|engine| engine.get_projection_statistics()).unwrap_or_default()
    }

    /// Has the projections of a store follow its new masks, before the snapshot that has them is published.
    pub(super) fn request_update(&self, key: ReplicaKey) {
        if self.engine.get().is_some_and(|engine| !engine.list_projections().is_empty()) {
            self.requests.changed_stores.lock().insert(key);
            self.requests.change.notify_one();
        }
    }

    /// Serves the requests that are due. Blocks.
    fn serve_requests(&self, replicas: &Replicas) {
        let (Some(engine), table) = (self.engine.get(), replicas.get_table()) else { return };
        let list_stores = |dataset_id, range| {
            Vec::from_iter(table.iter_replicas(dataset_id, range).filter_map(|replica| replica.get_store()))
        };
        let keys = std::mem::take(&mut *self.requests.changed_stores.lock());
        for store in keys.iter().flat_map(|key| list_stores(key.dataset_id, key.range)) {
            let snapshot = store.preview_snapshot();
            if let Err(error) = engine.prepare_projections(&snapshot, &snapshot) {
                tracing::debug!(%error, "the projections of a store were not updated");
            }
        }
        let mut missed_ranges = BTreeMap::<DatasetId, Vec<HashRange>>::new();
        for ((dataset_id, range), _) in
            self.requests.miss_counts.lock().extract_if(.., |_, count| *count >= MIN_MISS_COUNT)
        {
            missed_ranges.entry(dataset_id).or_default().push(range);
        }
        for (dataset_id, ranges) in missed_ranges {
            // The cells of different projections may overlap.
            let ranges = subtract_ranges(&[HashRange::FULL], &subtract_ranges(&[HashRange::FULL], &ranges));
            // Takeovers and hedges would otherwise replace the projections of the share.
            let share = replicas.warm_up_requests.get_share(dataset_id);
            let ranges = share.map_or(ranges.clone(), |share| intersect_ranges(&ranges, &share));
            let stores = list_stores(dataset_id, HashRange::FULL);
            self.build_projections(&replicas.context, (dataset_id, &stores), &ranges, BuildPriority::Needed);
        }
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
        if let Err(error) = definitions
            .iter()
            .try_for_each(|definition| engine.build_projection(definition, &inputs, priority).map(drop))
        {
            tracing::debug!(%dataset_id, %error, "a projection was not built");
        }
    }

    /// Frees the projections of a dataset for the users outside `ranges`.
    pub(super) fn retain_projections(&self, dataset_id: DatasetId, ranges: &[HashRange]) {
        self.engine.get().inspect(|engine| engine.retain_projections(dataset_id.0, ranges));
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

fn has_large_new_runs(current: &Snapshot, next: &Snapshot) -> bool {
    let current_runs = BTreeSet::from_iter(current.runs().iter().map(|view| Arc::as_ptr(view.run())));
    let is_new = |view: &&RunView| !current_runs.contains(&Arc::as_ptr(view.run()));
    let new_count: usize = next.runs().iter().filter(is_new).map(|view| view.run().event_count()).sum();
    let open_runs = next.runs().iter().filter(|view| !view.is_sealed());
    new_count * MIN_PREPARED_EVENTS_DIVISOR >= open_runs.map(|view| view.run().event_count()).sum()
}

/// These builds are not in the background budget. Until they end, each query costs several times as much, which would
/// shrink that budget further.
pub(super) async fn build_missed_cells(replicas: Arc<Replicas>) {
    let (requests, mut period_start) = (&replicas.projection_builder.requests, Instant::now());
    loop {
        requests.change.notified().await;
        let owner = replicas.clone();
        let serve_requests = move || owner.projection_builder.serve_requests(&owner);
        replicas.context.environment().run_blocking_at(JobPriority::Unbudgeted, serve_requests).await;
        if period_start.elapsed() >= MISS_PERIOD {
            requests.miss_counts.lock().clear();
            period_start = Instant::now();
        }
        tokio::time::sleep(MIN_BUILD_INTERVAL).await;
    }
}
