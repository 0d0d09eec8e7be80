//! Finds the greatest timestamp of some runs that does not exceed a bound.

use userseq_model::{HashRange, Timestamp};

use crate::{Result, RunView, Snapshot};

impl Snapshot {
    /// Returns the greatest timestamp, of at most `bound`, among the visible events of the users in `range`.
    pub fn find_latest_timestamp(&self, range: HashRange, bound: Timestamp) -> Result<Option<Timestamp>> {
        find_latest_timestamp(self.runs(), range, bound)
    }
}

/// Like [`Snapshot::find_latest_timestamp`]. It reads only the sections whose time range can raise the result.
pub(crate) fn find_latest_timestamp(
    views: &[RunView],
    range: HashRange,
    bound: Timestamp,
) -> Result<Option<Timestamp>> {
    let mut latest = None;
    for (view, range) in views.iter().filter_map(|view| Some((view, range.intersect(view.hash_range())?))) {
        for block_index in view.run().find_block_indexes(range) {
            let reader = view.run().open_transient_reader();
            let block = reader.read_block(block_index)?;
            for section in block.sections() {
                let (first, last) = section.time_range();
                if first > bound || Some(last.min(bound)) <= latest {
                    continue;
                }
                let hidden_rows = view.hidden_rows(block.index(), section.type_code());
                if last <= bound && hidden_rows.is_none() && range.covers(block.info().hash_range()) {
                    latest = Some(last);
                    continue;
                }
                let rows = section.user_offsets()?.get_offset_range(section.find_entries(block.find_users(range)?)?);
                let timestamps = section.timestamps()?.iter_range(rows.clone()).zip(rows);
                let is_counted = |&(timestamp, row): &(Timestamp, usize)| {
                    timestamp <= bound && hidden_rows.is_none_or(|hidden_rows| hidden_rows.get(row) == 0)
                };
                latest = latest.max(timestamps.filter(is_counted).map(|(timestamp, _)| timestamp).max());
            }
        }
    }
    Ok(latest)
}
