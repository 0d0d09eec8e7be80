//! Scans a funnel with any options, one user at a time.

use std::sync::Arc;

use userseq_model::query::{Attempts, Funnel, StepOrder};

use super::adjacent_pass::AdjacentPass;
use super::any_order::AnyOrderSearch;
use super::any_order_pass::AnyOrderPass;
use super::counts::FunnelCounts;
use super::list_search::ListSearch;
use super::search::ChainSearch;
use super::slab::SlabReader;
use super::step_lists::StepLists;
use super::step_passes::StepPasses;
use super::strategy::Strategy;
use super::sweep::Sweep;
use super::{Steps, adjacent};
use crate::scan::{EventRef, GroupSums, Plan, Scanner, User, UserBatch};

/// With more starts for each event that searches among them, most of their cache lines are never read.
const MAX_PREFETCHED_STARTS_PER_SEARCH: usize = 128;

/// Takes funnels of up to `N` steps, of which up to `M` follow the first.
#[derive(Clone)]
pub(crate) struct FunnelScanner<const N: usize, const M: usize = N> {
    steps: Arc<Steps>,
    attempts: Attempts,
    /// Whether a user has a single chain that matters, with no held value.
    is_searchable: bool,
    counts: FunnelCounts,
    slabs: SlabReader,
    search: ChainSearch,
    lists: StepLists,
    /// Each of these is present if the strategy and the options allow it.
    list_search: Option<ListSearch>,
    passes: Option<StepPasses<M>>,
    adjacent_pass: Option<AdjacentPass>,
    any_order_pass: Option<AnyOrderPass>,
    sweep: Sweep<N>,
    any_order: AnyOrderSearch,
}

impl<const N: usize, const M: usize> FunnelScanner<N, M> {
    /// With `omits_first_step`, the users of the first step are left to another counter. [`Strategy::HeldStarts`] needs that.
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel, strategy: Strategy, omits_first_step: bool) -> Self {
        let (uses_lists, counts) = (strategy != Strategy::General, FunnelCounts::new(plan, funnel, omits_first_step));
        let steps = Arc::new(Steps {
            omits_first_step: strategy == Strategy::HeldStarts,
            uses_lists,
            ..Steps::new(plan, funnel)
        });
        let has_lists = |order| uses_lists && funnel.order == order;
        // Before the first held step a later event can beat an earlier one, so an exclusion needs both.
        let has_passes = !(1..=steps.held.start).any(|step| steps.restricts_entry(step));
        Self {
            attempts: funnel.attempts,
            is_searchable: steps.held.is_empty() && (counts.grouper.is_trivial() || funnel.attempts == Attempts::First),
            counts,
            slabs: SlabReader::new(plan, &steps),
            search: ChainSearch::default(),
            lists: StepLists::new(plan, funnel, &steps),
            list_search: (strategy == Strategy::ListSearch).then(ListSearch::default),
            passes: has_passes.then(StepPasses::default),
            adjacent_pass: has_lists(StepOrder::Adjacent).then(|| AdjacentPass::new(plan)),
            any_order_pass: has_lists(StepOrder::Any).then(|| AnyOrderPass::new(plan, &steps)),
            sweep: Sweep::new(plan, funnel, &steps),
            any_order: AnyOrderSearch::default(),
            steps,
        }
    }

    fn add_chains(&mut self, user: User) {
        let Self { steps, counts, slabs, .. } = self;
        let only_start = match self.attempts {
            Attempts::All => None,
            Attempts::First => match steps.get_series(user, 0).find_first(steps.start_times.clone()) {
                None => return,
                start => start,
            },
        };
        if let Some(selection) = steps.first_time_selection
            && user.get_series(selection).find_first(steps.start_times.clone()).map(|event| event.id())
                != only_start.map(|event| event.id())
        {
            return;
        }
        match steps.order {
            StepOrder::Any => self.any_order.add_chains(steps, user, (self.any_order_pass.as_mut(), slabs), counts),
            StepOrder::Adjacent => {
                adjacent::add_chains(steps, user, only_start, (self.adjacent_pass.as_mut(), slabs), counts)
            }
            StepOrder::Sequential => {
                let start_times = only_start.map_or(steps.start_times.clone(), |start| start.time..start.time + 1);
                if self.is_searchable
                    && let Some(chain) = self.search.find_chain(steps, user, start_times)
                {
                    let group = only_start.map_or(0, |start| counts.grouper.get_group(&start));
                    counts.add_chain(group, chain);
                } else if self.add_listed_chains(user, only_start).is_none() {
                    self.sweep.add_chains(&self.steps, user, only_start, &mut self.slabs, &mut self.counts);
                }
            }
        }
    }

    /// Returns `None`, having recorded nothing, if `user` needs the sweep.
    fn add_listed_chains(&mut self, user: User, only_start: Option<EventRef>) -> Option<()> {
        let Self { steps, counts, lists, .. } = self;
        if steps.selections[1] == 0 && steps.breakdown_step == 0 && user.get_series(0).count_rows() == 1 {
            // One event cannot fill both steps.
            let piece = &user.get_series(0).pieces[0];
            counts.add_starts(piece, piece.find_rows(&steps.start_times), 1, 0);
            return Some(());
        }
        steps.fits_lists(user).then(|| lists.read_user(steps, user, only_start, &mut counts.grouper))?;
        if lists.max_depth <= steps.breakdown_step
            || self.list_search.as_mut().is_some_and(|search| search.add_chains(steps, user, lists, counts))
        {
            return Some(());
        }
        self.passes.as_mut()?.add_chains(steps, user, lists, counts)
    }
}

impl<const N: usize, const M: usize> Scanner for FunnelScanner<N, M> {
    type Output = GroupSums;

    fn narrow_batch(&self, batch: &mut UserBatch) {
        if self.steps.order != StepOrder::Any {
            batch.retain_users_with(self.steps.selections[self.steps.breakdown_step]);
        }
    }

    fn prefetch(&self, user: User) {
        let Steps { start_times, roles, .. } = &*self.steps;
        if self.is_searchable {
            let series = (0..roles.len()).map(|selection| user.get_series(selection));
            series
                .take_while(|series| !series.has_no_rows())
                .for_each(|series| series.prefetch_search(start_times.start));
        } else {
            let (starts, times) = (user.get_series(0), start_times.start..start_times.end + self.steps.window);
            if !self.steps.omits_first_step
                || starts.count_rows() <= MAX_PREFETCHED_STARTS_PER_SEARCH * self.steps.get_series(user, 1).count_rows()
            {
                starts.prefetch_times(if roles[0].steps == 1 { start_times } else { &times });
            }
            let later_selections = (1..roles.len()).filter(|selection| roles[*selection].exclusions == 0);
            later_selections.for_each(|selection| user.get_series(selection).prefetch_times(&times));
        }
    }

    fn scan_user(&mut self, user: User) {
        if !self.is_searchable && !self.steps.omits_first_step {
            self.counts.align_codes(self.steps.get_series(user, self.steps.breakdown_step));
        }
        self.add_chains(user);
        self.counts.end_user();
    }

    fn memory_bytes(&self) -> usize {
        self.counts.memory_bytes()
            + self.slabs.memory_bytes()
            + self.lists.memory_bytes()
            + self.list_search.as_ref().map_or(0, ListSearch::memory_bytes)
            + self.passes.as_ref().map_or(0, StepPasses::memory_bytes)
            + self.adjacent_pass.as_ref().map_or(0, AdjacentPass::memory_bytes)
            + self.any_order_pass.as_ref().map_or(0, AnyOrderPass::memory_bytes)
            + self.sweep.memory_bytes()
    }

    fn finish(self, output: &mut GroupSums) {
        self.counts.finish(output);
    }
}
