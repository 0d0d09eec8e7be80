//! The parts of a projection in one hash range, a *cell*.
//!
//! A part is valid for a snapshot that has all of its runs whichever rows it hides. So a new delta run adds a small
//! part, and neither that nor a deletion changes the others.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use userseq_model::{HashRange, MICROS_PER_DAY, Timestamp};
use userseq_storage::{Run, RunView, Snapshot, StorageError, WeakRunView};

use super::budget::{BuildBudget, BuildError};
use super::build::build_part;
use super::overlap::Overlap;
use super::part::{Part, Relations};
use super::rows::RowSource;
use super::visibility::Visibility;

/// A query reads all rows of a part, so runs that span more time than this do not share one.
pub(super) const MAX_MERGED_SPAN: i64 = 46 * MICROS_PER_DAY;
/// A run with a smaller share of the largest run's rows is likely to be replaced soon.
const MIN_MERGED_ROWS_DIVISOR: usize = 64;
/// So is one that shares more than this fraction of its time with a larger run: it is a delta, not a time window.
const MAX_SHARED_TIME_DIVISOR: i64 = 8;

/// Overlaps grow with the square of the parts. So more small runs than this, as a restart finds them, share one part.
const MAX_SMALL_PART_COUNT: usize = 8;

pub(super) struct Cell {
    pub hash_range: HashRange,
    /// Held while a scan builds small parts, so that concurrent scans wait for those.
    build_lock: Mutex<()>,
    /// Held by a background build, so that another does not repeat it. No scan waits for it.
    pub background_lock: userseq_storage::sync::Mutex<()>,
    pub parts: Mutex<Vec<Arc<Part>>>,
}

/// A part with the index in [`RowSource::views`] of each of its runs.
pub(super) struct BoundPart {
    pub part: Arc<Part>,
    pub run_indexes: Vec<usize>,
    /// Absent if its runs have no masks.
    pub visibility: Option<Arc<Visibility>>,
}

/// Parts that together have each visible row of a cell in some time range exactly once.
pub(super) struct CellParts<'a> {
    pub source: &'a RowSource,
    /// The largest first.
    pub parts: Vec<BoundPart>,
    /// For each part: its overlap with each earlier one.
    pub overlaps: Vec<Vec<Arc<Overlap>>>,
}

impl Cell {
    pub fn new(hash_range: HashRange) -> Self {
        Self { hash_range, build_lock: Mutex::default(), background_lock: Default::default(), parts: Mutex::default() }
    }

    /// Returns the parts for the rows in `times` of the runs `run_indexes` of `source`, and builds what is missing.
    pub fn get_parts<'a>(
        &self,
        (source, run_indexes): (&'a RowSource, Range<usize>),
        times: &Range<Timestamp>,
        budget: &mut BuildBudget,
    ) -> Result<CellParts<'a>, BuildError> {
        let _guard = budget.is_exclusive.then(|| self.build_lock.lock());
        check_attributes(source)?;
        let (mut parts, mut missing_indexes) = self.bind_cached_parts((source, run_indexes), times, budget.use_time);
        missing_indexes.retain(|index| {
            let view = &source.views[*index];
            overlaps_times(view.run(), times) && view.count_hidden_rows() < view.run().event_count()
        });
        budget
            .charge_new_rows(missing_indexes.iter().map(|index| source.estimate_rows(*index, self.hash_range)).sum())?;
        for run_indexes in group_runs(&source.views, missing_indexes, self.hash_range) {
            let bound = BoundPart {
                part: build_part(source, &run_indexes, self.hash_range)?.into(),
                run_indexes,
                visibility: None,
            };
            self.add_part(source, &bound, budget);
            parts.push(bound);
        }
        check_attributes(source)?;
        parts.retain(|BoundPart { part, .. }| part.row_count > 0 && has_times(part, times));
        for bound in &mut parts {
            bound.visibility = get_visibility(source, bound, budget)?;
        }
        parts.retain(|bound| bound.get_start_time() < times.end.min(bound.part.times.end));
        parts.sort_by_key(|bound| (Reverse(bound.part.row_count), bound.run_indexes[0]));
        let list_overlaps = |index: usize| {
            let (own, others) = (&parts[index], parts[..index].iter().filter(|_| source.has_overlaps));
            let get_overlap = |other: &BoundPart| {
                get_relation((&own.part, &own.part.overlaps), &other.part, budget, || Overlap::new(source, own, other))
            };
            others.map(get_overlap).collect()
        };
        Ok(CellParts { source, overlaps: (0..parts.len()).map(list_overlaps).collect::<Result<_, _>>()?, parts })
    }

    /// Returns usable parts for disjoint sets of the runs `run_indexes`, and the other runs of the cell.
    fn bind_cached_parts(
        &self,
        (source, run_indexes): (&RowSource, Range<usize>),
        times: &Range<Timestamp>,
        use_time: i64,
    ) -> (Vec<BoundPart>, Vec<usize>) {
        let mut free_indexes = Vec::from_iter(
            run_indexes.filter(|index| source.views[*index].hash_range().intersect(self.hash_range).is_some()),
        );
        let (mut cached_parts, mut parts) = (self.parts.lock().clone(), Vec::new());
        cached_parts.sort_by_key(|part| Reverse(part.row_count));
        for part in cached_parts {
            // This also keeps the parts of runs that are about to serve.
            if has_times(&part, times) || part.row_count == 0 {
                part.last_use_time.fetch_max(use_time, Ordering::Relaxed);
            }
            let find_run = |view| free_indexes.iter().copied().find(|index| source.views[*index].has_rows_of(view));
            if let Some(run_indexes) = part.views.iter().map(find_run).collect::<Option<Vec<usize>>>()
                && source.is_usable_part(&part)
            {
                free_indexes.retain(|index| !run_indexes.contains(index));
                parts.push(BoundPart { part, run_indexes, visibility: None });
            }
        }
        (parts, free_indexes)
    }

    /// Caches the new part of `bound` if there is memory, in place of those that have no other runs.
    fn add_part(&self, source: &RowSource, BoundPart { part, run_indexes, .. }: &BoundPart, budget: &BuildBudget) {
        part.last_use_time.store(budget.use_time, Ordering::Relaxed);
        budget.cache.built_row_count.fetch_add(part.row_count as u64, Ordering::Relaxed);
        if budget.cache.charge_part(part) {
            let is_covered =
                |view: &WeakRunView| run_indexes.iter().any(|index| source.views[*index].has_rows_of(view));
            let mut parts = self.parts.lock();
            let _replaced_parts = Vec::from_iter(parts.extract_if(.., |other| other.views.iter().all(is_covered)));
            parts.push(part.clone());
            drop(parts);
        }
    }

    pub fn count_cached_rows(&self) -> usize {
        self.parts.lock().iter().map(|part| part.row_count).sum()
    }

    /// Returns nothing unless `source` can use it.
    pub fn get_largest_part(&self, source: &RowSource) -> Option<Arc<Part>> {
        self.parts.lock().iter().max_by_key(|part| part.row_count).filter(|part| source.is_usable_part(part)).cloned()
    }

    pub fn get_last_use_time(&self) -> Option<i64> {
        self.parts.lock().iter().map(|part| part.last_use_time.load(Ordering::Relaxed)).max()
    }

    /// Returns whether some part has a run of `snapshot`.
    pub fn has_run_of(&self, snapshot: &Snapshot) -> bool {
        let has_run = |view: &WeakRunView| snapshot.runs().iter().rev().any(|other| view.has_run(other.run()));
        self.hash_range.intersect(snapshot.hash_range()).is_some()
            && self.parts.lock().iter().flat_map(|part| &part.views).any(has_run)
    }

    /// Drops the parts that no snapshot can use any more.
    pub fn collect_garbage(&self) {
        let mut parts = self.parts.lock();
        let _dead_parts =
            Vec::from_iter(parts.extract_if(.., |part| !part.views.iter().all(WeakRunView::is_run_alive)));
        drop(parts);
    }
}

impl BoundPart {
    /// Returns a lower bound on the times of the visible rows.
    pub fn get_start_time(&self) -> Timestamp {
        self.visibility.as_ref().map_or(self.part.times.start, |visibility| visibility.start_time)
    }
}

fn check_attributes(source: &RowSource) -> Result<(), BuildError> {
    if source.needs_refused_attribute() { Err(BuildError::TooLarge) } else { Ok(()) }
}

fn has_times(part: &Part, times: &Range<Timestamp>) -> bool {
    part.times.start < times.end && times.start < part.times.end
}

pub(super) fn overlaps_times(run: &Run, times: &Range<Timestamp>) -> bool {
    run.time_range().0 < times.end && run.time_range().1 >= times.start
}

/// Returns the visibility of `bound` under the masks of `source`, if it has any, and adds it if it is missing.
fn get_visibility(
    source: &RowSource,
    bound: &BoundPart,
    budget: &mut BuildBudget,
) -> Result<Option<Arc<Visibility>>, BuildError> {
    let (views, visibilities) = (bound.run_indexes.iter().map(|index| &source.views[*index]), &bound.part.visibilities);
    if views.clone().all(|view| view.count_hidden_rows() == 0) {
        return Ok(None);
    }
    let has_masks =
        |known: &Arc<Visibility>| views.clone().zip(&known.views).all(|(view, known)| view.is_referred_by(known));
    if let Some(known) = visibilities.lock().iter().find(|known| has_masks(known)) {
        return Ok(Some(known.clone()));
    }
    let visibility = Arc::new(Visibility::new(source, bound, budget)?);
    visibilities.lock().retain(|known| known.views.iter().all(WeakRunView::is_alive) && !has_masks(known));
    visibilities.lock().push(visibility.clone());
    if !budget.cache.charge_part(&bound.part) {
        visibilities.lock().retain(|known| !has_masks(known));
    }
    Ok(Some(visibility))
}

/// Returns the value that the `relations` of `part` have for `other`, and adds it if it is missing.
pub(super) fn get_relation<T>(
    (part, relations): (&Part, &Relations<T>),
    other: &Arc<Part>,
    budget: &mut BuildBudget,
    compute: impl FnOnce() -> Result<T, StorageError>,
) -> Result<Arc<T>, BuildError> {
    let is_other = |known: &Weak<Part>| known.as_ptr() == Arc::as_ptr(other);
    if let Some((_, value)) = relations.lock().iter().find(|(known, _)| is_other(known)) {
        return Ok(value.clone());
    }
    budget.charge_rows(part.row_count.min(other.row_count))?;
    let value = Arc::new(compute()?);
    relations.lock().retain(|(known, _)| known.strong_count() > 0 && !is_other(known));
    relations.lock().push((Arc::downgrade(other), value.clone()));
    if !budget.cache.charge_part(part) {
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
