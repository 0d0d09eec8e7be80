//! Parquet files and Arrow streams, both of which decode to Arrow record batches.

mod column;
mod convert;
mod entries;
mod flatten;
mod ipc;
mod page_limit;
mod panic_guard;
mod parquet;
mod strings;

pub(crate) use column::{ArrowColumn, get_dictionary_type, infer_property_type};
pub(crate) use convert::convert_record_batch;
pub(crate) use entries::{EntryColumns, has_entries};
pub(crate) use ipc::{FILE_MAGIC, IpcReader, count_decompressed_ipc_bytes};
pub(crate) use parquet::ParquetFile;

/// The key of the schema metadata in which a written file keeps its dataset's `event_order`, as a JSON list.
pub(crate) const EVENT_ORDER_KEY: &str = "userseq.event_order";
/// The same for its dataset's declarations of identity, if it has any.
pub(crate) const IDENTITY_KEY: &str = "userseq.identity";
/// The key of the schema metadata in which an export with generated ids has its dataset's `IdScheme`, as JSON.
pub(crate) const ID_SCHEME_KEY: &str = "userseq.id_scheme";
/// The key of the schema metadata in which a written file keeps its dataset's parse settings, for a dataset that it creates.
pub(crate) const DATASET_SETTINGS_KEY: &str = "userseq.parsing";
/// The key of the schema metadata in which a live batch has the parse settings that its values depend on.
pub(crate) const USED_SETTINGS_KEY: &str = "userseq.used_settings";

/// The zone of a column of instants whose Parquet type has none. In RFC 3339, it means UTC with an unknown local offset.
const INT96_ZONE: &str = "-00:00";

pub(crate) fn get_header(schema: &arrow_schema::Schema) -> Vec<String> {
    schema.fields().iter().map(|field| field.name().clone()).collect()
}
