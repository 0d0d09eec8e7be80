//! Whole catalogs of many nodes on a paused runtime, with an in-memory network and disks.

mod commits;
mod faults;
mod format;
mod harness;
mod joining;
mod placement;
mod voters;
