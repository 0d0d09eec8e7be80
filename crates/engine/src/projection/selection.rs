//! The rows of a projection that pass a matcher.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::{Condition, Field, Matcher, Predicate};
use userseq_storage::StorageError;

use super::binding::{BoundCell, BoundProjection, Inputs};
use super::budget::{BuildBudget, BuildError};
use super::cache::{Origin, ProjectionCache, Subject};
use super::cell::{BoundPart, CellParts};
use super::chains::StepParts;
use super::columns::{BoundColumn, MAX_PLANE_ID_COUNT, is_projectable};
use super::exact_times::match_times;
use super::id_runs::clear_rows;
use super::kernels::{IdPrefix, list_prefixes, retain_prefixes, retain_users};
use crate::analysis::Scan;

/// A condition on an attribute with many values is left to the indexes of the runs if fewer than one row in this many pass.
const INDEXED_ROW_DIVISOR: usize = 500;

/// A matcher in the terms of a projection, before the cache is asked for that.
pub(super) struct SelectionRequest {
    pub subject: Subject,
    key: Option<BoundColumn>,
    attributes: Vec<BoundColumn>,
    /// For each condition: its attribute, and whether each id passes.
    conditions: Vec<(Field, Vec<bool>)>,
    pub skips_null_key: bool,
}

pub(super) struct ProjectedSelection {
    pub projection: BoundProjection,
    times: Range<Timestamp>,
    conditions: Vec<IdCondition>,
    skips_null_key: bool,
}

struct IdCondition {
    field: Field,
    /// Indexed by id.
    accepted: Vec<bool>,
    /// For the parts that have planes.
    prefixes: Vec<IdPrefix>,
}

impl IdCondition {
    fn new((field, accepted): (Field, Vec<bool>)) -> Self {
        Self { field, prefixes: list_prefixes(&accepted[..accepted.len().min(MAX_PLANE_ID_COUNT)]), accepted }
    }
}

impl SelectionRequest {
    /// `matcher` is that of the selection `selection_index` of `scan`. The projection will have at least `attributes`.
    /// Returns nothing if no projection can evaluate the matcher.
    pub fn new(
        (scan, inputs): (&Scan, &Inputs),
        (selection_index, matcher): (usize, &Matcher),
        key: Option<BoundColumn>,
        mut attributes: Vec<BoundColumn>,
    ) -> Result<Option<Self>, StorageError> {
        let property_conditions =
            matcher.conditions.iter().filter(|condition| condition.field.property_index.is_some());
        if !matcher.alternatives.is_empty()
            || !property_conditions.clone().all(|condition| is_projectable(&condition.field))
        {
            return Ok(None);
        }
        let (mut skips_null_key, mut conditions) = (false, Vec::new());
        for Condition { field, predicate } in property_conditions {
            if key.as_ref().is_some_and(|key| key.field == *field) {
                skips_null_key = matches!(predicate, Predicate::IsNotNull);
                if skips_null_key {
                    continue;
                }
                return Ok(None);
            }
            if attributes.iter().all(|column| column.field != *field) {
                let Some(column) = inputs.bind_attribute(field)? else { return Ok(None) };
                attributes.push(column);
            }
            let column = attributes.iter().find(|column| column.field == *field).expect("it was added above");
            let Some(accepted) = column.list_accepted_ids(predicate) else { return Ok(None) };
            conditions.push((field.clone(), accepted));
        }
        let names =
            scan.plan.event_types.iter().zip(1..).filter(|(_, id)| scan.plan.accepts_type(selection_index, *id));
        let mut event_types = Vec::from_iter(names.map(|(name, _)| name.clone()));
        event_types.sort_unstable();
        let key_field = key.as_ref().map(|key| key.field.clone());
        let subject = Subject { dataset_id: scan.request.get_dataset_id(), event_types, key: key_field, parent: None };
        Ok(Some(Self { subject, key, attributes, conditions, skips_null_key }))
    }

    pub fn has_attributes(&self) -> bool {
        !self.attributes.is_empty()
    }

    /// Tells the cache of a request that is answered otherwise, so that projections of its events get its attributes.
    pub fn decline(self, cache: &ProjectionCache) {
        if self.has_attributes() {
            cache.record_attributes(&self.subject, self.attributes.iter().map(|column| &column.field));
        }
    }

    /// Returns the selection in `times`, if the cache admits its projection. That of a later step needs its `starts`.
    pub fn bind(
        self,
        inputs: &Inputs,
        times: Range<Timestamp>,
        starts: Option<&BoundProjection>,
    ) -> Result<Option<ProjectedSelection>, StorageError> {
        let Self { subject, key, attributes, conditions, skips_null_key } = self;
        let projection = inputs.bind_projection(subject, (key, attributes), (&times, starts), Origin::Query)?;
        Ok(projection.map(|projection| {
            let conditions = conditions.into_iter().map(IdCondition::new);
            ProjectedSelection { conditions: conditions.collect(), projection, times, skips_null_key }
        }))
    }
}

impl ProjectedSelection {
    /// Returns whether a sample of the parts shows that the indexes of the runs find its rows faster.
    pub fn is_faster_by_index(&self) -> bool {
        let source = &self.projection.source;
        let part = self.projection.cells.iter().find_map(|cell| cell.cell.get_largest_part(source));
        let is_selective = |condition: &IdCondition| {
            let part = part.as_ref()?;
            let matches = part.get_attribute(&condition.field).id_runs.as_ref()?.iter_matches(&condition.accepted);
            Some(matches.map(|rows| rows.len()).sum::<usize>() * INDEXED_ROW_DIVISOR < part.row_count)
        };
        self.conditions.iter().any(|condition| is_selective(condition) == Some(true))
    }

    pub fn get_parts(&self, cell_index: usize, budget: &mut BuildBudget) -> Result<CellParts<'_>, BuildError> {
        self.projection.get_parts(cell_index, &self.times, budget)
    }

    /// Returns `cell_parts`, those of the cell at `cell_index`, with their matches. Those of a later step of a funnel may
    /// also have other times and, after the second step, users, which its chains never reach.
    pub fn match_cell<'a>(&self, cell_index: usize, cell_parts: CellParts<'a>) -> Result<StepParts<'a>, StorageError> {
        let cell = &self.projection.cells[cell_index];
        let masks = cell_parts.parts.iter().map(|bound| self.match_rows(cell, bound)).collect::<Result<_, _>>()?;
        let plain_times = cell_parts.parts.iter().map(|bound| self.get_plain_times(bound)).collect();
        Ok(StepParts { cell_parts, masks, plain_times })
    }

    /// See [`StepParts::plain_times`]. The second step leaves out the other users and the null key for the first.
    fn get_plain_times(&self, bound: &BoundPart) -> Option<Range<Timestamp>> {
        let is_plain = self.conditions.is_empty()
            && bound.visibility.as_ref().is_none_or(|visibility| visibility.hidden_rows.is_empty())
            && !(self.skips_null_key && self.projection.source.has_exact_times);
        is_plain.then(|| self.get_visible_times(bound))
    }

    fn get_visible_times(&self, bound: &BoundPart) -> Range<Timestamp> {
        self.times.start.max(bound.get_start_time())..self.times.end
    }

    fn match_rows(&self, cell: &BoundCell, bound: &BoundPart) -> Result<Vec<u64>, StorageError> {
        let (source, part) = (&self.projection.source, &*bound.part);
        let mut mask = part.select_all_rows();
        for condition in &self.conditions {
            let attribute = part.get_attribute(&condition.field);
            match &attribute.id_runs {
                Some(id_runs) => id_runs.retain_rows(&condition.accepted, &mut mask),
                None => retain_prefixes(&attribute.planes, &condition.prefixes, &mut mask),
            }
        }
        if !source.has_exact_times {
            match_times(source, bound, &self.get_visible_times(bound), &mut mask)?;
        }
        bound.visibility.iter().for_each(|visibility| visibility.hidden_rows.subtract_from(&mut mask));
        if self.skips_null_key && part.group_keys[0] == 0 {
            clear_rows(&mut mask, 0..part.group_ends[0] as usize);
        }
        if cell.hash_range != cell.cell.hash_range && source.has_overlaps {
            let (mut first_user, mut end_user) = (u32::MAX, 0);
            for own in part.sections.iter().filter(|own| own.hash_range.intersect(cell.hash_range).is_some()) {
                let reader = source.views[bound.run_indexes[own.view_index]].run().open_reader();
                let (block, section) = own.open(&reader)?;
                let users = &own.users[own.find_entries(block, section, cell.hash_range)?];
                if let Some((first, last)) = users.first().zip(users.last()) {
                    (first_user, end_user) = (first_user.min(*first), end_user.max(last + 1));
                }
            }
            retain_users(part, first_user..end_user, &mut mask);
        }
        Ok(mask)
    }
}
