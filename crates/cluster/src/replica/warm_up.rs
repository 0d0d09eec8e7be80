//! Keeps the [columns that queries read](super::used_columns) in the cache: for this node's share, and then for the users that it is ever less
//! likely to scan, while there is room. A takeover or a change of shares thus finds them there. A scan that reads from disk would block a scan
//! thread, and with it every query.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;
use userseq_catalog::DatasetId;
use userseq_engine::BuildPriority;
use userseq_model::{HashRange, coalesce_ranges, intersect_ranges, subtract_ranges};
use userseq_runtime::JobPriority;
use userseq_storage::{ColumnId, StorageError, WarmUpBudget};

use super::Replicas;
use super::state::OpenStore;
use super::used_columns::UsedColumns;
use super::usual_share::UsualShare;
use crate::context::wait_for;
use crate::query::{add_margins, predict_share};

/// After the share, its [margins](add_margins) grow to these fractions of each segment. A node has two thirds of its
/// users outside its share, so each eighth adds about a quarter of a share.
const MARGINS: [f64; 5] = [0.125, 0.25, 0.375, 0.5, 1.0];
const STEP_COUNT: usize = MARGINS.len() + 1;
/// Projections are built for the share and its first margin. Those of other users are freed unless the cache holds the
/// columns of all: they would take the memory of the share's columns, and each merge would build them again.
const PROJECTED_STEP_COUNT: usize = 2;
/// A store counts as part of the share if that has one in this many of its users.
const MIN_SCANNED_DIVISOR: u128 = 4;
/// All users count as warm on a node that stores less than this, which it reads again in a few milliseconds.
const CHEAP_READ_BYTES: u64 = 16 << 20;
/// The time between two passes after a scan has missed the cache, and otherwise.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(10);
/// A dataset gets this many passes after a request. They restore what a merge or a shortage of memory has evicted.
const PASS_COUNT: usize = 24;
/// The warm-up leaves one part in this many of the cache to the columns that scans add.
const FREE_CACHE_DIVISOR: usize = 25;
/// After the cache has had to shrink, it is not filled further for this long. Each peak of a merge would evict that again.
const SHORTAGE_PERIOD: Duration = Duration::from_secs(40);
/// The cache is under pressure for [`SHORTAGE_PERIOD`] once it has evicted one part in this many of its capacity, still in
/// use, between two passes.
const MAX_DISPLACED_DIVISOR: usize = 64;
/// The first pass waits at most this long for the stores to apply the log and to merge the files of their deltas.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);
/// A store with more open layers has yet to repeat the merges that it had made in memory before the restart.
const MAX_MERGED_LAYER_COUNT: usize = 16;

#[derive(Default)]
struct Request {
    share: UsualShare,
    remaining_pass_count: usize,
}

/// The datasets to warm up.
#[derive(Default)]
pub(crate) struct WarmUpRequests {
    requests: Mutex<BTreeMap<DatasetId, Request>>,
    urgent_request: Notify,
    /// Is set once the columns and projections of the queries before the restart are in memory, if there were any.
    pub first_pass_completion: SetOnce<()>,
    /// The users that the latest pass over each dataset has reached.
    warm_ranges: Mutex<BTreeMap<DatasetId, Vec<HashRange>>>,
}

impl WarmUpRequests {
    /// Notes that this node has scanned its share, `ranges`, of a dataset. Every few seconds it returns the
    /// [warm ranges](Self::get_warm_ranges).
    pub fn record_scan(
        &self,
        dataset_id: DatasetId,
        ranges: &[HashRange],
        has_missed_cache: bool,
    ) -> Option<Vec<HashRange>> {
        let mut requests = self.requests.lock();
        let request = requests.entry(dataset_id).or_default();
        if has_missed_cache || request.share.is_empty() {
            self.urgent_request.notify_one();
        }
        request.remaining_pass_count = PASS_COUNT;
        request.share.add_share(ranges).then(|| self.get_warm_ranges(dataset_id))
    }

    /// Returns whether this node's usual share of a dataset has much of `range`, or `None` if it has scanned none lately.
    pub fn is_in_share(&self, dataset_id: DatasetId, range: HashRange) -> Option<bool> {
        let width: u128 =
            intersect_ranges(&[range], &self.get_share(dataset_id)?).iter().map(|part| part.width()).sum();
        Some(width * MIN_SCANNED_DIVISOR >= range.width())
    }

    /// Returns this node's usual share of a dataset, if it has scanned one lately.
    pub fn get_share(&self, dataset_id: DatasetId) -> Option<Vec<HashRange>> {
        self.requests.lock().get(&dataset_id)?.share.list_ranges()
    }

    pub fn add_dataset(&self, dataset_id: DatasetId) {
        self.requests.lock().entry(dataset_id).or_default().remaining_pass_count = PASS_COUNT;
    }

    /// Returns the users who are cached as well as the share is, as far as this node stores them. The ranges may overlap.
    pub fn get_warm_ranges(&self, dataset_id: DatasetId) -> Vec<HashRange> {
        self.warm_ranges.lock().get(&dataset_id).cloned().unwrap_or_default()
    }

    /// Returns the datasets that need a pass, and counts it.
    fn begin_pass(&self) -> Vec<(DatasetId, Option<Vec<HashRange>>)> {
        let mut requests = self.requests.lock();
        requests.retain(|_, request| request.remaining_pass_count > 0);
        requests.values_mut().for_each(|request| request.remaining_pass_count -= 1);
        requests.iter().map(|(dataset_id, request)| (*dataset_id, request.share.list_ranges())).collect()
    }
}

/// The stores of one dataset.
struct Target {
    dataset_id: DatasetId,
    stores: Vec<Arc<OpenStore>>,
    /// The share, and then the share with each of its margins. Those include the predicted share, to which the share
    /// returns after a slow period or a fault.
    step_ranges: Vec<Vec<HashRange>>,
    is_share_predicted: bool,
}

impl Target {
    /// Returns the users of the first `step_count` steps.
    fn list_ranges(&self, step_count: usize) -> Vec<HashRange> {
        step_count.checked_sub(1).map_or(Vec::new(), |index| self.step_ranges[index].clone())
    }

    /// Returns the disjoint ranges that the step `step_index` adds.
    fn list_added_ranges(&self, step_index: usize) -> Vec<HashRange> {
        subtract_ranges(&self.step_ranges[step_index], &self.list_ranges(step_index))
    }

    /// Returns the users whose projections stay in memory while the cache holds the columns of `step_count` steps, or
    /// `None` for all.
    fn list_projected_ranges(&self, step_count: usize) -> Option<Vec<HashRange>> {
        (step_count < STEP_COUNT && !self.is_share_predicted)
            .then(|| self.list_ranges(step_count.clamp(1, PROJECTED_STEP_COUNT)))
    }

    fn list_columns(&self, used_columns: &UsedColumns) -> BTreeSet<ColumnId> {
        let columns = used_columns.list_columns(self.dataset_id);
        // Until the first query, the load has chosen the columns.
        if columns.is_empty() {
            self.stores.iter().flat_map(|store| store.list_cached_columns()).collect()
        } else {
            columns
        }
    }
}

pub(super) async fn warm_up_datasets(replicas: Arc<Replicas>) {
    let (environment, cache) = (replicas.context.environment(), &replicas.context.settings().store.column_cache);
    let context = replicas.context.clone();
    let mut used_columns = environment.run_blocking(move || UsedColumns::read(&context)).await;
    let dataset_ids = used_columns.list_datasets();
    if dataset_ids.is_empty() {
        _ = replicas.warm_up_requests.first_pass_completion.set(());
    }
    wait_for(&replicas.changes, || replicas.is_started().then_some(())).await;
    if !dataset_ids.is_empty() {
        _ = tokio::time::timeout(RECOVERY_TIMEOUT, wait_until_recovered(&replicas)).await;
    }
    dataset_ids.into_iter().for_each(|dataset_id| replicas.warm_up_requests.add_dataset(dataset_id));
    let (mut shortages, mut full_pass_time) = (Vec::new(), None::<Instant>);
    let (mut displaced_bytes, mut pressure_time) = (0, None::<Instant>);
    for pass_number in 1.. {
        let statistics = cache.get_statistics();
        if statistics.displaced_bytes - displaced_bytes > (statistics.capacity_bytes / MAX_DISPLACED_DIVISOR) as u64 {
            pressure_time = Some(Instant::now());
        }
        displaced_bytes = statistics.displaced_bytes;
        let has_pressure = pressure_time.is_some_and(|time| time.elapsed() < SHORTAGE_PERIOD);
        shortages.retain(|(time, _): &(Instant, usize)| time.elapsed() < SHORTAGE_PERIOD);
        shortages.push((Instant::now(), cache.take_shrunken_capacity()));
        let capacity_bytes =
            shortages.iter().map(|(_, byte_count)| *byte_count).fold(statistics.capacity_bytes, usize::min);
        let (owner, targets) = (replicas.clone(), list_targets(&replicas));
        if !targets.is_empty() {
            let full_pass_interval = MAX_PASS_INTERVAL.div_f64(environment.get_transfer_share());
            let is_full = full_pass_time.is_none_or(|time| time.elapsed() >= full_pass_interval);
            full_pass_time = if is_full { Some(Instant::now()) } else { full_pass_time };
            let max_cache_bytes = capacity_bytes - capacity_bytes / FREE_CACHE_DIVISOR;
            let run_pass = move || {
                for Target { dataset_id, stores, .. } in &targets {
                    let list_columns = |time| stores.iter().flat_map(|store| store.list_used_columns(time)).collect();
                    used_columns.count_uses(&owner.context, *dataset_id, list_columns);
                }
                used_columns.store(&owner.context);
                let pass = Pass { number: pass_number, is_full, has_pressure, max_cache_bytes };
                // A scan or the scrub that meets the same damage has it repaired.
                if let Err(error) = pass.run(&owner, &targets, &used_columns) {
                    tracing::warn!(%error, "a warm-up could not read a replica");
                }
                used_columns
            };
            used_columns = environment.run_blocking_at(JobPriority::Low, run_pass).await;
        }
        _ = replicas.warm_up_requests.first_pass_completion.set(());
        tokio::time::sleep(MIN_PASS_INTERVAL).await;
        let urgent_request = replicas.warm_up_requests.urgent_request.notified();
        let _ = tokio::time::timeout(MAX_PASS_INTERVAL - MIN_PASS_INTERVAL, urgent_request).await;
    }
}

/// Waits until the stores have about the runs that scans are going to read.
async fn wait_until_recovered(replicas: &Replicas) {
    let sequence = replicas.context.catalog.get_state().published.sequence;
    let is_recovered = |store: Arc<OpenStore>| {
        let statistics = store.statistics();
        store.applied_sequence() >= sequence
            && statistics.layer_count - statistics.sealed_layer_count <= MAX_MERGED_LAYER_COUNT
    };
    while !replicas.get_table().replicas.values().filter_map(|replica| replica.get_store()).all(is_recovered) {
        replicas.context.sleep_before_retry().await;
    }
}

fn list_targets(replicas: &Replicas) -> Vec<Target> {
    let (table, mut predicted_share) = (replicas.get_table(), None);
    let (state, node_id) = (replicas.context.catalog.get_state(), replicas.context.node_id());
    let predict_share = || predict_share(&state, node_id);
    let create_target = |(dataset_id, share): (DatasetId, Option<Vec<HashRange>>)| {
        let is_share_predicted = share.is_none();
        let predicted_share = predicted_share.get_or_insert_with(predict_share);
        let share = share.unwrap_or_else(|| predicted_share.clone());
        let margins = MARGINS.map(|fraction| {
            let ranges = add_margins(&state.placement, node_id, &share, fraction);
            coalesce_ranges([subtract_ranges(predicted_share, &ranges), ranges].concat())
        });
        Target {
            dataset_id,
            stores: table
                .iter_replicas(dataset_id, HashRange::FULL)
                .filter_map(|replica| replica.get_store())
                .collect(),
            step_ranges: std::iter::once(share).chain(margins).collect(),
            is_share_predicted,
        }
    };
    replicas.warm_up_requests.begin_pass().into_iter().map(create_target).collect()
}

struct Pass {
    number: usize,
    /// Whether it goes beyond the shares. Such passes get rarer as the scans leave less of the cores, because they follow
    /// every move of a share and every new run.
    is_full: bool,
    /// Whether scans have lately evicted columns that they use. Only the shares then have projections.
    has_pressure: bool,
    max_cache_bytes: usize,
}

impl Pass {
    /// Blocks.
    fn run(&self, replicas: &Replicas, targets: &[Target], used_columns: &UsedColumns) -> Result<(), StorageError> {
        let Replicas { context, projection_builder, warm_up_requests, .. } = replicas;
        let build_projections = |step_index, priority| {
            for target in targets {
                let ranges = target.list_added_ranges(step_index);
                projection_builder.build_projections(context, (target.dataset_id, &target.stores), &ranges, priority);
            }
        };
        let retain_projections = |step_count| {
            for target in targets {
                if let Some(ranges) = target.list_projected_ranges(step_count) {
                    projection_builder.retain_projections(target.dataset_id, &ranges);
                }
            }
        };
        if self.has_pressure {
            retain_projections(0);
        }
        build_projections(0, BuildPriority::Needed);
        projection_builder.store_definitions(context);
        let step_count = self.cache_columns(targets, used_columns)?;
        if !self.has_pressure && (self.is_full || step_count == 0) {
            retain_projections(step_count);
        }
        if self.is_full || step_count == 0 {
            let stores = targets.iter().flat_map(|target| &target.stores);
            let stored_bytes: u64 = stores.map(|store| store.statistics().visible_bytes).sum();
            let step_count = if stored_bytes < CHEAP_READ_BYTES { STEP_COUNT } else { step_count };
            let ranges = targets.iter().map(|target| (target.dataset_id, target.list_ranges(step_count)));
            warm_up_requests.warm_ranges.lock().extend(ranges);
        }
        if self.is_full {
            tracing::debug!(step_count, self.max_cache_bytes, "warmed up the cache");
            (1..step_count.min(PROJECTED_STEP_COUNT))
                .filter(|_| !self.has_pressure)
                .for_each(|index| build_projections(index, BuildPriority::Speculative(index)));
        }
        Ok(())
    }

    /// Caches the shares of all `targets`, and then their margins, while they fit. Nearer users displace more distant
    /// ones, and those of earlier passes. Returns the number of steps that it has completed.
    fn cache_columns(&self, targets: &[Target], used_columns: &UsedColumns) -> Result<usize, StorageError> {
        let columns = Vec::from_iter(targets.iter().map(|target| target.list_columns(used_columns)));
        let step_count = if self.is_full { STEP_COUNT } else { 1 };
        for step_index in 0..step_count {
            let priority = (self.number * STEP_COUNT - step_index) as u64;
            let budget = WarmUpBudget { priority, max_cache_bytes: self.max_cache_bytes };
            for (target, columns) in targets.iter().zip(&columns) {
                let ranges = target.list_added_ranges(step_index);
                for store in &target.stores {
                    if !store.warm_up_ranges(&ranges, columns, budget)? {
                        return Ok(step_index);
                    }
                }
            }
        }
        Ok(step_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn projections_beyond_the_share_are_kept_only_as_far_as_its_columns_fit() {
        let get_range = |step_index: u64| HashRange::new(1000 - 100 * step_index, 1400);
        let mut target = Target {
            dataset_id: DatasetId(1),
            stores: Vec::new(),
            step_ranges: (0..STEP_COUNT as u64).map(|step_index| vec![get_range(step_index)]).collect(),
            is_share_predicted: false,
        };
        let list_ranges = |step_count| target.list_projected_ranges(step_count);
        assert_eq!(list_ranges(0), Some(vec![get_range(0)]));
        assert_eq!(list_ranges(1), Some(vec![get_range(0)]));
        assert_eq!(list_ranges(STEP_COUNT - 1), Some(vec![get_range(1)]));
        assert_eq!(list_ranges(STEP_COUNT), None);
        target.is_share_predicted = true;
        assert_eq!(target.list_projected_ranges(0), None, "undivided scans may read any stored user");
    }
}
