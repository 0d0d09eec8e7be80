//! Answers queries by scanning snapshots user by user. It knows nothing of the network.
//!
//! A coordinator builds a [`ScanRequest`], has an [`Engine`] on each node scan part of the hash space into a
//! [`Partial`], merges the partials in any order, and calls [`ScanRequest::finish`]. Partials hold only integers, so
//! the result does not depend on how users are divided among nodes, threads or runs.

mod analyses;
mod analysis;
mod calendar;
mod codec;
mod completeness;
mod control;
mod derived;
mod dictionary;
mod engine;
mod group_key;
mod group_table;
mod lookups;
mod memory;
mod partial;
mod pool;
mod program;
mod projection;
mod request;
mod round_cache;
mod scan;
mod scan_order;
mod scan_output;
mod simulated_scan;
mod tail;
mod tasks;
mod top_groups;
mod warnings;

pub use control::{PoolUsage, ProjectionState, ScanControl, ScanError, intersect_inputs};
pub use derived::{LookupTable, TableRows};
pub use engine::Engine;
pub use memory::{Evictor, MemoryPool, Reservation};
pub use partial::Partial;
pub use pool::take_scan_thread_usage;
pub use program::{Program, ProgramLoader, ProgramRequest, Unit};
pub use projection::{BuildPriority, ProjectionDefinition, ProjectionStatistics};
pub use request::{Outcome, ScanRequest};
pub use scan_order::{ScanAccount, ScanOrder};
pub use simulated_scan::{SimulatedScan, set_scan_simulator};
pub use tail::ScanProgress;
