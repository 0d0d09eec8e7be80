//! Presents the runs of a snapshot to an analysis, one user at a time.
//!
//! An analysis names the kinds of events that it reads, its *selections*. For each user and selection it receives a
//! [`Series`]: the time-sorted row ranges, or [`Piece`]s, that hold such events, one per event type and block. Pieces
//! are never merged or decoded in advance. An analysis either searches them by time, or streams them in [`Chunk`]s.
//! So delta runs, multi-type matchers and the time slices of a bot are all just more pieces.
//!
//! An analysis that mostly searches takes a whole [`Batch`] of users instead, and advances their [`Cursors`] together,
//! so that their cache misses overlap.

mod batch;
mod byte_codes;
mod chunk;
mod code_order;
mod cursor;
mod cursors;
mod driver;
mod event_list;
mod filter;
mod group_sums;
mod grouper;
mod groups;
mod hashed_groups;
mod key_split;
mod long_gaps;
mod merge;
mod numbering;
mod piece;
mod plan;
mod prefetch;
mod ranks;
mod raw_times;
mod scanner;
mod seeker;
mod series;
pub(crate) mod simd;
mod source;
mod unit;
mod user_filter;
mod users;
mod work_list;

pub(crate) use batch::Batch;
pub(crate) use byte_codes::IdSet;
pub(crate) use chunk::{Chunk, ChunkBuffer};
pub(crate) use cursor::{Cursor, NEVER};
pub(crate) use cursors::{Cursors, Probe};
pub(crate) use driver::{IdentifiedUser, OpenUnit, scan_users, visit_units};
pub(crate) use event_list::ListedEvent;
pub(crate) use group_sums::GroupSums;
pub(crate) use grouper::Grouper;
pub(crate) use groups::Groups;
pub(crate) use key_split::KeySplit;
pub(crate) use merge::SortedRuns;
pub(crate) use piece::{EventId, EventRef, Piece};
pub(crate) use plan::{Plan, Reads, Selection};
pub(crate) use ranks::rank_times;
pub(crate) use raw_times::RawTimes;
pub(crate) use scanner::{BatchScanner, MemoryCheck, Scanner};
pub(crate) use seeker::{Seek, seek_all, seek_near_ends};
pub(crate) use series::Series;
pub(crate) use source::Source;
pub(crate) use users::User;
pub(crate) use work_list::WorkList;
