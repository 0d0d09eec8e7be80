//! The reserved columns of one row, and their conversion.

use std::borrow::Cow;

use userseq_model::{Id, Timestamp};

use crate::names::{ColumnNames, Reserved};
use crate::parse::{Cell, CellReader, IdValue, Problem, is_placeholder_id, parse_positive_integer};

/// The cells, indexed by [`Reserved`], each with the file's name for its column.
#[derive(Default)]
pub(crate) struct ReservedCells<'a>([Option<(&'a str, Cell<'a>)>; Reserved::ALL.len()]);

/// The values of a valid row.
pub(crate) struct ReservedValues<'a> {
    pub user_id: IdValue<'a>,
    pub timestamp: Timestamp,
    pub event_type: Cow<'a, str>,
    pub event_id: IdValue<'a>,
}

impl<'a> ReservedCells<'a> {
    /// Adds the `cell` of the file's `column`. Of several columns of `--user-id`, the first that names a user counts.
    #[inline(always)]
    pub(crate) fn insert(
        &mut self,
        names: &ColumnNames,
        reserved: Reserved,
        column: &'a str,
        cell: Cell<'a>,
    ) -> Result<(), Problem> {
        if let Some(other) = self.0[reserved as usize].replace((column, cell)) {
            let (other_rank, rank) = names.rank_user_id_columns([other.0, column]).ok_or(Problem::RepeatedColumn)?;
            let keeps_other = if other_rank < rank { !is_placeholder_id(other.1) } else { is_placeholder_id(cell) };
            if keeps_other {
                self.0[reserved as usize] = Some(other);
            }
        }
        Ok(())
    }

    /// Returns the cell, with the file's name for its column, if the row has that column.
    #[inline(always)]
    pub(crate) fn get(&self, reserved: Reserved) -> Option<(&'a str, Cell<'a>)> {
        self.0[reserved as usize]
    }

    /// Returns the cells with `user_id` as the value of that column.
    pub(crate) fn with_user_id(&self, user_id: &'a str) -> Self {
        let mut cells = self.0;
        cells[Reserved::UserId as usize].iter_mut().for_each(|(_, cell)| *cell = Cell::String(user_id));
        Self(cells)
    }

    /// A writer that quotes timestamps may quote floats and nulls too, so its quotes do not mark an id as text.
    #[inline(always)]
    pub(crate) fn has_quoted_timestamp(&self) -> bool {
        matches!(self.get(Reserved::Timestamp), Some((_, Cell::Quoted(_))))
    }

    /// Converts the cells, or returns the first column that is invalid.
    #[inline(always)]
    pub(crate) fn convert(
        &self,
        names: &'a ColumnNames,
        reader: &mut CellReader<'_>,
    ) -> Result<ReservedValues<'a>, (Reserved, Problem)> {
        let get_cell = |reserved| self.get(reserved).map_or_else(|| names.get_constant(reserved), |(_, cell)| cell);
        let locate = |reserved| move |problem| (reserved, problem);
        let user_id = match get_cell(Reserved::UserId) {
            cell if names.has_user_id_option() && is_placeholder_id(cell) => Err(Problem::PlaceholderUserId),
            // An event type loses the spaces around it, and so does the key that it is matched with.
            Cell::Bare(text) if reader.conventions.options.table_key.as_deref() == Some(Reserved::EventType.name()) => {
                self.convert_id(Cell::Bare(text.trim_ascii()), Reserved::UserId, reader)
            }
            cell => self.convert_id(cell, Reserved::UserId, reader),
        };
        let user_id = user_id.and_then(|id| id.ok_or(Problem::Missing)).map_err(locate(Reserved::UserId))?;
        let timestamp = get_cell(Reserved::Timestamp).to_timestamp(reader).map_err(locate(Reserved::Timestamp))?;
        let event_type = self.normalize_key(get_cell(Reserved::EventType), Reserved::EventType, reader);
        let event_type = event_type.and_then(Cell::to_event_type).map_err(locate(Reserved::EventType))?;
        let event_id = self.convert_id(get_cell(Reserved::EventId), Reserved::EventId, reader);
        let event_id = event_id.map_err(locate(Reserved::EventId))?;
        let generated_id = get_cell(Reserved::Occurrence).to_generated_id().map_err(locate(Reserved::Occurrence))?;
        let event_id = event_id.unwrap_or(IdValue::Parsed(Id::Generated(generated_id)));
        Ok(ReservedValues { user_id, timestamp, event_type, event_id })
    }

    /// No setting applies to an id of plain digits, which skips the checks for floats and words for null.
    #[inline(always)]
    fn convert_id(
        &self,
        cell: Cell<'a>,
        reserved: Reserved,
        reader: &mut CellReader<'_>,
    ) -> Result<Option<IdValue<'a>>, Problem> {
        match cell {
            Cell::Bare(text) | Cell::Number(text) if let Some(value) = parse_positive_integer(text) => {
                Ok(Some(IdValue::Parsed(Id::Integer(value))))
            }
            _ => self.normalize_key(cell, reserved, reader).and_then(Cell::to_id),
        }
    }

    #[inline(always)]
    fn normalize_key(
        &self,
        cell: Cell<'a>,
        reserved: Reserved,
        reader: &mut CellReader<'_>,
    ) -> Result<Cell<'a>, Problem> {
        match cell {
            Cell::Quoted(text) if self.has_quoted_timestamp() => match reader.normalize_key(Cell::Bare(text), reserved)
            {
                Ok(Cell::Bare(_)) | Err(Problem::NullKey | Problem::InexactId) => Ok(cell),
                outcome => outcome,
            },
            _ => reader.normalize_key(cell, reserved),
        }
    }
}
