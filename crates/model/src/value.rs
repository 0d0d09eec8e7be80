//! Typed property values.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

use crate::{Amount, StoredDecimal};

/// The value of a property. Values of one type are ordered naturally, text bytewise, and null first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    /// No value.
    Null,
    /// A `boolean`.
    Boolean(bool),
    /// An `integer`.
    Integer(i64),
    /// A `decimal`.
    Decimal(Amount),
    /// A `string`.
    String(String),
}

impl Value {
    /// Returns the `decimal` that has this many `millionths`.
    pub fn from_millionths(millionths: i64) -> Self {
        Self::Decimal(Amount::from_millionths(millionths.into()))
    }

    /// Parses a `decimal` in plain or exponent notation.
    pub fn parse_decimal(text: &str) -> Option<Self> {
        Amount::parse(text).filter(|amount| StoredDecimal::from_amount(*amount).is_some()).map(Self::Decimal)
    }

    /// Returns the value of an integer or a decimal.
    pub fn to_amount(&self) -> Option<Amount> {
        match *self {
            Self::Integer(value) => Some(Amount::from_integer(value.into())),
            Self::Decimal(amount) => Some(amount),
            _ => None,
        }
    }
}

/// Writes the value as a path label shows it.
impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.pad("null"),
            Self::Boolean(value) => value.fmt(formatter),
            Self::Integer(value) => value.fmt(formatter),
            Self::Decimal(amount) => amount.fmt(formatter),
            Self::String(text) => formatter.pad(text),
        }
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::String(text.to_owned())
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Null => serializer.serialize_unit(),
            Self::Boolean(value) => serializer.serialize_bool(*value),
            Self::Integer(value) => serializer.serialize_i64(*value),
            Self::Decimal(amount) => amount.serialize(serializer),
            Self::String(text) => serializer.serialize_str(text),
        }
    }
}

/// Reads a JSON scalar. JSON does not mark decimals, so a whole number becomes an integer.
impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let raw = Box::<RawValue>::deserialize(deserializer)?;
        let value = match raw.get() {
            "null" => Some(Self::Null),
            "true" => Some(Self::Boolean(true)),
            "false" => Some(Self::Boolean(false)),
            text if text.starts_with('"') => serde_json::from_str(text).ok().map(Self::String),
            text => text.parse().ok().map(Self::Integer).or_else(|| Self::parse_decimal(text)),
        };
        value.ok_or_else(|| {
            serde::de::Error::custom(format!("expected a string, a boolean or a 64-bit number, found {raw}"))
        })
    }
}

#[cfg(feature = "openapi")]
impl utoipa::PartialSchema for Value {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        use utoipa::openapi::schema::{Object, SchemaType, Type};
        Object::with_type(SchemaType::from_iter([Type::String, Type::Number, Type::Boolean, Type::Null])).into()
    }
}

#[cfg(feature = "openapi")]
impl utoipa::ToSchema for Value {}
