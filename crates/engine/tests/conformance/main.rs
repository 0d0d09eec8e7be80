//! The engine over real stores, against the reference.
//!
//! Each dataset is kept in several layouts at once. Their answers must have the same bits, and an older snapshot must
//! keep its answers through later commits and merges.

mod attribution;
mod bot_budget;
mod fuzz;
mod huge_user;
mod layout;
mod lookups;
mod memory_budget;
mod packed_widths;
mod projections;
mod rare_groups;
mod row_filters;
mod run_codes;
mod scatter;
mod searches;
mod sparse_logs;
mod tables;
mod top_groups;
mod value_limit;
mod warnings;

use std::fs::File;
use std::io::Write;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use userseq_model::{Event, QueryResult, Schema, Timestamp};
use userseq_testkit::random::{Random, create_random};
use userseq_testkit::scenario::{ScenarioSize, check_random_scenarios};
use userseq_testkit::{CommitKind, TestDataset};
use xxhash_rust::xxh3::xxh3_64;

use crate::layout::Layout;
use crate::scatter::{Answer, QueryCase, scatter_query};
use crate::tables::StoredTables;
use crate::warnings::EventTypeHistory;

struct StoredDataset {
    random: Random,
    layouts: Vec<Layout>,
    sequence: u64,
    event_types: EventTypeHistory,
    tables: StoredTables,
    /// The last answer at each snapshot that was queried.
    earlier_answers: Vec<(QueryCase, Answer)>,
}

impl StoredDataset {
    fn new(seed: u64) -> Result<Self> {
        Self::with_min_block_rows(seed, 4)
    }

    fn with_large_blocks(seed: u64) -> Result<Self> {
        Self::with_min_block_rows(seed, 1_500)
    }

    fn with_min_block_rows(seed: u64, min_block_rows: usize) -> Result<Self> {
        let [second, third] = [seed, !seed].map(|seed| Layout::create_random(seed, min_block_rows));
        let layouts = vec![Layout::create_plain()?, second?, third?];
        Ok(Self {
            random: create_random(seed),
            layouts,
            sequence: 0,
            event_types: EventTypeHistory::default(),
            tables: StoredTables::default(),
            earlier_answers: Vec::new(),
        })
    }

    /// Returns the answer that every layout gives.
    fn query_layouts(&mut self, case: &QueryCase) -> Result<Answer> {
        let mut answers = Vec::new();
        for layout in &mut self.layouts {
            let snapshots = layout.get_snapshots(case.sequence)?;
            let answer = scatter_query(case, &snapshots, layout.user_hashes(), &mut self.random);
            let mut answer = answer.with_context(|| format!("layout {layout}"))?;
            let type_warnings = answer.warnings.extract_if(.., |warning| warning.starts_with("the dataset has no"));
            self.event_types.check_warnings(case, &Vec::from_iter(type_warnings))?;
            answers.push(answer);
            let (first, last) = (&answers[0], &answers[answers.len() - 1]);
            ensure!(first == last, "the plain layout gives\n{first:?}\nbut layout {layout} gives\n{last:?}");
        }
        Ok(answers.swap_remove(0))
    }
}

impl TestDataset for StoredDataset {
    fn commit(&mut self, schema: &Schema, kind: CommitKind, events: &[Event]) -> Result<()> {
        self.tables.apply_commit(&kind)?;
        if let CommitKind::Table(_) = kind {
            return Ok(());
        }
        self.sequence += 2;
        self.event_types.add_commit(self.sequence, schema, &kind, events);
        self.layouts.iter_mut().try_for_each(|layout| layout.commit(self.sequence, schema, &kind, events))
    }

    fn begin_replacement(&mut self, _schema: &Schema, _range: &Range<Timestamp>) -> Result<u64> {
        self.layouts.iter_mut().try_for_each(Layout::apply_pending_commits).map(|()| self.sequence)
    }

    fn compact(&mut self, _schema: &Schema) -> Result<()> {
        self.layouts.iter_mut().try_for_each(Layout::compact)
    }

    fn run_query(&mut self, schema: &Schema, json: &str, watermark: Timestamp) -> Result<(QueryResult, Timestamp)> {
        self.earlier_answers.retain(|(case, _)| case.sequence < self.sequence);
        if let Some((case, expected)) = self.earlier_answers.pop() {
            let actual = self.query_layouts(&case)?;
            ensure!(actual == expected, "the answer to {case:?} changed from\n{expected:?}\nto\n{actual:?}");
        }
        let case = QueryCase {
            schema: schema.clone(),
            tables: self.tables.clone(),
            json: json.to_owned(),
            sequence: self.sequence,
            watermark,
        };
        let answer = self.query_layouts(&case)?;
        let stored_count = self.layouts[0].count_events(self.sequence)?;
        ensure!(answer.event_count == stored_count, "event_count is {}, expected {stored_count}", answer.event_count);
        log_answer(json, &answer)?;
        self.check_property_warning(&case)?;
        self.earlier_answers.push((case, answer.clone()));
        Ok((answer.result, watermark))
    }
}

/// Appends a hash of `answer` to the file that `USERSEQ_ANSWER_LOG` names, for comparison with another processor's.
fn log_answer(json: &str, answer: &Answer) -> Result<()> {
    let Some(path) = std::env::var_os("USERSEQ_ANSWER_LOG") else { return Ok(()) };
    let line = format!("{json} {:016x}\n", xxh3_64(&serde_json::to_vec(&answer.result)?));
    Ok(File::options().create(true).append(true).open(path)?.write_all(line.as_bytes())?)
}

userseq_testkit::define_case_tests!(StoredDataset::new(0));

#[test]
fn tiny_datasets_match_the_reference() {
    check_random_scenarios(ScenarioSize::TINY, 200, StoredDataset::new);
}

#[test]
fn short_sequences_match_the_reference() {
    check_random_scenarios(ScenarioSize::SMALL, 200, StoredDataset::new);
}

#[test]
fn long_sequences_match_the_reference() {
    check_random_scenarios(ScenarioSize::LONG, 30, StoredDataset::new);
}

#[test]
fn large_ties_match_the_reference() {
    check_random_scenarios(ScenarioSize::TIED, 40, StoredDataset::new);
}

#[test]
fn datasets_with_a_declared_key_match_the_reference() {
    check_random_scenarios(ScenarioSize::SMALL.with_key(), 100, StoredDataset::new);
    check_random_scenarios(ScenarioSize::TIED.with_key(), 20, StoredDataset::new);
}

#[test]
fn many_users_match_the_reference() {
    check_random_scenarios(ScenarioSize::WIDE, 20, StoredDataset::new);
}

#[test]
fn bots_match_the_reference() {
    check_random_scenarios(ScenarioSize::BOTS, 10, StoredDataset::with_large_blocks);
}

#[test]
fn many_groups_match_the_reference() {
    check_random_scenarios(ScenarioSize::MANY_GROUPS, 6, StoredDataset::with_large_blocks);
}

#[test]
fn small_ad_datasets_match_the_reference() {
    check_random_scenarios(ScenarioSize::SMALL_ADS, 48, |seed| StoredDataset::with_min_block_rows(seed, 200));
}

#[test]
fn ad_datasets_match_the_reference() {
    check_random_scenarios(ScenarioSize::ADS, 16, StoredDataset::with_large_blocks);
}

#[test]
#[ignore = "each seed takes half a minute of CPU and about 1 GB"]
fn large_ad_datasets_match_the_reference() {
    check_random_scenarios(ScenarioSize::LARGE_ADS, 4, |seed| StoredDataset::with_min_block_rows(seed, 20_000));
}
