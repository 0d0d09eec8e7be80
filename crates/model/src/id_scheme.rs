//! The constants of a dataset on which its generated ids depend.
//!
//! Invariant: the id of a row depends only on its input and on these, and no change of them alters the id of a row that was written.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::write_history::TimeIntervals;
use crate::{PropertyType, Schema, Timestamp, WriteHistory};

/// Decides how the ids of a dataset's rows are generated. The default is that of a new dataset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct IdScheme {
    /// Set if release 0.5.0 or an earlier one has written to the dataset.
    pub legacy: Option<LegacyIds>,
    /// The hours for which that release had recorded rows.
    legacy_times: TimeIntervals,
    /// The hashes of the names of the `string` properties that were `unknown` after any upgrade, and then read `NA` as null.
    widened_properties: BTreeSet<u64>,
}

/// The rows that get the ids of release 0.5.0, because it may have stored them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LegacyIds {
    /// A time after all of them.
    pub until: Timestamp,
    /// The dataset's `append` at the upgrade, which decided the ids of standard input.
    pub append: bool,
}

impl IdScheme {
    /// Returns the scheme of a dataset that has `append`, and to which release 0.5.0 has made the writes of `histories`.
    pub fn from_legacy_writes<'a>(histories: impl IntoIterator<Item = &'a WriteHistory>, append: bool) -> Self {
        let mut legacy_times = TimeIntervals::default();
        for history in histories {
            history.loaded.iter_times().chain(history.live.iter_times()).for_each(|times| legacy_times.merge(times));
        }
        Self {
            legacy: legacy_times.get_end().map(|until| LegacyIds { until, append }),
            legacy_times,
            ..Self::default()
        }
    }

    /// Returns whether the id of a row of standard input at `timestamp` must not depend on its stream, because release 0.5.0
    /// may have stored it so. Identical rows of two streams are then one event even with `append`.
    pub fn omits_stream_salt(&self, timestamp: Timestamp) -> bool {
        self.legacy.is_some_and(|legacy| !legacy.append) && self.legacy_times.contains(&(timestamp..timestamp + 1))
    }

    /// Returns whether a row at `timestamp` gets the id of release 0.5.0.
    #[inline]
    pub fn is_legacy(&self, timestamp: Timestamp) -> bool {
        self.legacy.is_some_and(|legacy| timestamp < legacy.until)
    }

    /// Returns whether the property `name` of `schema` is or was `unknown`, if it is a `string` in some batch.
    pub fn was_unknown(&self, schema: &Schema, name: &str) -> bool {
        matches!(schema.find_property(name), Some((_, PropertyType::Unknown)))
            || self.widened_properties.contains(&xxh3_64(name.as_bytes()))
    }

    /// Returns whether `other` gives the same ids to all rows that are read under `schema`.
    pub fn generates_ids_of(&self, other: &Self, schema: &Schema) -> bool {
        let mut names = schema.properties.iter().map(|property| &property.name);
        (self.legacy, &self.legacy_times) == (other.legacy, &other.legacy_times)
            && names.all(|name| self.was_unknown(schema, name) == other.was_unknown(schema, name))
    }

    /// Records the change of a dataset's schema from `previous` to `schema`, which has its properties in the same order.
    pub fn record_widening(&mut self, previous: &Schema, schema: &Schema) {
        for (previous, property) in previous.properties.iter().zip(&schema.properties) {
            if (previous.property_type, property.property_type) == (PropertyType::Unknown, PropertyType::String) {
                self.widened_properties.insert(xxh3_64(property.name.as_bytes()));
            }
        }
    }

    /// Adds the scheme of other rows of the same dataset.
    pub fn merge(&mut self, other: &Self) {
        self.legacy = self.legacy.max(other.legacy);
        self.legacy_times.merge(&other.legacy_times);
        self.widened_properties.extend(&other.widened_properties);
    }
}
