//! Checks a run against the reference engine, one shard of users at a time.

mod evidence;
mod partial;
mod shards;

use std::collections::BTreeSet;

use indicatif::ProgressBar;
use rayon::prelude::*;
use userseq_generator::Generator;
use userseq_model::{Query, QueryResponse, compare_results};
use userseq_reference::{Accumulator, Commit, Dataset};
use xxhash_rust::xxh3::xxh3_64;

use crate::queries::Answer;
use crate::{BenchError, Result, Verification, start_phase};

pub use evidence::Evidence;
pub use partial::PartialCheck;

/// The live and nightly rows whose positions are held at a time, in 8 bytes each.
const PASS_ROW_COUNT: u64 = 30_000_000;
/// The answers of a larger shard, which is a bot's, are computed in parallel, so that it does not finish last.
const MAX_SERIAL_ROW_COUNT: usize = 2_000_000;

struct ParsedAnswer<'a> {
    query_json: &'a str,
    query: Query,
    response: QueryResponse,
}

/// Compares every answer and event count of `evidence` with the reference.
pub fn verify_evidence(evidence: &Evidence, progress: &ProgressBar) -> Result<Verification> {
    let verifier = Verifier::new(evidence)?;
    verifier.compare_answers(verifier.compute_part(0, 1, progress)?)
}

/// The steps of [`verify_evidence`], for running them on several machines.
pub struct Verifier<'a> {
    evidence: &'a Evidence,
    evidence_hash: u64,
    generator: Generator,
    answers: Vec<ParsedAnswer<'a>>,
    /// Each snapshot that was read, with each event count that a response reported for it.
    event_counts: BTreeSet<(u64, u64)>,
    snapshots: BTreeSet<u64>,
}

impl<'a> Verifier<'a> {
    /// Parses the answers of `evidence`.
    pub fn new(evidence: &'a Evidence) -> Result<Self> {
        let generator = Generator::new(evidence.config.clone())?;
        let answers =
            evidence.answers.iter().map(|answer| parse_answer(answer, &generator)).collect::<Result<Vec<_>>>()?;
        let mut event_counts = evidence.event_counts.clone();
        event_counts.extend(answers.iter().map(|answer| (answer.response.snapshot, answer.response.stats.event_count)));
        let snapshots = event_counts.iter().map(|&(snapshot, _)| snapshot).collect();
        let evidence_hash = xxh3_64(&serde_json::to_vec(evidence)?);
        Ok(Self { evidence, evidence_hash, generator, answers, event_counts, snapshots })
    }

    /// Runs the reference on every `part_count`-th shard of users, starting with `part_index`.
    pub fn compute_part(&self, part_index: usize, part_count: usize, progress: &ProgressBar) -> Result<PartialCheck> {
        let sources = shards::list_sources(&self.generator, self.evidence, &self.snapshots);
        let expiries = shards::list_expiries(&self.generator, self.evidence)?;
        let shards: Vec<usize> = (part_index..self.generator.user_shard_count()).step_by(part_count).collect();
        start_phase(progress, "Checking answers", shards.len() as u64);
        let create_empty_check = || PartialCheck::new(self.evidence_hash);
        let mut passes = shards::iter_shard_commits(&self.generator, &sources, &shards, PASS_ROW_COUNT);
        passes.try_fold(create_empty_check(), |check, pass| {
            let checks = pass
                .map(|(shard, mut commits)| {
                    commits.extend_from_slice(&expiries);
                    Ok(self.compute_shard(shard, &commits))
                })
                .inspect(|_| progress.inc(1));
            check.merge(checks.try_reduce(create_empty_check, PartialCheck::merge)?)
        })
    }

    fn compute_shard(&self, shard: usize, commits: &[Commit]) -> PartialCheck {
        let dataset = Dataset::replay(&self.generator.schema(), commits);
        let row_count: usize = commits.iter().flat_map(|commit| &commit.batches).map(|batch| batch.len()).sum();
        let answers_per_task = if row_count > MAX_SERIAL_ROW_COUNT { 1 } else { usize::MAX };
        let counters = self.answers.par_iter().with_min_len(answers_per_task).map(|answer| {
            let mut accumulator = Accumulator::new(&answer.query);
            accumulator.add_users(&dataset, answer.response.snapshot);
            accumulator.into_counters()
        });
        PartialCheck {
            evidence_hash: self.evidence_hash,
            shards: [shard].into(),
            counters: counters.collect(),
            added_event_counts: dataset.count_added_events(),
        }
    }

    /// Compares the evidence with `check`. Fails unless that covers every shard of users.
    pub fn compare_answers(&self, check: PartialCheck) -> Result<Verification> {
        check.check_evidence(self.evidence_hash)?;
        if let Some(shard) = (0..self.generator.user_shard_count()).find(|shard| !check.shards.contains(shard)) {
            return Err(BenchError::Configuration(format!("user shard {shard} is in no partial check")));
        }
        let count_mismatches = self.event_counts.iter().filter_map(|&(snapshot, actual)| {
            let expected: i64 = check.added_event_counts.range(..=snapshot).map(|(_, count)| count).sum();
            (expected != actual as i64)
                .then(|| format!("snapshot {snapshot} has {expected} events, but a query read {actual}"))
        });
        let mut mismatches: Vec<String> = count_mismatches.collect();
        for (counters, ParsedAnswer { query_json, query, response }) in check.counters.into_iter().zip(&self.answers) {
            let expected = Accumulator::from_counters(query, counters).finish(response.get_complete_until())?;
            if let Err(difference) = compare_results(query, &expected, &response.result) {
                mismatches.push(format!("query {query_json} at snapshot {}: {difference}", response.snapshot));
            }
        }
        Ok(Verification {
            answer_count: self.answers.len() as u64,
            shapes: self.evidence.answers.iter().map(|answer| answer.shape.clone()).collect(),
            snapshot_count: self.snapshots.len() as u64,
            mismatches,
        })
    }
}

fn parse_answer<'a>(answer: &'a Answer, generator: &Generator) -> Result<ParsedAnswer<'a>> {
    let query = Query::parse(&answer.query_json, &generator.schema())?;
    let response = QueryResponse::from_json(query.query_type(), &answer.response_json)?;
    Ok(ParsedAnswer { query_json: &answer.query_json, query, response })
}
