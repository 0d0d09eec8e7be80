//! What travels between nodes, the request and the partial aggregate, and how the last partial becomes a result.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use userseq_model::query::{Analysis, AttributionModel};
use userseq_model::{Query, QueryResult, Result, Schema, Timestamp, catch_panic};

use crate::analyses::paths::{self, PathPartial, PathRound, PathSearch};
use crate::analyses::{attribution, count, frequency, funnel, retention};
use crate::group_slices::{GroupSlice, Sampling, select_result_groups};
use crate::group_table::{GroupTable, add_counters};
use crate::lookups::{LookupPartial, heaviest, sample, timeline};

/// One round of a query, as sent to every node that scans.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanRequest {
    pub(crate) query_id: u128,
    query_json: Arc<str>,
    pub(crate) schema: Arc<Schema>,
    pub(crate) round: Round,
    max_partial_bytes: usize,
    /// Known to the coordinator alone.
    #[serde(skip)]
    path_search: Option<Arc<PathSearch>>,
    #[serde(skip)]
    parsed_query: Arc<OnceLock<Result<Query>>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Round {
    First,
    Paths(PathRound),
    /// All groups, which fit the size budget only in this many slices.
    AllSlices(u32),
    Slice(GroupSlice),
}

/// The aggregate of the users in some hash ranges.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partial {
    pub(crate) groups: GroupTable,
    /// Present in the first round, if `groups` may be a sample.
    pub(crate) sampling: Option<Sampling>,
    /// Counters whose keys hold the values of two groups.
    pub(crate) group_pairs: GroupTable,
    /// Counters that belong to no group.
    pub(crate) totals: Vec<i128>,
    pub(crate) paths: PathPartial,
    pub(crate) lookup: LookupPartial,
    /// The number of events in the hash ranges, whether or not the query read them.
    pub(crate) event_count: u64,
    /// The event types that the query names and the scanned runs hold.
    pub(crate) known_event_types: BTreeSet<String>,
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
    },
    /// Scan the same snapshot again with this request, and call [`ScanRequest::finish`] on it.
    NextRound(ScanRequest),
}

impl Partial {
    /// Returns the number of events of the users, whether or not the query read them.
    pub fn event_count(&self) -> u64 {
        self.event_count
    }

    /// Returns the size in memory of the parts that grow with the number of groups or paths.
    pub fn byte_count(&self) -> usize {
        self.groups.byte_count() + self.group_pairs.byte_count() + self.paths.byte_count()
    }

    /// Adds the aggregate of other users for the same request. Counters wrap, so that a malformed reply cannot panic.
    pub fn merge(&mut self, other: Self) {
        self.groups.merge(other.groups);
        if let Some((sampling, other_sampling)) = self.sampling.as_mut().zip(other.sampling) {
            sampling.merge(other_sampling, &mut self.groups);
        }
        self.group_pairs.merge(other.group_pairs);
        add_counters(&mut self.totals, &other.totals);
        self.paths.merge(other.paths);
        self.lookup.merge(other.lookup);
        self.event_count = self.event_count.wrapping_add(other.event_count);
        self.known_event_types.extend(other.known_event_types);
    }
}

impl ScanRequest {
    /// Holds about 200,000 groups.
    pub const DEFAULT_MAX_PARTIAL_BYTES: usize = 16 << 20;

    /// Validates `query_json`. Nodes keep the work of a round for the next one under `query_id`, so it must differ
    /// between queries.
    pub fn new(query_id: u128, query_json: &str, schema: &Schema) -> Result<Self> {
        let request = Self {
            query_id,
            query_json: query_json.into(),
            schema: Arc::new(schema.clone()),
            round: Round::First,
            max_partial_bytes: Self::DEFAULT_MAX_PARTIAL_BYTES,
            path_search: None,
            parsed_query: Arc::default(),
        };
        request.parse_query()?;
        Ok(request)
    }

    /// Sets the approximate limit on the memory of a [`Partial`]. A query with more groups or paths takes more rounds.
    pub fn with_max_partial_bytes(self, max_partial_bytes: usize) -> Self {
        Self { max_partial_bytes, ..self }
    }

    /// Returns no request, unless the aggregate of this one would exceed the size limit. Then each request is for a
    /// slice of the groups, and their merged [top groups](Self::keep_top_groups) can replace that aggregate.
    pub fn list_slices(&self) -> Vec<Self> {
        let count = if let Round::AllSlices(count) = self.round { count } else { 0 };
        (0..count).map(|index| Self { round: Round::Slice(GroupSlice { index, count }), ..self.clone() }).collect()
    }

    /// Returns whether this request came from [`Self::list_slices`].
    pub fn is_slice(&self) -> bool {
        matches!(self.round, Round::Slice(_))
    }

    /// Drops the groups that cannot affect the result from `partial`, which aggregates some slices over all users.
    pub fn keep_top_groups(&self, partial: Partial) -> Result<Partial> {
        let query = self.parse_query()?;
        catch_panic(|| {
            // One more group shows that the result is truncated. No rank depends on the watermark.
            let result = self.build_result(&Query { limit: query.limit + 1, ..query.clone() }, partial.clone(), 0)?;
            Ok(Partial { groups: select_result_groups(&partial.groups, query.breakdown.len(), &result), ..partial })
        })?
    }

    /// Returns `None` if the groups cannot be sliced. The Markov model relates every group to every other.
    pub(crate) fn create_sampling(&self) -> Option<Sampling> {
        let Query { breakdown, analysis, .. } = self.query();
        let is_markov = matches!(analysis, Analysis::Attribution(attribution) if attribution.models.contains(&AttributionModel::Markov));
        (!breakdown.is_empty() && !is_markov).then(|| Sampling::new(breakdown.len(), self.max_partial_bytes))
    }

    /// Returns a short number that identifies the query in the logs of all nodes.
    pub fn get_log_id(&self) -> u32 {
        self.query_id as u32
    }

    /// Returns the query of a request that was built by [`Self::new`].
    pub fn query(&self) -> &Query {
        self.parse_query().expect("the constructor validated the query")
    }

    pub(crate) fn parse_query(&self) -> Result<&Query> {
        self.parsed_query.get_or_init(|| Query::parse(&self.query_json, &self.schema)).as_ref().map_err(Clone::clone)
    }

    /// Concludes a round from the aggregate of all users.
    pub fn finish(&self, partial: Partial, watermark: Timestamp) -> Result<Outcome> {
        catch_panic(|| self.conclude_round(partial, watermark, self.parse_query()?.sample.is_some()))?
    }

    /// Like [`Self::finish`], but ignores the query's `sample`.
    pub(crate) fn finish_analysis(&self, partial: Partial, watermark: Timestamp) -> Result<Outcome> {
        self.conclude_round(partial, watermark, false)
    }

    fn conclude_round(&self, partial: Partial, watermark: Timestamp, is_sample: bool) -> Result<Outcome> {
        let query = self.parse_query()?;
        let unknown_types =
            list_event_types(query).into_iter().filter(|name| !partial.known_event_types.contains(*name));
        let warnings = unknown_types.map(|name| format!("the dataset has no events of type {name:?}")).collect();
        let event_count = partial.event_count;
        let result = match &query.analysis {
            _ if is_sample => sample::build_result(partial.lookup),
            Analysis::Paths(_) => {
                let search = self.path_search.as_deref().cloned();
                let search = search.unwrap_or_else(|| PathSearch::new(query.limit, self.max_partial_bytes));
                let round = if let Round::Paths(round) = &self.round { Some(round) } else { None };
                match search.conclude_round(round, partial.paths) {
                    paths::Conclusion::Done(result) => result,
                    paths::Conclusion::NextRound(round, search) => {
                        let (round, path_search) = (Round::Paths(round), Some(Arc::new(search)));
                        return Ok(Outcome::NextRound(Self { round, path_search, ..self.clone() }));
                    }
                }
            }
            _ => match partial.sampling.and_then(|sampling| sampling.count_slices(&partial.groups)) {
                Some(count) => return Ok(Outcome::NextRound(Self { round: Round::AllSlices(count), ..self.clone() })),
                None => self.build_result(query, partial, watermark)?,
            },
        };
        Ok(Outcome::Done { result, warnings, event_count })
    }

    fn build_result(&self, query: &Query, partial: Partial, watermark: Timestamp) -> Result<QueryResult> {
        Ok(match &query.analysis {
            Analysis::Users(_) => heaviest::build_result(partial.lookup),
            Analysis::Timeline(analysis) => timeline::build_result(analysis, &self.schema, partial.lookup),
            Analysis::Count(analysis) => count::build_result(query, analysis, partial.groups),
            Analysis::Funnel(analysis) => funnel::build_result(query, analysis, partial.groups),
            Analysis::Retention(analysis) => retention::build_result(query, analysis, &partial.groups, watermark),
            Analysis::Attribution(analysis) => attribution::build_result(query, analysis, partial)?,
            Analysis::Frequency(analysis) => frequency::build_result(query, analysis, partial.groups),
            Analysis::Paths(_) => unreachable!("the search for the top paths builds their result"),
        })
    }
}

/// Returns the event types that the matchers of `query` name.
pub(crate) fn list_event_types(query: &Query) -> BTreeSet<&String> {
    query.list_matchers().into_iter().flat_map(|matcher| matcher.event_types.iter().flatten()).collect()
}
