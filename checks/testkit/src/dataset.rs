//! The interface through which cases and scenarios drive an engine or a cluster.

use std::ops::Range;

use anyhow::Result;
use userseq_model::{Event, EventBatch, QueryResult, Schema, Timestamp};
use userseq_reference::{Commit, CommitKind, Dataset, LATEST_SNAPSHOT};

use crate::parse_query;

/// One dataset of a system under test, initially empty. Each call gets a schema that extends that of the last.
pub trait TestDataset {
    /// Commits `events`, which may be none. Every file of a load has the columns of [`get_file_schema`].
    fn commit(&mut self, schema: &Schema, kind: CommitKind, events: &[Event]) -> Result<()>;

    /// Begins a load that replaces `range`. Returns the `base_sequence` for its commit, which precedes the next call.
    fn begin_replacement(&mut self, schema: &Schema, range: &Range<Timestamp>) -> Result<u64>;

    /// Folds the delta into the base.
    fn compact(&mut self, schema: &Schema) -> Result<()>;

    /// Answers a query over every commit so far. A system that does not track `complete_until` itself uses the
    /// given one. Returns the result and the `complete_until` that applied.
    fn run_query(&mut self, schema: &Schema, json: &str, complete_until: Timestamp)
    -> Result<(QueryResult, Timestamp)>;
}

/// Returns `schema` without the properties that are null in all `events`.
pub fn get_file_schema(schema: &Schema, events: &[Event]) -> Schema {
    let mut schema = schema.clone();
    schema.properties.retain(|property| events.iter().any(|event| event.properties.contains_key(&property.name)));
    schema
}

/// The reference engine as a [`TestDataset`].
#[derive(Default)]
pub struct ReferenceDataset {
    commits: Vec<Commit>,
}

impl TestDataset for ReferenceDataset {
    fn commit(&mut self, schema: &Schema, kind: CommitKind, events: &[Event]) -> Result<()> {
        let sequence = self.commits.len() as u64 + 1;
        self.commits.push(Commit {
            sequence,
            kind,
            batches: vec![EventBatch::from_events(&get_file_schema(schema, events), events)],
        });
        Ok(())
    }

    fn begin_replacement(&mut self, _schema: &Schema, _range: &Range<Timestamp>) -> Result<u64> {
        Ok(self.commits.len() as u64)
    }

    fn compact(&mut self, _schema: &Schema) -> Result<()> {
        Ok(())
    }

    fn run_query(
        &mut self,
        schema: &Schema,
        json: &str,
        complete_until: Timestamp,
    ) -> Result<(QueryResult, Timestamp)> {
        let query = parse_query(json, schema)?;
        Ok((Dataset::replay(schema, &self.commits).run_query(&query, LATEST_SNAPSHOT, complete_until)?, complete_until))
    }
}
