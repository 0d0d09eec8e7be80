//! The request that travels to the nodes, and how the aggregate of a round becomes a result or the next request.

use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use userseq_model::query::Scope;
use userseq_model::{Error, Query, QueryResult, Result, RowFilter, Schema, Table, Timestamp, catch_panic};

use crate::analyses::paths::{self, PathRound};
use crate::analysis::{Conclusion, get_analysis};
use crate::completeness::mark_rows;
use crate::memory::run_reserved;
use crate::partial::Aggregate;
use crate::top_groups::{GroupRound, GroupSearch, select_result_groups};
use crate::warnings::list_query_warnings;
use crate::{Partial, Reservation, TableRows};

/// One round of a query, as sent to every node that scans.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanRequest {
    pub(crate) query_id: u128,
    query_json: Arc<str>,
    pub(crate) schema: Arc<Schema>,
    /// The tables that the query uses.
    tables: Arc<[Arc<Table>]>,
    now: Option<Timestamp>,
    row_filter: Arc<RowFilter>,
    /// Whether a query for users returns all of them, whatever its limit.
    lists_all_users: bool,
    pub(crate) round: Round,
    pub(crate) max_partial_bytes: usize,
    pub(crate) timestamp_bound: Option<Timestamp>,
    /// Indexed like `tables`. Each node adds its own.
    #[serde(skip)]
    pub(crate) table_rows: Arc<[TableRows]>,
    /// Tells a node's caches which requests concern the same data. Each node adds it.
    #[serde(skip)]
    dataset_id: Option<u64>,
    /// Known to the coordinator alone.
    #[serde(skip)]
    pub(crate) path_search: Option<Arc<paths::Search>>,
    #[serde(skip)]
    parsed_query: Arc<OnceLock<Result<Query>>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Round {
    First,
    Paths(PathRound),
    Groups(GroupRound),
}

impl Round {
    pub fn as_group_round(&self) -> Option<&GroupRound> {
        if let Self::Groups(round) = self { Some(round) } else { None }
    }
}

/// What follows a round.
#[derive(Debug)]
pub enum Outcome {
    /// The query is answered.
    Done {
        /// The answer.
        result: QueryResult,
        /// Remarks on the query.
        warnings: Vec<String>,
        /// The number of events in the snapshot.
        event_count: u64,
        /// The memory of `result`.
        memory: Reservation,
    },
    /// Scan the same snapshot again with this request, and call [`ScanRequest::finish`] on it.
    NextRound(ScanRequest),
}

impl ScanRequest {
    /// Holds about 200,000 groups.
    pub const DEFAULT_MAX_PARTIAL_BYTES: usize = 16 << 20;

    /// Validates `query_json`. Nodes keep the work of a round for the next one under `query_id`, so it must differ
    /// between queries.
    pub fn new(query_id: u128, query_json: &str, schema: &Schema) -> Result<Self> {
        Self::new_in_scope(query_id, query_json, Scope::from(schema))
    }

    /// Like [`Self::new`], for a query that may use tables and relative times.
    pub fn new_in_scope(query_id: u128, query_json: &str, scope: Scope) -> Result<Self> {
        let query = Query::parse_in_scope(query_json, scope)?.push_down_user_conditions();
        let is_used = |table: &&Arc<Table>| {
            query.derived_fields.iter().any(|derived| derived.derivation.find_table() == Some(*table))
        };
        Ok(Self {
            query_id,
            dataset_id: None,
            query_json: query_json.into(),
            schema: Arc::new(scope.schema.clone()),
            tables: scope.tables.iter().filter(is_used).cloned().collect(),
            now: scope.now,
            row_filter: Arc::default(),
            lists_all_users: false,
            table_rows: Arc::default(),
            round: Round::First,
            max_partial_bytes: Self::DEFAULT_MAX_PARTIAL_BYTES,
            timestamp_bound: None,
            path_search: None,
            parsed_query: Arc::new(OnceLock::from(Ok(query))),
        })
    }

    /// Returns the request for only the events that `row_filter` selects. It withholds what the metadata of all events
    /// would give: their number, and the warnings about absent event types and properties.
    pub fn with_row_filter(self, row_filter: &RowFilter) -> Result<Self> {
        if *row_filter == *self.row_filter {
            return Ok(self);
        }
        let request = Self { row_filter: row_filter.clone().into(), parsed_query: Arc::default(), ..self };
        request.parse_query()?;
        Ok(request)
    }

    /// Makes a query of the type `users`, or one with a `sample`, return all its users.
    pub fn with_all_users(self) -> Self {
        Self { lists_all_users: true, parsed_query: Arc::default(), ..self }
    }

    /// Returns the same first round, with the types that its properties have in the later `schema`.
    pub fn with_widened_types(&self, query_id: u128, schema: &Schema) -> Result<Self> {
        let mut schema = schema.clone();
        schema.properties.truncate(self.schema.properties.len());
        let request = Self { query_id, schema: Arc::new(schema), parsed_query: Arc::default(), ..self.clone() };
        request.parse_query()?;
        Ok(request)
    }

    /// Returns the time that the relative times of the query refer to.
    pub fn now(&self) -> Option<Timestamp> {
        self.now
    }

    /// Returns the tables that the query uses.
    pub fn tables(&self) -> &[Arc<Table>] {
        &self.tables
    }

    /// Supplies the rows of each of [`Self::tables`], without which the request cannot be scanned.
    pub fn with_table_rows(&self, table_rows: Vec<TableRows>) -> Self {
        Self { table_rows: table_rows.into(), ..self.clone() }
    }

    /// Names the dataset, so that its queries choose its projections and no others.
    pub fn with_dataset_id(&self, dataset_id: u64) -> Self {
        Self { dataset_id: Some(dataset_id), ..self.clone() }
    }

    /// Requests that name no dataset count as one if they have the same properties.
    pub(crate) fn get_dataset_id(&self) -> u64 {
        self.dataset_id.unwrap_or_else(|| foldhash::fast::FixedState::default().hash_one(&self.schema.properties))
    }

    /// Sets the approximate limit on the memory of a [`Partial`]. A query with more groups or paths takes more rounds.
    pub fn with_max_partial_bytes(self, max_partial_bytes: usize) -> Self {
        Self { max_partial_bytes, ..self }
    }

    /// With a bound, the scans also find the greatest timestamp of any event that does not exceed it.
    pub fn with_timestamp_bound(&self, timestamp_bound: Option<Timestamp>) -> Self {
        Self { timestamp_bound, ..self.clone() }
    }

    pub(crate) fn with_round(&self, round: Round) -> Self {
        Self { round, ..self.clone() }
    }

    /// Returns no request, unless the aggregate of this one would exceed the size limit. Then each request is for a
    /// shard of the groups, and their merged [top groups](Self::keep_top_groups) can replace that aggregate.
    pub fn list_shards(&self) -> Vec<Self> {
        let shards = self.round.as_group_round().into_iter().flat_map(GroupRound::list_shards);
        shards.map(|shard| self.with_round(Round::Groups(shard))).collect()
    }

    pub(crate) fn create_group_search(&self) -> GroupSearch {
        let query = self.query();
        let rankings = get_analysis(query).as_grouped().map_or(Vec::new(), |analysis| analysis.list_rankings());
        GroupSearch::new(rankings, query.breakdown.len(), query.limit, self.max_partial_bytes)
    }

    /// Drops from the merged replies of some nodes what their parent does not need. `has_all_users` is whether they
    /// cover the whole hash space.
    pub fn reduce_partial(&self, mut partial: Partial, has_all_users: bool) -> Result<Partial> {
        self.parse_query()?;
        match (self.round.as_group_round(), &mut partial.aggregate) {
            (Some(GroupRound::Shard(_)), _) if has_all_users => return self.keep_top_groups(partial),
            (round, Aggregate::Groups(groups)) if !has_all_users => {
                catch_panic(|| self.create_group_search().shrink_partial(round, groups))?
            }
            _ => {}
        }
        partial.fit_reservation()
    }

    /// Drops the groups that cannot affect the result from `partial`, which aggregates some shards over all users.
    pub fn keep_top_groups(&self, partial: Partial) -> Result<Partial> {
        let query = self.parse_query()?;
        let Some(analysis) = get_analysis(query).as_grouped() else { return Ok(partial) };
        let Partial { aggregate, summary, mut memory } = partial;
        let mut groups = aggregate.into_groups();
        // One more group shows that the result is truncated. No rank depends on `complete_until`.
        let longer_query = Query { limit: query.limit + 1, ..query.clone() };
        groups.groups = run_reserved(&mut memory, || {
            let result = analysis.build_result(&longer_query, groups.clone(), 0)?;
            Ok::<_, Error>(select_result_groups(&groups.groups, query.breakdown.len(), &result))
        })??;
        Partial { aggregate: Aggregate::Groups(groups), summary, memory }.fit_reservation()
    }

    /// Returns a short number that identifies the query in the logs of all nodes.
    pub fn get_log_id(&self) -> u32 {
        self.query_id as u32
    }

    /// Returns the query of a request that was built by [`Self::new`].
    pub fn query(&self) -> &Query {
        self.parse_query().expect("the constructor validated the query")
    }

    /// Returns the schema under which the query was parsed.
    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// Returns whether the query uses a `computed` property or a column of a table.
    pub fn has_derived_fields(&self) -> bool {
        self.parse_query().is_ok_and(|query| !query.derived_fields.is_empty())
    }

    /// Returns the text of the query.
    pub fn query_json(&self) -> &str {
        &self.query_json
    }

    /// Returns the query, which the first call on a decoded request parses.
    pub fn parse_query(&self) -> Result<&Query> {
        let parse = || {
            let scope = Scope { schema: &self.schema, tables: &self.tables, now: self.now };
            let query = Query::parse_in_scope(&self.query_json, scope)?.push_down_user_conditions();
            let query = query.restrict_events(&self.row_filter, &self.schema)?;
            Ok(if self.lists_all_users { query.without_user_limit() } else { query })
        };
        self.parsed_query.get_or_init(parse).as_ref().map_err(Clone::clone)
    }

    /// Concludes a round from the aggregate of all users.
    pub fn finish(&self, partial: Partial, complete_until: Timestamp) -> Result<Outcome> {
        let (query, Partial { aggregate, summary, mut memory }) = (self.parse_query()?, partial);
        let conclusion = run_reserved(&mut memory, || match query.sample {
            Some(_) => Ok(Conclusion::Done(aggregate.into_users().build_result(|_| None))),
            None => get_analysis(query).conclude_round(self, aggregate, complete_until),
        })??;
        let (mut warnings, event_count) = if self.row_filter.is_empty() {
            (summary.observations.list_warnings(query), summary.event_count)
        } else {
            (Vec::new(), 0)
        };
        warnings.extend(list_query_warnings(query));
        Ok(match conclusion {
            Conclusion::Done(mut result) => {
                mark_rows(query, &mut result, complete_until);
                Outcome::Done { result, warnings, event_count, memory }
            }
            Conclusion::NextRound(request) => Outcome::NextRound(request),
        })
    }
}
