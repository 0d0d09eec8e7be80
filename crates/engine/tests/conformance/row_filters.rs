//! The queries of random scenarios under a row filter, against the reference on a dataset that has only the selected events.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;
use userseq_model::{Event, EventBatch, QueryResult, RowFilter, Schema, Timestamp, Value};
use userseq_reference::{Commit, Dataset, LATEST_SNAPSHOT};
use userseq_testkit::random::{EXTREME_PROPERTY, Random, create_random};
use userseq_testkit::scenario::{ScenarioSize, check_random_scenarios};
use userseq_testkit::{CommitKind, TestDataset, check_result, get_file_schema, parse_query};

use crate::StoredDataset;
use crate::scatter::{QueryCase, scatter_filtered_query};

/// Repeats each query with a row filter.
struct FilteredDataset {
    stored: StoredDataset,
    commits: Vec<Commit>,
    /// The two datasets number their commits differently.
    reference_base_sequence: u64,
    random: Random,
}

fn create_commit(sequence: u64, kind: CommitKind, schema: &Schema, events: &[Event]) -> Commit {
    Commit { sequence, kind, batches: vec![EventBatch::from_events(&get_file_schema(schema, events), events)] }
}

fn get_value(event: &Event, name: &str) -> Option<Value> {
    if name == "event_type" { Some(event.event_type.as_str().into()) } else { event.properties.get(name).cloned() }
}

impl FilteredDataset {
    fn new(stored: StoredDataset, seed: u64) -> Self {
        Self { stored, commits: Vec::new(), reference_base_sequence: 0, random: create_random(seed) }
    }

    /// Draws a filter with the values of up to three of `events` in one property, and keeps only the events that have them.
    fn select_events(&mut self, events: &mut Vec<Event>) -> Option<RowFilter> {
        let names = events.choose(&mut self.random)?.properties.keys().map(String::as_str);
        let name = names.chain(["event_type"]).choose(&mut self.random)?.to_owned();
        let values = events.choose_multiple(&mut self.random, 3).filter_map(|event| get_value(event, &name));
        let values = Vec::from_iter(values);
        let terms = Vec::from_iter(values.iter().map(|value| format!("{name}={value}")));
        let row_filter = RowFilter::parse(terms.iter().map(String::as_str)).ok().filter(|filter| !filter.is_empty())?;
        events.retain(|event| get_value(event, &name).is_some_and(|value| values.contains(&value)));
        Some(row_filter)
    }

    fn check_filtered_query(&mut self, schema: &Schema, json: &str, watermark: Timestamp) -> Result<()> {
        let mut events = Vec::from_iter(Dataset::replay(schema, &self.commits).iter_events(LATEST_SNAPSHOT));
        let Some(row_filter) = self.select_events(&mut events) else { return Ok(()) };
        // The earlier commits still put tables, and erase their rows.
        let commits = self.commits.iter().map(|commit| Commit { batches: Vec::new(), ..commit.clone() });
        let last_commit = create_commit(self.commits.len() as u64 + 1, CommitKind::Live, schema, &events);
        let commits = Vec::from_iter(commits.chain([last_commit]));
        let query = parse_query(json, schema)?;
        let expected = Dataset::replay(schema, &commits).run_query(&query, LATEST_SNAPSHOT, watermark)?;
        let (tables, sequence) = (self.stored.tables.clone(), self.stored.sequence);
        let case = QueryCase { schema: schema.clone(), tables, json: json.to_owned(), sequence, watermark };
        for layout in &mut self.stored.layouts {
            let snapshots = layout.get_snapshots(sequence)?;
            let answer =
                scatter_filtered_query(&case, &row_filter, &snapshots, layout.user_hashes(), &mut self.random)?;
            check_result(&query, &expected, &answer.result).with_context(|| format!("{json} under {row_filter}"))?;
            ensure!(answer.event_count == 0 && !answer.warnings.iter().any(|warning| warning.contains("no event")));
        }
        Ok(())
    }
}

impl TestDataset for FilteredDataset {
    fn commit(&mut self, schema: &Schema, kind: CommitKind, events: &[Event]) -> Result<()> {
        let reference_kind = match kind.clone() {
            CommitKind::Replacement { range, .. } => {
                CommitKind::Replacement { range, base_sequence: self.reference_base_sequence }
            }
            kind => kind,
        };
        self.commits.push(create_commit(self.commits.len() as u64 + 1, reference_kind, schema, events));
        self.stored.commit(schema, kind, events)
    }

    fn begin_replacement(&mut self, schema: &Schema, range: &Range<Timestamp>) -> Result<u64> {
        self.reference_base_sequence = self.commits.len() as u64;
        self.stored.begin_replacement(schema, range)
    }

    fn compact(&mut self, schema: &Schema) -> Result<()> {
        self.stored.compact(schema)
    }

    fn run_query(&mut self, schema: &Schema, json: &str, watermark: Timestamp) -> Result<(QueryResult, Timestamp)> {
        let answer = self.stored.run_query(schema, json, watermark)?;
        let mut query: serde_json::Value = serde_json::from_str(json)?;
        // The total of those values may be refused.
        if query["value"] != EXTREME_PROPERTY {
            self.check_filtered_query(schema, json, watermark)?;
        }
        if query["type"] == "funnel" && query["order"] != "adjacent" {
            query["order"] = json!("adjacent");
            if parse_query(&query.to_string(), schema).is_ok() {
                self.check_filtered_query(schema, &query.to_string(), watermark)?;
            }
        }
        Ok(answer)
    }
}

#[test]
fn filtered_queries_match_the_reference_on_the_selected_events() {
    let create_dataset = |seed| Ok(FilteredDataset::new(StoredDataset::new(seed)?, seed));
    check_random_scenarios(ScenarioSize::SMALL, 80, create_dataset);
    check_random_scenarios(ScenarioSize::LONG, 8, create_dataset);
    check_random_scenarios(ScenarioSize::TIED, 12, create_dataset);
    check_random_scenarios(ScenarioSize::WIDE, 3, create_dataset);
}

#[test]
fn filtered_queries_of_large_users_match_the_reference_on_the_selected_events() {
    let create_dataset = |seed| Ok(FilteredDataset::new(StoredDataset::with_large_blocks(seed)?, seed));
    check_random_scenarios(ScenarioSize::SMALL_ADS, 8, create_dataset);
    check_random_scenarios(ScenarioSize::BOTS, 2, create_dataset);
}
