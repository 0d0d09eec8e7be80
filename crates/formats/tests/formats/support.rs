//! Helpers that read small inputs into row form.

use std::fmt::Debug;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use bytes::Bytes;
use tempfile::TempDir;
use userseq_formats::{Batches, Input, ReadOptions, Result, infer_schema, open_inputs};
use userseq_model::{Event, EventBatch, PropertyType, Schema, Value, format_timestamp};

pub const HEADER: &str = "user_id,timestamp,event_type";
pub const KEYS: &str = "u,1800000000,click";
pub const MARCH_FIRST: i64 = 1_772_323_200;

pub fn encode_arrow(columns: Vec<(&str, ArrayRef)>) -> Vec<u8> {
    let row_count = columns[0].1.len();
    let repeat = |text| Arc::new(StringArray::from(vec![text; row_count])) as ArrayRef;
    let timestamps = Arc::new(Int64Array::from(vec![1_800_000_000; row_count]));
    let keys = [("user_id", repeat("u")), ("timestamp", timestamps), ("event_type", repeat("click"))];
    let keys = keys.into_iter().filter(|(key, _)| columns.iter().all(|(name, _)| name != key));
    let batch = RecordBatch::try_from_iter(keys.chain(columns.clone())).unwrap();
    let mut writer = arrow_ipc::writer::StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

pub fn create_schema(property_type: PropertyType) -> Schema {
    Schema::with_properties([("value", property_type)]).unwrap()
}

/// Parses words such as `date_order=dmy`, `rename:FROM=TO`, `user:COLUMN` and `skip`, which skips invalid rows.
pub fn parse_options(words: &str) -> ReadOptions {
    let (mut options, mut parsing) = (ReadOptions::default(), serde_json::Map::new());
    for word in words.split_whitespace() {
        match (word.split_once(':'), word.split_once('=')) {
            (Some(("user", column)), _) => options.user_id_columns.push(column.into()),
            (Some((_, rename)), _) => {
                options.renames.extend(rename.split_once('=').map(|(from, to)| (from.into(), to.into())))
            }
            (None, Some((name, value))) => parsing.extend((!value.is_empty()).then(|| (name.into(), value.into()))),
            (None, None) => options.rejected_rows = Some(Arc::default()),
        }
    }
    ReadOptions { parsing: serde_json::from_value(parsing.into()).unwrap(), ..options }
}

/// Writes `files` below a new directory, and opens them as one load.
pub fn open_files(files: &[(&str, impl AsRef<[u8]>)], options: &ReadOptions) -> Result<(TempDir, Vec<Input>)> {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in files {
        std::fs::create_dir_all(directory.path().join(name).parent().unwrap()).unwrap();
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    let inputs = open_inputs(&[directory.path().to_owned()], options)?;
    Ok((directory, inputs))
}

pub fn read_inputs(inputs: &[Input], schema: &Schema) -> Result<Vec<EventBatch>> {
    let batches = inputs.iter().map(|input| input.read_batches(schema)).collect::<Result<Vec<_>>>()?;
    batches.into_iter().flatten().collect()
}

pub fn read_files(files: &[(&str, impl AsRef<[u8]>)], schema: &Schema) -> Result<Vec<EventBatch>> {
    let (_directory, inputs) = open_files(files, &ReadOptions::default())?;
    read_inputs(&inputs, schema)
}

pub fn list_events(batches: &[EventBatch]) -> Vec<Event> {
    batches.iter().flat_map(EventBatch::iter_events).collect()
}

pub fn list_names(schema: &Schema) -> Vec<String> {
    schema.properties.iter().map(|property| property.name.clone()).collect()
}

/// Returns the values of `column`, separated by `|`. Null is empty.
pub fn format_column(batches: &[EventBatch], column: &str) -> String {
    let format_value = |event: Event| match (column, event.properties.get(column)) {
        ("user_id", _) => event.user_id.as_id().to_string(),
        ("event_id", _) => event.event_id.as_id().to_string(),
        ("event_type", _) => event.event_type.clone(),
        ("timestamp", _) => format_timestamp(event.timestamp),
        (_, None) => String::new(),
        (_, Some(Value::String(text))) => text.to_string(),
        (_, Some(Value::Decimal(amount))) => amount.to_string(),
        (_, Some(Value::Integer(value))) => value.to_string(),
        (_, Some(value)) => format!("{value:?}"),
    };
    Vec::from_iter(list_events(batches).into_iter().map(format_value)).join("|")
}

/// Asserts that `outcome` is `expected`. If that is a phrase or an option, it must be a part of the error instead.
#[track_caller]
pub fn assert_outcome(outcome: Result<String>, expected: &str, case: impl Debug) {
    let expects_error = expected.contains([' ', '_']) || expected.starts_with("--");
    match outcome {
        Err(error) => assert!(expects_error && error.to_string().contains(expected), "{error} in {case:?}"),
        Ok(values) => assert_eq!(values, expected, "{case:?}"),
    }
}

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
pub fn assert_error<T: Debug>(result: Result<T>, expected_parts: &[&str]) {
    let message = result.unwrap_err().to_string();
    assert!(expected_parts.iter().all(|part| message.contains(part)), "{message:?} lacks one of {expected_parts:?}");
}
