//! Parquet files and Arrow streams, both of which decode to Arrow record batches.

mod column;
mod convert;
mod flatten;
mod ipc;
mod page_limit;
mod panic_guard;
mod parquet;
mod strings;

pub(crate) use column::{ArrowColumn, get_dictionary_type, infer_property_type};
pub(crate) use convert::convert_record_batch;
pub(crate) use ipc::{FILE_MAGIC, IpcReader, count_decompressed_ipc_bytes};
pub(crate) use parquet::ParquetFile;
use userseq_model::RoundedRanges;

use crate::reader::Layout;
use crate::{Error, Input, Result};

/// The key of the schema metadata in which a written file keeps its dataset's `event_order`, as a JSON list.
pub(crate) const EVENT_ORDER_KEY: &str = "userseq.event_order";

/// The key under which it keeps its dataset's [`RoundedRanges`], as JSON, if there are any.
pub(crate) const ROUNDED_RANGES_KEY: &str = "userseq.rounded_ranges";

impl Input {
    /// Returns the ranges that an export has recorded. Other files have none.
    pub fn read_rounded_ranges(&self) -> Result<RoundedRanges> {
        let Layout::Arrow(schema) = self.open_reader()?.layout else { return Ok(RoundedRanges::default()) };
        let ranges = schema.metadata().get(ROUNDED_RANGES_KEY).map(|json| serde_json::from_str(json)).transpose();
        let describe =
            |cause| Error::from_input(self.name(), format!("invalid metadata {ROUNDED_RANGES_KEY}: {cause}"));
        Ok(ranges.map_err(describe)?.unwrap_or_default())
    }
}

pub(crate) fn get_header(schema: &arrow_schema::Schema) -> Vec<String> {
    schema.fields().iter().map(|field| field.name().clone()).collect()
}
