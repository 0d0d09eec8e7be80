//! Counts the rows that a load drops because an earlier row has their identity.

use userseq_model::{DuplicateCounts, Event, OwnedId, PropertyType, TypeCounts, Value, describe_conflict};

use super::table::Table;
use super::users::User;
use crate::format::Cell;
use crate::{Result, RunReader, TextBuffer};

/// Two rows of one identity, whose strings are codes of the run that is being built.
struct Conflict {
    user_id: OwnedId,
    timestamp: i64,
    event_id: OwnedId,
    /// Each row's cell of every property.
    cells: [Vec<Cell>; 2],
}

/// The rows of one event type in one run.
#[derive(Default)]
pub(super) struct DroppedRows {
    counts: TypeCounts,
    first_conflict: Option<Box<Conflict>>,
}

impl DroppedRows {
    /// Counts `row_count` more rows, whether they are kept or not.
    pub fn add_rows(&mut self, row_count: usize) {
        self.counts.row_count += row_count as u64;
    }

    /// Records that `dropped_row` of `user` has the identity of `kept_row`.
    pub fn record_drop(&mut self, table: &Table, user: User, kept_row: u32, dropped_row: u32) {
        let iter_cells = |row| table.properties.iter().map(move |property| property.cells.get(row));
        let is_equal = |(left, right): (Cell, Cell)| left == right || (left.code, right.code) == (0, 0);
        if iter_cells(kept_row).zip(iter_cells(dropped_row)).all(is_equal) {
            return self.counts.duplicate_count += 1;
        }
        self.counts.conflict_count += 1;
        self.first_conflict.get_or_insert_with(|| {
            Box::new(Conflict {
                user_id: table.users.get_id(user).into(),
                timestamp: table.timestamps[kept_row as usize],
                event_id: table.get_event_id(kept_row).into(),
                cells: [kept_row, dropped_row].map(|row| iter_cells(row).collect()),
            })
        });
    }
}

/// Adds `dropped_rows`, which are indexed by the type codes of `run`, to `counts`.
pub(super) fn add_counts(dropped_rows: Vec<DroppedRows>, run: &RunReader, counts: &mut DuplicateCounts) -> Result<()> {
    let count_type = |(DroppedRows { counts: type_counts, first_conflict }, event_type): (_, &String)| {
        let describe = |Conflict { user_id, timestamp, event_id, cells }| {
            let [first, later] = cells.map(|cells| {
                let values = cells.into_iter().enumerate().filter(|(_, cell)| cell.code != 0);
                let properties = values.map(|(index, cell)| read_value(run, index, cell)).collect::<Result<_>>()?;
                let (user_id, event_id) = (user_id.clone(), event_id.clone());
                Result::Ok(Event { user_id, timestamp, event_type: event_type.clone(), event_id, properties })
            });
            Result::Ok(describe_conflict(&first?, &later?))
        };
        let conflict = first_conflict.map(|conflict| describe(*conflict)).transpose()?;
        Ok((event_type.clone(), TypeCounts { conflict, ..type_counts }))
    };
    counts.extend(dropped_rows.into_iter().zip(run.event_types()).map(count_type).collect::<Result<Vec<_>>>()?);
    Ok(())
}

/// Returns the name and the value of `cell`, which is not null.
fn read_value(run: &RunReader, property_index: usize, cell: Cell) -> Result<(String, Value)> {
    let property = &run.footer.dictionaries.properties[property_index].property;
    let value = match property.property_type {
        PropertyType::String => {
            run.dictionary(property_index)?.get(cell.code as usize - 1, &mut TextBuffer::default())?.into()
        }
        PropertyType::Decimal => cell.to_number().map_or(Value::Null, |number| Value::Decimal(number.to_amount())),
        PropertyType::Boolean => Value::Boolean(cell.number != 0),
        PropertyType::Integer | PropertyType::Unknown => Value::Integer(cell.number),
    };
    Ok((property.name.clone(), value))
}
