//! Finds the live rows that repeat a stored event, and those of them that would have changed it.

use userseq_model::{IdentityPrecision, IdentityRules, LiveDuplicates};

use super::{Matches, RepeatRules, Side, find_repeats, visit_copies};
use crate::identity::RowReader;
use crate::mask::Mask;
use crate::{Result, RunView};

/// Returns the [copies](super::find_copies) and the [repeats](find_repeats) in runs of live rows. It adds them to `counts`, and
/// compares the values of the copies until that has `max_compared_count` compared rows. The flag is whether any row is a repeat.
pub(crate) fn find_live_duplicates(
    targets: &[RunView],
    stored_views: &[RunView],
    rules @ IdentityRules { key, .. }: &IdentityRules,
    max_compared_count: u64,
    counts: &mut LiveDuplicates,
) -> Result<(Vec<Mask>, bool)> {
    let mut masks = vec![Mask::default(); targets.len()];
    let count_matches = |[index, _]: [usize; 2], live: Side, stored: Side, matches: &mut Matches| {
        masks[index].hide_rows(live.block.index(), live.section, matches.iter().map(|&(row, _)| row));
        let mut sample = matches.iter().take(max_compared_count.saturating_sub(counts.compared_count) as usize);
        sample.try_for_each(|&(row, stored_row)| compare_values((live, row), (stored, stored_row), counts))
    };
    let tie_count = visit_copies(targets, stored_views, key, |_, _| true, count_matches)?;
    let tied_views = if tie_count > masks.iter().map(Mask::hidden_count).sum() { stored_views } else { &[] };
    let new_views = Vec::from_iter(targets.iter().zip(&masks).map(|(view, mask)| view.hide_rows(mask.clone())));
    let repeats = find_repeats(&new_views, tied_views, key, Some(RepeatRules::new(rules)))?;
    masks.iter_mut().zip(&repeats).for_each(|(mask, repeats)| mask.extend(repeats));
    counts.row_count += masks.iter().map(|mask| mask.hidden_count() as u64).sum::<u64>();
    Ok((masks, repeats.iter().any(|mask| mask.hidden_count() > 0)))
}

/// A null in the live row is no correction, because a load may have added values to the event.
fn compare_values(live: (Side, usize), stored: (Side, usize), counts: &mut LiveDuplicates) -> Result<()> {
    let stored_pairs = RowReader::from_section(stored.0.section).iter_pairs(stored.1, IdentityPrecision::Exact);
    let (stored_pairs, mut is_correction) = (stored_pairs.collect::<Result<Vec<_>>>()?, false);
    for pair in RowReader::from_section(live.0.section).iter_pairs(live.1, IdentityPrecision::Exact) {
        let pair = pair?;
        if stored_pairs.binary_search(&pair).is_err() {
            counts.corrected_properties.insert(pair.0.to_owned());
            is_correction = true;
        }
    }
    counts.compared_count += 1;
    counts.correction_count += u64::from(is_correction);
    Ok(())
}
