//! Presents the runs of a snapshot to an analysis, one user at a time.
//!
//! An analysis names the kinds of events that it reads, its *selections*. For each user and selection it receives a
//! [`Series`]: the time-sorted row ranges, or [`Piece`]s, that hold such events, one per event type and block. Pieces
//! are never merged or decoded in advance. An analysis either searches them by time, or streams them in [`Chunk`]s.
//! So delta runs, multi-type matchers and the time slices of a bot are all just more pieces.

mod chunk;
mod driver;
mod event_list;
mod filter;
mod grouper;
mod groups;
mod key_split;
mod long_gaps;
mod merge;
mod numbering;
mod piece;
mod plan;
mod prefetch;
mod series;
pub(crate) mod simd;
mod source;
mod unit;
mod users;

pub(crate) use chunk::{Chunk, ChunkBuffer};
pub(crate) use driver::{IdentifiedUser, MEMORY_CHECK_INTERVAL, OpenUnit, Scanner, scan_users, visit_units};
pub(crate) use event_list::ListedEvent;
pub(crate) use grouper::{GroupSums, Grouper};
pub(crate) use groups::Groups;
pub(crate) use key_split::KeySplit;
pub(crate) use merge::SortedRuns;
pub(crate) use piece::{EventId, EventRef, Piece};
pub(crate) use plan::{Plan, Reads, Selection};
pub(crate) use series::Series;
pub(crate) use users::User;
