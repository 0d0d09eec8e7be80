//! Records every value that an earlier write of the same row may have stored in another way: under an earlier release,
//! from another format, beside other rows, or before its property had a type. See [`crate::reload`].

use userseq_model::{OldValue, Respelling, Timestamp, format_timestamp};

use crate::binding::{Binding, Target};
use crate::formula::unescape_formula;
use crate::names::Reserved;
use crate::parse::{Cell, IdValue, Number, is_null_marker, list_zoned_readings, may_be_instant};

/// Collects the respellings of one batch.
#[derive(Default)]
pub(crate) struct RespellingLog {
    respellings: Vec<Respelling>,
    /// The index of the last respelling of each target.
    last_indexes: Vec<(Target, usize)>,
}

impl RespellingLog {
    pub(crate) fn add(&mut self, binding: &Binding, target: Target, row: usize, old_value: OldValue) {
        if binding.is_table() {
            return;
        }
        match self.last_indexes.iter_mut().find(|entry| entry.0 == target) {
            Some((_, index)) => {
                let last = &mut self.respellings[*index];
                if last.rows.end == row && last.old_value == old_value {
                    last.rows.end += 1;
                    return;
                }
                *index = self.respellings.len();
            }
            None => self.last_indexes.push((target, self.respellings.len())),
        }
        self.respellings.push(Respelling {
            rows: row..row + 1,
            column: binding.get_name(target).to_owned(),
            old_value,
        });
    }

    /// Adds the other readings of `cell`, which is an id, an event type or a label.
    #[inline(always)]
    pub(crate) fn add_text(
        &mut self,
        binding: &Binding,
        target: Target,
        row: usize,
        cell: Cell<'_>,
        is_respelled: bool,
    ) {
        let is_property = matches!(target, Target::Property(_));
        let mut add = |old_value| self.add(binding, target, row, old_value);
        match cell {
            // Text keeps the local time, as earlier releases did.
            Cell::LocalTimestamp(_) if is_respelled => {
                add(OldValue::SameInstant);
                add(OldValue::Instant(cell.format_value().unwrap_or_default().into_owned()));
            }
            Cell::Timestamp(_) | Cell::LocalTimestamp(_) | Cell::Date(_) => add(OldValue::SameInstant),
            _ if is_respelled => add(OldValue::Text(cell.format_value().unwrap_or_default().into_owned())),
            Cell::Bare(text) | Cell::Quoted(text) | Cell::String(text) if is_property && may_be_instant(text) => {
                add(OldValue::SameInstant);
                for time in binding.conventions.options.timezone.iter().flat_map(|zone| list_zoned_readings(text, zone))
                {
                    add(OldValue::Instant(format_timestamp(time)));
                }
            }
            // A program that saves an export again keeps the escape of a formula, and drops the mark of its header.
            Cell::Bare(text) | Cell::Quoted(text) if unescape_formula(text).len() < text.len() => {
                add(OldValue::Text(unescape_formula(text).to_owned()));
            }
            // Such a word was null while the property had no type.
            Cell::Bare(text) if is_property && text.len() <= "<NA>".len() && is_null_marker(text) => {
                add(OldValue::Null)
            }
            _ => {}
        }
        cell.visit_label_readings(is_respelled, |text| add(OldValue::Text(text)));
    }

    /// Adds the other reading of `cell`, which was read as the event's `timestamp`.
    #[inline(always)]
    pub(crate) fn add_timestamp(&mut self, binding: &Binding, row: usize, cell: Cell<'_>, timestamp: Timestamp) {
        if let Some(shift) = cell.find_timestamp_shift(timestamp) {
            self.add(binding, Target::Reserved(Reserved::Timestamp), row, OldValue::ShiftedTimestamp(shift));
        }
    }

    /// Adds the other readings of `cell`, which was read as `number`.
    #[inline(always)]
    pub(crate) fn add_number(&mut self, binding: &Binding, target: Target, row: usize, cell: Cell<'_>, number: Number) {
        if number.is_rounded_to_tie() {
            self.add(binding, target, row, OldValue::Text(cell.format_value().unwrap_or_default().into_owned()));
        }
        if let Some(text) = cell.find_other_separator_reading(number) {
            self.add(binding, target, row, OldValue::Text(text));
        }
    }

    /// Adds the readings of `cell` as an event id, which `column` was before it became the property `target`.
    #[cold]
    pub(crate) fn add_former_id(
        &mut self,
        binding: &Binding,
        target: Target,
        row: usize,
        column: &str,
        cell: Cell<'_>,
    ) {
        // The quotes did not count in a row whose timestamp is quoted.
        let respelled =
            cell.remove_quotes().respell_key(Reserved::EventId, column, &binding.conventions).ok().flatten();
        for reading in std::iter::once(cell).chain(respelled).filter(|_| !matches!(cell, Cell::Null)) {
            let text = match reading.to_id() {
                Ok(Some(IdValue::Integer(id))) => id.to_string(),
                Ok(Some(IdValue::Parsed(id))) => id.to_string(),
                Ok(None) => {
                    self.add(binding, target, row, OldValue::Null);
                    continue;
                }
                Err(_) => continue,
            };
            self.add(binding, Target::Reserved(Reserved::EventId), row, OldValue::Text(text));
        }
    }

    /// Returns the respellings of a batch of `row_count` rows. A rejected row has left its own to the next one.
    pub(crate) fn finish(mut self, row_count: usize) -> Vec<Respelling> {
        self.respellings.iter_mut().for_each(|respelling| respelling.rows.end = respelling.rows.end.min(row_count));
        self.respellings.retain(|respelling| !respelling.rows.is_empty());
        self.respellings
    }
}
