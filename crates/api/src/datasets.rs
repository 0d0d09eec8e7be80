//! The bodies that define and describe datasets.

use std::sync::Arc;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use userseq_model::ParseSettings;
use userseq_model::query::Scope;
use userseq_model::{
    Error, IdentityPrecision, PrecisionMap, Property, PropertyType, Query, RoundedRanges, Schema, Timestamp,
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
}

impl DatasetDefinition {
    /// Declares the properties of `schema`, and its event order unless that is the default.
    pub fn from_schema(schema: &Schema) -> Self {
        let has_own_order = schema.event_order != Schema::default().event_order;
        Self {
            properties: index_properties(schema),
            event_order: has_own_order.then(|| schema.event_order.clone()),
            parsing: *schema.parsing.clone(),
        }
    }
}

/// A dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Dataset {
    /// The name in URLs.
    pub name: String,
    /// The type of each property, in the order of declaration.
    #[schema(value_type = std::collections::BTreeMap<String, PropertyType>)]
    pub properties: IndexMap<String, PropertyType>,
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
    /// Present if the decimals of some events without an id are compared to 6 places instead of 12, as in releases before
    /// 0.4.0.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_rounded_identities: bool,
    /// Those events, once they are known. It serves backups and the command line, and is no stable interface.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub rounded_ranges: Option<Arc<RoundedRanges>>,
    /// Present while the scan for `rounded_ranges` runs. It serves backups, and is no stable interface.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_scanning_ranges: bool,
}

impl Dataset {
    /// Describes the dataset `name`, without a time to live.
    pub fn from_schema(name: &str, schema: &Schema) -> Self {
        Self {
            name: name.to_owned(),
            properties: index_properties(schema),
            event_order: schema.event_order.clone(),
            parsing: *schema.parsing.clone(),
            time_to_live_seconds: None,
            tables: Vec::new(),
            warning: None,
            has_rounded_identities: false,
            rounded_ranges: None,
            is_scanning_ranges: false,
        }
    }

    /// Parses `query_json` as the cluster would at the time `now`.
    pub fn parse_query(&self, query_json: &str, now: Timestamp) -> Result<Query, Error> {
        let tables = Vec::from_iter(self.tables.iter().map(|table| Arc::new(table.to_table())));
        Query::parse_in_scope(query_json, Scope { schema: &self.to_schema(), tables: &tables, now: Some(now) })
    }

    /// Returns how the decimals of events without an id are compared.
    pub fn get_identity_precision(&self) -> PrecisionMap {
        match &self.rounded_ranges {
            Some(ranges) => PrecisionMap::Partial(ranges.clone()),
            None if self.has_rounded_identities => IdentityPrecision::Rounded.into(),
            None => IdentityPrecision::Exact.into(),
        }
    }

    /// Returns the dataset's schema.
    pub fn to_schema(&self) -> Schema {
        let properties =
            self.properties.iter().map(|(name, &property_type)| Property { name: name.clone(), property_type });
        Schema {
            properties: properties.collect(),
            event_order: self.event_order.clone(),
            parsing: self.parsing.clone().into(),
        }
    }
}

fn index_properties(schema: &Schema) -> IndexMap<String, PropertyType> {
    schema.properties.iter().map(|property| (property.name.clone(), property.property_type)).collect()
}

/// The datasets that the caller may read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DatasetList {
    /// The datasets, by name.
    pub datasets: Vec<Dataset>,
}
