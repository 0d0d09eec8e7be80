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
use super::sweep_state::lower_times;
use crate::control::get_heap_bytes;
use crate::scan::{ChunkBuffer, EventRef, GroupSums, Grouper, Piece, Plan, User};

#[derive(Clone)]
pub(super) struct Starts {
    steps: Arc<Steps>,
    grouper: Grouper,
    held_grouper: Grouper,
    counts: DepthCounts,
    /// Indexed by depth: the groups in which the current user is known to reach it.
    reached_groups: Vec<Vec<u32>>,
    /// Indexed by depth: the disjoint time ranges of the starts that reach it, latest first.
    reached_times: Vec<Vec<Range<Timestamp>>>,
    join: HeldJoin,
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

/// The state of the join on the held value.
#[derive(Clone, Default)]
struct HeldJoin {
    /// Whether starts with one held value have one group, so that only the latest of them matters.
    is_group_implied: bool,
    /// The time and held group of each event of the second step, latest first.
    second_steps: Vec<(Timestamp, u32)>,
    /// For each of them, the earliest start that reaches depth 2, 3 and so on, through it or a later one.
    min_start_times: Vec<Timestamp>,
    /// Per held group: an index into `second_steps`, meaningful if that entry has the group.
    latest_entries: Vec<u32>,
    /// The number of starts seen on this thread. A start is referred to by its number, from 1.
    start_count: u64,
    /// Per held group: the latest start that has not been joined.
    latest_starts: Vec<u64>,
    /// For each start of the current piece: its row, and the previous start with its held value.
    links: Vec<(usize, u64)>,
    timestamps: ChunkBuffer<Timestamp>,
}

impl DepthCounts {
    /// Counts the current user at `depth` in each of `groups`, unless already counted there. Call it deepest first.
    #[inline]
    fn add_groups(&mut self, depth: usize, (groups, group_count): (&[u32], usize)) {
        let last_user_numbers = &mut grow_to(&mut self.last_user_numbers, group_count)[..group_count];
        let user_counts = &mut grow_to(&mut self.user_counts[depth], group_count)[..group_count];
        let user_number = self.user_number;
        for &group in groups {
            user_counts[group as usize] += u32::from(last_user_numbers[group as usize] != user_number);
            last_user_numbers[group as usize] = user_number;
        }
    }
}

impl Starts {
    pub fn new(plan: &Arc<Plan>, steps: &Arc<Steps>) -> Self {
        let depth_count = steps.count + 1;
        let is_held_field = |field| plan.operand.as_ref().is_some_and(|operand| operand.is_same_field(field));
        let is_group_implied = plan.calendar.is_none() && plan.breakdown.iter().all(is_held_field);
        Self {
            steps: steps.clone(),
            grouper: Grouper::for_breakdown(plan, depth_count * size_of::<u32>()),
            held_grouper: Grouper::for_operand(plan, size_of::<[u64; 2]>()),
            counts: DepthCounts {
                user_number: 0,
                last_user_numbers: Vec::new(),
                user_counts: vec![Vec::new(); depth_count],
            },
            reached_groups: vec![Vec::new(); depth_count],
            reached_times: vec![Vec::new(); depth_count + 1],
            join: HeldJoin { is_group_implied, ..HeldJoin::default() },
        }
    }

    pub fn has_one_group(&self) -> bool {
        self.grouper.is_trivial()
    }

    #[inline]
    pub fn get_group(&mut self, event: &EventRef) -> u32 {
        self.grouper.get_group(event) as u32
    }

    #[inline]
    pub fn get_held_group(&mut self, event: &EventRef) -> usize {
        self.held_grouper.get_group(event)
    }

    /// Counts a user of a funnel that has one group. Depth 0 is not reported.
    #[inline]
    pub fn add_ungrouped_user(&mut self, depth: usize) {
        grow_to(&mut self.counts.user_counts[depth], 1)[0] += 1;
    }

    /// Records a start event whose depth the sweep has found.
    #[inline]
    pub fn add_swept_start(&mut self, group: u32, depth: usize) {
        self.reached_groups[depth].push(group);
    }

    /// Records an event of the second step, which is not later than those before it. `finish_times` are its own time
    /// and the earliest of each later step.
    #[inline]
    pub fn add_second_step(&mut self, user: User, held_group: Option<u32>, finish_times: &[Timestamp]) {
        let (steps, time) = (&*self.steps, finish_times[0]);
        let min_time = steps.find_earliest_time(user, 0, time - steps.window, time);
        let min_start_times = finish_times.iter().map(|finish_time| min_time.max(finish_time - steps.window));
        if let Some(held_group) = held_group {
            return self.join.add_second_step(time, held_group, min_start_times);
        }
        for (ranges, start) in
            self.reached_times[2..].iter_mut().zip(min_start_times.take_while(|start| *start <= time))
        {
            match ranges.last_mut() {
                Some(range) if range.start <= time + 1 => range.start = range.start.min(start),
                _ => ranges.push(start..time + 1),
            }
        }
    }

    /// Counts the current user, after the sweep. `is_swept_start` tells by type id which starts it has reported.
    pub fn add_user(&mut self, user: User, is_swept_start: &[bool]) {
        let pieces = user.get_series(0).pieces.iter().filter(|piece| !is_swept_start[piece.source.type_id as usize]);
        if !self.join.second_steps.is_empty() {
            pieces.clone().for_each(|piece| self.join_piece(piece));
            self.join.second_steps.clear();
            self.join.min_start_times.clear();
        }
        let Self { steps, grouper, counts, reached_groups, reached_times, .. } = self;
        counts.user_number += 1;
        reached_times[1].push(steps.start_times.clone());
        for depth in (1..=steps.count).rev() {
            counts.add_groups(depth, (&reached_groups[depth], grouper.group_count()));
            reached_groups[depth].clear();
            for piece in pieces.clone() {
                subtract_ranges(&reached_times[depth], &reached_times[depth + 1], |times| {
                    let times = times.start.max(steps.start_times.start)..times.end.min(steps.start_times.end);
                    if !grouper.is_trivial() {
                        piece.for_each_chunk(piece.find_rows(&times), |chunk| {
                            counts.add_groups(depth, grouper.read_groups(chunk))
                        });
                    } else if piece.find_next(piece.seek(times.start)).is_some_and(|event| event.time < times.end) {
                        counts.add_groups(depth, (&[0], 1));
                    }
                });
            }
        }
        reached_times.iter_mut().for_each(Vec::clear);
    }

    /// Walks forward through the starts of `piece`, pausing at each event of the second step to join it.
    fn join_piece(&mut self, piece: &Piece) {
        let Self { steps, grouper, held_grouper, reached_groups, join, .. } = self;
        let HeldJoin { second_steps, min_start_times, latest_starts, links, start_count, is_group_implied, .. } = join;
        let first_number = *start_count + 1;
        let mut entries = second_steps.iter().zip(min_start_times.chunks_exact(steps.count - 1)).rev().peekable();
        let mut join_entry = |(&(_, held_group), min_start_times): (&(Timestamp, u32), &[Timestamp]),
                              latest_starts: &mut [u64],
                              links: &[(usize, u64)]| {
            let mut number = std::mem::take(&mut latest_starts[held_group as usize]);
            while number >= first_number {
                let (row, previous_number) = links[(number - first_number) as usize];
                let event = piece.get_event(row);
                let depth = 1 + min_start_times.iter().filter(|min_time| **min_time <= event.time).count();
                if depth == 1 {
                    break;
                }
                reached_groups[depth].push(grouper.get_group(&event) as u32);
                number = if *is_group_implied { 0 } else { previous_number };
            }
        };
        links.clear();
        grow_to(latest_starts, held_grouper.group_count());
        let times = steps.start_times.start..steps.start_times.end.min(second_steps[0].0 + 1);
        piece.for_each_chunk(piece.find_rows(&times), |chunk| {
            let (held_groups, group_count) = held_grouper.read_groups(chunk);
            let (latest_starts, timestamps) =
                (grow_to(latest_starts, group_count), chunk.read_timestamps(&mut join.timestamps));
            let link_offset = links.len();
            links.extend(chunk.iter_rows().map(|row| (row, 0)));
            let mut index = 0;
            while let Some(((entry_time, _), _)) = entries.peek() {
                while index < timestamps.len() && timestamps[index] <= *entry_time {
                    let number = first_number + (link_offset + index) as u64;
                    links[link_offset + index].1 =
                        std::mem::replace(&mut latest_starts[held_groups[index] as usize], number);
                    index += 1;
                }
                if index == timestamps.len() {
                    break;
                }
                join_entry(entries.next().expect("an entry was peeked"), latest_starts, links);
            }
        });
        let last_time = piece.last_time + steps.window;
        entries
            .take_while(|((time, _), _)| *time <= last_time)
            .for_each(|entry| join_entry(entry, latest_starts, links));
        *start_count += links.len() as u64;
    }

    pub fn memory_bytes(&self) -> usize {
        let HeldJoin { second_steps, min_start_times, latest_entries, latest_starts, links, .. } = &self.join;
        let lists = self
            .counts
            .user_counts
            .iter()
            .chain(&self.reached_groups)
            .chain([&self.counts.last_user_numbers, latest_entries]);
        self.grouper.memory_bytes()
            + self.held_grouper.memory_bytes()
            + lists.map(get_heap_bytes).sum::<usize>()
            + self.reached_times.iter().map(get_heap_bytes).sum::<usize>()
            + get_heap_bytes(second_steps)
            + get_heap_bytes(min_start_times)
            + get_heap_bytes(latest_starts)
            + get_heap_bytes(links)
    }

    pub fn finish(self, output: &mut GroupSums) {
        let mut row = Vec::new();
        for group in 0..self.grouper.group_count() {
            let counts =
                self.counts.user_counts[1..].iter().map(|counts| i128::from(counts.get(group).copied().unwrap_or(0)));
            row.splice(.., counts);
            if row.iter().any(|count| *count > 0) {
                self.grouper.add_to_sums(group, &row, output);
            }
        }
    }
}

impl HeldJoin {
    #[inline]
    fn add_second_step(&mut self, time: Timestamp, held_group: u32, min_start_times: impl Iterator<Item = Timestamp>) {
        let offset = self.min_start_times.len();
        self.min_start_times.extend(min_start_times);
        let latest_entry = &mut grow_to(&mut self.latest_entries, held_group as usize + 1)[held_group as usize];
        let later_entry = std::mem::replace(latest_entry, self.second_steps.len() as u32) as usize;
        if self.second_steps.get(later_entry).is_some_and(|(_, group)| *group == held_group) {
            let (earlier_rows, row) = self.min_start_times.split_at_mut(offset);
            lower_times(row, &earlier_rows[later_entry * row.len()..]);
        }
        self.second_steps.push((time, held_group));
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
