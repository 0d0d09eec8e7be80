//! A value as a file holds it, and its conversion to each column type.

use std::borrow::Cow;

use userseq_model::query::{is_numeric_code, parse_boolean};
use userseq_model::{DecimalSeparator, Id, MICROS_PER_DAY, PropertyType, StoredDecimal, Timestamp, ZeroPadding};

use super::exponent::{is_rounded_by_spreadsheet, is_spreadsheet_exponent};
use super::number::{Number, NumberReadings, is_ip_address, parse_integer, parse_short_integer};
use super::timestamp::{check_timestamp, convert_date, convert_local_time, to_datetime};
use super::{CellReader, Conventions, Problem, format_float};
use crate::limits::{MAX_KEY_BYTES, MAX_STRING_BYTES};

/// A float represents every integer below this magnitude, so an id below it has lost no digit.
pub(super) const MAX_EXACT_FLOAT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
/// What pandas, R, spreadsheets and databases write for a missing number. In a `string` column these stay text.
const NULL_MARKERS: [&str; 8] = ["", "null", "none", "nan", "na", "<na>", "n/a", "#n/a"];

/// A value that is not yet converted.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Cell<'a> {
    Null,
    /// An unquoted CSV field. Spaces around it are dropped, except around an id.
    Bare(&'a str),
    /// A quoted CSV field.
    Quoted(&'a str),
    /// A JSON or Arrow string. Unlike a CSV field, it makes an inferred property a `string`.
    String(&'a str),
    /// A number in plain or exponent notation.
    Number(&'a str),
    /// The exponent notation of a float32 or float16 that is too large for its type to tell adjacent integers apart.
    InexactNumber(&'a str),
    Integer(i64),
    Float(f64),
    Decimal(StoredDecimal),
    Boolean(bool),
    /// An Arrow timestamp that has a time zone.
    Timestamp(Timestamp),
    /// An Arrow timestamp without a time zone.
    LocalTimestamp(Timestamp),
    /// An INT96 timestamp of Spark: in UTC, although its type has no zone.
    UnzonedInstant(Timestamp),
    /// A date, as its midnight in UTC.
    Date(Timestamp),
    /// The text of a list.
    Nested(&'a str),
}

impl<'a> Cell<'a> {
    /// Returns the value as text; `None` for null.
    #[inline(always)]
    pub(crate) fn format_value(self) -> Option<Cow<'a, str>> {
        Some(match self {
            Self::Null => return None,
            Self::Bare(text) => text.trim_ascii().into(),
            Self::Quoted(text)
            | Self::String(text)
            | Self::Number(text)
            | Self::InexactNumber(text)
            | Self::Nested(text) => text.into(),
            Self::Integer(value) => value.to_string().into(),
            Self::Float(value) => format_float(value).into(),
            Self::Decimal(decimal) => decimal.to_amount().to_string().into(),
            Self::Boolean(value) => if value { "true" } else { "false" }.into(),
            Self::Timestamp(time) | Self::LocalTimestamp(time) | Self::UnzonedInstant(time) | Self::Date(time) => {
                match (to_datetime(time), self) {
                    (Ok(datetime), Self::Date(_)) => datetime.date().to_string().into(),
                    (Ok(datetime), _) => format!("{datetime}Z").into(),
                    (Err(_), _) => time.to_string().into(),
                }
            }
        })
    }

    /// Converts to an id; `None` for null and for empty text.
    #[inline(always)]
    pub(crate) fn to_id(self) -> Result<Option<IdValue<'a>>, Problem> {
        let integer = match self {
            Self::Null | Self::String("") => return Ok(None),
            Self::Integer(value) => value,
            Self::Float(value) if value.fract() == 0.0 && value.abs() < MAX_EXACT_FLOAT => value as i64,
            Self::Number(text) if text.bytes().any(|byte| matches!(byte, b'.' | b'e' | b'E')) => parse_integer(text)
                .filter(|value| (*value as f64).abs() < MAX_EXACT_FLOAT && !text.contains(['e', 'E']))
                .ok_or(Problem::InexactId)?,
            Self::Bare(text) if is_spreadsheet_exponent(text) => return Err(Problem::InexactId),
            Self::Bare(text) | Self::Quoted(text) | Self::String(text) | Self::Number(text) => {
                return Ok(Some(IdValue::Parsed(Id::parse(check_length(text, MAX_KEY_BYTES)?))));
            }
            Self::Decimal(decimal) => decimal.to_amount().to_integer().ok_or(Problem::InexactId)?,
            Self::Float(_) | Self::InexactNumber(_) => return Err(Problem::InexactId),
            Self::Nested(_) => return Err(Problem::Nested),
            Self::Boolean(_)
            | Self::Timestamp(_)
            | Self::LocalTimestamp(_)
            | Self::UnzonedInstant(_)
            | Self::Date(_) => {
                return Err(Problem::NotText);
            }
        };
        Ok(Some(IdValue::Integer(integer)))
    }

    #[inline(always)]
    pub(crate) fn to_timestamp(self, reader: &mut CellReader<'_>) -> Result<Timestamp, Problem> {
        let conventions = reader.conventions;
        let timestamp = match self {
            Self::Timestamp(timestamp) | Self::UnzonedInstant(timestamp) => check_timestamp(timestamp),
            Self::LocalTimestamp(timestamp) if conventions.get_timezone().is_none() => check_timestamp(timestamp),
            Self::LocalTimestamp(timestamp) => convert_local_time(to_datetime(timestamp)?, conventions.get_timezone()),
            Self::Date(midnight) => convert_date(to_datetime(midnight)?.date(), conventions.get_timezone()),
            Self::Integer(number) => reader.convert_epoch(number),
            _ => reader.parse_timestamp(self.format_value().ok_or(Problem::Missing)?.trim_ascii()),
        };
        conventions.check_replaced_range(timestamp?)
    }

    #[inline(always)]
    pub(crate) fn to_event_type(self) -> Result<Cow<'a, str>, Problem> {
        let name = self.to_text()?.filter(|name| !name.is_empty()).ok_or(Problem::Missing)?;
        check_length(name, MAX_KEY_BYTES)
    }

    #[inline(always)]
    pub(crate) fn to_generated_id(self) -> Result<userseq_model::GeneratedId, Problem> {
        let from_occurrence = userseq_model::GeneratedId::from_occurrence;
        let id = match self {
            Self::Null => Some(from_occurrence(0)),
            Self::Integer(value) => value.try_into().ok().map(from_occurrence),
            _ => self
                .format_value()
                .and_then(|text| text.parse().ok().map(from_occurrence).or_else(|| text.parse().ok())),
        };
        id.ok_or(Problem::NotOccurrence)
    }

    /// Converts to the value of a `string` property.
    #[inline(always)]
    pub(crate) fn to_text(self) -> Result<Option<Cow<'a, str>>, Problem> {
        match self {
            Self::Nested(_) => Err(Problem::Nested),
            // pandas has no other type for dates. Other rows are no evidence, since a batch may have only midnights.
            Self::LocalTimestamp(time) | Self::UnzonedInstant(time) if time % MICROS_PER_DAY == 0 => {
                to_datetime(time).map(|_| Self::Date(time).format_value())
            }
            Self::Timestamp(time) | Self::LocalTimestamp(time) | Self::UnzonedInstant(time) | Self::Date(time) => {
                to_datetime(time).map(|_| self.format_value())
            }
            _ => self.format_value().map(|text| check_length(text, MAX_STRING_BYTES)).transpose(),
        }
    }

    /// Converts to a value of an `integer`, `decimal` or `boolean` property, which is named `column`. A fraction in
    /// an `integer` gives a `decimal`.
    #[inline(always)]
    pub(crate) fn to_number(
        self,
        property_type: PropertyType,
        column: &str,
        reader: &mut CellReader<'_>,
    ) -> Result<Option<Number>, Problem> {
        let number = match (self, property_type) {
            (Self::Null, _) => return Ok(None),
            (Self::Integer(value), PropertyType::Integer) => Number::from_integer(value),
            (Self::Integer(value), PropertyType::Decimal) => Number::from_decimal(StoredDecimal::from_integer(value)),
            (Self::Decimal(decimal), PropertyType::Decimal) => Number::from_decimal(decimal),
            (Self::Float(value), PropertyType::Decimal) => {
                Number::from_float(value).ok_or(Problem::DecimalOutOfRange)?
            }
            (Self::Float(value), PropertyType::Integer) if value.fract() == 0.0 && value.abs() < MAX_EXACT_FLOAT => {
                Number::from_integer(value as i64)
            }
            (Self::Boolean(value), PropertyType::Boolean) => Number::from_integer(value.into()),
            (Self::Bare(text) | Self::Number(text), PropertyType::Integer)
                if let Some(value) = parse_short_integer(text) =>
            {
                Number::from_integer(value)
            }
            _ => return self.parse_number(property_type, column, reader),
        };
        Ok(Some(number))
    }

    fn parse_number(
        self,
        property_type: PropertyType,
        column: &str,
        reader: &mut CellReader<'_>,
    ) -> Result<Option<Number>, Problem> {
        let spelling = self.format_value().unwrap_or_default();
        let text = spelling.trim_ascii();
        let wrong_type = Problem::WrongType(property_type);
        let plain = match self {
            _ if is_null_marker(text) => return Ok(None),
            _ if property_type == PropertyType::Boolean => {
                return parse_boolean(text).map(|flag| Some(Number::from_integer(flag.into()))).ok_or(wrong_type);
            }
            Self::Number(_) | Self::InexactNumber(_) | Self::Float(_) | Self::Decimal(_) => Some(text.into()),
            _ if is_code(text) && reader.choose_zero_padding(column, text)? == ZeroPadding::Refuse => {
                return Err(Problem::RefusedCode);
            }
            _ => reader.normalize_number(column, text)?,
        };
        let plain = plain.ok_or(wrong_type)?;
        let integer = (property_type == PropertyType::Integer).then(|| parse_integer(&plain)).flatten();
        let is_inexact = |value: i64| {
            let has_lost_digits = matches!(self, Self::InexactNumber(_)) || is_rounded_by_spreadsheet(&plain);
            has_lost_digits || ((value as f64).abs() >= MAX_EXACT_FLOAT && plain.contains(['.', 'e', 'E']))
        };
        if integer.is_some_and(is_inexact) {
            return Err(Problem::InexactId);
        }
        integer
            .map(Number::from_integer)
            .or_else(|| Number::parse_decimal(&plain))
            .map(Some)
            .ok_or(Problem::DecimalOutOfRange)
    }
}

/// An id that is not yet in its canonical form, since a negative integer has no spelling to borrow.
#[derive(Clone, Copy)]
pub(crate) enum IdValue<'a> {
    Integer(i64),
    Parsed(Id<'a>),
}

impl IdValue<'_> {
    #[inline(always)]
    pub(crate) fn append_to(self, column: &mut userseq_model::IdColumn) {
        match self {
            Self::Integer(value) => column.push_integer(value),
            Self::Parsed(id) => column.push(id),
        }
    }
}

#[inline]
pub(crate) fn is_null_marker(text: &str) -> bool {
    !text.starts_with(|character: char| character.is_ascii_digit())
        && NULL_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text))
}

/// Returns whether `text` is a null marker that is also an ordinary value: Namibia or North America, or no plan.
#[inline]
pub(crate) fn is_null_name(text: &str) -> bool {
    ["na", "none"].iter().any(|name| name.eq_ignore_ascii_case(text))
}

/// Returns whether `text` would lose a leading zero or `+` as a number. The month `03` and the offset `+120` are numbers.
#[inline]
fn is_code(text: &str) -> bool {
    is_numeric_code(text) || matches!(text.as_bytes(), [b'0', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9'])
}

impl CellReader<'_> {
    fn choose_zero_padding(&mut self, column: &str, text: &str) -> Result<ZeroPadding, Problem> {
        let option = self.conventions.options.parsing.zero_padding;
        self.choose_setting((column, text), option, None, |_| Err(Problem::NumericCode))
    }

    /// Returns the plain spelling of `text`, or `None` if it is no number.
    #[inline]
    fn normalize_number<'t>(&mut self, column: &str, text: &'t str) -> Result<Option<Cow<'t, str>>, Problem> {
        let readings = NumberReadings::parse(text);
        if readings.point == readings.comma {
            return Ok(readings.point);
        }
        let is_proof = |separator: &DecimalSeparator| *separator == DecimalSeparator::Point || !is_ip_address(text);
        let infer = |conventions: &Conventions| {
            let is_point_usual = conventions.is_stream() && conventions.delimiter != Some(b';') && !text.contains(',');
            let default = is_point_usual.then_some(DecimalSeparator::Point);
            conventions.infer_setting(column)?.or(default).ok_or(Problem::AmbiguousNumber)
        };
        let (option, proof) =
            (self.conventions.options.parsing.decimal_separator, readings.find_only_separator().filter(is_proof));
        Ok(readings.select(self.choose_setting((column, text), option, proof, infer)?))
    }
}

#[inline(always)]
fn check_length<T: AsRef<str>>(text: T, max_byte_count: usize) -> Result<T, Problem> {
    if text.as_ref().len() <= max_byte_count { Ok(text) } else { Err(Problem::TooLong(max_byte_count)) }
}
