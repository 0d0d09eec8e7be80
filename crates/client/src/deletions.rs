//! The endpoints that delete events, and their JSON bodies.

use std::convert::identity;

use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize};
use userseq_model::{DeletionFilter, Error, format_timestamp, parse_timestamp};
use utoipa::ToSchema;

use crate::wire::{Dataset, IDEMPOTENCY_KEY_HEADER};
use crate::{Client, ClientError, generate_idempotency_key};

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

impl Client {
    /// Deletes the events of earlier commits that match `filter`.
    pub async fn delete_events(&self, dataset: &str, filter: &DeletionFilter) -> Result<DeletionCommit, ClientError> {
        let (key, body) = (generate_idempotency_key(), DeletionRequest::from(filter));
        let customize = |request: RequestBuilder| request.header(IDEMPOTENCY_KEY_HEADER, &key).json(&body);
        self.fetch((Method::POST, &["datasets", dataset, "deletions"]), customize).await
    }

    /// Removes a dataset with all its events.
    pub async fn drop_dataset(&self, dataset: &str) -> Result<DeletionCommit, ClientError> {
        let key = generate_idempotency_key();
        self.fetch((Method::DELETE, &["datasets", dataset]), |request| request.header(IDEMPOTENCY_KEY_HEADER, &key))
            .await
    }

    /// Sets the age, such as `90d`, at which the events of a dataset are deleted. `None` keeps them forever.
    pub async fn set_time_to_live(&self, dataset: &str, time_to_live: Option<&str>) -> Result<Dataset, ClientError> {
        let body = TimeToLive { time_to_live: time_to_live.map(str::to_owned) };
        self.fetch((Method::PUT, &["datasets", dataset, "time-to-live"]), |request| request.json(&body)).await
    }

    /// Returns whether the bytes of the events that were deleted up to `sequence` have left every disk.
    pub async fn get_purge_status(&self, sequence: u64) -> Result<PurgeStatus, ClientError> {
        self.fetch((Method::GET, &["cluster", "purges", &sequence.to_string()]), identity).await
    }
}
