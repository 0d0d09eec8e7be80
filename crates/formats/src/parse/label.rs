//! Ids, event types and `string` values, which a writer may have turned into floats, dates or words for null.

use jiff::civil::Date;
use userseq_model::query::strip_zero_fraction;
use userseq_model::{DateLabels, FloatLabels, IdSpelling, MICROS_PER_DAY, Setting, Timestamp};

use super::cell::MAX_EXACT_FLOAT;
use super::exponent::{has_lost_digits, is_spreadsheet_exponent};
use super::number::{is_plain_number, parse_integer};
use super::serial_date::{is_date_name, is_serial_date};
use super::timestamp::convert_property_time;
use super::{Cell, CellReader, Conventions, Problem, parse_plain_date};
use crate::names::Reserved;

/// What programs write for a missing id. Letter case matters, since `Nan` and `na` are also names.
const NULL_KEYS: [&str; 14] =
    ["NULL", "null", "Null", "(null)", "NA", "<NA>", "N/A", "n/a", "#N/A", "NaN", "nan", "None", "undefined", "\\N"];
/// The advertising id of a device that refuses tracking, with and without hyphens.
const NIL_UUIDS: [&str; 2] = ["00000000-0000-0000-0000-000000000000", "00000000000000000000000000000000"];
/// No longer text is a float, a version or a date.
pub(crate) const MAX_NUMBER_LENGTH: usize = 32;

impl CellReader<'_> {
    /// Returns the id or event type that `cell` stands for.
    #[inline(always)]
    pub(crate) fn normalize_key<'c>(&mut self, cell: Cell<'c>, reserved: Reserved) -> Result<Cell<'c>, Problem> {
        let (conventions, is_event_id) = (self.conventions, reserved == Reserved::EventId);
        match cell {
            Cell::Bare(text) if is_null_key(text.trim_ascii()) => {
                is_event_id.then_some(Cell::Null).ok_or(Problem::NullKey)
            }
            Cell::Bare(text) if may_be_number(text) && is_float_spelling(text) => {
                self.read_float_key(cell, text, reserved)
            }
            Cell::Bare(text) if reserved != Reserved::EventType && is_text_id(text) => {
                if let None | Some(FloatLabels::Text) = conventions.options.parsing.float_labels {
                    self.claim_setting((reserved.name(), text), IdSpelling::Text);
                }
                Ok(cell)
            }
            Cell::Quoted(_) | Cell::String(_) if has_exact_strings(conventions, reserved.name()) => Ok(cell),
            // One `event_id` for many events would drop them, so here even a string is null.
            Cell::String(text) if is_event_id && conventions.may_spell_null && is_null_key(text) => Ok(Cell::Null),
            Cell::Quoted(text) | Cell::String(text) | Cell::Number(text) if is_whole_float(text) => {
                self.read_float_key(cell, text, reserved)
            }
            Cell::Float(value) if is_whole_number(value) => {
                self.read_float_key(cell, &format!("{}.0", value as i64), reserved)
            }
            _ if reserved == Reserved::EventType => check_digits(cell),
            _ => Ok(cell),
        }
    }

    /// Converts `cell`, which is spelled like the whole float `text`.
    fn read_float_key<'c>(&mut self, cell: Cell<'c>, text: &str, reserved: Reserved) -> Result<Cell<'c>, Problem> {
        let (conventions, column) = (self.conventions, reserved.name());
        let has_text_ids = || conventions.has_text_ids(column);
        let option = match conventions.options.parsing.float_labels {
            Some(FloatLabels::Text) if !has_text_ids()? => None,
            option => option.map(merge_text_readings),
        };
        let setting = match cell {
            // A binary float has no spelling to keep.
            Cell::Float(_) if option == Some(FloatLabels::Text) => FloatLabels::Integer,
            _ => {
                let proof = matches!(cell, Cell::Float(_)).then_some(FloatLabels::Integer);
                self.choose_setting((column, text), option, proof, |_| match cell {
                    Cell::Quoted(_) | Cell::String(_) => Ok(FloatLabels::Text),
                    Cell::Bare(_) if conventions.is_table() && has_text_ids()? => Err(Problem::MixedIds),
                    _ => Ok(FloatLabels::Integer),
                })?
            }
        };
        let is_inferred = option.or(FloatLabels::find(&conventions.schema.parsing, column)).is_none();
        if is_inferred && matches!(cell, Cell::Bare(_)) && reserved != Reserved::EventType {
            self.claim_setting((column, text), IdSpelling::Float);
        }
        match (setting, cell) {
            (FloatLabels::Integer, _) => parse_float_label(text),
            (_, Cell::Number(text)) => Ok(Cell::String(text)),
            _ => Ok(cell),
        }
    }

    /// Returns the value that `cell` stands for in the `string` property `column`.
    #[inline(always)]
    pub(crate) fn normalize_label<'c>(&mut self, cell: Cell<'c>, column: &str) -> Result<Cell<'c>, Problem> {
        match cell {
            Cell::Bare(text) if may_be_number(text.trim_ascii()) => {
                self.read_numeric_label(cell, text.trim_ascii(), column)
            }
            Cell::Quoted(text) | Cell::String(text)
                if may_be_number(text) && !has_exact_strings(self.conventions, column) =>
            {
                self.read_numeric_label(cell, text, column)
            }
            Cell::Null | Cell::Bare(_) | Cell::Quoted(_) | Cell::String(_) => Ok(cell),
            Cell::Number(text) if is_whole_float(text) => self.read_float_label(cell, text, column),
            Cell::Float(value) if is_whole_number(value) => {
                self.read_float_label(cell, &format!("{}.0", value as i64), column)
            }
            // A midnight is a date in every zone.
            Cell::LocalTimestamp(time) | Cell::UnzonedInstant(time) if time % MICROS_PER_DAY == 0 => {
                self.conventions.options.record_midnight(column, matches!(cell, Cell::LocalTimestamp(_)));
                Ok(cell)
            }
            Cell::LocalTimestamp(time) if let Some(timezone) = self.conventions.get_timezone() => {
                Ok(convert_property_time(time, timezone).map_or(cell, Cell::Timestamp))
            }
            _ => check_digits(cell),
        }
    }

    /// Converts `cell`, whose `text` starts like a number.
    #[inline]
    fn read_numeric_label<'c>(&mut self, cell: Cell<'c>, text: &str, column: &str) -> Result<Cell<'c>, Problem> {
        let (options, is_bare) = (self.conventions.options.parsing, matches!(cell, Cell::Bare(_)));
        if strip_zero_fraction(text).is_some() {
            return self.read_float_label(cell, text, column);
        } else if is_bare && has_lost_digits(text) {
            let is_text = options.float_labels.is_some_and(|option| option != FloatLabels::Integer);
            return is_text.then_some(cell).ok_or(Problem::InexactId);
        }
        if is_bare && is_serial_date(text) {
            // The option applies to every column, so only `text` says something about this one.
            let option = options.date_labels.filter(|option| *option == DateLabels::Text);
            let setting = option.or(DateLabels::find(&self.conventions.schema.parsing, column));
            let has_dates = setting.map_or_else(|| is_date_name(column), |setting| setting == DateLabels::Date);
            return if has_dates { Err(Problem::SerialDateLabel) } else { Ok(cell) };
        }
        let Some(readings) = (!starts_with_iso_date(text)).then(|| parse_plain_date(text)).flatten() else {
            return Ok(cell);
        };
        let infer = |conventions: &Conventions| match is_bare {
            false => Ok(DateLabels::Text),
            true if conventions.is_stream() && has_declared_date_order(conventions) => Ok(DateLabels::Date),
            true => conventions.infer_setting(column)?.ok_or(Problem::AmbiguousDateLabel),
        };
        Ok(match self.choose_setting((column, text), options.date_labels, None, infer)? {
            DateLabels::Date => Cell::Date(get_midnight(self.choose_date(readings, (column, text))?)),
            DateLabels::Text => cell,
        })
    }

    /// Converts `cell`, which is spelled like the whole float `text`.
    fn read_float_label<'c>(&mut self, cell: Cell<'c>, text: &str, column: &str) -> Result<Cell<'c>, Problem> {
        let infer = |conventions: &Conventions| match cell {
            Cell::Quoted(_) | Cell::String(_) => Ok(FloatLabels::Text),
            Cell::Bare(_) => conventions.infer_setting(column)?.ok_or(Problem::AmbiguousFloatLabel),
            _ => Ok(conventions.infer_setting(column)?.unwrap_or(FloatLabels::Integer)),
        };
        let option = self.conventions.options.parsing.float_labels.map(merge_text_readings);
        match self.choose_setting((column, text), option, None, infer)? {
            FloatLabels::Integer => parse_float_label(text),
            FloatLabels::Text | FloatLabels::Verbatim => Ok(cell),
        }
    }
}

/// The strings of an export are already parsed, and those of a table follow only the dataset's settings for its key.
#[inline(always)]
fn has_exact_strings(conventions: &Conventions, column: &str) -> bool {
    let settings = &conventions.schema.parsing;
    let has_setting = || settings.float_labels.contains_key(column) || settings.date_labels.contains_key(column);
    conventions.is_export || (conventions.is_table() && !has_setting())
}

fn has_declared_date_order(conventions: &Conventions) -> bool {
    conventions.options.parsing.date_order.or(conventions.schema.parsing.date_order).is_some()
}

fn merge_text_readings(option: FloatLabels) -> FloatLabels {
    if option == FloatLabels::Verbatim { FloatLabels::Text } else { option }
}

/// Fails if `cell` is a number that has lost digits.
#[inline(always)]
fn check_digits(cell: Cell<'_>) -> Result<Cell<'_>, Problem> {
    match cell {
        Cell::Float(value) if value.abs() >= MAX_EXACT_FLOAT => Err(Problem::InexactId),
        Cell::InexactNumber(_) => Err(Problem::InexactId),
        Cell::Number(text) if has_lost_digits(text) => Err(Problem::InexactId),
        _ => Ok(cell),
    }
}

#[inline(always)]
fn is_whole_number(value: f64) -> bool {
    value.fract() == 0.0 && value.abs() < MAX_EXACT_FLOAT
}

/// Returns `false` if `text` is certainly no number, version or date.
#[inline(always)]
pub(crate) fn may_be_number(text: &str) -> bool {
    text.len() <= MAX_NUMBER_LENGTH && matches!(text.as_bytes(), [b'0'..=b'9' | b'-', ..])
}

#[inline(always)]
fn is_whole_float(text: &str) -> bool {
    may_be_number(text) && strip_zero_fraction(text).is_some()
}

#[inline]
pub(crate) fn starts_with_iso_date(text: &str) -> bool {
    matches!(text.as_bytes(), [b'0'..=b'9', _, _, _, b'-', _, _, b'-', _, _, ..])
}

fn get_midnight(date: Date) -> Timestamp {
    date.duration_since(jiff::civil::date(1970, 1, 1)).as_hours() / 24 * MICROS_PER_DAY
}

#[inline(always)]
pub(crate) fn is_null_key(text: &str) -> bool {
    text.len() <= "undefined".len()
        && matches!(text.as_bytes(), [b'N' | b'n' | b'(' | b'<' | b'#' | b'u' | b'\\', .., b')' | b'>' | b'A'..])
        && NULL_KEYS.contains(&text)
}

/// Returns whether `cell` of a column of `--user-id` names no user.
#[inline]
pub(crate) fn is_placeholder_id(cell: Cell<'_>) -> bool {
    match cell {
        Cell::Bare(text) | Cell::Quoted(text) | Cell::String(text) => {
            let text = text.trim_ascii();
            text.is_empty() || is_null_key(text) || NIL_UUIDS.contains(&text)
        }
        _ => matches!(cell, Cell::Null),
    }
}

/// Returns whether `text` is a whole float such as `101.0`, or one in Java's notation such as `1.2345678E7`.
#[inline]
pub fn is_float_spelling(text: &str) -> bool {
    let is_scientific = || matches!(text.as_bytes(), [b'1'..=b'9', b'.', ..]) && text.contains(['E', 'e']);
    strip_zero_fraction(text).is_some() || (is_scientific() && is_plain_number(text) && !is_spreadsheet_exponent(text))
}

/// Returns whether `text` is an id such as `07` or `1.10`, which a float would have changed.
#[inline]
pub(crate) fn is_text_id(text: &str) -> bool {
    match text.bytes().find(|byte| !byte.is_ascii_digit()) {
        None => matches!(text.as_bytes(), [b'0', _, ..]),
        Some(b'.') => text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') && !is_float_spelling(text),
        Some(_) => false,
    }
}

fn parse_float_label(text: &str) -> Result<Cell<'static>, Problem> {
    let integer = parse_integer(strip_zero_fraction(text).unwrap_or(text));
    integer.filter(|value| (*value as f64).abs() < MAX_EXACT_FLOAT).map(Cell::Integer).ok_or(Problem::InexactId)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fast_check_of_null_keys_omits_none() {
        assert!(NULL_KEYS.into_iter().all(is_null_key));
    }
}
