//! Scans the funnels for which it finds individual chains: all but those that [`sweep`](super::sweep) takes.

use std::sync::Arc;

use userseq_model::query::{Attempts, Funnel, StepOrder};

use super::any_order::AnyOrderSearch;
use super::chains::{BestChains, Chain};
use super::search::ChainSearch;
use super::{Steps, adjacent};
use crate::scan::{EventRef, GroupSums, Grouper, Piece, Plan, Scanner, User};

#[derive(Clone)]
pub(crate) struct ChainScanner {
    steps: Arc<Steps>,
    order: StepOrder,
    attempts: Attempts,
    grouper: Grouper,
    chains: BestChains,
    /// Indexed by the depth that each one seeks.
    searches: Vec<ChainSearch>,
    pinned_search: ChainSearch,
    any_order: AnyOrderSearch,
}

impl ChainScanner {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel) -> Self {
        let chains = BestChains::new(funnel);
        Self {
            steps: Arc::new(Steps::new(plan, funnel)),
            order: funnel.order,
            attempts: funnel.attempts,
            grouper: Grouper::for_breakdown(plan, chains.counters_per_group() * size_of::<i128>()),
            chains,
            searches: vec![ChainSearch::default(); funnel.steps.len() + 1],
            pinned_search: ChainSearch::default(),
            any_order: AnyOrderSearch::default(),
        }
    }

    /// Records the best chain through each event of `piece`, which belongs to the step of the breakdown.
    ///
    /// The search for each depth only moves forward, to the next time at which that step can be part of such a chain.
    fn add_chains_through(&mut self, user: User, piece: &Piece) {
        let Self { steps, grouper, chains, searches, pinned_search, .. } = self;
        let step = steps.breakdown_step;
        searches.iter_mut().for_each(|search| search.reset(steps));
        let mut find_chain = |event: &EventRef, depth: usize| {
            if depth == 1 {
                return Some(Chain { depth, ..Chain::default() });
            }
            let chain = searches[depth].find_chain_at(steps, user, depth, step, event.time)?;
            if !steps.overlaps_other[step] {
                return Some(chain);
            }
            // Another event at this time may be the one that fills the step.
            pinned_search.continue_from(&searches[depth]);
            Some(pinned_search.find_chain(steps, user, depth, Some((step, event)))).filter(|chain| chain.depth == depth)
        };
        let rows = if step == 0 { piece.find_rows(&steps.start_times) } else { piece.rows() };
        piece.for_each_chunk(rows, |chunk| {
            grouper.read_groups(chunk).for_each_with(chunk.iter_events(), |group, event| {
                let depths = chains.get_useful_depth(group, event.time).max(step + 1)..=steps.count;
                if let Some(chain) = depths.map_while(|depth| find_chain(&event, depth)).last() {
                    chains.add(group, chain);
                }
            });
        });
    }
}

impl Scanner for ChainScanner {
    type Output = GroupSums;

    fn prefetch(&self, user: User) {
        let series = (0..self.steps.count).map(|step| user.get_series(step));
        series
            .take_while(|series| !series.has_no_rows())
            .for_each(|series| series.prefetch_search(self.steps.start_times.start));
    }

    fn scan_user(&mut self, user: User) {
        let Self { steps, grouper, chains, pinned_search: search, .. } = self;
        let find_first_start = || user.get_series(0).find_first(steps.start_times.clone());
        search.reset(steps);
        match (self.order, self.attempts) {
            (StepOrder::Any, _) => chains.add(0, self.any_order.find_chain(steps, user)),
            (StepOrder::Adjacent, Attempts::All) => adjacent::add_all_chains(steps, user, grouper, chains),
            (StepOrder::Adjacent, Attempts::First) => {
                find_first_start()
                    .into_iter()
                    .for_each(|start| adjacent::add_chain(steps, user, start, grouper, chains));
            }
            (StepOrder::Sequential, Attempts::First) => {
                if let Some(start) = find_first_start() {
                    chains
                        .add(grouper.get_group(&start), search.find_chain(steps, user, steps.count, Some((0, &start))));
                }
            }
            (StepOrder::Sequential, Attempts::All) if grouper.is_trivial() => {
                chains.add(0, search.find_chain(steps, user, steps.count, None))
            }
            (StepOrder::Sequential, Attempts::All) => {
                user.get_series(steps.breakdown_step)
                    .pieces
                    .iter()
                    .for_each(|piece| self.add_chains_through(user, piece));
            }
        }
        self.chains.end_user();
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + self.chains.memory_bytes()
    }

    fn finish(self, output: &mut GroupSums) {
        self.chains.add_to_sums(&self.grouper, output);
    }
}
