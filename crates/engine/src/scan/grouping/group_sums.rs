//! Sums the counters of a scan's threads, and turns them into a partial aggregate.

use std::ops::Range;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use userseq_model::Value;

use super::grouper::LocalKey;
use crate::group_key::{GroupValue, encode_period, encode_value};
use crate::group_partial::GroupPartial;
use crate::group_table::{GroupTable, GroupTableBuilder, add_in_place};
use crate::memory::{charge_growth, reserve_charged};
use crate::scan::Plan;
use crate::scan::plan::FieldPlan;

/// The key and value of a group, with its hash and its index in the map.
const GROUP_ENTRY_BYTES: usize = size_of::<(LocalKey, CounterRange, u64, usize)>();
/// Limits the memory that is reserved for the counters of groups that may not occur.
const MAX_RESERVED_COUNTERS: usize = 1 << 17;
/// The dictionaries are unlocked after this many rows, since a query that meets a new run waits to extend them.
const ROWS_PER_LOCK: usize = 1 << 14;

/// Indexes into [`GroupSums::counters`]; empty for a group without a row.
type CounterRange = Range<u32>;

/// The counters of all threads of one scan.
#[derive(Default)]
pub(crate) struct GroupSums {
    /// If groups are mixed-radix numbers: the radixes, and the counters of every possible group.
    radixes: Vec<u32>,
    direct_groups: Vec<CounterRange>,
    /// If they are hashed: the counters of each group that occurs.
    hashed_groups: IndexMap<LocalKey, CounterRange, RandomState>,
    counters: Vec<i128>,
    group_pairs: HashMap<[LocalKey; 2], i128>,
    pub totals: Vec<i128>,
}

impl GroupSums {
    /// Adds `addends` to the counters of `group`, whose digits are the text ids and the period.
    #[inline]
    pub fn add_direct_row(&mut self, group: usize, radixes: &[u32], addends: &[i128]) {
        if self.direct_groups.is_empty() {
            let group_count = radixes.iter().product::<u32>() as usize;
            reserve_charged(&mut self.direct_groups, group_count);
            reserve_charged(&mut self.counters, (group_count * addends.len()).min(MAX_RESERVED_COUNTERS));
            self.direct_groups.resize(group_count, 0..0);
            self.radixes = radixes.to_vec();
        }
        add_to_range(&mut self.counters, &mut self.direct_groups[group], addends);
    }

    /// Adds `addends` to the counters of `key`, which is one of `group_count` groups of its thread.
    #[inline]
    pub fn add_hashed_row(&mut self, key: LocalKey, group_count: usize, addends: &[i128]) {
        if self.hashed_groups.len() == self.hashed_groups.capacity() {
            let added_count = self.hashed_groups.len().max(group_count);
            charge_growth(added_count * GROUP_ENTRY_BYTES);
            self.hashed_groups.reserve(added_count);
        }
        add_to_range(&mut self.counters, self.hashed_groups.entry(key).or_default(), addends);
    }

    pub fn add_pair(&mut self, keys: [LocalKey; 2], count: u64) {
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
                    let number = field.numbers.decode(key.values[index]);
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
        let is_kept = |key: &LocalKey| groups.iter().any(|values| is_group(key, values));
        self.hashed_groups.retain(|key, _| is_kept(key));
        for (group, range) in self.direct_groups.iter_mut().enumerate().filter(|(_, range)| range.start < range.end) {
            if !is_kept(&LocalKey::from_digits(group, &self.radixes, plan.breakdown.len())) {
                *range = 0..0;
            }
        }
    }

    /// Replaces ids and period indexes, which are local to the node, by strings and ordinals.
    pub fn into_partial(self, plan: &Plan) -> GroupPartial {
        let get_counters = |range: &CounterRange| &self.counters[range.start as usize..range.end as usize];
        let direct_groups = self.direct_groups.iter().enumerate().filter(|(_, range)| !range.is_empty());
        let row_count = direct_groups.clone().count() + self.hashed_groups.len();
        let rows = direct_groups
            .map(|(group, range)| (LocalKey::from_digits(group, &self.radixes, plan.breakdown.len()), range))
            .chain(self.hashed_groups.iter().map(|(key, range)| (*key, range)));
        let groups = encode_rows(plan, rows.map(|(key, range)| ([key], get_counters(range))), row_count);
        let rows = self.group_pairs.iter().map(|(keys, count)| (*keys, std::slice::from_ref(count)));
        let group_pairs = encode_rows(plan, rows, self.group_pairs.len());
        GroupPartial { groups, sampling: None, group_pairs, totals: self.totals }
    }
}

/// Adds `addends` to a `range` of `counters`, which moves to their end if it is too short.
#[inline]
fn add_to_range(counters: &mut Vec<i128>, range: &mut CounterRange, addends: &[i128]) {
    let (start, new_start) = (range.start as usize, counters.len());
    if range.len() >= addends.len() {
        return add_in_place(&mut counters[start..], addends);
    }
    reserve_charged(counters, new_start + addends.len());
    counters.extend_from_slice(addends);
    let (old_counters, new_counters) = counters.split_at_mut(new_start);
    add_in_place(new_counters, &old_counters[start..range.end as usize]);
    *range = new_start as u32..u32::try_from(counters.len()).expect("the counters take less than 64 GiB");
}

/// Builds the table of `row_count` `rows`.
fn encode_rows<'a, const KEY_COUNT: usize>(
    plan: &Plan,
    mut rows: impl Iterator<Item = ([LocalKey; KEY_COUNT], &'a [i128])>,
    row_count: usize,
) -> GroupTable {
    let mut builder = GroupTableBuilder::with_capacity(row_count);
    for _ in 0..row_count.div_ceil(ROWS_PER_LOCK) {
        // A breakdown may name a field twice, so the locks must be reentrant.
        let dictionaries: Vec<_> =
            plan.breakdown.iter().map(|field| Some(field.dictionary()?.read_recursive())).collect();
        let encode_key = |key: &LocalKey, bytes: &mut Vec<u8>| {
            for (index, dictionary) in dictionaries.iter().enumerate() {
                let number;
                let value = match dictionary {
                    _ if key.validity & (1 << index) == 0 => GroupValue::Null,
                    Some(dictionary) => GroupValue::Text(dictionary.entries().get(key.values[index] as usize - 1)),
                    None => {
                        number = plan.breakdown[index].numbers.decode(key.values[index]);
                        GroupValue::from(&number)
                    }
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
    builder.build()
}
