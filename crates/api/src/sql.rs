//! The bodies of `POST /v1/sql`, and of the endpoints for views.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

/// SQL to run in a new session.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SqlRequest {
    /// One or more statements. The result is that of the last.
    pub sql: String,
    /// The values of `$1`, `$2` and so on.
    #[serde(default)]
    #[schema(value_type = Vec<serde_json::Value>)]
    pub parameters: Vec<Box<RawValue>>,
    /// Variables to set first, as by `SET`.
    #[serde(default)]
    pub variables: BTreeMap<String, String>,
}

/// The result of a statement.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SqlResponse {
    /// `SELECT`, or the kind of another statement.
    pub command: String,
    /// The columns.
    pub columns: Vec<SqlColumn>,
    /// An array for each row, with a value for each column.
    #[schema(value_type = Vec<Vec<serde_json::Value>>)]
    pub rows: Vec<Box<RawValue>>,
    /// Absent if the statement read no dataset.
    pub read: Option<SqlRead>,
}

/// A column of a result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SqlColumn {
    /// The name.
    pub name: String,
    /// The name of the Arrow type.
    #[serde(rename = "type")]
    pub type_name: String,
}

/// What a statement has read.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SqlRead {
    /// The snapshot.
    pub snapshot: u64,
    /// Its watermark, in RFC 3339.
    pub watermark: String,
    /// The age of the watermark.
    pub lag_seconds: f64,
    /// Remarks on the answer.
    pub warnings: Vec<String>,
    /// The CPU time of the scans on all nodes.
    pub cpu_seconds: f64,
    /// The bytes of the replies between nodes.
    pub bytes_sent: u64,
}

/// A stored SQL query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct View {
    /// The name by which a token without a row filter knows it.
    pub name: String,
    /// The name of the token that created it. Only an `admin` can restore another than its own.
    pub owner: String,
    /// Its `CREATE VIEW` statement.
    pub definition: String,
    /// The datasets that it reads.
    pub datasets: Vec<String>,
    /// The dataset of each table that it names without one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub table_datasets: BTreeMap<String, String>,
    /// What its names and constants meant when it was saved. Absent if a release before 0.6.0 saved it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub binding: Option<userseq_model::ViewBinding>,
}

/// The views that read a dataset, and the views of constants that those read, by name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ViewList {
    /// The views.
    pub views: Vec<View>,
}
