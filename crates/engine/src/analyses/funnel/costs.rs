//! Weighs searching for single events against reading all of them. The unit of cost is one row of a slab.

use userseq_model::Timestamp;

use super::Steps;
use crate::scan::{Series, User};

/// The searches that cost as much as preparing the slabs of a user, in all and per step.
const MIN_SEARCHES: usize = 8;
const MIN_SEARCHES_PER_STEP: usize = 3;
/// A row costs one more for every so many steps that it matches.
const STEPS_PER_COST: usize = 16;
/// A flat pass takes this many rows for the cost of one in a slab.
const LISTED_ROWS_PER_COST: usize = 12;
/// The cost of searching one piece whose times include the time sought.
const PIECE_SEARCH_COST: f32 = 3.0;
/// The cost of passing over any other piece.
const PIECE_SKIP_COST: f32 = 0.125;

#[inline]
pub(super) fn estimate_search_cost(series: Series) -> usize {
    if series.pieces.len() <= 1 {
        return PIECE_SEARCH_COST as usize;
    }
    let (mut first_time, mut last_time, mut total_length) = (Timestamp::MAX, Timestamp::MIN, 0.0);
    for piece in series.pieces {
        (first_time, last_time) = (first_time.min(piece.first_time), last_time.max(piece.last_time));
        total_length += (piece.last_time - piece.first_time) as f32;
    }
    let pieces_per_time = (total_length / (last_time - first_time + 1) as f32).max(1.0);
    (PIECE_SEARCH_COST * pieces_per_time + PIECE_SKIP_COST * series.pieces.len() as f32) as usize
}

/// Returns the cost of reading `row_count` rows of `user`.
#[inline]
pub(super) fn estimate_read_cost(steps: &Steps, user: User, row_count: usize) -> usize {
    if steps.fits_lists(user) { row_count / LISTED_ROWS_PER_COST } else { row_count }
}

/// Stops the searches in a user's events when they have cost as much as reading the events would.
pub(super) struct SearchBudget {
    search_count: usize,
    /// Whether `search_count` includes the share that depends on the user's events. Most users never need it.
    is_extended: bool,
}

impl SearchBudget {
    #[inline]
    pub fn new(steps: &Steps) -> Self {
        Self { search_count: MIN_SEARCHES + MIN_SEARCHES_PER_STEP * steps.count, is_extended: false }
    }

    /// Returns `None` unless the budget covers one more search.
    #[inline]
    pub fn charge_search(&mut self, steps: &Steps, user: User) -> Option<()> {
        if self.search_count == 0 && !std::mem::replace(&mut self.is_extended, true) {
            self.search_count = count_equivalent_searches(steps, user);
        }
        self.search_count = self.search_count.checked_sub(1)?;
        Some(())
    }
}

/// Returns the number of searches that cost as much as reading all events of `user`.
fn count_equivalent_searches(steps: &Steps, user: User) -> usize {
    let (mut read_cost, mut search_cost) = (0, 1);
    for (selection, roles) in steps.roles.iter().enumerate() {
        let series = user.get_series(selection);
        read_cost += series.count_rows() * (1 + roles.steps.count_ones() as usize / STEPS_PER_COST);
        search_cost = search_cost.max(estimate_search_cost(series));
    }
    estimate_read_cost(steps, user, read_cost) / search_cost
}
