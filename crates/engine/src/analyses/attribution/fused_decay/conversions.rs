//! Lists the conversions of all users of a batch.

use std::ops::Range;

use userseq_model::Timestamp;

use super::super::CONVERSION;
use super::super::credit::Totals;
use super::super::time_decay::MAX_ORDINARY_VALUE;
use crate::analyses::grow_to;
use crate::control::get_heap_bytes;
use crate::memory::push_charged;
use crate::scan::{Cursor, MASK_ROWS, Plan, UserBatch, WorkList, split_rows};

/// The credit of more conversions could overflow the narrow sums.
const MAX_USER_ROWS: usize = 1 << 17;
/// Bounds the memory of the list.
const MAX_BATCH_ROWS: usize = 1 << 19;

#[derive(Clone, Default)]
pub(super) struct ConversionList {
    /// The lists keep their longest length.
    times: Vec<Timestamp>,
    values: Vec<i64>,
    users: Vec<(u32, Range<u32>)>,
    sorted: Vec<(Timestamp, i64)>,
}

/// At least one conversion, in event order.
#[derive(Clone, Copy)]
pub(super) struct UserConversions<'a> {
    pub user: u32,
    pub times: &'a [Timestamp],
    /// The results of [`Totals::read_value`].
    pub values: &'a [i64],
}

impl ConversionList {
    pub fn user_count(&self) -> usize {
        self.users.len()
    }

    #[inline(always)]
    pub fn get_user(&self, index: usize) -> UserConversions<'_> {
        let (user, Range { start, end }) = self.users[index];
        let indexes = start as usize..end as usize;
        UserConversions { user, times: &self.times[indexes.clone()], values: &self.values[indexes] }
    }

    /// Becomes the list of the users of `batch`, whose conversions must have been narrowed to the range. It keeps only
    /// the users whom the list cannot hold.
    #[inline(never)]
    pub fn read_batch(&mut self, plan: &Plan, batch: &mut UserBatch, totals: &mut Totals) {
        self.users.clear();
        let (cursors, mut start) = (&batch.selections[CONVERSION], 0);
        batch.users.update_and_retain(|&mut user| {
            let (mut end, mut is_sorted) = (start, true);
            for cursor in cursors.iter_user(user).filter(|cursor| cursor.first_time < plan.range.end) {
                let max_end = end + cursor.rows().len();
                if max_end > MAX_BATCH_ROWS.min(start + MAX_USER_ROWS) {
                    return true;
                }
                is_sorted &= end == start || self.times[end - 1] < cursor.first_time;
                let outputs =
                    (&mut grow_to(&mut self.times, max_end)[end..], &mut grow_to(&mut self.values, max_end)[end..]);
                let Some(len) = read_cursor(plan, cursor, totals, outputs) else { return true };
                end += len;
            }
            if !is_sorted && !self.sort_conversions(start..end) {
                return true;
            }
            if end > start {
                push_charged(&mut self.users, (user, start as u32..end as u32));
            }
            start = end;
            false
        });
    }

    /// Sorts the conversions at `indexes` by time. Returns whether their event order cannot differ in any value.
    fn sort_conversions(&mut self, indexes: Range<usize>) -> bool {
        let (times, values) = (&mut self.times[indexes.clone()], &mut self.values[indexes]);
        let sorted = &mut grow_to(&mut self.sorted, times.len())[..times.len()];
        sorted.iter_mut().zip(times.iter().zip(&*values)).for_each(|(pair, (time, value))| *pair = (*time, *value));
        sorted.sort_by_key(|(time, _)| *time);
        sorted.iter().zip(times.iter_mut().zip(values)).for_each(|(pair, (time, value))| (*time, *value) = *pair);
        sorted.windows(2).all(|pairs| pairs[0].0 < pairs[1].0 || pairs[0].1 == pairs[1].1)
    }

    pub fn memory_bytes(&self) -> usize {
        let Self { times, values, users, sorted } = self;
        get_heap_bytes(times) + get_heap_bytes(values) + get_heap_bytes(users) + get_heap_bytes(sorted)
    }
}

/// Writes the matches of `cursor` and returns their number, unless a value is too large.
#[inline(always)]
fn read_cursor(
    plan: &Plan,
    cursor: &Cursor,
    totals: &mut Totals,
    (times, values): (&mut [Timestamp], &mut [i64]),
) -> Option<usize> {
    let (source, mut len) = (cursor.source, 0);
    let operand = plan.operand.as_ref().map(|_| source.get_operand());
    for rows in split_rows(cursor.rows(), MASK_ROWS) {
        let mut matches = match cursor.is_unfiltered() {
            true => u64::MAX >> (MASK_ROWS - rows.len()),
            false => source.test.match_word(rows.clone()),
        };
        while matches != 0 {
            let row = rows.start + matches.trailing_zeros() as usize;
            let value = totals.read_value(plan, operand.map_or(0, |operand| operand.get_addend(row)));
            if value.unsigned_abs() > MAX_ORDINARY_VALUE {
                return None;
            }
            (times[len], values[len]) = (source.timestamps.get(row), value as i64);
            (len, matches) = (len + 1, matches & (matches - 1));
        }
    }
    Some(len)
}
