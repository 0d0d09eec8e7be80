//! Counts one user at a time, for the options that need a user's own sums or first event.

use std::sync::Arc;

use userseq_model::query::{Count, Field};
use userseq_model::{Error, ErrorCode, Measure, Result};

use super::super::{grow_to, to_amount};
use super::overflow::{OVERFLOWED_HIGH_SUM, get_high_half, has_overflowed};
use super::{EVENTS, HIGH_SUM, SUM, USERS};
use crate::control::get_heap_bytes;
use crate::memory::push_charged;
use crate::scan::{GroupSums, Grouper, Plan, Scanner, Source, User, UserBatch};

const FIRST_MEASURE: usize = HIGH_SUM + 1;
/// The counters of a measure are those of [`Measure`], and the high sum of its values.
const MEASURE_WIDTH: usize = Measure::COUNTER_COUNT + 1;

/// Returns the number of counters in a row with `measure_count` measures.
pub(super) fn count_counters(measure_count: usize) -> usize {
    FIRST_MEASURE + measure_count * MEASURE_WIDTH
}

/// Concludes the measures of `fields` from the `counters` of a row, which may lack trailing zeros.
pub(super) fn build_measures(fields: &[Field], counters: &[i128]) -> Result<Vec<Measure>> {
    let build_measure = |(index, field): (usize, &Field)| {
        let [own_counters @ .., high_sum]: [i128; MEASURE_WIDTH] =
            std::array::from_fn(|offset| counters.get(count_counters(index) + offset).copied().unwrap_or(0));
        let measure = Measure::from_counters(&own_counters, counters[USERS] as u64, to_amount(1, field)?);
        measure.filter(|_| !has_overflowed(own_counters[1], high_sum)).ok_or_else(|| {
            Error::new(
                ErrorCode::TooLarge,
                format!("the sum or the variance of {:?} exceeds the limit of 1.7e26", field.name),
            )
        })
    };
    fields.iter().enumerate().map(build_measure).collect()
}

#[derive(Clone)]
pub(super) struct MeasureScanner {
    grouper: Grouper,
    is_first_only: bool,
    sums: UserSums,
}

#[derive(Clone)]
struct UserSums {
    plan: Arc<Plan>,
    /// A row for each group. It lacks the measures of the current user.
    counters: Vec<i128>,
    /// Per group: one more than its index in `user_groups`, or 0.
    slots: Vec<u32>,
    /// The groups in which the current user has events.
    user_groups: Vec<u32>,
    /// For each of `user_groups` and each measure: the number of values, their sum and their high sum.
    user_sums: Vec<(u64, i128, i128)>,
}

impl MeasureScanner {
    pub fn new(plan: &Arc<Plan>, count: &Count) -> Self {
        let (counters, slots, user_groups, user_sums) = Default::default();
        Self {
            grouper: Grouper::for_breakdown(plan, count_counters(plan.measures.len()) * size_of::<i128>()),
            is_first_only: count.is_first_only,
            sums: UserSums { plan: plan.clone(), counters, slots, user_groups, user_sums },
        }
    }
}

impl UserSums {
    #[inline]
    fn add_event(&mut self, group: usize, source: &Source, row: usize) {
        let measure_count = self.plan.measures.len();
        let width = count_counters(measure_count);
        let counters = &mut grow_to(&mut self.counters, (group + 1) * width)[group * width..];
        let slot = &mut grow_to(&mut self.slots, group + 1)[group];
        if *slot == 0 {
            push_charged(&mut self.user_groups, group as u32);
            grow_to(&mut self.user_sums, self.user_groups.len() * measure_count);
            *slot = self.user_groups.len() as u32;
            counters[USERS] += 1;
        }
        counters[EVENTS] += 1;
        if let Some(field) = &self.plan.operand {
            let addend = source.get_operand().get_addend(row) * i128::from(field.numbers.get_sum_factor());
            counters[SUM] = counters[SUM].wrapping_add(addend);
            counters[HIGH_SUM] += get_high_half(addend);
        }
        let columns = &source.fields[self.plan.breakdown.len()..][..measure_count];
        for (column, (value_count, sum, high_sum)) in
            columns.iter().zip(&mut self.user_sums[(*slot as usize - 1) * measure_count..])
        {
            *value_count += u64::from(column.get(row).is_some());
            let addend = column.get_addend(row);
            (*sum, *high_sum) = (sum.wrapping_add(addend), *high_sum + get_high_half(addend));
        }
    }

    fn finish_user(&mut self) {
        let (width, mut user_sums) = (count_counters(self.plan.measures.len()), self.user_sums.drain(..));
        for group in self.user_groups.drain(..).map(|group| group as usize) {
            self.slots[group] = 0;
            let counters = self.counters[group * width..][FIRST_MEASURE..width].chunks_mut(MEASURE_WIDTH);
            for ((counters, field), (value_count, sum, high_sum)) in
                counters.zip(&self.plan.measures).zip(&mut user_sums)
            {
                Measure::add_user(counters, value_count, sum * i128::from(field.numbers.get_sum_factor()));
                // If other users cancel such a sum, the variance is still too large.
                counters[MEASURE_WIDTH - 1] +=
                    if has_overflowed(sum, high_sum) { OVERFLOWED_HIGH_SUM } else { high_sum };
            }
        }
    }
}

impl Scanner for MeasureScanner {
    type Output = GroupSums;

    fn narrow_batch(&self, batch: &mut UserBatch) {
        batch.narrow_to(0, &self.sums.plan.range);
    }

    fn prefetch(&self, user: User) {
        user.get_series(0).prefetch_stream(false);
    }

    fn scan_user(&mut self, user: User) {
        let (series, range) = (user.get_series(0), self.sums.plan.range.clone());
        if !self.is_first_only {
            series.for_each_chunk(&range, |chunk| {
                for (group, row) in self.grouper.read_groups(chunk).as_slice().iter().zip(chunk.iter_rows()) {
                    self.sums.add_event(*group as usize, chunk.source, row);
                }
            });
        } else if let Some(event) = series.find_first(range) {
            self.sums.add_event(self.grouper.get_group(&event), event.source, event.row);
        }
        self.sums.finish_user();
    }

    fn memory_bytes(&self) -> usize {
        let UserSums { counters, slots, user_groups, user_sums, .. } = &self.sums;
        self.grouper.memory_bytes()
            + get_heap_bytes(counters)
            + get_heap_bytes(slots)
            + get_heap_bytes(user_groups)
            + get_heap_bytes(user_sums)
    }

    fn finish(self, output: &mut GroupSums) {
        self.grouper.add_rows_to_sums(&self.sums.counters, count_counters(self.sums.plan.measures.len()), output);
    }
}
