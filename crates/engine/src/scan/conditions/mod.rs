//! Turns the conditions of a query into tests on the packed columns of each run.

pub(super) mod byte_codes;
pub(super) mod filter;
pub(super) mod long_gaps;
pub(super) mod matcher;
mod numbers;
pub(super) mod texts;
