//! The parts of a projection in one hash range, a *cell*.
//!
//! A part is valid for a snapshot that has all of its runs with the same hidden rows. So a new delta run adds a small
//! part, and leaves the others as they are.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use userseq_model::{HashRange, MICROS_PER_DAY, Timestamp};
use userseq_storage::{Run, RunView, Snapshot, StorageError, WeakRunView};

use super::build::build_part;
use super::cache::ProjectionCache;
use super::links::{Link, list_links};
use super::overlap::Overlap;
use super::part::{Part, Relations};
use super::rows::RowSource;

/// A query reads all rows of a part, so runs that span more time than this do not share one.
const MAX_MERGED_SPAN: i64 = 46 * MICROS_PER_DAY;
/// A run with a smaller share of the largest run's rows is likely to be replaced soon.
const MIN_MERGED_ROWS_DIVISOR: usize = 64;
/// So is one that shares more than this fraction of its time with a larger run: it is a delta, not a time window.
const MAX_SHARED_TIME_DIVISOR: i64 = 8;

/// Overlaps grow with the square of the parts. So more small runs than this, as a restart finds them, share one part.
const MAX_SMALL_PART_COUNT: usize = 8;

pub(super) struct Cell {
    pub hash_range: HashRange,
    /// Held during a build, so that concurrent queries wait for it.
    build_lock: Mutex<()>,
    pub parts: Mutex<Vec<Arc<Part>>>,
}

/// A part with the index in [`RowSource::views`] of each of its runs.
pub(super) struct BoundPart {
    pub part: Arc<Part>,
    pub run_indexes: Vec<usize>,
}

/// Parts that together have each visible row of a cell in some time range exactly once.
pub(super) struct CellParts {
    /// The largest first.
    pub parts: Vec<BoundPart>,
    /// For each part: its overlap with each earlier one.
    pub overlaps: Vec<Vec<Arc<Overlap>>>,
}

impl Cell {
    pub fn new(hash_range: HashRange) -> Self {
        Self { hash_range, build_lock: Mutex::default(), parts: Mutex::default() }
    }

    /// Returns the parts for the rows in `times` of the runs `run_indexes` of `source`, and builds the missing ones.
    /// Callers that set `is_exclusive` wait for each other, so as to build them once.
    pub fn get_parts(
        &self,
        (source, run_indexes): (&RowSource, Range<usize>),
        times: &Range<Timestamp>,
        cache: &ProjectionCache,
        is_exclusive: bool,
    ) -> Result<CellParts, StorageError> {
        let _guard = is_exclusive.then(|| self.build_lock.lock());
        let mut free_indexes = Vec::from_iter(
            run_indexes.filter(|index| source.views[*index].hash_range().intersect(self.hash_range).is_some()),
        );
        let mut cached_parts = self.parts.lock().clone();
        cached_parts.sort_by_key(|part| Reverse(part.row_count));
        let mut parts = Vec::new();
        for part in cached_parts {
            let find_run = |view| free_indexes.iter().copied().find(|index| source.views[*index].is_referred_by(view));
            if let Some(run_indexes) = part.views.iter().map(find_run).collect::<Option<Vec<usize>>>() {
                free_indexes.retain(|index| !run_indexes.contains(index));
                parts.push(BoundPart { part, run_indexes });
            }
        }
        free_indexes.retain(|index| overlaps_times(source.views[*index].run(), times));
        for run_indexes in group_runs(&source.views, free_indexes, self.hash_range) {
            let part = Arc::new(build_part(source, &run_indexes, self.hash_range)?);
            part.last_use_time.store(cache.get_time(), Ordering::Relaxed);
            cache.built_row_count.fetch_add(part.row_count as u64, Ordering::Relaxed);
            if cache.charge_part(&part) {
                self.parts.lock().push(part.clone());
            }
            parts.push(BoundPart { part, run_indexes });
        }
        parts.retain(|BoundPart { part, .. }| part.times.start < times.end && times.start < part.times.end);
        parts.iter().for_each(|bound| bound.part.last_use_time.store(cache.get_time(), Ordering::Relaxed));
        parts.retain(|bound| bound.part.row_count > 0);
        parts.sort_by_key(|bound| (Reverse(bound.part.row_count), bound.run_indexes[0]));
        let list_overlaps = |index: usize| {
            let (own, others) = (&parts[index], parts[..index].iter().filter(|_| source.has_overlaps));
            let get_overlap = |other: &BoundPart| {
                get_relation((&own.part, &own.part.overlaps), &other.part, cache, || Overlap::new(source, own, other))
            };
            others.map(get_overlap).collect()
        };
        Ok(CellParts { overlaps: (0..parts.len()).map(list_overlaps).collect::<Result<_, _>>()?, parts })
    }

    /// Returns whether some part has a run of `snapshot`.
    pub fn has_run_of(&self, snapshot: &Snapshot) -> bool {
        let has_run = |view: &WeakRunView| snapshot.runs().iter().any(|other| view.has_run(other.run()));
        self.parts.lock().iter().flat_map(|part| &part.views).any(has_run)
    }

    /// Drops the parts that no snapshot can use any more.
    pub fn collect_garbage(&self) {
        let mut parts = self.parts.lock();
        let _dead_parts = Vec::from_iter(parts.extract_if(.., |part| !part.views.iter().all(|view| view.is_alive())));
        drop(parts);
    }
}

pub(super) fn overlaps_times(run: &Run, times: &Range<Timestamp>) -> bool {
    run.time_range().0 < times.end && run.time_range().1 >= times.start
}

/// Returns the links from `second`, a part of the second step of a funnel, to `other`.
pub(super) fn get_links(
    second: (&RowSource, &BoundPart),
    other: (&RowSource, &BoundPart),
    cache: &ProjectionCache,
) -> Result<Arc<Vec<Link>>, StorageError> {
    get_relation((&second.1.part, &second.1.part.links), &other.1.part, cache, || list_links(second, other))
}

/// Returns the value that the `relations` of `part` have for `other`, and adds it if it is missing.
fn get_relation<T>(
    (part, relations): (&Part, &Relations<T>),
    other: &Arc<Part>,
    cache: &ProjectionCache,
    compute: impl FnOnce() -> Result<T, StorageError>,
) -> Result<Arc<T>, StorageError> {
    let is_other = |known: &Weak<Part>| known.as_ptr() == Arc::as_ptr(other);
    if let Some((_, value)) = relations.lock().iter().find(|(known, _)| is_other(known)) {
        return Ok(value.clone());
    }
    let value = Arc::new(compute()?);
    relations.lock().retain(|(known, _)| known.strong_count() > 0 && !is_other(known));
    relations.lock().push((Arc::downgrade(other), value.clone()));
    if !cache.charge_part(part) {
        relations.lock().retain(|(known, _)| !is_other(known));
    }
    Ok(value)
}

/// Divides the runs `indexes` of `views` into those of one part each. A part of several runs is faster to query, but is
/// lost with any of them.
fn group_runs(views: &[RunView], mut indexes: Vec<usize>, cell: HashRange) -> Vec<Vec<usize>> {
    let get_density = |index: usize| {
        let blocks = views[index].run().blocks();
        let hash_range = HashRange::new(blocks[0].first_hash, blocks[blocks.len() - 1].last_hash);
        views[index].run().event_count() as f64 / hash_range.width().max(cell.width()) as f64
    };
    indexes.sort_by(|left, right| get_density(*right).total_cmp(&get_density(*left)));
    let can_join = |index: usize, group: &[usize]| {
        let (first, last) = views[index].run().time_range();
        let is_compatible = |other: &usize| {
            let (other_first, other_last) = views[*other].run().time_range();
            let shared_time = last.min(other_last) - first.max(other_first);
            !views[*other].run().is_in_memory()
                && last.max(other_last) - first.min(other_first) <= MAX_MERGED_SPAN
                && (shared_time * MAX_SHARED_TIME_DIVISOR <= last - first
                    || views[index].hash_range().intersect(views[*other].hash_range()).is_none())
        };
        !views[index].run().is_in_memory()
            && get_density(index) * MIN_MERGED_ROWS_DIVISOR as f64 >= get_density(group[0])
            && group.iter().all(is_compatible)
    };
    let mut groups: Vec<Vec<usize>> = Vec::new();
    for index in indexes {
        match groups.iter_mut().find(|group| can_join(index, group)) {
            Some(group) => group.push(index),
            None => groups.push(vec![index]),
        }
    }
    let is_small =
        |group: &Vec<usize>| get_density(group[0]) * (MIN_MERGED_ROWS_DIVISOR as f64) < get_density(groups[0][0]);
    let first_small_index = groups.iter().position(is_small).unwrap_or(groups.len());
    if groups.len() - first_small_index > MAX_SMALL_PART_COUNT {
        let small_runs = groups.split_off(first_small_index).concat();
        groups.push(small_runs);
    }
    groups
}
