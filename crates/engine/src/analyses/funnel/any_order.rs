//! Funnels whose steps may happen in any order.
//!
//! From a given start, taking events in time order whenever they can fill one more step fills each number of steps
//! as early as possible. If the next step comes too late for the window, the start jumps forward until it does not.
//! With groups, or where the jumps are too short to pay, a backward pass tries every event as the start.

use userseq_model::Timestamp;

use super::Steps;
use super::any_order_pass::AnyOrderPass;
use super::costs::SearchBudget;
use super::counts::{Chain, FunnelCounts};
use super::items::{Item, merge_duplicates};
use super::matching::Matching;
use super::slab::SlabReader;
use super::steps::iter_steps;
use crate::scan::User;

#[derive(Clone, Default)]
pub(super) struct AnyOrderSearch {
    /// The events from the current start on that may fill a step, in time order.
    items: Vec<Item>,
    /// Gives events distinct steps.
    matching: Matching,
}

impl AnyOrderSearch {
    /// Records the first of the deepest chains of `user` in each group.
    pub fn add_chains(
        &mut self,
        steps: &Steps,
        user: User,
        (pass, slabs): (Option<&mut AnyOrderPass>, &mut SlabReader),
        counts: &mut FunnelCounts,
    ) {
        let chain = counts.grouper.is_trivial().then(|| self.find_chain(steps, user)).flatten();
        match (chain, pass.filter(|_| steps.fits_lists(user))) {
            (Some(chain), _) => counts.add_chain(0, chain),
            (None, Some(pass)) => pass.add_chains(steps, user, counts),
            (None, None) => self.read_all_chains(steps, user, slabs, counts),
        }
    }

    /// Returns `None` if the searches exceed their budget.
    fn find_chain(&mut self, steps: &Steps, user: User) -> Option<Chain> {
        let (mut budget, mut best) = (SearchBudget::new(steps), Chain::default());
        let mut min_time = steps.start_times.start;
        loop {
            self.find_first_items(steps, user, min_time, &mut budget)?;
            self.fill_steps(steps);
            let Some(chain) = self.build_chain(steps) else { return Some(best) };
            best = if chain.is_better(&best) { chain } else { best };
            let Some(late_item) = self.items.get(best.depth) else { return Some(best) };
            min_time = late_item.time - steps.window;
        }
    }

    /// Sets `items` to the first few matches of each step from `min_time` on.
    fn find_first_items(
        &mut self,
        steps: &Steps,
        user: User,
        min_time: Timestamp,
        budget: &mut SearchBudget,
    ) -> Option<()> {
        self.items.clear();
        let overlapping_step_count = steps.overlaps_other.iter().filter(|overlaps| **overlaps).count();
        for (selection, &roles) in steps.roles.iter().enumerate() {
            let series = user.get_series(selection);
            // Other steps can take all but one of this many events.
            let is_overlapping = steps.overlaps_other[roles.steps.trailing_zeros() as usize];
            let count = if is_overlapping { overlapping_step_count } else { 1 };
            let mut event = series.find_first(min_time..Timestamp::MAX);
            for index in 1..=count {
                let Some(found) = event else { break };
                budget.charge_search(steps, user)?;
                self.items.push(Item { time: found.time, event: found.id(), roles, ..Item::default() });
                event = if index < count { series.find_following(&found) } else { None };
            }
        }
        self.items.sort_unstable_by_key(|item| (item.time, item.event));
        merge_duplicates(&mut self.items);
        Some(())
    }

    /// Keeps the `items` that each fill one more step.
    fn fill_steps(&mut self, steps: &Steps) {
        self.matching.reset(steps.count);
        self.items.retain(|item| self.matching.add_vertex(iter_steps(item.roles.steps)));
    }

    /// Puts `item` before the `items`, which each fill one more step, and restores that property.
    #[inline]
    fn prepend_item(&mut self, steps: &Steps, mut item: Item) {
        let matched_steps = item.roles.steps;
        let competes = |other: &Item| other.roles.steps & matched_steps != 0;
        if self.items.iter().any(|other| competes(other) && other.roles.steps != matched_steps) {
            self.items.retain(|other| other.time <= item.time + steps.window);
            self.items.insert(0, item);
            return self.fill_steps(steps);
        }
        // Its competitors all match the same steps, so it displaces the last of them if those steps are full.
        let mut free_step_count = matched_steps.count_ones();
        for next_item in &mut self.items {
            std::mem::swap(next_item, &mut item);
            free_step_count -= u32::from(competes(&item));
            if free_step_count == 0 {
                return;
            }
        }
        self.items.push(item);
    }

    /// Returns the chain from the first of `items`, if that is in the range.
    #[inline]
    fn build_chain(&self, steps: &Steps) -> Option<Chain> {
        let start = self.items.first().map(|item| item.time).filter(|start| *start < steps.start_times.end)?;
        let depth = self.items.iter().filter(|item| item.time <= start + steps.window).count();
        Some(Chain { depth, start, finish: self.items[depth - 1].time })
    }

    /// An event that fills no step from one start fills none from an earlier one, so `items` stays short.
    fn read_all_chains(&mut self, steps: &Steps, user: User, slabs: &mut SlabReader, counts: &mut FunnelCounts) {
        let mut times = steps.start_times.start..steps.start_times.end + steps.window;
        self.items.clear();
        slabs.begin_user(user, |_, roles| Some(roles));
        while let Some(slab_times) = slabs.split_last_slab(user, &mut times)
            && !counts.is_user_final(steps, user, steps.count)
        {
            slabs.read_slab(user, &slab_times, &mut counts.grouper);
            for tied_items in slabs.items.chunk_by(|left, right| left.time == right.time).rev() {
                tied_items.iter().for_each(|item| self.prepend_item(steps, *item));
                // Any of them can replace one that the chain has at this time.
                if let Some(chain) = self.build_chain(steps) {
                    tied_items.iter().for_each(|item| counts.add_chain(item.group as usize, chain));
                }
            }
        }
    }
}
