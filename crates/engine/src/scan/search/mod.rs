//! Searches the events of many users by time, together, so that their cache misses overlap.

pub(super) mod cursor;
pub(super) mod cursors;
pub(super) mod ranks;
pub(super) mod seeker;
pub(super) mod work_list;
