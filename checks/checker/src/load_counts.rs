//! What a bulk load reports about its rows.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use userseq_client::wire::LoadCounts;
use userseq_model::{Event, EventBatch, OwnedId};

/// Checks the `counts` of a load of `batches`. Which events it replaced depends on the time at which its commit began,
/// so only the sum of inserted and replaced events is known. The purge of a later deletion removes the quoted conflict.
pub fn check_load_counts(batches: &[EventBatch], counts: &LoadCounts, may_be_purged: bool) -> Result<()> {
    let row_count: u64 = batches.iter().map(|batch| batch.len() as u64).sum();
    let (mut repeat_count, mut min_conflict_count, mut max_conflict_count) = (0, 0, 0);
    let mut values_by_identity: HashMap<Event, Vec<_>> = HashMap::new();
    // Each row without an id is an event of its own.
    for mut row in batches.iter().flat_map(EventBatch::iter_events).filter(|row| row.event_id != OwnedId::MISSING) {
        let values = std::mem::take(&mut row.properties);
        let earlier_values = values_by_identity.entry(row).or_default();
        if !earlier_values.is_empty() {
            // A row that equals some earlier rows and differs from others may count as either.
            repeat_count += 1;
            min_conflict_count += u64::from(!earlier_values.contains(&values));
            max_conflict_count += u64::from(earlier_values.iter().any(|earlier| *earlier != values));
        }
        earlier_values.push(values);
    }
    ensure!(
        counts.inserted_count + counts.replaced_count == row_count - repeat_count
            && counts.duplicate_count + counts.conflict_count == repeat_count
            && (min_conflict_count..=max_conflict_count).contains(&counts.conflict_count)
            && (counts.conflict.is_some() == (counts.conflict_count > 0) || may_be_purged && counts.conflict.is_none()),
        "a load of {row_count} rows, with {repeat_count} repeated identities and {min_conflict_count} to \
         {max_conflict_count} conflicts, reported {counts:?}"
    );
    Ok(())
}
