//! Counts users by their best chain in each group.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};
use userseq_model::Timestamp;
use userseq_model::query::Funnel;

use super::super::lists::Column;
use super::super::{grow_to, swap_states};
use super::Steps;
use super::durations::Durations;
use super::steps::iter_steps;
use crate::control::get_heap_bytes;
use crate::scan::simd::prefetch_elements;
use crate::scan::{ChunkBuffer, GroupSums, Grouper, Groups, Piece, Plan, Series, User};

const LANE_COUNT: usize = 16;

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

/// Chains of one user, ordered by their start.
pub(super) struct ChainColumns<'a, F: Fn(usize) -> Timestamp> {
    /// It has the padding of a [`Column`], or is empty if all are in group 0.
    pub groups: &'a [u32],
    pub depths: &'a Column<u32>,
    pub starts: &'a [Timestamp],
    /// Takes the index of a complete chain.
    pub get_finish: F,
    /// Whether a chain can finish before an earlier one that has the same start time.
    pub has_unordered_finishes: bool,
}

#[derive(Clone)]
pub(super) struct FunnelCounts {
    pub grouper: Grouper,
    step_count: usize,
    omits_first_step: bool,
    user_depths: UserDepths,
    /// Per group: the last user whom [`Self::count_groups`] counted, and then the users at each depth from 1.
    user_counts: Vec<u32>,
    /// Numbers the users of [`Self::begin_user`] from 1.
    user_number: u32,
    /// The groups or the indexes of the chains of one depth.
    selection: Column<u32>,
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
        let grouper = Grouper::for_breakdown(plan, (step_count + 2) * size_of::<u32>() + duration_bytes);
        let (user_depths, user_counts, timestamps) = Default::default();
        Self {
            grouper,
            step_count,
            omits_first_step,
            user_depths,
            user_counts,
            user_number: 0,
            selection: Column::default(),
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
            swap_rows(&mut self.user_counts, self.step_count + 1, left, right);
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

    /// Starts a user whose groups have been read, and whose chains all go to [`Self::count_groups`].
    #[inline]
    pub fn begin_user(&mut self) {
        self.user_number += 1;
        grow_to(&mut self.user_counts, self.grouper.group_count() * (self.step_count + 1));
    }

    /// Counts the user at `depth` in those of `groups` that do not have the user yet. So the deepest must go first.
    #[inline(always)]
    pub fn count_groups(&mut self, groups: &[u32], depth: usize) {
        let (width, user_number, user_counts) = (self.step_count + 1, self.user_number, &mut self.user_counts[..]);
        prefetch_elements(user_counts, groups.iter().map(|group| *group as usize * width));
        Groups::new(groups, self.grouper.group_count()).for_each_distinct(
            #[inline(always)]
            |group| _ = count_user(&mut user_counts[group * width..][..=depth], user_number),
        );
    }

    /// Records all chains of the current user.
    pub fn add_user(&mut self, chains: ChainColumns<impl Fn(usize) -> Timestamp>) {
        self.begin_user();
        let mut selection = std::mem::take(&mut self.selection);
        dispatch!(Level::new(), simd => {
            let mut depth = find_max_below(simd, chains.depths, u32::MAX);
            while depth > 0 {
                if depth as usize == self.step_count && self.has_durations() {
                    self.count_complete_chains(simd, &chains, &mut selection);
                } else if self.grouper.is_trivial() {
                    self.count_groups(&[0], depth as usize);
                } else {
                    let load_groups = |index: usize| u32x16::from_slice(simd, &chains.groups[index..][..LANE_COUNT]);
                    select_by_depth::<_, true>(simd, chains.depths, depth, load_groups, &mut selection);
                    self.count_groups(&selection, depth as usize);
                }
                depth = if self.grouper.is_trivial() { 0 } else { find_max_below(simd, chains.depths, depth) };
            }
        });
        self.selection = selection;
    }

    /// Like [`Self::count_groups`], for the complete chains. It counts the duration of the earliest in each group too.
    #[inline(always)]
    fn count_complete_chains<S: Simd>(
        &mut self,
        simd: S,
        chains: &ChainColumns<impl Fn(usize) -> Timestamp>,
        selection: &mut Column<u32>,
    ) {
        let Self { grouper, user_counts, user_number, step_count, .. } = self;
        let lanes = u32x16::from_fn(simd, |lane| lane as u32);
        select_by_depth::<_, false>(simd, chains.depths, *step_count as u32, |index| lanes + index as u32, selection);
        let is_trivial = grouper.is_trivial();
        let get_group = |index: u32| if is_trivial { 0 } else { chains.groups[index as usize] };
        let (get_start, get_finish) =
            (|index: u32| chains.starts[index as usize], |index: u32| (chains.get_finish)(index as usize));
        if is_trivial {
            selection
                .truncate(selection.iter().take_while(|index| get_start(**index) == get_start(selection[0])).count());
        }
        if chains.has_unordered_finishes {
            for tied in selection.chunk_by_mut(|left, right| get_start(*left) == get_start(*right)) {
                tied.sort_unstable_by_key(|index| get_finish(*index));
            }
        }
        let (user_counts, width, mut len) = (&mut user_counts[..], *step_count + 1, 0);
        prefetch_elements(user_counts, selection.iter().map(|index| get_group(*index) as usize * width));
        // Listing the new groups after each block keeps the address of every store independent of the counters.
        for start in (0..selection.len()).step_by(u64::BITS as usize) {
            let (block, mut are_new) = (&selection[start..selection.len().min(start + u64::BITS as usize)], 0u64);
            for (index, offset) in block.iter().zip(0..) {
                let row = &mut user_counts[get_group(*index) as usize * width..][..width];
                are_new |= u64::from(count_user(row, *user_number)) << offset;
            }
            while are_new != 0 {
                selection[len] = selection[start + are_new.trailing_zeros() as usize];
                (are_new, len) = (are_new & (are_new - 1), len + 1);
            }
        }
        let indexes = &selection[..len];
        if let Some(durations) = &mut self.durations {
            let chains = indexes.iter().map(|index| (get_group(*index), get_finish(*index) - get_start(*index)));
            durations.count_durations(grouper.group_count(), chains);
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
        if !self.can_end_early() {
            return false;
        }
        let open_groups = self.open_groups.get_or_insert_with(|| list_user_groups(steps, user, &mut self.grouper));
        let is_final = |group: usize| self.user_depths.depths.get(group) == Some(&(max_depth as u8));
        while *open_groups != 0 && is_final(open_groups.trailing_zeros() as usize) {
            *open_groups &= *open_groups - 1;
        }
        // Listing the groups may have numbered new ones.
        *open_groups == 0 && self.can_end_early()
    }

    /// Returns whether [`Self::is_user_final`] can be true.
    #[inline]
    pub fn can_end_early(&self) -> bool {
        !self.has_durations() && self.grouper.group_count() <= u64::BITS as usize
    }

    /// Forgets the chains of the current user, which must have no durations.
    pub fn discard_chains(&mut self) {
        let UserDepths { depths, groups, group_count } = &mut self.user_depths;
        groups[..std::mem::take(group_count)].iter().for_each(|group| depths[*group as usize] = 0);
    }

    #[inline]
    pub fn end_user(&mut self) {
        self.open_groups = None;
        let UserDepths { depths, groups, group_count } = &mut self.user_depths;
        let user_counts = grow_to(&mut self.user_counts, depths.len() * (self.step_count + 1));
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
            user_counts[group as usize * (self.step_count + 1) + usize::from(depth)] += 1;
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + get_heap_bytes(&self.user_depths.depths)
            + get_heap_bytes(&self.user_depths.groups)
            + get_heap_bytes(&self.user_counts)
            + self.selection.memory_bytes()
            + self.durations.as_ref().map_or(0, Durations::memory_bytes)
    }

    /// Adds, per group, the users at each depth and then the counters of the durations.
    pub fn finish(self, output: &mut GroupSums) {
        let mut counters = Vec::new();
        for (group, row) in self.user_counts.chunks(self.step_count + 1).map(|row| &row[1..]).enumerate() {
            let Some(last_index) = row.iter().rposition(|count| *count > 0) else { continue };
            counters.splice(.., row[..=last_index].iter().map(|count| i128::from(*count)));
            if self.omits_first_step {
                // The users who get further were counted at depth 1 too.
                counters[0] = -counters[1..].iter().sum::<i128>();
                if counters[0] == 0 {
                    continue;
                }
            }
            if let Some(durations) = self.durations.as_ref().filter(|_| counters.len() == self.step_count) {
                counters.extend(durations.iter_counters(group));
            }
            self.grouper.add_to_sums(group, &counters, output);
        }
    }
}

/// Counts a user in the last element of `row`, unless its first shows that it has the user already. Returns whether it did.
#[inline(always)]
fn count_user(row: &mut [u32], user_number: u32) -> bool {
    let is_new = std::mem::replace(&mut row[0], user_number) != user_number;
    row[row.len() - 1] += u32::from(is_new);
    is_new
}

/// Returns the greatest of `depths` that is below `bound`, or 0.
#[inline(always)]
fn find_max_below<S: Simd>(simd: S, depths: &Column<u32>, bound: u32) -> u32 {
    let mut maxima = u32x16::splat(simd, 0);
    for (_, depths, is_element) in depths.iter_vectors(simd) {
        maxima = (is_element & depths.simd_lt(bound)).select(maxima.max(depths), maxima);
    }
    maxima.reduce_max()
}

/// Sets `outputs` to a value for each of `depths` that equals `depth`. `load_values` gives those from an index on.
/// If `DROPS_REPEATS`, it leaves out most values that equal the one before.
#[inline(always)]
fn select_by_depth<S: Simd, const DROPS_REPEATS: bool>(
    simd: S,
    depths: &Column<u32>,
    depth: u32,
    load_values: impl Fn(usize) -> u32x16<S>,
    outputs: &mut Column<u32>,
) {
    let (slots, mut len) = (outputs.reset(depths.len()), 0);
    for (index, depths, is_element) in depths.iter_vectors(simd) {
        let (values, mut is_selected) = (load_values(index), is_element & depths.simd_eq(depth));
        if DROPS_REPEATS {
            let previous_values =
                is_selected.select(values, u32x16::splat(simd, u32::MAX)).shift_elements_right::<1>(u32::MAX);
            is_selected &= values.simd_ne(previous_values);
        }
        values.compress(is_selected).store_slice(&mut slots[len..][..LANE_COUNT]);
        len += is_selected.to_bitmask().count_ones() as usize;
    }
    outputs.truncate(len);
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
    /// Whether a group is new is unpredictable, so both cases take the same instructions.
    #[inline(always)]
    fn raise_depths(&mut self, groups: Groups, depth: usize) {
        let depths = grow_to(&mut self.depths, groups.group_count);
        let (user_groups, mut group_count) = (grow_to(&mut self.groups, depths.len() + 1), self.group_count);
        groups.for_each_distinct(|group| {
            user_groups[group_count] = group as u32;
            group_count += usize::from((depths[group] == 0) & (depth > 0));
            depths[group] = depths[group].max(depth as u8);
        });
        self.group_count = group_count;
    }
}
