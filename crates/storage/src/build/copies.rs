//! Resolves the copies of one event in a load without decoding them together: rows of one user and timestamp that have
//! one `event_id`, or no id and equal values. No [`EventKey`](super::large_user::EventKey) divides them.
//!
//! Invariant: the runs and the counts are those that `BlockBuilder` would give for all copies in one table.

use hashbrown::HashMap;
use userseq_model::{Amount, DuplicateCounts, Id, IdColumn, StoredDecimal, TypeCounts};

use super::large_user::{RowSet, TimeSlice, UserRows};
use crate::format::Container;
use crate::{Result, StoredId, StoredValue, TextBuffer};

/// Copies are numbered in at most this many passes, each of which sorts its share of them.
const MAX_PASS_COUNT: usize = 32;

/// Orders the copies of an event. The first is kept, or gets the lowest occurrence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct CopyPosition {
    min_occurrence: u32,
    origin: u32,
    /// An index into [`TimeSlice::parts`].
    part_index: u32,
    /// An index into the rows of that part.
    row_index: u32,
    /// The source's code of the event type.
    type_code: u32,
}

/// A value that is not null, with all its decimal places.
#[derive(PartialEq)]
enum ExactValue {
    Number(Amount),
    Text(String),
}

/// The copies of one event type that have an `event_id`.
struct TypeCopies<'a> {
    first: CopyPosition,
    first_values: Vec<(&'a str, ExactValue)>,
    first_conflict: Option<CopyPosition>,
    counts: TypeCounts,
}

impl<'a> TimeSlice<'a> {
    /// Gives each row its occurrence, so that keys divide the rows. All must be copies of one event without an id.
    pub(super) fn number_copies(mut self) -> Result<Self> {
        let pass_len = self.count_rows().div_ceil(MAX_PASS_COUNT);
        let mut occurrences = Vec::from_iter(self.parts.iter().map(|part| vec![0; part.count_rows()]));
        let (mut next_occurrences, mut last_position) = (HashMap::<&str, u32>::new(), None);
        loop {
            let positions = self.list_next_positions(last_position, pass_len)?;
            for position in &positions {
                let next_occurrence = next_occurrences.entry(self.get_event_type(position)).or_default();
                let occurrence = position.min_occurrence.max(*next_occurrence);
                occurrences[position.part_index as usize][position.row_index as usize] = occurrence;
                *next_occurrence = occurrence + 1;
            }
            last_position = positions.last().copied();
            if positions.len() < pass_len {
                break;
            }
        }
        for (part, occurrences) in self.parts.iter_mut().zip(occurrences) {
            part.set_occurrences(occurrences);
        }
        self.skipped_counts = Some(DuplicateCounts::default());
        Ok(self)
    }

    /// Keeps the first row of each event type, and the first that conflicts with it, which the build then describes.
    /// The others are only counted. All rows must have one `event_id`.
    pub(super) fn skip_copies(mut self) -> Result<Self> {
        let mut copies_by_type = HashMap::<&str, TypeCopies>::new();
        self.visit_positions(|position, _| {
            let (first_values, counts) = Default::default();
            let copies = TypeCopies { first: position, first_values, first_conflict: None, counts };
            let first = &mut copies_by_type.entry(self.get_event_type(&position)).or_insert(copies).first;
            *first = position.min(*first);
            Ok(())
        })?;
        for TypeCopies { first, first_values, .. } in copies_by_type.values_mut() {
            let part = &self.parts[first.part_index as usize];
            *first_values = read_values(part, &part.source.open_container(), first.row_index)?;
        }
        self.visit_positions(|position, container| {
            let copies = copies_by_type.get_mut(self.get_event_type(&position)).expect("the first pass saw the type");
            let part = &self.parts[position.part_index as usize];
            if read_values(part, container, position.row_index)? == copies.first_values {
                copies.counts.duplicate_count += u64::from(position != copies.first);
            } else {
                copies.first_conflict = Some(copies.first_conflict.map_or(position, |first| first.min(position)));
                copies.counts.conflict_count += 1;
            }
            Ok(())
        })?;

        let (mut kept_rows, mut type_counts) = (vec![Vec::new(); self.parts.len()], Vec::new());
        for (event_type, TypeCopies { first, first_conflict, mut counts, .. }) in copies_by_type {
            for CopyPosition { part_index, row_index, .. } in first_conflict.into_iter().chain([first]) {
                let row = self.parts[part_index as usize].get_row(row_index as usize);
                kept_rows[part_index as usize].push(row as u32);
            }
            counts.conflict_count -= u64::from(first_conflict.is_some());
            counts.row_count = counts.duplicate_count + counts.conflict_count;
            type_counts.push((event_type.to_owned(), counts));
        }
        for (part, mut rows) in self.parts.iter_mut().zip(kept_rows) {
            rows.sort_unstable();
            part.rows = RowSet::from_unsorted(rows);
        }
        self.parts.retain(|part| part.count_rows() > 0);
        self.skipped_counts.insert(DuplicateCounts::default()).extend(type_counts);
        Ok(self)
    }

    fn get_event_type(&self, position: &CopyPosition) -> &'a str {
        let event_types = &self.parts[position.part_index as usize].source.dictionaries().event_types;
        event_types.get(position.type_code as usize).map_or("", String::as_str)
    }

    /// Returns, in ascending order, the first `max_count` positions that follow `last_position`.
    fn list_next_positions(&self, last_position: Option<CopyPosition>, max_count: usize) -> Result<Vec<CopyPosition>> {
        let (mut positions, mut end) = (Vec::with_capacity(2 * max_count), None);
        self.visit_positions(|position, _| {
            if Some(position) > last_position && end.is_none_or(|end| position < end) {
                positions.push(position);
            }
            if positions.len() == 2 * max_count {
                end = Some(*positions.select_nth_unstable(max_count).1);
                positions.truncate(max_count);
            }
            Ok(())
        })?;
        positions.sort_unstable();
        positions.truncate(max_count);
        Ok(positions)
    }

    /// Calls `visit` with the position of each row, and with a reader of its source.
    fn visit_positions(&self, mut visit: impl FnMut(CopyPosition, &Container) -> Result<()>) -> Result<()> {
        for (part, part_index) in self.parts.iter().zip(0..) {
            let container = part.source.open_container();
            let (columns, type_codes) = (part.get_group(&container).columns, part.read_type_codes(&container)?);
            let (origins, mut row_index) = (container.read_column(&columns.origins)?, 0);
            for (page, first_row, indexes) in columns.event_ids.iter_range(part.get_bounds()) {
                let ids = page.read(&container)?;
                while row_index < part.count_rows() && part.get_row(row_index) < first_row + indexes.end {
                    let row = part.get_row(row_index);
                    let min_occurrence = match ids.get(row - first_row) {
                        StoredId::Plain(Id::Generated(id)) => {
                            IdColumn::reset_occurrence(IdColumn::GENERATED_TAG | u64::from(id.number as u32)) as u32
                        }
                        _ => 0,
                    };
                    let (origin, type_code) = (part.source.map_origin(origins.get(row)), type_codes.get(row) as u32);
                    let position =
                        CopyPosition { min_occurrence, origin, part_index, row_index: row_index as u32, type_code };
                    visit(position, &container)?;
                    row_index += 1;
                }
            }
        }
        Ok(())
    }
}

/// Returns the values of the row at `row_index` of `part` that are not null, sorted by name.
fn read_values<'a>(part: &UserRows<'a>, container: &Container, row_index: u32) -> Result<Vec<(&'a str, ExactValue)>> {
    let (group, dictionaries) = (part.get_group(container), part.source.dictionaries());
    let (row, mut values) = (part.get_row(row_index as usize), Vec::new());
    for descriptor in &group.columns.properties {
        let value = match descriptor.read_value(container, dictionaries, group.entry_offsets, row)? {
            None => continue,
            Some(StoredValue::Text(text)) => ExactValue::Text(text.spell(&mut TextBuffer::default()).to_owned()),
            Some(StoredValue::Integer(integer)) => ExactValue::Number(StoredDecimal::from_integer(integer).to_amount()),
            Some(StoredValue::Decimal(decimal)) => ExactValue::Number(decimal.to_amount()),
        };
        values.push((dictionaries.properties[descriptor.index].property.name.as_str(), value));
    }
    values.sort_unstable_by_key(|(name, _)| *name);
    Ok(values)
}
