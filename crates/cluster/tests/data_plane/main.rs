//! Scripted cases for the log, bulk loads, replicas and repair, on in-memory nodes with a paused clock.
//!
//! Set `USERSEQ_LOG=debug` to see the nodes' logs.

mod crashes;
mod harness;
mod ingest;
mod loads;
mod repair;
