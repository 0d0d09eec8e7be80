//! Evaluates the conditions of a query on the columns of a run.

pub(super) mod byte_codes;
pub(super) mod filter;
pub(super) mod long_gaps;
