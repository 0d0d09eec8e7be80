//! Tests of the readers and writers through the public API.

mod arrow_types;
mod corruption;
mod csv;
mod inference;
mod inputs;
mod key_values;
mod loads;
mod lost_digits;
mod names;
mod ndjson;
mod readings;
mod round_trip;
mod settings;
mod support;
mod table_csv;
mod timestamps;
