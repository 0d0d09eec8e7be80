//! Tests of the readers and writers through the public API.

mod arrow_types;
mod corruption;
mod csv;
mod inference;
mod inputs;
mod lost_digits;
mod names;
mod ndjson;
mod readings;
mod reload;
mod round_trip;
mod support;
mod table_csv;
mod timestamps;
