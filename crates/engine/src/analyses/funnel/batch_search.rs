//! Finds the earliest chains of all users of a batch at once, for funnels whose only rules are about time.
//!
//! Like [`search`](super::search), it keeps a lower bound per user and step, and ends when every bound is the time of
//! an event. Order, window and step limits all have the form "step a is at most so much later than step b", so an
//! event found for one step raises the bounds of all others at once. That leaves the order of the searches free: the
//! rarest step goes first, and a common one is read only when the rarer ones agree.

use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::{Attempts, Funnel, StepOrder};

use super::Steps;
use crate::ScanError;
use crate::scan::{Batch, BatchScanner, Cursors, GroupSums, Grouper, IdSet, MemoryCheck, Plan, Probe, WorkList};

/// A set of steps, each by its rank in the order of rarity.
type RankSet = u32;

#[derive(Clone)]
pub(crate) struct BatchFunnelScanner {
    steps: Arc<Steps>,
    grouper: Grouper,
    /// Indexed by step, then group: the users who reach it.
    user_counts: Vec<[u64; IdSet::BITS as usize]>,
}

impl BatchFunnelScanner {
    /// Returns the scanner, unless the funnel has other rules than those about time, or too many groups.
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel) -> Option<Self> {
        let steps = Steps::new(plan, funnel);
        let has_few_groups = match &plan.breakdown[..] {
            [] => true,
            [field] => field.fits_id_set(),
            _ => false,
        };
        let is_supported = (funnel.order, funnel.attempts) == (StepOrder::Sequential, Attempts::All)
            && has_few_groups
            && funnel.breakdown_step_index == 0
            && funnel.interval.is_none()
            && funnel.time_to_convert.is_none()
            && funnel.exclusions.is_empty()
            && steps.held.is_empty()
            && !steps.overlaps_other.contains(&true);
        is_supported.then(|| Self {
            grouper: Grouper::for_breakdown(plan, steps.count * size_of::<u64>()),
            user_counts: vec![[0; _]; steps.count],
            steps: Arc::new(steps),
        })
    }

    fn count_users(&mut self, mut search: BatchSearch, mut starts: Vec<Probe>) {
        for (counts, depth) in self.user_counts.iter_mut().zip(1..) {
            search.retain_users_with_chain(depth, &mut starts);
            starts.iter_mut().for_each(|start| start.time = self.steps.start_times.start);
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
            while !probes.is_empty() {
                if depth == 1 {
                    probes.iter_mut().for_each(|probe| probe.time = end_time);
                } else {
                    search.retain_users_with_chain(depth, &mut probes);
                    probes
                        .iter_mut()
                        .for_each(|probe| probe.time = end_time.min(search.get_min_time(probe.user, 1) + 1));
                }
                search.selections[0].collect_groups_before(&probes, &mut groups);
                probes.update_and_retain(|&mut Probe { user, time }| {
                    (groups[user as usize] != possible_groups[user as usize]) & (time < end_time)
                });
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

impl BatchScanner for BatchFunnelScanner {
    type Output = GroupSums;

    fn scan_batch(&mut self, batch: Batch, _: MemoryCheck) -> Result<(), ScanError> {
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

    fn finish(self, output: &mut GroupSums) {
        let count_users = |group: usize, step| self.user_counts.get(step).map_or(0, |counts: &[u64; _]| counts[group]);
        let depth_counts = (0..self.grouper.group_count()).flat_map(|group| {
            (0..self.steps.count).map(move |step| count_users(group, step) - count_users(group, step + 1))
        });
        self.grouper.add_rows_to_sums(&depth_counts.collect::<Vec<_>>(), self.steps.count, output);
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
    max_leads: Vec<i64>,
    /// Indexed by user, then rank: no chain of the depth sought has the step before this time.
    min_times: Vec<Timestamp>,
    /// Per user: the steps whose bound is not known to be the time of an event.
    unsettled_steps: Vec<RankSet>,
    /// Indexed by rank: the users whose next search is for that step. The last queue holds those who have a chain.
    queues: Vec<Vec<Probe>>,
}

impl<'a> BatchSearch<'a> {
    fn new(steps: &Arc<Steps>, selections: Vec<Cursors<'a>>, user_count: usize) -> Self {
        let (mut ranked_steps, mut ranks) = (Vec::from_iter(0..steps.count), Vec::from_iter(0..steps.count));
        ranked_steps.sort_by_key(|step| selections[*step].row_count());
        ranks.sort_by_key(|rank| ranked_steps[*rank]);
        let find_max_lead = |step: usize, other_step: usize| {
            let limits = (other_step + 1..=step).map(|step| steps.limits[step].unwrap_or(steps.window));
            limits.fold(0, |sum, limit| steps.window.min(sum + limit))
        };
        let max_leads =
            ranked_steps.iter().flat_map(|step| ranked_steps.iter().map(|other| find_max_lead(*step, *other)));
        Self {
            steps: steps.clone(),
            selections,
            max_leads: max_leads.collect(),
            ranked_steps,
            ranks,
            min_times: vec![steps.start_times.start; user_count * steps.count],
            unsettled_steps: vec![RankSet::MAX; user_count],
            queues: (0..=steps.count).map(|_| Vec::with_capacity(user_count)).collect(),
        }
    }

    fn reset_bounds(&mut self) {
        self.min_times.fill(self.steps.start_times.start);
        self.unsettled_steps.fill(RankSet::MAX);
    }

    /// Keeps the users of `starts` who have a chain of `depth` steps that starts at or after their probe.
    fn retain_users_with_chain(&mut self, depth: usize, starts: &mut Vec<Probe>) {
        let sought_steps = self.ranks[..depth].iter().fold(0, |steps, rank| steps | 1 << rank);
        let probes = starts;
        self.raise_bounds(probes, self.ranks[0], 0, sought_steps);
        while let Some(rank) = self.queues[..self.steps.count].iter().position(|queue| !queue.is_empty()) {
            std::mem::swap(probes, &mut self.queues[rank]);
            self.selections[self.ranked_steps[rank]].find_first(probes);
            self.raise_bounds(probes, rank, 1 << rank, sought_steps);
        }
        std::mem::swap(probes, &mut self.queues[self.steps.count]);
    }

    /// Applies `probes` as bounds of the step `rank`, and moves each user who may still have a chain to the queue of
    /// the rarest of `sought_steps` that is unsettled.
    fn raise_bounds(&mut self, probes: &mut Vec<Probe>, rank: usize, settled_steps: RankSet, sought_steps: RankSet) {
        let (step_count, start_rank, end_time) = (self.steps.count, self.ranks[0], self.steps.start_times.end);
        let max_leads = &self.max_leads[rank * step_count..][..step_count];
        for Probe { user, time } in probes.drain(..) {
            let min_times = &mut self.min_times[user as usize * step_count..][..step_count];
            let mut raised_steps = 0;
            for (min_time, max_lead) in min_times.iter_mut().zip(max_leads).rev() {
                raised_steps = 2 * raised_steps + RankSet::from(time - max_lead > *min_time);
                *min_time = (time - max_lead).max(*min_time);
            }
            let unsettled_steps = &mut self.unsettled_steps[user as usize];
            *unsettled_steps = (*unsettled_steps | raised_steps) & !settled_steps;
            let next_rank = step_count.min((*unsettled_steps & sought_steps).trailing_zeros() as usize);
            let probe = Probe { user, time: min_times[next_rank.min(step_count - 1)] };
            self.queues[next_rank].push_if(min_times[start_rank] < end_time, probe);
        }
    }

    #[inline]
    fn get_min_time(&self, user: u32, step: usize) -> Timestamp {
        self.min_times[user as usize * self.steps.count + self.ranks[step]]
    }
}
