//! The bodies that define and describe tables and audiences.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use userseq_model::{Property, PropertyType, Table, TableVersion, USER_KEY};
use utoipa::{IntoParams, ToSchema};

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
    /// In a load: replaces the table whoever owns it, and gives it to the tokens with this name or, if that is empty, to all
    /// with the role `write`. It needs that role.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// Whether the dataset may have properties with its prefix, which then hide its columns. It holds for every table of a
    /// token without the role `write`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_shadowable: bool,
}

impl TableDefinition {
    /// Defines the table `name`.
    pub fn new(name: &str, key: &str, columns: &[Property]) -> Self {
        let columns = columns.iter().map(|column| (column.name.clone(), column.property_type)).collect();
        Self { name: name.to_owned(), key: key.to_owned(), columns, owner: None, is_shadowable: false }
    }

    /// Returns the table, without a version.
    pub fn to_table(&self) -> Table {
        let columns = self.columns.iter().map(|(name, &property_type)| Property { name: name.clone(), property_type });
        Table {
            name: self.name.clone(),
            key: self.key.clone(),
            columns: columns.collect(),
            version: TableVersion::default(),
            is_shadowable: self.is_shadowable,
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
        Self { is_shadowable: table.is_shadowable, ..Self::new(&table.name, &table.key, &table.columns) }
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
    /// The name of the tokens that own it. Without one, all tokens with the role `write` share it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// See [`TableDefinition::is_shadowable`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_shadowable: bool,
    /// The exact number of its keys.
    pub row_count: u64,
    /// Present if an operator has abandoned some of its rows. Queries then refuse the table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

impl TableSummary {
    /// Returns the definition with which a load gives the table the same owner.
    pub fn to_definition(&self) -> TableDefinition {
        let Self { name, key, columns, owner, is_shadowable, .. } = self.clone();
        TableDefinition { name, key, columns, owner: Some(owner.unwrap_or_default()), is_shadowable }
    }
}

/// Selects the tables of a list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TableSelection {
    /// The default is the first that has every acknowledged commit.
    pub snapshot: Option<u64>,
    /// Only the table with this name.
    pub name: Option<String>,
    /// Only the tables of this owner.
    pub owner: Option<String>,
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
    /// Present for an audience that was saved from a dataset that has lost events. For a file, it has a line for each
    /// column whose type or numbers may not be the intended ones.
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
