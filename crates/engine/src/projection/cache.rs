//! Decides from the queries that arrive which projections a node has, and keeps them within its memory.
//!
//! A build costs about ten scans of the same rows. So a projection is admitted once that many queries have asked for it,
//! or sooner if they are a large share of all. It displaces only those that save half as much or less.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use userseq_model::query::Field;
use userseq_model::{HashRange, Timestamp};

use super::budget::MIN_SCAN_BUDGET_ROWS;
use super::build::BUILD_BYTES_PER_ROW;
use super::cell::Cell;
use super::columns::IdSpace;
use super::part::Part;
use crate::{MemoryPool, ProjectionState, ScanControl};

/// A request weighs half as much after this many scans.
const HALF_LIFE_SCAN_COUNT: f64 = 4000.0;
const MIN_ADMITTED_SCORE: f64 = 10.0;
/// A projection with a lower score is dropped.
const MIN_KEPT_SCORE: f64 = 1.0;
/// A projection is also admitted after the first number of requests within the second number of scans.
const ADMITTED_BURST: (usize, u64) = (3, 30);
/// Two requests reach it, unless a half-life lies between them. That is enough to add an attribute or a funnel's step.
const MIN_EXTENSION_SCORE: f64 = 1.5;
const DISPLACEMENT_FACTOR: f64 = 2.0;
/// A query with many groups gains about this many times as much from a projection as one that needs no key.
const KEYED_BENEFIT_FACTOR: f64 = 8.0;
const MAX_DEMAND_COUNT: usize = 256;
const MAX_ATTRIBUTE_DEMAND_COUNT: usize = 16;
/// A warm-up covers the time ranges of this many requests, except the outliers.
const REMEMBERED_RANGE_COUNT: usize = 32;
/// At most one in the first number of requests is an outlier: it has over the second number of times the rows per user of
/// all others.
const OUTLIER_LIMITS: (usize, f64) = (8, 2.0);
/// The estimate for a projection that was never built.
const DEFAULT_BYTES_PER_ROW: f64 = 3.5;
const DEFAULT_BYTES_PER_EXACT_ROW: f64 = 20.0;
/// Fewer rows say little about the bytes per row.
const MIN_MEASURED_ROW_COUNT: usize = 1 << 16;
/// Cells are kept while their number is off by less than these factors: too few, and too many.
const CELL_COUNT_TOLERANCES: (usize, usize) = (2, 16);

/// A background build displaces only the parts whose last use was this many scans before that of the new ones.
pub(super) const DISPLACED_AGE: i64 = 128;

/// Takes a dataset and the hash ranges of cells that a scan has read from the runs, because they were not built.
type MissObserver = Box<dyn Fn(u64, Vec<HashRange>) + Send + Sync>;

/// What a projection holds, apart from its attributes.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Subject {
    pub dataset_id: u64,
    /// Sorted.
    pub event_types: Vec<String>,
    pub key: Option<Field>,
    /// For the second step of a funnel, its first step. For a later one, its second.
    pub parent: Option<Box<Subject>>,
}

pub(super) struct Projection {
    pub key_ids: Option<IdSpace>,
    /// Those of new parts, once they are chosen. Older parts still serve the queries that need no others.
    pub attributes: Mutex<Option<Vec<Field>>>,
    /// Those with many values that change too often in the order of the rows. They are not tried again.
    pub refused_attributes: Arc<Mutex<Vec<Field>>>,
    /// By the hash range of a store.
    cells: Mutex<BTreeMap<HashRange, Arc<[Arc<Cell>]>>>,
}

impl Projection {
    pub fn new(key_ids: Option<IdSpace>) -> Self {
        Self { key_ids, attributes: Mutex::default(), refused_attributes: Arc::default(), cells: Mutex::default() }
    }

    /// Returns the cells of the store with `hash_range`, of which there should be `cell_count`, or about as many.
    pub fn get_cells(&self, hash_range: HashRange, cell_count: usize, is_exact: bool) -> Arc<[Arc<Cell>]> {
        let (mut grids, (too_few, too_many)) =
            (self.cells.lock(), if is_exact { (1, 1) } else { CELL_COUNT_TOLERANCES });
        let is_suitable = |cells: &&Arc<[_]>| (cell_count / too_few..=cell_count * too_many).contains(&cells.len());
        grids.get(&hash_range).filter(is_suitable).cloned().unwrap_or_else(|| {
            let cells: Arc<[_]> = hash_range.split(cell_count).map(|range| Arc::new(Cell::new(range))).collect();
            grids.insert(hash_range, cells.clone());
            cells
        })
    }

    pub fn list_cells(&self) -> Vec<Arc<Cell>> {
        self.cells.lock().values().flat_map(|cells| cells.iter().cloned()).collect()
    }
}

/// A count that decays as other requests arrive.
#[derive(Clone, Copy, Default)]
struct Score {
    value: f64,
    time: u64,
}

impl Score {
    fn get_value(self, now: u64) -> f64 {
        self.value * (-(now.saturating_sub(self.time) as f64) / HALF_LIFE_SCAN_COUNT).exp2()
    }

    fn add(&mut self, now: u64, weight: f64) {
        *self = Self { value: self.get_value(now) + weight, time: now };
    }
}

struct Demand {
    subject: Subject,
    score: Score,
    attribute_scores: Vec<(Field, Score)>,
    /// The clock and the extent of the latest requests, the last first.
    requests: VecDeque<(u64, Extent)>,
    bytes_per_row: f64,
    /// What the rows of the largest of those take, and the earliest of their start times. Outliers do not count.
    expected_bytes: usize,
    start_time: Timestamp,
    /// A request with more is an outlier.
    max_rows_per_hash: f64,
    projection: Option<Arc<Projection>>,
}

/// The rows that a request reads.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    pub start_time: Timestamp,
    pub row_count: usize,
    /// The number of user hashes.
    pub hash_count: u128,
}

impl Extent {
    fn get_rows_per_hash(self) -> f64 {
        self.row_count as f64 / self.hash_count as f64
    }
}

/// A request for the rows of a [`Subject`].
pub(super) struct Request<'a> {
    pub subject: &'a Subject,
    pub attributes: &'a [Field],
    pub extent: Extent,
    pub origin: Origin,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Query,
    /// It restores a projection that the cache does not know, and otherwise does not count.
    WarmUp,
}

/// What the cache knows about an admitted request.
pub(super) struct Admission {
    /// It may lack attributes of the request.
    pub projection: Option<Arc<Projection>>,
    /// The attributes that queries of the same events have used, with whether they are worth a new build. The most
    /// requested come first.
    pub attributes: Vec<(Field, bool)>,
    /// The clock at the last recorded request.
    pub request_time: u64,
}

/// The counters of the projections of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProjectionStatistics {
    /// The memory that they take.
    pub byte_count: usize,
    /// The scans that have used one.
    pub scan_count: u64,
    /// Those of them that have followed the chains of a funnel.
    pub chain_scan_count: u64,
    /// The rows that were added to them, evicted ones included.
    pub built_row_count: u64,
    /// The scans that have read the runs for all or some users, because a projection was not built for them.
    pub missed_scan_count: u64,
}

pub(crate) struct ProjectionCache {
    demands: Mutex<Vec<Demand>>,
    memory: MemoryPool,
    pub(super) capacity_bytes: usize,
    /// Overrides the rows of a cell, and admits every request.
    pub(super) forced_cell_rows: Option<usize>,
    /// See [`MIN_SCAN_BUDGET_ROWS`].
    pub(crate) min_scan_budget_rows: AtomicUsize,
    pub(crate) miss_observer: OnceLock<MissObserver>,
    /// Counts the scans of all queries.
    clock: AtomicU64,
    scan_count: AtomicU64,
    chain_scan_count: AtomicU64,
    missed_scan_count: AtomicU64,
    pub(super) built_row_count: AtomicU64,
}

impl ProjectionCache {
    pub fn new(memory: MemoryPool, capacity_bytes: usize, forced_cell_rows: Option<usize>) -> Self {
        let (demands, miss_observer, clock, scan_count, chain_scan_count, missed_scan_count, built_row_count) =
            Default::default();
        let min_scan_budget_rows = forced_cell_rows.map_or(MIN_SCAN_BUDGET_ROWS, |_| usize::MAX).into();
        Self {
            demands,
            memory,
            capacity_bytes,
            forced_cell_rows,
            min_scan_budget_rows,
            miss_observer,
            clock,
            scan_count,
            chain_scan_count,
            missed_scan_count,
            built_row_count,
        }
    }

    pub(super) fn get_max_build_rows(&self) -> usize {
        (self.capacity_bytes / 2 / BUILD_BYTES_PER_ROW).min(u32::MAX as usize / 2)
    }

    /// Must be called for each scan.
    pub fn advance_clock(&self) {
        self.clock.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn get_time(&self) -> u64 {
        self.clock.load(Ordering::Relaxed)
    }

    /// Records `request`. Returns nothing if it should be answered without a projection. A request whose own rows
    /// exceed the capacity is not recorded.
    pub(super) fn admit_request(&self, request: &Request) -> Option<Admission> {
        let (now, mut demands) = (self.get_time(), self.demands.lock());
        let mut demand = take_demand(&mut demands, request.subject, now);
        let weight = match request.origin {
            // A funnel asks for its starts again if its later steps are refused.
            Origin::Query if demand.requests.front().is_some_and(|(time, ..)| *time == now) => None,
            Origin::Query if self.forced_cell_rows.is_none() => Some(1.0),
            Origin::WarmUp if !demand.requests.is_empty() => None,
            _ => Some(MIN_ADMITTED_SCORE),
        };
        if let Some(weight) = weight {
            if demand.estimate_bytes(request.extent) > self.capacity_bytes {
                demands.push(demand);
                return None;
            }
            demand.record_request(request, now, weight);
            demand.choose_extent(self.capacity_bytes);
        }
        // It would replace the cells by as many as its own rows need.
        if (request.origin, self.forced_cell_rows) == (Origin::Query, None) && demand.is_outlier(request.extent) {
            demands.push(demand);
            return None;
        }

        let is_displaceable = |other: &Demand| other.get_benefit(now) * DISPLACEMENT_FACTOR <= demand.get_benefit(now);
        let sum_bytes = |demands: &[Demand]| {
            demands.iter().filter(|other| other.projection.is_some()).map(|other| other.expected_bytes).sum::<usize>()
        };
        let kept_count = demands.partition_point(|other| !is_displaceable(other));
        let is_admitted = (demand.is_worth_build(now) || demand.projection.is_some())
            && sum_bytes(&demands[..kept_count]) + demand.expected_bytes <= self.capacity_bytes;
        let mut end = demands.len();
        while is_admitted && sum_bytes(&demands) + demand.expected_bytes > self.capacity_bytes {
            end -= 1;
            demands[end].projection = None;
        }
        let (projection, request_time) = (demand.projection.clone(), demand.requests[0].0);
        demands.push(demand);

        let mut attributes: Vec<(Field, f64)> = Vec::new();
        let Subject { dataset_id, event_types, .. } = request.subject;
        let has_same_events =
            |other: &&Demand| (&other.subject.dataset_id, &other.subject.event_types) == (dataset_id, event_types);
        for (field, score) in demands.iter().filter(has_same_events).flat_map(|other| &other.attribute_scores) {
            match attributes.iter_mut().find(|(known, _)| known == field) {
                Some((_, sum)) => *sum += score.get_value(now),
                None => attributes.push((field.clone(), score.get_value(now))),
            }
        }
        attributes.sort_by(|left, right| right.1.total_cmp(&left.1));
        let attributes = attributes.into_iter().map(|(field, score)| (field, score >= MIN_EXTENSION_SCORE)).collect();
        is_admitted.then_some(Admission { projection, attributes, request_time })
    }

    /// Records that a query of `subject` has used the attributes `fields`, without asking for a projection.
    pub(super) fn record_attributes<'a>(&self, subject: &Subject, fields: impl Iterator<Item = &'a Field>) {
        let (now, mut demands) = (self.get_time(), self.demands.lock());
        let mut demand = take_demand(&mut demands, subject, now);
        demand.record_attributes(fields, now, 1.0);
        demands.push(demand);
    }

    /// Makes `projection` that of `subject`, unless another scan has replaced `previous` first. Returns whether it did.
    pub(super) fn replace_projection(
        &self,
        subject: &Subject,
        previous: Option<&Arc<Projection>>,
        projection: &Arc<Projection>,
    ) -> bool {
        let mut demands = self.demands.lock();
        let is_unchanged =
            |demand: &&mut Demand| demand.projection.as_ref().map(Arc::as_ptr) == previous.map(Arc::as_ptr);
        let demand = demands.iter_mut().find(|demand| demand.subject == *subject).filter(is_unchanged);
        demand.map(|demand| demand.projection = Some(projection.clone())).is_some()
    }

    /// Records that `row_count` rows of `subject` have taken `byte_count` bytes.
    pub(super) fn record_size(&self, subject: &Subject, row_count: usize, byte_count: usize) {
        if row_count >= MIN_MEASURED_ROW_COUNT
            && let Some(demand) = self.demands.lock().iter_mut().find(|demand| demand.subject == *subject)
        {
            demand.bytes_per_row = byte_count as f64 / row_count as f64;
        }
    }

    pub(super) fn record_scan(&self, has_chains: bool) {
        self.scan_count.fetch_add(1, Ordering::Relaxed);
        self.chain_scan_count.fetch_add(has_chains.into(), Ordering::Relaxed);
    }

    pub(super) fn record_misses(&self, control: &ScanControl, subject: &Subject, cell_ranges: Vec<HashRange>) {
        control.record_projection_state(ProjectionState::Incomplete);
        self.missed_scan_count.fetch_add(1, Ordering::Relaxed);
        self.miss_observer.get().inspect(|observe| observe(subject.dataset_id, cell_ranges));
    }

    /// Drops parts that were last used long before `use_time`, and returns whether the others take at most `max_bytes`.
    pub(super) fn make_room(&self, max_bytes: usize, use_time: i64) -> bool {
        self.trim_before(max_bytes, use_time - DISPLACED_AGE) <= max_bytes
    }

    pub(super) fn evict_excess(&self) {
        self.trim(self.capacity_bytes);
    }

    /// Makes the reservation of `part` cover it, and returns whether there was room.
    pub(super) fn charge_part(&self, part: &Part) -> bool {
        let (byte_count, reserved_bytes) = (part.memory_bytes(), part.memory.lock().byte_count());
        let Ok(growth) = self.memory.reserve(byte_count.saturating_sub(reserved_bytes)) else { return false };
        let mut memory = part.memory.lock();
        memory.merge(growth);
        memory.shrink_to(byte_count);
        true
    }

    fn list_cells(&self) -> Vec<Arc<Cell>> {
        let projections = Vec::from_iter(self.demands.lock().iter().filter_map(|demand| demand.projection.clone()));
        projections.iter().flat_map(|projection| projection.list_cells()).collect()
    }

    /// Drops the projections that queries have stopped using.
    pub fn expire_projections(&self) {
        let (now, mut demands) = (self.get_time(), self.demands.lock());
        let expired_demands = demands.iter_mut().filter(|demand| demand.score.get_value(now) < MIN_KEPT_SCORE);
        let _projections = Vec::from_iter(expired_demands.filter_map(|demand| demand.projection.take()));
        drop(demands);
    }

    /// Drops the parts that no snapshot can use any more.
    pub fn collect_garbage(&self) {
        self.list_cells().iter().for_each(|cell| cell.collect_garbage());
        let projections = Vec::from_iter(self.demands.lock().iter().filter_map(|demand| demand.projection.clone()));
        for projection in projections {
            let is_in_use = |cells: &Arc<[Arc<Cell>]>| {
                cells.iter().any(|cell| Arc::strong_count(cell) > 1 || !cell.parts.lock().is_empty())
            };
            projection.cells.lock().retain(|_, cells| Arc::strong_count(cells) > 1 || is_in_use(cells));
        }
    }

    /// Drops dead parts, and then the least recently used ones until the others take at most `max_bytes`. Returns what
    /// they take.
    fn trim(&self, max_bytes: usize) -> usize {
        self.trim_before(max_bytes, i64::MAX)
    }

    /// Like [`Self::trim`], but keeps the parts that were used from `min_kept_time` on.
    fn trim_before(&self, max_bytes: usize, min_kept_time: i64) -> usize {
        let (cells, mut parts) = (self.list_cells(), Vec::new());
        for cell in &cells {
            cell.collect_garbage();
            parts.extend(
                cell.parts.lock().iter().map(|part| (part.last_use_time.load(Ordering::Relaxed), part.clone(), cell)),
            );
        }
        let mut byte_count: usize = parts.iter().map(|(_, part, _)| part.memory.lock().byte_count()).sum();
        if byte_count > max_bytes {
            // The small parts of a cell are useless without its largest.
            parts.sort_by_key(|(time, part, cell)| (*time, Reverse(cell.hash_range), part.row_count));
            for (time, part, cell) in parts {
                if byte_count > max_bytes && time < min_kept_time {
                    cell.parts.lock().retain(|other| !Arc::ptr_eq(other, &part));
                    byte_count = byte_count.saturating_sub(part.memory.lock().byte_count());
                }
            }
        }
        byte_count
    }

    /// Drops the parts of `dataset_id` in the cells that intersect none of `ranges`.
    pub fn retain_ranges(&self, dataset_id: u64, ranges: &[HashRange]) {
        let projections = self.list_projections().into_iter().filter(|(subject, ..)| subject.dataset_id == dataset_id);
        for cell in projections.flat_map(|(_, projection, _)| projection.list_cells()) {
            if ranges.iter().all(|range| range.intersect(cell.hash_range).is_none()) {
                let _dropped_parts = std::mem::take(&mut *cell.parts.lock());
            }
        }
    }

    /// Drops the least recently used eighth of the parts. Returns whether there was any.
    pub fn evict_parts(&self) -> bool {
        let byte_count = self.trim(usize::MAX);
        self.trim(byte_count / 8 * 7) < byte_count
    }

    pub fn get_statistics(&self) -> ProjectionStatistics {
        ProjectionStatistics {
            byte_count: self.trim(usize::MAX),
            scan_count: self.scan_count.load(Ordering::Relaxed),
            chain_scan_count: self.chain_scan_count.load(Ordering::Relaxed),
            missed_scan_count: self.missed_scan_count.load(Ordering::Relaxed),
            built_row_count: self.built_row_count.load(Ordering::Relaxed),
        }
    }

    /// Returns each projection with its subject and the earliest time that was recently requested.
    pub(super) fn list_projections(&self) -> Vec<(Subject, Arc<Projection>, Timestamp)> {
        let describe = |demand: &Demand| Some((demand.subject.clone(), demand.projection.clone()?, demand.start_time));
        self.demands.lock().iter().filter_map(describe).collect()
    }
}

/// Removes and returns the demand for `subject`, which may be new. Sorts the others by benefit, and leaves room for it.
fn take_demand(demands: &mut Vec<Demand>, subject: &Subject, now: u64) -> Demand {
    let index = demands.iter().position(|demand| demand.subject == *subject);
    let demand = index.map_or_else(|| Demand::new(subject), |index| demands.remove(index));
    demands.sort_by(|left, right| right.get_benefit(now).total_cmp(&left.get_benefit(now)));
    demands.truncate(MAX_DEMAND_COUNT - 1);
    demand
}

impl Demand {
    fn new(subject: &Subject) -> Self {
        let (score, attribute_scores, requests, expected_bytes, start_time, max_rows_per_hash, projection) =
            Default::default();
        let bytes_per_row = if subject.parent.is_some() { DEFAULT_BYTES_PER_EXACT_ROW } else { DEFAULT_BYTES_PER_ROW };
        Self {
            subject: subject.clone(),
            score,
            attribute_scores,
            requests,
            bytes_per_row,
            expected_bytes,
            start_time,
            max_rows_per_hash,
            projection,
        }
    }

    fn get_benefit(&self, now: u64) -> f64 {
        let has_key = self.subject.parent.as_deref().unwrap_or(&self.subject).key.is_some();
        self.score.get_value(now) * if has_key { KEYED_BENEFIT_FACTOR } else { 1.0 }
    }

    fn is_worth_build(&self, now: u64) -> bool {
        let (score, (request_count, scan_count)) = (self.score.get_value(now), ADMITTED_BURST);
        score >= if self.subject.parent.is_some() { MIN_EXTENSION_SCORE } else { MIN_ADMITTED_SCORE }
            || self.requests.get(request_count - 1).is_some_and(|(time, ..)| now.saturating_sub(*time) < scan_count)
    }

    fn record_request(&mut self, request: &Request, now: u64, weight: f64) {
        self.score.add(now, weight);
        self.requests.truncate(REMEMBERED_RANGE_COUNT - 1);
        self.requests.push_front((now, request.extent));
        self.record_attributes(request.attributes.iter(), now, weight);
    }

    fn estimate_bytes(&self, extent: Extent) -> usize {
        (extent.row_count as f64 * self.bytes_per_row) as usize
    }

    fn is_outlier(&self, extent: Extent) -> bool {
        extent.get_rows_per_hash() > self.max_rows_per_hash
    }

    /// Sets what the projection covers from the requests that fit `capacity_bytes`, of which there must be one.
    fn choose_extent(&mut self, capacity_bytes: usize) {
        let extents = self.requests.iter().map(|(_, extent)| *extent);
        let mut extents = Vec::from_iter(extents.filter(|extent| self.estimate_bytes(*extent) <= capacity_bytes));
        extents.sort_by(|left, right| right.get_rows_per_hash().total_cmp(&left.get_rows_per_hash()));
        let (outlier_divisor, outlier_factor) = OUTLIER_LIMITS;
        let usual_extent = extents[extents.len().div_ceil(outlier_divisor).min(extents.len() - 1)];
        self.max_rows_per_hash = outlier_factor * usual_extent.get_rows_per_hash();
        extents.retain(|extent| !self.is_outlier(*extent));
        self.expected_bytes = extents.iter().map(|extent| self.estimate_bytes(*extent)).fold(0, usize::max);
        self.start_time = extents.iter().map(|extent| extent.start_time).fold(Timestamp::MAX, Timestamp::min);
    }

    fn record_attributes<'a>(&mut self, fields: impl Iterator<Item = &'a Field>, now: u64, weight: f64) {
        for field in fields {
            let index = self.attribute_scores.iter().position(|(known, _)| known == field);
            let mut entry =
                index.map_or((field.clone(), Score::default()), |index| self.attribute_scores.remove(index));
            entry.1.add(now, weight);
            self.attribute_scores.truncate(MAX_ATTRIBUTE_DEMAND_COUNT - 1);
            self.attribute_scores.insert(0, entry);
        }
    }
}
