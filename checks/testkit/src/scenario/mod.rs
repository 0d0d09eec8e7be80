//! Random sequences of commits, compactions and queries, run beside the reference.
//!
//! `USERSEQ_SEED=N` replays one seed, and `USERSEQ_SEED_COUNT=N` runs more seeds than a test does by default.

mod ad_traffic;
mod edge_cases;

use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, anyhow, ensure};
use rand::Rng;
use rayon::prelude::*;
use serde_json::json;
use userseq_model::query::Matcher;
use userseq_model::{Amount, DeletionFilter, Event, EventBatch, QueryResult, Schema, Timestamp, format_timestamp};
use userseq_reference::{Commit, CommitKind, Dataset};

use crate::random::{Domain, DomainSize, EXTREME_PROPERTY, Random, create_random, pick};
use crate::shrink::shrink_scenario;
use crate::tables::has_table_key;
use crate::{TestDataset, check_result, get_file_schema, parse_query};

/// The total value from which attribution is refused: about 3 * 10^23 of the stored units of its property.
const MAX_TOTAL_VALUE: i128 = 1 << 78;

/// How large a [`Scenario`] is.
#[derive(Clone, Copy, Debug)]
pub struct ScenarioSize {
    /// The users, timestamps and funnel steps.
    pub domain: DomainSize,
    /// The most commits.
    pub max_commit_count: usize,
    /// The most rows in all commits together.
    pub max_row_count: usize,
    /// The number of queries after the last commit. A few more run between commits.
    pub query_count: usize,
    /// Whether the dataset has a declared key.
    has_key: bool,
    generate_scenario: fn(&mut Random, Self) -> Scenario,
}

impl ScenarioSize {
    /// Few enough events for an exhaustive search.
    pub const TINY: Self = Self::new(DomainSize { user_count: 3, max_tick_count: 10, max_step_count: 5 }, 4, 30);
    /// Short sequences with many ties.
    pub const SMALL: Self = Self::new(DomainSize { user_count: 14, max_tick_count: 24, max_step_count: 8 }, 8, 250);
    /// A few users with thousands of events each.
    pub const LONG: Self = Self::new(DomainSize { user_count: 5, max_tick_count: 4_000, max_step_count: 32 }, 6, 8_000);
    /// A few users with hundreds of events per timestamp.
    pub const TIED: Self = Self::new(DomainSize { user_count: 3, max_tick_count: 16, max_step_count: 32 }, 4, 1_500);
    /// Many users with a few events each.
    pub const WIDE: Self = Self::new(DomainSize { user_count: 900, max_tick_count: 200, max_step_count: 6 }, 12, 8_000);
    /// Two users with tens of thousands of events.
    pub const BOTS: Self =
        Self::new(DomainSize { user_count: 2, max_tick_count: 20_000, max_step_count: 12 }, 3, 70_000);
    /// Enough users for many thousands of distinct paths and groups.
    pub const MANY_GROUPS: Self =
        Self::new(DomainSize { user_count: 12_000, max_tick_count: 200, max_step_count: 4 }, 2, 120_000);
    /// Ad traffic whose users have up to tens of thousands of events, with every shape of the analyst mix.
    pub const ADS: Self = Self {
        generate_scenario: ad_traffic::generate_scenario,
        ..Self::new(DomainSize { user_count: 5_000, max_tick_count: 1_440, max_step_count: 8 }, 8, 90_000)
    };
    /// The same with up to thousands of events per user.
    pub const SMALL_ADS: Self = Self { max_row_count: 9_000, ..Self::ADS };
    /// The same with up to a million events per user, and several units of work per scan.
    pub const LARGE_ADS: Self = Self { max_row_count: 1_800_000, ..Self::ADS };

    /// Returns the same size for a dataset that first declares a key of one or two properties.
    pub const fn with_key(self) -> Self {
        Self { has_key: true, ..self }
    }

    const fn new(domain: DomainSize, max_commit_count: usize, max_row_count: usize) -> Self {
        Self {
            domain,
            max_commit_count,
            max_row_count,
            query_count: 12,
            has_key: false,
            generate_scenario: edge_cases::generate_scenario,
        }
    }
}

/// One step of a scenario.
#[derive(Clone, Debug)]
pub enum Operation {
    /// A commit. A replacement that is still open commits here, whatever the `base_sequence`; any other begins here too.
    Commit(CommitKind, Vec<Event>),
    /// The beginning of a load that replaces a time range.
    BeginReplacement(Range<Timestamp>),
    /// A full compaction.
    Compact,
    /// A query and its `complete_until`.
    Query(serde_json::Value, Timestamp),
}

/// A test input. Properties are added to the dataset only once an operation needs them.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The final schema.
    pub schema: Schema,
    /// The operations in order.
    pub operations: Vec<Operation>,
}

impl Scenario {
    /// Draws the scenario of `seed`.
    pub fn generate(seed: u64, size: ScenarioSize) -> Self {
        (size.generate_scenario)(&mut create_random(seed), size)
    }

    /// Runs the operations on `dataset` and compares every answer with the reference.
    pub fn check(&self, dataset: &mut dyn TestDataset) -> Result<()> {
        let commits = self.list_commits();
        let reference = Dataset::replay(&self.schema, &commits);
        let mut schema = Schema { properties: Vec::new(), ..self.schema.clone() };
        let mut open_replacement = None;
        for (sequence, operation) in (1..).zip(&self.operations) {
            while schema.properties.len() < self.schema.properties.len() && !operation.fits_schema(&schema) {
                schema.properties.push(self.schema.properties[schema.properties.len()].clone());
            }
            match operation {
                Operation::BeginReplacement(range) => {
                    open_replacement = Some((range, dataset.begin_replacement(&schema, range)?));
                }
                Operation::Commit(CommitKind::Replacement { range, .. }, events) => {
                    let base_sequence = match open_replacement.take() {
                        Some((open_range, base_sequence)) if open_range == range => base_sequence,
                        _ => dataset.begin_replacement(&schema, range)?,
                    };
                    let kind = CommitKind::Replacement { range: range.clone(), base_sequence };
                    dataset.commit(&schema, kind, events).context("replacement failed")?;
                }
                Operation::Commit(kind, events) => {
                    dataset.commit(&schema, kind.clone(), events).context("commit failed")?;
                }
                Operation::Compact => dataset.compact(&schema).context("compaction failed")?,
                Operation::Query(json, complete_until) => {
                    let json = json.to_string();
                    check_query(dataset, &reference, sequence, &schema, &json, *complete_until)
                        .with_context(|| format!("query {json}"))?;
                }
            }
        }
        Ok(())
    }

    /// Returns the commits, each with the number of its operation as its sequence.
    fn list_commits(&self) -> Vec<Commit> {
        let (mut commits, mut open_replacement) = (Vec::new(), None);
        for (sequence, operation) in (1..).zip(&self.operations) {
            if let Operation::BeginReplacement(range) = operation {
                open_replacement = Some((range, sequence));
            }
            let Operation::Commit(kind, events) = operation else { continue };
            let mut kind = kind.clone();
            if let CommitKind::Replacement { range, base_sequence } = &mut kind {
                let beginning = open_replacement.take().filter(|(open_range, _)| *open_range == range);
                *base_sequence = beginning.map_or(sequence - 1, |(_, sequence)| sequence);
            }
            commits.push(Commit {
                sequence,
                kind,
                batches: vec![EventBatch::from_events(&get_file_schema(&self.schema, events), events)],
            });
        }
        commits
    }
}

fn generate_table_commit(random: &mut Random, domain: &Domain) -> Operation {
    Operation::Commit(CommitKind::Table(domain.generate_table(random)), Vec::new())
}

/// Returns the commit of a load that replaces `range` by those of `rows` that lie in it.
fn create_replacement(range: Range<Timestamp>, mut rows: Vec<Event>) -> Operation {
    rows.retain(|row| range.contains(&row.timestamp));
    Operation::Commit(CommitKind::Replacement { range, base_sequence: 0 }, rows)
}

/// Draws a query with any options, and its `complete_until`.
fn generate_query(random: &mut Random, domain: &Domain, earlier_operations: &[Operation]) -> Operation {
    let tables = earlier_operations.iter().filter_map(|operation| match operation {
        Operation::Commit(CommitKind::Table(content), _) => Some(content.table.clone()),
        _ => None,
    });
    let mut query = domain.generate_query_with_tables(random, &Vec::from_iter(tables));
    if query["type"] == "attribution" && random.random_bool(0.1) {
        // Values of both signs would cancel, which the reference's floats cannot follow.
        query["value"] = EXTREME_PROPERTY.into();
        query["conversion"]["where"] =
            json!([{"property": EXTREME_PROPERTY, "op": pick(random, &["lt", "ge"]), "value": 0}]);
    }
    Operation::Query(query, domain.generate_timestamp(random))
}

/// Checks that `dataset` answers as `reference` does at `snapshot`, or refuses exactly if the total value exceeds the limit.
fn check_query(
    dataset: &mut dyn TestDataset,
    reference: &Dataset,
    snapshot: u64,
    schema: &Schema,
    json: &str,
    complete_until: Timestamp,
) -> Result<()> {
    let query = parse_query(json, schema)?;
    // Shrinking may remove the commit of a table.
    if reference.find_missing_table(&query, snapshot).is_some() {
        return Ok(());
    }
    let outcome = dataset.run_query(schema, json, complete_until);
    let complete_until = outcome.as_ref().map_or(complete_until, |(_, complete_until)| *complete_until);
    let expected = reference.run_query(&query, snapshot, complete_until)?;
    if let QueryResult::Attribution { total, .. } = &expected
        && total.value.0.abs() >= Amount::from_integer(MAX_TOTAL_VALUE).0
    {
        let is_refused = outcome.as_ref().is_err_and(|error| format!("{error:#}").contains("value: the sum of"));
        ensure!(is_refused, "expected a refusal of the total value {}, found {outcome:?}", total.value);
        return Ok(());
    }
    check_result(&query, &expected, &outcome?.0)
}

impl Operation {
    fn fits_schema(&self, schema: &Schema) -> bool {
        match self {
            Self::Commit(CommitKind::Deletion(DeletionFilter::Events(selection)), _) => {
                Matcher::parse(selection.matcher_json(), schema).is_ok()
            }
            Self::Commit(CommitKind::Table(content), _) => has_table_key(schema, &content.table),
            Self::Commit(CommitKind::Key(key), _) => {
                key.get_names().iter().all(|name| schema.find_property(name).is_some())
            }
            Self::Commit(_, events) => {
                events.iter().flat_map(|event| event.properties.keys()).all(|name| schema.find_property(name).is_some())
            }
            Self::BeginReplacement(_) | Self::Compact => true,
            Self::Query(json, _) => parse_query(&json.to_string(), schema).is_ok(),
        }
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "event_order {:?}", self.schema.event_order)?;
        for operation in &self.operations {
            match operation {
                Operation::Commit(kind, events) => {
                    writeln!(formatter, "{kind:?} commit")?;
                    if let CommitKind::Deletion(DeletionFilter::Events(selection)) = kind {
                        writeln!(formatter, "  {}", selection.matcher_json())?;
                    }
                    for Event { user_id, timestamp, event_type, event_id, properties } in events {
                        let timestamp = format_timestamp(*timestamp);
                        writeln!(formatter, "  {user_id:?} {timestamp} {event_type} {event_id:?} {properties:?}")?;
                    }
                }
                Operation::BeginReplacement(range) => writeln!(formatter, "begin to replace {range:?}")?,
                Operation::Compact => writeln!(formatter, "compact")?,
                Operation::Query(json, complete_until) => {
                    writeln!(formatter, "query at complete_until {}: {json}", format_timestamp(*complete_until))?
                }
            }
        }
        Ok(())
    }
}

/// Returns the seeds that a test runs: `default_count` of them, unless the environment says otherwise.
pub fn list_seeds(default_count: u64) -> Range<u64> {
    let read_number = |name: &str| {
        let text = std::env::var(name).ok()?;
        Some(text.parse::<u64>().unwrap_or_else(|_| panic!("{name} must be a number, found {text:?}")))
    };
    match read_number("USERSEQ_SEED") {
        Some(seed) => seed..seed + 1,
        None => 0..read_number("USERSEQ_SEED_COUNT").unwrap_or(default_count),
    }
}

/// Checks the scenario of each seed, in parallel, on the dataset that `create_dataset` makes for that seed.
///
/// # Panics
/// If a scenario fails, with its seed and a smaller scenario that fails too.
pub fn check_random_scenarios<D: TestDataset>(
    size: ScenarioSize,
    default_seed_count: u64,
    create_dataset: impl Fn(u64) -> Result<D> + Sync,
) {
    let find_failure = |seed: u64, scenario: &Scenario| {
        let outcome = catch_unwind(AssertUnwindSafe(|| scenario.check(&mut create_dataset(seed)?)));
        outcome.unwrap_or_else(|_| Err(anyhow!("the system under test panicked"))).err()
    };
    let failure = list_seeds(default_seed_count).into_par_iter().find_map_first(|seed| {
        let scenario = Scenario::generate(seed, size);
        find_failure(seed, &scenario).map(|error| (seed, scenario, error))
    });
    if let Some((seed, scenario, error)) = failure {
        let (scenario, error) = shrink_scenario(scenario, error, |candidate| find_failure(seed, candidate));
        panic!("USERSEQ_SEED={seed} fails: {error:#}\nShrunk scenario:\n{scenario}");
    }
}
