//! The bodies that define and describe datasets.

use std::sync::Arc;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use userseq_model::ParseSettings;
use userseq_model::query::Scope;
use userseq_model::{
    DeclaredKey, Error, IdentityDeclaration, Property, PropertyType, Query, Rename, Schema, Timestamp,
};
use utoipa::ToSchema;

use super::TableDefinition;

/// Creates a dataset or adds properties to it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DatasetDefinition {
    /// The type of each property: `string`, `integer`, `decimal`, `boolean` or `unknown`. Existing ones may be left out, or widened.
    #[serde(default)]
    #[schema(value_type = std::collections::BTreeMap<String, PropertyType>)]
    pub properties: IndexMap<String, PropertyType>,
    /// The order of event types that share a timestamp. It cannot change once the dataset exists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event_order: Option<Vec<String>>,
    /// Parse settings and column aliases to add. Existing ones cannot change here.
    #[serde(default, skip_serializing_if = "ParseSettings::is_empty")]
    pub parsing: ParseSettings,
    /// Declares how rows without an `event_id` are identified.
    #[serde(default, skip_serializing_if = "IdentityChange::is_empty")]
    pub identity: IdentityChange,
}

/// Declares how a dataset identifies its rows without an `event_id`. An absent field stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct IdentityChange {
    /// The properties that take the place of `event_id` in the rows that have all of them. They cannot change later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub key: Option<DeclaredKey>,
    /// Whether a row with neither an id nor a key always differs from the rows of other files and batches.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub append: Option<bool>,
}

impl IdentityChange {
    /// Returns whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Declares the same, and withdraws nothing.
impl From<&IdentityDeclaration> for IdentityChange {
    fn from(IdentityDeclaration { key, append }: &IdentityDeclaration) -> Self {
        Self { key: (!key.is_empty()).then(|| key.clone()), append: append.then_some(true) }
    }
}

impl DatasetDefinition {
    /// Declares the properties of `schema`, and its event order unless that is the default.
    pub fn from_schema(schema: &Schema) -> Self {
        let has_own_order = schema.event_order != Schema::default().event_order;
        Self {
            properties: index_properties(schema),
            event_order: has_own_order.then(|| schema.event_order.clone()),
            parsing: *schema.parsing.clone(),
            ..Self::default()
        }
    }
}

/// A dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Dataset {
    /// The name in URLs.
    pub name: String,
    /// The type of each property by its current name, in the order of declaration.
    #[schema(value_type = std::collections::BTreeMap<String, PropertyType>)]
    pub properties: IndexMap<String, PropertyType>,
    /// The later names of properties, oldest first. `parsing` and `identity` have the stored names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub renames: Vec<Rename>,
    /// The event types that come first among events with one timestamp.
    pub event_order: Vec<String>,
    /// How input is parsed. Absent until a write has needed a setting or an alias.
    #[serde(default, skip_serializing_if = "ParseSettings::is_empty")]
    pub parsing: ParseSettings,
    /// The age at which events are deleted. Absent if they are kept forever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_to_live_seconds: Option<u64>,
    /// Its tables and audiences, by name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tables: Vec<TableDefinition>,
    /// Present if the dataset has lost acknowledged events.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    /// How rows without an `event_id` are identified. Absent if nothing is declared.
    #[serde(default, skip_serializing_if = "IdentityDeclaration::is_empty")]
    pub identity: IdentityDeclaration,
    /// Present if a running feed has reached the times of loaded rows, so that events may count twice.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity_warning: Option<String>,
}

impl Dataset {
    /// Describes the dataset `name`, without a time to live.
    pub fn from_schema(name: &str, schema: &Schema) -> Self {
        Self {
            name: name.to_owned(),
            properties: index_properties(&schema.apply_renames()),
            renames: schema.renames.clone(),
            event_order: schema.event_order.clone(),
            parsing: *schema.parsing.clone(),
            time_to_live_seconds: None,
            tables: Vec::new(),
            warning: None,
            identity: IdentityDeclaration::default(),
            identity_warning: None,
        }
    }

    /// Parses `query_json` as the cluster would at the time `now`.
    pub fn parse_query(&self, query_json: &str, now: Timestamp) -> Result<Query, Error> {
        let tables = Vec::from_iter(self.tables.iter().map(|table| Arc::new(table.to_table())));
        Query::parse_in_scope(query_json, Scope { schema: &self.to_schema(), tables: &tables, now: Some(now) })
    }

    /// Returns the dataset's schema.
    pub fn to_schema(&self) -> Schema {
        let schema = Schema {
            properties: Vec::new(),
            event_order: self.event_order.clone(),
            parsing: self.parsing.clone().into(),
            renames: self.renames.clone(),
        };
        let properties = self
            .properties
            .iter()
            .map(|(name, &property_type)| Property { name: schema.get_stored_name(name).to_owned(), property_type });
        Schema { properties: properties.collect(), ..schema }
    }
}

fn index_properties(schema: &Schema) -> IndexMap<String, PropertyType> {
    schema.properties.iter().map(|property| (property.name.clone(), property.property_type)).collect()
}

/// Renames a property.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RenameRequest {
    /// Its current name.
    pub from: String,
    /// Its new name, which no other property may have had.
    pub to: String,
    /// Renames it although SQL views may use the current name, and then fail until they are replaced.
    #[serde(default)]
    pub ignore_views: bool,
}

/// The datasets that the caller may read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DatasetList {
    /// The datasets, by name.
    pub datasets: Vec<Dataset>,
}
