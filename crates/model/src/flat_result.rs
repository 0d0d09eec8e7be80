//! A result as a table with one value in each cell, for spreadsheets and BI tools.

use std::collections::BTreeSet;
use std::fmt::Display;

use crate::query::{Analysis, AttributionModel, Field, Interval};
use crate::{
    Amount, Error, ErrorCode, Measure, Property, PropertyType, Query, QueryResponse, QueryResult, Result, Schema,
    Timestamp, Value,
};

const TEXT: PropertyType = PropertyType::String;
const COUNT: PropertyType = PropertyType::Integer;
const AMOUNT: PropertyType = PropertyType::Decimal;
const FLAG: PropertyType = PropertyType::Boolean;

/// The limits that a query sets itself.
#[derive(serde::Deserialize)]
struct Limits {
    limit: Option<u64>,
    sample: Option<Box<Limits>>,
}

/// Returns whether `query_json`, which must be a valid query, sets its limit.
pub fn has_own_limit(query_json: &str) -> bool {
    let limits: Limits = serde_json::from_str(query_json).expect("the query is valid");
    limits.sample.map_or(limits.limit, |sample| sample.limit).is_some()
}

/// Returns [`has_own_limit`]. Fails if that is false, and the default has removed rows of its `result`.
pub fn check_flat_limit(query_json: &str, result: &QueryResult) -> Result<bool> {
    let has_own_limit = has_own_limit(query_json);
    if result.is_truncated() && !has_own_limit {
        let message =
            "the result has more rows than the default limit; set limit high enough, or to the rows that you want";
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    Ok(has_own_limit)
}

/// Turns each row of a result into one *record* for each of its steps, periods or frequencies.
///
/// The columns follow from the query and the schema alone, so that a scheduled job finds the same ones unless events
/// are lost.
#[derive(Debug)]
pub struct FlatLayout {
    /// The groups, then the columns of the analysis, then those that are the same in every record.
    pub columns: Vec<Property>,
    /// The groups, or for a timeline the properties, that have a column.
    properties: Vec<String>,
    /// For an attribution: its models, and whether its rows have periods.
    attribution: Option<(Vec<AttributionModel>, bool)>,
    /// The end of the query's range.
    end_time: Timestamp,
    has_own_limit: bool,
    has_lost_events: bool,
}

impl FlatLayout {
    /// With `has_own_limit`, which says that the query sets its limit, the column `is_truncated` is added. With
    /// `has_lost_events`, which says that the dataset is incomplete, a column of that name is.
    pub fn new(query: &Query, schema: &Schema, has_own_limit: bool, has_lost_events: bool) -> Self {
        let measure_columns = list_measure_columns(query);
        let mut own_columns = list_analysis_columns(query, &measure_columns);
        own_columns.push(("snapshot", COUNT));
        own_columns.extend(has_own_limit.then_some(("is_truncated", FLAG)));
        own_columns.extend(has_lost_events.then_some(("has_lost_events", FLAG)));
        let group_names = query.name_group_columns();
        let (prefix, named_columns) = match &query.analysis {
            _ if query.sample.is_some() => ("", Vec::new()),
            Analysis::Timeline(_) => {
                let columns = schema.properties.iter().map(|it| (schema.get_current_name(&it.name), it.property_type));
                ("property_", Vec::from_iter(columns))
            }
            _ => (
                "group_",
                Vec::from_iter(
                    group_names.iter().map(String::as_str).zip(query.breakdown.iter().map(|it| it.property_type)),
                ),
            ),
        };
        let mut used_names = BTreeSet::from_iter(own_columns.iter().map(|(name, _)| (*name).to_owned()));
        let mut columns = Vec::from_iter(named_columns.iter().map(|&(name, property_type)| {
            let mut name = name.to_owned();
            while !used_names.insert(name.clone()) {
                name.insert_str(0, prefix);
            }
            Property { name, property_type }
        }));
        columns.extend(
            own_columns.into_iter().map(|(name, property_type)| Property { name: name.to_owned(), property_type }),
        );
        Self {
            columns,
            properties: named_columns.into_iter().map(|(name, _)| name.to_owned()).collect(),
            attribution: match &query.analysis {
                Analysis::Attribution(attribution) => {
                    Some((attribution.models.clone(), attribution.interval.is_some()))
                }
                _ => None,
            },
            end_time: query.range.end,
            has_own_limit,
            has_lost_events,
        }
    }

    /// Returns the records of the row at `index` of `response`, or `None` after the last row.
    pub fn expand_row(&self, response: &QueryResponse, index: usize) -> Option<Vec<Vec<Value>>> {
        let mut records = self.list_analysis_values(response, index)?;
        for record in &mut records {
            record.push(convert_count(response.snapshot));
            record.extend(self.has_own_limit.then(|| Value::Boolean(response.result.is_truncated())));
            record.extend(self.has_lost_events.then_some(Value::Boolean(true)));
        }
        Some(records)
    }

    fn list_analysis_values(&self, response: &QueryResponse, index: usize) -> Option<Vec<Vec<Value>>> {
        Some(match &response.result {
            QueryResult::Count { rows, .. } => {
                let row = rows.get(index)?;
                let values = [row.events, row.users].map(convert_count).into_iter().chain(row.sum.map(Value::Decimal));
                let list_values = |measure: &Measure| {
                    [convert_count(measure.count)].into_iter().chain(measure.list_amounts().map(convert_amount))
                };
                let values = values.chain(row.measures.iter().flat_map(list_values));
                vec![build_record(&row.group, row.period, (row.open, row.partial), values)]
            }
            QueryResult::Funnel { rows, .. } => {
                let row = rows.get(index)?;
                let build_step = |(users, step): (&u64, u64)| {
                    let mean_seconds = row
                        .time_to_convert
                        .as_ref()
                        .map(|time| time.mean_seconds.filter(|_| step as usize == row.users.len()));
                    let values = [step, *users].map(convert_count).into_iter().chain(mean_seconds.map(convert_amount));
                    let is_complete = row.period.is_none().then_some(Value::Boolean(!response.open));
                    build_record(&row.group, row.period, (row.open, row.partial), values.chain(is_complete))
                };
                row.users.iter().zip(1..).map(build_step).collect()
            }
            QueryResult::Retention { rows, .. } => {
                let row = rows.get(index)?;
                let build_period = |(period, users): (usize, &u64)| {
                    let marks = (row.open || period >= row.complete_periods, row.partial);
                    build_record(
                        &row.group,
                        Some(row.cohort),
                        marks,
                        [row.cohort_size, period as u64, *users].map(convert_count),
                    )
                };
                row.users.iter().enumerate().map(build_period).collect()
            }
            QueryResult::Paths { rows, .. } => {
                let row = rows.get(index)?;
                let path = serde_json::to_string(&row.path).expect("strings serialize");
                vec![vec![Value::String(path), convert_count(row.users), Value::Boolean(!response.open)]]
            }
            QueryResult::Attribution { rows, unattributed, .. } => {
                let list_values = |model, conversions, value, is_attributed| {
                    let model = serde_json::to_value::<AttributionModel>(model).expect("a model serializes");
                    let [conversions, value] = [conversions, value].map(Value::Decimal);
                    [model.as_str().unwrap_or_default().into(), conversions, value, Value::Boolean(is_attributed)]
                };
                if let Some(row) = rows.get(index) {
                    let values = list_values(row.model, row.conversions, row.value, true);
                    return Some(vec![build_record(&row.group, row.period, (row.open, row.partial), values)]);
                }
                // The conversions without a touch have no group and no period.
                let (models, has_periods) = self.attribution.as_ref()?;
                let model = *models.get(index - rows.len()).filter(|_| unattributed.conversions.0 > 0)?;
                let mut record = vec![Value::Null; self.properties.len() + usize::from(*has_periods)];
                record.extend(list_values(model, unattributed.conversions, unattributed.value, false));
                let is_complete = Some(self.end_time) <= response.complete_until;
                record.extend([is_complete, false].map(Value::Boolean).into_iter().filter(|_| *has_periods));
                vec![record]
            }
            QueryResult::Frequency { rows, .. } => {
                let row = rows.get(index)?;
                let build_bucket = |(index, exposure_count): (usize, u64)| {
                    let conversions = row.converters.iter().flat_map(|converters| [exposure_count, converters[index]]);
                    let counts =
                        [row.reach, row.events, index as u64 + 1, row.users[index]].into_iter().chain(conversions);
                    row.group.iter().cloned().chain(counts.map(convert_count)).collect()
                };
                row.count_exposures().into_iter().enumerate().map(build_bucket).collect()
            }
            QueryResult::Users { rows, .. } => {
                let row = rows.get(index)?;
                vec![std::iter::once(row.user_id.as_str().into()).chain(row.events.map(convert_count)).collect()]
            }
            QueryResult::Timeline { rows, .. } => {
                let row = rows.get(index)?;
                let properties =
                    self.properties.iter().map(|name| row.properties.get(name).cloned().unwrap_or(Value::Null));
                let event_id = row.event_id.as_deref().map_or(Value::Null, Value::from);
                vec![
                    properties
                        .chain([row.timestamp.as_str().into(), row.event_type.as_str().into(), event_id])
                        .collect(),
                ]
            }
        })
    }
}

fn list_measure_columns(query: &Query) -> Vec<(String, PropertyType)> {
    let Analysis::Count(count) = &query.analysis else { return Vec::new() };
    let statistics = || [("count", COUNT)].into_iter().chain(Measure::AMOUNT_NAMES.map(|name| (name, AMOUNT)));
    let list_columns = |field: &Field| {
        Vec::from_iter(statistics().map(|(name, column_type)| (format!("{name}_of_{}", field.name), column_type)))
    };
    count.measures.iter().flat_map(list_columns).collect()
}

fn list_analysis_columns<'a>(
    query: &Query,
    measure_columns: &'a [(String, PropertyType)],
) -> Vec<(&'a str, PropertyType)> {
    let add_period = |interval: Option<Interval>, name, mut columns: Vec<_>| {
        if interval.is_some() {
            columns.insert(0, (name, TEXT));
            columns.extend([("is_complete", FLAG), ("is_partial", FLAG)]);
        }
        columns
    };
    match &query.analysis {
        _ if query.sample.is_some() => vec![("user_id", TEXT)],
        Analysis::Count(count) => {
            let mut columns = vec![("events", COUNT), ("users", COUNT)];
            columns.extend(count.sum.as_ref().map(|_| ("sum", AMOUNT)));
            columns.extend(measure_columns.iter().map(|(name, column_type)| (name.as_str(), *column_type)));
            add_period(count.interval, "period", columns)
        }
        Analysis::Funnel(funnel) => {
            let mut columns = vec![("step", COUNT), ("users", COUNT)];
            columns.extend(funnel.time_to_convert.as_ref().map(|_| ("mean_seconds", AMOUNT)));
            columns.extend(funnel.interval.is_none().then_some(("is_complete", FLAG)));
            add_period(funnel.interval, "period", columns)
        }
        Analysis::Retention(retention) => add_period(
            Some(retention.interval),
            "cohort",
            vec![("cohort_size", COUNT), ("period", COUNT), ("users", COUNT)],
        ),
        Analysis::Paths(_) => vec![("path", TEXT), ("users", COUNT), ("is_complete", FLAG)],
        Analysis::Attribution(attribution) => add_period(
            attribution.interval,
            "period",
            vec![("model", TEXT), ("conversions", AMOUNT), ("value", AMOUNT), ("is_attributed", FLAG)],
        ),
        Analysis::Frequency(frequency) => {
            let conversions = frequency.conversion.iter().flat_map(|_| ["exposures", "converters"]);
            ["reach", "events", "frequency", "users"].into_iter().chain(conversions).map(|name| (name, COUNT)).collect()
        }
        Analysis::Users(_) => vec![("user_id", TEXT), ("events", COUNT)],
        Analysis::Timeline(_) => vec![("timestamp", TEXT), ("event_type", TEXT), ("event_id", TEXT)],
    }
}

/// Returns `group`, then `values`; with a `period`, that precedes them and its marks follow.
fn build_record(
    group: &[Value],
    period: Option<impl Display>,
    (is_open, is_partial): (bool, bool),
    values: impl IntoIterator<Item = Value>,
) -> Vec<Value> {
    let marks = period.is_some().then(|| [!is_open, is_partial].map(Value::Boolean));
    let period = period.map(|period| Value::String(period.to_string()));
    group.iter().cloned().chain(period).chain(values).chain(marks.into_iter().flatten()).collect()
}

fn convert_count(count: u64) -> Value {
    Value::Integer(count as i64)
}

fn convert_amount(amount: Option<Amount>) -> Value {
    amount.map_or(Value::Null, Value::Decimal)
}
