//! Decides whether projections answer a count or a funnel, and which.

use std::sync::Arc;

use userseq_model::MICROS_PER_SECOND;
use userseq_model::query::{HoldConstant, MAX_BREAKDOWN_FIELDS, Matcher};
use userseq_storage::StorageError;

use super::binding::Inputs;
use super::columns::{BoundColumn, is_projectable};
use super::count::ProjectedCount;
use super::kernels::IdPrefix;
use super::nearest::MAX_WINDOW;
use super::selection::{ProjectedSelection, SelectionRequest};
use crate::ScanError;
use crate::analysis::Scan;
use crate::scan::{IdLayout, Plan, SharedIdTables};

/// Each combination of the values of the breakdown's attributes takes a pass over the bitmaps. A field with more values
/// than this is the key instead.
const MAX_PASS_COUNT: usize = 20;
/// Visiting a user costs about as much as counting this many of their rows in a projection.
const ROWS_PER_VISIT: usize = 128;
/// A query that the indexes of the runs restrict to a smaller share of the entries neither uses nor requests a projection.
const MIN_ENTRY_SHARE: f64 = 0.02;
/// With a shorter window, too many chains need the exact time of their start.
const MIN_WINDOW: i64 = 600 * MICROS_PER_SECOND;
/// A row of a later step takes ten times the memory of a start, so those steps may have only this fraction of the rows.
const MIN_STARTS_PER_LATER_ROW: usize = 3;

/// What to count in each group. The matchers are those of the first selections of the scan.
#[derive(Clone, Copy)]
pub(crate) enum Counted<'a> {
    /// The events and the users.
    Events(&'a Matcher),
    /// The users. If the pass for a funnel's later steps can count its own users on the way, `visited_selection` has the
    /// events that make it visit one.
    Users { matcher: &'a Matcher, visited_selection: Option<usize> },
    /// The users at each depth of a funnel with disjoint steps, whose only rules are its `window` and its `hold`. That
    /// must start with the first step, and include the second.
    Depths { steps: &'a [Matcher], window: i64, hold: Option<&'a HoldConstant> },
}

impl ProjectedCount {
    /// Plans a count by the breakdown of `scan`, in its range. Returns nothing if no projection can answer it, or none is
    /// built yet.
    pub fn new(scan: &Scan, counted: Counted) -> Result<Option<Self>, ScanError> {
        let (plan, query) = (scan.plan, scan.request.query());
        let fields = &query.breakdown;
        let is_supported = query.user_filters.is_empty()
            && query.sample.is_none()
            && plan.calendar.is_none()
            && !plan.range.is_empty()
            && fields.iter().enumerate().all(|(index, field)| is_projectable(field) && !fields[..index].contains(field))
            // That is the last attempt of a query that is short of memory.
            && !scan.control.is_sequential();
        let inputs = is_supported.then(|| {
            Inputs::new(
                (plan.inputs(), plan.range.start),
                scan.dictionaries,
                scan.projections,
                scan.pool.worker_count(),
            )
        });
        let Some(inputs) = inputs.flatten() else { return Ok(None) };
        if inputs.cache.forced_cell_rows.is_none()
            && scan.get_tasks().run_charged(|| plan.estimate_entry_share(0, scan.control))?? < MIN_ENTRY_SHARE
        {
            return Ok(None);
        }
        Ok(scan.get_tasks().run_charged(|| Self::bind_query(scan, &inputs, counted))??)
    }

    fn bind_query(scan: &Scan, inputs: &Inputs, counted: Counted) -> Result<Option<Self>, StorageError> {
        let (plan, fields) = (scan.plan, &scan.request.query().breakdown);
        let (first_matcher, held_index) = match counted {
            Counted::Events(matcher) | Counted::Users { matcher, .. } => (matcher, None),
            Counted::Depths { steps, hold: None, .. } => (&steps[0], None),
            Counted::Depths { steps, hold: Some(hold), .. } => {
                match fields.iter().position(|field| *field == hold.field) {
                    None => return Ok(None),
                    index => (&steps[0], index),
                }
            }
        };
        let mut breakdown = fields.iter().map(|field| inputs.bind_column(field)).collect::<Result<Vec<_>, _>>()?;
        let has_plan_ids = (breakdown.iter().zip(&plan.breakdown))
            .all(|(column, field)| column.get_dictionary().map(Arc::as_ptr) == field.dictionary().map(Arc::as_ptr));
        let Some((key_index, pass_count, layout)) =
            choose_layout(plan, &breakdown, held_index).filter(|_| has_plan_ids)
        else {
            return Ok(None);
        };
        let key = key_index.map(|index| breakdown[index].clone());
        let attributes = breakdown.iter().enumerate().filter(|(index, _)| Some(*index) != key_index);
        let attributes = attributes.map(|(_, column)| column.clone()).collect();
        let Some(request) = SelectionRequest::new((scan, inputs), (0, first_matcher), key.clone(), attributes)? else {
            return Ok(None);
        };
        let steps = match counted {
            // The latest start of another key may be the best one.
            Counted::Depths { hold: None, .. } if key.is_some() => None,
            Counted::Depths { window, .. } if window > MAX_WINDOW => None,
            _ if !is_worthwhile(plan, inputs, &request, counted) => {
                request.decline(inputs.cache);
                None
            }
            Counted::Depths { steps, window, hold } => bind_steps(
                (scan, inputs),
                request,
                (steps, window),
                (key, hold.map_or(0, |hold| hold.step_indexes.end)),
            )?,
            _ => request.bind(inputs, plan.range.clone(), None)?.map(|selection| vec![selection]),
        };
        let is_faster =
            |steps: &Vec<ProjectedSelection>| inputs.cache.forced_cell_rows.is_some() || !steps[0].is_faster_by_index();
        let Some(steps) = steps.filter(is_faster) else { return Ok(None) };
        // Unlike the pass over the missing cells, a plain scan can be shortened for a takeover.
        if let Some(step) = steps.iter().map(|step| &step.projection).find(|step| step.is_mostly_missing(inputs.cache))
        {
            inputs.cache.record_misses(
                scan.control,
                &step.subject,
                step.cells.iter().map(|cell| cell.cell.hash_range).collect(),
            );
            return Ok(None);
        }

        let source = &steps[0].projection.source;
        let list_pass_prefixes = |pass_index: u32| {
            let ids = fields
                .iter()
                .zip(layout.unpack_ids(pass_index))
                .enumerate()
                .filter(|(index, _)| Some(*index) != key_index);
            ids.map(|(_, (field, id))| (field.clone(), IdPrefix { free_bit_count: 0, value: id as usize })).collect()
        };
        if let Some((index, key)) = key_index.zip(source.key.as_ref()) {
            breakdown[index] = key.clone();
        }
        Ok(Some(Self {
            plan: plan.clone(),
            cache: inputs.cache.clone(),
            passes: (0..pass_count).map(list_pass_prefixes).collect(),
            steps,
            window: if let Counted::Depths { window, .. } = counted { window } else { 0 },
            counts_events: matches!(counted, Counted::Events(_)),
            breakdown,
            tables: Arc::new(SharedIdTables::new(layout)),
            idle_buffers: Default::default(),
        }))
    }
}

/// Returns whether the projection of `request` is faster than the users' entries and rows in the runs.
fn is_worthwhile(plan: &Plan, inputs: &Inputs, request: &SelectionRequest, counted: Counted) -> bool {
    let has_small_users = || inputs.count_rows(&request.subject.event_types) <= ROWS_PER_VISIT * inputs.count_users();
    let (has_key, reads_rows) =
        (request.subject.key.is_some(), request.subject.key.is_some() || request.has_attributes());
    inputs.cache.forced_cell_rows.is_some()
        || match counted {
            Counted::Users { visited_selection: None, .. } => has_key || (reads_rows && has_small_users()),
            Counted::Users { visited_selection: Some(index), .. } => {
                reads_rows && has_small_users() && 2 * plan.count_selected_rows(index) <= inputs.count_users()
            }
            Counted::Events(_) => reads_rows || has_small_users(),
            Counted::Depths { hold, .. } => hold.is_some() || has_small_users(),
        }
}

/// Returns a selection for each of `matchers`, if all have a projection. `starts` is the request for the first.
fn bind_steps(
    (scan, inputs): (&Scan, &Inputs),
    starts: SelectionRequest,
    (matchers, window): (&[Matcher], i64),
    (key, held_count): (Option<BoundColumn>, usize),
) -> Result<Option<Vec<ProjectedSelection>>, StorageError> {
    let mut requests = vec![starts];
    for (index, matcher) in matchers.iter().enumerate().skip(1) {
        let key = key.clone().filter(|_| index < held_count);
        let Some(mut request) = SelectionRequest::new((scan, inputs), (index, matcher), key, Vec::new())? else {
            return Ok(None);
        };
        request.skips_null_key |= index == 1 && requests[0].skips_null_key;
        request.subject.parent = Some(requests[usize::from(index > 1)].subject.clone().into());
        requests.push(request);
    }
    let row_counts = Vec::from_iter(requests.iter().map(|request| inputs.count_rows(&request.subject.event_types)));
    let is_worthwhile =
        window >= MIN_WINDOW && row_counts[1..].iter().sum::<usize>() * MIN_STARTS_PER_LATER_ROW <= row_counts[0];
    if !is_worthwhile && inputs.cache.forced_cell_rows.is_none() {
        return Ok(None);
    }
    // The cache must learn of every request, even if it refuses an earlier one.
    let (range, mut steps) = (&scan.plan.range, Vec::<Option<ProjectedSelection>>::new());
    for request in requests {
        let times = range.start..range.end + if steps.is_empty() { 0 } else { window };
        let starts = steps.first().and_then(Option::as_ref).map(|starts| &starts.projection);
        steps.push(request.bind(inputs, times, starts)?);
    }
    Ok(steps.into_iter().collect())
}

/// Returns the index in `breakdown` of the key, if one is needed, the number of passes, and the layout of the tables of
/// counters. The index of a row in those is its key times the number of passes, plus its pass.
fn choose_layout(
    plan: &Plan,
    breakdown: &[BoundColumn],
    held_index: Option<usize>,
) -> Option<(Option<usize>, u32, IdLayout)> {
    let id_counts = Vec::from_iter(breakdown.iter().map(|column| column.id_count.unwrap_or(usize::MAX)));
    let main_index = held_index.or((0..id_counts.len()).max_by_key(|index| id_counts[*index])).unwrap_or(0);
    let mut radixes = [1; MAX_BREAKDOWN_FIELDS];
    for (index, id_count) in id_counts.iter().enumerate().filter(|(index, _)| *index != main_index) {
        radixes[index] = Some(*id_count).filter(|count| *count <= MAX_PASS_COUNT)? as u32;
    }
    let minor_count = Some(radixes.iter().product()).filter(|count| *count <= MAX_PASS_COUNT as u32)?;
    let mut layout = IdLayout { main_index, radixes, minor_count, max_run_index_count: 0 };
    let group_count = id_counts.into_iter().fold(1, usize::saturating_mul);
    if group_count <= MAX_PASS_COUNT && held_index.is_none() {
        return Some((None, group_count as u32, layout));
    }
    if breakdown.iter().all(|column| column.get_dictionary().is_some()) {
        layout.max_run_index_count = IdLayout::new(plan)?.max_run_index_count;
    }
    Some((Some(main_index), minor_count, layout))
}
