//! Counters of events and distinct users that take one store per event, for groups that are few enough to be swept.
//!
//! The high half of a cell counts events. The low half has a bit for each of 16 consecutive users, and a vector pass
//! counts those bits before they are reused.

use super::super::grow_to;
use crate::control::get_heap_bytes;
use crate::scan::Groups;
use crate::scan::simd::vectorize;

const ONE_EVENT: u32 = 1 << 16;
const USER_BITS: u32 = ONE_EVENT - 1;

#[derive(Clone, Default)]
pub(super) struct SmallCells {
    cells: Vec<u32>,
    /// The users whose bits have been counted.
    user_counts: Vec<u32>,
    /// That of the current user; 0 if no bit is in use.
    user_bit: u32,
    /// The sum of the events of `cells`.
    event_count: usize,
}

impl SmallCells {
    #[inline]
    pub fn begin_user(&mut self) {
        if self.user_bit << 1 == ONE_EVENT {
            self.count_users();
        }
        self.user_bit = (self.user_bit << 1).max(1);
    }

    /// Counts a chunk of the current user's events. It may move counts to `totals`, which has the events and the users
    /// of each group.
    #[inline]
    pub fn add_events(&mut self, groups: Groups, totals: &mut Vec<[u64; 2]>) {
        if self.event_count + groups.as_slice().len() > u16::MAX.into() {
            self.move_counts(totals);
        }
        self.event_count += groups.as_slice().len();
        let (cells, user_bit) = (grow_to(&mut self.cells, groups.group_count), self.user_bit);
        groups.for_each_counted(|group, event_count| {
            cells[group] = (cells[group] | user_bit) + event_count as u32 * ONE_EVENT;
        });
    }

    /// Moves everything to `totals`, between two users.
    #[inline]
    pub fn empty_cells(&mut self, totals: &mut Vec<[u64; 2]>) {
        if self.user_bit != 0 {
            self.count_users();
            self.move_counts(totals);
        }
    }

    fn count_users(&mut self) {
        let user_counts = grow_to(&mut self.user_counts, self.cells.len());
        vectorize(
            #[inline(always)]
            || {
                for (cell, user_count) in self.cells.iter_mut().zip(user_counts) {
                    *user_count += (*cell & USER_BITS).count_ones();
                    *cell &= !USER_BITS;
                }
            },
        );
        self.user_bit = 0;
    }

    /// Keeps only the bits of the users.
    fn move_counts(&mut self, totals: &mut Vec<[u64; 2]>) {
        let (totals, user_counts) =
            (grow_to(totals, self.cells.len()), grow_to(&mut self.user_counts, self.cells.len()));
        vectorize(
            #[inline(always)]
            || {
                for ((cell, user_count), total) in self.cells.iter_mut().zip(user_counts).zip(totals) {
                    total[0] += u64::from(*cell / ONE_EVENT);
                    total[1] += u64::from(std::mem::take(user_count));
                    *cell &= USER_BITS;
                }
            },
        );
        self.event_count = 0;
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.cells) + get_heap_bytes(&self.user_counts)
    }
}
