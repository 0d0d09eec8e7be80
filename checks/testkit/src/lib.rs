//! What the tests of several crates share.
//!
//! - [`random`] generates seeded events and queries that are dense in edge cases.
//! - [`scenario`] runs random commits and queries on any [`TestDataset`] beside the reference, and shrinks failures.
//! - [`cases`] holds scripted cases that comparable engines got wrong.
//! - [`history`] checks a record of what clients sent and received against the guarantees.
//! - [`cluster`] runs a local cluster of real processes.

mod answer;
pub mod cases;
pub mod cluster;
mod dataset;
pub mod history;
pub mod mutation;
pub mod random;
pub mod scenario;
mod shrink;
pub mod tables;

pub use answer::check_result;
pub use dataset::{ReferenceDataset, TestDataset, get_file_schema};
pub use tables::parse_query;
pub use userseq_reference::{CommitKind, TableContent};
