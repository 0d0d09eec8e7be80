//! The JSON bodies, headers and tokens of the HTTP interface. `docs/http-api.md` lists the endpoints.
//!
//! Requests reject unknown fields. Responses accept them, so that an older client can read a newer node.

mod cluster;
mod dashboards;
mod datasets;
mod deletions;
mod exports;
mod loads;
mod parameters;
mod pins;
mod reports;
mod revocations;
mod schedules;
mod scheduling;
mod sources;
mod sql;
mod tables;
mod token;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::cluster::*;
pub use self::dashboards::*;
pub use self::datasets::*;
pub use self::deletions::*;
pub use self::exports::*;
pub use self::loads::*;
pub use self::parameters::*;
pub use self::pins::*;
pub use self::reports::*;
pub use self::revocations::*;
pub use self::schedules::*;
pub use self::scheduling::*;
pub use self::sources::*;
pub use self::sql::*;
pub use self::tables::*;
pub use self::token::*;

/// The request header that makes a commit safe to repeat.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// The response header of an export that names its snapshot.
pub const SNAPSHOT_HEADER: &str = "userseq-snapshot";
/// The response header of a flat result that has its watermark.
pub const WATERMARK_HEADER: &str = "userseq-watermark";
/// The response header of a flat result that has its `lag_seconds`.
pub const LAG_HEADER: &str = "userseq-lag-seconds";
/// The response header of an export that says that its dataset or table has lost rows.
pub const WARNING_HEADER: &str = "userseq-warning";
/// The content type of a slice that a loader has already sorted and encoded.
pub const SLICE_CONTENT_TYPE: &str = "application/vnd.userseq.slice";
/// The size limit of a live batch or a slice, as sent.
pub const MAX_EVENT_BODY_BYTES: usize = 128 << 20;

/// The body of every response whose status is not 2xx.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// The code and message.
    pub error: userseq_model::Error,
}

/// The body of a response that has nothing to report.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Empty {}

/// The acknowledgement of a live batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Commit {
    /// The position of the commit. Pass it as `min_snapshot` to read the commit.
    pub sequence: u64,
    /// The number of rows received, duplicates included.
    pub event_count: u64,
    /// The rows that were dropped because an earlier row of the batch has their identity and other values.
    #[serde(default)]
    pub conflict_count: u64,
    /// See [`Dataset::identity_warning`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity_warning: Option<String>,
}

/// The answer to a request that had files or a body read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadReport<T> {
    /// What became of the events.
    #[serde(flatten)]
    pub outcome: T,
    /// The number of decimals that had more than 12 places and were rounded. Absent if there were none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub rounded_value_count: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// The queries that one node is coordinating and that the caller may cancel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryList {
    /// The queries, longest running first.
    pub queries: Vec<RunningQuery>,
}

/// A query in progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RunningQuery {
    /// The id that cancels it.
    pub id: String,
    /// The dataset that it reads.
    pub dataset: String,
    /// The name in the token of whoever sent it.
    pub caller: String,
    /// The time since it arrived.
    pub elapsed_seconds: f64,
    /// Its JSON text.
    pub query: String,
}
