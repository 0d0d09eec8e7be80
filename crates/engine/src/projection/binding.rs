//! Binds a projection to the snapshots of one scan, if the cache admits it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use userseq_model::query::Field;
use userseq_model::{HashRange, MICROS_PER_DAY, PropertyType, Timestamp};
use userseq_storage::{RunView, Snapshot, StorageError};

use super::budget::{BuildBudget, BuildError};
use super::build::MAX_PLANE_COUNT;
use super::cache::{Admission, Extent, Origin, Projection, ProjectionCache, Request, Subject};
use super::cell::{Cell, CellParts, MAX_MERGED_SPAN, overlaps_times};
use super::columns::BoundColumn;
use super::rows::{Attribute, RowSource};
use crate::dictionary::DictionaryCache;

/// The most attributes of a projection that have many values.
const MAX_LARGE_ATTRIBUTE_COUNT: usize = 2;
/// Attributes that the request does not need are added up to this many planes.
const MAX_OPTIONAL_PLANE_COUNT: usize = 10;
/// Larger cells have fewer groups for their rows, and smaller ones need less memory while they are built.
const CELL_ROWS: Range<usize> = 1 << 17..1 << 22;
/// Cells are sized for time ranges of at least this length.
const USUAL_RANGE_LENGTH: f64 = 31.0 * MICROS_PER_DAY as f64;

/// The snapshots of a scan, and their runs in one list.
pub(crate) struct Inputs<'a> {
    inputs: Vec<(Snapshot, HashRange)>,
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
    /// An estimate of the requested rows.
    row_count: usize,
    /// The clock of the cache when a query last asked for it.
    pub request_time: u64,
}

#[derive(Clone)]
pub(super) struct BoundCell {
    pub cell: Arc<Cell>,
    /// The part of the cell that the scan covers.
    pub hash_range: HashRange,
    /// The runs of its snapshot in [`RowSource::views`].
    pub run_indexes: Range<usize>,
}

impl BoundProjection {
    pub fn get_parts(
        &self,
        cell_index: usize,
        times: &Range<Timestamp>,
        budget: &mut BuildBudget,
    ) -> Result<CellParts<'_>, BuildError> {
        let BoundCell { cell, run_indexes, .. } = &self.cells[cell_index];
        cell.get_parts((&self.source, run_indexes.clone()), times, budget)
    }

    /// Returns whether most cells are not built, and too large for a scan to build them.
    pub fn is_mostly_missing(&self, cache: &ProjectionCache) -> bool {
        self.row_count > cache.min_scan_budget_rows.load(Ordering::Relaxed).saturating_mul(self.cells.len())
            && 2 * self.cells.iter().filter_map(|cell| cell.cell.get_largest_part(&self.source)).count()
                < self.cells.len()
    }
}

/// The rows that a projection has in one snapshot.
#[derive(Default)]
struct RowCounts {
    total: usize,
    /// In the runs that overlap the requested times.
    requested: usize,
}

impl<'a> Inputs<'a> {
    /// Returns nothing if some run is unsuitable: one with derived properties does not last, and very many sections are
    /// not cached. It omits the sealed runs that share no part with a row from `start_time` on.
    pub fn new(
        (inputs, start_time): (&[(Snapshot, HashRange)], Timestamp),
        dictionaries: &'a DictionaryCache,
        cache: &'a Arc<ProjectionCache>,
        thread_count: usize,
    ) -> Option<Self> {
        let min_time = start_time.saturating_sub(MAX_MERGED_SPAN);
        let inputs =
            Vec::from_iter(inputs.iter().map(|(snapshot, range)| (snapshot.omit_windows_before(min_time), *range)));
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
            if largest_view.run().open_reader().dictionary(index)?.len() >= self.dictionaries.max_eager_code_count {
                return Ok(None);
            }
        }
        Ok(Some(self.bind_column(field)?).filter(|column| column.id_count.is_some()))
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
        let max_build_rows = self.cache.get_max_build_rows();
        let cell_rows = (max_build_rows / self.thread_count / 2).clamp(CELL_ROWS.start, CELL_ROWS.end);
        let cell_rows = self.cache.forced_cell_rows.unwrap_or(cell_rows);
        let fits_build = |counts: &RowCounts| counts.requested.min(2 * cell_rows) <= max_build_rows;
        if !row_counts.iter().all(fits_build) || attributes.iter().map(count_planes).sum::<usize>() > MAX_PLANE_COUNT {
            return Ok(None);
        }
        let request = Request {
            subject: &subject,
            attributes: &Vec::from_iter(attributes.iter().map(|column| column.field.clone())),
            extent: Extent {
                start_time: times.start,
                row_count: self.inputs.iter().zip(&row_counts).map(scale_rows).sum(),
                hash_count: self.inputs.iter().map(|(_, range)| range.width()).sum(),
            },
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
        let (request_time, row_count, requested_count) =
            (admission.request_time, request.extent.row_count, attributes.len());
        let Some(projection) = self.choose_projection(&subject, &admission, key.as_ref()) else { return Ok(None) };
        let Some(attributes) = self.choose_attributes((&subject, &projection), &admission.attributes, attributes)?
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
            needed_attribute_count: match origin {
                Origin::Query => requested_count,
                Origin::WarmUp => attributes.len(),
            },
            attributes,
            refused_attributes: projection.refused_attributes.clone(),
            has_exact_times: subject.parent.is_some(),
            has_overlaps: subject.parent.as_ref().is_none_or(|parent| parent.parent.is_none()),
        };
        let id_bytes = projection.key_ids.as_ref().filter(|_| starts.is_none()).map_or(0, |ids| ids.memory_bytes());
        Ok(Some(BoundProjection { subject, source, cells, cell_counts, id_bytes, row_count, request_time }))
    }

    /// Returns the admitted projection or, if there is none with the ids of `key`, a new one.
    fn choose_projection(
        &self,
        subject: &Subject,
        admission: &Admission,
        key: Option<&BoundColumn>,
    ) -> Option<Arc<Projection>> {
        let has_ids = |projection: &Arc<Projection>| {
            key.zip(projection.key_ids.as_ref()).is_none_or(|(key, ids)| key.has_id_space(ids))
        };
        admission.projection.clone().filter(has_ids).or_else(|| {
            let projection = Arc::new(Projection::new(key.map(BoundColumn::get_id_space)));
            self.cache.replace_projection(subject, admission.projection.as_ref(), &projection).then_some(projection)
        })
    }

    /// Returns the attributes for new parts of `projection`, `columns` first. It adds those to the projection, or returns
    /// nothing if they are not worth a new build. `requested` is [`Admission::attributes`].
    fn choose_attributes(
        &self,
        (subject, projection): (&Subject, &Projection),
        requested: &[(Field, bool)],
        mut columns: Vec<BoundColumn>,
    ) -> Result<Option<Vec<Attribute>>, StorageError> {
        let refused_fields = projection.refused_attributes.lock().clone();
        if columns.iter().any(|column| refused_fields.contains(&column.field)) {
            return Ok(None);
        }
        let (fields, needed_count) = (projection.attributes.lock().clone(), columns.len());
        let is_new = |column: &&BoundColumn| fields.iter().flatten().all(|field| *field != column.field);
        let is_worth_build = |column: &BoundColumn| requested.contains(&(column.field.clone(), true));
        if fields.is_some() && !columns.iter().filter(is_new).all(is_worth_build) {
            return Ok(None);
        }
        let is_extended = fields.is_none() || columns.iter().any(|column| is_new(&column));
        let sum_planes = |columns: &[BoundColumn]| columns.iter().map(count_planes).sum::<usize>();
        let has_field = |columns: &[BoundColumn], field: &Field| columns.iter().any(|column| column.field == *field);
        for field in fields.iter().flatten().filter(|field| !refused_fields.contains(field)) {
            if !has_field(&columns, field) {
                columns.extend(self.bind_attribute(field)?);
            }
        }
        // Attributes that do not fit together would otherwise replace each other with every query.
        let large_count = columns.iter().filter(|column| column.has_many_ids()).count();
        if is_extended && (sum_planes(&columns) > MAX_PLANE_COUNT || large_count > MAX_LARGE_ATTRIBUTE_COUNT) {
            return Ok(None);
        }
        // Their dictionaries may have grown.
        while columns.len() > needed_count && sum_planes(&columns) > MAX_PLANE_COUNT {
            columns.pop();
        }
        for (field, _) in requested.iter().filter(|(field, _)| is_extended && subject.key.as_ref() != Some(field)) {
            if !has_field(&columns, field)
                && let Some(column) = self.bind_attribute(field)?
                && !column.has_many_ids()
                && sum_planes(&columns) + count_planes(&column) <= MAX_OPTIONAL_PLANE_COUNT
            {
                columns.push(column);
            }
        }
        if is_extended || fields.is_some_and(|fields| fields.len() != columns.len()) {
            *projection.attributes.lock() = Some(columns.iter().map(|column| column.field.clone()).collect());
        }
        let mut planes = 0..0;
        let create_attribute = |column: BoundColumn| {
            planes = planes.end..planes.end + count_planes(&column);
            Attribute { column, planes: planes.clone() }
        };
        Ok(Some(columns.into_iter().map(create_attribute).collect()))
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
    attribute
        .id_count
        .filter(|_| !attribute.has_many_ids())
        .map_or(0, |count| count.next_power_of_two().ilog2() as usize)
}

fn count_rows(snapshot: &Snapshot, event_types: &[String], times: &Range<Timestamp>) -> RowCounts {
    let mut counts = RowCounts::default();
    for view in snapshot.runs() {
        let (run, type_codes) = (view.run(), RowSource::list_type_codes(event_types, view));
        let blocks = run.blocks().iter().enumerate();
        let blocks = blocks.filter(|(_, info)| info.hash_range().intersect(view.hash_range()).is_some());
        let sections = blocks.flat_map(|(index, _)| type_codes.iter().map(move |code| (index, *code)));
        let row_count: usize = sections.filter_map(|(index, code)| run.count_section_rows(index, code)).sum();
        counts.total += row_count;
        counts.requested += if overlaps_times(run, times) { row_count } else { 0 };
    }
    counts
}
