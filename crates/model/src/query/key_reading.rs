//! The values that a key of a lookup table matches besides its own spelling. A table can be put before its key property
//! has a type, so a query reads the keys in the type that the property has then.

use crate::{Amount, PropertyType};

/// Reads the keys of one lookup table as values of one type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyReading {
    /// `1` and `Yes` are `true`.
    Boolean,
    /// `19.50` is 19.5.
    Number,
}

impl KeyReading {
    /// Returns the reading for a key property of `property_type`, if it has one.
    pub fn from_type(property_type: PropertyType) -> Option<Self> {
        match property_type {
            PropertyType::Boolean => Some(Self::Boolean),
            PropertyType::Integer | PropertyType::Decimal => Some(Self::Number),
            PropertyType::String | PropertyType::Unknown => None,
        }
    }

    /// Returns the spelling of the value that `key` is, if it is one.
    pub fn format_key(self, key: &str) -> Option<String> {
        let key = key.trim_ascii();
        match self {
            Self::Boolean => parse_boolean(key).map(|value| value.to_string()),
            Self::Number => Amount::parse(key).filter(|_| !is_numeric_code(key)).map(|amount| amount.to_string()),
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
