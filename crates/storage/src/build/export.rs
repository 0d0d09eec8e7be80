//! Decodes runs back into event batches.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::{EventBatch, HashRange, PropertyColumn, PropertyType};

use super::BuildPlan;
use super::table::{Table, TableProperty};
use super::users::UserGroups;
use crate::format::Container;
use crate::{Result, RunView};

const BATCH_ROWS: usize = 1 << 16;
const CHUNK_ROWS: usize = 1 << 18;

/// Reads the visible rows of `range` in ascending order of user hash.
pub(crate) fn read_batches(runs: Arc<[RunView]>, range: HashRange) -> impl Iterator<Item = Result<EventBatch>> + Send {
    let row_count: usize =
        runs.iter().filter_map(|view| Some(view.run.estimate_rows(view.hash_range.intersect(range)?))).sum();
    let mut last_containers = Vec::new();
    range.split(row_count.div_ceil(CHUNK_ROWS)).flat_map(move |chunk| -> Box<dyn Iterator<Item = _> + Send> {
        match read_table(&runs, chunk, &mut last_containers) {
            Ok(table) => Box::new(split_into_batches(table).map(Ok)),
            Err(error) => Box::new(iter::once(Err(error))),
        }
    })
}

/// `last_containers` keeps the columns that were read in memory for the next call.
fn read_table(runs: &[RunView], range: HashRange, last_containers: &mut Vec<Container>) -> Result<Table> {
    let plan = BuildPlan::for_runs(runs.iter().map(|view| (view, &[][..])));
    let mut table = Table::new(plan.properties.clone());
    let mut readers = plan.open_readers(&mut table, range)?;
    readers.iter_mut().try_for_each(|reader| reader.read_range(range, &mut table))?;
    *last_containers = readers.into_iter().map(|reader| reader.last_container).collect();
    Ok(table)
}

/// Returns the rows of `table` that are not excluded, grouped by user.
fn split_into_batches(mut table: Table) -> impl Iterator<Item = EventBatch> {
    let groups = table.take_user_groups();
    let row_count = groups.rows.len();
    (0..row_count)
        .step_by(BATCH_ROWS)
        .map(move |start| create_batch(&table, &groups, start..row_count.min(start + BATCH_ROWS)))
}

/// Decodes the rows at `positions` in `groups`.
pub(super) fn create_batch(table: &Table, groups: &UserGroups, positions: Range<usize>) -> EventBatch {
    let rows = &groups.rows[positions.clone()];
    let indexes = || rows.iter().map(|&row| row as usize);
    let create_property = |column: &TableProperty| Some((column.property.name.clone(), create_column(column, rows)?));
    let mut batch = EventBatch {
        timestamps: indexes().map(|row| table.timestamps[row]).collect(),
        event_types: indexes()
            .map(|row| Some(table.event_types.entries().get(table.type_codes[row] as usize)))
            .collect(),
        properties: table.properties.iter().filter_map(create_property).collect(),
        ..EventBatch::default()
    };
    let mut user_index = groups.offsets.partition_point(|&offset| offset as usize <= positions.start) - 1;
    for (row, position) in indexes().zip(positions) {
        user_index += usize::from(groups.offsets[user_index + 1] as usize == position);
        batch.user_ids.push(table.users.get_id(groups.users[user_index]));
        batch.event_ids.push(table.event_ids.get(row));
    }
    batch
}

fn create_column(column: &TableProperty, rows: &[u32]) -> Option<PropertyColumn> {
    let get_text = |&row: &u32| Some(column.dictionary.entries().get(column.get_code(row).checked_sub(1)? as usize));
    let collect_numbers =
        || rows.iter().map(|&row| (column.get_code(row) != 0).then(|| column.numbers[row as usize])).collect();
    Some(match column.property.property_type {
        PropertyType::Unknown => return None,
        PropertyType::String => PropertyColumn::String(rows.iter().map(get_text).collect()),
        PropertyType::Integer => PropertyColumn::Integer(collect_numbers()),
        PropertyType::Decimal => PropertyColumn::Decimal(rows.iter().map(|&row| column.get_decimal(row)).collect()),
        PropertyType::Boolean => PropertyColumn::Boolean(collect_numbers()),
    })
}
