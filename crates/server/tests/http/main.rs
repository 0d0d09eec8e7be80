//! The HTTP interface, against nodes that run in this process on loopback ports and temporary directories.

mod cluster;
mod deletions;
mod events;
mod harness;
mod identity;
mod links;
mod load_schemas;
mod loads;
mod offsets;
mod openapi;
mod owners;
mod parse_settings;
mod queries;
mod refusals;
mod repeats;
mod request_contents;
mod requests;
mod row_filters;
mod schedules;
mod security;
