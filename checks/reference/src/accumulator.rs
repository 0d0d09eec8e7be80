//! Runs one query over any number of disjoint sets of users.

use serde::{Deserialize, Serialize};
use userseq_model::query::{Analysis, Sample};
use userseq_model::{Query, QueryResult, Result, Timestamp};

use crate::attribution::Credits;
use crate::completeness::mark_rows;
use crate::event::EventRef;
use crate::lookups::Listing;
use crate::matcher::passes_user_filters;
use crate::table::Table;
use crate::{Dataset, count, frequency, funnel, paths, retention};

/// The aggregate of one query over the users added so far. The order of additions and merges changes nothing.
pub struct Accumulator<'a> {
    query: &'a Query,
    table: Table,
    credits: Credits,
    listing: Listing,
}

/// The sums of an [`Accumulator`], in a form that can be saved. They leave out the users or events that a lookup lists.
#[derive(Serialize, Deserialize)]
pub struct Counters {
    table: Table,
    credits: Credits,
}

impl Counters {
    /// Adds the sums of other users for the same query.
    pub fn merge(&mut self, other: Self) {
        self.table.merge(other.table);
        self.credits.merge(other.credits);
    }
}

impl<'a> Accumulator<'a> {
    /// Starts `query` with no users.
    pub fn new(query: &'a Query) -> Self {
        Self { query, table: Table::default(), credits: Credits::default(), listing: Listing::default() }
    }

    /// Resumes `query` from the result of [`Self::into_counters`].
    pub fn from_counters(query: &'a Query, Counters { table, credits }: Counters) -> Self {
        Self { table, credits, ..Self::new(query) }
    }

    /// Returns the sums over the users added so far.
    pub fn into_counters(self) -> Counters {
        Counters { table: self.table, credits: self.credits }
    }

    /// Adds the users of `dataset` at `snapshot`. The dataset must hold every commit's rows for each of its users,
    /// and no user may be added twice.
    pub fn add_users(&mut self, dataset: &Dataset, snapshot: u64) {
        let (query, derived_fields) = (self.query, dataset.derive_fields(self.query, snapshot));
        for events in dataset.iter_users(snapshot, &derived_fields).filter(|events| passes_user_filters(query, events))
        {
            match &self.query.sample {
                Some(sample) => self.sample_user(sample, &events),
                None => self.add_user(&events),
            }
        }
    }

    fn add_user(&mut self, events: &[EventRef]) {
        let Self { query, table, credits, listing } = self;
        match &query.analysis {
            Analysis::Count(analysis) => count::add_user(query, analysis, events, table),
            Analysis::Funnel(analysis) => funnel::add_user(query, analysis, events, table),
            Analysis::Retention(analysis) => retention::add_user(query, analysis, events, table),
            Analysis::Paths(analysis) => paths::add_user(query, analysis, events, table),
            Analysis::Attribution(analysis) => credits.add_user(query, analysis, events),
            Analysis::Frequency(analysis) => frequency::add_user(query, analysis, events, table),
            Analysis::Users(analysis) => listing.add_counted_user(query, &analysis.events, events),
            Analysis::Timeline(analysis) => listing.add_timeline(query, analysis, events),
        }
    }

    /// Lists the user if the analysis of their events alone has the sample's number.
    fn sample_user(&mut self, sample: &Sample, events: &[EventRef]) {
        let mut accumulator = Self::new(self.query);
        accumulator.add_user(events);
        if accumulator.finish_analysis(0).and_then(|result| sample.is_positive_in(&result)) == Ok(true) {
            self.listing.add_sampled_user(events);
        }
    }

    /// Adds the users of `other`, an accumulator of the same query.
    pub fn merge(&mut self, other: Self) {
        self.table.merge(other.table);
        self.listing.merge(other.listing);
        self.credits.merge(other.credits);
    }

    /// Returns the result. `complete_until` only decides the mark `open` and which retention periods are complete.
    pub fn finish(self, complete_until: Timestamp) -> Result<QueryResult> {
        match &self.query.sample {
            Some(sample) => Ok(self.listing.finish_users(sample.limit)),
            None => self.finish_analysis(complete_until),
        }
    }

    fn finish_analysis(self, complete_until: Timestamp) -> Result<QueryResult> {
        let Self { query, table, credits, listing } = self;
        let mut result = match &query.analysis {
            Analysis::Users(_) => listing.finish_users(query.limit),
            Analysis::Timeline(analysis) => listing.finish_timeline(analysis, query.limit),
            Analysis::Count(analysis) => count::finish(query, analysis, table)?,
            Analysis::Funnel(analysis) => funnel::finish(query, analysis, table),
            Analysis::Retention(analysis) => retention::finish(query, analysis, table, complete_until),
            Analysis::Paths(analysis) => paths::finish(query, analysis, table),
            Analysis::Attribution(analysis) => credits.finish(query, analysis)?,
            Analysis::Frequency(analysis) => frequency::finish(query, analysis, table),
        };
        mark_rows(query, &mut result, complete_until);
        Ok(result)
    }
}
