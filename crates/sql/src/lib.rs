//! SQL over datasets, tables and the native analyses. A [`Session`] is the entry point.
//!
//! DataFusion plans a statement, and `plan::split` cuts the plan into stages. Whatever is keyed by `user_id` becomes a
//! *fragment*, which every node runs on its own users through the query tree. The coordinator runs the rest.
//!
//! Invariants:
//! - All stages of a statement read one snapshot, and its result is complete before any row is returned.
//! - A statement can name only what its principal may read.

mod coordinator;
mod error;
mod execution;
mod functions;
mod memory;
mod output;
mod plan;
mod relations;
mod scope;
mod session;
mod slots;
mod statement;

pub use coordinator::Rows;
pub use datafusion::arrow;
pub use execution::program::FragmentLoader;
pub use memory::connections::ConnectionCharge;
pub use output::{format_decimal, format_values};
pub use session::{ConnectionChange, Description, Outcome, Session, SqlService, is_effective_variable};
pub use statement::{Parameter, Statement, find_offset};

/// The version of PostgreSQL that clients are told, and whose system catalog they then expect.
pub const POSTGRES_VERSION: &str = "16.6";
