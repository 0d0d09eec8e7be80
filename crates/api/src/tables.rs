//! The bodies that define and describe tables and audiences.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use userseq_model::{Property, PropertyType, Table, TableVersion, USER_KEY};
use utoipa::ToSchema;

/// A table without its rows. An audience is a table whose key is `user_id`, and which needs no columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TableDefinition {
    /// The prefix of its columns in queries.
    pub name: String,
    /// The property whose value selects a row, or `user_id`. It is also the name of the key column.
    pub key: String,
    /// The type of each other column.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, PropertyType>)]
    pub columns: IndexMap<String, PropertyType>,
}

impl TableDefinition {
    /// Defines the table `name`.
    pub fn new(name: &str, key: &str, columns: &[Property]) -> Self {
        let columns = columns.iter().map(|column| (column.name.clone(), column.property_type)).collect();
        Self { name: name.to_owned(), key: key.to_owned(), columns }
    }

    /// Returns the table, without a version.
    pub fn to_table(&self) -> Table {
        let columns = self.columns.iter().map(|(name, &property_type)| Property { name: name.clone(), property_type });
        Table {
            name: self.name.clone(),
            key: self.key.clone(),
            columns: columns.collect(),
            version: TableVersion::default(),
        }
    }

    /// Fails unless saving an audience of this name would replace only an audience.
    pub fn check_audience(&self) -> userseq_model::Result<()> {
        if self.key != USER_KEY || !self.columns.is_empty() {
            let message = format!("{:?} is a table, not an audience; drop it first", self.name);
            return Err(userseq_model::Error::invalid_request(message));
        }
        Ok(())
    }
}

impl From<&Table> for TableDefinition {
    fn from(table: &Table) -> Self {
        Self::new(&table.name, &table.key, &table.columns)
    }
}

/// A table in one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TableSummary {
    /// See [`TableDefinition::name`].
    pub name: String,
    /// See [`TableDefinition::key`].
    pub key: String,
    /// See [`TableDefinition::columns`].
    #[schema(value_type = BTreeMap<String, PropertyType>)]
    pub columns: IndexMap<String, PropertyType>,
    /// The exact number of its keys.
    pub row_count: u64,
    /// Present if an operator has abandoned some of its rows. Queries then refuse the table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

impl TableSummary {
    /// Returns the summary without its count.
    pub fn to_definition(&self) -> TableDefinition {
        TableDefinition { name: self.name.clone(), key: self.key.clone(), columns: self.columns.clone() }
    }
}

/// The tables of a dataset in one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TableList {
    /// The snapshot.
    pub snapshot: u64,
    /// The tables, by name.
    pub tables: Vec<TableSummary>,
    /// By name, the sequence of the commit that put each table.
    #[serde(default)]
    pub sequences: BTreeMap<String, u64>,
}

/// The acknowledgement of a table's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableCommit {
    /// The position of the commit. Pass it as `min_snapshot` to use the table.
    pub sequence: u64,
    /// The number of distinct keys.
    pub row_count: u64,
    /// Present for an audience that was saved from a dataset that has lost events.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

impl From<super::LoadCommit> for TableCommit {
    fn from(commit: super::LoadCommit) -> Self {
        Self {
            sequence: commit.sequence,
            row_count: commit.counts.map_or(commit.event_count, |counts| counts.inserted_count),
            warning: None,
        }
    }
}
