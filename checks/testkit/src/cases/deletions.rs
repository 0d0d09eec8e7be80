//! Cases of the commits that remove a time range.

use std::ops::Range;

use anyhow::Result;
use serde_json::json;
use userseq_model::{DeletionFilter, EventSelection, MICROS_PER_SECOND, Timestamp};
use userseq_reference::CommitKind::{Bulk, Deletion, Live, Replacement};

use super::{MIDNIGHT_SECONDS, create_schema, expect_result, parse_events};
use crate::TestDataset;

fn create_range(seconds: Range<i64>) -> Range<Timestamp> {
    (MIDNIGHT_SECONDS + seconds.start) * MICROS_PER_SECOND..(MIDNIGHT_SECONDS + seconds.end) * MICROS_PER_SECOND
}

/// The revenues of the cases are powers of two, so their sum identifies the events.
fn expect_revenue(dataset: &mut dyn TestDataset, event_count: u64, revenue: u64) -> Result<()> {
    let expected = json!({"rows": [{"group": [], "events": event_count, "users": 1, "sum": revenue}]});
    expect_result(dataset, json!({"type": "count", "sum": "revenue"}), expected)
}

/// The range includes its start and excludes its end. A late event is kept, and a resent one is not.
pub fn a_replacement_keeps_only_what_arrived_after_it_began(dataset: &mut dyn TestDataset) -> Result<()> {
    let (schema, range) = (create_schema(), create_range(10..20));
    dataset.commit(&schema, Live, &parse_events("user", "P$1@10 P$2@12 P$4@9 P$8@20"))?;
    let base_sequence = dataset.begin_replacement(&schema, &range)?;
    dataset.commit(&schema, Live, &parse_events("user", "P$1@10 P$16@15"))?;
    dataset.commit(&schema, Bulk, &parse_events("user", "P$32@16 P$64@12"))?;
    expect_revenue(dataset, 6, 1 + 4 + 8 + 16 + 32 + 64)?;
    dataset.commit(&schema, Replacement { range, base_sequence }, &parse_events("user", "P$128@11"))?;
    expect_revenue(dataset, 5, 4 + 8 + 16 + 32 + 128)
}

/// The matcher reads the corrected values, and an erased event can be sent again.
pub fn an_erasure_takes_the_matches_in_its_range(dataset: &mut dyn TestDataset) -> Result<()> {
    let schema = create_schema();
    dataset.commit(&schema, Live, &parse_events("user", "P$64@11 P$2@10 P$4@19 P$8@20 V$16@12"))?;
    dataset.commit(&schema, Bulk, &parse_events("user", "P$1@11"))?;
    let matcher = json!({"event": "purchase", "where": [{"property": "revenue", "op": "gt", "value": 1}]});
    let selection = EventSelection::new(create_range(10..20), Some(&matcher.to_string()), &schema)?;
    dataset.commit(&schema, Deletion(DeletionFilter::Events(selection)), &[])?;
    expect_revenue(dataset, 3, 1 + 8 + 16)?;
    dataset.commit(&schema, Live, &parse_events("user", "P$64@11 P$2@10"))?;
    expect_revenue(dataset, 4, 1 + 2 + 8 + 16)
}
