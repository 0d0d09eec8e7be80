//! Builds a [`Query`] from JSON, applying defaults and limits.

use std::cell::Cell;
use std::time::Duration;

use jiff::tz::TimeZone;

use super::attribution::read_attribution;
use super::fields::Fields;
use super::funnel::read_funnel;
use super::lookup::{DEFAULT_LOOKUP_LIMIT, MAX_LOOKUP_LIMIT, read_timeline, read_users, take_sample};
use super::matcher::read_matcher;
use super::*;
use crate::{MICROS_PER_DAY, Result, Schema};

pub(super) const DEFAULT_WINDOW: &str = "30d";
const DEFAULT_GROUP_LIMIT: usize = 10_000;
const DEFAULT_PATH_LIMIT: usize = 100;
const MAX_LIMIT: usize = 10_000_000;
const MAX_FLOW_LABEL_COUNT: usize = 100;
const MAX_FREQUENCY_BUCKETS: usize = 1_000;
pub(super) const MAX_MATCHER_LIST_LENGTH: usize = 32;
const MAX_RETENTION_PERIODS: usize = 4_000;

impl Query {
    /// Parses and validates the query `json`. An error names the field and its value.
    pub fn parse(json: &str, schema: &Schema) -> Result<Self> {
        Fields::read_object(json, schema, &Cell::default(), "", read_query)
    }
}

impl Matcher {
    /// Parses and validates the matcher `json`.
    pub fn parse(json: &str, schema: &Schema) -> Result<Self> {
        Fields::read_object(json, schema, &Cell::default(), "matcher", read_matcher)
    }
}

fn read_query(fields: &mut Fields) -> Result<Query> {
    let query_type = fields.require("type", Fields::take)?;
    let timezone = match fields.take::<String>("timezone")? {
        Some(name) => TimeZone::get(&name)
            .ok()
            .filter(|timezone| !timezone.is_unknown())
            .ok_or_else(|| fields.reject("timezone", format!("{name:?} is not an IANA time zone")))?,
        None => TimeZone::UTC,
    };
    let from = take_instant(fields, "from", &timezone)?.unwrap_or(UNBOUNDED_RANGE.start);
    let to = take_instant(fields, "to", &timezone)?.unwrap_or(UNBOUNDED_RANGE.end);
    if from > to {
        let (from, to) = (crate::format_timestamp(from), crate::format_timestamp(to));
        return Err(fields.reject("from", format!("{from} is after to, {to}")));
    }
    let (breakdown, default_limit, max_limit) = match query_type {
        QueryType::Paths => (Vec::new(), DEFAULT_PATH_LIMIT, MAX_LIMIT),
        QueryType::Users | QueryType::Timeline => (Vec::new(), DEFAULT_LOOKUP_LIMIT, MAX_LOOKUP_LIMIT),
        _ => (take_breakdown(fields)?, DEFAULT_GROUP_LIMIT, MAX_LIMIT),
    };
    let mut query = Query {
        range: from..to,
        timezone,
        limit: fields.take_integer("limit", 1..=max_limit)?.unwrap_or(default_limit),
        user_filters: fields.take_objects("user_filters", 0..=MAX_MATCHER_LIST_LENGTH, read_user_filter)?,
        min_snapshot: fields.take("min_snapshot")?,
        snapshot: fields.take("snapshot")?,
        timeout: Duration::from_micros(fields.take_duration("timeout", "60s")?.unsigned_abs()),
        cache: fields.take("cache")?.unwrap_or(true),
        sample: None,
        analysis: match query_type {
            QueryType::Count => Analysis::Count(read_count(fields)?),
            QueryType::Funnel => Analysis::Funnel(read_funnel(fields, &breakdown)?),
            QueryType::Retention => Analysis::Retention(read_retention(fields)?),
            QueryType::Paths => Analysis::Paths(read_paths(fields)?),
            QueryType::Attribution => Analysis::Attribution(read_attribution(fields, &breakdown)?),
            QueryType::Frequency => Analysis::Frequency(read_frequency(fields)?),
            QueryType::Users => Analysis::Users(read_users(fields)?),
            QueryType::Timeline => Analysis::Timeline(read_timeline(fields)?),
        },
        breakdown,
    };
    if let Some(sample) = take_sample(fields, &mut query.analysis)? {
        // The rank of a row depends on the users who are scanned, so no row may be cut.
        (query.sample, query.limit) = (Some(sample), MAX_LIMIT);
    }
    Ok(query)
}

/// Takes an RFC 3339 timestamp, or a date or local time in `timezone`.
fn take_instant(fields: &mut Fields, name: &'static str, timezone: &TimeZone) -> Result<Option<Timestamp>> {
    let Some(text) = fields.take::<String>(name)? else { return Ok(None) };
    crate::parse_instant(&text, timezone).map(Some).map_err(|error| fields.reject(name, error))
}

fn take_breakdown(fields: &mut Fields) -> Result<Vec<Field>> {
    let names: Vec<String> = fields.take_one_or_many("breakdown")?.unwrap_or_default();
    if names.len() > MAX_BREAKDOWN_FIELDS {
        let message = format!("expected at most {MAX_BREAKDOWN_FIELDS} properties, found {}", names.len());
        return Err(fields.reject("breakdown", message));
    }
    names.into_iter().map(|name| fields.resolve_field("breakdown", name)).collect()
}

pub(super) fn take_matcher(fields: &mut Fields, name: &'static str) -> Result<Option<Matcher>> {
    fields.take_object(name, read_matcher)
}

fn read_user_filter(fields: &mut Fields) -> Result<UserFilter> {
    let max_count: Option<u64> = fields.take("max_count")?;
    let min_count = fields.take("min_count")?.unwrap_or(u64::from(max_count.is_none()));
    let max_count = max_count.unwrap_or(u64::MAX);
    if min_count > max_count {
        return Err(fields.reject("min_count", format!("{min_count} is greater than max_count, {max_count}")));
    }
    Ok(UserFilter { matcher: read_matcher(fields)?, counts: min_count..=max_count })
}

fn read_count(fields: &mut Fields) -> Result<Count> {
    Ok(Count {
        events: take_matcher(fields, "events")?.unwrap_or_default(),
        interval: fields.take("interval")?,
        sum: fields.take_numeric_field("sum")?,
    })
}

fn read_retention(fields: &mut Fields) -> Result<Retention> {
    let interval = fields.take("interval")?.unwrap_or(Interval::Day);
    let is_rolling = fields.take("rolling")?.unwrap_or(false);
    fields.reject_combinations("rolling", is_rolling, &[("interval month", interval == Interval::Month)])?;
    Ok(Retention {
        interval,
        rolling_period: is_rolling.then_some(if interval == Interval::Week {
            7 * MICROS_PER_DAY
        } else {
            MICROS_PER_DAY
        }),
        periods: fields.take_integer("periods", 0..=MAX_RETENTION_PERIODS)?.unwrap_or(30),
        mode: fields.take("mode")?.unwrap_or(RetentionMode::On),
        start: fields.require("start", take_matcher)?,
        returning: fields.require("return", take_matcher)?,
    })
}

fn read_paths(fields: &mut Fields) -> Result<Paths> {
    Ok(Paths {
        direction: fields.take("direction")?.unwrap_or(Direction::Forward),
        events: take_matcher(fields, "events")?.unwrap_or_default(),
        label: fields.take_field("label")?.unwrap_or_else(Field::event_type),
        depth: fields.take_integer("depth", 0..=MAX_PATH_DEPTH)?.unwrap_or(4),
        window: fields.take_duration("window", DEFAULT_WINDOW)?,
        collapse_repeats: fields.take("collapse_repeats")?.unwrap_or(true),
        end: take_matcher(fields, "end")?,
        idle_gap: fields.take_optional_duration("idle_gap")?,
        flow_label_count: fields.take_integer("flows", 1..=MAX_FLOW_LABEL_COUNT)?,
        anchor: fields.require("anchor", take_matcher)?,
    })
}

fn read_frequency(fields: &mut Fields) -> Result<Frequency> {
    Ok(Frequency {
        events: take_matcher(fields, "events")?.unwrap_or_default(),
        conversion: take_matcher(fields, "conversion")?,
        max_frequency: fields.take_integer("max_frequency", 1..=MAX_FREQUENCY_BUCKETS)?.unwrap_or(10),
    })
}
