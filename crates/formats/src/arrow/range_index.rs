//! The `RangeIndex` of a pandas frame, which is stored as schema metadata and not as a column.

use arrow_schema::Schema;
use serde_json::Value;

use super::get_header;
use crate::names::{ColumnNames, Reserved};
use crate::reader::Descriptor;
use crate::{Error, Result};

const PANDAS_KEY: &str = "pandas";

/// Fails if the event ids of an input exist only in a `RangeIndex`. Reading them would duplicate the events that release
/// 0.3.0 stored without ids, and the metadata does not follow the rows through a sort or a filter.
pub(crate) fn check_range_index(descriptor: &Descriptor, schema: &Schema) -> Result<()> {
    let Some(name) = find_range_index_name(schema) else { return Ok(()) };
    let has_event_id =
        |header: &[String]| ColumnNames::new(header, &descriptor.options).has_column(header, Reserved::EventId);
    let header = get_header(schema);
    if has_event_id(&header) || !has_event_id(&[header, vec![name.clone()]].concat()) {
        return Ok(());
    }
    let message = format!(
        "{name:?} is a pandas RangeIndex and not a column; write the frame after reset_index() to keep the event ids, \
         or pass --rename \"{name}=\" to omit them, as release 0.3.0 did"
    );
    Err(Error::from_input(&descriptor.name, message))
}

/// Returns `None` also if the range is empty.
fn find_range_index_name(schema: &Schema) -> Option<String> {
    let metadata: Value = serde_json::from_str(schema.metadata().get(PANDAS_KEY)?).ok()?;
    let index = &metadata["index_columns"][0];
    index["name"].as_str().filter(|_| index["kind"] == "range" && index["start"] != index["stop"]).map(str::to_owned)
}

#[cfg(test)]
mod tests {
    use arrow_schema::{DataType, Field};
    use serde_json::json;

    use super::*;
    use crate::ReadOptions;

    #[test]
    fn a_range_index_is_refused_only_if_it_has_the_event_ids() {
        for (index_name, column, is_dropped, is_accepted) in [
            ("event_id", "user_id", false, false),
            ("Event ID", "user_id", false, false),
            ("event_id", "user_id", true, true),
            ("event_id", "event_id", false, true),
            ("row", "user_id", false, true),
        ] {
            let metadata = json!({"index_columns": [{"kind": "range", "name": index_name, "start": 1, "stop": 4}]});
            let schema = Schema::new(vec![Field::new(column, DataType::Int64, true)])
                .with_metadata([(PANDAS_KEY.to_owned(), metadata.to_string())]);
            let renames = Vec::from_iter(is_dropped.then(|| (index_name.to_owned(), String::new())));
            let options = ReadOptions { renames, ..ReadOptions::default() };
            let descriptor = Descriptor { name: "events.parquet".into(), format: None, options, min_chunk_bytes: 0 };
            assert_eq!(check_range_index(&descriptor, &schema).is_ok(), is_accepted, "{index_name} beside {column}");
        }
    }
}
