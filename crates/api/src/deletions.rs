//! The bodies of deletions.

use serde::{Deserialize, Serialize};
use userseq_model::{DeletionFilter, Error, format_timestamp, parse_timestamp};
use utoipa::ToSchema;

/// A user id. An integer equals its decimal spelling.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "expected a string or an integer")]
pub enum UserId {
    /// Any id.
    Text(String),
    /// A signed 64-bit integer.
    Integer(i64),
}

/// Deletes events of earlier commits. It has exactly one field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeletionRequest {
    /// The users whose events are erased.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user_ids: Option<Vec<UserId>>,
    /// The time, in RFC 3339, before which all events are deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub before: Option<String>,
}

impl From<&DeletionFilter> for DeletionRequest {
    fn from(filter: &DeletionFilter) -> Self {
        match filter {
            DeletionFilter::Users(user_ids) => {
                Self { user_ids: Some(user_ids.iter().cloned().map(UserId::Text).collect()), before: None }
            }
            DeletionFilter::Before(cutoff) => Self { user_ids: None, before: Some(format_timestamp(*cutoff)) },
        }
    }
}

impl TryFrom<DeletionRequest> for DeletionFilter {
    type Error = Error;

    fn try_from(request: DeletionRequest) -> Result<Self, Error> {
        let spell_id = |user_id| match user_id {
            UserId::Text(text) => text,
            UserId::Integer(value) => value.to_string(),
        };
        match (request.user_ids, request.before) {
            (Some(user_ids), None) => Ok(Self::Users(user_ids.into_iter().map(spell_id).collect())),
            (None, Some(time)) => {
                parse_timestamp(&time).map(Self::Before).map_err(|error| error.with_context("before"))
            }
            _ => Err(Error::invalid_request("a deletion must have either user_ids or before")),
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

/// A committed deletion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletionSummary {
    /// The first snapshot without the deleted events.
    pub sequence: u64,
    /// The number of users that an erasure listed.
    pub user_count: Option<u64>,
    /// The cutoff of an expiry.
    pub before: Option<String>,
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
