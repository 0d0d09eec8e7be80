//! The JSON form of a query, for the OpenAPI document.
//!
//! Nothing is parsed into these types: [`userseq_model::Query::parse`] needs the dataset's schema. A test checks that
//! they list exactly the fields that it accepts.
#![expect(dead_code, reason = "only the schemas are used")]

use serde::Deserialize;
use userseq_api::UserId;
use userseq_model::Value;
use userseq_model::query::{
    Attempts, AttributionModel, CreditMeasure, Direction, Interval, Operator, RetentionMode, StepOrder,
};
use utoipa::ToSchema;

/// A query. `docs/queries.md` defines each type, and `docs/limits.md` the limits.
#[derive(Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum Query {
    Count(CountQuery),
    Funnel(FunnelQuery),
    Retention(RetentionQuery),
    Paths(PathsQuery),
    Attribution(AttributionQuery),
    Frequency(FrequencyQuery),
    Users(UsersQuery),
    Timeline(TimelineQuery),
}

/// A whole number and a unit. A day is 24 hours.
#[derive(Deserialize, ToSchema)]
#[schema(pattern = "^[0-9]+(us|ms|s|m|h|d)$", examples("30d"))]
pub(super) struct Duration(String);

/// One name or a list of names.
#[derive(Deserialize, ToSchema)]
#[serde(untagged)]
pub(super) enum Names {
    One(String),
    List(Vec<String>),
}

/// The fields of every query.
#[derive(Deserialize, ToSchema)]
pub(super) struct CommonFields {
    /// The start of the range: an RFC 3339 instant, or a date or local time in `timezone`.
    from: Option<String>,
    /// The exclusive end of the range, in the same forms.
    to: Option<String>,
    /// The IANA zone of dates and calendar periods; UTC by default.
    timezone: Option<String>,
    /// The conditions that a user must all pass.
    user_filters: Option<Vec<UserFilter>>,
    /// The most groups, paths, users or events to return.
    limit: Option<u32>,
    /// Waits until this sequence is visible.
    min_snapshot: Option<u64>,
    /// Reads exactly a snapshot that an earlier query returned.
    snapshot: Option<u64>,
    timeout: Option<Duration>,
    /// `false` bypasses every cache of results and partial results.
    cache: Option<bool>,
}

/// The fields of every query whose rows are groups.
#[derive(Deserialize, ToSchema)]
pub(super) struct GroupedFields {
    #[serde(flatten)]
    common: CommonFields,
    /// The properties that group the rows.
    breakdown: Option<Names>,
    sample: Option<Sample>,
}

/// Selects the events that have one of the types and pass all conditions.
#[derive(Deserialize, ToSchema)]
pub(super) struct Matcher {
    /// The accepted types; any by default.
    event: Option<Names>,
    r#where: Option<Vec<Condition>>,
}

/// A test of a property or of `event_type`.
#[derive(Deserialize, ToSchema)]
pub(super) struct Condition {
    property: String,
    op: Operator,
    #[schema(required = false)]
    value: Operand,
}

/// A list for `in` and `not_in`, nothing for `is_null` and `is_not_null`, and one value otherwise.
#[derive(Deserialize, ToSchema)]
#[serde(untagged)]
pub(super) enum Operand {
    One(Value),
    List(Vec<Value>),
}

/// Keeps the users whose number of matches in the range is within the bounds.
#[derive(Deserialize, ToSchema)]
pub(super) struct UserFilter {
    #[serde(flatten)]
    matcher: Matcher,
    /// 1 by default, or 0 if `max_count` is given.
    min_count: Option<u64>,
    max_count: Option<u64>,
}

/// Counts events and their distinct users.
#[derive(Deserialize, ToSchema)]
pub(super) struct CountQuery {
    #[serde(flatten)]
    common: GroupedFields,
    events: Option<Matcher>,
    interval: Option<Interval>,
    /// A numeric property to sum.
    sum: Option<String>,
}

/// Counts the users who reach each step of a sequence.
#[derive(Deserialize, ToSchema)]
pub(super) struct FunnelQuery {
    #[serde(flatten)]
    common: GroupedFields,
    steps: Vec<Step>,
    /// The longest time from the first step to the last.
    window: Option<Duration>,
    interval: Option<Interval>,
    exclude: Option<Vec<Exclusion>>,
    hold_constant: Option<HoldConstant>,
    order: Option<StepOrder>,
    attempts: Option<Attempts>,
    /// The step that the breakdown reads, from 1.
    breakdown_step: Option<u32>,
    time_to_convert: Option<DurationBounds>,
}

/// A step of a funnel.
#[derive(Deserialize, ToSchema)]
pub(super) struct Step {
    #[serde(flatten)]
    matcher: Matcher,
    /// The longest time since the previous step.
    within: Option<Duration>,
}

/// Forbids matches strictly between the timestamps of two consecutive steps.
#[derive(Deserialize, ToSchema)]
pub(super) struct Exclusion {
    #[serde(flatten)]
    matcher: Matcher,
    /// The earlier step, from 1.
    after_step: u32,
}

/// Requires consecutive steps to carry one non-null value.
#[derive(Deserialize, ToSchema)]
pub(super) struct HoldConstant {
    property: String,
    /// The steps, from 1; all by default.
    steps: Option<Vec<u32>>,
}

/// The increasing upper bounds of a histogram's buckets, or `true` for the default ones.
#[derive(Deserialize, ToSchema)]
#[serde(untagged)]
pub(super) enum DurationBounds {
    Default(bool),
    List(Vec<Duration>),
}

/// Counts the users of each cohort who return in later periods.
#[derive(Deserialize, ToSchema)]
pub(super) struct RetentionQuery {
    #[serde(flatten)]
    common: GroupedFields,
    start: Matcher,
    r#return: Matcher,
    interval: Option<Interval>,
    /// The last period to report; period 0 is the cohort's own.
    periods: Option<u32>,
    mode: Option<RetentionMode>,
    /// Whether periods start at each user's own start event.
    rolling: Option<bool>,
}

/// Counts the label sequences that follow or precede an anchor event.
#[derive(Deserialize, ToSchema)]
pub(super) struct PathsQuery {
    #[serde(flatten)]
    common: CommonFields,
    anchor: Matcher,
    direction: Option<Direction>,
    /// The events that extend a path.
    events: Option<Matcher>,
    /// The property that names an event; `event_type` by default.
    label: Option<String>,
    /// The most labels after the anchor's.
    depth: Option<u32>,
    /// The longest time from the anchor.
    window: Option<Duration>,
    /// Whether a label equal to the previous one is skipped; `true` by default.
    collapse_repeats: Option<bool>,
    /// The event that ends a path.
    end: Option<Matcher>,
    /// The longest time between consecutive events of a path.
    idle_gap: Option<Duration>,
    /// Adds `flows` to the response, which name this many labels at each step.
    flows: Option<u32>,
    sample: Option<Sample>,
}

/// Shares each conversion among the touches that precede it.
#[derive(Deserialize, ToSchema)]
pub(super) struct AttributionQuery {
    #[serde(flatten)]
    common: GroupedFields,
    conversion: Matcher,
    /// The numeric property that holds the value of a conversion.
    value: Option<String>,
    touches: Vec<Touch>,
    models: Option<AttributionModels>,
    /// The age at which a touch's weight halves under `time_decay`.
    half_life: Option<Duration>,
    position_weights: Option<PositionWeights>,
    /// Whether a conversion uses up the touches before it.
    reset_on_conversion: Option<bool>,
    /// A property whose non-null value a touch and its conversion must share.
    match_property: Option<String>,
    /// Makes all models list the same groups, ranked by this measure summed over the models.
    rank_by: Option<CreditMeasure>,
    interval: Option<Interval>,
}

/// Events that can receive credit.
#[derive(Deserialize, ToSchema)]
pub(super) struct Touch {
    #[serde(flatten)]
    matcher: Matcher,
    /// The longest time from such an event to a conversion.
    lookback: Option<Duration>,
    /// A conversion takes only the touches of the highest priority that it has any of.
    priority: Option<i32>,
}

/// One model or a list of distinct models; `last_touch` by default.
#[derive(Deserialize, ToSchema)]
#[serde(untagged)]
pub(super) enum AttributionModels {
    One(AttributionModel),
    List(Vec<AttributionModel>),
}

/// The shares of the first and the last touch under `position_based`; 0.4 each by default.
#[derive(Deserialize, ToSchema)]
pub(super) struct PositionWeights {
    first: Option<f64>,
    last: Option<f64>,
}

/// Counts users by how often they had an event, and how many of them converted.
#[derive(Deserialize, ToSchema)]
pub(super) struct FrequencyQuery {
    #[serde(flatten)]
    common: GroupedFields,
    events: Option<Matcher>,
    conversion: Option<Matcher>,
    /// The last bucket holds this frequency and all higher ones.
    max_frequency: Option<u32>,
}

/// Lists the users with the most matching events.
#[derive(Deserialize, ToSchema)]
pub(super) struct UsersQuery {
    #[serde(flatten)]
    common: CommonFields,
    events: Option<Matcher>,
}

/// Lists one page of one user's events.
#[derive(Deserialize, ToSchema)]
pub(super) struct TimelineQuery {
    #[serde(flatten)]
    common: CommonFields,
    user_id: UserId,
    events: Option<Matcher>,
    /// The number of matches before the page.
    offset: Option<u64>,
}

/// Replaces the result by the users behind one of its numbers.
#[derive(Deserialize, ToSchema)]
pub(super) struct Sample {
    /// A JSON pointer to the number, within a selected row or else within the result.
    cell: String,
    /// A JSON pointer to a number to subtract.
    minus: Option<String>,
    rows: Option<Vec<RowSelector>>,
    limit: Option<u32>,
}

/// Selects the rows that have all of the given values.
#[derive(Deserialize, ToSchema)]
pub(super) struct RowSelector {
    group: Option<Vec<Value>>,
    #[schema(format = Date)]
    period: Option<String>,
    #[schema(format = Date)]
    cohort: Option<String>,
    path: Option<Vec<String>>,
    model: Option<AttributionModel>,
    steps: Option<Vec<StepCondition>>,
}

/// A condition on the label at one step of a path, which is null after its end.
#[derive(Deserialize, ToSchema)]
pub(super) struct StepCondition {
    /// The anchor is step 0.
    step: u32,
    r#in: Option<Vec<Option<String>>>,
    not_in: Option<Vec<Option<String>>>,
}
