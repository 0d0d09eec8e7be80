//! The engine over real stores, against the reference.
//!
//! Each dataset is kept in several layouts at once. Their answers must have the same bits, and an older snapshot must
//! keep its answers through later commits and merges.

mod fuzz;
mod layout;
mod lookups;
mod memory_budget;
mod scatter;

use anyhow::{Context, Result, ensure};
use userseq_model::{Event, QueryResult, Schema, Timestamp};
use userseq_testkit::random::{Random, create_random};
use userseq_testkit::scenario::{ScenarioSize, check_random_scenarios};
use userseq_testkit::{CommitKind, TestDataset};

use crate::layout::Layout;
use crate::scatter::{Answer, Question, scatter_query};

struct StoredDataset {
    random: Random,
    layouts: Vec<Layout>,
    sequence: u64,
    has_deletions: bool,
    /// The last answer at each snapshot that was queried.
    earlier_answers: Vec<(Question, Answer)>,
}

impl StoredDataset {
    fn new(seed: u64) -> Result<Self> {
        Self::with_min_block_rows(seed, 4)
    }

    fn with_min_block_rows(seed: u64, min_block_rows: usize) -> Result<Self> {
        let [second, third] = [seed, !seed].map(|seed| Layout::create_random(seed, min_block_rows));
        let layouts = vec![Layout::create_plain()?, second?, third?];
        Ok(Self {
            random: create_random(seed),
            layouts,
            sequence: 0,
            has_deletions: false,
            earlier_answers: Vec::new(),
        })
    }

    /// Returns the answer that every layout gives.
    fn ask_layouts(&mut self, question: &Question) -> Result<Answer> {
        let mut answers = Vec::new();
        for layout in &mut self.layouts {
            let snapshots = layout.get_snapshots(question.sequence)?;
            let answer = scatter_query(question, &snapshots, layout.user_hashes(), &mut self.random);
            let mut answer = answer.with_context(|| format!("layout {layout}"))?;
            // Warnings are about the dataset, which a later commit may have given the event type.
            answer.warnings.retain(|_| question.sequence == self.sequence);
            // A type whose events are all deleted counts as known until a merge drops them.
            answer.warnings.retain(|warning| !self.has_deletions || warning.contains("never_seen"));
            answers.push(answer);
            let (first, last) = (&answers[0], &answers[answers.len() - 1]);
            ensure!(first == last, "the plain layout gives\n{first:?}\nbut layout {layout} gives\n{last:?}");
        }
        Ok(answers.swap_remove(0))
    }
}

impl TestDataset for StoredDataset {
    fn commit(&mut self, schema: &Schema, kind: CommitKind, events: &[Event]) -> Result<()> {
        self.sequence += 2;
        self.has_deletions |= matches!(kind, CommitKind::Deletion(_));
        self.layouts.iter_mut().try_for_each(|layout| layout.commit(self.sequence, schema, &kind, events))
    }

    fn compact(&mut self, _schema: &Schema) -> Result<()> {
        self.layouts.iter_mut().try_for_each(Layout::compact)
    }

    fn run_query(&mut self, schema: &Schema, json: &str, watermark: Timestamp) -> Result<(QueryResult, Timestamp)> {
        self.earlier_answers.retain(|(question, _)| question.sequence < self.sequence);
        if let Some((question, expected)) = self.earlier_answers.pop() {
            let actual = self.ask_layouts(&question)?;
            ensure!(actual == expected, "the answer to {question:?} changed from\n{expected:?}\nto\n{actual:?}");
        }
        let question = Question { schema: schema.clone(), json: json.to_owned(), sequence: self.sequence, watermark };
        let answer = self.ask_layouts(&question)?;
        let stored_count = self.layouts[0].count_events(self.sequence)?;
        ensure!(answer.event_count == stored_count, "event_count is {}, expected {stored_count}", answer.event_count);
        let has_warning = answer.warnings.iter().any(|warning| warning.contains("never_seen"));
        ensure!(has_warning == json.contains("never_seen"), "unexpected warnings {:?}", answer.warnings);
        self.earlier_answers.push((question, Answer { warnings: Vec::new(), ..answer.clone() }));
        Ok((answer.result, watermark))
    }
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
fn many_users_match_the_reference() {
    check_random_scenarios(ScenarioSize::WIDE, 20, StoredDataset::new);
}

#[test]
fn bots_match_the_reference() {
    check_random_scenarios(ScenarioSize::BOTS, 10, |seed| StoredDataset::with_min_block_rows(seed, 1_500));
}

#[test]
fn crowds_match_the_reference() {
    check_random_scenarios(ScenarioSize::CROWD, 6, |seed| StoredDataset::with_min_block_rows(seed, 1_500));
}
