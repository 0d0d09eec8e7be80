//! Removes from a batch the users whom the query's user filters reject.

use std::ops::{Range, RangeInclusive};

use userseq_model::Timestamp;

use crate::scan::search::work_list::WorkList;
use crate::scan::{Batch, Cursors, Plan};

/// Also removes the selections of the filters, which are the last ones.
pub(crate) fn apply_user_filters(plan: &Plan, batch: &mut Batch) {
    let selections = batch.selections.split_off(plan.selections.len() - plan.user_filter_counts.len());
    for (cursors, accepted_counts) in selections.into_iter().zip(&plan.user_filter_counts) {
        apply_filter(batch, cursors, &plan.range, accepted_counts);
    }
}

fn apply_filter(batch: &mut Batch, mut cursors: Cursors, times: &Range<Timestamp>, accepted: &RangeInclusive<u64>) {
    let (min_count, max_count) = (*accepted.start(), *accepted.end());
    let mut counts = vec![0; batch.user_count];
    cursors.as_slice().iter().for_each(|cursor| counts[cursor.user as usize] += cursor.rows().len() as u64);
    // The number of rows bounds the count, and often decides without reading a column.
    let mut probes = batch.build_probes(times.start);
    probes.update_and_retain(|probe| {
        let row_count = counts[probe.user as usize];
        (row_count >= min_count) & ((min_count > 0) | (row_count > max_count))
    });
    if max_count == 0 || (min_count, max_count) == (1, u64::MAX) {
        cursors.find_first(&mut probes);
        probes.iter().for_each(|probe| counts[probe.user as usize] = u64::from(probe.time < times.end));
    } else {
        cursors.skip_before(&probes);
        for probe in &mut probes {
            (counts[probe.user as usize], probe.time) = (0, times.end);
        }
        cursors.take_before(&probes, |cursor, rows| {
            counts[cursor.user as usize] += cursor.to_piece().count_matches(rows) as u64;
        });
    }
    batch.users.update_and_retain(|user| accepted.contains(&counts[*user as usize]));
}
