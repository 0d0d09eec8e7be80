//! Scans a funnel with any options, one user at a time.

use std::sync::Arc;

use userseq_model::query::{Attempts, Funnel, StepOrder};

use super::adjacent_pass::AdjacentPass;
use super::any_order::AnyOrderSearch;
use super::any_order_passes::AnyOrderPasses;
use super::counts::FunnelCounts;
use super::event_lists::ListReader;
use super::search::ChainSearch;
use super::slab::SlabReader;
use super::step_passes::StepPasses;
use super::strategy::Strategy;
use super::sweep::Sweep;
use super::{Steps, adjacent};
use crate::scan::{Batch, GroupSums, Plan, Scanner, User};

/// With more starts for each event that searches among them, most of their cache lines are never read.
const MAX_PREFETCHED_STARTS_PER_SEARCH: usize = 128;

/// Takes funnels of up to `N` steps.
#[derive(Clone)]
pub(crate) struct FunnelScanner<const N: usize> {
    steps: Arc<Steps>,
    attempts: Attempts,
    /// Whether a user has a single chain that matters, with no held value.
    is_searchable: bool,
    counts: FunnelCounts,
    slabs: SlabReader,
    search: ChainSearch,
    /// At most one of these three is present.
    passes: Option<StepPasses<N>>,
    adjacent_pass: Option<AdjacentPass>,
    any_order_passes: Option<AnyOrderPasses>,
    sweep: Sweep<N>,
    any_order: AnyOrderSearch,
}

impl<const N: usize> FunnelScanner<N> {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel, strategy: Strategy) -> Self {
        let omits_first_step = strategy == Strategy::HeldStarts;
        let steps = Arc::new(Steps { omits_first_step, ..Steps::new(plan, funnel) });
        let (counts, has_durations) =
            (FunnelCounts::new(plan, funnel, omits_first_step), funnel.time_to_convert.is_some());
        let create_reader =
            |order| (strategy != Strategy::General && funnel.order == order).then(|| ListReader::new(plan));
        Self {
            attempts: funnel.attempts,
            is_searchable: steps.held.is_empty() && (counts.grouper.is_trivial() || funnel.attempts == Attempts::First),
            counts,
            slabs: SlabReader::new(plan, &steps),
            search: ChainSearch::default(),
            passes: create_reader(StepOrder::Sequential).map(|reader| StepPasses::new(reader, &steps, has_durations)),
            adjacent_pass: create_reader(StepOrder::Adjacent).map(AdjacentPass::new),
            any_order_passes: create_reader(StepOrder::Any).map(|reader| AnyOrderPasses::new(reader, &steps)),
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
        match steps.order {
            StepOrder::Any => self.any_order.add_chains(steps, user, (self.any_order_passes.as_mut(), slabs), counts),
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
                } else if !self.passes.as_mut().is_some_and(|passes| passes.add_chains(steps, user, only_start, counts))
                {
                    self.sweep.add_chains(steps, user, only_start, slabs, counts);
                }
            }
        }
    }
}

impl<const N: usize> Scanner for FunnelScanner<N> {
    type Output = GroupSums;

    fn narrow_batch(&self, batch: &mut Batch) {
        if self.steps.order != StepOrder::Any {
            batch.retain_users_with(self.steps.selections[self.steps.breakdown_step]);
        }
    }

    fn prefetch(&self, user: User) {
        let Steps { start_times, roles, breakdown_step, .. } = &*self.steps;
        if self.is_searchable {
            let series = (0..roles.len()).map(|selection| user.get_series(selection));
            series
                .take_while(|series| !series.has_no_rows())
                .for_each(|series| series.prefetch_search(start_times.start));
        } else {
            let series = self.steps.get_series(user, *breakdown_step);
            if !self.steps.omits_first_step
                || series.count_rows() <= MAX_PREFETCHED_STARTS_PER_SEARCH * self.steps.get_series(user, 1).count_rows()
            {
                series.prefetch_times(start_times);
            }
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
            + self.passes.as_ref().map_or(0, StepPasses::memory_bytes)
            + self.adjacent_pass.as_ref().map_or(0, AdjacentPass::memory_bytes)
            + self.any_order_passes.as_ref().map_or(0, AnyOrderPasses::memory_bytes)
            + self.sweep.memory_bytes()
    }

    fn finish(self, output: &mut GroupSums) {
        self.counts.finish(output);
    }
}
