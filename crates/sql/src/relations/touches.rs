//! The table function `attributed_touches`: a view, keyed by user, with a row for each conversion, touch and model.
//!
//! The native kernel never lists these pairs, since it adds credit to ranges of touches. A test compares the two.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::catalog::{TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::{not_impl_err, plan_err};
use datafusion::datasource::ViewTable;
use serde::de::IgnoredAny;
use userseq_model::query::{Analysis, Attribution, AttributionModel, Matcher, Touch};
use userseq_model::{DECIMAL_SCALE, PropertyType, Query, Schema};

use super::analysis::read_arguments;
use super::matchers::{format_matcher, join_texts, quote_name, quote_text};
use super::names::Names;
use crate::error::Result;
use crate::plan::plan_view;

/// The fields of an attribution query that do not concern its groups or its users.
const FIELD_NAMES: [&str; 12] = [
    "type",
    "conversion",
    "value",
    "touches",
    "models",
    "half_life",
    "reset_on_conversion",
    "match_property",
    "position_weights",
    "from",
    "to",
    "timezone",
];

#[derive(Debug)]
pub(crate) struct TouchesFunction(pub Arc<Names>);

impl TableFunctionImpl for TouchesFunction {
    fn call_with_args(&self, arguments: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        let (dataset_name, query_json) = read_arguments(&arguments, "attributed_touches('dataset', 'JSON query')")?;
        let query = self.0.parse_query(dataset_name, query_json)?;
        let Analysis::Attribution(attribution) = &query.analysis else {
            return plan_err!("attributed_touches needs a query of the type attribution");
        };
        let fields: BTreeMap<String, IgnoredAny> = serde_json::from_str(query_json).expect("the query was parsed");
        let mut names = fields.keys().filter(|name| !FIELD_NAMES.contains(&name.as_str()));
        if let Some(name) = names.next().or(query.derived_fields.first().map(|derived| &derived.field.name)) {
            return not_impl_err!("{name:?} in attributed_touches; group, filter and join its rows in SQL");
        }
        let sql = format_view((dataset_name, &self.0.get_dataset(dataset_name)?.schema), &query, attribution)?;
        // Planning never waits.
        Ok(Arc::new(ViewTable::new(futures::executor::block_on(plan_view(&self.0, &sql))?, None)))
    }
}

/// The stored columns get the prefixes `event_`, `conversion_` and `touch_`, so no other name has one.
///
/// The touches of one kind in a journey are consecutive, so running counts of the events give its length and each position.
/// The pairs then stream; only `time_decay` has a window over them. A segment holds the events up to the next conversion.
fn format_view((dataset_name, schema): (&str, &Schema), query: &Query, attribution: &Attribution) -> Result<String> {
    let Attribution { touches, half_life, .. } = attribution;
    let properties = schema.properties.iter().map(|property| schema.get_current_name(&property.name));
    let columns = Vec::from_iter(["timestamp", "event_type", "event_id"].into_iter().chain(properties));
    let rename = |prefix: &str, name: &str| quote_name(&format!("{prefix}_{}", schema.get_current_name(name)));
    let list_columns = |format: &dyn Fn(&str) -> String| join_texts(columns.iter().map(|name| format(name)), ", ");
    let [conversion_columns, touch_columns] = ["conversion", "touch"]
        .map(|prefix| list_columns(&|name| format!("{} AS {}", rename("event", name), rename(prefix, name))));
    let output_columns = ["conversion", "touch"].map(|prefix| list_columns(&|name| rename(prefix, name))).join(", ");
    let event_columns = list_columns(&|name| format!("{} AS {}", quote_name(name), rename("event", name)));

    let is_conversion = format_matcher(&attribution.conversion, schema);
    let matchers = Vec::from_iter(touches.iter().map(|touch| format_matcher(&touch.matcher, schema)));
    let is_touch = matchers.join(" OR ");
    let list_kinds = |format: &dyn Fn(usize, &Touch) -> String, separator| {
        join_texts(touches.iter().enumerate().map(|(index, touch)| format(index, touch)), separator)
    };
    let (mut keys, mut conditions, mut has_key) = ("user_id".to_owned(), String::new(), "true".to_owned());
    if let Some(field) = &attribution.match_field {
        keys += &format!(", {}", rename("event", &field.name));
        conditions += &format!(" AND {} = {}", rename("conversion", &field.name), rename("touch", &field.name));
        has_key = format!("{} IS NOT NULL", quote_name(schema.get_current_name(&field.name)));
    }
    let mut is_open = "true";
    if attribution.reset_on_conversion {
        keys += ", segment";
        conditions += " AND end_segment = start_segment";
        is_open = "lag(instant) OVER (PARTITION BY user_id ORDER BY ordinal) IS DISTINCT FROM instant";
    }
    let kinds = list_kinds(
        &|index, _| {
            format!("CASE WHEN {has_key} AND {} THEN 1 END AS kind_{index}", format_kind(index, touches, &matchers))
        },
        ", ",
    );
    let counts = list_kinds(
        &|index, Touch { lookback, matcher, .. }| {
            let count = format!("count(kind_{index}) OVER (PARTITION BY {keys} ORDER BY instant");
            // Unlike `kind`, the result of a window is not copied with its matchers into each expression that uses it.
            let own_count = match can_share_events(matcher, &attribution.conversion) {
                true => format!("{count}, ordinal ROWS CURRENT ROW)"),
                false => "0".to_owned(),
            };
            format!(
                "{count}, ordinal ROWS UNBOUNDED PRECEDING) AS rank_{index}, {count}) AS past_count_{index},
                 {own_count} AS own_count_{index},
                 {count} RANGE BETWEEN UNBOUNDED PRECEDING AND {} PRECEDING) AS expired_count_{index}",
                lookback + 1
            )
        },
        ", ",
    );
    let conversion_counts = list_kinds(
        &|index, _| {
            format!(
                "expired_count_{index}, own_count_{index},
                 past_count_{index} - expired_count_{index} - own_count_{index} AS count_{index}"
            )
        },
        ", ",
    );
    let priorities = list_kinds(
        &|index, Touch { priority, .. }| format!("CASE WHEN is_open AND count_{index} > 0 THEN {priority} END"),
        ", ",
    );
    let sum_top_kinds = |term: &str| {
        let format_branch = |priority| {
            let indexes = (0..touches.len()).filter(|index| touches[*index].priority == priority);
            let terms = indexes.map(|index| format!("({})", term.replace('#', &index.to_string())));
            format!("WHEN {priority} THEN {}", join_texts(terms, " + "))
        };
        let priorities = BTreeSet::from_iter(touches.iter().map(|touch| touch.priority));
        format!("CASE priority {} ELSE 0 END", join_texts(priorities.into_iter().map(format_branch), " "))
    };
    let journey_length = sum_top_kinds("count_#");
    let position = sum_top_kinds(
        "greatest(rank_# - expired_count_#, 0) - CASE WHEN end_ordinal < ordinal THEN own_count_# ELSE 0 END",
    );
    let touch_counts = list_kinds(&|index, _| format!("kind_{index}, rank_{index}"), ", ");
    let has_kind = list_kinds(&|index, _| format!("kind_{index} = 1"), " OR ");
    let is_in_journey = list_kinds(
        &|index, Touch { lookback, priority, .. }| {
            format!("priority = {priority} AND kind_{index} = 1 AND end_time - start_time <= {lookback}")
        },
        " OR ",
    );

    let (from, to) = (query.range.start, query.range.end);
    let credits = attribution.models.iter().map(|&model| {
        Ok(format!("WHEN {} THEN {}", format_model(model), format_credit(model, attribution.position_weights)?))
    });
    let credits = credits.collect::<Result<Vec<_>>>()?.join(" ");
    let models = join_texts(attribution.models.iter().map(|&model| format!("({})", format_model(model))), ", ");
    let value = attribution.value.as_ref().map_or(String::new(), |field| {
        let value = format!("coalesce({}::numeric, 0)", rename("conversion", &field.name));
        format!("CASE WHEN credit = 1 THEN {value} ELSE (credit * {value}::float8)::numeric END AS value, ")
    });
    let (dataset, order) = (quote_name(dataset_name), format_event_order(schema));
    Ok(format!(
        "WITH _events AS (
           SELECT user_id, {event_columns}, timestamp::bigint AS instant, {is_conversion} AS is_conversion, {kinds},
             row_number() OVER (PARTITION BY user_id ORDER BY {order}) AS ordinal
           FROM public.{dataset} WHERE ({is_conversion} OR {is_touch})
             AND user_id IN (SELECT user_id FROM public.{dataset} WHERE {is_conversion})
         ), _segmented AS (
           SELECT *, count(CASE WHEN is_conversion THEN 1 END)
             OVER (PARTITION BY user_id ORDER BY instant RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS segment
           FROM _events
         ), _counted AS (
           SELECT *, {counts} FROM _segmented
         ), _conversions AS (
           SELECT user_id, {conversion_columns}, instant AS end_time, ordinal AS end_ordinal, segment AS end_segment,
             {is_open} AS is_open, {conversion_counts}
           FROM _counted WHERE is_conversion
         ), _prioritized AS (
           SELECT *, greatest({priorities}) AS priority FROM _conversions WHERE end_time >= {from} AND end_time < {to}
         ), _touches AS (
           SELECT user_id AS id, {touch_columns}, instant AS start_time, ordinal, segment AS start_segment, {touch_counts}
           FROM _counted WHERE {has_kind}
         ), _pairs AS (
           SELECT *, {journey_length} AS journey_length, CASE WHEN ordinal IS NOT NULL THEN {position} END AS position
           FROM _prioritized LEFT JOIN _touches ON user_id = id{conditions}
             AND ordinal <> end_ordinal AND start_time <= end_time AND ({is_in_journey})
         ), _weighted AS (
           SELECT *, power(2::float8, (start_time - max(start_time) OVER journey)::float8 / {half_life}) AS weight
           FROM _pairs WINDOW journey AS (PARTITION BY user_id, end_ordinal)
         ), _normalized AS (
           SELECT *, weight / sum(weight) OVER (PARTITION BY user_id, end_ordinal) AS decayed_credit FROM _weighted
         ), _credited AS (
           SELECT *, CASE WHEN journey_length <= 1 THEN 1::float8 ELSE CASE model {credits} END END AS credit
           FROM _normalized CROSS JOIN (VALUES {models}) _models(model)
         )
         SELECT user_id, model, credit, {value}position, journey_length, {output_columns} FROM _credited"
    ))
}

/// Returns false if the event types of `first` and `second` are disjoint.
fn can_share_events(first: &Matcher, second: &Matcher) -> bool {
    let types = first.event_types.as_ref().zip(second.event_types.as_ref());
    types.is_none_or(|(first, second)| first.iter().any(|name| second.contains(name)))
}

/// Returns whether an event counts as the touch at `index`: of those with one priority, the match with the longest lookback.
fn format_kind(index: usize, touches: &[Touch], matchers: &[String]) -> String {
    let get_rank = |index: usize| (touches[index].lookback, index);
    let preferred_indexes = (0..touches.len())
        .filter(|other| touches[*other].priority == touches[index].priority && get_rank(*other) > get_rank(index));
    let exclusions = preferred_indexes.map(|other| format!(" AND ({}) IS NOT TRUE", matchers[other]));
    format!("({}){}", matchers[index], String::from_iter(exclusions))
}

/// Returns the sort keys of the events of one user.
fn format_event_order(schema: &Schema) -> String {
    let types = join_texts(schema.event_order.iter().map(|name| quote_text(name)), ", ");
    let properties = schema.properties.iter().filter(|property| property.property_type != PropertyType::Unknown);
    let mut names = Vec::from_iter(properties.map(|property| &property.name));
    // Ties are in the order of the stored names.
    names.sort();
    let columns =
        String::from_iter(names.into_iter().map(|name| format!(", {}", quote_name(schema.get_current_name(name)))));
    format!("timestamp, array_position(ARRAY[{types}]::text[], event_type), event_type, tie_key(event_id{columns})")
}

fn format_model(model: AttributionModel) -> String {
    quote_text(serde_json::to_value(model).expect("a model serializes").as_str().expect("it is a name"))
}

/// Returns the share of a touch in a journey of two or more.
fn format_credit(model: AttributionModel, [first, last]: [i64; 2]) -> Result<String> {
    Ok(match model {
        AttributionModel::FirstTouch => "(position = 1)::int::float8".to_owned(),
        AttributionModel::LastTouch => "(position = journey_length)::int::float8".to_owned(),
        AttributionModel::Linear => "1::float8 / journey_length".to_owned(),
        AttributionModel::TimeDecay => "decayed_credit".to_owned(),
        AttributionModel::PositionBased => {
            let [first_of_two, last_of_two] = if first + last == 0 { [1, 1] } else { [first, last] };
            format!(
                "CASE WHEN journey_length = 2
                   THEN (CASE WHEN position = 1 THEN {first_of_two} ELSE {last_of_two} END)::float8 / {}
                 WHEN position = 1 THEN {first}::float8 / {DECIMAL_SCALE}
                 WHEN position = journey_length THEN {last}::float8 / {DECIMAL_SCALE}
                 ELSE {}::float8 / {DECIMAL_SCALE} / (journey_length - 2) END",
                first_of_two + last_of_two,
                DECIMAL_SCALE - first - last,
            )
        }
        AttributionModel::Shapley | AttributionModel::Markov => {
            return not_impl_err!("the model {} credits groups, not touches; use analysis()", format_model(model));
        }
    })
}
