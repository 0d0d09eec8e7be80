//! The fields of a funnel query.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::fields::Fields;
use super::json_types::{Duration, JsonType, Objects, define_object};
use super::matcher::MatcherJson;
use super::parse::exclude_earlier_users;
use super::parse::{DEFAULT_WINDOW, GroupedFields, MAX_MATCHER_LIST_LENGTH};
use super::{Analysis, Field, Interval, MAX_FUNNEL_STEPS, Matcher, Query};
use crate::{Result, parse_duration};

const MAX_ANY_ORDER_STEPS: usize = 8;
const MAX_DURATION_BOUNDS: usize = 64;
const DEFAULT_DURATION_BOUNDS: [&str; 9] = ["1m", "10m", "1h", "6h", "1d", "3d", "7d", "14d", "30d"];

/// Counts the users who reach each step of a sequence.
#[derive(Clone, Debug)]
pub struct Funnel {
    /// The steps in order.
    pub steps: Vec<Matcher>,
    /// The longest time from the first step to the last.
    pub window: i64,
    /// Splits the rows by the period of the first step.
    pub interval: Option<Interval>,
    /// Events that must not lie between two steps.
    pub exclusions: Vec<Exclusion>,
    /// A property that several steps must share.
    pub hold_constant: Option<HoldConstant>,
    /// Per step: the longest time since the previous step. The first has none.
    pub step_limits: Vec<Option<i64>>,
    /// How the steps follow each other.
    pub order: StepOrder,
    /// The events of which [`StepOrder::Adjacent`] allows none between two steps: all, unless a row filter hides some.
    pub adjacent_events: Matcher,
    /// Which events can start a chain.
    pub attempts: Attempts,
    /// Whether only the first match of the first step in the range can start a chain, even if it lacks the held value.
    pub is_first_time: bool,
    /// The zero-based index of the step that the breakdown reads.
    pub breakdown_step_index: usize,
    /// If the time to convert is asked for: the increasing, exclusive upper bounds of all its buckets but the last.
    pub time_to_convert: Option<Vec<i64>>,
}

/// How the steps of a funnel follow each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum StepOrder {
    /// In order, with any events between them.
    Sequential,
    /// In order, with no event between them.
    Adjacent,
    /// In any order.
    Any,
}

/// Which events can start a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Attempts {
    /// Every match of the first step in the range.
    All,
    /// Only the first of them.
    First,
}

/// Forbids matches strictly between the timestamps of two consecutive steps.
#[derive(Clone, Debug)]
pub struct Exclusion {
    /// The forbidden events.
    pub matcher: Matcher,
    /// The zero-based index of the earlier step: `after_step` minus one.
    pub step_index: usize,
}

/// Requires consecutive steps to carry one non-null value.
#[derive(Clone, Debug)]
pub struct HoldConstant {
    /// The field that holds the value.
    pub field: Field,
    /// The zero-based indexes of the steps.
    pub step_indexes: Range<usize>,
}

define_object! {
    /// Counts the users who reach each step of a sequence.
    pub(super) struct FunnelQuery extends grouped: GroupedFields -> Query {
        steps: Objects<Step, 2, MAX_FUNNEL_STEPS>,
        /// The longest time from the first step to the last.
        window: Duration = DEFAULT_WINDOW,
        interval: Option<Interval>,
        exclude: Objects<ExclusionJson, 0, MAX_MATCHER_LIST_LENGTH>,
        hold_constant: Option<HoldConstantJson>,
        order: StepOrder = "sequential",
        attempts: Attempts = "all",
        /// Leaves out the users who have a match of the first step before `from`, and sets `attempts` to `first`.
        first_time: bool = false,
        /// The step that the breakdown reads, from 1.
        breakdown_step: usize = 1,
        /// The increasing upper bounds of a histogram's buckets, or `true` for the default ones.
        time_to_convert: DurationBounds = false,
    }
}

define_object! {
    /// A step of a funnel.
    pub(super) struct Step extends matcher: MatcherJson {
        /// The longest time since the previous step.
        within: Option<Duration>,
    }
}

define_object! {
    /// Forbids matches strictly between the timestamps of two consecutive steps.
    pub(super) struct ExclusionJson extends matcher: MatcherJson {
        /// The earlier step, from 1.
        after_step: usize,
    }
}

define_object! {
    /// Requires consecutive steps to carry one non-null value.
    pub(super) struct HoldConstantJson {
        property: Field,
        /// The steps, from 1; all by default.
        steps: Option<Vec<usize>>,
    }
}

impl FunnelQuery {
    fn resolve(self, fields: &Fields) -> Result<Query> {
        let step_count = self.steps.len();
        let (steps, step_limits) = self.steps.into_iter().map(|step| (step.matcher, step.within)).unzip();
        let resolve_exclusion = |(index, ExclusionJson { matcher, after_step })| {
            let step = fields.check_bounds(&format!("exclude[{index}].after_step"), after_step, 1..=step_count - 1)?;
            Ok(Exclusion { matcher, step_index: step - 1 })
        };
        let funnel = Funnel {
            steps,
            step_limits,
            window: self.window,
            interval: self.interval,
            exclusions: self.exclude.into_iter().enumerate().map(resolve_exclusion).collect::<Result<_>>()?,
            hold_constant: self
                .hold_constant
                .map(|hold| resolve_hold_constant(fields, hold, step_count))
                .transpose()?,
            order: self.order,
            adjacent_events: Matcher::default(),
            attempts: if self.first_time { Attempts::First } else { self.attempts },
            is_first_time: self.first_time,
            breakdown_step_index: fields.check_bounds("breakdown_step", self.breakdown_step, 1..=step_count)? - 1,
            time_to_convert: self.time_to_convert,
        };
        check_options(fields, &funnel, &self.grouped.breakdown)?;
        let first_events = self.first_time.then(|| funnel.steps[0].clone());
        exclude_earlier_users(fields, self.grouped.build_query(fields, Analysis::Funnel(funnel))?, first_events)
    }
}

fn resolve_hold_constant(fields: &Fields, hold: HoldConstantJson, step_count: usize) -> Result<HoldConstant> {
    let steps = hold.steps.unwrap_or_else(|| (1..=step_count).collect());
    let is_valid =
        steps.iter().all(|step| (1..=step_count).contains(step)) && steps.windows(2).all(|pair| pair[0] + 1 == pair[1]);
    match (steps.first(), steps.last()) {
        (Some(first), Some(last)) if is_valid => {
            Ok(HoldConstant { field: hold.property, step_indexes: first - 1..*last })
        }
        _ => {
            let message = format!("expected consecutive steps from 1 to {step_count}, found {steps:?}");
            Err(fields.reject("hold_constant.steps", message))
        }
    }
}

/// A list of increasing durations, or a boolean.
pub(super) struct DurationBounds;

impl JsonType for DurationBounds {
    type Output = Option<Vec<i64>>;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Self::Output> {
        let texts: Vec<&str> = match raw.get() {
            "true" => DEFAULT_DURATION_BOUNDS.to_vec(),
            "false" => return Ok(None),
            _ => fields.decode(name, raw)?,
        };
        let bounds: Vec<i64> = texts
            .iter()
            .map(|text| parse_duration(text).map_err(|error| fields.reject(name, error)))
            .collect::<Result<_>>()?;
        if bounds.len() > MAX_DURATION_BOUNDS || !bounds.is_sorted_by(|left, right| left < right) {
            return Err(fields
                .reject(name, format!("expected up to {MAX_DURATION_BOUNDS} increasing durations, found {texts:?}")));
        }
        Ok(Some(bounds))
    }
}

/// Rejects the combinations that have no meaning, or no algorithm that is near-linear in a user's events.
fn check_options(fields: &Fields, funnel: &Funnel, breakdown: &[Field]) -> Result<()> {
    if funnel.step_limits[0].is_some() {
        return Err(fields.reject("steps[0].within", "the first step has no previous step"));
    }
    if funnel.breakdown_step_index > 0 && breakdown.is_empty() {
        return Err(fields.reject("breakdown_step", "needs a breakdown"));
    }
    if funnel.order == StepOrder::Any && funnel.steps.len() > MAX_ANY_ORDER_STEPS {
        let message = format!("order any takes at most {MAX_ANY_ORDER_STEPS} steps, found {}", funnel.steps.len());
        return Err(fields.reject("steps", message));
    }
    let interval = ("interval", funnel.interval.is_some());
    let exclude = ("exclude", !funnel.exclusions.is_empty());
    let hold = ("hold_constant", funnel.hold_constant.is_some());
    let within = ("within", funnel.step_limits.iter().any(Option::is_some));
    let first = ("attempts first", funnel.attempts == Attempts::First);
    let later_step = ("breakdown_step", funnel.breakdown_step_index > 0);
    let time = ("time_to_convert", funnel.time_to_convert.is_some());
    fields.reject_combinations(
        "order any",
        funnel.order == StepOrder::Any,
        &[later_step, exclude, hold, within, first],
    )?;
    fields.reject_combinations("order adjacent", funnel.order == StepOrder::Adjacent, &[exclude])?;
    let unheld_limits = funnel.hold_constant.iter().flat_map(|hold| &funnel.step_limits[..=hold.step_indexes.start]);
    let early_within = ("within on or before the first held step", unheld_limits.flatten().next().is_some());
    fields.reject_combinations(hold.0, hold.1 && funnel.order == StepOrder::Sequential, &[early_within, later_step])?;
    fields.reject_combinations(later_step.0, later_step.1, &[first, time, interval])
}
