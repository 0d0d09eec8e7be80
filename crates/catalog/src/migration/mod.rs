//! Reads the catalog's files of formats 1 to 4, which are postcard and so have no names of fields or variants.
//!
//! `layouts.json` has those names, and never changes. With it a file becomes a tagged value, which today's types decode like
//! any other. A new field or command therefore needs no change here. A field that moves or is renamed does.

mod layout;

use rmpv::Value;
use serde::de::DeserializeOwned;
use userseq_runtime::frame::{self, Encoding, FrameError};

use layout::Reader;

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
        ("state".into(), Value::Map(reader.read_leading_fields("CatalogState", field_count)?)),
        ("keys".into(), reader.read_value("KeyTable")?),
    ]);
    let sealing_times = if reader.0.is_empty() { Value::Array(Vec::new()) } else { reader.read_list("Duration")? };
    convert_value(reader, &Value::Array(vec![content, sealing_times]))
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
fn convert_value<T: DeserializeOwned>(reader: Reader, value: &Value) -> Result<T, FrameError> {
    frame::decode_payload::<()>(reader.0)?;
    let mut payload = Vec::new();
    rmpv::encode::write_value(&mut payload, value).expect("writing to a vector does not fail");
    Encoding::Tagged.decode_payload(&payload)
}
