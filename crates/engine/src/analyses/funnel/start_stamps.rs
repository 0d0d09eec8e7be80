//! The latest start of each held value, and the number of users who have one.

use super::super::{grow_to, swap_states};
use crate::control::get_heap_bytes;
use crate::scan::simd::vectorize;

/// Starts are stored this many at a time.
const BLOCK_LEN: usize = 16;
/// Counting a user at each start costs as much per start as comparing this many stamps afterwards.
const GROUPS_PER_COUNTED_START: usize = 8;

/// A *pass* numbers its starts in time order. Each pass shifts its numbers above those of all earlier passes, so that
/// `stamps` never needs clearing.
#[derive(Clone)]
pub(super) struct StartStamps {
    /// Per held group: the shifted number of its latest start.
    stamps: Vec<u32>,
    /// Per held group: the users who have a start.
    pub user_counts: Vec<u32>,
    /// The stamp of the current pass's number 0.
    pass_stamp: u32,
    /// The first stamp of the next pass.
    next_stamp: u32,
    /// The first stamp of the current user.
    user_stamp: u32,
    /// Whether the current user is counted by [`Self::end_user`] rather than at each start.
    is_count_deferred: bool,
}

impl Default for StartStamps {
    fn default() -> Self {
        let (stamps, user_counts) = Default::default();
        Self { stamps, user_counts, pass_stamp: 1, next_stamp: 1, user_stamp: 1, is_count_deferred: false }
    }
}

impl StartStamps {
    /// Begins a user who has about `start_count` starts.
    #[inline]
    pub fn begin_user(&mut self, start_count: usize) {
        self.user_stamp = self.next_stamp;
        self.is_count_deferred = start_count * GROUPS_PER_COUNTED_START > self.stamps.len();
    }

    /// Must follow the last of the user's [`Self::join_starts`].
    #[inline]
    pub fn end_user(&mut self) {
        if self.is_count_deferred {
            let (older_stamp, pairs) = (self.user_stamp as i32 - 1, self.user_counts.iter_mut().zip(&self.stamps));
            vectorize(
                #[inline(always)]
                move || pairs.for_each(|(user_count, stamp)| *user_count += u32::from(*stamp as i32 > older_stamp)),
            );
        }
    }

    /// Begins a pass whose numbers are below `len`, and returns the stamp of number 0.
    #[inline]
    pub fn begin_pass(&mut self, len: usize) -> u32 {
        // AVX2 compares only signed integers in one instruction.
        if self.next_stamp as usize + len > i32::MAX as usize {
            self.stamps.iter_mut().for_each(|stamp| *stamp = u32::from(*stamp >= self.user_stamp));
            (self.user_stamp, self.next_stamp) = (1, 2);
        }
        (self.pass_stamp, self.next_stamp) = (self.next_stamp, self.next_stamp + len as u32);
        self.pass_stamp
    }

    /// Returns the stamp of the latest start of `group`. It is below that of number 0 if the pass has had none.
    #[inline]
    pub fn get_stamp(&self, group: u32) -> u32 {
        self.stamps[group as usize]
    }

    /// Records starts with `groups` and `stamps`. Each of `pauses` is a number of these starts, and is replaced by the
    /// latest stamp that its element of `pause_groups` has after them.
    #[inline]
    pub fn join_starts(
        &mut self,
        starts: (&[u32], &[u32]),
        pause_groups: impl Iterator<Item = u32>,
        pauses: &mut [u32],
    ) {
        match self.is_count_deferred {
            true => self.record_starts::<false>(starts, pause_groups, pauses),
            false => self.record_starts::<true>(starts, pause_groups, pauses),
        }
    }

    #[inline(never)]
    fn record_starts<const COUNTS_USER: bool>(
        &mut self,
        (groups, stamps): (&[u32], &[u32]),
        pause_groups: impl Iterator<Item = u32>,
        pauses: &mut [u32],
    ) {
        let (user_stamp, stamps) = (self.user_stamp, &stamps[..groups.len()]);
        let (user_counts, latest) = (&mut self.user_counts[..self.stamps.len()], &mut self.stamps[..]);
        let mut record = |start: usize, len: usize, latest: &mut [u32]| {
            for (group, stamp) in groups[start..][..len].iter().zip(&stamps[start..][..len]) {
                let previous_stamp = std::mem::replace(&mut latest[*group as usize], *stamp);
                if COUNTS_USER {
                    user_counts[*group as usize] += u32::from(previous_stamp < user_stamp);
                }
            }
        };
        let (mut index, mut last_pause) = (0, groups.len() as u32);
        for (pause, group) in pauses.iter_mut().zip(pause_groups).chain([(&mut last_pause, 0)]) {
            let end = *pause as usize;
            // Recording earlier starts again changes nothing, so whole blocks can end exactly at the pause.
            match end.checked_sub((end - index).next_multiple_of(BLOCK_LEN)) {
                Some(mut start) if !COUNTS_USER => {
                    while start < end {
                        record(start, BLOCK_LEN, latest);
                        start += BLOCK_LEN;
                    }
                }
                _ => record(index, end - index, latest),
            }
            (index, *pause) = (end, latest[group as usize]);
        }
    }

    #[inline]
    pub fn grow(&mut self, group_count: usize) {
        grow_to(&mut self.stamps, group_count);
        grow_to(&mut self.user_counts, group_count);
    }

    /// Exchanges the counts of two groups between two users.
    pub fn swap_groups(&mut self, left: usize, right: usize) {
        swap_states(&mut self.user_counts, left, right);
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.stamps) + get_heap_bytes(&self.user_counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_counts_once_when_the_stamps_restart_between_passes() {
        for start_count in [0, 100] {
            let mut latest =
                StartStamps { stamps: vec![7; 3], next_stamp: i32::MAX as u32 - 2, ..StartStamps::default() };
            latest.grow(3);
            latest.begin_user(start_count);
            let stamp = latest.begin_pass(1);
            latest.join_starts((&[0], &[stamp]), [].into_iter(), &mut []);
            let (stamp, mut pauses) = (latest.begin_pass(2), [1, 1]);
            latest.join_starts((&[1, 0], &[stamp, stamp + 1]), 0..2, &mut pauses);
            latest.end_user();
            assert_eq!((stamp, pauses, latest.user_counts), (2, [1, 2], vec![1, 1, 0]));
        }
    }
}
