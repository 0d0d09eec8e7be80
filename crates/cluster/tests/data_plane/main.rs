//! Scripted cases for the log, bulk loads, replicas, repair and queries, on in-memory nodes with a paused clock.
//!
//! Set `USERSEQ_LOG=debug` to see the nodes' logs.

mod abandonment;
mod crashes;
mod deletions;
mod feed;
mod harness;
mod idle;
mod ingest;
mod loads;
mod queries;
mod repair;
mod scale;
mod staging;
