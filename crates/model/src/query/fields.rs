//! Reads the fields of a JSON object, with errors that name the field.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::json_types::{JsonObject, JsonType};
use super::regex::RegexUsage;
use super::{DerivedField, Field, Scope};
use crate::operand_rounding::OperandRounding;
use crate::{Error, PropertyType, Result};

/// What all objects of one query share.
pub(super) struct Context<'a> {
    pub scope: Scope<'a>,
    pub operand_rounding: OperandRounding,
    pub regex_usage: Cell<RegexUsage>,
    /// Those that the query has defined or named so far.
    pub derived_fields: RefCell<Vec<DerivedField>>,
    pub hiding_properties: RefCell<BTreeSet<String>>,
}

impl<'a> Context<'a> {
    pub fn new(scope: Scope<'a>) -> Self {
        Self {
            scope,
            operand_rounding: OperandRounding::Exact,
            regex_usage: Cell::default(),
            derived_fields: RefCell::default(),
            hiding_properties: RefCell::default(),
        }
    }
}

/// The fields of one JSON object of a query.
pub(super) struct Fields<'a> {
    pub context: &'a Context<'a>,
    /// The path of the object followed by a dot, such as `steps[1].`; empty at the top level.
    prefix: String,
    values: BTreeMap<String, &'a RawValue>,
    /// The field that has selected the kind of the object.
    tag_name: Option<&'static str>,
}

impl<'a> Fields<'a> {
    /// Splits the object `json`, which is at `path` in the query.
    pub fn parse(json: &'a str, context: &'a Context<'a>, path: &str) -> Result<Self> {
        let UniqueFields(values) = serde_json::from_str(json).map_err(|error| {
            let name = if path.is_empty() { "the query" } else { path };
            Error::invalid_request(format!("{name} is not a valid JSON object: {error}"))
        })?;
        let prefix = if path.is_empty() { String::new() } else { format!("{path}.") };
        Ok(Self { context, prefix, values, tag_name: None })
    }

    /// Splits the object `raw`, which is the field `name`.
    pub fn parse_nested_object(&self, name: &str, raw: &'a RawValue) -> Result<Self> {
        Self::parse(raw.get(), self.context, &format!("{}{name}", self.prefix))
    }

    /// Reads the field `name`, which selects the argument of [`Self::read_as`].
    pub fn read_tag<T: JsonType>(&mut self, name: &'static str) -> Result<T::Output> {
        self.tag_name = Some(name);
        if !self.values.is_empty() && !self.values.contains_key(name) {
            let names = Vec::from_iter(self.values.keys());
            return Err(self.reject(name, format!("this field is required; other fields present: {names:?}")));
        }
        self.read_field::<T>(name, None)
    }

    /// Reads the object as a `T`, and rejects any field that `T` does not have.
    pub fn read_as<T: JsonObject>(&self) -> Result<T::Output> {
        let known_names = Vec::from_iter(self.tag_name.into_iter().chain(T::list_names()));
        match self.values.keys().find(|name| !known_names.contains(&name.as_str())) {
            Some(name) => Err(self.reject(name, format!("unknown field; expected one of {}", known_names.join(", ")))),
            None => T::read_fields(self),
        }
    }

    /// Reads the field `name`, or `default` if it is absent or null.
    pub fn read_field<T: JsonType>(&self, name: &str, default: Option<serde_json::Value>) -> Result<T::Output> {
        match (self.values.get(name).filter(|raw| raw.get() != "null"), default) {
            (Some(raw), _) => T::read(self, name, raw),
            (None, Some(default)) => {
                T::read(self, name, &serde_json::value::to_raw_value(&default).expect("a JSON value serializes"))
            }
            (None, None) => T::get_absent_value().ok_or_else(|| self.reject(name, "this field is required")),
        }
    }

    /// Counts the objects that enclose this one as their field `name`.
    pub fn count_nesting(&self, name: &str) -> usize {
        self.prefix.matches(&format!("{name}[")).count()
    }

    /// Returns an error about the field `name`.
    pub fn reject(&self, name: &str, message: impl std::fmt::Display) -> Error {
        Error::invalid_request(format!("{}{name}: {message}", self.prefix))
    }

    /// Deserializes the JSON text of the field `name`.
    pub fn decode<'r, T: Deserialize<'r>>(&self, name: &str, raw: &'r RawValue) -> Result<T> {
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

    /// Returns `value`, that of the field `name`, if it is within `bounds`.
    pub fn check_bounds(&self, name: &str, value: usize, bounds: RangeInclusive<usize>) -> Result<usize> {
        if !bounds.contains(&value) {
            return Err(self.reject(name, format!("expected {} to {}, found {value}", bounds.start(), bounds.end())));
        }
        Ok(value)
    }

    /// Fails if `option` is used together with one of `others`, each given with whether it is used.
    pub fn reject_combinations(&self, option: &str, is_used: bool, others: &[(&str, bool)]) -> Result<()> {
        match others.iter().find(|(_, is_other_used)| is_used && *is_other_used) {
            Some((other, _)) => Err(self.reject(option, format!("cannot be combined with {other}"))),
            None => Ok(()),
        }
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
