//! Builds the projections that queries are going to need: after a restart or a miss, and for runs that are about to serve.

use std::sync::atomic::{AtomicUsize, Ordering};

use serde::{Deserialize, Serialize};
use userseq_model::query::{Field, UNBOUNDED_RANGE};
use userseq_model::{HashRange, MICROS_PER_DAY, Property, Timestamp, catch_panic};
use userseq_storage::{Snapshot, StorageError};

use super::binding::{BoundProjection, Inputs};
use super::budget::{BuildBudget, BuildError};
use super::cache::{DISPLACED_AGE, Origin, ProjectionCache, Subject};
use super::cell::Cell;
use super::links::get_chain_links;
use crate::ScanError;
use crate::tasks::Tasks;

/// What a node must remember to build a projection again. It has no values of events or of queries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProjectionDefinition {
    /// See [`ScanRequest::with_dataset_id`](crate::ScanRequest::with_dataset_id).
    pub dataset_id: u64,
    /// The event types and the key of the projection, after those of the funnel's steps that it is linked to.
    steps: Vec<(Vec<String>, Option<IndexedProperty>)>,
    attributes: Vec<IndexedProperty>,
    /// The start of the earliest day that recent queries have read.
    pub(crate) start_time: Timestamp,
}

/// Why a projection is built before a query asks. No query waits for such a build.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildPriority {
    /// The next query reads these users. Their parts displace those that are not in use, and are built by as many new
    /// threads as the engine has. The other priorities use only the caller's thread.
    Needed,
    /// The runs are about to serve. Their parts may exceed the capacity until those of the earlier runs are dropped.
    Upcoming,
    /// A takeover or a change of shares may read these users. The number, from 1, grows as that gets less likely. Their
    /// parts displace those with a higher one.
    Speculative(usize),
}

type IndexedProperty = (usize, Property);

fn to_property(field: &Field) -> IndexedProperty {
    let index = field.property_index.expect("a column of a projection is a property");
    (index, Property { name: field.name.clone(), property_type: field.property_type })
}

fn to_field((index, property): &IndexedProperty) -> Field {
    Field { name: property.name.clone(), property_index: Some(*index), property_type: property.property_type }
}

impl ProjectionCache {
    /// Returns the definitions of the projections, each after those that it is linked to.
    pub fn list_definitions(&self) -> Vec<ProjectionDefinition> {
        Vec::from_iter(self.list_used_ranges(|_| false).into_iter().map(|(definition, _)| definition))
    }

    /// Returns each projection that has parts for runs of `snapshot`, with the hash ranges of their cells.
    pub fn list_projections_of(&self, snapshot: &Snapshot) -> Vec<(ProjectionDefinition, Vec<HashRange>)> {
        let mut projections = self.list_used_ranges(|cell| cell.has_run_of(snapshot));
        projections.retain(|(_, ranges)| !ranges.is_empty());
        projections
    }

    /// Returns the ascending ranges of the users for whom every projection of `dataset_id` has parts, apart from the
    /// projections that have none.
    pub fn list_projected_ranges(&self, dataset_id: u64) -> Vec<HashRange> {
        let mut projections = self.list_used_ranges(|cell| !cell.parts.lock().is_empty());
        projections.retain(|(definition, ranges)| definition.dataset_id == dataset_id && !ranges.is_empty());
        projections.iter().fold(vec![HashRange::FULL], |common_ranges, (_, ranges)| {
            let intersect = |common: HashRange| ranges.iter().filter_map(move |range| range.intersect(common));
            common_ranges.into_iter().flat_map(intersect).collect()
        })
    }

    fn list_used_ranges(&self, is_used: impl Fn(&Cell) -> bool) -> Vec<(ProjectionDefinition, Vec<HashRange>)> {
        let mut projections = Vec::new();
        for (subject, projection, start_time) in self.list_projections() {
            let mut ranges: Vec<HashRange> = Vec::new();
            for cell in projection.list_cells().iter().filter(|cell| is_used(cell)) {
                match ranges.last_mut().filter(|range| range.last.checked_add(1) == Some(cell.hash_range.first)) {
                    Some(range) => range.last = cell.hash_range.last,
                    None => ranges.push(cell.hash_range),
                }
            }
            let subjects = std::iter::successors(Some(&subject), |subject| subject.parent.as_deref());
            let mut steps = Vec::from_iter(
                subjects.map(|subject| (subject.event_types.clone(), subject.key.as_ref().map(to_property))),
            );
            steps.reverse();
            let refused_fields = projection.refused_attributes.lock().clone();
            let attributes = projection.attributes.lock().clone().into_iter().flatten();
            let definition = ProjectionDefinition {
                dataset_id: subject.dataset_id,
                steps,
                attributes: attributes
                    .filter(|field| !refused_fields.contains(field))
                    .map(|field| to_property(&field))
                    .collect(),
                start_time: start_time - start_time.rem_euclid(MICROS_PER_DAY),
            };
            projections.push((definition, ranges));
        }
        let get_order = |definition: &ProjectionDefinition| {
            let steps =
                definition.steps.iter().map(|(names, key)| (names.clone(), key.as_ref().map(|(index, _)| *index)));
            (definition.dataset_id, Vec::from_iter(steps))
        };
        projections.sort_by_cached_key(|(definition, _)| get_order(definition));
        projections
    }
}

/// Builds what is missing of `definition` for `inputs`. Returns `false` if the cache had no room for some of it.
pub(crate) fn build_projection(
    tasks: Tasks,
    inputs: &Inputs,
    definition: &ProjectionDefinition,
    priority: BuildPriority,
) -> Result<bool, ScanError> {
    let (times, cache) = (definition.start_time..UNBOUNDED_RANGE.end, &**inputs.cache);
    let Some(mut steps) = tasks.run_charged(|| bind_steps(inputs, definition))?? else { return Ok(true) };
    if priority == BuildPriority::Upcoming {
        // A merge does not wait for the other runs to get a new attribute.
        steps.iter_mut().for_each(|step| step.source.needed_attribute_count = 0);
    }
    let build_cell = |cell_index: usize| {
        let max_cache_bytes = priority.get_max_cache_bytes(cache.capacity_bytes);
        let budget =
            &mut BuildBudget { cache, remaining_rows: usize::MAX, use_time: 0, max_cache_bytes, is_exclusive: false };
        let mut parts = Vec::new();
        for step in &steps {
            budget.use_time = priority.get_use_time(step, &step.cells[cell_index].cell);
            parts.push(step.get_parts(cell_index, &times, budget)?);
        }
        get_chain_links(&parts, budget).map(drop)
    };
    let (cells, next_index) = (&steps[0].cells, AtomicUsize::new(0));
    let build_cells = || {
        let claim_index = || Some(next_index.fetch_add(1, Ordering::Relaxed)).filter(|index| *index < cells.len());
        std::iter::from_fn(claim_index).try_fold(true, |is_complete, index| {
            let _guard = (priority != BuildPriority::Upcoming).then(|| cells[index].cell.background_lock.lock());
            let outcome = catch_panic(|| tasks.run_charged(|| build_cell(index)))??;
            Ok::<_, ScanError>(
                !matches!(BuildError::extract_storage_error(outcome)?, Err(BuildError::Deferred)) && is_complete,
            )
        })
    };
    // Unlike the scan threads, these have the niceness of the caller.
    let thread_count = if priority == BuildPriority::Needed { inputs.thread_count.min(cells.len()) } else { 1 };
    let outcome = std::thread::scope(|scope| {
        let threads = Vec::from_iter((1..thread_count).map(|_| scope.spawn(build_cells)));
        let outcomes = threads.into_iter().map(|thread| thread.join().expect("a build catches its panics"));
        [build_cells()].into_iter().chain(outcomes).try_fold(true, |is_complete, outcome| Ok(outcome? && is_complete))
    });
    cache.evict_excess();
    outcome
}

impl BuildPriority {
    /// The rest of `capacity_bytes` is for the cells that are being built, and for new runs.
    fn get_max_cache_bytes(self, capacity_bytes: usize) -> Option<usize> {
        match self {
            Self::Needed => Some(capacity_bytes / 16 * 15),
            Self::Upcoming => None,
            Self::Speculative(_) => Some(capacity_bytes / 8 * 7),
        }
    }

    fn get_use_time(self, projection: &BoundProjection, cell: &Cell) -> i64 {
        let request_time = projection.request_time as i64;
        match self {
            Self::Needed => request_time,
            Self::Upcoming => cell.get_last_use_time().unwrap_or(request_time),
            Self::Speculative(number) => request_time - 2 * DISPLACED_AGE * number as i64,
        }
    }
}

/// Returns a projection for each step of `definition`, if the cache admits all.
fn bind_steps(
    inputs: &Inputs,
    definition: &ProjectionDefinition,
) -> Result<Option<Vec<BoundProjection>>, StorageError> {
    let (times, mut steps) = (definition.start_time..UNBOUNDED_RANGE.end, Vec::<BoundProjection>::new());
    for (event_types, key) in &definition.steps {
        let attributes = definition.attributes.iter().filter(|_| steps.len() + 1 == definition.steps.len());
        let attributes = attributes.filter_map(|attribute| inputs.bind_attribute(&to_field(attribute)).transpose());
        let key = key.as_ref().map(to_field);
        let columns =
            (key.as_ref().map(|key| inputs.bind_column(key)).transpose()?, attributes.collect::<Result<_, _>>()?);
        let parent = steps.last().map(|parent| Box::new(parent.subject.clone()));
        let subject = Subject { dataset_id: definition.dataset_id, event_types: event_types.clone(), key, parent };
        let Some(step) = inputs.bind_projection(subject, columns, (&times, steps.first()), Origin::WarmUp)? else {
            return Ok(None);
        };
        steps.push(step);
    }
    Ok(Some(steps))
}
