//! Charges the memory that DataFusion does not reserve: syntax trees, the batches between operators, the rows that a window
//! buffers, and the results of functions. The same hooks check for cancellation.
//!
//! Invariant: a step that can multiply the size of its input is charged for an upper bound before it runs. Any other step is
//! charged for its output, so it exceeds the budget by at most a constant times its charged input.

pub(crate) mod connections;
pub(crate) mod extent;
pub(crate) mod functions;
mod joins;
pub(crate) mod ledger;
pub(crate) mod operators;
mod patterns;
mod view_buffers;
mod window_aggregates;
