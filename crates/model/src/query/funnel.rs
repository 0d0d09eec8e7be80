//! The fields of a funnel query.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::fields::Fields;
use super::matcher::read_matcher;
use super::parse::{DEFAULT_WINDOW, MAX_MATCHER_LIST_LENGTH};
use super::{Field, Interval, MAX_FUNNEL_STEPS, Matcher};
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
    /// Which events can start a chain.
    pub attempts: Attempts,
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

pub(super) fn read_funnel(fields: &mut Fields, breakdown: &[Field]) -> Result<Funnel> {
    let read_step = |fields: &mut Fields| Ok((read_matcher(fields)?, fields.take_optional_duration("within")?));
    let (steps, step_limits): (Vec<_>, Vec<_>) =
        fields.take_objects("steps", 2..=MAX_FUNNEL_STEPS, read_step)?.into_iter().unzip();
    let step_count = steps.len();
    let funnel = Funnel {
        steps,
        step_limits,
        window: fields.take_duration("window", DEFAULT_WINDOW)?,
        interval: fields.take("interval")?,
        exclusions: fields.take_objects("exclude", 0..=MAX_MATCHER_LIST_LENGTH, |fields| {
            let matcher = read_matcher(fields)?;
            let step = fields.require("after_step", |fields, name| fields.take_integer(name, 1..=step_count - 1))?;
            Ok(Exclusion { matcher, step_index: step - 1 })
        })?,
        hold_constant: fields.take_object("hold_constant", |fields| read_hold_constant(fields, step_count))?,
        order: fields.take("order")?.unwrap_or(StepOrder::Sequential),
        attempts: fields.take("attempts")?.unwrap_or(Attempts::All),
        breakdown_step_index: fields.take_integer("breakdown_step", 1..=step_count)?.unwrap_or(1) - 1,
        time_to_convert: take_duration_bounds(fields, "time_to_convert")?,
    };
    check_options(fields, &funnel, breakdown)?;
    Ok(funnel)
}

fn read_hold_constant(fields: &mut Fields, step_count: usize) -> Result<HoldConstant> {
    let field = fields.require("property", Fields::take_field)?;
    let steps: Vec<usize> = fields.take("steps")?.unwrap_or_else(|| (1..=step_count).collect());
    let is_valid =
        steps.iter().all(|step| (1..=step_count).contains(step)) && steps.windows(2).all(|pair| pair[0] + 1 == pair[1]);
    match (steps.first(), steps.last()) {
        (Some(first), Some(last)) if is_valid => Ok(HoldConstant { field, step_indexes: first - 1..*last }),
        _ => Err(fields.reject("steps", format!("expected consecutive steps from 1 to {step_count}, found {steps:?}"))),
    }
}

fn take_duration_bounds(fields: &mut Fields, name: &'static str) -> Result<Option<Vec<i64>>> {
    let texts: Vec<&str> = match fields.take_raw(name) {
        Some(raw) if raw.get() == "true" => DEFAULT_DURATION_BOUNDS.to_vec(),
        Some(raw) if raw.get() != "false" => fields.decode(name, raw)?,
        _ => return Ok(None),
    };
    let bounds: Vec<i64> = texts
        .iter()
        .map(|text| parse_duration(text).map_err(|error| fields.reject(name, error)))
        .collect::<Result<_>>()?;
    if bounds.len() > MAX_DURATION_BOUNDS || !bounds.is_sorted_by(|left, right| left < right) {
        return Err(
            fields.reject(name, format!("expected up to {MAX_DURATION_BOUNDS} increasing durations, found {texts:?}"))
        );
    }
    Ok(Some(bounds))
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
