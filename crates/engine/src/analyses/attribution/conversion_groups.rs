//! Groups credit by properties of the conversion too.
//!
//! The models know only that a batch of conversions has one *period*. Here that is the group of the conversions, which includes
//! their real period.

use std::sync::Arc;

use super::tier::{Conversion, ConversionBatch};
use crate::control::get_heap_bytes;
use crate::memory::{reserve_exact_charged, sort_charged};
use crate::scan::{GroupSums, Grouper, Plan};

#[derive(Clone)]
pub(super) struct ConversionGroups {
    grouper: Grouper,
    /// The group and the index of each conversion of a batch.
    groups: Vec<(u32, u32)>,
    conversions: Vec<Conversion>,
}

impl ConversionGroups {
    /// The breakdown of `plan` has `touch_field_count` fields of the touch, and then those of the conversion.
    pub fn new(plan: &Arc<Plan>, touch_field_count: usize) -> Self {
        Self { grouper: Grouper::for_last_fields(plan, touch_field_count), groups: Vec::new(), conversions: Vec::new() }
    }

    /// Calls `visit` with each group of the conversions of `batch`, which stay in event order. With `needs_time_order`, the
    /// groups follow the order of their first conversions.
    pub fn split_batch(
        &mut self,
        batch: ConversionBatch,
        needs_time_order: bool,
        mut visit: impl FnMut(usize, ConversionBatch),
    ) {
        let Self { grouper, groups, conversions } = self;
        let mut find_group = |conversion: &Conversion| grouper.get_group(&batch.get_event(conversion)) as u32;
        groups.clear();
        reserve_exact_charged(groups, batch.conversions.len());
        groups.extend(batch.conversions.iter().map(&mut find_group).zip(0..));
        sort_charged(groups, Ord::cmp);
        if needs_time_order {
            for same_group in groups.chunk_by_mut(|left, right| left.0 == right.0) {
                let first_index = same_group[0].1;
                same_group.iter_mut().for_each(|(key, _)| *key = first_index);
            }
            sort_charged(groups, Ord::cmp);
        }
        for same_group in groups.chunk_by(|left, right| left.0 == right.0) {
            conversions.clear();
            reserve_exact_charged(conversions, same_group.len());
            conversions.extend(same_group.iter().map(|(_, index)| batch.conversions[*index as usize]));
            let group = if needs_time_order { find_group(&conversions[0]) } else { same_group[0].0 };
            visit(group as usize, ConversionBatch { conversions, ..batch });
        }
    }

    /// Adds `counters` to the node's sums for `group` of `touch_grouper`.
    pub fn add_to_sums(&self, (touch_grouper, group): (&Grouper, usize), counters: &[i128], sums: &mut GroupSums) {
        touch_grouper.add_nested_row_to_sums(group, &self.grouper, counters, sums);
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + get_heap_bytes(&self.groups) + get_heap_bytes(&self.conversions)
    }
}
