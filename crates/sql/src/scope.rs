//! Everything besides its text that decides what a statement means.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Schema, Table, Timestamp};

/// The names that one principal can use in one snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Scope {
    pub datasets: BTreeMap<String, DatasetScope>,
    /// The JSON of each report, by the names of its dataset and itself.
    pub reports: BTreeMap<(String, String), String>,
    /// The `CREATE VIEW` statement of each view.
    pub views: BTreeMap<String, String>,
    pub now: Timestamp,
    pub time_zone: Arc<str>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DatasetScope {
    pub id: u64,
    pub schema: Arc<Schema>,
    /// Each with the schema of the dataset that stores its rows.
    pub tables: Vec<(Arc<Table>, Arc<Schema>)>,
}

impl DatasetScope {
    pub fn has_table(&self, name: &str) -> bool {
        self.tables.iter().any(|(table, _)| table.name == name)
    }
}
