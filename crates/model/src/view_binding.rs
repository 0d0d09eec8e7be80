//! What the text of an SQL view meant when it was saved.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The meaning of the names and constants in a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ViewBinding {
    /// The zone of its `timestamptz` constants that have no offset.
    pub time_zone: String,
    /// Each dataset, table and view that it names, by `SCHEMA.NAME`.
    pub relations: BTreeMap<String, BoundRelation>,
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
