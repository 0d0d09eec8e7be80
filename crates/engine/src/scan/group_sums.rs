//! Sums the counters of a scan's threads, and turns them into a partial aggregate.

use std::ops::Range;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use userseq_model::Value;

use super::Plan;
use super::grouper::LocalKey;
use super::plan::FieldPlan;
use crate::Partial;
use crate::group_key::{GroupValue, encode_period, encode_value, to_value};
use crate::group_table::{GroupTableBuilder, add_in_place};
use crate::memory::{charge_growth, reserve_charged};

/// The key and value of a group, with its hash and its index in the map.
const GROUP_ENTRY_BYTES: usize = size_of::<(LocalKey, Range<usize>, u64, usize)>();
/// These limit the memory that is reserved for groups that may not occur.
const MAX_RESERVED_GROUP_COUNT: usize = 1 << 15;
const MAX_RESERVED_ROW_LEN: usize = 4;
/// The dictionaries are unlocked after this many rows, since a query that meets a new run waits to extend them.
const ROWS_PER_LOCK: usize = 1 << 14;

/// The counters of all threads of one scan.
#[derive(Default)]
pub(crate) struct GroupSums {
    /// The range of each group in `counters`.
    groups: IndexMap<LocalKey, Range<usize>, RandomState>,
    counters: Vec<i128>,
    group_pairs: HashMap<[LocalKey; 2], i128>,
    pub totals: Vec<i128>,
}

impl GroupSums {
    /// Adds `addends` to the counters of `key`, which is one of at most `max_group_count` groups of its thread.
    #[inline]
    pub(super) fn add_row(&mut self, key: LocalKey, addends: &[i128], max_group_count: impl FnOnce() -> usize) {
        if self.groups.len() == self.groups.capacity() {
            let group_count = self.groups.len().max(max_group_count().clamp(1, MAX_RESERVED_GROUP_COUNT));
            charge_growth(group_count * GROUP_ENTRY_BYTES);
            self.groups.reserve(group_count);
            reserve_charged(&mut self.counters, group_count * addends.len().min(MAX_RESERVED_ROW_LEN));
        }
        let range = self.groups.entry(key).or_default();
        if range.len() < addends.len() {
            let start = self.counters.len();
            reserve_charged(&mut self.counters, start + addends.len());
            self.counters.extend_from_within(range.clone());
            self.counters.resize(start + addends.len(), 0);
            *range = start..self.counters.len();
        }
        add_in_place(&mut self.counters[range.clone()], addends);
    }

    pub(super) fn add_pair(&mut self, keys: [LocalKey; 2], count: u64) {
        *self.group_pairs.entry(keys).or_default() += i128::from(count);
    }

    /// Drops the counters of every group but `groups`, each of which lists the values of the breakdown.
    pub fn retain_groups(&mut self, plan: &Plan, groups: &[&[Value]]) {
        let has_value =
            |key: &LocalKey, index: usize, field: &FieldPlan, value: &Value| match (value, field.dictionary()) {
                _ if key.validity & (1 << index) == 0 => *value == Value::Null,
                (Value::String(text), Some(dictionary)) => {
                    dictionary.read().entries().get(key.values[index] as usize - 1) == text
                }
                (_, Some(_)) => false,
                // A whole decimal is parsed as an integer.
                (_, None) => {
                    let number = to_value(key.values[index], field.property_type);
                    number == *value || (number.to_amount().is_some() && number.to_amount() == value.to_amount())
                }
            };
        let is_group = |key: &LocalKey, values: &[Value]| {
            plan.breakdown
                .iter()
                .zip(values)
                .enumerate()
                .all(|(index, (field, value))| has_value(key, index, field, value))
        };
        self.groups.retain(|key, _| groups.iter().any(|values| is_group(key, values)));
    }

    /// Replaces ids and period indexes, which are local to the node, by strings and ordinals.
    pub fn into_partial(self, plan: &Plan) -> Partial {
        let counter_count = self.groups.values().map(Range::len).sum();
        let rows = self.groups.into_iter().map(|(key, range)| ([key], &self.counters[range]));
        let groups = encode_rows(plan, rows, counter_count);
        drop(self.counters);
        let rows = self.group_pairs.iter().map(|(keys, count)| (*keys, std::slice::from_ref(count)));
        let group_pairs = encode_rows(plan, rows, self.group_pairs.len());
        Partial { groups: groups.build(), group_pairs: group_pairs.build(), totals: self.totals, ..Partial::default() }
    }
}

/// Encodes the keys of `rows`, which have `counter_count` counters in all.
fn encode_rows<'a, const KEY_COUNT: usize>(
    plan: &Plan,
    mut rows: impl ExactSizeIterator<Item = ([LocalKey; KEY_COUNT], &'a [i128])>,
    counter_count: usize,
) -> GroupTableBuilder {
    let mut builder = GroupTableBuilder::with_capacity(rows.len(), counter_count);
    while rows.len() > 0 {
        // A breakdown may name a field twice, so the locks must be reentrant.
        let dictionaries: Vec<_> =
            plan.breakdown.iter().map(|field| Some(field.dictionary()?.read_recursive())).collect();
        let encode_key = |key: &LocalKey, bytes: &mut Vec<u8>| {
            for (index, dictionary) in dictionaries.iter().enumerate() {
                let value = match dictionary {
                    _ if key.validity & (1 << index) == 0 => GroupValue::Null,
                    Some(dictionary) => GroupValue::Text(dictionary.entries().get(key.values[index] as usize - 1)),
                    None => GroupValue::Number(key.values[index]),
                };
                encode_value(value, bytes);
            }
            if let Some(calendar) = &plan.calendar {
                encode_period(calendar.get_ordinal(key.period as usize), bytes);
            }
        };
        for (keys, counters) in rows.by_ref().take(ROWS_PER_LOCK) {
            builder.add_row(|bytes| keys.iter().for_each(|key| encode_key(key, bytes)), counters);
        }
    }
    builder
}
