//! Checks a run against the reference engine, one shard of users at a time.

mod evidence;
mod shards;

use std::collections::{BTreeMap, BTreeSet};

use indicatif::ProgressBar;
use rayon::prelude::*;
use userseq_generator::Generator;
use userseq_model::{Query, QueryResponse, compare_results};
use userseq_reference::{Accumulator, Commit, Dataset};

use crate::queries::Answer;
use crate::{Result, Verification, start_phase};

pub use evidence::Evidence;

/// The live and nightly rows that are held at a time; about 5 GB.
const PASS_ROW_COUNT: u64 = 100_000_000;

struct ParsedAnswer<'a> {
    query_json: &'a str,
    query: Query,
    response: QueryResponse,
}

/// The reference's results over the shards added so far.
struct Expectations<'a> {
    accumulators: Vec<Accumulator<'a>>,
    /// The number of events that each commit added.
    added_event_counts: BTreeMap<u64, u64>,
}

impl<'a> Expectations<'a> {
    fn new(answers: &'a [ParsedAnswer]) -> Self {
        let accumulators = answers.iter().map(|answer| Accumulator::new(&answer.query)).collect();
        Self { accumulators, added_event_counts: BTreeMap::new() }
    }

    fn compute(answers: &'a [ParsedAnswer], generator: &Generator, commits: &[Commit]) -> Self {
        let dataset = Dataset::replay(&generator.schema(), commits);
        let mut expectations = Self { added_event_counts: dataset.count_added_events(), ..Self::new(answers) };
        for (accumulator, answer) in expectations.accumulators.iter_mut().zip(answers) {
            accumulator.add_users(&dataset, answer.response.snapshot);
        }
        expectations
    }

    fn merge(mut self, other: Self) -> Self {
        self.accumulators.iter_mut().zip(other.accumulators).for_each(|(left, right)| left.merge(right));
        for (sequence, event_count) in other.added_event_counts {
            *self.added_event_counts.entry(sequence).or_default() += event_count;
        }
        self
    }
}

/// Compares every answer and event count of `evidence` with the reference.
pub fn verify_evidence(evidence: &Evidence, progress: &ProgressBar) -> Result<Verification> {
    let generator = &Generator::new(evidence.config.clone())?;
    let sources = shards::list_sources(generator, evidence);
    let answers = evidence.answers.iter().map(|answer| parse_answer(answer, generator)).collect::<Result<Vec<_>>>()?;
    let mut event_counts = evidence.event_counts.clone();
    event_counts.extend(answers.iter().map(|answer| (answer.response.snapshot, answer.response.stats.event_count)));
    let snapshots: BTreeSet<u64> = event_counts.iter().map(|&(snapshot, _)| snapshot).collect();

    start_phase(progress, "Checking answers", generator.user_shard_count() as u64);
    let expectations = shards::iter_shard_commits(generator, &sources, &snapshots, PASS_ROW_COUNT)
        .map(|pass| {
            pass.map(|commits| Expectations::compute(&answers, generator, &commits))
                .inspect(|_| progress.inc(1))
                .reduce(|| Expectations::new(&answers), Expectations::merge)
        })
        .fold(Expectations::new(&answers), Expectations::merge);

    let count_mismatches = event_counts.iter().filter_map(|&(snapshot, actual)| {
        let expected: u64 = expectations.added_event_counts.range(..=snapshot).map(|(_, count)| count).sum();
        (expected != actual).then(|| format!("snapshot {snapshot} has {expected} events, but a query read {actual}"))
    });
    let mut mismatches: Vec<String> = count_mismatches.collect();
    for (accumulator, ParsedAnswer { query_json, response, .. }) in expectations.accumulators.into_iter().zip(&answers)
    {
        if let Err(difference) = compare_results(&accumulator.finish(response.watermark)?, &response.result) {
            mismatches.push(format!("query {query_json} at snapshot {}: {difference}", response.snapshot));
        }
    }
    Ok(Verification { answer_count: answers.len() as u64, snapshot_count: snapshots.len() as u64, mismatches })
}

fn parse_answer<'a>(answer: &'a Answer, generator: &Generator) -> Result<ParsedAnswer<'a>> {
    let query = Query::parse(&answer.query_json, &generator.schema())?;
    let response = QueryResponse::from_json(query.query_type(), &answer.response_json)?;
    Ok(ParsedAnswer { query_json: &answer.query_json, query, response })
}
