//! Presents the runs of a snapshot to an analysis, one user at a time.
//!
//! An analysis names the kinds of events that it reads, its *selections*. For each user and selection it receives a
//! [`Series`]: the time-sorted row ranges, or [`Piece`]s, that hold such events, one per event type and block. Pieces
//! are never merged or decoded in advance. An analysis either searches them by time, or streams them in [`Chunk`]s.
//! So delta runs, multi-type matchers and the time slices of a bot are all just more pieces.
//!
//! An analysis that mostly searches takes a whole [`UserBatch`] of users instead, and advances their [`Cursors`] together,
//! so that their cache misses overlap.

mod bitmap;
mod conditions;
mod driver;
mod events;
mod grouping;
mod numbers;
mod occupied_times;
mod plan;
mod search;
pub(crate) mod simd;
mod users;

pub(crate) use bitmap::{Bitmap, WORD_BITS, iter_bits, iter_word_bits};
pub(crate) use conditions::byte_codes::IdSet;
pub(crate) use conditions::filter::MASK_ROWS;
pub(crate) use conditions::texts::is_text_match;
pub(crate) use driver::scanner::{BatchScanner, MemoryCheck, Scanner};
pub(crate) use driver::unit::UnitPart;
pub(crate) use driver::{IdentifiedUser, OpenUnit, run_scanners, scan_users, visit_units};
pub(crate) use events::chunk::{Chunk, ChunkBuffer, split_rows};
pub(crate) use events::event_list::ListedEvent;
pub(crate) use events::merge::SortedRuns;
pub(crate) use events::piece::{EventId, EventRef, Piece};
pub(crate) use events::raw_times::RawTimes;
pub(crate) use events::series::Series;
pub(crate) use events::source::Source;
pub(crate) use grouping::event_sums::EventSums;
pub(crate) use grouping::group_selector::GroupSelector;
pub(crate) use grouping::group_sums::{GroupSums, PARTITION_COUNT, Row, find_partitions};
pub(crate) use grouping::grouper::Grouper;
pub(crate) use grouping::groups::Groups;
pub(crate) use grouping::id_layout::IdLayout;
pub(crate) use grouping::id_table::{IdTable, SharedIdTables};
pub(crate) use grouping::key_split::KeySplit;
pub(crate) use grouping::local_key::{KeyReader, LocalKey, MAX_VALUE_WORD_COUNT};
pub(crate) use grouping::run_sums::{CodeColumns, RunSums};
pub(crate) use grouping::slots::{SlotBuffers, Slots};
pub(crate) use plan::{Plan, Reads, Selection};
pub(crate) use search::cursor::{Cursor, NEVER};
pub(crate) use search::cursors::{Cursors, Probe};
pub(crate) use search::ranks::{SEARCH_LANES, rank_times};
pub(crate) use search::seeker::{Seek, seek_all, seek_near_ends};
pub(crate) use search::work_list::WorkList;
pub(crate) use users::User;
pub(crate) use users::batch::UserBatch;
pub(crate) use users::finder::{EventFinder, GroupReader, Probes, UserWords, fill_times};
pub(crate) use users::single_entries::SingleEntries;
pub(crate) use users::small_users::{MAX_SMALL_USER_ROWS, RowUsers};
pub(crate) use users::user_set::UserSet;
