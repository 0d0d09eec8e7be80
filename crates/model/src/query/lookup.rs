//! The queries that return users or events instead of aggregates. `docs/user-lookups.md` defines them.

use jiff::civil::{Date, Weekday};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::fields::Fields;
use super::json_types::{Integer, JsonType, Objects, define_object};
use super::matcher::MatcherJson;
use super::parse::CommonFields;
use super::{Analysis, AttributionModel, Field, Interval, MAX_PATH_DEPTH, Matcher, Query};
use crate::{Error, OwnedId, Period, PropertyType, QueryResult, Result, Value};

const MAX_LOOKUP_LIMIT: usize = 10_000;
const MAX_SAMPLE_LIMIT: usize = 1_000;
const MAX_ROW_KEYS: usize = 256;

/// Lists the users with the most matching events.
#[derive(Clone, Debug)]
pub struct Users {
    /// The events to count.
    pub events: Matcher,
}

/// Lists one page of one user's events, in event order.
#[derive(Clone, Debug)]
pub struct Timeline {
    /// The user.
    pub user_id: OwnedId,
    /// The events to list.
    pub events: Matcher,
    /// The number of matches before the page.
    pub offset: u64,
}

/// Asks for the users who contribute to one number of an analysis, instead of for its result.
#[derive(Clone, Debug)]
pub struct Sample {
    /// The most users to return.
    pub limit: usize,
    /// Selects the rows that hold the number; `None` if it is a field of the result itself.
    rows: Option<Vec<RowKey>>,
    /// A JSON pointer to the number.
    cell: String,
    /// A JSON pointer to a number to subtract.
    minus: Option<String>,
}

/// The fields that identify a row of any analysis. As a selector, it accepts any value in an absent field.
#[derive(Clone, Debug, Deserialize)]
pub(super) struct RowKey {
    group: Option<Vec<Value>>,
    period: Option<Period>,
    cohort: Option<Date>,
    path: Option<Vec<String>>,
    model: Option<AttributionModel>,
    /// Only a selector has these.
    #[serde(skip)]
    steps: Vec<StepCondition>,
}

/// A condition on the label at one step of a path, which is `None` after its end.
#[derive(Clone, Debug)]
pub(super) struct StepCondition {
    step: usize,
    labels: Vec<Option<String>>,
    is_negated: bool,
}

impl StepCondition {
    fn accepts_path(&self, path: &[String]) -> bool {
        self.labels.iter().any(|label| label.as_ref() == path.get(self.step)) != self.is_negated
    }
}

impl RowKey {
    fn selects_row(&self, row: &Self) -> bool {
        fn accepts<T: PartialEq>(expected: &Option<T>, actual: &Option<T>) -> bool {
            expected.is_none() || expected == actual
        }
        accepts(&self.path, &row.path)
            && self.steps.iter().all(|condition| row.path.as_ref().is_some_and(|path| condition.accepts_path(path)))
            && self
                .group
                .as_ref()
                .is_none_or(|group| row.group.as_ref().is_some_and(|other| is_same_group(group, other)))
            && match (self.period, row.period) {
                (Some(Period::Hour { start, .. }), Some(Period::Hour { start: row_start, .. })) => start == row_start,
                _ => accepts(&self.period, &row.period),
            }
            && accepts(&self.cohort, &row.cohort)
            && accepts(&self.model, &row.model)
    }
}

/// JSON does not tell a whole decimal from an integer.
fn is_same_group(left: &[Value], right: &[Value]) -> bool {
    let is_same_value = |(left, right): (&Value, &Value)| {
        left == right || left.to_amount().is_some_and(|amount| right.to_amount() == Some(amount))
    };
    left.len() == right.len() && left.iter().zip(right).all(is_same_value)
}

/// Returns `None` if a row of `interval` can have `period`.
fn describe_expected_period(period: Period, interval: Interval) -> Option<&'static str> {
    match (interval, period.to_date()) {
        (Interval::Hour, date) => date.map(|_| "an instant with an offset from UTC"),
        (_, None) => Some("a date without a time"),
        (Interval::Week, Some(date)) if date.weekday() != Weekday::Monday => Some("a Monday"),
        (Interval::Month, Some(date)) if date.day() != 1 => Some("the first day of a month"),
        _ => None,
    }
}

fn is_possible_value(value: &Value, field: &Field) -> bool {
    match value {
        _ if field.property_type == PropertyType::Unknown => true,
        Value::Null => true,
        Value::Boolean(_) => field.property_type == PropertyType::Boolean,
        Value::Integer(_) | Value::Decimal(_) => {
            matches!(field.property_type, PropertyType::Integer | PropertyType::Decimal)
        }
        Value::String(_) => field.property_type == PropertyType::String,
    }
}

impl Sample {
    /// Returns the groups of the selected rows, unless they can have any group.
    pub fn list_groups(&self) -> Option<Vec<&[Value]>> {
        self.rows.as_ref()?.iter().map(|selector| selector.group.as_deref()).collect()
    }

    /// Returns whether the number is above zero in `result`, the analysis of some set of users.
    ///
    /// It reads the JSON form of the result, so that it applies to every analysis in the terms that clients see.
    pub fn is_positive_in(&self, result: &QueryResult) -> Result<bool> {
        #[derive(Deserialize)]
        struct Rows<'a> {
            #[serde(borrow)]
            rows: Vec<&'a RawValue>,
        }
        let json = serde_json::to_string(result).expect("a result serializes");
        let Some(selectors) = &self.rows else { return self.is_positive_in_object(&json) };
        for row in serde_json::from_str::<Rows>(&json).expect("a result has rows").rows {
            let key: RowKey = serde_json::from_str(row.get()).expect("the key of a row deserializes");
            if selectors.iter().any(|selector| selector.selects_row(&key)) && self.is_positive_in_object(row.get())? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the number can be above zero for one of the users whose analysis is `result`.
    pub fn may_be_positive_for_user_in(&self, result: &QueryResult) -> Result<bool> {
        let parse_step = |pointer: &str| pointer.strip_prefix("/users/")?.parse::<usize>().ok();
        let steps = parse_step(&self.cell).zip(self.minus.as_deref().and_then(parse_step));
        let is_later_step =
            matches!(result, QueryResult::Funnel { .. }) && steps.is_some_and(|(cell, minus)| cell < minus);
        if self.minus.is_none() || is_later_step {
            return self.is_positive_in(result);
        }
        // Unless `minus` counts a subset of `cell`, the negative difference of one user can hide that of another.
        Self { minus: None, ..self.clone() }.is_positive_in(result)
    }

    /// Fails if a selector has a field, a period or a model that no row of `analysis` has.
    pub(super) fn check_selector_fields(&self, fields: &Fields, analysis: &Analysis) -> Result<()> {
        let (interval, models) = match analysis {
            Analysis::Count(count) => (count.interval, &[][..]),
            Analysis::Funnel(funnel) => (funnel.interval, &[][..]),
            Analysis::Attribution(attribution) => (attribution.interval, &attribution.models[..]),
            _ => (None, &[][..]),
        };
        let has_paths = matches!(analysis, Analysis::Paths(_));
        for (index, row) in self.rows.iter().flatten().enumerate() {
            let field_checks = [
                ("group", row.group.is_some(), !has_paths),
                ("period", row.period.is_some(), interval.is_some()),
                ("cohort", row.cohort.is_some(), matches!(analysis, Analysis::Retention(_))),
                ("path", row.path.is_some(), has_paths),
                ("steps", !row.steps.is_empty(), has_paths),
                ("model", row.model.is_some(), matches!(analysis, Analysis::Attribution(_))),
            ];
            if let Some((name, ..)) = field_checks.iter().find(|(_, is_given, is_valid)| *is_given && !is_valid) {
                return Err(
                    fields.reject(&format!("sample.rows[{index}].{name}"), "no row of this query has that field")
                );
            }
            if let Some(expected) =
                row.period.zip(interval).and_then(|(period, interval)| describe_expected_period(period, interval))
            {
                return Err(fields.reject(&format!("sample.rows[{index}].period"), format!("expected {expected}")));
            }
            if let (Some(cohort), Analysis::Retention(retention)) = (row.cohort, analysis)
                && let Some(expected) = describe_expected_period(Period::Date(cohort), retention.interval)
            {
                return Err(fields.reject(&format!("sample.rows[{index}].cohort"), format!("expected {expected}")));
            }
            if row.model.is_some_and(|model| !models.contains(&model)) {
                return Err(fields.reject(&format!("sample.rows[{index}].model"), "expected one of the query's models"));
            }
        }
        Ok(())
    }

    /// Fails if a selector has a group that `breakdown` cannot give.
    pub(super) fn check_selector_groups(&self, fields: &Fields, breakdown: &[Field]) -> Result<()> {
        for (index, row) in self.rows.iter().flatten().enumerate() {
            if let Some(group) = &row.group
                && (group.len() != breakdown.len()
                    || !group.iter().zip(breakdown).all(|(value, field)| is_possible_value(value, field)))
            {
                let types = Vec::from_iter(breakdown.iter().map(|field| field.property_type.to_string()));
                let message = format!("expected one value for each property of breakdown, of the types {types:?}");
                return Err(fields.reject(&format!("sample.rows[{index}].group"), message));
            }
        }
        Ok(())
    }

    /// Removes from `analysis` what the sample does not need.
    pub(super) fn reduce_analysis(&self, fields: &Fields, analysis: &mut Analysis) -> Result<()> {
        match analysis {
            Analysis::Attribution(attribution) => {
                remove_markov_model(fields, self.rows.as_deref().unwrap_or_default(), &mut attribution.models)?;
            }
            Analysis::Paths(paths) => paths.flow_label_count = None,
            _ => {}
        }
        Ok(())
    }

    fn is_positive_in_object(&self, json: &str) -> Result<bool> {
        let object: serde_json::Value = serde_json::from_str(json).expect("a result is valid JSON");
        let read_number = |name: &str, pointer: &str| {
            object.pointer(pointer).and_then(serde_json::Value::as_f64).ok_or_else(|| {
                let subject = if self.rows.is_some() { "the selected rows" } else { "the result" };
                Error::invalid_request(format!("sample.{name}: {pointer:?} does not point to a number in {subject}"))
            })
        };
        let subtrahend = self.minus.as_ref().map_or(Ok(0.0), |pointer| read_number("minus", pointer))?;
        Ok(read_number("cell", &self.cell)? > subtrahend)
    }
}

define_object! {
    /// The fields of the queries that list users or events.
    pub(super) struct LookupFields extends common: CommonFields {
        /// The most users or events to return.
        limit: Integer<1, MAX_LOOKUP_LIMIT> = 100,
    }
}

define_object! {
    /// Lists the users with the most matching events.
    pub(super) struct UsersQuery extends lookup: LookupFields -> Query {
        events: Option<MatcherJson>,
    }
}

impl UsersQuery {
    fn resolve(self, fields: &Fields) -> Result<Query> {
        let users = Users { events: self.events.unwrap_or_default() };
        self.lookup.common.build_query(fields, Analysis::Users(users), self.lookup.limit, None)
    }
}

define_object! {
    /// Lists one page of one user's events.
    pub(super) struct TimelineQuery extends lookup: LookupFields -> Query {
        events: Option<MatcherJson>,
        /// The number of matches before the page.
        offset: u64 = 0,
        user_id: OwnedId,
    }
}

impl TimelineQuery {
    fn resolve(self, fields: &Fields) -> Result<Query> {
        let timeline = Timeline { user_id: self.user_id, events: self.events.unwrap_or_default(), offset: self.offset };
        self.lookup.common.build_query(fields, Analysis::Timeline(timeline), self.lookup.limit, None)
    }
}

define_object! {
    /// Replaces the result by the users behind one of its numbers.
    pub(super) struct SampleJson -> Sample {
        rows: Objects<RowSelector, 0, MAX_ROW_KEYS>,
        /// The most users to return.
        limit: Integer<1, MAX_SAMPLE_LIMIT> = 20,
        /// A JSON pointer to a number to subtract.
        minus: Option<CountPointer>,
        /// A JSON pointer to the number, within a selected row or else within the result.
        cell: CountPointer,
    }
}

impl SampleJson {
    fn resolve(self, _: &Fields) -> Result<Sample> {
        let Self { rows, limit, minus, cell } = self;
        Ok(Sample { limit, rows: Some(rows).filter(|rows| !rows.is_empty()), cell, minus })
    }
}

/// The credit of `markov` is not a sum over users, so none of its rows may be selected, and it need not be computed.
fn remove_markov_model(fields: &Fields, rows: &[RowKey], models: &mut Vec<AttributionModel>) -> Result<()> {
    let Some(index) = models.iter().position(|model| *model == AttributionModel::Markov) else { return Ok(()) };
    if rows.iter().any(|row| row.model.is_none_or(|model| model == AttributionModel::Markov)) {
        return Err(
            fields.reject("sample.rows", "model markov credits no single user; select the rows of another model")
        );
    }
    // The totals need at least one model.
    if models.len() > 1 {
        models.remove(index);
    } else if rows.is_empty() {
        models[index] = AttributionModel::LastTouch;
    } else {
        return Err(fields.reject("sample.rows", "the query has only the model markov, which credits no single user"));
    }
    Ok(())
}

define_object! {
    /// Selects the rows that have all of the given values.
    pub(super) struct RowSelector -> RowKey {
        group: Option<Vec<Value>>,
        period: Option<Period>,
        cohort: Option<Date>,
        path: Option<Vec<String>>,
        model: Option<AttributionModel>,
        steps: Objects<StepConditionJson, 0, { MAX_PATH_DEPTH + 1 }>,
    }
}

impl RowSelector {
    fn resolve(self, _: &Fields) -> Result<RowKey> {
        let Self { group, period, cohort, path, model, steps } = self;
        Ok(RowKey { group, period, cohort, path, model, steps })
    }
}

define_object! {
    /// A condition on the label at one step of a path, which is null after its end.
    pub(super) struct StepConditionJson -> StepCondition {
        /// The anchor is step 0.
        step: Integer<0, MAX_PATH_DEPTH>,
        r#in: Option<Vec<Option<String>>>,
        not_in: Option<Vec<Option<String>>>,
    }
}

impl StepConditionJson {
    fn resolve(self, fields: &Fields) -> Result<StepCondition> {
        match (self.r#in, self.not_in) {
            (Some(labels), None) => Ok(StepCondition { step: self.step, labels, is_negated: false }),
            (None, Some(labels)) => Ok(StepCondition { step: self.step, labels, is_negated: true }),
            _ => Err(fields.reject("in", "expected exactly one of in and not_in")),
        }
    }
}

/// A JSON pointer to a count. Amounts can be negative, so one user's could hide another's in the sum over a set of
/// users. Durations are no sums.
pub(super) struct CountPointer;

impl JsonType for CountPointer {
    type Output = String;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<String> {
        let pointer: String = fields.decode(name, raw)?;
        if ["/sum", "/value", "_seconds", "mean", "_variance"].iter().any(|suffix| pointer.ends_with(suffix)) {
            let message = format!("expected a count of users, events or conversions, found the amount {pointer:?}");
            return Err(fields.reject(name, message));
        }
        Ok(pointer)
    }
}
