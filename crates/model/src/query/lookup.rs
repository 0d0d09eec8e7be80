//! The queries that return users or events instead of aggregates. `docs/user-lookups.md` defines them.

use jiff::civil::Date;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::fields::Fields;
use super::matcher::read_matcher;
use super::{Analysis, AttributionModel, MAX_PATH_DEPTH, Matcher};
use crate::{Error, OwnedId, QueryResult, Result, Value};

pub(super) const DEFAULT_LOOKUP_LIMIT: usize = 100;
pub(super) const MAX_LOOKUP_LIMIT: usize = 10_000;
const DEFAULT_SAMPLE_LIMIT: usize = 20;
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
struct RowKey {
    group: Option<Vec<Value>>,
    period: Option<Date>,
    cohort: Option<Date>,
    path: Option<Vec<String>>,
    model: Option<AttributionModel>,
    /// Only a selector has these.
    #[serde(skip)]
    steps: Vec<StepCondition>,
}

/// A condition on the label at one step of a path, which is `None` after its end.
#[derive(Clone, Debug)]
struct StepCondition {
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
            && accepts(&self.group, &row.group)
            && accepts(&self.period, &row.period)
            && accepts(&self.cohort, &row.cohort)
            && accepts(&self.model, &row.model)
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

fn take_events(fields: &mut Fields) -> Result<Matcher> {
    Ok(fields.take_object("events", read_matcher)?.unwrap_or_default())
}

pub(super) fn read_users(fields: &mut Fields) -> Result<Users> {
    Ok(Users { events: take_events(fields)? })
}

pub(super) fn read_timeline(fields: &mut Fields) -> Result<Timeline> {
    let (events, offset) = (take_events(fields)?, fields.take("offset")?.unwrap_or(0));
    let user_id = match fields.require("user_id", Fields::take)? {
        Value::String(text) => OwnedId::parse(&text),
        Value::Integer(number) => OwnedId::parse(&number.to_string()),
        value => return Err(fields.reject("user_id", format!("expected a string or an integer, found {value}"))),
    };
    Ok(Timeline { user_id, events, offset })
}

/// Takes the field `sample`, unless `analysis` is itself a lookup.
pub(super) fn take_sample(fields: &mut Fields, analysis: &mut Analysis) -> Result<Option<Sample>> {
    if matches!(analysis, Analysis::Users(_) | Analysis::Timeline(_)) {
        return Ok(None);
    }
    fields.take_object("sample", |fields| {
        let rows = fields.take_objects("rows", 0..=MAX_ROW_KEYS, read_row_key)?;
        match analysis {
            Analysis::Attribution(attribution) => remove_markov_model(fields, &rows, &mut attribution.models)?,
            Analysis::Paths(paths) => paths.flow_label_count = None,
            _ => {}
        }
        Ok(Sample {
            limit: fields.take_integer("limit", 1..=MAX_SAMPLE_LIMIT)?.unwrap_or(DEFAULT_SAMPLE_LIMIT),
            rows: Some(rows).filter(|rows| !rows.is_empty()),
            minus: take_pointer(fields, "minus")?,
            cell: fields.require("cell", take_pointer)?,
        })
    })
}

/// The credit of `markov` is not a sum over users, so none of its rows may be selected, and it need not be computed.
fn remove_markov_model(fields: &Fields, rows: &[RowKey], models: &mut Vec<AttributionModel>) -> Result<()> {
    let Some(index) = models.iter().position(|model| *model == AttributionModel::Markov) else { return Ok(()) };
    if rows.iter().any(|row| row.model.is_none_or(|model| model == AttributionModel::Markov)) {
        return Err(fields.reject("rows", "model markov credits no single user; select the rows of another model"));
    }
    // The totals need at least one model.
    if models.len() > 1 {
        models.remove(index);
    } else if rows.is_empty() {
        models[index] = AttributionModel::LastTouch;
    } else {
        return Err(fields.reject("rows", "the query has only the model markov, which credits no single user"));
    }
    Ok(())
}

fn read_row_key(fields: &mut Fields) -> Result<RowKey> {
    Ok(RowKey {
        group: fields.take("group")?,
        period: fields.take("period")?,
        cohort: fields.take("cohort")?,
        path: fields.take("path")?,
        model: fields.take("model")?,
        steps: fields.take_objects("steps", 0..=MAX_PATH_DEPTH + 1, read_step_condition)?,
    })
}

fn read_step_condition(fields: &mut Fields) -> Result<StepCondition> {
    let step = fields.require("step", |fields, name| fields.take_integer(name, 0..=MAX_PATH_DEPTH))?;
    match (fields.take("in")?, fields.take("not_in")?) {
        (Some(labels), None) => Ok(StepCondition { step, labels, is_negated: false }),
        (None, Some(labels)) => Ok(StepCondition { step, labels, is_negated: true }),
        _ => Err(fields.reject("in", "expected exactly one of in and not_in")),
    }
}

/// Amounts can be negative, so one user's could hide another's in the sum over a set of users. Durations are no sums.
fn take_pointer(fields: &mut Fields, name: &'static str) -> Result<Option<String>> {
    match fields.take::<String>(name)? {
        Some(pointer) if ["/sum", "/value", "_seconds"].iter().any(|suffix| pointer.ends_with(suffix)) => {
            let message = format!("expected a count of users, events or conversions, found the amount {pointer:?}");
            Err(fields.reject(name, message))
        }
        pointer => Ok(pointer),
    }
}
