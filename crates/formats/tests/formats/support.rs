//! Helpers that read small inputs into row form.

use bytes::Bytes;
use userseq_formats::{Batches, Input, ReadOptions, Result, infer_schema};
use userseq_model::{Event, PropertyType, Schema, Value};

pub fn open_bytes(bytes: impl AsRef<[u8]>, options: &ReadOptions) -> Input {
    Input::from_bytes("events", Bytes::copy_from_slice(bytes.as_ref()), None, options).unwrap()
}

pub fn collect_events(batches: Batches) -> Result<Vec<Event>> {
    let batches: Vec<_> = batches.collect::<Result<_>>()?;
    Ok(batches.iter().flat_map(|batch| batch.iter_events()).collect())
}

/// Reads `input` as the load that creates a dataset does.
pub fn load_input(input: &Input) -> Result<(Schema, Vec<Event>)> {
    let schema = infer_schema(std::slice::from_ref(input))?;
    let events = collect_events(input.read_batches(&schema)?)?;
    Ok((schema, events))
}

pub fn load_with(bytes: impl AsRef<[u8]>, options: &ReadOptions) -> Result<(Schema, Vec<Event>)> {
    load_input(&open_bytes(bytes, options))
}

pub fn load(bytes: impl AsRef<[u8]>) -> Result<(Schema, Vec<Event>)> {
    load_with(bytes, &ReadOptions::default())
}

/// Reads `bytes` into a dataset whose only property is `value`.
pub fn read_typed(bytes: impl AsRef<[u8]>, property_type: PropertyType) -> Result<Vec<Event>> {
    let schema = Schema::with_properties([("value", property_type)]).unwrap();
    collect_events(open_bytes(bytes, &ReadOptions::default()).read_batches(&schema)?)
}

pub fn get_values(events: &[Event]) -> Vec<Value> {
    events.iter().map(|event| event.properties.get("value").cloned().unwrap_or(Value::Null)).collect()
}

/// Returns a CSV file with one row per field of the property `value`.
pub fn build_value_csv(delimiter: char, fields: &[&str]) -> String {
    let header = ["user_id", "timestamp", "event_type", "value\n"].join(&delimiter.to_string());
    fields
        .iter()
        .fold(header, |text, field| format!("{text}u{delimiter}1800000000{delimiter}click{delimiter}{field}\n"))
}

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(result: Result<T>, expected_parts: &[&str]) {
    let message = result.unwrap_err().to_string();
    assert!(expected_parts.iter().all(|part| message.contains(part)), "{message:?} lacks one of {expected_parts:?}");
}
