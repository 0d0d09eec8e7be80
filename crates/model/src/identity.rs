//! What decides whether two rows are one event.
//!
//! An event's identity is its user, timestamp and type, and the first of these that it has: a [`DeclaredKey`] that is not
//! null, an `event_id`, or a [`GeneratedId`](crate::GeneratedId).

use serde::{Deserialize, Serialize};

use crate::{IdentityPrecision, OwnedId, PrecisionMap, Timestamp};

/// The properties that take the place of `event_id` in a dataset. A row's key is null if any of them is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<String>", into = "Vec<String>")]
pub struct DeclaredKey(Vec<String>);

impl DeclaredKey {
    /// Creates the key of the properties `names`, whose order does not matter.
    pub fn new(names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let mut names = Vec::from_iter(names.into_iter().map(Into::into));
        names.sort_unstable();
        names.dedup();
        Self(names)
    }

    /// Returns the sorted names of the properties.
    pub fn get_names(&self) -> &[String] {
        &self.0
    }

    /// Returns whether no key is declared.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl From<Vec<String>> for DeclaredKey {
    fn from(names: Vec<String>) -> Self {
        Self::new(names)
    }
}

impl From<DeclaredKey> for Vec<String> {
    fn from(key: DeclaredKey) -> Self {
        key.0
    }
}

/// How a store identifies the rows of one commit. Every replica must get the same rules for it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IdentityRules {
    /// The dataset's key at the commit's sequence.
    pub key: DeclaredKey,
    /// Whether the dataset is declared `append` at that sequence.
    pub append: bool,
    /// Before this time, a live row may repeat a loaded one although only one of the two has an id.
    pub loaded_until: Option<Timestamp>,
    /// Whether release 0.5.0 or an earlier one made the commit. Some replicas have then applied it under their rules of repeats.
    pub is_format_5: bool,
    /// Applies only to slices of formats 1 to 4.
    pub legacy_precision: PrecisionMap,
}

impl From<DeclaredKey> for IdentityRules {
    fn from(key: DeclaredKey) -> Self {
        Self { key, ..Self::default() }
    }
}

impl From<PrecisionMap> for IdentityRules {
    fn from(legacy_precision: PrecisionMap) -> Self {
        Self { legacy_precision, ..Self::default() }
    }
}

impl From<IdentityPrecision> for IdentityRules {
    fn from(precision: IdentityPrecision) -> Self {
        PrecisionMap::from(precision).into()
    }
}

/// Locates two stored events that a [`DeclaredKey`] would merge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCollision {
    /// The user of both.
    pub user_id: OwnedId,
    /// The timestamp of both.
    pub timestamp: Timestamp,
    /// The type of both.
    pub event_type: String,
}
