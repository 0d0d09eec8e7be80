//! Weighs searching for single events against reading all of them. The unit of cost is one row of a slab.

use super::Steps;
use crate::scan::{Series, User};

/// The cost of preparing the slabs of a user, in all and per step.
const USER_COST: usize = 32;
const STEP_COST: usize = 8;
/// A row costs one more for every so many steps that it matches.
const STEPS_PER_COST: usize = 4;
const SEARCH_COST: usize = 2;
/// A search passes over this many pieces at the cost of one row. Most are outside the time that it seeks.
const PIECES_PER_COST: usize = 2;

#[inline]
pub(super) fn estimate_search_cost(series: Series) -> usize {
    SEARCH_COST + series.pieces.len().div_ceil(PIECES_PER_COST)
}

/// Stops the searches in a user's events when they have cost as much as reading the events would.
pub(super) struct SearchBudget(usize);

impl SearchBudget {
    #[inline]
    pub fn new(steps: &Steps, user: User) -> Self {
        let costs = steps.roles.iter().enumerate().map(|(selection, roles)| {
            user.get_series(selection).count_rows() * (1 + roles.steps.count_ones() as usize / STEPS_PER_COST)
        });
        Self(USER_COST + STEP_COST * steps.count + costs.sum::<usize>())
    }

    /// Returns `series` if the budget covers one more search in it.
    #[inline]
    pub fn charge_search<'a>(&mut self, series: Series<'a>) -> Option<Series<'a>> {
        self.0 = self.0.checked_sub(estimate_search_cost(series))?;
        Some(series)
    }
}
