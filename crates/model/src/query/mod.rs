//! Queries, parsed from JSON and validated against a schema. `docs/queries.md` defines their meaning.

mod attribution;
pub mod date;
mod derived;
mod fields;
mod funnel;
mod json_types;
mod key_reading;
mod lookup;
mod matcher;
#[cfg(feature = "openapi")]
mod openapi;
mod parse;
mod regex;
mod relative_dates;
mod restriction;
mod user_conditions;
mod value_test;

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::regex::estimate_parsed_bytes;
pub use attribution::{Attribution, AttributionModel, CreditMeasure, MAX_MARKOV_GROUPS, Touch};
pub use derived::{Derivation, DerivedField, FIRST_DERIVED_INDEX};
pub use funnel::{Attempts, Exclusion, Funnel, HoldConstant, StepOrder};
pub use key_reading::{KeyReading, is_numeric_code, parse_boolean, strip_zero_fraction};
pub use lookup::{Sample, Timeline, Users};
pub use matcher::{Condition, Matcher, Operator, Predicate};
pub use value_test::{Scalar, ValueTest};

use crate::{PropertyType, Schema, Table, Timestamp};

/// The most steps in a funnel.
pub const MAX_FUNNEL_STEPS: usize = 32;
/// The most properties in a breakdown.
pub const MAX_BREAKDOWN_FIELDS: usize = 3;
/// The most labels after the anchor of a path.
pub const MAX_PATH_DEPTH: usize = 16;
/// The range of a query without `from` and `to`. Any duration can be added to its bounds without overflow.
pub const UNBOUNDED_RANGE: Range<Timestamp> = i64::MIN / 4..i64::MAX / 4;

/// What the names and the relative times in a query refer to.
#[derive(Clone, Copy, Debug)]
pub struct Scope<'a> {
    /// The dataset's properties.
    pub schema: &'a Schema,
    /// Its tables.
    pub tables: &'a [Arc<Table>],
    /// The time of the query. Without it, relative times are refused.
    pub now: Option<Timestamp>,
}

impl<'a> From<&'a Schema> for Scope<'a> {
    fn from(schema: &'a Schema) -> Self {
        Self { schema, tables: &[], now: None }
    }
}

/// A valid query. Durations are in microseconds.
#[derive(Clone, Debug)]
pub struct Query {
    /// What to compute.
    pub analysis: Analysis,
    /// `from` and `to`.
    pub range: Range<Timestamp>,
    /// The zone of dates and calendar periods.
    pub timezone: jiff::tz::TimeZone,
    /// The fields that group the result; empty for paths.
    pub breakdown: Vec<Field>,
    /// The most groups, or paths, to return.
    pub limit: usize,
    /// The conditions that a user must all pass.
    pub user_filters: Vec<UserFilter>,
    /// Whether the query has `first_time`, which is among `user_filters` too.
    pub is_first_time: bool,
    /// The fields that are not stored. The one at offset `i` has the index [`FIRST_DERIVED_INDEX`] plus `i`.
    pub derived_fields: Vec<DerivedField>,
    /// The properties that the query reads, and that have the name of a column of a reader's table.
    pub hiding_properties: BTreeSet<String>,
    /// Wait until this sequence is visible.
    pub min_snapshot: Option<u64>,
    /// Read exactly this snapshot.
    pub snapshot: Option<u64>,
    /// How long the query may take.
    pub timeout: Duration,
    /// Whether cached results and partial results may be used.
    pub cache: bool,
    /// Replaces the result by the users behind one of its numbers.
    pub sample: Option<Sample>,
}

/// The type of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryType {
    /// See [`Count`].
    Count,
    /// See [`Funnel`].
    Funnel,
    /// See [`Retention`].
    Retention,
    /// See [`Paths`].
    Paths,
    /// See [`Attribution`].
    Attribution,
    /// See [`Frequency`].
    Frequency,
    /// See [`Users`].
    Users,
    /// See [`Timeline`].
    Timeline,
}

/// The fields that are specific to the type of a query.
#[derive(Clone, Debug)]
pub enum Analysis {
    /// See [`Count`].
    Count(Count),
    /// See [`Funnel`].
    Funnel(Funnel),
    /// See [`Retention`].
    Retention(Retention),
    /// See [`Paths`].
    Paths(Paths),
    /// See [`Attribution`].
    Attribution(Attribution),
    /// See [`Frequency`].
    Frequency(Frequency),
    /// See [`Users`].
    Users(Users),
    /// See [`Timeline`].
    Timeline(Timeline),
}

/// A property or `event_type`, resolved against the schema. The names of a renamed property give equal fields.
#[derive(Clone, Debug, Eq)]
pub struct Field {
    /// The name in the query.
    pub name: String,
    /// The index in the schema, or that of a [derived field](Query::derived_fields); `None` for `event_type`.
    pub property_index: Option<usize>,
    /// The type of the values.
    pub property_type: PropertyType,
}

impl PartialEq for Field {
    fn eq(&self, other: &Self) -> bool {
        let is_stored = self.property_index.is_some_and(|index| index < FIRST_DERIVED_INDEX);
        (self.property_index, self.property_type) == (other.property_index, other.property_type)
            && (is_stored || self.name == other.name)
    }
}

/// Keeps the users whose number of matches in `range` is within `counts`.
#[derive(Clone, Debug)]
pub struct UserFilter {
    /// The events to count.
    pub matcher: Matcher,
    /// `min_count` to `max_count`.
    pub counts: RangeInclusive<u64>,
    /// The filter's own `from` and `to`, or else the query's.
    pub range: Range<Timestamp>,
}

/// A kind of calendar period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Interval {
    /// A calendar day.
    Day,
    /// A week from Monday.
    Week,
    /// A calendar month.
    Month,
    /// 60 minutes.
    Hour,
}

/// Counts events and their distinct users.
#[derive(Clone, Debug)]
pub struct Count {
    /// The events to count.
    pub events: Matcher,
    /// Splits the rows by period.
    pub interval: Option<Interval>,
    /// A numeric property to sum.
    pub sum: Option<Field>,
    /// The numeric properties whose statistics each row has.
    pub measures: Vec<Field>,
    /// Whether only each user's first match in the range counts.
    pub is_first_only: bool,
}

/// Counts the users of each cohort who return in later periods.
#[derive(Clone, Debug)]
pub struct Retention {
    /// The events that put a user in a cohort.
    pub start: Matcher,
    /// The events that count as a return.
    pub returning: Matcher,
    /// The length of cohorts and periods.
    pub interval: Interval,
    /// The last period to report; period 0 is the cohort's own.
    pub periods: usize,
    /// Which periods a return counts in.
    pub mode: RetentionMode,
    /// If set, periods have this length and start at each user's own start event.
    pub rolling_period: Option<i64>,
}

/// Which periods a return counts in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum RetentionMode {
    /// Only its own.
    On,
    /// Its own and all earlier ones.
    OnOrAfter,
}

/// Counts the label sequences that follow or precede an anchor event.
#[derive(Clone, Debug)]
pub struct Paths {
    /// The event that a path starts from.
    pub anchor: Matcher,
    /// The direction in time.
    pub direction: Direction,
    /// The events that extend a path.
    pub events: Matcher,
    /// The field that names an event in a path.
    pub label: Field,
    /// The most labels after the anchor's.
    pub depth: usize,
    /// The longest time from the anchor.
    pub window: i64,
    /// Whether a label equal to the previous one is skipped.
    pub collapse_repeats: bool,
    /// The event that ends a path.
    pub end: Option<Matcher>,
    /// The longest time between consecutive events of a path.
    pub idle_gap: Option<i64>,
    /// If the flows are asked for: the most labels that they name at each step.
    pub flow_label_count: Option<usize>,
}

/// The direction of a path in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Towards later events.
    Forward,
    /// Towards earlier events.
    Backward,
}

/// Counts users by how often they had an event, and how many of them converted.
#[derive(Clone, Debug)]
pub struct Frequency {
    /// The events to count per user.
    pub events: Matcher,
    /// The event that makes a user a converter, and ends the user's count.
    pub conversion: Option<Matcher>,
    /// The last bucket holds this frequency and all higher ones.
    pub max_frequency: usize,
}

impl Query {
    /// Returns a column name for each field of the breakdown. Those of a conversion have the prefix `conversion_`.
    pub fn name_group_columns(&self) -> Vec<String> {
        let (fields, conversion_fields) = match &self.analysis {
            Analysis::Attribution(attribution) => attribution.split_breakdown(&self.breakdown),
            _ => (&self.breakdown[..], &[][..]),
        };
        let conversion_names = conversion_fields.iter().map(|field| format!("conversion_{}", field.name));
        fields.iter().map(|field| field.name.clone()).chain(conversion_names).collect()
    }

    /// Returns the type of the query's result, which is [`QueryType::Users`] for a sample.
    pub fn query_type(&self) -> QueryType {
        match self.analysis {
            _ if self.sample.is_some() => QueryType::Users,
            Analysis::Users(_) => QueryType::Users,
            Analysis::Timeline(_) => QueryType::Timeline,
            Analysis::Count(_) => QueryType::Count,
            Analysis::Funnel(_) => QueryType::Funnel,
            Analysis::Retention(_) => QueryType::Retention,
            Analysis::Paths(_) => QueryType::Paths,
            Analysis::Attribution(_) => QueryType::Attribution,
            Analysis::Frequency(_) => QueryType::Frequency,
        }
    }

    /// Returns how long after its start a funnel attempt or a path can go on. Other analyses have no such window.
    pub fn find_forward_window(&self) -> Option<i64> {
        match &self.analysis {
            Analysis::Funnel(funnel) => {
                let step_limits = funnel.step_limits[1..].iter().map(|limit| limit.unwrap_or(funnel.window));
                Some(step_limits.fold(0, |sum, limit| (sum + limit).min(funnel.window)))
            }
            Analysis::Paths(paths) => Some(if paths.direction == Direction::Forward { paths.window } else { 0 }),
            _ => None,
        }
    }

    /// Returns whether the [window](Self::find_forward_window) at the end of the range ends after `complete_until`.
    pub fn has_open_window(&self, complete_until: Option<Timestamp>) -> bool {
        self.find_forward_window().is_some_and(|window| Some(self.range.end + window) > complete_until)
    }

    /// Returns every matcher of the query, alternatives and those of the user filters included.
    pub fn list_matchers(&self) -> Vec<&Matcher> {
        self.list_root_matchers().into_iter().flat_map(Matcher::list_nested_matchers).collect()
    }

    /// Like [`Self::list_matchers`], without the alternatives.
    pub fn list_root_matchers(&self) -> Vec<&Matcher> {
        let mut matchers: Vec<&Matcher> = match &self.analysis {
            Analysis::Count(count) => vec![&count.events],
            Analysis::Users(Users { events }) | Analysis::Timeline(Timeline { events, .. }) => vec![events],
            Analysis::Funnel(funnel) => {
                funnel.steps.iter().chain(funnel.exclusions.iter().map(|exclusion| &exclusion.matcher)).collect()
            }
            Analysis::Retention(retention) => vec![&retention.start, &retention.returning],
            Analysis::Paths(paths) => [&paths.anchor, &paths.events].into_iter().chain(&paths.end).collect(),
            Analysis::Frequency(frequency) => std::iter::once(&frequency.events).chain(&frequency.conversion).collect(),
            Analysis::Attribution(attribution) => {
                attribution.touches.iter().map(|touch| &touch.matcher).chain([&attribution.conversion]).collect()
            }
        };
        matchers.extend(self.user_filters.iter().map(|filter| &filter.matcher));
        matchers
    }

    /// Returns the query with no limit on the users of its `sample`, or else of its result.
    pub fn without_user_limit(mut self) -> Self {
        *self.sample.as_mut().map_or(&mut self.limit, |sample| &mut sample.limit) = usize::MAX;
        self
    }
}
