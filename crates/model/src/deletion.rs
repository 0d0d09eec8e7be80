//! Which events a deletion commit removes.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, EventSelection, Result, Timestamp, format_timestamp};

/// The most users that one commit erases. Every node holds the list until the commit leaves the log.
pub const MAX_ERASED_USER_COUNT: usize = 10_000;
/// The most bytes of user ids in one commit.
pub const MAX_ERASED_USER_ID_BYTES: usize = 1 << 20;

/// Selects among the events of earlier commits. Events of later commits are never affected.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeletionFilter {
    /// The events of the users with exactly these ids, spelled as [`crate::Id`] displays them.
    Users(BTreeSet<String>),
    /// The events whose timestamp is less than this one.
    Before(Timestamp),
    /// The events in a time range that pass a matcher.
    Events(EventSelection),
}

impl DeletionFilter {
    /// Fails if the list of users is empty or exceeds the limits of one commit.
    pub fn validate(&self) -> Result<()> {
        let Self::Users(user_ids) = self else { return Ok(()) };
        let (user_count, byte_count) = (user_ids.len(), user_ids.iter().map(String::len).sum::<usize>());
        if !(1..=MAX_ERASED_USER_COUNT).contains(&user_count) || byte_count > MAX_ERASED_USER_ID_BYTES {
            return Err(Error::invalid_request(format!(
                "user_ids must have 1 to {MAX_ERASED_USER_COUNT} ids of at most {MAX_ERASED_USER_ID_BYTES} bytes in \
                 total, not {user_count} ids of {byte_count} bytes"
            )));
        }
        Ok(())
    }
}

/// Omits the user ids, so that no log can keep them.
impl fmt::Debug for DeletionFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Users(user_ids) => write!(formatter, "the events of {} users", user_ids.len()),
            Self::Before(cutoff) => write!(formatter, "the events before {}", format_timestamp(*cutoff)),
            Self::Events(selection) => selection.fmt(formatter),
        }
    }
}
