//! What the text of an SQL view meant when it was saved.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// The meaning of the names and constants in a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ViewBinding {
    /// The zone of its `timestamptz` constants that have no offset.
    pub time_zone: String,
    /// The datasets that it reads other than through views.
    #[serde(default)]
    pub datasets: BTreeSet<String>,
    /// Each dataset, table and view that it names, by `SCHEMA.NAME`.
    pub relations: BTreeMap<String, BoundRelation>,
}

impl ViewBinding {
    /// Returns the name and the owner of each view among the relations.
    pub fn iter_views(&self) -> impl Iterator<Item = (&str, &str)> {
        self.relations
            .iter()
            .filter_map(|(key, relation)| Some((key.split_once('.')?.1, relation.view_owner.as_deref()?)))
    }
}

/// A relation as a view found it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BoundRelation {
    /// The names of its columns, in order.
    pub columns: Vec<String>,
    /// Its owner, if it is a view.
    pub view_owner: Option<String>,
}
