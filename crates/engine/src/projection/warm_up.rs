//! Builds the projections that queries are going to need: after a restart, and for runs that are about to serve.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::query::{Field, UNBOUNDED_RANGE};
use userseq_model::{HashRange, MICROS_PER_DAY, Property, Timestamp};
use userseq_storage::{Snapshot, StorageError};

use super::binding::{BoundProjection, Inputs};
use super::cache::{Origin, ProjectionCache, Subject};
use super::cell::{Cell, get_links};
use crate::ScanError;
use crate::memory::abort_scan;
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
    start_time: Timestamp,
}

/// Why a projection is built before a query asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildPriority {
    /// The next query reads these users. The scan threads build it, and such queries wait for them.
    Needed,
    /// The runs are about to serve. The caller's thread builds it, and no query waits.
    Upcoming,
    /// A takeover may read these users. Like [`Self::Upcoming`], but only while the cache has spare room.
    Speculative,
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
            let definition = ProjectionDefinition {
                dataset_id: subject.dataset_id,
                steps,
                attributes: projection.attributes.iter().map(|(field, ..)| to_property(field)).collect(),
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

/// Builds the missing parts of `definition` for `inputs`, if the cache has room.
pub(crate) fn build_projection(
    tasks: Tasks,
    inputs: &Inputs,
    definition: &ProjectionDefinition,
    priority: BuildPriority,
) -> Result<(), ScanError> {
    let (times, cache) = (definition.start_time..UNBOUNDED_RANGE.end, Arc::clone(inputs.cache));
    let Some(steps) = tasks.run_charged(|| bind_steps(inputs, definition))?? else { return Ok(()) };
    let (cell_count, is_parallel) = (steps[0].cells.len(), priority == BuildPriority::Needed);
    let build_cell = move |cell_index: usize| {
        if priority == BuildPriority::Speculative && !cache.has_spare_room() {
            return Ok(());
        }
        let get_parts = |BoundProjection { source, cells, .. }: &BoundProjection| {
            let cell = &cells[cell_index];
            cell.cell.get_parts((source, cell.run_indexes.clone()), &times, &cache, is_parallel)
        };
        let parts = steps.iter().map(get_parts).collect::<Result<Vec<_>, _>>()?;
        let other_index = if steps.len() > 2 { 2 } else { 0 };
        for second in parts.get(1).iter().flat_map(|second| &second.parts) {
            for other in &parts[other_index].parts {
                get_links((&steps[1].source, second), (&steps[other_index].source, other), &cache)?;
            }
        }
        Ok::<_, StorageError>(())
    };
    tasks.map_indexes(0..cell_count, is_parallel, move |index| {
        build_cell(index).unwrap_or_else(|error| abort_scan(error.into()))
    })?;
    inputs.cache.evict_excess();
    Ok(())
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
