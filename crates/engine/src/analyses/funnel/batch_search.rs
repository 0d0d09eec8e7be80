//! Finds the earliest chains of all users of a batch at once, for funnels whose only rules are about time.
//!
//! Like [`search`](super::search), it keeps a lower bound per user and step, and ends when every bound is the time of
//! an event. Order, window and step limits all have the form "step a is at most so much later than step b", so an
//! event found for one step raises the bounds of all others at once. That leaves the order of the searches free: the
//! rarest step goes first, and a common one is read only when the rarer ones agree.

use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x4};
use userseq_model::Timestamp;
use userseq_model::query::Funnel;

use super::Steps;
use crate::ScanError;
use crate::memory::abort_if_cancelled;
use crate::scan::{BatchScanner, Cursors, GroupSums, Grouper, IdSet, MemoryCheck, Plan, Probe, UserBatch, WorkList};

/// The number of steps whose bounds are raised together.
const LANE_COUNT: usize = 4;
/// After every this many chains, a user skips the starts that cannot add a group. Only heavy users get that far.
const CHAINS_PER_SKIP: usize = 64;
/// The first stride of such a skip is this fraction of the user's remaining time.
const FIRST_STRIDE_DIVISOR: i64 = 1 << 24;

/// A set of steps, each by its rank in the order of rarity.
type RankSet = u32;

#[derive(Clone)]
pub(crate) struct BatchFunnelScanner {
    steps: Arc<Steps>,
    grouper: Grouper,
    /// Indexed by step, then group: the users who reach it.
    user_counts: Vec<[u64; IdSet::BITS as usize]>,
    /// Whether the users of the first step are left to another counter.
    omits_first_step: bool,
}

impl BatchFunnelScanner {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel, omits_first_step: bool) -> Self {
        let steps = Steps::new(plan, funnel);
        Self {
            grouper: Grouper::for_breakdown(plan, steps.count * size_of::<u64>()),
            user_counts: vec![[0; _]; steps.count],
            steps: Arc::new(steps),
            omits_first_step,
        }
    }

    fn count_users(&mut self, mut search: BatchSearch, mut starts: Vec<Probe>) {
        for (counts, depth) in self.user_counts.iter_mut().zip(1..) {
            search.enqueue_users(search.ranks[depth - 1], &mut starts);
            search.find_chains(depth, &mut starts);
            counts[0] += starts.len() as u64;
        }
    }

    /// Every start between the start of a chain and its second step has a chain too, so their groups are read in bulk.
    /// A user is done with a depth on having all the groups of the depth before.
    fn count_users_by_group(&mut self, mut search: BatchSearch, mut starts: Vec<Probe>, user_count: usize) {
        let (mut possible_groups, end_time) = (vec![IdSet::MAX; user_count], self.steps.start_times.end);
        search.selections[0].skip_before(&starts);
        let positions: Vec<_> = search.selections.iter().map(Cursors::save_positions).collect();
        for (counts, depth) in self.user_counts.iter_mut().zip(1..) {
            let (mut groups, mut probes) = (vec![0; user_count], starts.clone());
            if depth == 1 {
                probes.iter_mut().for_each(|probe| probe.time = end_time);
                search.selections[0].collect_groups_before(&probes, &mut groups);
            } else {
                search.enqueue_users(search.list_steps(depth).trailing_zeros() as usize, &mut probes);
            }
            let mut chain_count = 0;
            while search.find_next_rank().is_some() {
                search.find_chains(depth, &mut probes);
                probes
                    .iter_mut()
                    .for_each(|probe| probe.time = end_time.min(search.get_min_time(probe.user, search.ranks[1]) + 1));
                search.selections[0].collect_groups_before(&probes, &mut groups);
                probes.update_and_retain(|probe| groups[probe.user as usize] != possible_groups[probe.user as usize]);
                chain_count += 1;
                if chain_count % CHAINS_PER_SKIP == 0 {
                    skip_known_groups(&mut search.selections[0], &mut probes, &groups, end_time);
                }
                search.raise_bounds(&mut probes, search.ranks[0], 0, search.list_steps(depth));
            }
            for (group, count) in counts.iter_mut().enumerate().take(self.grouper.group_count()) {
                *count += u64::from(groups.iter().map(|groups| u32::from(groups >> group & 1)).sum::<u32>());
            }
            starts.update_and_retain(|start| groups[start.user as usize] != 0);
            if starts.is_empty() || depth == self.steps.count {
                break;
            }
            for (cursors, positions) in search.selections.iter_mut().zip(&positions).take(depth) {
                cursors.restore_positions(positions);
            }
            search.reset_bounds();
            possible_groups = groups;
        }
    }
}

/// Advances `probes` in doubling strides, for as long as all `starts` within a stride are of the user's `groups`. A bot
/// with one rare group that has no chain would otherwise visit every chain of its other groups.
fn skip_known_groups(starts: &mut Cursors, probes: &mut Vec<Probe>, groups: &[IdSet], end_time: Timestamp) {
    let (mut moving_probes, mut seen_groups) = (std::mem::take(probes), groups.to_vec());
    // Without a `to`, a stride up to `end_time` would span days.
    let (end_time, mut divisor) = (end_time.min(starts.get_max_time() + 1), FIRST_STRIDE_DIVISOR);
    while divisor > 0 && !moving_probes.is_empty() {
        let advance = |probe: &Probe| Probe { time: probe.time + (end_time - probe.time).max(0) / divisor, ..*probe };
        let positions = starts.save_positions();
        starts.collect_groups_before(&Vec::from_iter(moving_probes.iter().map(advance)), &mut seen_groups);
        starts.restore_positions(&positions);
        probes.extend(
            moving_probes.extract_if(.., |probe| seen_groups[probe.user as usize] != groups[probe.user as usize]),
        );
        moving_probes.iter_mut().for_each(|probe| *probe = advance(probe));
        starts.skip_before(&moving_probes);
        divisor /= 2;
    }
    probes.append(&mut moving_probes);
}

impl BatchScanner for BatchFunnelScanner {
    type Output = GroupSums;

    fn scan_batch(&mut self, batch: UserBatch, _: MemoryCheck) -> Result<(), ScanError> {
        let starts = batch.build_probes(self.steps.start_times.start);
        let search = BatchSearch::new(&self.steps, batch.selections, batch.user_count);
        if self.grouper.is_trivial() {
            self.count_users(search, starts);
        } else {
            self.count_users_by_group(search, starts, batch.user_count);
        }
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        0
    }

    fn finish(mut self, output: &mut GroupSums) {
        if self.omits_first_step {
            self.user_counts[0].fill(0);
        }
        let count_users = |group: usize, step| self.user_counts.get(step).map_or(0, |counts: &[u64; _]| counts[group]);
        for group in (0..self.grouper.group_count()).filter(|group| count_users(*group, 0) + count_users(*group, 1) > 0)
        {
            let count_at_depth = |step| i128::from(count_users(group, step)) - i128::from(count_users(group, step + 1));
            self.grouper.add_to_sums(group, &Vec::from_iter((0..self.steps.count).map(count_at_depth)), output);
        }
    }
}

struct BatchSearch<'a> {
    steps: Arc<Steps>,
    /// Indexed by step.
    selections: Vec<Cursors<'a>>,
    /// The step of each rank, and the rank of each step.
    ranked_steps: Vec<usize>,
    ranks: Vec<usize>,
    /// Indexed by two ranks: how much later than the second step the first can be.
    max_leads: Vec<[i64; LANE_COUNT]>,
    /// Indexed by user, then rank: no chain of the depth sought has the step before this time.
    min_times: Vec<[Timestamp; LANE_COUNT]>,
    /// Per user: the steps whose bound is not known to be the time of an event.
    unsettled_steps: Vec<RankSet>,
    /// Indexed by rank: the users whose next search is for that step. The last queue holds those who have a chain.
    queues: Vec<Vec<Probe>>,
}

impl<'a> BatchSearch<'a> {
    fn new(steps: &Arc<Steps>, selections: Vec<Cursors<'a>>, user_count: usize) -> Self {
        let (mut ranked_steps, mut ranks) = (Vec::from_iter(0..steps.count), Vec::from_iter(0..steps.count));
        ranked_steps.sort_by_cached_key(|step| selections[*step].count_rows());
        ranks.sort_by_key(|rank| ranked_steps[*rank]);
        let find_max_lead = |step: usize, other_step: usize| {
            let limits = (other_step + 1..=step).map(|step| steps.limits[step].unwrap_or(steps.window));
            limits.fold(0, |sum, limit| steps.window.min(sum + limit))
        };
        let vector_count = steps.count.div_ceil(LANE_COUNT);
        let mut max_leads = vec![[0; _]; steps.count * vector_count];
        for (leads, step) in max_leads.chunks_mut(vector_count).zip(&ranked_steps) {
            leads
                .as_flattened_mut()
                .iter_mut()
                .zip(&ranked_steps)
                .for_each(|(lead, other)| *lead = find_max_lead(*step, *other));
        }
        Self {
            steps: steps.clone(),
            selections,
            max_leads,
            ranked_steps,
            ranks,
            // The time of a user in the last queue is read from past that user's steps, and never used.
            min_times: vec![[steps.start_times.start; _]; user_count * vector_count + 1],
            unsettled_steps: vec![RankSet::MAX; user_count],
            queues: (0..=steps.count).map(|_| Vec::with_capacity(user_count)).collect(),
        }
    }

    fn reset_bounds(&mut self) {
        self.min_times.fill([self.steps.start_times.start; _]);
        self.unsettled_steps.fill(RankSet::MAX);
    }

    /// Returns the steps of a chain of `depth`.
    fn list_steps(&self, depth: usize) -> RankSet {
        self.ranks[..depth].iter().fold(0, |steps, rank| steps | 1 << rank)
    }

    /// Returns the rarest step that some user waits for.
    fn find_next_rank(&self) -> Option<usize> {
        self.queues[..self.steps.count].iter().position(|queue| !queue.is_empty())
    }

    /// Moves the users of `probes` to the queue of the step `rank`, which must be empty.
    fn enqueue_users(&mut self, rank: usize, probes: &mut Vec<Probe>) {
        probes.iter_mut().for_each(|probe| probe.time = self.get_min_time(probe.user, rank));
        std::mem::swap(probes, &mut self.queues[rank]);
    }

    /// Empties the queues, and moves the users who have a chain of `depth` steps to `probes`, which must be empty.
    fn find_chains(&mut self, depth: usize, probes: &mut Vec<Probe>) {
        let sought_steps = self.list_steps(depth);
        while let Some(rank) = self.find_next_rank() {
            abort_if_cancelled();
            std::mem::swap(probes, &mut self.queues[rank]);
            self.selections[self.ranked_steps[rank]].find_first(probes);
            self.raise_bounds(probes, rank, 1 << rank, sought_steps);
        }
        std::mem::swap(probes, &mut self.queues[self.steps.count]);
    }

    /// Applies `probes` as bounds of the step `rank`, and moves each user who may still have a chain to the queue of
    /// the rarest of `sought_steps` that is unsettled.
    fn raise_bounds(&mut self, probes: &mut Vec<Probe>, rank: usize, settled_steps: RankSet, sought_steps: RankSet) {
        let (step_count, vector_count) = (self.steps.count, self.steps.count.div_ceil(LANE_COUNT));
        let max_leads = &self.max_leads[rank * vector_count..][..vector_count];
        let end_time = self.steps.start_times.end + max_leads.as_flattened()[self.ranks[0]];
        probes.update_and_retain(|probe| probe.time < end_time);
        let (min_times, unsettled_steps, queues) =
            (&mut self.min_times[..], &mut self.unsettled_steps[..], &mut self.queues[..]);
        dispatch!(Level::new(), simd => {
            for &Probe { user, time } in &*probes {
                let mut raised_steps = 0;
                for (index, max_leads) in max_leads.iter().enumerate() {
                    let min_times = &mut min_times[user as usize * vector_count + index];
                    let (old_times, new_times) = (i64x4::load_array_ref(simd, min_times), time - i64x4::load_array_ref(simd, max_leads));
                    let is_raised = new_times.simd_gt(old_times);
                    is_raised.select(new_times, old_times).store_array(min_times);
                    raised_steps |= (is_raised.to_bitmask() as RankSet) << (index * LANE_COUNT);
                }
                unsettled_steps[user as usize] = (unsettled_steps[user as usize] | raised_steps) & !settled_steps;
            }
            for &Probe { user, .. } in &*probes {
                let next_rank = step_count.min((unsettled_steps[user as usize] & sought_steps).trailing_zeros() as usize);
                let time = min_times.as_flattened()[user as usize * vector_count * LANE_COUNT + next_rank];
                queues[next_rank].push(Probe { user, time });
            }
        });
        probes.clear();
    }

    #[inline]
    fn get_min_time(&self, user: u32, rank: usize) -> Timestamp {
        self.min_times.as_flattened()[user as usize * self.steps.count.next_multiple_of(LANE_COUNT) + rank]
    }
}
