//! Reads and writes events as Parquet, Arrow streams, CSV and NDJSON.
//!
//! An [`Input`] (a file), [`read_stream`] or [`read_body`] yields [`Unit`]s of consecutive rows, and each unit converts
//! to [`EventBatch`](userseq_model::EventBatch)es under a dataset's schema, on any thread. [`infer_schema`] finds the
//! schema of a new dataset, and [`check_inputs`] is a dry run. [`EventWriter`] writes what these read.
//!
//! A value depends only on its cell, the type of its property and the [`ParseSettings`](userseq_model::ParseSettings) of
//! the schema, which [`ReadOptions::parsing`] overrides. A setting that the schema lacks is inferred from the rows of the
//! write, and reported in each batch that depends on it.

mod arrow;
mod binding;
mod body;
mod budget;
mod builder;
mod check;
mod column_builders;
mod conflicts;
mod directory;
mod error;
mod evidence;
mod generated_ids;
mod grouping;
mod infer;
mod input;
mod label_evidence;
pub mod limits;
mod load;
mod local_file;
mod names;
mod naming;
mod options;
mod parallel;
mod parse;
mod reader;
mod rejected;
mod reserved;
mod source;
mod splitting;
mod survey;
mod table_key;
mod text;
mod unit;
mod write;

pub use body::{Body, read_body};
pub use budget::{BodyBudget, BodyReservation};
pub use check::{CheckReport, check_inputs, describe_similar_event_types};
pub use directory::{TABLE_LOGS, describe_table_format, is_hidden_name, open_inputs};
pub use error::{Error, Result, RowError};
pub use generated_ids::{
    CONTINUATION_KEY_PREFIX, FramePosition, IdContext, assign_batch_ids, assign_stream_ids, rank_positions,
};
pub use grouping::{BatchGroup, take_slice_batches};
pub use infer::{describe_null_words, infer_schema, infer_schema_with_notes};
pub use input::{Input, read_stream};
pub use naming::{add_new_properties, extend_schema, name_header_properties};
pub use options::{Format, Quoting, ReadOptions};
pub use parse::{is_float_spelling, is_spreadsheet_exponent};
pub use rejected::RejectedRows;
pub use splitting::select_rows;
pub use table_key::find_table_key_type;
pub use unit::{Batches, Unit, Units};
use userseq_model::formula;
pub use userseq_model::is_same_name;
pub use write::{EventWriter, RowWriter, WriteOptions, encode_batches, encode_live_body};
