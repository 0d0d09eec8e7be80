//! Counts by properties with many values, in which users repeat their own few, over bases, deltas and masks.
//!
//! Every query runs twice, since the first reads the rows and later ones the distinct values of each user.

use anyhow::Result;
use rand::Rng;
use serde_json::json;
use userseq_model::{Event, MICROS_PER_DAY, OwnedId, PropertyType, Schema, Value};
use userseq_testkit::CommitKind;
use userseq_testkit::random::{Random, create_random};
use userseq_testkit::scenario::{Operation, Scenario};

use crate::StoredDataset;

const USER_COUNT: u64 = 600;

/// User 0 is a bot, and most others are tiny. A larger `campaign_count` gives campaigns that earlier events lack.
fn generate_events(random: &mut Random, ids: std::ops::Range<u64>, campaign_count: u64) -> Vec<Event> {
    let create_event = |id: u64| {
        // An event that is generated again replaces its earlier copy.
        let mut identity = create_random(id);
        let user = (USER_COUNT as f64).powf(identity.random()) as u64 - 1;
        let days = if user > 100 { user % 9..user % 9 + 1 } else { 0..9 };
        let campaign = (7 * user + 13 * random.random_range(0..=40 / (user + 1) + 1)) % campaign_count;
        let properties = [
            ("campaign", if campaign == 3 { Value::Null } else { Value::String(format!("c{campaign}")) }),
            ("advertiser", Value::String(format!("a{}", campaign % 97))),
            ("placement", if campaign == 5 { Value::Null } else { Value::Integer(campaign as i64 * 1_000_003) }),
            ("device", Value::String(format!("d{}", user % 2))),
            ("cost", Value::Integer(random.random_range(-1 << 40..1 << 40))),
        ];
        let properties = properties.into_iter().filter(|(_, value)| *value != Value::Null);
        Event {
            user_id: OwnedId::Integer(user),
            timestamp: identity.random_range(days.start as i64 * MICROS_PER_DAY..days.end as i64 * MICROS_PER_DAY),
            event_type: (if identity.random_bool(0.95) { "impression" } else { "click" }).to_owned(),
            event_id: OwnedId::Integer(id),
            properties: properties.map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    };
    ids.map(create_event).collect()
}

fn list_queries(random: &mut Random) -> Vec<Operation> {
    let impression = json!({"event": "impression"});
    let filter =
        |property, value| json!({"event": "impression", "where": [{"property": property, "op": "eq", "value": value}]});
    let analyses = [
        json!({"type": "count", "events": impression}),
        json!({"type": "count", "events": {}, "from": "1970-01-03", "to": "1970-01-08"}),
        json!({"type": "count", "events": filter("device", "d0")}),
        json!({"type": "count", "events": filter("advertiser", "a7"), "sum": "cost"}),
        json!({"type": "count", "events": impression, "sum": "cost"}),
        json!({"type": "count", "events": impression, "interval": "day"}),
        json!({"type": "frequency", "events": impression, "max_frequency": 5}),
        json!({"type": "funnel", "steps": [impression, {"event": "click"}], "window": "1d",
               "hold_constant": {"property": "campaign"}}),
        json!({"type": "attribution", "conversion": {"event": "click"}, "touches": [{"event": "impression", "lookback": "2h"}],
               "models": ["last_touch", "time_decay"]}),
    ];
    let breakdowns = [&["campaign"][..], &["placement"], &["device", "campaign"], &["campaign", "event_type"], &[]];
    let mut queries = Vec::new();
    for (mut query, breakdown) in analyses.iter().flat_map(|query| breakdowns.map(|fields| (query.clone(), fields))) {
        query["breakdown"] = json!(breakdown);
        for limit in [random.random_range(1..=5), 10_000] {
            query["limit"] = json!(limit);
            queries.push(Operation::Query(query.clone(), 0));
        }
    }
    queries
}

#[test]
fn counts_by_many_values_match_the_reference() -> Result<()> {
    let (text, integer) = (PropertyType::String, PropertyType::Integer);
    let properties =
        [("campaign", text), ("advertiser", text), ("placement", integer), ("device", text), ("cost", integer)];
    let mut random = create_random(1);
    let commits =
        [(CommitKind::Bulk, 0..9000, 900), (CommitKind::Live, 9000..9400, 1200), (CommitKind::Bulk, 8700..9100, 1000)];
    let mut operations = Vec::new();
    for (kind, ids, campaign_count) in commits {
        operations.push(Operation::Commit(kind, generate_events(&mut random, ids, campaign_count)));
        operations.extend(list_queries(&mut random));
    }
    Scenario { schema: Schema::with_properties(properties)?, operations }
        .check(&mut StoredDataset::with_large_blocks(1)?)
}
