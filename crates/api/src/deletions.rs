//! The bodies of deletions.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use userseq_model::{
    BoundRounding, DeletionFilter, Error, EventSelection, Schema, TimeBound, format_bounds, format_timestamp,
};
use utoipa::ToSchema;

use super::parse_rounded_range;

/// A user id. An integer equals its decimal spelling.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "expected a string or an integer")]
pub enum UserId {
    /// Any id.
    Text(String),
    /// A signed 64-bit integer.
    Integer(i64),
    /// An unsigned 64-bit integer, such as a hash.
    Unsigned(u64),
}

/// Deletes events of earlier commits. It has `user_ids`, or `before`, or any of the other fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeletionRequest {
    /// The users whose events are erased.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user_ids: Option<Vec<UserId>>,
    /// The time, in RFC 3339, before which all events are deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub before: Option<String>,
    /// The start of the range whose events are deleted, in RFC 3339 or as a date in UTC.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// The first instant after that range.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<String>,
    /// A matcher that the deleted events must pass.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub events: Option<Box<RawValue>>,
}

impl From<&DeletionFilter> for DeletionRequest {
    fn from(filter: &DeletionFilter) -> Self {
        match filter {
            DeletionFilter::Users(user_ids) => {
                Self { user_ids: Some(user_ids.iter().cloned().map(UserId::Text).collect()), ..Self::default() }
            }
            DeletionFilter::Before(cutoff) => Self { before: Some(format_timestamp(*cutoff)), ..Self::default() },
            DeletionFilter::Events(events) => {
                let [from, to] = format_bounds(events.range());
                let matcher = RawValue::from_string(events.matcher_json().to_owned()).expect("a matcher is valid JSON");
                Self { from, to, events: Some(matcher), ..Self::default() }
            }
        }
    }
}

impl DeletionRequest {
    /// Validates the request for a dataset with `schema`.
    pub fn into_filter(self, schema: &Schema) -> Result<DeletionFilter, Error> {
        let spell_id = |user_id| match user_id {
            UserId::Text(text) => text,
            UserId::Integer(value) => value.to_string(),
            UserId::Unsigned(value) => value.to_string(),
        };
        let has_selection = self.from.is_some() || self.to.is_some() || self.events.is_some();
        // No dataset knows whether its events have lost digits.
        let rounding = BoundRounding::Refuse;
        match (self.user_ids, self.before, has_selection) {
            (Some(user_ids), None, false) => Ok(DeletionFilter::Users(user_ids.into_iter().map(spell_id).collect())),
            (None, Some(time), false) => {
                let cutoff = TimeBound::parse_rfc_3339(&time).and_then(|bound| bound.round(rounding));
                cutoff.map(DeletionFilter::Before).map_err(|error| error.with_context("before"))
            }
            (None, None, true) => {
                let range = parse_rounded_range(self.from.as_deref(), self.to.as_deref(), rounding)?;
                let selection = EventSelection::new(range, self.events.as_deref().map(RawValue::get), schema)?;
                selection.check_unambiguous().map(|()| DeletionFilter::Events(selection))
            }
            _ => Err(Error::invalid_request(
                "a deletion must have either user_ids or before, or else any of from, to and events",
            )),
        }
    }
}

/// The acknowledgement of a deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletionCommit {
    /// The first snapshot without the deleted events.
    pub sequence: u64,
}

/// The deletions of a dataset in the last day, expiries included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletionList {
    /// The deletions, oldest first.
    pub deletions: Vec<DeletionSummary>,
}

/// The last erasure of users under one dataset name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LastErasure {
    /// The cluster whose commits `sequence` counts, with a suffix that each override of its quorum changes.
    pub cluster_id: String,
    /// The commit of the erasure, or null if there has been none.
    pub sequence: Option<u64>,
}

/// A committed deletion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletionSummary {
    /// The first snapshot without the deleted events.
    pub sequence: u64,
    /// The number of users that an erasure listed.
    pub user_count: Option<u64>,
    /// The cutoff of an expiry, or the end of a deleted range.
    pub before: Option<String>,
    /// The start of a deleted range.
    pub from: Option<String>,
}

/// Sets or removes the time to live of a dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TimeToLive {
    /// A duration such as `90d`, or null to keep events forever.
    #[serde(deserialize_with = "Option::deserialize")]
    pub time_to_live: Option<String>,
}

/// Whether the bytes of the events that were deleted up to a sequence have left the cluster's disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PurgeStatus {
    /// Whether every member has confirmed it.
    pub is_complete: bool,
    /// The members that have not.
    pub pending_nodes: Vec<PendingNode>,
}

/// A member that has not confirmed a purge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingNode {
    /// Its advertised address.
    pub address: String,
    /// What it still has, or why it did not answer.
    pub reason: String,
}
