//! The properties and event order of a dataset.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, ParseSettings, Rename, Result, is_same_name};

/// The order of events that share a timestamp, unless the dataset declares its own.
pub const DEFAULT_EVENT_ORDER: [&str; 4] = ["impression", "click", "page_view", "purchase"];
/// Column names that no new property can have.
pub const RESERVED_COLUMNS: [&str; 6] =
    ["user_id", "timestamp", "event_type", "event_id", "_occurrence", crate::GENERATED_ID_COLUMN];
/// The most properties that a dataset can have.
pub const MAX_PROPERTY_COUNT: usize = 1_000;
const MAX_PROPERTY_NAME_BYTES: usize = 256;
const MAX_ALIAS_COUNT: usize = 2 * MAX_PROPERTY_COUNT;
const MAX_ALIAS_BYTES: usize = 4 * MAX_PROPERTY_NAME_BYTES;

/// Fails if `name` is one of [`RESERVED_COLUMNS`].
pub fn check_unreserved_name(name: &str) -> Result<()> {
    match RESERVED_COLUMNS.contains(&name) {
        true => Err(Error::invalid_request(format!("property name {name:?} is reserved"))),
        false => Ok(()),
    }
}

/// The type of a property. Every property is nullable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum PropertyType {
    /// UTF-8 text.
    String,
    /// A signed 64-bit integer.
    Integer,
    /// An exact number with up to 12 decimal places.
    Decimal,
    /// True or false.
    Boolean,
    /// No event has had a value yet. The first one decides the type.
    Unknown,
}

impl PropertyType {
    /// Returns the narrowest type that holds the values of both types, if there is one.
    pub fn join(self, other: Self) -> Option<Self> {
        match (self, other) {
            (Self::Unknown, wider) | (wider, Self::Unknown) => Some(wider),
            (Self::Integer, Self::Decimal) | (Self::Decimal, Self::Integer) => Some(Self::Decimal),
            _ => (self == other).then_some(self),
        }
    }

    /// Returns whether every value of `other` is one of this type.
    pub fn holds(self, other: Self) -> bool {
        self.join(other) == Some(self)
    }
}

impl fmt::Display for PropertyType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::String => "string",
            Self::Integer => "integer",
            Self::Decimal => "decimal",
            Self::Boolean => "boolean",
            Self::Unknown => "unknown",
        })
    }
}

/// A named, typed column of a dataset.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Property {
    /// The column name.
    pub name: String,
    /// The type of its values.
    pub property_type: PropertyType,
}

/// The schema of a dataset. Properties are only appended or widened, so the index of a property never changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schema {
    /// The properties under their stored names, in the order of their declaration.
    pub properties: Vec<Property>,
    /// The event types that come first among events with one timestamp. Other types follow bytewise.
    pub event_order: Vec<String>,
    /// How input is parsed. No stored event depends on it.
    #[serde(default)]
    pub parsing: Box<ParseSettings>,
    /// The later names of properties, oldest first.
    #[serde(default)]
    pub renames: Vec<Rename>,
}

impl Default for Schema {
    fn default() -> Self {
        let event_order = DEFAULT_EVENT_ORDER.map(String::from).to_vec();
        Self { properties: Vec::new(), event_order, parsing: Box::default(), renames: Vec::new() }
    }
}

impl Schema {
    /// Creates a schema with `properties` and the default event order.
    pub fn with_properties<'a>(properties: impl IntoIterator<Item = (&'a str, PropertyType)>) -> Result<Self> {
        let mut schema = Self::default();
        for (name, property_type) in properties {
            schema.add_property(name, property_type)?;
        }
        Ok(schema)
    }

    /// Returns the index and type of the property with the stored name `name`.
    pub fn find_property(&self, name: &str) -> Option<(usize, PropertyType)> {
        let index = self.properties.iter().position(|property| property.name == name)?;
        Some((index, self.properties[index].property_type))
    }

    /// Returns the index of the property that an input's `column` fills: the one of that name, else the one for which it
    /// is an alias, else the only one whose name differs just in letter case, spaces, `_` and `-`.
    pub fn find_column(&self, column: &str) -> Option<usize> {
        let exact = self.find_property(column).or_else(|| self.find_property(self.parsing.find_alias(column)?));
        exact.map(|(index, _)| index).or_else(|| {
            let mut similar =
                (0..self.properties.len()).filter(|&index| is_same_name(&self.properties[index].name, column));
            similar.next().filter(|_| similar.next().is_none())
        })
    }

    /// Like [`Self::find_property`], with an error that lists the known properties.
    pub fn require_property(&self, name: &str) -> Result<(usize, PropertyType)> {
        self.find_property(name).ok_or_else(|| {
            let stored_name = self.get_stored_name(name);
            if stored_name != name {
                return Error::invalid_request(format!(
                    "property {name:?} is stored as {stored_name:?}; use that name here"
                ));
            }
            let names = Vec::from_iter(self.properties.iter().map(|property| self.get_current_name(&property.name)));
            Error::invalid_request(format!("unknown property {name:?}; the dataset has {names:?}"))
        })
    }

    /// Appends a property, or widens an existing one so that it holds `property_type`. Returns its index.
    ///
    /// It accepts `_generated_id`, which releases up to 0.4.0 stored. The catalog refuses a new property of that name.
    pub fn add_property(&mut self, name: &str, property_type: PropertyType) -> Result<usize> {
        if name != crate::GENERATED_ID_COLUMN {
            check_unreserved_name(name)?;
        }
        if name.is_empty() || name.len() > MAX_PROPERTY_NAME_BYTES {
            let message = format!("property name {name:?} must have 1 to {MAX_PROPERTY_NAME_BYTES} bytes");
            return Err(Error::invalid_request(message));
        }
        match self.find_property(name) {
            Some((index, existing_type)) => {
                self.properties[index].property_type = existing_type.join(property_type).ok_or_else(|| {
                    let message =
                        format!("property {name:?} has type {existing_type} and cannot become {property_type}");
                    Error::invalid_request(message)
                })?;
                Ok(index)
            }
            None if self.properties.len() == MAX_PROPERTY_COUNT => Err(Error::new(
                ErrorCode::TooLarge,
                format!("property {name:?} exceeds the limit of {MAX_PROPERTY_COUNT} properties per dataset"),
            )),
            None => {
                self.check_name_owner(name, name)?;
                self.properties.push(Property { name: name.to_owned(), property_type });
                Ok(self.properties.len() - 1)
            }
        }
    }

    /// Widens the types of existing properties to hold those of `properties`. Returns the ones that changed.
    pub fn widen(&mut self, properties: impl IntoIterator<Item = Property>) -> Result<Vec<Property>> {
        let mut widened_properties = Vec::new();
        for property in properties {
            if !self.require_property(&property.name)?.1.holds(property.property_type) {
                self.add_property(&property.name, property.property_type)?;
                widened_properties.push(property);
            }
        }
        Ok(widened_properties)
    }

    /// Adds those of `settings` that are absent. Fails if one has another value, or names no column of the dataset.
    pub fn add_parse_settings(&mut self, settings: &ParseSettings) -> Result<()> {
        let ParseSettings { float_labels, id_spelling, date_labels, zero_padding, aliases, .. } = settings;
        let labels = float_labels
            .keys()
            .chain(id_spelling.keys())
            .filter(|name| !["user_id", "event_id", "event_type"].contains(&name.as_str()));
        for name in labels.chain(date_labels.keys()).chain(zero_padding.keys()).chain(aliases.values()) {
            self.require_property(name)?;
        }
        let is_reserved = |column: &&String| RESERVED_COLUMNS.iter().take(4).any(|name| is_same_name(name, column));
        if let Some(column) = aliases.keys().find(|column| column.is_empty() || is_reserved(column)) {
            return Err(Error::invalid_request(format!("column {column:?} cannot be an alias")));
        }
        aliases.iter().try_for_each(|(column, property)| self.check_name_owner(column, property))?;
        let new_count = aliases.keys().filter(|column| !self.parsing.aliases.contains_key(*column)).count();
        if self.parsing.aliases.len() + new_count > MAX_ALIAS_COUNT
            || aliases.keys().any(|it| it.len() > MAX_ALIAS_BYTES)
        {
            let message = format!("a dataset has at most {MAX_ALIAS_COUNT} aliases of up to {MAX_ALIAS_BYTES} bytes");
            return Err(Error::new(ErrorCode::TooLarge, message));
        }
        self.parsing.merge(settings).map(drop)
    }

    /// Orders two event types for events that share a timestamp.
    pub fn compare_event_types(&self, left: &str, right: &str) -> Ordering {
        let get_rank = |name: &str| self.event_order.iter().position(|entry| entry == name).unwrap_or(usize::MAX);
        (get_rank(left), left).cmp(&(get_rank(right), right))
    }
}
