//! Builds a [`Query`] from JSON, applying defaults and limits.

use jiff::tz::TimeZone;

use super::attribution::AttributionQuery;
use super::derived::{ComputedJson, MAX_DERIVED_FIELDS};
use super::fields::{Context, Fields};
use super::funnel::FunnelQuery;
use super::json_types::{Duration, Integer, JsonType, NumericField, Objects, OneOrMany, define_object};
use super::lookup::{SampleJson, TimelineQuery, UsersQuery};
use super::matcher::MatcherJson;
use super::relative_dates::parse_bound;
use super::*;
use crate::operand_rounding::OperandRounding;
use crate::{BoundRounding, MICROS_PER_DAY, Result, Schema, Sequence, Value};

pub(super) const DEFAULT_WINDOW: &str = "30d";
const MAX_LIMIT: usize = 10_000_000;
const MAX_FLOW_LABEL_COUNT: usize = 100;
const MAX_FREQUENCY_BUCKETS: usize = 1_000;
pub(super) const MAX_MATCHER_LIST_LENGTH: usize = 32;
const MAX_RETENTION_PERIODS: usize = 4_000;
const MAX_MEASURE_COUNT: usize = 16;

/// Lists the object of each [`QueryType`].
macro_rules! define_query_types {
    ($($query_type:ident => $object:ident,)+) => {
        fn read_query(fields: &mut Fields) -> Result<Query> {
            match fields.read_tag::<QueryType>("type")? {
                $(QueryType::$query_type => fields.read_as::<$object>(),)+
            }
        }

        #[cfg(feature = "openapi")]
        pub(super) fn describe_query_types(components: &mut openapi::Components) -> Vec<(QueryType, openapi::Schema)> {
            vec![$((QueryType::$query_type, <$object as openapi::Describe>::describe(components))),+]
        }
    };
}

define_query_types! {
    Count => CountQuery,
    Funnel => FunnelQuery,
    Retention => RetentionQuery,
    Paths => PathsQuery,
    Attribution => AttributionQuery,
    Frequency => FrequencyQuery,
    Users => UsersQuery,
    Timeline => TimelineQuery,
}

impl Query {
    /// Parses and validates the query `json`. An error names the field and its value.
    pub fn parse(json: &str, schema: &Schema) -> Result<Self> {
        Self::parse_in_scope(json, schema.into())
    }

    /// Returns the `snapshot` that the query `json` names, which decides the tables that it must be parsed with.
    pub fn peek_snapshot(json: &str) -> Option<Sequence> {
        #[derive(Deserialize)]
        struct SnapshotField {
            snapshot: Option<Sequence>,
        }
        serde_json::from_str::<SnapshotField>(json).ok()?.snapshot
    }

    /// Like [`Self::parse`], for a query that may use tables and relative times.
    pub fn parse_in_scope(json: &str, scope: Scope) -> Result<Self> {
        read_query(&mut Fields::parse(json, &Context::new(scope), "")?)
    }
}

impl Matcher {
    /// Parses and validates the matcher `json`.
    pub fn parse(json: &str, schema: &Schema) -> Result<Self> {
        Self::parse_with_rounding(json, schema, OperandRounding::Exact)
    }

    pub(crate) fn parse_with_rounding(json: &str, schema: &Schema, operand_rounding: OperandRounding) -> Result<Self> {
        let context = Context { operand_rounding, ..Context::new(schema.into()) };
        Fields::parse(json, &context, "matcher")?.read_as::<MatcherJson>()
    }
}

define_object! {
    /// The fields of every query.
    pub(super) struct CommonFields {
        /// Properties that the rest of the query can use.
        computed: Objects<ComputedJson, 0, MAX_DERIVED_FIELDS>,
        /// The IANA zone of dates and calendar periods; UTC by default.
        timezone: Option<String>,
        /// The start of the range: an RFC 3339 instant, a date or local time in `timezone`, or a relative time such as
        /// `today-7d`.
        from: Option<String>,
        /// The exclusive end of the range, in the same forms.
        to: Option<String>,
        /// The conditions that a user must all pass.
        user_filters: Objects<UserFilterJson, 0, MAX_MATCHER_LIST_LENGTH>,
        /// Waits until this sequence is visible.
        min_snapshot: Option<u64>,
        /// Reads exactly a snapshot that an earlier query returned.
        snapshot: Option<u64>,
        /// How long the query may take.
        timeout: Duration = "60s",
        /// `false` bypasses every cache of results and partial results.
        cache: bool = true,
    }
}

impl CommonFields {
    /// Returns a query without a breakdown.
    pub fn build_query(
        self,
        fields: &Fields,
        mut analysis: Analysis,
        limit: usize,
        sample: Option<Sample>,
    ) -> Result<Query> {
        // Reading them has added them to the derived fields.
        drop(self.computed);
        let timezone = match self.timezone {
            Some(name) => TimeZone::get(&name)
                .ok()
                .filter(|timezone| !timezone.is_unknown())
                .ok_or_else(|| fields.reject("timezone", format!("{name:?} is not an IANA time zone")))?,
            None => TimeZone::UTC,
        };
        if let Some((snapshot, minimum)) = self.snapshot.zip(self.min_snapshot)
            && snapshot < minimum
        {
            return Err(fields.reject("min_snapshot", format!("snapshot {snapshot} lacks the commit {minimum}")));
        }
        let range = resolve_range(fields, [self.from, self.to], &timezone)?;
        let resolve_filter = |(index, (filter, bounds)): (usize, (UserFilter, [Option<String>; 2]))| {
            let own_range = (bounds != [None, None]).then(|| resolve_range(fields, bounds, &timezone)).transpose();
            let own_range = own_range.map_err(|error| error.with_context(format!("user_filters[{index}]")))?;
            Ok(UserFilter { range: own_range.unwrap_or_else(|| range.clone()), ..filter })
        };
        let user_filters = self.user_filters.into_iter().enumerate().map(resolve_filter).collect::<Result<_>>()?;
        if let Some(sample) = &sample {
            sample.check_selector_fields(fields, &analysis)?;
            sample.reduce_analysis(fields, &mut analysis)?;
        }
        Ok(Query {
            analysis,
            range,
            timezone,
            breakdown: Vec::new(),
            // The rank of a row depends on the users who are scanned, so a sample may cut no row.
            limit: if sample.is_some() { MAX_LIMIT } else { limit },
            user_filters,
            is_first_time: false,
            derived_fields: fields.context.derived_fields.take(),
            hiding_properties: fields.context.hiding_properties.take(),
            min_snapshot: self.min_snapshot,
            snapshot: self.snapshot,
            timeout: std::time::Duration::from_micros(self.timeout.unsigned_abs()),
            cache: self.cache,
            sample,
        })
    }
}

/// Adds to `query` the user filter that rejects the users with a match of `matcher` before its range.
pub(super) fn exclude_earlier_users(fields: &Fields, mut query: Query, matcher: Option<Matcher>) -> Result<Query> {
    let range = UNBOUNDED_RANGE.start..query.range.start;
    query.is_first_time = matcher.is_some();
    query.user_filters.extend(matcher.filter(|_| !range.is_empty()).map(|matcher| UserFilter {
        matcher,
        counts: 0..=0,
        range,
    }));
    if query.user_filters.len() > MAX_MATCHER_LIST_LENGTH {
        return Err(
            fields.reject("first_time", format!("it counts as one of at most {MAX_MATCHER_LIST_LENGTH} user filters"))
        );
    }
    Ok(query)
}

fn resolve_range(fields: &Fields, [from, to]: [Option<String>; 2], timezone: &TimeZone) -> Result<Range<Timestamp>> {
    let Scope { schema, now, .. } = fields.context.scope;
    let resolve_bound = |name: &str, text: Option<String>, default: Timestamp| {
        let bound =
            text.map_or(Ok(default), |text| parse_bound(&text, timezone, now, BoundRounding::choose_for_query(schema)));
        bound.map_err(|error| fields.reject(name, error))
    };
    let (from, to) =
        (resolve_bound("from", from, UNBOUNDED_RANGE.start)?, resolve_bound("to", to, UNBOUNDED_RANGE.end)?);
    if from > to {
        let (from, to) = (crate::format_timestamp(from), crate::format_timestamp(to));
        return Err(fields.reject("from", format!("{from} is after to, {to}")));
    }
    Ok(from..to)
}

define_object! {
    /// The fields of every query whose rows are groups.
    pub(super) struct GroupedFields extends common: CommonFields {
        /// The properties that group the rows.
        breakdown: OneOrMany<Field> = [""; 0],
        /// The most groups to return.
        limit: Integer<1, MAX_LIMIT> = 10_000,
        sample: Option<SampleJson>,
    }
}

impl GroupedFields {
    pub fn build_query(self, fields: &Fields, analysis: Analysis) -> Result<Query> {
        let Self { common, breakdown, limit, sample } = self;
        if breakdown.len() > MAX_BREAKDOWN_FIELDS {
            let message = format!("expected at most {MAX_BREAKDOWN_FIELDS} properties, found {}", breakdown.len());
            return Err(fields.reject("breakdown", message));
        }
        sample.iter().try_for_each(|sample| sample.check_selector_groups(fields, &breakdown))?;
        Ok(Query { breakdown, ..common.build_query(fields, analysis, limit, sample)? })
    }
}

define_object! {
    /// Keeps the users whose number of matches in the range is within the bounds.
    pub(super) struct UserFilterJson extends matcher: MatcherJson -> (UserFilter, [Option<String>; 2]) {
        /// 1 by default, or 0 if `max_count` is given.
        min_count: Option<u64>,
        max_count: Option<u64>,
        /// With `from` or `to`, matches are counted in that range instead of the query's. An absent bound is then unbounded.
        from: Option<String>,
        to: Option<String>,
        /// The name of an audience or of another user table. Only the events of its users match.
        audience: Option<String>,
        /// The same for the users whom it lacks.
        not_audience: Option<String>,
    }
}

impl UserFilterJson {
    /// Returns the filter without its range, and the bounds of that.
    fn resolve(mut self, fields: &Fields) -> Result<(UserFilter, [Option<String>; 2])> {
        for (name, audience, is_member) in
            [("audience", self.audience, true), ("not_audience", self.not_audience, false)]
        {
            let field = audience.map(|audience| fields.resolve_audience(name, &audience)).transpose()?;
            let predicate = Predicate::In(vec![Value::Boolean(is_member)]);
            self.matcher.conditions.extend(field.map(|field| Condition { field, predicate }));
        }
        let min_count = self.min_count.unwrap_or(u64::from(self.max_count.is_none()));
        let max_count = self.max_count.unwrap_or(u64::MAX);
        if min_count > max_count {
            return Err(fields.reject("min_count", format!("{min_count} is greater than max_count, {max_count}")));
        }
        Ok((
            UserFilter { matcher: self.matcher, counts: min_count..=max_count, range: UNBOUNDED_RANGE },
            [self.from, self.to],
        ))
    }
}

define_object! {
    /// Counts events and their distinct users.
    struct CountQuery extends grouped: GroupedFields -> Query {
        events: Option<MatcherJson>,
        interval: Option<Interval>,
        /// A numeric property to sum.
        sum: Option<NumericField>,
        /// Numeric properties, of which each row gets the sum, the mean, and the mean and variance per user.
        measures: OneOrMany<NumericField> = [""; 0],
        /// Counts only the first match that each user ever had.
        first_time: bool = false,
    }
}

impl CountQuery {
    fn resolve(self, fields: &Fields) -> Result<Query> {
        let Self { grouped, events, interval, sum, measures, first_time } = self;
        fields.check_bounds("measures", measures.len(), 0..=MAX_MEASURE_COUNT)?;
        if let Some(index) = (1..measures.len()).find(|index| measures[..*index].contains(&measures[*index])) {
            return Err(fields.reject("measures", format!("{:?} is listed twice", measures[index].name)));
        }
        let events = events.unwrap_or_default();
        let first_events = first_time.then(|| events.clone());
        let count = Count { events, interval, sum, measures, is_first_only: first_time };
        exclude_earlier_users(fields, grouped.build_query(fields, Analysis::Count(count))?, first_events)
    }
}

define_object! {
    /// Counts the users of each cohort who return in later periods.
    struct RetentionQuery extends grouped: GroupedFields -> Query {
        interval: Interval = "day",
        /// Whether periods start at each user's own start event.
        rolling: bool = false,
        /// The last period to report; period 0 is the cohort's own.
        periods: Integer<0, MAX_RETENTION_PERIODS> = 30,
        mode: RetentionMode = "on",
        /// Leaves out the users who have a match of `start` before `from`.
        first_time: bool = false,
        start: MatcherJson,
        r#return: MatcherJson,
    }
}

impl RetentionQuery {
    fn resolve(self, fields: &Fields) -> Result<Query> {
        let Self { grouped, interval, rolling, periods, mode, first_time, start, r#return: returning } = self;
        if interval == Interval::Hour {
            return Err(fields.reject("interval", "retention takes day, week or month"));
        }
        let first_events = first_time.then(|| start.clone());
        fields.reject_combinations("rolling", rolling, &[("interval month", interval == Interval::Month)])?;
        let rolling_period = rolling.then_some(if interval == Interval::Week { 7 } else { 1 } * MICROS_PER_DAY);
        let retention = Retention { start, returning, interval, periods, mode, rolling_period };
        exclude_earlier_users(fields, grouped.build_query(fields, Analysis::Retention(retention))?, first_events)
    }
}

define_object! {
    /// Counts the label sequences that follow or precede an anchor event.
    struct PathsQuery extends common: CommonFields -> Query {
        /// The most paths to return.
        limit: Integer<1, MAX_LIMIT> = 100,
        direction: Direction = "forward",
        /// The events that extend a path.
        events: Option<MatcherJson>,
        /// The property that names an event.
        label: Field = "event_type",
        /// The most labels after the anchor's.
        depth: Integer<0, MAX_PATH_DEPTH> = 4,
        /// The longest time from the anchor.
        window: Duration = DEFAULT_WINDOW,
        /// Whether a label equal to the previous one is skipped.
        collapse_repeats: bool = true,
        /// The event that ends a path.
        end: Option<MatcherJson>,
        /// The longest time between consecutive events of a path.
        idle_gap: Option<Duration>,
        /// Adds `flows` to the response, which name this many labels at each step.
        flows: Option<Integer<1, MAX_FLOW_LABEL_COUNT>>,
        /// Leaves out the users who have a match of `anchor` before `from`.
        first_time: bool = false,
        anchor: MatcherJson,
        sample: Option<SampleJson>,
    }
}

impl PathsQuery {
    fn resolve(self, fields: &Fields) -> Result<Query> {
        let first_events = self.first_time.then(|| self.anchor.clone());
        let paths = Paths {
            anchor: self.anchor,
            direction: self.direction,
            events: self.events.unwrap_or_default(),
            label: self.label,
            depth: self.depth,
            window: self.window,
            collapse_repeats: self.collapse_repeats,
            end: self.end,
            idle_gap: self.idle_gap,
            flow_label_count: self.flows,
        };
        exclude_earlier_users(
            fields,
            self.common.build_query(fields, Analysis::Paths(paths), self.limit, self.sample)?,
            first_events,
        )
    }
}

define_object! {
    /// Counts users by how often they had an event, and how many of them converted.
    struct FrequencyQuery extends grouped: GroupedFields -> Query {
        events: Option<MatcherJson>,
        conversion: Option<MatcherJson>,
        /// The last bucket holds this frequency and all higher ones.
        max_frequency: Integer<1, MAX_FREQUENCY_BUCKETS> = 10,
    }
}

impl FrequencyQuery {
    fn resolve(self, fields: &Fields) -> Result<Query> {
        let Self { grouped, events, conversion, max_frequency } = self;
        let frequency = Frequency { events: events.unwrap_or_default(), conversion, max_frequency };
        grouped.build_query(fields, Analysis::Frequency(frequency))
    }
}
