//! Counts funnels whose only rules are about time with [`ChainBounds`], and leaves the few users whose search takes many
//! sweeps to the general scanner.

use std::sync::Arc;

use userseq_model::query::Funnel;

use super::Steps;
use super::chain_bounds::ChainBounds;
use crate::ScanError;
use crate::scan::{
    BatchScanner, EventFinder, GroupReader, GroupSums, Grouper, IdSet, MemoryCheck, NEVER, Plan, Probes, UserBatch,
    UserSet, UserWords, WORD_BITS, fill_times, iter_bits, simd,
};

/// After this many sweeps few users are left, and a sweep costs more than their general search.
const MAX_SWEEP_COUNT: usize = 32;
/// With groups, the general scanner reads all rows of a user. This many cost as much as a sweep.
const ROWS_PER_SWEEP: usize = 512;

/// `S` is the general scanner.
#[derive(Clone)]
pub(crate) struct BatchFunnelScanner<S> {
    plan: Arc<Plan>,
    steps: Arc<Steps>,
    grouper: Grouper,
    /// Indexed by step, then group: the users who reach it.
    user_counts: Vec<[u64; IdSet::BITS as usize]>,
    /// Whether the users of the first step are left to another counter.
    omits_first_step: bool,
    bounds: ChainBounds,
    probes: Probes,
    general: S,
}

impl<S> BatchFunnelScanner<S> {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel, omits_first_step: bool, general: S) -> Self {
        let steps = Steps::new(plan, funnel);
        Self {
            plan: plan.clone(),
            grouper: Grouper::for_breakdown(plan, steps.count * size_of::<u64>()),
            user_counts: vec![[0; _]; steps.count],
            bounds: ChainBounds::new(plan, &steps),
            steps: Arc::new(steps),
            omits_first_step,
            probes: Probes::default(),
            general,
        }
    }

    /// Returns the users that it has not counted.
    fn count_users(&mut self, finders: &[EventFinder], users: UserWords) -> Vec<u64> {
        let Self { steps, user_counts, bounds, probes, .. } = self;
        // Indexed by step. Most users reach the second, which spares them a search for a start alone.
        let mut reached_users = vec![vec![0; users.words.len()]; steps.count];
        probes.assign(users, &steps.start_times);
        bounds.open_searches(users.words, 0..2);
        for _ in 0..MAX_SWEEP_COUNT {
            bounds.sweep_steps(finders, probes);
            for word in 0..users.words.len() {
                let settled_users =
                    if bounds.open_users[word] == 0 { continue } else { bounds.find_settled_users(word) };
                let mut last_users = settled_users;
                for (bounds, reached_users) in bounds.steps.iter_mut().zip(&mut reached_users) {
                    let step_users = settled_users & bounds.seeking_users[word];
                    reached_users[word] |= step_users;
                    bounds.seeking_users[word] |= std::mem::replace(&mut last_users, step_users);
                }
                bounds.open_users[word] &= !last_users;
            }
            if !bounds.has_open_users() {
                break;
            }
        }
        if !self.omits_first_step {
            probes.users.splice(.., users.words.iter().zip(&reached_users[0]).map(|(users, reached)| users & !reached));
            finders[0].find_times::<false>(probes);
            reached_users[0].iter_mut().zip(&probes.found_users).for_each(|(users, found_users)| *users |= found_users);
        }
        for (counts, reached_users) in user_counts.iter_mut().zip(reached_users) {
            let counted_users = reached_users.iter().zip(&bounds.open_users).map(|(reached, open)| reached & !open);
            counts[0] += counted_users.map(|word| u64::from(word.count_ones())).sum::<u64>();
        }
        bounds.open_users.clone()
    }

    /// Returns the users that it has not counted.
    fn count_users_by_group(&mut self, finders: &[EventFinder], starts: &GroupReader, users: UserWords) -> Vec<u64> {
        // Indexed by step, then by user: the groups that reach it.
        let mut groups = vec![vec![0; users.words.len() * WORD_BITS]; self.steps.count];
        let all_groups = vec![IdSet::MAX; groups[0].len()];
        self.probes.assign(users, &self.steps.start_times);
        starts.collect_groups(&mut self.probes, &mut groups[0], &all_groups);
        let mut skipped_users = vec![0; users.words.len()];
        for step in 1..self.steps.count {
            let [possible_groups, step_groups] = groups.get_disjoint_mut([step - 1, step]).expect("the steps differ");
            let find_users =
                |groups: &[IdSet]| groups.iter().rfold(0, |users, groups| users << 1 | u64::from(*groups != 0));
            self.bounds.open_searches(&Vec::from_iter(possible_groups.chunks(WORD_BITS).map(find_users)), 1..step + 1);
            let mut sweep_count = 0;
            while self.bounds.has_open_users() && self.is_worth_sweep(finders, sweep_count) {
                self.bounds.sweep_steps(finders, &mut self.probes);
                self.collect_chain_groups(&finders[..=step], starts, step_groups, possible_groups);
                sweep_count += 1;
            }
            for user in iter_bits(&self.bounds.open_users) {
                groups.iter_mut().for_each(|groups| groups[user] = 0);
                skipped_users[user / WORD_BITS] |= 1 << (user % WORD_BITS);
            }
        }
        for (counts, groups) in self.user_counts.iter_mut().zip(&groups) {
            for (group, count) in counts.iter_mut().enumerate().take(self.grouper.group_count()) {
                let has_group = groups.iter().map(|groups| u32::from(groups & (1 << group) != 0));
                *count += u64::from(simd::vectorize(
                    #[inline(always)]
                    || has_group.sum::<u32>(),
                ));
            }
        }
        skipped_users
    }

    fn is_worth_sweep(&mut self, finders: &[EventFinder], sweep_count: usize) -> bool {
        if sweep_count < MAX_SWEEP_COUNT || !sweep_count.is_power_of_two() {
            return true;
        }
        self.probes.users.clone_from(&self.bounds.open_users);
        fill_times(&mut self.probes.max_times, &self.probes.users, NEVER);
        finders.iter().map(|finder| finder.count_rows(&self.probes)).sum::<usize>() > sweep_count * ROWS_PER_SWEEP
    }

    /// For the users who have a chain of the later steps of `finders`, adds the groups of all starts that it serves, and
    /// excludes those. A user is done on having all `possible_groups`.
    fn collect_chain_groups(
        &mut self,
        finders: &[EventFinder],
        starts: &GroupReader,
        groups: &mut [IdSet],
        possible_groups: &[IdSet],
    ) {
        let Self { steps, bounds, probes, .. } = self;
        let users = Vec::from_iter((0..bounds.open_users.len()).map(|word| bounds.find_settled_users(word)));
        let indexes = Vec::from_iter(iter_bits(&users));
        if indexes.is_empty() {
            return;
        }
        let max_starts = &bounds.steps[0].max_times;
        if steps.limits.iter().all(Option::is_none) {
            // The earliest end serves the most starts. Each bound is an event, so only an earlier one needs a search.
            indexes.iter().for_each(|&index| probes.min_times[index] = max_starts[index]);
            for (finder, step_bounds) in finders.iter().zip(&bounds.steps).skip(1) {
                probes.users.fill(0);
                for &index in &indexes {
                    probes.max_times[index] = step_bounds.max_times[index];
                    probes.users[index / WORD_BITS] |=
                        u64::from(probes.min_times[index] < probes.max_times[index]) << (index % WORD_BITS);
                }
                finder.find_times::<true>(probes);
                indexes.iter().for_each(|&index| probes.min_times[index] = probes.max_times[index]);
            }
        } else {
            indexes
                .iter()
                .for_each(|&index| probes.min_times[index] = bounds.steps[finders.len() - 1].max_times[index]);
        }
        let (second_times, second_limit) = (&bounds.steps[1].max_times, steps.limits[1].unwrap_or(NEVER));
        for &index in &indexes {
            let min_start = (probes.min_times[index] - steps.window).max(second_times[index] - second_limit);
            (probes.min_times[index], probes.max_times[index]) =
                (min_start.max(steps.start_times.start), max_starts[index]);
        }
        probes.users.clone_from(&users);
        starts.collect_groups(probes, groups, possible_groups);
        for &index in &indexes {
            probes.min_times[index] -= 1;
            let is_done =
                (groups[index] == possible_groups[index]) | (probes.min_times[index] < steps.start_times.start);
            bounds.open_users[index / WORD_BITS] &= !(u64::from(is_done) << (index % WORD_BITS));
        }
        probes.users.iter_mut().zip(&bounds.open_users).for_each(|(users, open_users)| *users &= open_users);
        bounds.lower_bounds(0, &probes.users, &probes.min_times);
        fill_times(&mut probes.min_times, &users, steps.start_times.start);
    }
}

impl<S: BatchScanner<Output = GroupSums>> BatchScanner for BatchFunnelScanner<S> {
    type Output = GroupSums;

    fn has_large_units(&self) -> bool {
        true
    }

    fn scan_set(&mut self, users: UserSet, check_memory: MemoryCheck) -> Result<(), ScanError> {
        let finders = Vec::from_iter((0..self.steps.count).map(|step| users.create_finder(step)));
        let starts = (!self.grouper.is_trivial()).then(|| GroupReader::new(&self.plan, &finders[0])).transpose()?;
        let mut other_users = users.create_empty();
        for words in users.iter_words() {
            let skipped_users = match &starts {
                None => self.count_users(&finders, words),
                Some(starts) => self.count_users_by_group(&finders, starts, words),
            };
            other_users.insert_words(words, &skipped_users);
        }
        self.general.scan_set(other_users, check_memory)
    }

    fn scan_batch(&mut self, batch: UserBatch, check_memory: MemoryCheck) -> Result<(), ScanError> {
        self.general.scan_batch(batch, check_memory)
    }

    fn memory_bytes(&self) -> usize {
        self.bounds.memory_bytes() + self.probes.memory_bytes() + self.general.memory_bytes()
    }

    fn finish(mut self, output: &mut GroupSums) {
        self.general.finish(output);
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
