//! The aggregate of the analyses that count by group.

use serde::{Deserialize, Serialize};

use super::bounds::Bounds;
use super::shards::Sampling;
use crate::group_table::{GroupTable, add_counters};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupPartial {
    pub groups: GroupTable,
    /// One per ranking, for the users of the nodes that had too many groups to return; or none.
    pub(super) bounds: Vec<Bounds>,
    /// Present if `groups` may be a sample.
    pub(super) sampling: Option<Sampling>,
    /// Counters whose keys hold the values of two groups.
    pub group_pairs: GroupTable,
    /// Counters that belong to no group.
    pub totals: Vec<i128>,
}

impl GroupPartial {
    pub fn byte_count(&self) -> usize {
        self.groups.byte_count()
            + self.group_pairs.byte_count()
            + self.bounds.iter().map(Bounds::byte_count).sum::<usize>()
    }

    /// Returns whether it lacks rows that a later round may ask for.
    pub fn is_incomplete(&self) -> bool {
        !self.bounds.is_empty() || self.sampling.is_some_and(|sampling| !sampling.is_complete())
    }

    pub fn merge(&mut self, other: Self) {
        self.groups.merge(other.groups);
        self.bounds.resize(self.bounds.len().max(other.bounds.len()), Bounds::default());
        self.bounds.iter_mut().zip(other.bounds).for_each(|(bounds, other_bounds)| bounds.merge(other_bounds));
        if let Some((sampling, other_sampling)) = self.sampling.as_mut().zip(other.sampling) {
            sampling.merge(other_sampling, &mut self.groups);
        }
        self.group_pairs.merge(other.group_pairs);
        add_counters(&mut self.totals, &other.totals);
    }
}

impl From<GroupTable> for GroupPartial {
    fn from(groups: GroupTable) -> Self {
        Self { groups, ..Self::default() }
    }
}
