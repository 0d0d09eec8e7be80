//! The searches that read packed columns directly give the reference's answers at every width of timestamps and codes.

use anyhow::{Context, Result};
use rand::Rng;
use serde_json::{Value as Json, json};
use userseq_model::{Event, OwnedId, PropertyType, Schema, Value, format_timestamp};
use userseq_testkit::CommitKind;
use userseq_testkit::random::{Random, create_random, pick};
use userseq_testkit::scenario::{Operation, Scenario};

use crate::StoredDataset;

/// Fills two vectors of searches and part of a third.
const USER_COUNT: u64 = 21;
/// With null, these are just below and above the limits of the kernels on codes, and cover the widths between.
const VALUE_COUNTS: [u32; 10] = [1, 3, 7, 15, 16, 31, 40, 100, 255, 256];
const EVENT_TYPES: [&str; 8] = ["view", "view", "view", "view", "view", "click", "click", "purchase"];

/// Draws bursts of events whose timestamps are multiples of `scale` below `scale << width`.
fn generate_events(random: &mut Random, width: u32, scale: i64, value_count: u32) -> Vec<Event> {
    let mut events = Vec::new();
    for user in 0..USER_COUNT {
        let (mut tick, jump_share) = (0, pick(random, &[0.02, 0.2, 1.0]));
        for _ in 0..pick(random, &[1, 5, 50, 60, 400]) {
            let is_jump = random.random_bool(jump_share);
            tick = (tick + random.random_range(0..if is_jump { 1i64 << width } else { 3 })) % (1 << width);
            let code = random.random_range(0..=value_count);
            events.push(Event {
                user_id: OwnedId::Integer(user),
                timestamp: tick * scale,
                event_type: pick(random, &EVENT_TYPES).to_owned(),
                event_id: OwnedId::Integer(events.len() as u64),
                properties: (code > 0)
                    .then(|| ("tag".to_owned(), Value::String(code.to_string())))
                    .into_iter()
                    .collect(),
            });
        }
    }
    events
}

fn list_queries(from: i64, window: i64) -> impl Iterator<Item = Json> {
    let window = format!("{window}us");
    let (view, click, purchase) = (json!({"event": "view"}), json!({"event": "click"}), json!({"event": "purchase"}));
    let filter = json!([{"property": "tag", "op": "regex", "value": "[16]$"}]);
    let tagged_view = json!({"event": "view", "where": filter});
    let queries = [
        json!({"type": "count", "events": tagged_view}),
        json!({"type": "funnel", "steps": [tagged_view, click, purchase], "window": window, "breakdown": ["tag"]}),
        json!({"type": "funnel", "steps": [view, purchase, click], "window": window, "breakdown": ["tag"]}),
        json!({"type": "retention", "start": purchase, "return": view, "interval": "month", "periods": 70}),
        json!({"type": "paths", "anchor": purchase, "depth": 8}),
        json!({"type": "paths", "anchor": purchase, "direction": "backward", "label": "tag"}),
        json!({"type": "attribution", "conversion": purchase, "models": ["first_touch", "last_touch"], "breakdown": ["tag"],
               "touches": [{"event": "view", "where": filter, "lookback": window}, {"event": "click", "lookback": window}]}),
    ];
    queries.into_iter().map(move |mut query| {
        query["from"] = format_timestamp(from).into();
        query
    })
}

#[test]
fn every_width_matches_the_reference() -> Result<()> {
    for (width, value_count) in (1..=57).zip(VALUE_COUNTS.into_iter().cycle()) {
        let random = &mut create_random(width.into());
        let scale = if width <= 47 { pick(random, &[1, 7, 1_000]) } else { 1 };
        let events = generate_events(random, width, scale, value_count);
        // The range starts at an event or just after it, where an inexact comparison would show.
        let from = events.iter().map(|event| event.timestamp).filter(|time| *time <= (scale << width) / 3).max();
        let queries = list_queries(from.unwrap_or(0) + random.random_range(0..=1), (scale << width) / 50);
        let mut operations = vec![Operation::Commit(CommitKind::Bulk, events)];
        operations.extend(queries.map(|query| Operation::Query(query, 0)));
        Scenario { schema: Schema::with_properties([("tag", PropertyType::String)])?, operations }
            .check(&mut StoredDataset::with_large_blocks(width.into())?)
            .with_context(|| format!("width {width}, scale {scale}, {value_count} values"))?;
    }
    Ok(())
}
