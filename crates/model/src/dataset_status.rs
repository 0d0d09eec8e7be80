//! Two consequences of the identity rule that no acknowledgement shows: dropped corrections, and ids with several timestamps.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The live rows that were dropped because their event was already stored, or came earlier in the same epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LiveDuplicates {
    /// Their number.
    pub row_count: u64,
    /// Those whose values were compared. Of many duplicates of stored events, only a sample is.
    pub compared_count: u64,
    /// The compared rows that had other values than their event.
    pub correction_count: u64,
    /// Properties in which they differed from stored events.
    pub corrected_properties: BTreeSet<String>,
    /// The first snapshot that includes the last of those rows.
    pub last_correction_snapshot: Option<u64>,
}

impl LiveDuplicates {
    /// Adds the counts of other rows.
    pub fn add(&mut self, other: &Self) {
        self.row_count += other.row_count;
        self.compared_count += other.compared_count;
        self.correction_count += other.correction_count;
        self.corrected_properties.extend(other.corrected_properties.iter().cloned());
        self.last_correction_snapshot = self.last_correction_snapshot.max(other.last_correction_snapshot);
    }

    /// Describes the corrections and their remedy, if there are any.
    pub fn format_warning(&self) -> Option<String> {
        (self.correction_count > 0).then(|| {
            format!(
                "{} of {} compared live duplicates had other values than their event, and were dropped, because a live row never \
                 changes an event; send corrections with a load, which replaces the values of the columns that it has",
                self.correction_count, self.compared_count
            )
        })
    }
}

/// The events that have the user, the type and the `event_id` or declared key of another event.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RepeatedIds {
    /// The events that were checked, which are all those of some users.
    pub checked_event_count: u64,
    /// The checked events that repeat an id. The first event of each id does not count.
    pub event_count: u64,
    /// Names two events with one id.
    pub example: Option<String>,
}

impl RepeatedIds {
    /// Adds the counts of other users.
    pub fn add(&mut self, other: Self) {
        self.checked_event_count += other.checked_event_count;
        self.event_count += other.event_count;
        self.example = self.example.take().or(other.example);
    }

    /// Describes the repeated ids and their remedy, if there are any.
    pub fn format_warning(&self) -> Option<String> {
        Some(format!(
            "{} of {} checked events repeat the user, type and id of an event with another timestamp, so both count; for example, \
             {}. If these are retries, send each with its original timestamp, and remove the copies with delete, or with load \
             --replace-from and --replace-to",
            self.event_count,
            self.checked_event_count,
            self.example.as_ref()?
        ))
    }
}

/// The state of a dataset's events.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct DatasetStatus {
    /// The snapshot that was checked.
    pub snapshot: u64,
    /// The dropped live rows since the dataset was created.
    pub live_duplicates: LiveDuplicates,
    /// The ids that have several timestamps in the snapshot.
    pub repeated_ids: RepeatedIds,
    /// Describes each finding, with its remedy.
    pub warnings: Vec<String>,
}
