//! Which events of a dataset have which [`IdentityPrecision`].

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Id, IdentityPrecision, Timestamp};

/// The key of the ranges that apply to every event type.
const ANY_TYPE: u32 = 0;

/// Covers the event types and the timestamps of the rows that a release before 0.4.0 may have rounded or numbered by
/// their rounded values: those that have a decimal and no `event_id`. It may cover more.
///
/// Each list has sorted, disjoint, inclusive ranges. Its key is the hash of an event type, which outlives a purge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundedRanges(BTreeMap<u32, Vec<(Timestamp, Timestamp)>>);

impl RoundedRanges {
    /// Returns whether no event is covered.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the key of `event_type`. It is part of the storage format.
    pub fn hash_type(event_type: &str) -> u32 {
        Id::Text(event_type).hash_user() as u32
    }

    /// Returns whether every event of `other` is covered.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(&type_hash, ranges)| ranges.iter().all(|&range| self.contains(type_hash, range)))
    }

    /// Returns whether the events of `type_hash` from `first` through `last` are covered.
    fn contains(&self, type_hash: u32, (first, last): (Timestamp, Timestamp)) -> bool {
        let mut ranges = [type_hash, ANY_TYPE].into_iter().filter_map(|key| self.0.get(&key)).flatten();
        ranges.any(|range| range.0 <= first && last <= range.1)
    }
}

/// The precision of each event of a dataset. The events that one identity can have share a type and a timestamp, and
/// so a precision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PrecisionMap {
    /// One for all events. A dataset is rounded only until its [`RoundedRanges`] are known.
    Uniform(IdentityPrecision),
    /// Rounded within these ranges, and exact elsewhere.
    Partial(Arc<RoundedRanges>),
}

impl PrecisionMap {
    /// Returns the precision of the events of `event_type` at `timestamp`.
    #[inline]
    pub fn get_precision(&self, event_type: &str, timestamp: Timestamp) -> IdentityPrecision {
        match self {
            Self::Uniform(precision) => *precision,
            Self::Partial(ranges) if ranges.contains(RoundedRanges::hash_type(event_type), (timestamp, timestamp)) => {
                IdentityPrecision::Rounded
            }
            Self::Partial(_) => IdentityPrecision::Exact,
        }
    }
}

impl Default for PrecisionMap {
    fn default() -> Self {
        Self::Uniform(IdentityPrecision::default())
    }
}

impl From<IdentityPrecision> for PrecisionMap {
    fn from(precision: IdentityPrecision) -> Self {
        Self::Uniform(precision)
    }
}
