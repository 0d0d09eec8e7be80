//! Converts single values to the types of the event model. Every format goes through [`Cell`], so all follow one rule.

mod cell;
mod conventions;
mod exponent;
mod float;
mod label;
mod number;
mod problem;
mod serial_date;
mod timestamp;

pub(crate) use cell::{Cell, IdValue, is_null_marker, is_null_name};
pub(crate) use conventions::{CellReader, Conventions, Inference};
pub use exponent::is_spreadsheet_exponent;
pub(crate) use float::{find_tie, format_float};
pub use label::is_float_spelling;
pub(crate) use label::{
    MAX_NUMBER_LENGTH, is_null_key, is_placeholder_id, is_text_id, may_be_number, starts_with_iso_date,
};
pub(crate) use number::{
    Number, NumberReadings, is_ip_address, is_plain_number, parse_positive_integer, parse_short_integer,
};
pub(crate) use problem::Problem;
pub(crate) use serial_date::{is_date_name, observe_serial_date};
pub(crate) use timestamp::check_timestamp;
pub(crate) use userseq_model::query::date::{DateReadings, parse_plain_date};
