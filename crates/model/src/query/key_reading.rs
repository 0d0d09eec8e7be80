//! The values that a key of a lookup table matches besides its own spelling. A table can be put before its key property
//! has a type, so a query reads the keys in the type that the property has then. A date can have two spellings in events.
//!
//! A reading that the stored keys do not show is recorded as a column without values, which exports and backups keep.

use super::date::parse_plain_date;
use crate::formula::unescape_formula;
use crate::{Amount, Property, PropertyType};

/// Reads the keys of one lookup table as values of one type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyReading {
    /// `1` and `Yes` are `true`.
    Boolean,
    /// `19.50` is 19.5.
    Number,
    /// `01/03/2026` is the `string` `2026-03-01`.
    DayFirstDate,
    /// `01/03/2026` is the `string` `2026-01-03`.
    MonthFirstDate,
    /// Only a date that the order does not change, such as `13/03/2026`, is also the `string` `2026-03-13`.
    UnorderedDate,
    /// `120.0` is the `string` `120`.
    WholeFloat,
    /// The key `120` may have been `120.0`. A key that still has such a spelling was quoted, and is exact.
    ConvertedFloat,
    /// An unquoted CSV key had spaces around it. That of a property has lost them, and that of `event_type` has not.
    TrimmedText,
    /// The key `+red` may have been `'+red`, whose apostrophe was read as the escape of a formula.
    UnescapedFormula,
}

impl KeyReading {
    /// The readings that a table can record, each with the name of its marker column.
    pub const MARKER_COLUMNS: [(Self, &str); 6] = [
        (Self::ConvertedFloat, "_key_was_float"),
        (Self::WholeFloat, "_key_is_float"),
        (Self::DayFirstDate, "_key_is_dmy"),
        (Self::MonthFirstDate, "_key_is_mdy"),
        (Self::TrimmedText, "_key_has_spaces"),
        (Self::UnescapedFormula, "_key_was_escaped"),
    ];

    /// Iterates over the readings that a table with `columns` has recorded. They apply to a value that matches no key otherwise.
    pub fn iter_recorded(columns: &[Property]) -> impl Iterator<Item = Self> {
        let has_column = |name| columns.iter().any(|column| column.name == name);
        Self::MARKER_COLUMNS.into_iter().filter_map(move |(reading, name)| has_column(name).then_some(reading))
    }

    /// Returns whether a put with this recorded reading may have converted keys. A value then also matches the key that it is read as.
    pub fn may_have_converted(self) -> bool {
        self != Self::WholeFloat
    }

    /// Returns whether such a put may have kept the text of unquoted keys. A key then also matches the value that it is read as.
    pub fn may_have_kept_text(self) -> bool {
        !matches!(self, Self::ConvertedFloat | Self::UnescapedFormula)
    }

    /// Returns the reading of `keys`, which are all those of a table, for a key property of `property_type`.
    pub fn choose<'a>(property_type: PropertyType, keys: impl Iterator<Item = &'a str>) -> Self {
        match property_type {
            PropertyType::Boolean => Self::Boolean,
            PropertyType::Integer | PropertyType::Decimal => Self::Number,
            PropertyType::String | PropertyType::Unknown => {
                let (mut has_day_first, mut has_month_first) = (false, false);
                for readings in keys.filter_map(|key| parse_plain_date(key.trim_ascii())) {
                    has_day_first |= readings.month_first.is_none();
                    has_month_first |= readings.day_first.is_none();
                }
                match (has_day_first, has_month_first) {
                    (true, false) => Self::DayFirstDate,
                    (false, true) => Self::MonthFirstDate,
                    _ => Self::UnorderedDate,
                }
            }
        }
    }

    /// Returns the spelling of the value that `text` is, if it is one.
    pub fn format_key(self, text: &str) -> Option<String> {
        let key = text.trim_ascii();
        match self {
            Self::TrimmedText => (key != text).then(|| key.to_owned()),
            Self::UnescapedFormula => Some(unescape_formula(text)).filter(|key| *key != text).map(str::to_owned),
            Self::Boolean => parse_boolean(key).map(|value| value.to_string()),
            Self::Number => Amount::parse(key).filter(|_| !is_numeric_code(key)).map(|amount| amount.to_string()),
            Self::WholeFloat | Self::ConvertedFloat => strip_zero_fraction(key).map(str::to_owned),
            Self::DayFirstDate => parse_plain_date(key)?.day_first.map(|date| date.to_string()),
            Self::MonthFirstDate => parse_plain_date(key)?.month_first.map(|date| date.to_string()),
            Self::UnorderedDate => match parse_plain_date(key).map(|date| (date.day_first, date.month_first))? {
                (Some(day_first), Some(month_first)) if day_first != month_first => None,
                (day_first, month_first) => day_first.or(month_first).map(|date| date.to_string()),
            },
        }
    }
}

/// Returns the whole part of a number such as `101.0` or `101,00`.
#[inline]
pub fn strip_zero_fraction(text: &str) -> Option<&str> {
    let whole = text.strip_suffix('0')?.trim_end_matches('0').strip_suffix(['.', ','])?;
    let digits = whole.strip_prefix('-').unwrap_or(whole).as_bytes();
    // `1.000` may be a thousand, and `007.0` was never a float.
    let is_plain = matches!(digits, [b'0'] | [b'1'..=b'9', ..]) && (text.len() - whole.len() != 4 || digits.len() > 3);
    (is_plain && digits.iter().all(u8::is_ascii_digit)).then_some(whole)
}

/// Parses the text of a `boolean`.
pub fn parse_boolean(text: &str) -> Option<bool> {
    let is_one_of = |words: [&str; 6]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    if is_one_of(["true", "t", "yes", "y", "1", "1.0"]) {
        Some(true)
    } else {
        is_one_of(["false", "f", "no", "n", "0", "0.0"]).then_some(false)
    }
}

/// Returns whether `text` is a code such as `007` or `02134`, or a phone number such as `+4915100`. The month `03`,
/// the time `0930` and the offset `+120` are ordinary numbers.
#[inline]
pub fn is_numeric_code(text: &str) -> bool {
    matches!(text.as_bytes(), [b'0', _, _, ..] | [b'+', _, _, _, _, _, _, _, ..])
        && !matches!(text.as_bytes(), [b'0', _, b'0'..=b'5', _])
        && text.bytes().skip(1).all(|byte| byte.is_ascii_digit())
}
