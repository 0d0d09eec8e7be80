//! Scripted cases for the log, bulk loads, replicas, repair and queries, on in-memory nodes with a paused clock.
//!
//! Set `USERSEQ_LOG=debug` to see the nodes' logs.
#![expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "the tests are not protocol code")]

mod abandonment;
mod crashes;
mod deletions;
mod event_types;
mod feed;
mod harness;
mod idle;
mod ingest;
mod kept_columns;
mod loads;
mod membership;
mod overrides;
mod panics;
mod programs;
mod purges;
mod queries;
mod repair;
mod scale;
mod snapshots;
mod staging;
mod stale_state;
mod status;
mod tables;
