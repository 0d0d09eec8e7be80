//! A plain single-machine engine that the answers of the real one are checked against.
//!
//! It shares only the event, query and result types with the real engine. It favours clarity over speed, but stays
//! near-linear in the events of a user so that it finishes on bots. `tests/brute_force` checks it in turn against an
//! exhaustive search.
//!
//! [`Dataset::replay`] resolves a list of commits, and [`Dataset::run_query`] answers a query at any snapshot of it.
//! For data larger than memory, replay disjoint shards of users one by one into an [`Accumulator`].

mod accumulator;
mod attribution;
mod calendar;
mod completeness;
mod count;
mod dataset;
mod derived;
mod event;
mod flows;
mod frequency;
mod funnel;
mod lookups;
mod matcher;
mod measures;
mod paths;
mod retention;
mod table;
mod tagged_values;
mod versions;

pub use accumulator::{Accumulator, Counters};
pub use completeness::is_response_open;
pub use dataset::{Commit, CommitKind, Dataset, LATEST_SNAPSHOT};
pub use derived::TableContent;
