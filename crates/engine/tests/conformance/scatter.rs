//! Runs a query as a coordinator does, with random ranges, nodes and merge order.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use anyhow::{Result, bail};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use userseq_engine::{Engine, Outcome, Partial, ScanControl, ScanRequest, intersect_inputs};
use userseq_model::query::Scope;
use userseq_model::{HashRange, QueryResult, RowFilter, Schema, Timestamp, subtract_ranges};
use userseq_storage::Snapshot;
use userseq_testkit::random::Random;

use crate::tables::StoredTables;

const MAX_ROUND_COUNT: usize = 40;
/// A few groups exceed these, so they are gathered in shards or, if the limit is small, found from bounds.
const SMALL_PARTIAL_BYTES: [usize; 3] = [200, 800, 4000];
const MEMORY_BUDGET_BYTES: usize = 1 << 30;

static ENGINES: LazyLock<[Engine; 4]> = LazyLock::new(|| {
    [
        // It has room for few projections, so it keeps evicting them.
        Engine::new(0).with_memory_limit(1 << 40).with_forced_projections(50, 200 << 10),
        Engine::new(0).with_max_eager_code_count(2),
        Engine::new(3).with_max_eager_code_count(8),
        Engine::new(2).with_forced_projections(300, 64 << 20).with_scan_build_budget(300),
    ]
});
static NEXT_QUERY_ID: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static ROUND_NAMES: RefCell<BTreeSet<String>> = RefCell::default();
}

/// Returns the kinds of the later rounds of the grouped queries that this thread has run.
pub fn take_round_names() -> BTreeSet<String> {
    ROUND_NAMES.take()
}

fn record_round(request: &ScanRequest) {
    if let Some((_, round)) = format!("{request:?}").split_once("round: Groups(") {
        ROUND_NAMES
            .with_borrow_mut(|names| names.insert(round.chars().take_while(char::is_ascii_alphabetic).collect()));
    }
}

/// A query at one snapshot.
#[derive(Debug)]
pub struct QueryCase {
    pub schema: Schema,
    pub tables: StoredTables,
    pub json: String,
    pub sequence: u64,
    pub watermark: Timestamp,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Answer {
    pub result: QueryResult,
    pub warnings: Vec<String>,
    pub event_count: u64,
}

/// The index of an engine and the ranges that it scans.
type Assignment = (usize, Vec<(Snapshot, HashRange)>);

pub fn scatter_query(
    case: &QueryCase,
    snapshots: &[Snapshot],
    user_hashes: &[u64],
    random: &mut Random,
) -> Result<Answer> {
    scatter_filtered_query(case, &RowFilter::default(), snapshots, user_hashes, random)
}

pub fn scatter_filtered_query(
    case: &QueryCase,
    row_filter: &RowFilter,
    snapshots: &[Snapshot],
    user_hashes: &[u64],
    random: &mut Random,
) -> Result<Answer> {
    let query_id = NEXT_QUERY_ID.fetch_add(1, Ordering::Relaxed).into();
    let scope = Scope { schema: &case.schema, tables: &case.tables.list_definitions(), now: None };
    let mut request = ScanRequest::new_in_scope(query_id, &case.json, scope)?.with_row_filter(row_filter)?;
    if random.random_bool(0.5) {
        request = request.with_max_partial_bytes(*SMALL_PARTIAL_BYTES.choose(random).expect("there are sizes"));
    }
    let mut assignments = assign_ranges(snapshots, user_hashes, random);
    for round_index in 0..MAX_ROUND_COUNT {
        let mut top_groups: Option<Partial> = None;
        for shard in request.list_shards() {
            let partial = gather_partials(&shard, &case.tables, &mut assignments, false, random)?;
            top_groups.get_or_insert_default().merge(partial);
        }
        let partial = top_groups
            .map_or_else(|| gather_partials(&request, &case.tables, &mut assignments, round_index == 0, random), Ok)?;
        match request.finish(partial, case.watermark)? {
            Outcome::Done { result, warnings, event_count, .. } => return Ok(Answer { result, warnings, event_count }),
            Outcome::NextRound(next_request) => request = next_request,
        }
        record_round(&request);
        // After a failover, a later round runs on other ranges and nodes than the first.
        if random.random_bool(0.3) {
            assignments = assign_ranges(snapshots, user_hashes, random);
        }
    }
    bail!("the query did not finish in {MAX_ROUND_COUNT} rounds")
}

/// A scan that `is_shortened` gives up units in random ranges when it first allocates, which is after it has started a unit.
fn create_control(is_shortened: bool, random: &mut Random) -> ScanControl {
    if !is_shortened {
        return ScanControl::new(MEMORY_BUDGET_BYTES);
    }
    let ranges = HashRange::FULL.split(random.random_range(1..6));
    let accepted_ranges = Vec::from_iter(ranges.filter(|_| random.random_bool(0.7)));
    let shared_control = Arc::new(OnceLock::<ScanControl>::new());
    let own_control = Arc::clone(&shared_control);
    let control = ScanControl::with_extension(0, move || {
        own_control.get().map(|control| control.shorten(&accepted_ranges, |progress| progress.remaining_width * 3 / 5));
        Some((MEMORY_BUDGET_BYTES, ()))
    });
    shared_control.get_or_init(|| control).clone()
}

/// The ranges that a shortened scan gives up become a new assignment.
fn gather_partials(
    request: &ScanRequest,
    tables: &StoredTables,
    assignments: &mut Vec<Assignment>,
    may_shorten: bool,
    random: &mut Random,
) -> Result<Partial> {
    let received_request: ScanRequest = copy_through_wire(request)?;
    let received_request =
        received_request.with_table_rows(request.tables().iter().map(|table| tables.get_rows(table)).collect());
    let mut partials: Vec<Partial> = Vec::new();
    let mut index = 0;
    while let Some((engine_index, inputs)) = assignments.get_mut(index) {
        let control = create_control(may_shorten && random.random_bool(0.5), random);
        partials.push(copy_through_wire(&ENGINES[*engine_index].scan(&received_request, inputs, &control)?)?);
        let kept_inputs = control.list_kept_inputs(inputs);
        assert!(!kept_inputs.is_empty(), "a scan keeps a unit");
        let kept_ranges = Vec::from_iter(kept_inputs.iter().map(|(_, range)| *range));
        let released_ranges = subtract_ranges(&[HashRange::FULL], &kept_ranges);
        let released_inputs = intersect_inputs(&std::mem::replace(inputs, kept_inputs), &released_ranges);
        let takeover = (random.random_range(0..ENGINES.len()), released_inputs);
        assignments.extend(Some(takeover).filter(|(_, inputs)| !inputs.is_empty()));
        index += 1;
    }
    while partials.len() > 1 {
        partials.shuffle(random);
        let other = partials.swap_remove(1);
        partials[0].merge(other);
        if partials.len() > 1 && random.random_bool(0.5) {
            partials[0] =
                copy_through_wire(&received_request.reduce_partial(std::mem::take(&mut partials[0]), false)?)?;
        }
    }
    Ok(received_request.reduce_partial(partials.swap_remove(0), true)?)
}

fn copy_through_wire<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> Result<T> {
    Ok(postcard::from_bytes(&postcard::to_vec(value)?)?)
}

/// Cuts the snapshots just before or after some users, and deals the ranges to a few nodes.
fn assign_ranges(snapshots: &[Snapshot], user_hashes: &[u64], random: &mut Random) -> Vec<Assignment> {
    let cut_count = random.random_range(0..=3);
    let cut_hashes: Vec<u64> = user_hashes.choose_multiple(random, cut_count).copied().collect();
    let mut ends: Vec<u64> = cut_hashes.iter().map(|hash| hash - random.random_range(0..=1)).collect();
    ends.sort_unstable();
    let node_count = random.random_range(1..=4);
    let mut assignments: Vec<Assignment> =
        (0..node_count).map(|_| (random.random_range(0..ENGINES.len()), Vec::new())).collect();
    for snapshot in snapshots {
        let HashRange { mut first, last } = snapshot.hash_range();
        for end in ends.iter().copied().filter(|end| *end < last).chain([last]) {
            if first <= end {
                assignments[random.random_range(0..node_count)].1.push((snapshot.clone(), HashRange::new(first, end)));
                first = end.saturating_add(1);
            }
        }
    }
    assignments.retain(|(_, ranges)| !ranges.is_empty());
    assignments
}
