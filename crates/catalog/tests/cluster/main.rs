//! Whole catalogs of many nodes on a paused runtime, with an in-memory network and disks.
#![expect(clippy::disallowed_methods, reason = "the tests are not protocol code")]

mod branches;
mod commits;
mod copies;
mod faults;
mod format;
mod harness;
mod joining;
mod placement;
mod read_only;
mod recovery;
mod slow_machines;
mod voters;
