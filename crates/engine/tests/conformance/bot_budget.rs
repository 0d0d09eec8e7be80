//! What grows with the events of one user, or with the values of one run, is bounded or charged as it grows.

use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use serde_json::json;
use userseq_engine::{Engine, Outcome, ScanControl, ScanError, ScanRequest};
use userseq_model::{
    ErrorCode, Event, EventBatch, HashRange, OwnedId, PropertyType, QueryResult, Schema, Sequence, Value,
};
use userseq_storage::{MemoryDisk, Slice, Snapshot, Store, StoreOptions};
use userseq_testkit::CommitKind;
use userseq_testkit::random::create_random;
use userseq_testkit::scenario::{Operation, Scenario};

use crate::StoredDataset;

const EVENT_COUNT: u64 = 200_000;
const BUDGET_BYTES: usize = 1 << 20;

fn create_schema() -> Schema {
    Schema::with_properties([("page", PropertyType::Integer), ("url", PropertyType::String)])
        .expect("the names are valid")
}

/// Returns an event of the user 1.
fn create_event(index: u64, timestamp: i64, event_type: &str, page: i64) -> Event {
    Event {
        user_id: OwnedId::Integer(1),
        timestamp,
        event_type: event_type.to_owned(),
        event_id: OwnedId::Integer(index),
        properties: [("page".to_owned(), Value::Integer(page))].into(),
    }
}

/// Returns the result, or else the code of the refusal and the bytes that were charged until then.
fn run_query(events: &[Event], query: serde_json::Value) -> Result<Result<QueryResult, (ErrorCode, usize)>> {
    let (schema, control) = (create_schema(), ScanControl::new(BUDGET_BYTES));
    let snapshot = Snapshot::from_batches(&schema, &[EventBatch::from_events(&schema, events)])?;
    let request = ScanRequest::new(0, &query.to_string(), &schema)?;
    match Engine::new(0).scan(&request, &[(snapshot, HashRange::FULL)], &control) {
        Err(ScanError::Query(error)) => Ok(Err((error.code, control.memory_bytes()))),
        partial => match request.finish(partial?, 0)? {
            Outcome::Done { result, .. } => Ok(Ok(result)),
            Outcome::NextRound(_) => panic!("{query} needs another round"),
        },
    }
}

fn assert_early_refusal(events: &[Event], query: serde_json::Value) -> Result<()> {
    let (code, byte_count) = run_query(events, query.clone())?.expect_err("the query exceeds the budget");
    assert_eq!(code, ErrorCode::TooLarge, "{query}");
    assert!(byte_count <= 2 * BUDGET_BYTES, "{query} took {byte_count} bytes");
    Ok(())
}

#[test]
fn the_transitions_of_one_journey_are_charged_as_they_grow() -> Result<()> {
    let mut random = create_random(0);
    let create_touch = |index| create_event(index, index as i64, "view", random.random_range(0..2_000));
    let query = json!({"type": "attribution", "conversion": {"event": "purchase"}, "touches": [{"event": "view"}],
                       "breakdown": ["page"], "models": ["markov"]});
    assert_early_refusal(&Vec::from_iter((0..EVENT_COUNT).map(create_touch)), query)
}

#[test]
fn the_mapping_of_a_computed_property_is_charged() -> Result<()> {
    let create_click = |index| Event {
        properties: [("url".to_owned(), Value::String(format!("https://shop.example/products/{index}")))].into(),
        ..create_event(index, index as i64, "click", 0)
    };
    let events = Vec::from_iter((0..EVENT_COUNT / 4).map(create_click));
    let build_query = |pattern: &str| {
        json!({"type": "count", "computed": [{"name": "part", "property": "url", "extract": pattern}],
               "events": {"where": [{"property": "part", "op": "contains", "value": "7"}]}})
    };
    assert_early_refusal(&events, build_query("https://(.*)"))?;
    let Ok(QueryResult::Count { rows, .. }) = run_query(&events, build_query("(.)$"))? else {
        panic!("ten distinct outputs fit the budget");
    };
    assert_eq!(rows[0].events, EVENT_COUNT / 40);
    Ok(())
}

#[test]
fn a_sequential_scan_is_charged_for_the_mappings_of_one_unit() -> Result<()> {
    let create_click = |index: u64| Event {
        user_id: OwnedId::Integer(index),
        properties: [("url".to_owned(), Value::String(format!("https://shop.example/{:0>200}", index % 500)))].into(),
        ..create_event(index, 0, "click", 0)
    };
    let (schema, disk) = (create_schema(), Arc::new(MemoryDisk::new()));
    let events = Vec::from_iter((0..20_000).map(create_click));
    let slices = [Slice::from_batches(&[EventBatch::from_events(&schema, &events)])?];
    let mut inputs = Vec::new();
    for range in HashRange::FULL.split(32) {
        let open_store = || Store::open(disk.clone(), &range.to_string(), range, StoreOptions::default());
        let store = open_store()?;
        store.apply_load(Sequence(1), store.prepare_load(&schema, &slices)?)?;
        store.flush()?;
        drop(store);
        inputs.push((open_store()?.snapshot(Sequence(1))?, range));
    }
    for (breakdown, row_count) in [(json!([]), 1), (json!(["part"]), 5)] {
        let query = json!({"type": "count", "computed": [{"name": "part", "property": "url", "extract": "//(.*)"}],
                           "events": {"where": [{"property": "part", "op": "regex", "value": "77$"}]},
                           "breakdown": breakdown});
        let request = ScanRequest::new(0, &query.to_string(), &schema)?;
        let control = ScanControl::new(BUDGET_BYTES).with_sequential_tasks();
        let outcome = request.finish(Engine::new(0).scan(&request, &inputs, &control)?, 0)?;
        let Outcome::Done { result: QueryResult::Count { rows, .. }, .. } = outcome else { panic!("{query}") };
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.events)), vec![200 / row_count; row_count as usize]);

        for control in [ScanControl::new(BUDGET_BYTES), ScanControl::new(BUDGET_BYTES / 32).with_sequential_tasks()] {
            let outcome = Engine::new(0).scan(&request, &inputs, &control);
            assert!(matches!(outcome, Err(ScanError::Query(error)) if error.code == ErrorCode::TooLarge));
        }
    }
    Ok(())
}

#[test]
fn buckets_need_no_memory_per_distinct_number() -> Result<()> {
    let events = Vec::from_iter((0..EVENT_COUNT).map(|index| create_event(index, 0, "view", index as i64)));
    let query = json!({"type": "count", "computed": [{"name": "size", "property": "page", "buckets": [5, 500]}],
                       "breakdown": ["size"]});
    let Ok(QueryResult::Count { rows, .. }) = run_query(&events, query)? else { panic!("the count was refused") };
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.events)), [EVENT_COUNT - 500, 495, 5]);
    Ok(())
}

#[test]
fn attribution_over_many_pieces_matches_the_reference() -> Result<()> {
    let mut random = create_random(0);
    let create_random_event = |index| {
        let event_type =
            if random.random_bool(0.6) { "click".to_owned() } else { format!("type_{}", random.random_range(0..20)) };
        create_event(index, random.random_range(0..3_000) * 1_000_000, &event_type, random.random_range(0..5))
    };
    let mut events = Vec::from_iter((0..2_500).map(create_random_event));
    let live_events = events.split_off(2_300);
    let touch_lists = [
        json!([{"lookback": "2m"}]),
        json!([{"event": "click", "lookback": "1s"}, {"where": [{"property": "page", "op": "eq", "value": 0}], "lookback": "1m"}]),
        json!([{"event": "type_0", "lookback": "20s", "priority": 2}, {"lookback": "2s", "priority": 1}, {"lookback": "9s"}]),
    ];
    let mut operations =
        vec![Operation::Commit(CommitKind::Bulk, events), Operation::Commit(CommitKind::Live, live_events)];
    for touches in touch_lists {
        let option_sets = [json!({}), json!({"reset_on_conversion": true}), json!({"match_property": "page"})];
        operations.extend(option_sets.map(|mut query| {
            (query["type"], query["conversion"]) = (json!("attribution"), json!({"event": "click"}));
            (query["touches"], query["breakdown"]) = (touches.clone(), json!(["event_type"]));
            query["models"] = json!(["first_touch", "last_touch", "linear", "position_based", "time_decay", "shapley"]);
            Operation::Query(query, 0)
        }));
    }
    Scenario { schema: create_schema(), operations }.check(&mut StoredDataset::with_min_block_rows(0, 200)?)
}

/// Returns clicks, views and purchases over four days. No touch lies in the third, and some values are very large.
fn create_hourly_events() -> Vec<Event> {
    let mut random = create_random(0);
    let create_random_event = |index: u64| {
        let event_type = match index % 199 {
            0 => "purchase",
            1..10 => "view",
            _ => "click",
        };
        let hour = match random.random_range(0..96) {
            hour @ 48..72 if event_type != "purchase" => hour - 48,
            hour => hour,
        };
        let page = match index % (199 * 40) {
            0 => 1 << 40,
            // These groups enter and leave the windows.
            1..200 => 100 + hour / 4,
            _ => random.random_range(1..500u32).ilog2().into(),
        };
        let mut event = create_event(index, (hour * 60 + random.random_range(0..60)) * 60_000_000, event_type, page);
        event.properties.insert("url".to_owned(), Value::String(format!("/{}", (index % 50).min(1))));
        event
    };
    Vec::from_iter((0..40_000).map(create_random_event))
}

#[test]
fn attribution_whose_lookback_spans_many_periods_matches_the_reference() -> Result<()> {
    let mut events = create_hourly_events();
    let live_events = events.split_off(39_000);
    let mut operations =
        vec![Operation::Commit(CommitKind::Bulk, events), Operation::Commit(CommitKind::Live, live_events)];
    let touch_lists = [
        json!([{"event": "click"}]),
        json!([{"lookback": "30h"}]),
        json!([{"event": "click", "lookback": "2d"}, {"event": "view", "lookback": "90m"}]),
        json!([{"event": "view", "lookback": "5m", "priority": 1}, {"event": "click", "lookback": "40h"}]),
    ];
    for (index, touches) in touch_lists.iter().enumerate() {
        let option_sets = [
            json!({}),
            json!({"half_life": "5m"}),
            json!({"half_life": "40m", "match_property": "url"}),
            json!({"half_life": "1s", "conversion_breakdown": ["url"]}),
            json!({"half_life": "20m", "conversion_breakdown": ["url"]}),
        ];
        operations.extend(option_sets.into_iter().skip(index % 2).step_by(2).map(|mut query| {
            (query["type"], query["conversion"]) = (json!("attribution"), json!({"event": "purchase"}));
            (query["touches"], query["breakdown"]) = (touches.clone(), json!(["page"]));
            (query["interval"], query["value"]) = (json!("hour"), json!("page"));
            query["models"] = json!(["linear", "position_based", "time_decay", "shapley"]);
            Operation::Query(query, 0)
        }));
    }
    Scenario { schema: create_schema(), operations }.check(&mut StoredDataset::with_large_blocks(0)?)
}

#[test]
fn a_funnel_over_one_timestamp_needs_no_memory_per_event() -> Result<()> {
    let events = Vec::from_iter((0..3 * EVENT_COUNT).map(|index| create_event(index, 0, "view", index as i64 % 3)));
    for order in ["sequential", "any", "adjacent"] {
        let query = json!({"type": "funnel", "steps": [{}, {}, {}], "order": order, "breakdown": ["page"]});
        let Ok(QueryResult::Funnel { rows, .. }) = run_query(&events, query)? else { panic!("{order} was refused") };
        assert_eq!(Vec::from_iter(rows.iter().map(|row| &row.users[..])), [[1; 3]; 3]);
    }
    Ok(())
}

#[test]
fn shapley_over_one_timestamp_needs_no_memory_per_touch() -> Result<()> {
    let mut events = Vec::from_iter((0..EVENT_COUNT).map(|index| create_event(index, 0, "view", index as i64 % 4)));
    events.push(create_event(0, 1, "purchase", 0));
    let query = json!({"type": "attribution", "conversion": {"event": "purchase"}, "touches": [{"event": "view"}],
                       "breakdown": ["page"], "models": ["shapley"]});
    let Ok(QueryResult::Attribution { rows, .. }) = run_query(&events, query)? else { panic!("shapley was refused") };
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.conversions.to_string())), ["0.25"; 4]);
    Ok(())
}

#[test]
fn markov_over_one_timestamp_needs_no_memory_per_touch() -> Result<()> {
    let mut events = Vec::from_iter((0..EVENT_COUNT).map(|index| create_event(index, 0, "view", index as i64 % 4)));
    events.push(create_event(0, 1, "purchase", 0));
    let query = json!({"type": "attribution", "conversion": {"event": "purchase"}, "touches": [{"event": "view"}],
                       "breakdown": ["page"], "models": ["markov"]});
    let Ok(QueryResult::Attribution { rows, .. }) = run_query(&events, query)? else { panic!("markov was refused") };
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.conversions.to_string())), ["0.25"; 4]);
    Ok(())
}

#[test]
fn conversions_in_a_large_tie_of_several_runs_match_the_reference() -> Result<()> {
    let mut random = create_random(0);
    let create_tied_event = |index: u64| {
        let time = [0, 2_000_000, 1_000_000][(index % 100).min(2) as usize];
        create_event(
            index,
            time,
            if index % 50 == 7 { "view" } else { "click" },
            random.random_range(1..200u32).ilog2().into(),
        )
    };
    let (live_events, events) = (0..2_900).map(create_tied_event).partition(
        |event| matches!(event.event_id, OwnedId::Integer(id) if id % 9 == 0 && !(1_000..2_000).contains(&id)),
    );
    let mut operations =
        vec![Operation::Commit(CommitKind::Bulk, events), Operation::Commit(CommitKind::Live, live_events)];
    let rare_pages = json!({"where": [{"property": "page", "op": "le", "value": 2}]});
    for (touches, resets) in
        [(json!([{}]), false), (json!([{}]), true), (json!([{"event": "view"}, rare_pages]), false)]
    {
        for models in
            [json!(["first_touch", "last_touch", "linear", "time_decay", "position_based"]), json!(["markov"])]
        {
            let query = json!({"type": "attribution", "conversion": rare_pages, "touches": touches, "models": models,
                               "breakdown": ["page"], "reset_on_conversion": resets});
            operations.push(Operation::Query(query, 0));
        }
    }
    Scenario { schema: create_schema(), operations }.check(&mut StoredDataset::with_large_blocks(0)?)
}

#[test]
fn adjacent_steps_in_and_around_a_large_tie_match_the_reference() -> Result<()> {
    const LEN: u64 = 400_000;
    // The events at both ends of the tie, beside them and at the end of its first part have pages of their own.
    let create_tied_event = |index: u64| {
        let time = i64::from(index >= 3) + i64::from(index >= LEN - 3);
        let is_rare = !(5..LEN - 5).contains(&index) || (2_046..2_052).contains(&index);
        create_event(index, time, "view", if is_rare { 10 + index as i64 } else { index as i64 % 3 })
    };
    let (live_events, events) = (0..LEN)
        .map(create_tied_event)
        .partition(|event| matches!(event.event_id, OwnedId::Integer(id) if id % 2_049 == 0));
    let rare_step = json!({"where": [{"property": "page", "op": "ge", "value": 10}]});
    let query =
        json!({"type": "funnel", "order": "adjacent", "steps": [{}, {}, rare_step, rare_step], "breakdown": ["page"]});
    let operations = vec![
        Operation::Commit(CommitKind::Bulk, events),
        Operation::Commit(CommitKind::Live, live_events),
        Operation::Query(query, 0),
    ];
    Scenario { schema: create_schema(), operations }.check(&mut StoredDataset::with_min_block_rows(1, 30_000)?)
}

#[test]
fn attribution_over_large_ties_matches_the_reference() -> Result<()> {
    let mut random = create_random(0);
    // The first and the last event of a tie are conversions, and some pages have only one touch.
    let create_tied_event = |index: u64| {
        let (time, page) = (index as i64 / 4_500 * 1_000_000, random.random_range(1..4_096u32).leading_zeros());
        let event_type = match index % 60 {
            0 => "a".to_owned(),
            1 => "z".to_owned(),
            remainder => format!("type_{}", remainder % 20),
        };
        create_event(index, time, &event_type, if index.is_multiple_of(4_500) { index as i64 } else { page.into() })
    };
    let mut operations = vec![Operation::Commit(CommitKind::Bulk, Vec::from_iter((0..9_100).map(create_tied_event)))];
    for (lookback, resets) in [("1s", false), ("1h", false), ("1h", true)] {
        let query = json!({"type": "attribution", "conversion": {"event": ["a", "z"]}, "touches": [{"lookback": lookback}],
                           "breakdown": ["page"], "reset_on_conversion": resets,
                           "models": ["first_touch", "last_touch", "position_based", "shapley"]});
        operations.push(Operation::Query(query, 0));
    }
    Scenario { schema: create_schema(), operations }.check(&mut StoredDataset::with_large_blocks(0)?)
}

#[test]
fn funnels_over_large_ties_match_the_reference() -> Result<()> {
    let mut random = create_random(0);
    // The high pages are so rare that a funnel needs all of their events.
    let create_tied_event = |index| {
        let page = random.random_range(1..1_000u32).leading_zeros() - 22;
        create_event(index, random.random_range(0..2), ["click", "view"][random.random_range(0..2)], page.into())
    };
    let mut events = Vec::from_iter((0..2_000).map(create_tied_event));
    let live_events = events.split_off(1_400);
    let rare_step = json!({"where": [{"property": "page", "op": "ge", "value": 6}]});
    let step_lists = [
        json!([{}, {}, {}, {}]),
        json!([{"event": "view"}, {}, {"event": "click"}, {"event": "click"}]),
        json!([{}, rare_step, {"event": "view"}, rare_step]),
    ];
    let option_sets = [
        json!({}),
        json!({"order": "any"}),
        json!({"attempts": "first"}),
        json!({"breakdown_step": 2}),
        json!({"hold_constant": {"property": "page"}, "attempts": "first"}),
        json!({"hold_constant": {"property": "page", "steps": [2, 3, 4]}}),
        json!({"exclude": [{"event": "click", "after_step": 1}], "time_to_convert": true}),
    ];
    let mut operations =
        vec![Operation::Commit(CommitKind::Bulk, events), Operation::Commit(CommitKind::Live, live_events)];
    for steps in step_lists {
        operations.extend(option_sets.iter().cloned().map(|mut query| {
            (query["type"], query["steps"], query["breakdown"]) = (json!("funnel"), steps.clone(), json!(["page"]));
            Operation::Query(query, 0)
        }));
    }
    Scenario { schema: create_schema(), operations }.check(&mut StoredDataset::with_large_blocks(0)?)
}

#[test]
fn a_sample_ignores_the_variance_of_a_subset() -> Result<()> {
    let create_purchase = |index| {
        let mut event = Event { user_id: OwnedId::Integer(index), ..create_event(index, 0, "purchase", 10i64.pow(14)) };
        event.properties.retain(|_, _| index == 0);
        event
    };
    let query = json!({"type": "count", "measures": ["page"], "sample": {"rows": [{}], "cell": "/measures/0/count"}});
    let Ok(QueryResult::Users { rows, .. }) = run_query(&Vec::from_iter((0..2_000).map(create_purchase)), query)?
    else {
        panic!("the sample was refused");
    };
    assert_eq!(serde_json::to_value(rows)?, json!([{"user_id": "0"}]));
    Ok(())
}
