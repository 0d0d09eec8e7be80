//! One user with so many events that the engine batches conversions, widens its sums and changes its funnel algorithm.

use anyhow::Result;
use rand::Rng;
use serde_json::json;
use userseq_model::{Event, MICROS_PER_DAY, OwnedId, PropertyType, Schema, Value};
use userseq_testkit::CommitKind;
use userseq_testkit::random::create_random;
use userseq_testkit::scenario::{Operation, Scenario};

use crate::StoredDataset;

const EVENT_COUNTS: [(&str, usize); 3] = [("impression", 100_000), ("click", 50_000), ("purchase", 1_500_000)];
const LIVE_EVENT_COUNT: usize = 10_000;

#[test]
#[ignore = "it takes half a minute of CPU and gigabytes of memory"]
fn a_huge_user_matches_the_reference() -> Result<()> {
    let mut random = create_random(0);
    let create_event = |event_type: &str| Event {
        user_id: OwnedId::Integer(1),
        timestamp: random.random_range(0..30 * MICROS_PER_DAY),
        event_type: event_type.to_owned(),
        event_id: OwnedId::Integer(0),
        properties: [("campaign".to_owned(), Value::Integer(random.random_range(0..2_000)))].into(),
    };
    let event_types = EVENT_COUNTS.into_iter().flat_map(|(name, count)| std::iter::repeat_n(name, count));
    let mut events: Vec<Event> = event_types.map(create_event).collect();
    let live_events = events.split_off(events.len() - LIVE_EVENT_COUNT);
    let queries = [
        json!({"type": "attribution", "conversion": {"event": "purchase"}, "value": "campaign", "breakdown": ["campaign"],
               "touches": [{"event": "click", "lookback": "7d"}, {"event": "impression", "lookback": "1d"}],
               "models": ["first_touch", "last_touch", "linear", "time_decay", "position_based"]}),
        json!({"type": "attribution", "conversion": {"event": "purchase"}, "value": "campaign", "breakdown": ["campaign"],
               "touches": [{"event": "click"}], "models": ["time_decay", "shapley"], "reset_on_conversion": true}),
        json!({"type": "funnel", "steps": [{"event": "impression"}, {"event": "purchase"}, {"event": "click"}],
               "hold_constant": {"property": "campaign"}, "breakdown": ["campaign"], "window": "30m"}),
    ];
    let commits = [Operation::Commit(CommitKind::Bulk, events), Operation::Commit(CommitKind::Live, live_events)];
    let operations = commits.into_iter().chain(queries.map(|query| Operation::Query(query, 0))).collect();
    let schema = Schema::with_properties([("campaign", PropertyType::Integer)])?;
    Scenario { schema, operations }.check(&mut StoredDataset::with_min_block_rows(0, 20_000)?)
}
