//! One user's events: where they are stored, and how they are streamed.

pub(super) mod chunk;
pub(super) mod event_list;
pub(super) mod merge;
pub(super) mod piece;
pub(super) mod prefetch;
pub(super) mod raw_times;
pub(super) mod series;
pub(super) mod source;
