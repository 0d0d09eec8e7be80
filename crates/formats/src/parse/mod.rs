//! Converts single values to the types of the event model. Every format goes through [`Cell`], so all follow one rule.

mod cell;
mod conventions;
mod exponent;
mod float;
mod number;
mod problem;
mod respell;
mod stream_evidence;
mod timestamp;

pub(crate) use cell::{Cell, IdValue, is_null_marker, is_null_name};
pub(crate) use conventions::Conventions;
pub(crate) use float::{find_tie, format_float};
pub(crate) use number::{Number, NumberReadings};
pub(crate) use problem::Problem;
pub use respell::is_float_spelling;
pub(crate) use respell::{LabelEvidence, MAX_NUMBER_LENGTH, is_null_key, is_text_id};
pub(crate) use stream_evidence::StreamEvidence;
pub(crate) use timestamp::{check_timestamp, find_nanosecond_shift, is_same_instant, list_zoned_readings};
pub use timestamp::{format_instant_key, is_same_loaded_instant, may_be_instant};
pub(crate) use userseq_model::query::date::{DateReadings, parse_plain_date};
