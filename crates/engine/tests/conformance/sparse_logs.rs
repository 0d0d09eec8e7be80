//! Logs with many tiny users, unique values and absurd timestamps, on which scans prune users and periods.

use anyhow::Result;
use rand::Rng;
use serde_json::{Value as Json, json};
use userseq_model::{Event, MICROS_PER_DAY, OwnedId, PropertyType, Schema, Value, parse_timestamp};
use userseq_testkit::CommitKind;
use userseq_testkit::random::{create_random, pick};
use userseq_testkit::scenario::{Operation, Scenario};

use crate::StoredDataset;

/// More than one batch holds.
const USER_COUNT: u64 = 10_000;

fn generate_events(seed: u64, event_count: u64) -> Vec<Event> {
    let random = &mut create_random(seed);
    let [start, first, last] = ["2026-11-01", "0001-06-01", "9000-01-01"]
        .map(|date| parse_timestamp(&format!("{date}T00:00:00Z")).expect("the date is valid"));
    let generate_event = |index: u64| {
        let user_count = pick(random, &[20, USER_COUNT, USER_COUNT]);
        let user = random.random_range(0..user_count);
        let event_type = match random.random_range(0..100) {
            0 => "purchase",
            1..=3 => "click",
            _ => "impression",
        };
        let origin = if index % 5_000 < 3 { pick(random, &[first, last]) } else { start };
        let properties = [
            ("advertiser", format!("adv_{}", (user + random.random_range(0..2)) % 300)),
            ("country", format!("country_{}", user % 7)),
            ("url", format!("https://shop.example/{}?click={seed}-{index}", random.random_range(0..50))),
        ];
        let texts = properties.map(|(name, text)| (name, Value::String(text)));
        let placement = ("placement", Value::Integer(random.random_range(0..40)));
        Event {
            user_id: OwnedId::Integer(user),
            timestamp: origin + random.random_range(0..30 * MICROS_PER_DAY),
            event_type: event_type.to_owned(),
            event_id: OwnedId::Integer(index),
            properties: texts.into_iter().chain([placement]).map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    };
    (0..event_count).map(generate_event).collect()
}

fn list_queries() -> Vec<Json> {
    let build_condition =
        |property: &str, op: &str, value: Json| json!({"property": property, "op": op, "value": value});
    let (advertiser, url) =
        (build_condition("advertiser", "eq", json!("adv_7")), build_condition("url", "contains", json!("/1")));
    let conditions = [
        json!([]),
        json!([advertiser]),
        json!([advertiser, url]),
        json!([url, build_condition("country", "ne", json!("country_3"))]),
        json!([build_condition("url", "regex", json!("click=1-123[0-9]$"))]),
        json!([build_condition("advertiser", "not_in", json!(["adv_1", "adv_12", "adv_15", "adv_3", "adv_5"]))]),
    ];
    let list_for_conditions = |(conditions, from): (&Json, &str)| {
        let [impression, click, purchase] =
            ["impression", "click", "purchase"].map(|event| json!({"event": event, "where": conditions}));
        let queries = [
            json!({"type": "count", "events": impression, "interval": "day"}),
            json!({"type": "count", "events": click, "user_filters": [{"event": "impression", "where": conditions, "min_count": 2}]}),
            json!({"type": "funnel", "steps": [impression, click, purchase]}),
            json!({"type": "funnel", "steps": [impression, click], "breakdown": ["country"], "interval": "week"}),
            json!({"type": "funnel", "steps": [impression, click, purchase], "breakdown": ["placement"],
                   "hold_constant": {"property": "placement", "steps": [1, 2]}}),
            json!({"type": "retention", "start": click, "return": impression, "periods": 40, "mode": "on_or_after"}),
            json!({"type": "attribution", "conversion": purchase, "touches": [impression], "breakdown": ["advertiser"]}),
        ];
        queries.map(|mut query| {
            (query["from"], query["to"]) =
                (from.into(), if from < "2026" { "9500-01-01" } else { "2026-11-20" }.into());
            query
        })
    };
    conditions.iter().zip(["0001-02-01", "2026-11-05"].into_iter().cycle()).flat_map(list_for_conditions).collect()
}

#[test]
fn pruned_scans_match_the_reference() -> Result<()> {
    let base = generate_events(1, 40_000);
    // A load hides the rows that it replaces.
    let corrections = base.iter().step_by(500).cloned().map(|mut event| {
        event.properties.insert("advertiser".to_owned(), Value::String("adv_7".to_owned()));
        event
    });
    let mut operations = vec![Operation::Commit(CommitKind::Bulk, corrections.collect())];
    operations.insert(0, Operation::Commit(CommitKind::Bulk, base));
    operations.push(Operation::Commit(CommitKind::Live, generate_events(2, 2_000)));
    operations.extend(list_queries().into_iter().map(|query| Operation::Query(query, 0)));
    let texts = ["advertiser", "country", "url"].map(|name| (name, PropertyType::String));
    let schema = Schema::with_properties(texts.into_iter().chain([("placement", PropertyType::Integer)]))?;
    Scenario { schema, operations }.check(&mut StoredDataset::with_large_blocks(1)?)
}
