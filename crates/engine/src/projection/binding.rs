//! Binds a projection to the snapshots of one scan, if the cache admits it.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::Field;
use userseq_model::{HashRange, MICROS_PER_DAY, PropertyType, Timestamp};
use userseq_storage::{RunView, Snapshot, StorageError};

use super::build::{BUILD_BYTES_PER_ROW, MAX_PLANE_COUNT};
use super::cache::{Admission, Origin, Projection, ProjectionCache, Request, Subject};
use super::cell::{Cell, overlaps_times};
use super::columns::BoundColumn;
use super::rows::{Attribute, RowSource};
use crate::dictionary::DictionaryCache;

/// An attribute has at most this many ids.
pub(super) const MAX_ATTRIBUTE_ID_COUNT: usize = 256;
/// Attributes that the request does not need are added up to this many planes.
const MAX_OPTIONAL_PLANE_COUNT: usize = 10;
/// Larger cells have fewer groups for their rows, and smaller ones need less memory while they are built.
const CELL_ROWS: Range<usize> = 1 << 17..1 << 22;
/// Cells are sized for time ranges of at least this length.
const USUAL_RANGE_LENGTH: f64 = 31.0 * MICROS_PER_DAY as f64;

/// The snapshots of a scan, and their runs in one list.
pub(crate) struct Inputs<'a> {
    inputs: &'a [(Snapshot, HashRange)],
    pub views: Arc<[RunView]>,
    pub dictionaries: &'a DictionaryCache,
    pub cache: &'a Arc<ProjectionCache>,
    pub thread_count: usize,
}

pub(super) struct BoundProjection {
    pub subject: Subject,
    pub source: RowSource,
    pub cells: Vec<BoundCell>,
    /// The number of cells of each input, of which the scan may cover only some.
    cell_counts: Vec<usize>,
    /// The memory of its ids.
    pub id_bytes: usize,
}

pub(super) struct BoundCell {
    pub cell: Arc<Cell>,
    /// The part of the cell that the scan covers.
    pub hash_range: HashRange,
    /// The runs of its snapshot in [`RowSource::views`].
    pub run_indexes: Range<usize>,
}

/// A projection and its attributes.
type Choice = (Arc<Projection>, Vec<Attribute>);

/// The rows that a projection has in one snapshot.
#[derive(Default)]
struct RowCounts {
    total: usize,
    /// In the runs that overlap the requested times.
    requested: usize,
    /// Bounds those of one user who has blocks to themselves.
    largest_user: usize,
}

impl<'a> Inputs<'a> {
    /// Returns nothing if some run is unsuitable: one with derived properties does not last, and very many sections are
    /// not cached.
    pub fn new(
        inputs: &'a [(Snapshot, HashRange)],
        dictionaries: &'a DictionaryCache,
        cache: &'a Arc<ProjectionCache>,
        thread_count: usize,
    ) -> Option<Self> {
        let views: Arc<[RunView]> = inputs.iter().flat_map(|(snapshot, _)| snapshot.runs()).cloned().collect();
        let is_suitable =
            |view: &RunView| view.run().count_derived_properties() == 0 && !view.run().has_many_sections();
        (!views.is_empty() && views.iter().all(is_suitable)).then_some(Self {
            inputs,
            views,
            dictionaries,
            cache,
            thread_count,
        })
    }

    /// Counts the rows of `event_types` in all runs.
    pub(super) fn count_rows(&self, event_types: &[String]) -> usize {
        self.inputs.iter().map(|(snapshot, _)| count_rows(snapshot, event_types, &(0..0)).total).sum()
    }

    /// Counts a user once for each block.
    pub(super) fn count_users(&self) -> usize {
        self.views.iter().flat_map(|view| view.run().blocks()).map(|block| block.user_count).sum()
    }

    pub(super) fn bind_column(&self, field: &Field) -> Result<BoundColumn, StorageError> {
        BoundColumn::new(field, &self.views, self.dictionaries)
    }

    /// Returns the column of `field`, unless it has too many values for an attribute.
    pub(super) fn bind_attribute(&self, field: &Field) -> Result<Option<BoundColumn>, StorageError> {
        if let (Some(index), PropertyType::String) = (field.property_index, field.property_type) {
            // Translating a large dictionary only to learn its size would be a waste.
            let largest_view = self.views.iter().max_by_key(|view| view.run().event_count()).expect("there is a run");
            if largest_view.run().open_reader().dictionary(index)?.len() >= MAX_ATTRIBUTE_ID_COUNT {
                return Ok(None);
            }
        }
        Ok(Some(self.bind_column(field)?)
            .filter(|column| column.id_count.is_some_and(|count| count <= MAX_ATTRIBUTE_ID_COUNT)))
    }

    /// Returns a projection of `subject` with `key` and at least `attributes`, if the cache admits one.
    /// That of a later step of a funnel takes its cells and the ids of its key from `starts`.
    pub(super) fn bind_projection(
        &self,
        subject: Subject,
        (mut key, attributes): (Option<BoundColumn>, Vec<BoundColumn>),
        (times, starts): (&Range<Timestamp>, Option<&BoundProjection>),
        origin: Origin,
    ) -> Result<Option<BoundProjection>, StorageError> {
        let count_rows = |(snapshot, _): &(Snapshot, _)| count_rows(snapshot, &subject.event_types, times);
        let row_counts = Vec::from_iter(self.inputs.iter().map(count_rows));
        let scale_rows = |((snapshot, range), counts): (&(Snapshot, HashRange), &RowCounts)| {
            (counts.requested as u128 * range.width() / snapshot.hash_range().width()) as usize
        };
        let max_build_rows = (self.cache.capacity_bytes / 2 / BUILD_BYTES_PER_ROW).min(u32::MAX as usize / 2);
        let cell_rows = (max_build_rows / self.thread_count / 2).clamp(CELL_ROWS.start, CELL_ROWS.end);
        let cell_rows = self.cache.forced_cell_rows.unwrap_or(cell_rows);
        let fits_build =
            |counts: &RowCounts| counts.requested.min(2 * cell_rows + counts.largest_user) <= max_build_rows;
        if !row_counts.iter().all(fits_build) || attributes.iter().map(count_planes).sum::<usize>() > MAX_PLANE_COUNT {
            return Ok(None);
        }
        let request = Request {
            subject: &subject,
            attributes: &Vec::from_iter(attributes.iter().map(|column| column.field.clone())),
            start_time: times.start,
            row_count: self.inputs.iter().zip(&row_counts).map(scale_rows).sum(),
            origin,
        };
        let Some(admission) = self.cache.admit_request(&request) else { return Ok(None) };
        match (&subject.parent, starts, key.as_mut()) {
            (Some(_), None, _) => return Ok(None),
            (Some(_), Some(starts), Some(key)) => *key = starts.source.key.clone().expect("the steps share their key"),
            (None, _, Some(key)) => {
                _ = admission
                    .projection
                    .as_ref()
                    .and_then(|it| it.key_ids.as_ref())
                    .inspect(|ids| key.adopt_id_space(ids))
            }
            _ => {}
        }
        let Some((projection, attributes)) = self.choose_projection(&subject, admission, key.as_ref(), attributes)?
        else {
            return Ok(None);
        };

        let (mut cells, mut cell_counts, mut run_indexes) = (Vec::new(), Vec::new(), 0..0);
        let length_factor = (USUAL_RANGE_LENGTH / (times.end as f64 - times.start as f64)).max(1.0);
        for (index, ((snapshot, range), counts)) in self.inputs.iter().zip(&row_counts).enumerate() {
            let row_count = counts.total.min((counts.requested as f64 * length_factor) as usize);
            let max_cell_count = snapshot.hash_range().width().try_into().unwrap_or(usize::MAX);
            let cell_count =
                starts.map_or(row_count.div_ceil(cell_rows).min(max_cell_count), |starts| starts.cell_counts[index]);
            let grid =
                (cell_count > 0).then(|| projection.get_cells(snapshot.hash_range(), cell_count, starts.is_some()));
            run_indexes = run_indexes.end..run_indexes.end + snapshot.runs().len();
            let bind_cell = |cell: &Arc<Cell>| {
                let hash_range = cell.hash_range.intersect(*range).filter(|range| may_have_users(snapshot, *range))?;
                Some(BoundCell { cell: cell.clone(), hash_range, run_indexes: run_indexes.clone() })
            };
            cells.extend(grid.iter().flat_map(|grid| grid.iter()).filter_map(bind_cell));
            cell_counts.push(grid.map_or(0, |grid| grid.len()));
        }
        cells.sort_by_key(|cell| cell.hash_range);
        let source = RowSource {
            views: self.views.clone(),
            event_types: subject.event_types.clone(),
            key,
            attributes,
            has_exact_times: subject.parent.is_some(),
            has_overlaps: subject.parent.as_ref().is_none_or(|parent| parent.parent.is_none()),
        };
        let id_bytes = projection.key_ids.as_ref().filter(|_| starts.is_none()).map_or(0, |ids| ids.memory_bytes());
        Ok(Some(BoundProjection { subject, source, cells, cell_counts, id_bytes }))
    }

    /// Returns the admitted projection if it has the `needed` attributes, or else a new one if those are worth it.
    fn choose_projection(
        &self,
        subject: &Subject,
        Admission { projection, attributes: requested }: Admission,
        key: Option<&BoundColumn>,
        mut needed: Vec<BoundColumn>,
    ) -> Result<Option<Choice>, StorageError> {
        if let Some(projection) = &projection
            && let Some(attributes) = self.bind_columns(projection, key, &needed)?
        {
            let is_missing = |field: &Field| attributes.iter().all(|attribute| attribute.column.field != *field);
            let mut missing_fields =
                needed.iter().map(|column| &column.field).filter(|field| is_missing(field)).peekable();
            if missing_fields.peek().is_none() {
                return Ok(Some((projection.clone(), attributes)));
            }
            // Attributes that do not fit together would otherwise replace each other with every query.
            let plane_count = attributes.last().map_or(0, |attribute| attribute.planes.end);
            let added_count: usize = needed.iter().filter(|column| is_missing(&column.field)).map(count_planes).sum();
            if plane_count + added_count > MAX_PLANE_COUNT
                || !missing_fields.all(|field| requested.contains(&(field.clone(), true)))
            {
                return Ok(None);
            }
            needed.retain(|column| is_missing(&column.field));
            needed.extend(attributes.into_iter().map(|attribute| attribute.column));
        }
        for (field, _) in requested.iter().filter(|(field, _)| subject.key.as_ref() != Some(field)) {
            let plane_count: usize = needed.iter().map(count_planes).sum();
            if needed.iter().all(|column| column.field != *field)
                && let Some(column) = self.bind_attribute(field)?
                && plane_count + count_planes(&column) <= MAX_OPTIONAL_PLANE_COUNT
            {
                needed.push(column);
            }
        }
        let describe = |column: &BoundColumn| (column.field.clone(), column.get_id_space(), count_planes(column));
        let new_projection = Projection::new(key.map(BoundColumn::get_id_space), needed.iter().map(describe).collect());
        let new_projection = Arc::new(new_projection);
        if needed.iter().map(count_planes).sum::<usize>() > MAX_PLANE_COUNT
            || !self.cache.replace_projection(subject, projection.as_ref(), &new_projection)
        {
            return Ok(None);
        }
        Ok(self.bind_columns(&new_projection, key, &needed)?.map(|attributes| (new_projection, attributes)))
    }

    /// Returns the attributes of `projection`, of which `known` may have some. Returns nothing if its ids are outdated.
    fn bind_columns(
        &self,
        projection: &Projection,
        key: Option<&BoundColumn>,
        known: &[BoundColumn],
    ) -> Result<Option<Vec<Attribute>>, StorageError> {
        if key.zip(projection.key_ids.as_ref()).is_some_and(|(key, ids)| !key.has_id_space(ids)) {
            return Ok(None);
        }
        let (mut attributes, mut planes) = (Vec::new(), 0..0);
        for (field, ids, plane_count) in &projection.attributes {
            let known_column = known.iter().find(|column| column.field == *field).cloned();
            let column = if known_column.is_some() { known_column } else { self.bind_attribute(field)? };
            let Some(column) = column.filter(|column| count_planes(column) <= *plane_count && column.has_id_space(ids))
            else {
                return Ok(None);
            };
            planes = planes.end..planes.end + plane_count;
            attributes.push(Attribute { column, planes: planes.clone() });
        }
        Ok(Some(attributes))
    }
}

fn may_have_users(snapshot: &Snapshot, hash_range: HashRange) -> bool {
    let has_block = |view: &RunView| {
        view.hash_range()
            .intersect(hash_range)
            .is_some_and(|range| view.run().open_reader().find_blocks(range).next().is_some())
    };
    snapshot.runs().iter().any(has_block)
}

fn count_planes(attribute: &BoundColumn) -> usize {
    attribute.id_count.expect("an attribute has few ids").next_power_of_two().ilog2() as usize
}

fn count_rows(snapshot: &Snapshot, event_types: &[String], times: &Range<Timestamp>) -> RowCounts {
    let mut counts = RowCounts::default();
    for view in snapshot.runs() {
        let (run, type_codes) = (view.run(), RowSource::list_type_codes(event_types, view));
        let (mut row_count, mut user_rows, mut largest_user) = (0, 0, 0);
        for (index, info) in
            run.blocks().iter().enumerate().filter(|(_, info)| info.hash_range().intersect(view.hash_range()).is_some())
        {
            let block_rows: usize = type_codes.iter().filter_map(|code| run.count_section_rows(index, *code)).sum();
            let continues_user = index > 0 && run.blocks()[index - 1].last_hash == info.first_hash;
            user_rows = if continues_user { user_rows + block_rows } else { block_rows };
            (row_count, largest_user) = (row_count + block_rows, largest_user.max(user_rows));
        }
        counts.total += row_count;
        if overlaps_times(run, times) {
            counts.requested += row_count;
            counts.largest_user += largest_user;
        }
    }
    counts
}
