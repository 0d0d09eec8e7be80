//! A scan that outgrows its memory budget fails before it allocates a multiple of it.

use anyhow::Result;
use userseq_engine::{Engine, Partial, ScanControl, ScanError, ScanRequest};
use userseq_model::{ErrorCode, Event, HashRange, OwnedId, PropertyType, Schema, Value};
use userseq_testkit::CommitKind;

use crate::layout::Layout;

const GROUP_COUNT: u64 = 50_000;
const BUDGET_BYTES: usize = 1 << 20;

/// Runs `query` over one event in each group, spread over `user_count` users. Returns the bytes that it was charged.
fn exceed_budget(query: &str, user_count: u64) -> Result<usize> {
    let (schema, mut layout) = (Schema::with_properties([("page", PropertyType::Integer)])?, Layout::create_plain()?);
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(index % user_count),
        timestamp: 0,
        event_type: "click".to_owned(),
        event_id: OwnedId::Integer(index),
        properties: [("page".to_owned(), Value::Integer(index as i64))].into(),
    };
    layout.commit(1, &schema, &CommitKind::Bulk, &Vec::from_iter((0..GROUP_COUNT).map(create_event)))?;
    let (inputs, control) = ([(layout.get_snapshots(1)?.remove(0), HashRange::FULL)], ScanControl::new(BUDGET_BYTES));
    let outcome = Engine::new(0).scan(&ScanRequest::new(0, query, &schema)?, &inputs, &control);
    assert!(matches!(outcome, Err(ScanError::Query(error)) if error.code == ErrorCode::TooLarge));
    Ok(control.memory_bytes())
}

#[test]
fn the_budget_is_checked_within_a_work_unit() -> Result<()> {
    let steps = ["{}"; 32].join(",");
    let query = format!(r#"{{"type": "funnel", "steps": [{steps}], "breakdown": "page"}}"#);
    let memory_bytes = exceed_budget(&query, GROUP_COUNT)?;
    assert!(memory_bytes < 4 * BUDGET_BYTES, "the scan used {memory_bytes} bytes");
    Ok(())
}

#[test]
fn the_frequency_counters_of_one_user_are_refused() -> Result<()> {
    let memory_bytes = exceed_budget(r#"{"type": "frequency", "max_frequency": 1000, "breakdown": "page"}"#, 1)?;
    assert!(memory_bytes > BUDGET_BYTES);
    Ok(())
}

#[test]
fn the_budget_is_checked_within_one_user() -> Result<()> {
    let attribution = r#""attribution", "conversion": {}, "touches": [{"lookback": "1d"}], "models": ["linear"]"#;
    for analysis in [r#""count", "sum": "page""#, r#""funnel", "steps": [{}, {}]"#, attribution] {
        let memory_bytes = exceed_budget(&format!(r#"{{"type": {analysis}, "breakdown": "page"}}"#), 1)?;
        assert!(memory_bytes <= 2 * BUDGET_BYTES, "{analysis} asked for {memory_bytes} bytes");
    }
    Ok(())
}

/// Counts the events whose unique `url` passes `condition`, under `control`.
fn count_unique_urls(condition: &str, control: &ScanControl) -> Result<Result<Partial, ScanError>> {
    let (schema, mut layout) = (Schema::with_properties([("url", PropertyType::String)])?, Layout::create_plain()?);
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(index % 100),
        timestamp: 0,
        event_type: "click".to_owned(),
        event_id: OwnedId::Integer(index),
        properties: [("url".to_owned(), Value::String(format!("https://shop.example/products/{index}")))].into(),
    };
    layout.commit(1, &schema, &CommitKind::Bulk, &Vec::from_iter((0..GROUP_COUNT).map(create_event)))?;
    let query = format!(r#"{{"type": "count", "events": {{"where": [{{"property": "url", {condition}}}]}}}}"#);
    let inputs = [(layout.get_snapshots(1)?.remove(0), HashRange::FULL)];
    Ok(Engine::new(0).scan(&ScanRequest::new(0, &query, &schema)?, &inputs, control))
}

#[test]
fn a_condition_on_a_unique_property_needs_less_than_two_bytes_per_value() -> Result<()> {
    for condition in [r#""op": "eq", "value": "https://shop.example/products/7""#, r#""op": "regex", "value": "7$""#] {
        let partial = count_unique_urls(condition, &ScanControl::new(2 * GROUP_COUNT as usize))??;
        assert_eq!(partial.event_count(), GROUP_COUNT);
    }
    Ok(())
}

#[test]
fn the_accepted_codes_of_a_condition_are_charged() -> Result<()> {
    let control = ScanControl::new(GROUP_COUNT as usize / 16);
    let outcome = count_unique_urls(r#""op": "contains", "value": "absent""#, &control)?;
    assert!(matches!(outcome, Err(ScanError::Query(error)) if error.code == ErrorCode::TooLarge));
    Ok(())
}
