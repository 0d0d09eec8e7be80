//! Reads the catalog's files of formats 1 to 4, which are postcard and so have no names of fields or variants.
//!
//! `layouts.json` has those names, and never changes. With it a file becomes a tagged value, which today's types decode like
//! any other. A new field or command therefore needs no change here. A field that moves or is renamed does.

use rmpv::Value;
use serde::de::DeserializeOwned;
use userseq_runtime::frame::{self, Encoding, FrameError};

use super::layout::{Fields, Reader};

/// The maps of the released state whose values are now fields of a `Load`, each with the name of that field.
const LOAD_MAPS: &[(&str, &str)] = &[
    ("load_reports", "report"),
    ("replacements", "replacement"),
    ("staged_event_types", "event_types"),
    ("load_types", "types"),
    ("load_inputs", "inputs"),
];
/// The same for `DatasetRecords`.
const DATASET_MAPS: &[(&str, &str)] = &[
    ("losses", "losses"),
    ("by_dataset", "latest_timestamps"),
    ("reports", "reports"),
    ("event_type_hashes", "event_type_hashes"),
];
/// The same for `LegacyDataset`.
const LEGACY_MAPS: &[(&str, &str)] = &[
    ("exact_datasets", "has_events"),
    ("rounded_ranges", "rounded_ranges"),
    ("range_scans", "range_scan"),
    ("last_provisional_sequences", "last_provisional_sequence"),
    ("source_columns", "source_columns"),
];
/// The same for `StoredTable`.
const TABLE_MAPS: &[(&str, &str)] = &[("pinned_table_deadlines", "pin_deadline")];

/// Decodes a record of `catalog/raft/log`: a list of operations.
pub(crate) fn decode_log_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FrameError> {
    let mut reader = Reader(frame::verify(bytes)?);
    let operations = reader.read_list("Operation")?;
    convert_value(reader, &operations)
}

/// Decodes `catalog/raft/checkpoint`: its content, and the sealing times of its key files.
pub(crate) fn decode_checkpoint<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FrameError> {
    // Each version has only the leading fields of the state.
    let (version, field_count) = match bytes.first() {
        Some(1) => (1, 24),
        Some(2) => (2, 27),
        Some(4) => (4, 29),
        Some(5) => (5, 32),
        _ => (6, usize::MAX),
    };
    let mut reader = Reader(frame::verify_with_version(version, bytes)?);
    let content = Value::Map(vec![
        ("meta".into(), reader.read_value("CheckpointMeta")?),
        ("state".into(), convert_state(reader.read_leading_fields("CatalogState", field_count)?)),
        ("keys".into(), reader.read_value("KeyTable")?),
    ]);
    let sealing_times = if reader.0.is_empty() { Value::Array(Vec::new()) } else { reader.read_list("Duration")? };
    convert_value(reader, &Value::Array(vec![content, sealing_times]))
}

/// Moves the fields of a released state to where they are today.
pub(super) fn convert_state(mut state: Fields) -> Value {
    let latest_timestamps = remove_map(&mut state, "latest_timestamps");
    state.extend(latest_timestamps);
    let [datasets, loads, tables] = ["datasets", "loads", "tables"].map(|name| remove_map(&mut state, name));
    let empty_records = Vec::from_iter(datasets.iter().map(|(_, dataset)| (dataset["id"].clone(), Value::Map(vec![]))));
    let legacy = vec![("datasets".into(), fold_maps(&mut state, LEGACY_MAPS, empty_records.clone()))];
    let fields = [
        ("datasets", Value::Map(datasets)),
        ("dataset_records", fold_maps(&mut state, DATASET_MAPS, empty_records)),
        ("loads", fold_maps(&mut state, LOAD_MAPS, loads)),
        ("tables", fold_maps(&mut state, TABLE_MAPS, tables)),
        ("legacy", Value::Map(legacy)),
    ];
    state.extend(fields.map(|(name, value)| (name.into(), value)));
    Value::Map(state)
}

/// Moves each value of the `maps` of `state` into the struct that has its key in `targets`, if there is one.
fn fold_maps(state: &mut Fields, maps: &[(&str, &str)], mut targets: Fields) -> Value {
    for &(map_name, field_name) in maps {
        for (key, value) in remove_map(state, map_name) {
            if let Some((_, Value::Map(fields))) = targets.iter_mut().find(|target| target.0 == key) {
                fields.push((field_name.into(), value));
            }
        }
    }
    Value::Map(targets)
}

/// Removes and returns the map or struct `name`. It is empty in a format that lacks it.
fn remove_map(state: &mut Fields, name: &str) -> Fields {
    let field = state.extract_if(.., |field| field.0.as_str() == Some(name)).next();
    field.and_then(|(_, value)| value.try_into().ok()).unwrap_or_default()
}

/// Decodes `catalog/identity`.
pub(crate) fn decode_identity<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FrameError> {
    let has_address = bytes.first() == Some(&2);
    let mut reader = Reader(frame::verify_with_version(1 + u8::from(has_address), bytes)?);
    let mut fields = reader.read_leading_fields("Identity", usize::MAX)?;
    if has_address {
        fields.push(("address".into(), reader.read_value("string")?));
    }
    convert_value(reader, &Value::Map(fields))
}

/// Converts `value`, which must be all that `reader` had, by the names of its fields and variants.
pub(super) fn convert_value<T: DeserializeOwned>(reader: Reader, value: &Value) -> Result<T, FrameError> {
    frame::decode_payload::<()>(reader.0)?;
    let mut payload = Vec::new();
    rmpv::encode::write_value(&mut payload, value).expect("writing to a vector does not fail");
    Encoding::Tagged.decode_payload(&payload)
}
