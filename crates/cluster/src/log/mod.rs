//! The replicated log of live batches. It is the write-ahead log of every replica.
//!
//! The catalog orders the log and lists the holders of each segment; [`crate::slices`] stores the segments.

mod admission;
mod committer;
mod holders;
mod repair;
mod writer;

pub(crate) use repair::repair_segments;
pub(crate) use writer::Writer;
