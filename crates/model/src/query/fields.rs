//! Reads the fields of a JSON object one by one, with errors that name the field.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::de::{self, DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::Field;
use super::regex::RegexUsage;
use crate::{Error, PropertyType, Result, Schema, parse_duration};

/// The unread fields of one JSON object of a query.
pub(super) struct Fields<'a> {
    schema: &'a Schema,
    /// Shared by all objects of the query.
    pub regex_usage: &'a Cell<RegexUsage>,
    /// The path of the object followed by a dot, such as `steps[1].`; empty at the top level.
    prefix: String,
    values: BTreeMap<String, &'a RawValue>,
    known_names: Vec<&'static str>,
    missing_name: Option<&'static str>,
}

impl<'a> Fields<'a> {
    /// Calls `read` on the object `json`, then rejects any field that it did not ask for.
    pub fn read_object<T>(
        json: &'a str,
        schema: &'a Schema,
        regex_usage: &'a Cell<RegexUsage>,
        path: &str,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let UniqueFields(values) = serde_json::from_str(json).map_err(|error| {
            let name = if path.is_empty() { "the query" } else { path };
            Error::invalid_request(format!("{name} is not a valid JSON object: {error}"))
        })?;
        let prefix = if path.is_empty() { String::new() } else { format!("{path}.") };
        let mut fields = Self { schema, regex_usage, prefix, values, known_names: Vec::new(), missing_name: None };
        let result = read(&mut fields);
        let unread_names: Vec<&String> = fields.values.keys().collect();
        match (result, unread_names.first()) {
            (Ok(_), Some(name)) => {
                Err(fields.reject(name, format!("unknown field; expected one of {}", fields.known_names.join(", "))))
            }
            // A missing field is often a misspelled one.
            (Err(error), Some(_)) if fields.missing_name.is_some() => {
                Err(Error::invalid_request(format!("{error}; other fields present: {unread_names:?}")))
            }
            (result, _) => result,
        }
    }

    /// Returns an error about the field `name`.
    pub fn reject(&self, name: &str, message: impl std::fmt::Display) -> Error {
        Error::invalid_request(format!("{}{name}: {message}", self.prefix))
    }

    /// Takes the JSON text of a field.
    pub fn take_raw(&mut self, name: &'static str) -> Option<&'a RawValue> {
        self.known_names.push(name);
        self.values.remove(name).filter(|raw| raw.get() != "null")
    }

    /// Deserializes the JSON text of the field `name`.
    pub fn decode<T: Deserialize<'a>>(&self, name: &str, raw: &'a RawValue) -> Result<T> {
        serde_json::from_str(raw.get()).map_err(|error| {
            // The position is relative to the field's text and would mislead.
            let position = format!(" at line {} column {}", error.line(), error.column());
            let message = error.to_string();
            let message = message.trim_end_matches(&position);
            match ["usize", "u64", "i32"].into_iter().find_map(|rust_type| message.strip_suffix(rust_type)) {
                Some(prefix) => self.reject(name, format!("{prefix}a whole number")),
                None => self.reject(name, message),
            }
        })
    }

    /// Takes an optional field; null counts as absent.
    pub fn take<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<Option<T>> {
        self.take_raw(name).map(|raw| self.decode(name, raw)).transpose()
    }

    /// Takes a field that holds one item or a list of items.
    pub fn take_one_or_many<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<Option<Vec<T>>> {
        match self.take_raw(name) {
            Some(raw) if raw.get().starts_with('[') => self.decode(name, raw).map(Some),
            Some(raw) => Ok(Some(vec![self.decode(name, raw)?])),
            None => Ok(None),
        }
    }

    /// Takes a required field with `take`, one of the other methods.
    pub fn require<T>(
        &mut self,
        name: &'static str,
        take: impl FnOnce(&mut Self, &'static str) -> Result<Option<T>>,
    ) -> Result<T> {
        take(self, name)?.ok_or_else(|| {
            self.missing_name = Some(name);
            self.reject(name, "this field is required")
        })
    }

    /// Takes an integer that must be within `bounds`.
    pub fn take_integer(&mut self, name: &'static str, bounds: RangeInclusive<usize>) -> Result<Option<usize>> {
        match self.take(name)? {
            Some(value) if !bounds.contains(&value) => {
                Err(self.reject(name, format!("expected {} to {}, found {value}", bounds.start(), bounds.end())))
            }
            value => Ok(value),
        }
    }

    /// Takes a duration and returns it in microseconds.
    pub fn take_optional_duration(&mut self, name: &'static str) -> Result<Option<i64>> {
        let text: Option<String> = self.take(name)?;
        text.map(|text| parse_duration(&text).map_err(|error| self.reject(name, error))).transpose()
    }

    /// Like [`Self::take_optional_duration`], with a `default`.
    pub fn take_duration(&mut self, name: &'static str, default: &str) -> Result<i64> {
        self.take_optional_duration(name)?.map_or_else(|| parse_duration(default), Ok)
    }

    /// Fails if `option` is used together with one of `others`, each given with whether it is used.
    pub fn reject_combinations(&self, option: &str, is_used: bool, others: &[(&str, bool)]) -> Result<()> {
        match others.iter().find(|(_, is_other_used)| is_used && *is_other_used) {
            Some((other, _)) => Err(self.reject(option, format!("cannot be combined with {other}"))),
            None => Ok(()),
        }
    }

    /// Takes the name of a property or `event_type`.
    pub fn take_field(&mut self, name: &'static str) -> Result<Option<Field>> {
        self.take(name)?.map(|property| self.resolve_field(name, property)).transpose()
    }

    /// Takes the name of an integer or decimal property.
    pub fn take_numeric_field(&mut self, name: &'static str) -> Result<Option<Field>> {
        match self.take_field(name)? {
            Some(field) if !PropertyType::Decimal.holds(field.property_type) => {
                let message = format!("{:?} has type {}; expected integer or decimal", field.name, field.property_type);
                Err(self.reject(name, message))
            }
            field => Ok(field),
        }
    }

    /// Looks up `property`, which the field `name` refers to.
    pub fn resolve_field(&self, name: &str, property: String) -> Result<Field> {
        if property == "event_type" {
            return Ok(Field::event_type());
        }
        let (index, property_type) =
            self.schema.require_property(&property).map_err(|error| self.reject(name, error))?;
        Ok(Field { name: property, property_index: Some(index), property_type })
    }

    /// Takes a nested object.
    pub fn take_object<T>(
        &mut self,
        name: &'static str,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        let path = format!("{}{name}", self.prefix);
        self.take_raw(name)
            .map(|raw| Self::read_object(raw.get(), self.schema, self.regex_usage, &path, read))
            .transpose()
    }

    /// Takes a list of objects whose length must be within `bounds`. An absent list is empty.
    pub fn take_objects<T>(
        &mut self,
        name: &'static str,
        bounds: RangeInclusive<usize>,
        read: impl Fn(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let raw = match bounds.start() {
            0 => self.take_raw(name),
            _ => Some(self.require(name, |fields, name| Ok(fields.take_raw(name)))?),
        };
        let items: Vec<&RawValue> = raw.map(|raw| self.decode(name, raw)).transpose()?.unwrap_or_default();
        if !bounds.contains(&items.len()) {
            let message = format!("expected {} to {} entries, found {}", bounds.start(), bounds.end(), items.len());
            return Err(self.reject(name, message));
        }
        let read_item = |(index, item): (usize, &'a RawValue)| {
            let path = format!("{}{name}[{index}]", self.prefix);
            Self::read_object(item.get(), self.schema, self.regex_usage, &path, &read)
        };
        items.into_iter().enumerate().map(read_item).collect()
    }
}

/// The fields of a JSON object. A plain map would keep the last of two with one name, and silently drop a condition.
#[derive(Default)]
struct UniqueFields<'a>(BTreeMap<String, &'a RawValue>);

impl<'de> Deserialize<'de> for UniqueFields<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for UniqueFields<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry::<String, _>()? {
            if self.0.contains_key(&name) {
                return Err(de::Error::custom(format!("field {name:?} occurs twice")));
            }
            self.0.insert(name, value);
        }
        Ok(self)
    }
}

impl Field {
    /// Returns the field that holds the type of an event.
    pub fn event_type() -> Self {
        Self { name: "event_type".into(), property_index: None, property_type: PropertyType::String }
    }
}
