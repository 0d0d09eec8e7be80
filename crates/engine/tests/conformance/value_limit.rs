//! Attribution is exact up to its limit on the total value, and refused from there on.

use anyhow::Result;
use serde_json::json;
use userseq_model::{Event, OwnedId, PropertyType, Schema, Value};
use userseq_testkit::CommitKind;
use userseq_testkit::scenario::{Operation, Scenario};

use crate::StoredDataset;

/// This many conversions worth 2^63 reach the limit.
const LIMIT_CONVERSION_COUNT: u64 = 1 << 15;

/// Checks `conversion_count` conversions worth `value` each. The scenario requires the refusal where it is due.
fn check_conversions(conversion_count: u64, value: i64, user_count: u64) -> Result<()> {
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(index % user_count),
        timestamp: index as i64,
        event_type: "purchase".to_owned(),
        event_id: OwnedId::Integer(index),
        properties: [("value".to_owned(), Value::Integer(value))].into(),
    };
    let query = json!({"type": "attribution", "conversion": {}, "touches": [{}], "value": "value",
                       "models": ["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley"]});
    let commit = Operation::Commit(CommitKind::Bulk, (0..conversion_count).map(create_event).collect());
    let schema = Schema::with_properties([("value", PropertyType::Integer)])?;
    Scenario { schema, operations: vec![commit, Operation::Query(query, 0)] }
        .check(&mut StoredDataset::with_large_blocks(user_count)?)
}

#[test]
fn a_total_just_below_the_limit_is_exact() -> Result<()> {
    check_conversions(LIMIT_CONVERSION_COUNT, i64::MAX, 1)?;
    check_conversions(LIMIT_CONVERSION_COUNT - 1, i64::MIN, 500)
}

#[test]
fn a_total_at_the_limit_is_refused() -> Result<()> {
    check_conversions(LIMIT_CONVERSION_COUNT + 1, i64::MAX, 500)?;
    check_conversions(LIMIT_CONVERSION_COUNT, i64::MIN, 1)
}

#[test]
fn a_total_that_overflows_the_counters_is_refused() -> Result<()> {
    check_conversions(4 * LIMIT_CONVERSION_COUNT, i64::MIN, 1)
}
