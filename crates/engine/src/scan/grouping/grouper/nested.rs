//! Divides a breakdown between two groupers, for groups whose values come from two events.

use std::sync::Arc;

use super::{Grouper, Numbering};
use crate::scan::grouping::hashed_groups::HashedGroups;
use crate::scan::{GroupSums, Plan};

/// No number of groups is worth numbering in advance at this cost.
const BYTES_PER_HASHED_GROUP: usize = usize::MAX;

impl Grouper {
    /// Groups by the first `field_count` fields of the breakdown, and by a group of [`Self::for_last_fields`], which
    /// [`Self::fix_period`] sets.
    pub fn for_first_fields(plan: &Arc<Plan>, field_count: usize) -> Self {
        let groups = HashedGroups::new(plan.breakdown[..field_count].iter(), Some(u32::MAX as usize));
        Self { numbering: Numbering::Hashed(groups), ..Self::new(plan, 0..field_count, true, BYTES_PER_HASHED_GROUP) }
    }

    /// Groups by the fields of the breakdown from `first_index` on, and by the plan's periods.
    pub fn for_last_fields(plan: &Arc<Plan>, first_index: usize) -> Self {
        Self::new(plan, first_index..plan.breakdown.len(), plan.calendar.is_some(), size_of::<u32>())
    }

    /// Adds `counters` to the node's sums for `group`, whose period is a group of `last_grouper`.
    pub fn add_nested_row_to_sums(&self, group: usize, last_grouper: &Self, counters: &[i128], sums: &mut GroupSums) {
        let mut key = self.get_key(group);
        let (last_key, fields) = (last_grouper.get_key(key.period as usize), last_grouper.fields.clone());
        key.values[fields.clone()].copy_from_slice(&last_key.values[..fields.len()]);
        key.validity |= last_key.validity << fields.start;
        key.period = last_key.period;
        sums.add_row(&self.plan, &key, self.group_count(), counters);
    }
}
