//! The answers to queries and their JSON form.

use std::collections::BTreeMap;
use std::ops::Not;

use jiff::civil::Date;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;

use crate::CriticalPath;
use crate::query::{AttributionModel, CreditMeasure, QueryType};
use crate::{
    Amount, Error, ErrorCode, MIN_TIMESTAMP, Measure, Period, Result, Timestamp, Value, format_timestamp,
    parse_timestamp,
};

/// One group and period of a count.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CountRow {
    /// The values of the breakdown.
    pub group: Vec<Value>,
    /// The first date of the period or the start of the hour, if the query has an interval.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub period: Option<Period>,
    /// The number of events.
    pub events: u64,
    /// The number of distinct users.
    pub users: u64,
    /// The sum of the property, if the query asks for one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sum: Option<Amount>,
    /// The statistics of each property in the query's `measures`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub measures: Vec<Measure>,
    /// Whether events after `complete_until` can still change the row.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub open: bool,
    /// Whether `from` or `to` cuts the period.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub partial: bool,
}

/// One group and period of a funnel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FunnelRow {
    /// The values of the breakdown.
    pub group: Vec<Value>,
    /// The first date of the period or the start of the hour, if the query has an interval.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub period: Option<Period>,
    /// The number of users who reach each step.
    pub users: Vec<u64>,
    /// How long the users who reach the last step took, if the query asks for it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_to_convert: Option<TimeToConvert>,
    /// Whether events after `complete_until` can still change the row.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub open: bool,
    /// Whether `from` or `to` cuts the period.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub partial: bool,
}

/// The durations from the first to the last step of a funnel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TimeToConvert {
    /// Their mean; `None` if nobody reaches the last step.
    pub mean_seconds: Option<Amount>,
    /// Their histogram.
    pub buckets: Vec<DurationBucket>,
}

/// The users whose duration is below a bound, and not below that of the previous bucket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct DurationBucket {
    /// The bound; `None` in the last bucket.
    pub below_seconds: Option<Amount>,
    /// The number of users.
    pub users: u64,
}

/// One group of a frequency analysis.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FrequencyRow {
    /// The values of the breakdown.
    pub group: Vec<Value>,
    /// The number of users with at least one event.
    pub reach: u64,
    /// The sum of their frequencies.
    pub events: u64,
    /// The number of users with each frequency from 1; the last entry includes all higher ones.
    pub users: Vec<u64>,
    /// The converters among them, if the query has a conversion.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub converters: Option<Vec<u64>>,
}

impl FrequencyRow {
    /// Returns, for each frequency, the number of events after which its converters could have converted: those that
    /// were a user's n-th, and in the last bucket all later ones too.
    pub fn count_exposures(&self) -> Vec<u64> {
        let (mut user_count, mut event_count) = (self.reach, self.events);
        let count_bucket = |(index, bucket_user_count): (usize, &u64)| {
            let exposure_count = if index + 1 == self.users.len() { event_count } else { user_count };
            user_count = user_count.saturating_sub(*bucket_user_count);
            event_count = event_count.saturating_sub(exposure_count);
            exposure_count
        };
        self.users.iter().enumerate().map(count_bucket).collect()
    }
}

/// One group and cohort of a retention analysis.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RetentionRow {
    /// The values of the breakdown.
    pub group: Vec<Value>,
    /// The first date of the cohort's period.
    #[cfg_attr(feature = "openapi", schema(value_type = String, format = Date))]
    pub cohort: Date,
    /// The number of users in the cohort.
    pub cohort_size: u64,
    /// The number of users who return in each period.
    pub users: Vec<u64>,
    /// How many of those periods ended at or before `complete_until`.
    pub complete_periods: usize,
    /// Whether the counts of complete periods can still grow too, as under `on_or_after`.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub open: bool,
    /// Whether `from` or `to` cuts the cohort's period.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub partial: bool,
}

/// One path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PathRow {
    /// The labels, starting with the anchor's.
    pub path: Vec<String>,
    /// The number of users whose path it is.
    pub users: u64,
}

/// All paths, summed by step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Flows {
    /// Ordered by step, then by kind, then by users (most first, ties by label).
    pub nodes: Vec<FlowNode>,
    /// Ordered by source, then by target.
    pub links: Vec<FlowLink>,
}

/// Some of the users at one step of their paths.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FlowNode {
    /// The index in a path; the anchor is step 0.
    pub step: usize,
    /// Which users.
    pub kind: FlowNodeKind,
    /// The label, if `kind` is `label`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    /// The number of users.
    pub users: u64,
}

/// Which users a [`FlowNode`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum FlowNodeKind {
    /// Those with one of the step's most common labels.
    Label,
    /// Those with any other label.
    Other,
    /// Those whose last label is at the previous step.
    End,
}

/// The users who are in two nodes of consecutive steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FlowLink {
    /// The index of the node of the lower step.
    pub source: usize,
    /// The index of the other node.
    pub target: usize,
    /// The number of users.
    pub users: u64,
}

/// The credit of one group under one model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AttributionRow {
    /// The model.
    pub model: AttributionModel,
    /// The values of the breakdown.
    pub group: Vec<Value>,
    /// The first date of the conversions' period, if the query has an interval.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>))]
    pub period: Option<Period>,
    /// The share of conversions.
    pub conversions: Amount,
    /// The share of their value.
    pub value: Amount,
    /// Whether events after `complete_until` can still change the row.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub open: bool,
    /// Whether `from` or `to` cuts the period.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub partial: bool,
}

/// A number of conversions and their value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Credit {
    /// The number of conversions.
    pub conversions: Amount,
    /// Their value.
    pub value: Amount,
}

impl Credit {
    /// Returns the field that `measure` names.
    pub fn get_measure(self, measure: CreditMeasure) -> Amount {
        match measure {
            CreditMeasure::Conversions => self.conversions,
            CreditMeasure::Value => self.value,
        }
    }
}

/// One of the heaviest users, or of a sample.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct UserRow {
    /// The id as text, whether or not it is a number.
    pub user_id: String,
    /// The number of the user's matching events; absent in a sample.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub events: Option<u64>,
}

/// One event of a timeline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TimelineRow {
    /// The time in RFC 3339.
    pub timestamp: String,
    /// The name of the type.
    pub event_type: String,
    /// The id that the producer gave, if any.
    pub event_id: Option<String>,
    /// The non-null properties.
    pub properties: BTreeMap<String, Value>,
}

/// The part of a response that depends only on the query, the snapshot and `complete_until`.
///
/// Rows are ordered by model, then by the size of their group (largest first, ties by value), then by period.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(untagged)]
#[expect(missing_docs, reason = "`truncated` is whether `limit` removed rows; the other fields are named in full")]
pub enum QueryResult {
    Count {
        rows: Vec<CountRow>,
        truncated: bool,
    },
    Funnel {
        rows: Vec<FunnelRow>,
        truncated: bool,
    },
    Retention {
        rows: Vec<RetentionRow>,
        truncated: bool,
    },
    Paths {
        rows: Vec<PathRow>,
        truncated: bool,
        total_users: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        flows: Option<Flows>,
    },
    Attribution {
        rows: Vec<AttributionRow>,
        truncated: bool,
        total: Credit,
        unattributed: Credit,
    },
    Frequency {
        rows: Vec<FrequencyRow>,
        truncated: bool,
    },
    Users {
        rows: Vec<UserRow>,
        truncated: bool,
    },
    Timeline {
        rows: Vec<TimelineRow>,
        truncated: bool,
        total_events: u64,
    },
}

/// What a query cost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct QueryStats {
    /// Wall time on the coordinating node.
    pub elapsed_seconds: f64,
    /// CPU time of the scans on all nodes.
    pub cpu_seconds: f64,
    /// The number of events in the snapshot, whether or not the query read them.
    pub event_count: u64,
    /// Whether the caller's token has a row filter. `event_count` is then 0, since it would count the events of others.
    #[serde(skip_serializing_if = "Not::not")]
    pub has_row_filter: bool,
    /// The number of nodes that scanned.
    pub node_count: u64,
    /// The number of scatter and merge rounds.
    pub round_count: u64,
    /// How many times a replica scanned the end of a slower one's share.
    pub takeover_count: u64,
    /// The bytes of partial aggregates sent between nodes.
    pub bytes_sent: u64,
    /// The size of the largest partial aggregate that one node sent, summed over the rounds.
    pub largest_reply_bytes: u64,
    /// Where the wall time went.
    pub critical_path: CriticalPath,
}

/// The response to a query.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct QueryResponse {
    /// The last sequence in the snapshot.
    pub snapshot: u64,
    /// Every commit acknowledged before this time is in the snapshot.
    #[serde(serialize_with = "serialize_timestamp")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, format = DateTime))]
    pub watermark: Timestamp,
    /// The greatest timestamp in the commits of the snapshot that is not later than its own commit, and at most the
    /// watermark. `None` if there is no such event.
    #[serde(serialize_with = "serialize_optional_timestamp")]
    #[cfg_attr(feature = "openapi", schema(value_type = Option<String>, format = DateTime, required))]
    pub complete_until: Option<Timestamp>,
    /// Whether the window of the last funnel attempts or paths ends after `complete_until`. That of a backward path ends at its anchor.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub open: bool,
    /// The time of the response minus the watermark.
    pub lag_seconds: f64,
    /// The rows and totals.
    #[serde(flatten)]
    pub result: QueryResult,
    /// Remarks on the query, such as event types that the dataset lacks.
    pub warnings: Vec<String>,
    /// What the query cost.
    pub stats: QueryStats,
}

fn serialize_timestamp<S: Serializer>(timestamp: &Timestamp, serializer: S) -> std::result::Result<S::Ok, S::Error> {
    serializer.serialize_str(&format_timestamp(*timestamp))
}

fn serialize_optional_timestamp<S: Serializer>(
    timestamp: &Option<Timestamp>,
    serializer: S,
) -> std::result::Result<S::Ok, S::Error> {
    timestamp.map(format_timestamp).serialize(serializer)
}

#[derive(Deserialize)]
struct ResultFields<'a> {
    #[serde(borrow)]
    rows: &'a RawValue,
    truncated: bool,
    #[serde(default)]
    total_users: u64,
    flows: Option<Flows>,
    #[serde(default)]
    total_events: u64,
    #[serde(default)]
    total: Credit,
    #[serde(default)]
    unattributed: Credit,
}

#[derive(Deserialize)]
struct ResponseFields {
    snapshot: u64,
    watermark: String,
    complete_until: Option<String>,
    #[serde(default)]
    open: bool,
    lag_seconds: f64,
    warnings: Vec<String>,
    stats: QueryStats,
}

fn decode_json<'a, T: Deserialize<'a>>(json: &'a str) -> Result<T> {
    serde_json::from_str(json).map_err(|error| Error::new(ErrorCode::Internal, format!("invalid response: {error}")))
}

impl QueryResult {
    /// Returns whether a limit removed rows.
    pub fn is_truncated(&self) -> bool {
        match *self {
            Self::Count { truncated, .. }
            | Self::Funnel { truncated, .. }
            | Self::Retention { truncated, .. }
            | Self::Paths { truncated, .. }
            | Self::Attribution { truncated, .. }
            | Self::Frequency { truncated, .. }
            | Self::Users { truncated, .. }
            | Self::Timeline { truncated, .. } => truncated,
        }
    }

    /// Parses the JSON of a result or a response. JSON rows do not name their type, so the caller does.
    pub fn from_json(query_type: QueryType, json: &str) -> Result<Self> {
        let ResultFields { rows, truncated, total_users, flows, total_events, total, unattributed } =
            decode_json(json)?;
        let rows = rows.get();
        Ok(match query_type {
            QueryType::Count => Self::Count { rows: decode_json(rows)?, truncated },
            QueryType::Funnel => Self::Funnel { rows: decode_json(rows)?, truncated },
            QueryType::Retention => Self::Retention { rows: decode_json(rows)?, truncated },
            QueryType::Frequency => Self::Frequency { rows: decode_json(rows)?, truncated },
            QueryType::Paths => Self::Paths { rows: decode_json(rows)?, truncated, total_users, flows },
            QueryType::Attribution => Self::Attribution { rows: decode_json(rows)?, truncated, total, unattributed },
            QueryType::Users => Self::Users { rows: decode_json(rows)?, truncated },
            QueryType::Timeline => Self::Timeline { rows: decode_json(rows)?, truncated, total_events },
        })
    }
}

impl QueryResponse {
    /// Returns `complete_until`, or a time before every event if there is none.
    pub fn get_complete_until(&self) -> Timestamp {
        self.complete_until.unwrap_or(MIN_TIMESTAMP)
    }

    /// Parses the JSON of a response to a query of `query_type`.
    pub fn from_json(query_type: QueryType, json: &str) -> Result<Self> {
        let ResponseFields { snapshot, watermark, complete_until, open, lag_seconds, warnings, stats } =
            decode_json(json)?;
        let result = QueryResult::from_json(query_type, json)?;
        let complete_until = complete_until.as_deref().map(parse_timestamp).transpose()?;
        Ok(Self {
            snapshot,
            watermark: parse_timestamp(&watermark)?,
            complete_until,
            open,
            lag_seconds,
            result,
            warnings,
            stats,
        })
    }
}
