//! The bodies of schedules, which refresh an audience or write the result of a report at fixed times.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

/// Creates or changes a schedule. It has exactly one of `audience` and `output`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScheduleDefinition {
    /// The interval, such as `1h` or `7d`. One under a minute needs the role `admin`.
    pub every: String,
    /// The due time from which the intervals count: in RFC 3339, or a local date and time. The default is now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<String>,
    /// The IANA zone of `start`, in which an interval of whole days keeps its time of day. The default is UTC.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timezone: Option<String>,
    /// The audience to refresh.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub audience: Option<ScheduledAudience>,
    /// The files to write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output: Option<ScheduledOutput>,
}

/// An audience that each run saves.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScheduledAudience {
    /// Its name.
    pub name: String,
    /// A query of the type `users`, or with a `sample`.
    #[schema(value_type = Object)]
    pub query: Box<RawValue>,
}

/// A report whose flat result each run writes to `LOCATION/DATASET/SCHEDULE/DUE_TIME.FORMAT`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScheduledOutput {
    /// The name of the report.
    pub report: String,
    /// Pairs of the name of a parameter and a value.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Vec<String>>)]
    pub arguments: Vec<(String, String)>,
    /// An S3 prefix within the nodes' `--allow-output`.
    pub location: String,
    /// `csv` (default), `parquet`, `arrow` or `ndjson`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<String>,
}

/// A stored schedule.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Schedule {
    /// Its name, which is unique in its dataset.
    pub name: String,
    /// The name of the token with whose rights it runs.
    pub owner: String,
    /// When that token expires, in RFC 3339.
    pub expires_at: Option<String>,
    /// What it does, and when.
    pub definition: ScheduleDefinition,
    /// The first due time without a finished run, in RFC 3339.
    pub next_due_at: String,
    /// The due time of the last finished run, in RFC 3339.
    pub last_due_at: Option<String>,
    /// Present if that run failed.
    pub last_error: Option<String>,
}

/// The schedules of a dataset.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ScheduleList {
    /// The schedules, by name.
    pub schedules: Vec<Schedule>,
}
