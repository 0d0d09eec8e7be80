//! The guarantee on exports and backups.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail};
use userseq_model::{Event, EventBatch, OwnedId};
use userseq_reference::Dataset;

use super::{Export, Guarantee, History, Violation};
use crate::{check_result, parse_query};

pub(super) fn check_export(history: &History, dataset: &Dataset, export: &Export) -> Option<Violation> {
    let error = check_events(dataset, export).and_then(|()| check_answers(history, dataset, export)).err()?;
    let message = format!("snapshot {} from {}: {error:#}", export.snapshot, export.source);
    Some(Violation { guarantee: Guarantee::ExactExport, message })
}

fn check_events(dataset: &Dataset, export: &Export) -> Result<()> {
    let expected = dataset.iter_events(export.snapshot).map(|event| (event, -1));
    let actual = export.batches.iter().flat_map(EventBatch::iter_events).map(|event| (event, 1));
    let sent_ids: HashSet<_> = dataset.iter_events(export.snapshot).map(|event| event.event_id).collect();
    let mut surplus_counts: HashMap<Event, i64> = HashMap::new();
    for (mut event, count) in expected.chain(actual) {
        // The history does not know the ids that the cluster gave to rows that were sent without one.
        if event.event_id.as_id().is_generated() && !(export.has_generated_ids && sent_ids.contains(&event.event_id)) {
            event.event_id = OwnedId::MISSING;
        }
        *surplus_counts.entry(event).or_default() += count;
    }
    surplus_counts.retain(|_, count| *count != 0);
    match surplus_counts.iter().map(|(event, count)| format!("{count:+} of {event:?}")).min() {
        Some(example) => bail!("{} events have the wrong number of copies, such as {example}", surplus_counts.len()),
        None => Ok(()),
    }
}

fn check_answers(history: &History, dataset: &Dataset, export: &Export) -> Result<()> {
    export.answers.iter().try_for_each(|(json, response)| {
        let query = parse_query(json, &history.schema)?;
        let expected = dataset.run_query(&query, export.snapshot, response.get_complete_until())?;
        check_result(&query, &expected, &response.result).with_context(|| format!("query {json}"))
    })
}
