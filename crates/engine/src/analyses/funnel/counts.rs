//! Counts users by their best chain in each group.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::Funnel;

use super::super::{grow_to, swap_states};
use super::Steps;
use super::durations::Durations;
use super::steps::iter_steps;
use crate::control::get_heap_bytes;
use crate::scan::simd::vectorize;
use crate::scan::{ChunkBuffer, GroupSums, Grouper, Groups, Piece, Plan, Series, User};

/// With few groups, one vector pass per depth costs less than an update per chain, from this many chains per pass on.
const MIN_CHAINS_PER_PASS: usize = 8;

/// Events that fill the first `depth` steps. The times matter only if they fill all.
#[derive(Clone, Copy, Default)]
pub(super) struct Chain {
    pub depth: usize,
    pub start: Timestamp,
    pub finish: Timestamp,
}

impl Chain {
    /// Returns whether it is deeper than `other`, or else earlier.
    #[inline]
    pub fn is_better(&self, other: &Self) -> bool {
        (Reverse(self.depth), self.start, self.finish) < (Reverse(other.depth), other.start, other.finish)
    }
}

/// Many chains of one user. `finishes` matters only where the depth is complete.
pub(super) struct ChainColumns<'a> {
    pub groups: Groups<'a>,
    pub depths: &'a [u32],
    pub starts: &'a [Timestamp],
    pub finishes: &'a [Timestamp],
}

#[derive(Clone)]
pub(super) struct FunnelCounts {
    pub grouper: Grouper,
    step_count: usize,
    omits_first_step: bool,
    user_depths: UserDepths,
    /// Per group: the users at each depth from 1.
    user_counts: Vec<u32>,
    /// The groups in which the current user may still get deeper, once [`Self::is_user_final`] has listed them.
    open_groups: Option<u64>,
    durations: Option<Durations>,
    timestamps: ChunkBuffer<Timestamp>,
}

/// The depths of the current user.
#[derive(Clone, Default)]
struct UserDepths {
    /// Per group.
    depths: Vec<u8>,
    /// The first `group_count` are the groups whose depth is not 0.
    groups: Vec<u32>,
    group_count: usize,
}

impl FunnelCounts {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel, omits_first_step: bool) -> Self {
        let step_count = funnel.steps.len();
        let durations = funnel.time_to_convert.clone().map(Durations::new);
        let duration_bytes = durations.as_ref().map_or(0, Durations::count_group_bytes);
        let grouper = Grouper::for_breakdown(plan, (step_count + 1) * size_of::<u32>() + duration_bytes);
        let (user_depths, user_counts, timestamps) = Default::default();
        Self {
            grouper,
            step_count,
            omits_first_step,
            user_depths,
            user_counts,
            open_groups: None,
            durations,
            timestamps,
        }
    }

    pub fn has_durations(&self) -> bool {
        self.durations.is_some()
    }

    /// Calls [`Grouper::align_codes`] between two users.
    #[inline]
    pub fn align_codes(&mut self, series: Series) {
        self.grouper.align_codes(series, |left, right| {
            swap_rows(&mut self.user_counts, self.step_count, left, right);
            if let Some(durations) = &mut self.durations {
                durations.swap_groups(left, right);
            }
        });
    }

    /// Records a chain of the current user.
    #[inline(always)]
    pub fn add_chain(&mut self, group: usize, chain: Chain) {
        self.user_depths.raise_depths(Groups::new(&[group as u32], group + 1), chain.depth);
        if let Some(durations) = &mut self.durations
            && chain.depth == self.step_count
        {
            durations.add_chain(group, chain.start, chain.finish);
        }
    }

    /// Records many chains of the current user.
    pub fn add_chains(&mut self, ChainColumns { groups, depths, starts, finishes }: ChainColumns) {
        self.user_depths.raise_each_depth(groups, depths, self.step_count);
        if let Some(durations) = &mut self.durations {
            let are_complete = depths.iter().map(|depth| *depth as usize == self.step_count);
            durations.add_chains(groups, are_complete.zip(starts.iter().zip(finishes)));
        }
    }

    /// Records a chain of `depth` that ends at `finish` for every match among `rows`.
    #[inline]
    pub fn add_starts(&mut self, piece: &Piece, rows: Range<usize>, depth: usize, finish: Timestamp) {
        if self.grouper.is_trivial() {
            if let Some(start) = piece.find_next(rows.start).filter(|event| event.row < rows.end) {
                self.add_chain(0, Chain { depth, start: start.time, finish });
            }
            return;
        }
        piece.for_each_chunk(rows, |chunk| {
            let groups = self.grouper.read_groups(chunk);
            self.user_depths.raise_depths(groups, depth);
            if let Some(durations) = self.durations.as_mut().filter(|_| depth == self.step_count) {
                groups.for_each_with(chunk.read_timestamps(&mut self.timestamps), |group, &start| {
                    durations.add_chain(group, start, finish);
                });
            }
        });
    }

    /// Returns whether `user` has reached `max_depth` in all their groups, so that no further chain can change the
    /// counts. With many groups that is too unlikely to check, and the answer is false.
    pub fn is_user_final(&mut self, steps: &Steps, user: User, max_depth: usize) -> bool {
        let has_many_groups = |grouper: &Grouper| grouper.group_count() > u64::BITS as usize;
        if self.has_durations() || has_many_groups(&self.grouper) {
            return false;
        }
        let open_groups = self.open_groups.get_or_insert_with(|| list_user_groups(steps, user, &mut self.grouper));
        let is_final = |group: usize| self.user_depths.depths.get(group) == Some(&(max_depth as u8));
        while *open_groups != 0 && is_final(open_groups.trailing_zeros() as usize) {
            *open_groups &= *open_groups - 1;
        }
        // Listing the groups may have numbered new ones.
        *open_groups == 0 && !has_many_groups(&self.grouper)
    }

    #[inline]
    pub fn end_user(&mut self) {
        self.open_groups = None;
        let UserDepths { depths, groups, group_count } = &mut self.user_depths;
        let user_counts = grow_to(&mut self.user_counts, depths.len() * self.step_count);
        let groups = &groups[..std::mem::take(group_count)];
        if let Some(durations) = &mut self.durations {
            durations.end_user(
                groups
                    .iter()
                    .map(|group| *group as usize)
                    .filter(|group| usize::from(depths[*group]) == self.step_count),
            );
        }
        for &group in groups {
            let depth = std::mem::take(&mut depths[group as usize]);
            user_counts[group as usize * self.step_count + usize::from(depth) - 1] += 1;
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + get_heap_bytes(&self.user_depths.depths)
            + get_heap_bytes(&self.user_depths.groups)
            + get_heap_bytes(&self.user_counts)
            + self.durations.as_ref().map_or(0, Durations::memory_bytes)
    }

    /// Adds, per group, the users at each depth and then the counters of the durations.
    pub fn finish(self, output: &mut GroupSums) {
        let mut counters = Vec::new();
        for (group, row) in self.user_counts.chunks(self.step_count).enumerate() {
            let Some(last_index) = row.iter().rposition(|count| *count > 0) else { continue };
            counters.splice(.., row[..=last_index].iter().map(|count| i128::from(*count)));
            if self.omits_first_step {
                // The users who get further were counted at depth 1 too.
                counters[0] = -counters[1..].iter().sum::<i128>();
            }
            if let Some(durations) = self.durations.as_ref().filter(|_| counters.len() == self.step_count) {
                counters.extend(durations.iter_counters(group));
            }
            self.grouper.add_to_sums(group, &counters, output);
        }
    }
}

pub(super) fn swap_rows<T: Clone + Default>(counters: &mut Vec<T>, width: usize, left: usize, right: usize) {
    (0..width).for_each(|offset| swap_states(counters, left * width + offset, right * width + offset));
}

/// Returns a bit for the group, modulo 64, of each event that can give a chain of `user` its group.
fn list_user_groups(steps: &Steps, user: User, grouper: &mut Grouper) -> u64 {
    if grouper.is_trivial() {
        return 1;
    }
    let times = if steps.breakdown_step == 0 { steps.start_times.clone() } else { steps.find_chain_times(user) };
    let mut groups = 0;
    for step in iter_steps(steps.get_grouped_steps()) {
        steps.get_series(user, step).for_each_chunk(&times, |chunk| {
            grouper.read_groups(chunk).for_each_distinct(|group| groups |= 1u64.wrapping_shl(group as u32));
        });
    }
    groups
}

impl UserDepths {
    #[inline(always)]
    fn raise_depths(&mut self, groups: Groups, depth: usize) {
        self.update_depths(groups.group_count, |raiser| {
            groups.for_each_distinct(|group| raiser.raise_depth(group, depth as u8))
        });
    }

    /// Raises each of `groups` to its element of `depths`, which are at most `max_depth`.
    fn raise_each_depth(&mut self, groups: Groups, depths: &[u32], max_depth: usize) {
        if groups.group_count > u32::BITS as usize || depths.len() < MIN_CHAINS_PER_PASS * max_depth {
            return self.update_depths(groups.group_count, |raiser| {
                let blocks = groups.as_slice().chunks(u64::BITS as usize).zip(depths.chunks(u64::BITS as usize));
                blocks.for_each(|(groups, depths)| raiser.raise_block(groups, depths));
            });
        }
        for depth in 1..=max_depth as u32 {
            let pairs = groups.as_slice().iter().zip(depths);
            let deep_groups = vectorize(
                #[inline(always)]
                || pairs.fold(0, |set, (group, other)| set | u32::from(*other == depth).wrapping_shl(*group)),
            );
            self.update_depths(groups.group_count, |raiser| {
                iter_steps(deep_groups).for_each(|group| raiser.raise_depth(group, depth as u8));
            });
        }
    }

    /// Passes to `update` a view that has room for groups below `group_bound`.
    #[inline(always)]
    fn update_depths(&mut self, group_bound: usize, update: impl FnOnce(&mut DepthRaiser)) {
        let depths = grow_to(&mut self.depths, group_bound);
        let groups = grow_to(&mut self.groups, depths.len() + 1);
        let mut raiser = DepthRaiser { depths, groups, group_count: self.group_count };
        update(&mut raiser);
        self.group_count = raiser.group_count;
    }
}

/// The fields of [`UserDepths`], in a form that stays in registers.
struct DepthRaiser<'a> {
    depths: &'a mut [u8],
    groups: &'a mut [u32],
    group_count: usize,
}

impl DepthRaiser<'_> {
    /// Raises up to 64 groups. Listing the new ones afterwards keeps each store's address independent of earlier loads.
    #[inline(always)]
    fn raise_block(&mut self, groups: &[u32], depths: &[u32]) {
        let (user_depths, mut new_groups) = (&mut *self.depths, 0u64);
        for (&group, &depth) in groups.iter().zip(depths).rev() {
            let old_depth = user_depths[group as usize];
            user_depths[group as usize] = old_depth.max(depth as u8);
            new_groups = new_groups << 1 | u64::from((old_depth == 0) & (depth > 0));
        }
        let slots = &mut self.groups[self.group_count..][..new_groups.count_ones() as usize];
        self.group_count += slots.len();
        for slot in slots {
            *slot = groups[new_groups.trailing_zeros() as usize];
            new_groups &= new_groups - 1;
        }
    }

    /// Whether a group is new is unpredictable, so both cases take the same instructions.
    #[inline(always)]
    fn raise_depth(&mut self, group: usize, depth: u8) {
        self.groups[self.group_count] = group as u32;
        self.group_count += usize::from((self.depths[group] == 0) & (depth > 0));
        self.depths[group] = self.depths[group].max(depth);
    }
}
