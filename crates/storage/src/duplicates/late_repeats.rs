//! Finds the live rows that repeat a row of a load, and were committed after its overlaps were counted.
//!
//! Invariant: the result depends on the visible rows, and not on their runs or origins.

use userseq_model::{HashRange, IdentityRules, Timestamp};

use super::overlaps::{CommonId, find_ambiguous_ties};
use super::{RepeatRules, find_copies, find_repeats};
use crate::build::BuildPlan;
use crate::mask::Mask;
use crate::{Result, RunView, StoreOptions};

/// The runs that [`find_late_repeats`] compares.
pub(crate) struct LateRows<'a> {
    /// The stored rows that the load neither replaces nor deletes.
    pub remaining_views: &'a [RunView],
    pub load_views: &'a [RunView],
    /// The stored runs in which the load replaces a row.
    pub replaced_views: &'a [RunView],
}

/// Returns views of the remaining rows that a live commit would have dropped if it had followed the load. A row of the load that
/// has a stored copy is matched only by its `event_id`, since the values of the remaining rows were already compared with that copy.
pub(crate) fn find_late_repeats(
    LateRows { remaining_views, load_views, replaced_views }: LateRows,
    rules: &IdentityRules,
    (hash_range, options): (HashRange, &StoreOptions),
) -> Result<Vec<RunView>> {
    let select_ties = |views: &[RunView], other_views: &[RunView]| {
        select_rows(
            views,
            views.iter().map(|view| find_ambiguous_ties(view, other_views, &rules.key, CommonId::Identity)),
        )
    };
    let tied_views = select_ties(remaining_views, load_views)?;
    if tied_views.is_empty() {
        return Ok(Vec::new());
    }
    let copies = find_copies(load_views, replaced_views, &rules.key)?;
    let added_views = Vec::from_iter(load_views.iter().zip(copies).map(|(view, copies)| view.hide_rows(copies)));
    // One origin makes the rows choose in the order of their values.
    let plan = BuildPlan::for_runs(tied_views.iter().map(|view| (view, &[][..])));
    let late_views = Vec::from_iter(plan.build_runs(hash_range, options, None)?.into_iter().map(|(view, _)| view));
    let repeat_rules =
        RepeatRules { append: false, loaded_until: Some(Timestamp::MAX), is_format_5: false, compares_new_rows: false };
    let mut repeats = find_repeats(&late_views, load_views, &rules.key, None)?;
    if !rules.append {
        let value_repeats = find_repeats(&late_views, &added_views, &rules.key, Some(repeat_rules))?;
        repeats.iter_mut().zip(&value_repeats).for_each(|(mask, other)| mask.extend(other));
    }
    select_rows(&late_views, repeats.into_iter().map(Ok))
}

/// Returns those of `views` whose mask in `masks` has a row, with only those rows.
fn select_rows(views: &[RunView], masks: impl Iterator<Item = Result<Mask>>) -> Result<Vec<RunView>> {
    let mut selected_views = Vec::new();
    for (view, mask) in views.iter().zip(masks) {
        let (mask, mut other_rows) = (mask?, Mask::default());
        if mask.hidden_count() > 0 {
            other_rows.hide_origins(&view.run, 0)?;
            other_rows.subtract(&mask);
            selected_views.push(view.hide_rows(other_rows));
        }
    }
    Ok(selected_views)
}
