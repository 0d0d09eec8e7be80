//! Checks the guarantees from the outside, on real processes.
//!
//! A [`Workload`] sends live batches, bulk loads, deletions, compactions and random queries to every node, and records every
//! request and reply. Meanwhile [`check_local_cluster`], or anything else, makes nodes fail. The [`Report`] compares each answer
//! with the reference over exactly its snapshot, and says how long each fault interrupted writes and queries.

mod audit;
mod fault_targets;
mod faults;
mod files;
mod injection;
mod load_counts;
mod local;
mod measurements;
mod procedures;
mod reader;
mod record;
mod report;
mod session;
mod status;
mod workload;
mod writer;

pub use faults::{Fault, find_fault};
pub use local::{LocalOptions, check_local_cluster};
pub use procedures::Procedure;
pub use report::Report;
pub use workload::{Workload, WorkloadOptions};
