//! Gives a user's start events their depths in bulk, and counts the user once per group, at its greatest depth.
//!
//! The sweep reports each event of the second step with the earliest start from which it leads to each depth. If
//! the first two steps share no held value, the depth of a start depends on its time alone, so whole time ranges are
//! counted at once. If they do, each such event is joined with the earlier starts that carry its value.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;

use super::super::grow_to;
use super::Steps;
use super::held_join::{Grouping, HeldJoin};
use super::sweep_state::StepTimes;
use crate::control::get_heap_bytes;
use crate::scan::{Chunk, GroupSums, Grouper, Groups, Plan, User};

#[derive(Clone)]
pub(super) struct Starts<const N: usize> {
    steps: Arc<Steps>,
    grouper: Grouper,
    counts: DepthCounts,
    /// Indexed by depth: the groups in which the current user is known to reach it.
    reached_groups: Vec<Vec<u32>>,
    /// Indexed by depth: the disjoint time ranges of the starts that reach it, latest first.
    reached_times: Vec<Vec<Range<Timestamp>>>,
    join: HeldJoin<N>,
}

#[derive(Clone)]
struct DepthCounts {
    /// Numbers the users of this thread from 1.
    user_number: u32,
    /// Per group.
    last_user_numbers: Vec<u32>,
    /// Indexed by depth, then group: the users who reach that depth and no more.
    user_counts: Vec<Vec<u32>>,
}

impl DepthCounts {
    /// Counts the current user at `depth` in each of `groups`, unless already counted there. Call it deepest first.
    #[inline]
    fn add_groups(&mut self, depth: usize, groups: Groups) {
        let group_count = groups.group_count;
        let last_user_numbers = &mut grow_to(&mut self.last_user_numbers, group_count)[..group_count];
        let user_counts = &mut grow_to(&mut self.user_counts[depth], group_count)[..group_count];
        let user_number = self.user_number;
        groups.for_each_distinct(|group| {
            user_counts[group] += u32::from(last_user_numbers[group] != user_number);
            last_user_numbers[group] = user_number;
        });
    }
}

impl<const N: usize> Starts<N> {
    pub fn new(plan: &Arc<Plan>, steps: &Arc<Steps>, has_swept_starts: bool) -> Self {
        let depth_count = steps.count + 1;
        let is_held_field = |field| plan.key.as_ref().is_some_and(|key| key.is_same_field(field));
        let grouping = if plan.calendar.is_some() || !plan.breakdown.iter().all(is_held_field) {
            Grouping::Independent { previous_starts: Vec::new() }
        } else if plan.breakdown.len() == 1 && steps.continues_hold(1) && !has_swept_starts {
            Grouping::ByHeldValue { user_counts: Vec::new() }
        } else {
            Grouping::Implied
        };
        Self {
            steps: steps.clone(),
            grouper: Grouper::for_breakdown(plan, depth_count * size_of::<u32>()),
            counts: DepthCounts {
                user_number: 0,
                last_user_numbers: Vec::new(),
                user_counts: vec![Vec::new(); depth_count],
            },
            reached_groups: vec![Vec::new(); depth_count],
            reached_times: vec![Vec::new(); depth_count + 1],
            join: HeldJoin::new(Grouper::for_key(plan, size_of::<[u64; 2]>()), grouping),
        }
    }

    /// Returns the groups of the events of `chunk` if they are starts, and their held groups if they are held.
    #[inline]
    pub fn read_groups<'a>(
        &'a mut self,
        chunk: &Chunk<'a, '_>,
        is_start: bool,
        is_held: bool,
    ) -> [Option<Groups<'a>>; 2] {
        [is_start.then(|| self.grouper.read_groups(chunk)), is_held.then(|| self.join.held_grouper.read_groups(chunk))]
    }

    /// Records a start event whose depth the sweep has found.
    #[inline]
    pub fn add_swept_start(&mut self, group: u32, depth: usize) {
        self.reached_groups[depth].push(group);
    }

    /// Records an event of the second step, which is not later than those before it.
    #[inline]
    pub fn add_second_step(&mut self, user: User, held_group: Option<u32>, finish_times: StepTimes<N>) {
        let (steps, time) = (&*self.steps, finish_times[1]);
        let min_time = steps.find_earliest_time(user, 0, time - steps.window, time);
        let min_start_times = finish_times.map(|finish_time| min_time.max(finish_time - steps.window));
        if let Some(held_group) = held_group {
            return self.join.add_second_step(time, held_group, min_start_times);
        }
        let starts = min_start_times.into_iter().skip(1).take_while(|start| *start <= time);
        for (ranges, start) in self.reached_times[2..].iter_mut().zip(starts) {
            match ranges.last_mut() {
                Some(range) if range.start <= time + 1 => range.start = range.start.min(start),
                _ => ranges.push(start..time + 1),
            }
        }
    }

    /// Counts the current user, after the sweep. `is_swept_start` tells by type id which starts it has reported.
    pub fn add_user(&mut self, user: User, is_swept_start: &[bool]) {
        let pieces = user.get_series(0).pieces.iter().filter(|piece| !is_swept_start[piece.source.type_id as usize]);
        let Self { steps, grouper, counts, reached_groups, reached_times, join } = self;
        for piece in pieces.clone() {
            join.join_piece(piece, &steps.start_times, steps.window, |start, depth| {
                reached_groups[depth].push(grouper.get_group(start) as u32)
            });
        }
        join.clear();
        counts.user_number += 1;
        reached_times[1].push(steps.start_times.clone());
        let min_depth = if join.get_user_counts().is_some() { 2 } else { 1 };
        for depth in (min_depth..=steps.count).rev() {
            counts.add_groups(depth, Groups::new(&reached_groups[depth], grouper.group_count()));
            for piece in pieces.clone() {
                subtract_ranges(&reached_times[depth], &reached_times[depth + 1], |times| {
                    let times = times.start.max(steps.start_times.start)..times.end.min(steps.start_times.end);
                    if !grouper.is_trivial() {
                        piece.for_each_chunk(piece.find_rows(&times), |chunk| {
                            counts.add_groups(depth, grouper.read_groups(chunk))
                        });
                    } else if piece.find_next(piece.seek(times.start)).is_some_and(|event| event.time < times.end) {
                        counts.add_groups(depth, Groups::new(&[0], 1));
                    }
                });
            }
        }
        reached_groups.iter_mut().for_each(Vec::clear);
        reached_times.iter_mut().for_each(Vec::clear);
    }

    pub fn memory_bytes(&self) -> usize {
        let lists = self.counts.user_counts.iter().chain(&self.reached_groups).chain([&self.counts.last_user_numbers]);
        self.grouper.memory_bytes()
            + self.join.memory_bytes()
            + lists.map(get_heap_bytes).sum::<usize>()
            + self.reached_times.iter().map(get_heap_bytes).sum::<usize>()
    }

    pub fn finish(self, output: &mut GroupSums) {
        let (mut row, start_counts) = (Vec::new(), self.join.get_user_counts());
        for (group, count) in start_counts.into_iter().flatten().enumerate().filter(|(_, count)| **count > 0) {
            self.join.held_grouper.add_to_sums(group, &[i128::from(*count)], output);
        }
        for group in 0..self.grouper.group_count() {
            let counts =
                self.counts.user_counts[1..].iter().map(|counts| i128::from(counts.get(group).copied().unwrap_or(0)));
            row.splice(.., counts);
            if row.iter().any(|count| *count > 0) {
                if start_counts.is_some() {
                    // The join has counted these users at depth 1.
                    row[0] = -row.iter().sum::<i128>();
                }
                self.grouper.add_to_sums(group, &row, output);
            }
        }
    }
}

/// Visits the parts of `ranges` outside `holes`. Both are disjoint and latest first, and each hole lies in a range
/// or, for the range of all starts, may extend beyond it.
#[inline]
fn subtract_ranges(ranges: &[Range<Timestamp>], holes: &[Range<Timestamp>], mut visit: impl FnMut(Range<Timestamp>)) {
    let mut holes = holes.iter().rev().peekable();
    for range in ranges.iter().rev() {
        let mut start = range.start;
        while start < range.end {
            let hole = holes.next_if(|hole| hole.start < range.end).unwrap_or(&(range.end..range.end)).clone();
            if start < hole.start {
                visit(start..hole.start);
            }
            start = start.max(hole.end);
        }
    }
}
