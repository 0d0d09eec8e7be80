//! The values that a key of a lookup table matches besides its own spelling. A table can be put before its key property
//! has a type, so a query reads the keys in the type that the property has then. A date can have two spellings in events.

use super::date::parse_plain_date;
use crate::{Amount, PropertyType};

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
}

impl KeyReading {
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

    /// Returns the spelling of the value that `key` is, if it is one.
    pub fn format_key(self, key: &str) -> Option<String> {
        let key = key.trim_ascii();
        match self {
            Self::Boolean => parse_boolean(key).map(|value| value.to_string()),
            Self::Number => Amount::parse(key).filter(|_| !is_numeric_code(key)).map(|amount| amount.to_string()),
            Self::DayFirstDate => parse_plain_date(key)?.day_first.map(|date| date.to_string()),
            Self::MonthFirstDate => parse_plain_date(key)?.month_first.map(|date| date.to_string()),
            Self::UnorderedDate => match parse_plain_date(key).map(|date| (date.day_first, date.month_first))? {
                (Some(day_first), Some(month_first)) if day_first != month_first => None,
                (day_first, month_first) => day_first.or(month_first).map(|date| date.to_string()),
            },
        }
    }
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
