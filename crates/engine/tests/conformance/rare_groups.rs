//! A funnel with few groups skips the starts of a heavy user that cannot add a group, and misses none that can.

use anyhow::Result;
use serde_json::json;
use userseq_model::{Event, OwnedId, PropertyType, Schema, Value, format_timestamp};
use userseq_testkit::CommitKind;
use userseq_testkit::scenario::{Operation, Scenario};

use crate::StoredDataset;

const ATTEMPT_COUNT: i64 = 1_000;
const ATTEMPT_MICROS: i64 = 1_000_000;
const STEPS: [&str; 3] = ["impression", "click", "purchase"];

/// Every attempt is complete and on one device, but for three per user, which have their own devices and depths.
fn generate_events() -> Vec<Event> {
    let mut events = Vec::new();
    for (rare_attempts, user) in [[500, 700, 999], [0, 64, 65], [999, 300, 129]].into_iter().zip(0..) {
        for attempt in 0..ATTEMPT_COUNT {
            let rare_depth = rare_attempts.iter().position(|rare| *rare == attempt).map(|index| index + 1);
            let device = rare_depth.map_or("mobile".to_owned(), |depth| format!("rare_{depth}"));
            for (event_type, offset) in STEPS[..rare_depth.unwrap_or(STEPS.len())].iter().zip(0..) {
                events.push(Event {
                    user_id: OwnedId::Integer(user),
                    timestamp: attempt * ATTEMPT_MICROS + offset,
                    event_type: (*event_type).to_owned(),
                    event_id: OwnedId::Integer(events.len() as u64),
                    properties: [("device".to_owned(), Value::String(device.clone()))].into(),
                });
            }
        }
    }
    events
}

#[test]
fn rare_groups_among_many_chains_match_the_reference() -> Result<()> {
    let steps = STEPS.map(|event_type| json!({"event": event_type}));
    let unbounded = json!({"type": "funnel", "steps": steps, "window": "10us", "breakdown": ["device"]});
    let mut bounded = unbounded.clone();
    bounded["to"] = format_timestamp(ATTEMPT_COUNT * ATTEMPT_MICROS).into();
    let operations = vec![
        Operation::Commit(CommitKind::Bulk, generate_events()),
        Operation::Query(unbounded, 0),
        Operation::Query(bounded, 0),
    ];
    Scenario { schema: Schema::with_properties([("device", PropertyType::String)])?, operations }
        .check(&mut StoredDataset::with_large_blocks(1)?)
}
