//! Everything besides its text that decides what a statement means.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use serde::{Deserialize, Serialize};
use userseq_catalog::View;
use userseq_model::{Schema, Table, Timestamp};

/// The names that one principal can use in one snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Scope {
    pub datasets: BTreeMap<String, DatasetScope>,
    /// The JSON of each report, by the names of its dataset and itself.
    pub reports: BTreeMap<(String, String), String>,
    pub views: BTreeMap<String, Arc<View>>,
    /// In the scope that a statement has used: the dataset of each table that it names without one.
    pub table_datasets: BTreeMap<String, String>,
    /// In that scope: remarks on its names that have two meanings.
    #[serde(skip)]
    pub warnings: BTreeSet<String>,
    /// In that scope: the columns of each relation that the statement itself names, and its owner if it is a view.
    #[serde(skip)]
    pub relations: BTreeMap<String, (SchemaRef, Option<String>)>,
    /// In that scope: the datasets that it reads other than through views.
    #[serde(skip)]
    pub own_datasets: BTreeSet<String>,
    /// Whether the names are those of the root namespace, in which the objects of the others have a suffix.
    pub is_root: bool,
    pub now: Timestamp,
    pub time_zone: Arc<str>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DatasetScope {
    pub id: u64,
    pub schema: Arc<Schema>,
    /// By name, each with the schema of the dataset that stores its rows.
    pub tables: BTreeMap<String, (Arc<Table>, Arc<Schema>)>,
}
