//! Gives ids and labels the spelling that they have in a clean file, whatever their writer did to them.

use std::borrow::Cow;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use userseq_model::query::strip_zero_fraction;
use userseq_model::{MICROS_PER_DAY, Timestamp};

use super::cell::MAX_EXACT_FLOAT;
use super::exponent::{has_lost_digits, is_spreadsheet_exponent};
use super::number::{is_plain_number, parse_integer};
use super::timestamp::{choose_date, convert_property_time};
use super::{Cell, Conventions, Problem, parse_plain_date};
use crate::FloatLabels;
use crate::names::Reserved;

/// What programs write for a missing id. Letter case matters, since `Nan` and `na` are also names.
const NULL_KEYS: [&str; 14] =
    ["NULL", "null", "Null", "(null)", "NA", "<NA>", "N/A", "n/a", "#N/A", "NaN", "nan", "None", "undefined", "\\N"];
/// No longer text is a float, a version or a date.
pub(crate) const MAX_NUMBER_LENGTH: usize = 32;
/// With this many digits, `101.0` is far more often an id than a version.
const MIN_ID_DIGIT_COUNT: usize = 3;

/// What the unquoted CSV fields of a column prove about its labels. It is a union over values.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LabelEvidence {
    has_null: bool,
    /// A value such as `1.10` or `2.0.1`, beside which `2.0` is a version.
    has_dotted_text: bool,
    has_whole_float: bool,
    has_long_whole_float: bool,
    /// A date that is not spelled as in ISO 8601.
    has_respelled_date: bool,
    has_non_date: bool,
    /// An id such as `07` or `1.10`, which has not passed through a float.
    has_text_id: bool,
}

impl LabelEvidence {
    #[inline]
    pub(crate) fn observe(&mut self, cell: Cell<'_>) {
        match cell {
            Cell::Null => self.has_null = true,
            Cell::Bare(text) => {
                let (text, whole) = (text.trim_ascii(), strip_zero_fraction(text.trim_ascii()));
                let starts_with_digit = text.starts_with(|first: char| first.is_ascii_digit());
                self.has_whole_float |= whole.is_some();
                self.has_long_whole_float |= whole.is_some_and(|whole| whole.len() >= MIN_ID_DIGIT_COUNT);
                self.has_dotted_text = self.has_dotted_text
                    || (whole.is_none() && text.len() <= MAX_NUMBER_LENGTH && starts_with_digit && text.contains('.'));
                let is_date = parse_plain_date(text).is_some();
                self.has_respelled_date |= is_date && !starts_with_iso_date(text);
                self.has_non_date = self.has_non_date || (!is_date && !is_null_key(text));
            }
            _ => self.has_non_date = true,
        }
    }

    #[inline]
    pub(crate) fn observe_id(&mut self, cell: Cell<'_>) {
        let Cell::Bare(text) = cell else { return };
        self.has_whole_float = self.has_whole_float || is_float_spelling(text);
        self.has_text_id = self.has_text_id || is_text_id(text);
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.has_null |= other.has_null;
        self.has_dotted_text |= other.has_dotted_text;
        self.has_whole_float |= other.has_whole_float;
        self.has_respelled_date |= other.has_respelled_date;
        self.has_long_whole_float |= other.has_long_whole_float;
        self.has_non_date |= other.has_non_date;
        self.has_text_id |= other.has_text_id;
    }

    /// Returns the reading of labels such as `7.0`, if the column has one or proves that they are text.
    pub(crate) fn find_label_reading(self) -> Option<FloatLabels> {
        self.read_float_labels().ok().filter(|_| self.has_whole_float || self.has_dotted_text)
    }

    /// Returns whether labels such as `120.0` are integers in a file with some of these values and the option `float_labels`.
    pub(crate) fn may_have_float_labels(self, float_labels: Option<FloatLabels>) -> bool {
        float_labels
            .map_or(self.has_long_whole_float, |reading| reading == FloatLabels::Integer && self.has_whole_float)
    }

    pub(crate) fn has_respelled_date(self) -> bool {
        self.has_respelled_date
    }

    /// Like [`Self::find_label_reading`], for a column of ids.
    pub(crate) fn find_id_reading(self) -> Option<FloatLabels> {
        if self.has_text_id { Some(FloatLabels::Text) } else { self.has_whole_float.then_some(FloatLabels::Integer) }
    }

    /// Returns whether dates such as `13/03/2026` stay text, if the column has one or proves that they do.
    pub(crate) fn are_dates_text(self) -> Option<bool> {
        (self.has_respelled_date || self.has_non_date).then_some(self.has_non_date)
    }

    /// Returns whether the column has nulls, if only they decide whether labels such as `7.0` are ambiguous.
    pub(crate) fn find_decisive_nulls(self) -> Option<bool> {
        let is_settled = self.has_dotted_text || self.has_long_whole_float;
        (!is_settled && (self.has_null || self.has_whole_float)).then_some(self.has_null)
    }

    /// pandas turns integers into floats where a column has nulls, so short values are ambiguous only there.
    fn read_float_labels(self) -> Result<FloatLabels, Problem> {
        match self {
            Self { has_dotted_text: true, .. } => Ok(FloatLabels::Text),
            Self { has_long_whole_float: true, .. } => Ok(FloatLabels::Integer),
            Self { has_null: true, .. } => Err(Problem::AmbiguousFloatLabel),
            _ => Ok(FloatLabels::Text),
        }
    }
}

impl<'a> Cell<'a> {
    /// Returns a quoted CSV field as an unquoted one, and any other cell unchanged.
    #[inline(always)]
    pub(crate) fn remove_quotes(self) -> Self {
        if let Self::Quoted(text) = self { Self::Bare(text) } else { self }
    }

    /// Returns the value of an id or an event type of the file's `column`, if it is not the cell as it stands.
    #[inline(always)]
    pub(crate) fn respell_key(
        self,
        reserved: Reserved,
        column: &str,
        conventions: &Conventions,
    ) -> Result<Option<Self>, Problem> {
        let is_event_id = reserved == Reserved::EventId;
        match self {
            Self::Bare(text) if is_null_key(text.trim_ascii()) => {
                if is_event_id {
                    Ok(Some(Self::Null))
                } else {
                    Err(Problem::NullKey)
                }
            }
            Self::Bare(text) if text.len() <= MAX_NUMBER_LENGTH && is_float_spelling(text) => {
                let has_text_id = conventions.get_id_evidence(column).has_text_id;
                match conventions.options.float_labels {
                    None if has_text_id => Err(Problem::AmbiguousFloatId),
                    Some(FloatLabels::Text) if has_text_id => Ok(None),
                    Some(FloatLabels::Verbatim) => Ok(None),
                    _ => parse_float_id(text).map(Some),
                }
            }
            // One `event_id` for many events would drop them, so here even a string is null.
            Self::String(text) if is_event_id && is_null_key(text) && conventions.may_spell_null => {
                Ok(Some(Self::Null))
            }
            _ if reserved == Reserved::EventType => self.respell_typed_label(),
            _ => Ok(None),
        }
    }

    /// Returns the value of a `string` property of the file's `column`, if it is not the cell as it stands.
    #[inline(always)]
    pub(crate) fn respell_label(self, column: &str, conventions: &Conventions) -> Result<Option<Self>, Problem> {
        match self {
            Self::Bare(text) => match text.trim_ascii() {
                text if text.len() <= MAX_NUMBER_LENGTH
                    && text.starts_with(|first: char| first.is_ascii_digit() || first == '-') =>
                {
                    respell_bare_label(text, column, conventions)
                }
                _ => Ok(None),
            },
            // A midnight is a date in every zone.
            Self::LocalTimestamp(time)
                if time % MICROS_PER_DAY != 0
                    && let Some(timezone) = conventions.get_timezone() =>
            {
                Ok(convert_property_time(time, timezone).map(Self::Timestamp))
            }
            _ => self.respell_typed_label(),
        }
    }

    /// Calls `visit` with each text that an unquoted float or date becomes beside other rows or with other options.
    #[inline(always)]
    pub(crate) fn visit_label_readings(self, is_respelled: bool, mut visit: impl FnMut(String)) {
        let Self::Bare(text) = self else { return };
        let text = text.trim_ascii();
        if text.len() > MAX_NUMBER_LENGTH || !text.starts_with(|first: char| first.is_ascii_digit() || first == '-') {
            return;
        }
        if !is_respelled && is_float_spelling(text) {
            // An integer that is too large for a float may have come from a format that has integers.
            let integer = parse_float_id(text).ok().and_then(Cell::format_value).map(Cow::into_owned);
            integer.or_else(|| strip_zero_fraction(text).map(str::to_owned)).into_iter().for_each(visit);
        } else if !starts_with_iso_date(text)
            && let Some(readings) = parse_plain_date(text)
        {
            [readings.day_first, readings.month_first].into_iter().flatten().for_each(|date| visit(date.to_string()));
        }
    }

    #[inline(always)]
    fn respell_typed_label(self) -> Result<Option<Self>, Problem> {
        match self {
            Self::Float(value) if value.abs() >= MAX_EXACT_FLOAT => Err(Problem::InexactId),
            Self::Float(value) if value.fract() == 0.0 => Ok(Some(Self::Integer(value as i64))),
            Self::InexactNumber(_) => Err(Problem::InexactId),
            Self::Number(text) if has_lost_digits(text) => Err(Problem::InexactId),
            Self::Number(text) if strip_zero_fraction(text).is_some() => parse_float_id(text).map(Some),
            _ => Ok(None),
        }
    }
}

fn respell_bare_label<'a>(text: &'a str, column: &str, conventions: &Conventions) -> Result<Option<Cell<'a>>, Problem> {
    let get_evidence = || conventions.get_label_evidence(column);
    let reading = conventions.options.float_labels;
    if strip_zero_fraction(text).is_some() {
        let reading =
            reading.map_or_else(|| get_evidence().ok_or(Problem::AmbiguousFloatLabel)?.read_float_labels(), Ok)?;
        return (reading == FloatLabels::Integer).then(|| parse_float_id(text)).transpose();
    } else if has_lost_digits(text) && !matches!(reading, Some(FloatLabels::Text | FloatLabels::Verbatim)) {
        return Err(Problem::InexactId);
    }
    let Some(readings) = (!starts_with_iso_date(text)).then(|| parse_plain_date(text)).flatten() else {
        return Ok(None);
    };
    match get_evidence() {
        Some(evidence) if evidence.has_non_date => Ok(None),
        None if conventions.get_declared_date_order().is_none() => Err(Problem::AmbiguousDateLabel),
        _ => Ok(Some(Cell::Date(get_midnight(choose_date(readings, conventions)?)))),
    }
}

#[inline]
pub(super) fn starts_with_iso_date(text: &str) -> bool {
    matches!(text.as_bytes(), [b'0'..=b'9', _, _, _, b'-', _, _, b'-', _, _, ..])
}

fn get_midnight(date: Date) -> Timestamp {
    date.duration_since(jiff::civil::date(1970, 1, 1)).as_hours() / 24 * MICROS_PER_DAY
}

#[inline(always)]
pub(crate) fn is_null_key(text: &str) -> bool {
    text.len() <= "undefined".len() && !text.ends_with(|last: char| last.is_ascii_digit()) && NULL_KEYS.contains(&text)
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
    let is_padded = matches!(text.as_bytes(), [b'0', _, ..]) && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_dotted = || text.contains('.') && text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    is_padded || (is_dotted() && !is_float_spelling(text))
}

fn parse_float_id(text: &str) -> Result<Cell<'static>, Problem> {
    let integer = parse_integer(strip_zero_fraction(text).unwrap_or(text));
    integer.filter(|value| (*value as f64).abs() < MAX_EXACT_FLOAT).map(Cell::Integer).ok_or(Problem::InexactId)
}
