//! Sums a count and an amount for the groups of scattered events, without hashing.
//!
//! The events are listed by their [packed ids](super::id_layout). Once they are numerous enough to pay for an
//! [`IdTable`](crate::scan::IdTable) they move there, and otherwise each becomes a row of its own.

use std::sync::Arc;

use crate::control::get_heap_bytes;
use crate::memory::{push_charged, reserve_charged};
use crate::scan::events::source::FieldColumn;
use crate::scan::{EventRef, GroupSums, IdLayout, Plan, SharedIdTables};

/// Clearing and ranking this many ids costs about as much as one row.
const IDS_PER_EVENT: usize = 32;
/// The fewest events that share one lock of a table.
const MIN_FLUSHED_LEN: usize = 2048;
/// How many events ahead their fields are loaded.
const PREFETCH_DISTANCE: usize = 32;
/// Bounds the memory of a table.
const MAX_RUN_INDEX_COUNT: usize = 1 << 20;

/// A row has a count and an amount for each of several *columns*.
#[derive(Clone)]
pub(crate) struct EventSums {
    plan: Arc<Plan>,
    id_tables: Arc<SharedIdTables>,
    shifts: [u32; 2],
    /// Per column: the packed id of each pending event, and its count and amount.
    columns: Vec<(Vec<u32>, Vec<[i64; 2]>)>,
    /// The column, the packed id and the amount of the events whose amount exceeds 64 bits.
    wide_amounts: Vec<(usize, u32, i128)>,
    has_table: bool,
}

impl EventSums {
    /// Returns the sums, if the breakdown of `plan` has an [`IdLayout`] and no periods. The node's counters are the counts
    /// and the amounts shifted left by `shifts`.
    pub fn new(plan: &Arc<Plan>, column_count: usize, shifts: [u32; 2]) -> Option<Self> {
        let layout = IdLayout::new(plan).filter(|layout| layout.max_run_index_count <= MAX_RUN_INDEX_COUNT)?;
        plan.calendar.is_none().then(|| Self {
            plan: plan.clone(),
            id_tables: Arc::new(SharedIdTables::new(layout).with_shifts(&shifts.repeat(column_count))),
            shifts,
            columns: vec![Default::default(); column_count],
            wide_amounts: Vec::new(),
            has_table: false,
        })
    }

    /// Adds 1 and the corresponding one of `amounts` to `column` of the group of each of `events`.
    pub fn add_events(&mut self, column: usize, events: &[EventRef], amounts: &[i128]) {
        let (layout, (ids, rows)) = (&self.id_tables.layout, &mut self.columns[column]);
        let start = ids.len();
        reserve_charged(ids, start + events.len());
        reserve_charged(rows, start + events.len());
        let prefetch_fields = |event: &EventRef| event.prefetch_fields(self.plan.breakdown.len());
        events.iter().take(PREFETCH_DISTANCE).for_each(prefetch_fields);
        ids.extend(events.iter().enumerate().map(|(index, event)| {
            events.get(index + PREFETCH_DISTANCE).into_iter().for_each(prefetch_fields);
            match &event.source.fields[layout.main_index] {
                FieldColumn::Text { codes, ids } => ids.prefetch_id(codes.get(event.row) as u32),
                _ => 0,
            }
        }));
        for (id, event) in ids[start..].iter_mut().zip(events) {
            *id = match &event.source.fields[layout.main_index] {
                FieldColumn::Text { ids, .. } => ids.get_id(*id as usize),
                field => field.get_id(event.row),
            };
        }
        for (field_index, radix) in layout.radixes.into_iter().enumerate().filter(|(_, radix)| *radix > 1) {
            let pairs = ids[start..].iter_mut().zip(events);
            pairs.for_each(|(id, event)| *id = *id * radix + event.source.fields[field_index].get_id(event.row));
        }
        rows.extend(ids[start..].iter().zip(amounts).map(|(id, amount)| {
            let narrow_amount = i64::try_from(*amount).unwrap_or_else(|_| {
                push_charged(&mut self.wide_amounts, (column, *id, *amount));
                0
            });
            [1, narrow_amount]
        }));
        if ids.len() >= MIN_FLUSHED_LEN {
            self.flush();
        }
    }

    /// Moves the pending events to the table, if there is one or they pay for it.
    fn flush(&mut self) {
        let id_count = self.id_tables.layout.count_indexes(&self.plan);
        self.has_table |= self.columns.iter().any(|(ids, _)| ids.len() * IDS_PER_EVENT >= id_count);
        if self.has_table {
            let mut table = self.id_tables.lock_table(2 * self.columns.len(), id_count);
            for (column, (ids, rows)) in self.columns.iter_mut().enumerate() {
                table.add_shifted_rows(2 * column, ids, rows);
                ids.clear();
                rows.clear();
            }
            for (column, id, amount) in self.wide_amounts.drain(..) {
                table.add_wide_counter(id, 2 * column + 1, amount << self.shifts[1]);
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let column_bytes = self.columns.iter().map(|(ids, rows)| get_heap_bytes(ids) + get_heap_bytes(rows));
        column_bytes.sum::<usize>() + get_heap_bytes(&self.wide_amounts)
    }

    pub fn finish(mut self, output: &mut GroupSums) {
        self.flush();
        let (mut row, row_count) =
            (vec![0; 2 * self.columns.len()], self.columns.iter().map(|(ids, _)| ids.len()).sum());
        let mut add_row = |column: usize, id: u32, counters: [i128; 2]| {
            row.fill(0);
            (0..2).for_each(|index| row[2 * column + index] = counters[index] << self.shifts[index]);
            output.add_row(&self.plan, &self.id_tables.layout.unpack_key(id), row_count, &row);
        };
        for (column, (ids, rows)) in self.columns.iter().enumerate() {
            ids.iter().zip(rows).for_each(|(id, row)| add_row(column, *id, row.map(i128::from)));
        }
        self.wide_amounts.iter().for_each(|(column, id, amount)| add_row(*column, *id, [0, *amount]));
        if self.has_table {
            output.add_id_tables(self.id_tables);
        }
    }
}
