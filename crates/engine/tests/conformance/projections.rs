//! Counts and first steps that projections answer, over time windows, deltas, late events, masks and wider types.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rand::Rng;
use serde_json::{Value as Json, json};
use userseq_engine::{BuildPriority, Engine, Outcome, ScanControl, ScanRequest};
use userseq_model::{
    DeletionFilter, Event, HashRange, MICROS_PER_DAY, OwnedId, PropertyType, QueryResult, Schema, Timestamp, Value,
    format_timestamp,
};
use userseq_testkit::random::{Random, create_random, pick};
use userseq_testkit::scenario::{Operation, Scenario, list_seeds};
use userseq_testkit::{CommitKind, TestDataset};

use crate::layout::Layout;

const USER_COUNT: u64 = 300;
const DAY_COUNT: i64 = 12;
const PROPERTIES: [(&str, PropertyType); 6] = [
    ("campaign", PropertyType::String),
    ("placement", PropertyType::Integer),
    ("device", PropertyType::String),
    ("channel", PropertyType::String),
    ("is_viewable", PropertyType::Boolean),
    ("account", PropertyType::String),
];

/// One layout and one engine, which must answer every query from a projection unless it has a `build_probability`.
struct ProjectedDataset {
    layout: Layout,
    engine: Arc<Engine>,
    random: Random,
    sequence: u64,
    /// The chance that the projections are built before a query, for a random range of users.
    build_probability: Option<f64>,
}

impl ProjectedDataset {
    fn new(seed: u64, engine: Engine) -> Result<Self> {
        Ok(Self {
            layout: Layout::create_random(seed, 40)?,
            engine: engine.into(),
            random: create_random(seed),
            sequence: 0,
            build_probability: None,
        })
    }

    /// Returns whether the cache had room.
    fn build_projections(&mut self, hash_range: HashRange, priority: BuildPriority) -> Result<bool> {
        let snapshots = self.layout.get_snapshots(self.sequence)?.into_iter();
        let inputs =
            snapshots.filter_map(|snapshot| Some((snapshot.clone(), snapshot.hash_range().intersect(hash_range)?)));
        let inputs = Vec::from_iter(inputs);
        let mut definitions = self.engine.list_projections().into_iter();
        definitions.try_fold(true, |has_room, definition| {
            Ok(self.engine.build_projection(&definition, &inputs, priority)? && has_room)
        })
    }

    /// Scans the stores in two ranges each, which may cut a cell.
    fn scan_stores(&mut self, schema: &Schema, json: &str) -> Result<QueryResult> {
        let mut inputs = Vec::new();
        for snapshot in self.layout.get_snapshots(self.sequence)? {
            let HashRange { first, last } = snapshot.hash_range();
            let end = self.random.random_range(first..last);
            inputs.extend(
                [HashRange::new(first, end), HashRange::new(end + 1, last)].map(|range| (snapshot.clone(), range)),
            );
        }
        let request = ScanRequest::new(0, json, schema)?;
        let partial = self.engine.scan(&request, &inputs, &ScanControl::new(usize::MAX))?;
        let Outcome::Done { result, .. } = request.finish(partial, 0)? else { panic!("expected one round for {json}") };
        Ok(result)
    }
}

impl TestDataset for ProjectedDataset {
    fn commit(&mut self, schema: &Schema, kind: CommitKind, events: &[Event]) -> Result<()> {
        self.sequence += 1;
        self.layout.commit(self.sequence, schema, &kind, events)
    }

    fn begin_replacement(&mut self, _schema: &Schema, _range: &Range<Timestamp>) -> Result<u64> {
        self.layout.apply_pending_commits().map(|()| self.sequence)
    }

    fn compact(&mut self, _schema: &Schema) -> Result<()> {
        self.layout.compact()
    }

    fn run_query(&mut self, schema: &Schema, json: &str, _: Timestamp) -> Result<(QueryResult, Timestamp)> {
        if let Some(probability) = self.build_probability {
            // The first execution admits the projection.
            let first_result = self.scan_stores(schema, json)?;
            if self.random.random_bool(probability) {
                let hash_range = HashRange::new(self.random.random::<u64>() / 4, !(self.random.random::<u64>() / 4));
                let priority = pick(&mut self.random, &[BuildPriority::Needed, BuildPriority::Speculative(1)]);
                self.build_projections(hash_range, priority)?;
            }
            ensure!(self.scan_stores(schema, json)? == first_result, "a build changed the answer to {json}");
            return Ok((first_result, 0));
        }
        let count_scans = |engine: &Engine| match engine.get_projection_statistics() {
            statistics
                if json.contains("hold_constant")
                    || (json.contains("funnel") && json.contains(r#""breakdown":[]"#)) =>
            {
                statistics.chain_scan_count
            }
            statistics => statistics.scan_count,
        };
        let scan_count = count_scans(&self.engine);
        let result = self.scan_stores(schema, json)?;
        ensure!(count_scans(&self.engine) > scan_count, "no projection answered {json}");
        Ok((result, 0))
    }
}

/// Only an engine with a memory limit counts the bytes of its projections.
fn create_engine(thread_count: usize) -> Engine {
    Engine::new(thread_count).with_memory_limit(1 << 30)
}

/// Most times lie in a few bursts, so that the buckets which a range cuts have many rows.
fn draw_time(random: &mut Random, days: Range<i64>) -> Timestamp {
    let offset = match random.random_range(0..4) {
        0 => random.random_range(0..MICROS_PER_DAY),
        _ => {
            random.random_range(0..2) * MICROS_PER_DAY / 2 + random.random_range(0..20) * pick(random, &[1, 1_000_000])
        }
    };
    random.random_range(days) * MICROS_PER_DAY + offset
}

/// An id that is generated again for the same days replaces its earlier copy. Later days have more distinct values.
fn generate_events(random: &mut Random, ids: Range<u64>, days: Range<i64>) -> Vec<Event> {
    let create_event = |id: u64| {
        let identity = &mut create_random(id);
        let user = (USER_COUNT as f64).powf(identity.random()) as u64;
        let campaign = (7 * user + random.random_range(0..5)) % (30 + 5 * days.end as u64);
        let properties = [
            ("campaign", Value::String(format!("c{campaign}"))),
            ("placement", Value::Integer(campaign as i64 * -1_000_003)),
            ("device", Value::String(format!("d{}", random.random_range(0..=days.end / 3)))),
            ("channel", Value::String(format!("h{}", campaign % 3))),
            ("is_viewable", Value::Boolean(random.random())),
            ("account", Value::String(format!("a{}-{}", campaign, id % (days.end as u64 - 2)))),
        ];
        let properties = properties.into_iter().filter(|_| random.random_bool(0.95));
        Event {
            // These two ids have one hash.
            user_id: match user {
                2 => OwnedId::Text("alice".into()),
                3 => OwnedId::Integer(4_692_743_259_783_084_177),
                _ => OwnedId::Integer(user),
            },
            timestamp: draw_time(identity, days.clone()),
            event_type: pick(
                identity,
                &["impression", "impression", "impression", "click", "click", "purchase", "refund"],
            )
            .to_owned(),
            event_id: OwnedId::Integer(id),
            properties: properties.map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    };
    ids.map(create_event).collect()
}

fn draw_conditions(random: &mut Random) -> Vec<Json> {
    let conditions = [
        json!({"property": "device", "op": pick(random, &["eq", "ne", "lt", "ge"]), "value": "d1"}),
        json!({"property": "device", "op": pick(random, &["is_null", "is_not_null"])}),
        json!({"property": "channel", "op": pick(random, &["in", "not_in"]), "value": ["h0", "h2", "absent"]}),
        json!({"property": "is_viewable", "op": pick(random, &["eq", "ne"]), "value": random.random::<bool>()}),
        // It has more than 255 values from the second window or so on.
        json!({"property": "account", "op": pick(random, &["lt", "ge", "starts_with", "ne"]), "value": "a2"}),
    ];
    conditions.into_iter().filter(|_| random.random_bool(0.2)).collect()
}

fn draw_query(random: &mut Random) -> Operation {
    let starts = json!({"event": "impression", "where": draw_conditions(random)});
    let (click, purchase) = (json!({"event": "click", "where": draw_conditions(random)}), json!({"event": "purchase"}));
    let breakdowns: [&[&str]; 7] = [
        &[],
        &["campaign"],
        &["placement"],
        &["device"],
        &["device", "campaign"],
        &["campaign", "is_viewable"],
        &["channel", "is_viewable"],
    ];
    let window = format!("{}s", pick(random, &[1, 10, 43_200, 86_405, 400_000]));
    let mut query = match random.random_range(0..4) {
        0 => json!({"type": "count", "events": starts, "breakdown": pick(random, &breakdowns)}),
        1 => {
            json!({"type": "count", "events": {"where": draw_conditions(random)}, "breakdown": pick(random, &breakdowns)})
        }
        2 => {
            json!({"type": "funnel", "steps": [starts, click, purchase], "window": window, "breakdown": pick(random, &breakdowns)})
        }
        _ => {
            let key = pick(random, &["campaign", "campaign", "placement"]);
            let steps = [starts, click, purchase, json!({"event": "refund"})];
            let step_count = random.random_range(2..=4);
            let held_steps = Vec::from_iter(1..=random.random_range(2..=step_count));
            json!({"type": "funnel", "steps": steps[..step_count], "window": window,
                   "breakdown": pick(random, &[&[key][..], &[key], &["device", key]]),
                   "hold_constant": {"property": key, "steps": held_steps}})
        }
    };
    let mut times = [(); 2].map(|()| draw_time(random, 0..DAY_COUNT));
    times.sort_unstable();
    for (name, time) in [("from", times[0]), ("to", times[1] + 1)].into_iter().filter(|_| random.random_bool(0.7)) {
        query[name] = format_timestamp(time).into();
    }
    query["limit"] = pick(random, &[3, 10_000]).into();
    Operation::Query(query, 0)
}

fn generate_scenario(random: &mut Random) -> Result<Scenario> {
    let mut operations = Vec::new();
    for window in 0..DAY_COUNT / 3 {
        let (days, first_id) = (3 * window..3 * window + 3, 10_000 * window as u64);
        let erased_users = BTreeSet::from_iter((0..5).map(|_| random.random_range(2..USER_COUNT / 4).to_string()));
        let replaced_range = days.start * MICROS_PER_DAY..days.start * MICROS_PER_DAY + 10;
        let changes = [
            Operation::Commit(CommitKind::Live, generate_events(random, first_id + 2000..first_id + 2300, 0..days.end)),
            Operation::Commit(
                CommitKind::Live,
                generate_events(random, first_id + 3000..first_id + 3005, days.clone()),
            ),
            Operation::Commit(
                CommitKind::Bulk,
                generate_events(random, first_id + 1400..first_id + 1600, days.clone()),
            ),
            Operation::Commit(CommitKind::Replacement { range: replaced_range, base_sequence: 0 }, Vec::new()),
            Operation::Commit(CommitKind::Deletion(DeletionFilter::Users(erased_users)), Vec::new()),
            Operation::Commit(CommitKind::Deletion(DeletionFilter::Before(draw_time(random, 0..1))), Vec::new()),
            // These replace most of the first live events.
            Operation::Commit(CommitKind::Bulk, generate_events(random, first_id + 2030..first_id + 2300, 0..days.end)),
            Operation::Compact,
        ];
        operations.push(Operation::Commit(CommitKind::Bulk, generate_events(random, first_id..first_id + 1500, days)));
        // Without a query in between, the runs of several windows get one part.
        if window > 0 {
            for change in changes {
                operations.extend(random.random_bool(0.5).then_some(change));
                operations.extend((0..2).map(|_| draw_query(random)));
            }
        }
    }
    Ok(Scenario { schema: Schema::with_properties(PROPERTIES)?, operations })
}

#[test]
fn projections_match_the_reference() -> Result<()> {
    for seed in list_seeds(24) {
        let random = &mut create_random(seed);
        let engine =
            Engine::new(pick(random, &[0, 3])).with_forced_projections(pick(random, &[100, 1 << 20]), usize::MAX);
        let outcome = generate_scenario(random)?.check(&mut ProjectedDataset::new(seed, engine)?);
        outcome.map_err(|error| error.context(format!("seed {seed}")))?;
    }
    Ok(())
}

#[test]
fn partly_built_projections_match_the_reference() -> Result<()> {
    let (mut built_count, mut mixed_count) = (0, 0);
    for seed in list_seeds(24) {
        let random = &mut create_random(seed);
        let engine = create_engine(pick(random, &[0, 3])).with_max_eager_code_count(pick(random, &[20, 1000]));
        let engine = engine.with_forced_projections(pick(random, &[100, 400]), pick(random, &[400 << 10, usize::MAX]));
        let dataset = ProjectedDataset::new(seed, engine.with_scan_build_budget(pick(random, &[0, 40])))?;
        let mut dataset = ProjectedDataset { build_probability: Some(0.8), ..dataset };
        generate_scenario(random)?.check(&mut dataset).map_err(|error| error.context(format!("seed {seed}")))?;
        let statistics = dataset.engine.get_projection_statistics();
        built_count += statistics.chain_scan_count;
        mixed_count += statistics.missed_scan_count.min(statistics.scan_count);
    }
    assert!(built_count > 0 && mixed_count > 0, "{built_count} scans of chains, {mixed_count} with missing cells");
    Ok(())
}

fn create_loaded_dataset(engine: Engine) -> Result<(ProjectedDataset, Schema)> {
    let schema = Schema::with_properties(PROPERTIES)?;
    let mut dataset = ProjectedDataset { layout: Layout::create_plain()?, ..ProjectedDataset::new(0, engine)? };
    dataset.commit(&schema, CommitKind::Bulk, &generate_events(&mut create_random(0), 0..5000, 0..DAY_COUNT))?;
    Ok((dataset, schema))
}

const REACH: &str = r#"{"type": "count", "events": {}, "breakdown": ["campaign"]}"#;

/// Runs `json`, and returns the scans that have used a projection, those that have missed one, and the built rows.
fn scan_and_count(dataset: &mut ProjectedDataset, schema: &Schema, json: &str) -> Result<(u64, u64, u64)> {
    dataset.scan_stores(schema, json)?;
    let statistics = dataset.engine.get_projection_statistics();
    Ok((statistics.scan_count, statistics.missed_scan_count, statistics.built_row_count))
}

fn create_projected_dataset(engine: Engine) -> Result<(ProjectedDataset, Schema)> {
    let (mut dataset, schema) = create_loaded_dataset(engine)?;
    (0..3).try_for_each(|_| dataset.scan_stores(&schema, REACH).map(drop))?;
    ensure!(dataset.build_projections(HashRange::FULL, BuildPriority::Needed)?, "the cache has no room");
    Ok((dataset, schema))
}

#[test]
fn the_third_query_requests_a_build_and_a_scan_adds_only_a_small_delta() -> Result<()> {
    let (mut dataset, schema) = create_loaded_dataset(Engine::new(0))?;
    let (sender, misses) = std::sync::mpsc::channel();
    dataset.engine.observe_projection_misses(move |_, ranges| sender.send(ranges[0]).unwrap());
    for expected in [(0, 0, 0), (0, 0, 0), (0, 1, 0)] {
        assert_eq!(scan_and_count(&mut dataset, &schema, REACH)?, expected);
    }
    assert_eq!(Vec::from_iter(misses.try_iter()), [HashRange::FULL]);
    dataset.build_projections(HashRange::FULL, BuildPriority::Needed)?;
    assert_eq!(scan_and_count(&mut dataset, &schema, REACH)?, (1, 1, 5000));
    dataset.commit(&schema, CommitKind::Live, &generate_events(&mut create_random(1), 5000..5010, 0..DAY_COUNT))?;
    assert_eq!(scan_and_count(&mut dataset, &schema, REACH)?, (2, 1, 5010));
    dataset.commit(&schema, CommitKind::Live, &generate_events(&mut create_random(2), 6000..9000, 0..DAY_COUNT))?;
    assert_eq!(scan_and_count(&mut dataset, &schema, REACH)?, (3, 2, 5010));
    Ok(())
}

#[test]
fn hidden_rows_rebuild_nothing_and_leave_the_memory_with_their_run() -> Result<()> {
    let (mut dataset, schema) = create_projected_dataset(create_engine(0))?;
    let byte_count = dataset.engine.get_projection_statistics().byte_count;
    dataset.commit(&schema, CommitKind::Deletion(DeletionFilter::Before(6 * MICROS_PER_DAY)), &[])?;
    assert_eq!(scan_and_count(&mut dataset, &schema, REACH)?, (1, 1, 5000));
    dataset.commit(&schema, CommitKind::Deletion(DeletionFilter::Users(["5".to_owned()].into())), &[])?;
    assert_eq!(scan_and_count(&mut dataset, &schema, REACH)?, (2, 1, 5000));
    dataset.commit(&schema, CommitKind::Bulk, &generate_events(&mut create_random(1), 0..100, 0..DAY_COUNT))?;
    assert_eq!(scan_and_count(&mut dataset, &schema, REACH)?, (3, 1, 5100));
    assert!(dataset.engine.get_projection_statistics().byte_count > byte_count);
    dataset.compact(&schema)?;
    dataset.layout.release_snapshots(dataset.sequence)?;
    assert_eq!(dataset.engine.get_projection_statistics().byte_count, 0);
    Ok(())
}

#[test]
fn a_new_attribute_leaves_the_parts_to_the_queries_without_it() -> Result<()> {
    const FILTERED_REACH: &str = r#"{"type": "count", "breakdown": ["campaign"],
        "events": {"where": [{"property": "device", "op": "eq", "value": "d1"}]}}"#;
    let (mut dataset, schema) = create_projected_dataset(create_engine(0))?;
    let expected = dataset.scan_stores(&schema, FILTERED_REACH)?;
    assert_eq!(scan_and_count(&mut dataset, &schema, FILTERED_REACH)?, (0, 2, 5000));
    assert_eq!(scan_and_count(&mut dataset, &schema, REACH)?, (1, 2, 5000));
    let byte_count = dataset.engine.get_projection_statistics().byte_count;
    dataset.build_projections(HashRange::FULL, BuildPriority::Needed)?;
    assert_eq!(dataset.run_query(&schema, FILTERED_REACH, 0)?.0, expected);
    let statistics = dataset.engine.get_projection_statistics();
    assert_eq!((statistics.missed_scan_count, statistics.built_row_count), (2, 10_000));
    assert!(statistics.byte_count < byte_count * 3 / 2, "{statistics:?} after {byte_count} bytes");
    Ok(())
}

#[test]
fn a_large_attribute_is_used_if_the_key_determines_it_and_many_rows_pass() -> Result<()> {
    let (mut dataset, schema) = create_loaded_dataset(create_engine(0))?;
    let mut events = generate_events(&mut create_random(1), 0..20_000, 0..DAY_COUNT);
    for (event, index) in events.iter_mut().zip(0..) {
        let values = [("campaign", index % 2000), ("account", index % 1000), ("channel", index % 997)];
        event.properties = values.map(|(name, value)| (name.to_owned(), Value::String(value.to_string()))).into();
    }
    dataset.commit(&schema, CommitKind::Bulk, &events)?;
    let cases = [("account", "starts_with", true), ("account", "eq", false), ("channel", "starts_with", false)];
    for (property, operator, is_projected) in cases.into_iter().chain([cases[0]]) {
        let events = json!({"where": [{"property": property, "op": operator, "value": "7"}]});
        let json = json!({"type": "count", "events": events, "breakdown": ["campaign"]}).to_string();
        let expected = dataset.scan_stores(&schema, &json)?;
        scan_and_count(&mut dataset, &schema, &json)?;
        let (scan_count, missed_count, _) = scan_and_count(&mut dataset, &schema, &json)?;
        dataset.build_projections(HashRange::FULL, BuildPriority::Needed)?;
        assert_eq!(dataset.scan_stores(&schema, &json)?, expected);
        let statistics = dataset.engine.get_projection_statistics();
        let counts = (statistics.scan_count, statistics.missed_scan_count);
        assert_eq!(counts, (scan_count + u64::from(is_projected), missed_count), "{json}");
    }
    Ok(())
}

#[test]
fn a_query_that_an_index_restricts_to_few_users_requests_no_projection() -> Result<()> {
    let schema = Schema::with_properties(PROPERTIES)?;
    let mut dataset =
        ProjectedDataset { layout: Layout::create_indexed()?, ..ProjectedDataset::new(0, create_engine(0))? };
    let mut events = generate_events(&mut create_random(1), 0..20_000, 0..DAY_COUNT);
    for (event, index) in events.iter_mut().zip(0..) {
        let values = [("campaign", index % 2000), ("account", index % 10_000)];
        event.properties = values.map(|(name, value)| (name.to_owned(), Value::String(value.to_string()))).into();
    }
    dataset.commit(&schema, CommitKind::Bulk, &events)?;
    for (operator, expected_count) in [("eq", 0), ("starts_with", 1)] {
        let events = json!({"where": [{"property": "account", "op": operator, "value": "7"}]});
        let json = json!({"type": "count", "events": events, "breakdown": ["campaign"]}).to_string();
        (0..12).try_for_each(|_| dataset.scan_stores(&schema, &json).map(drop))?;
        assert_eq!(dataset.engine.list_projections().len(), expected_count, "{json}");
    }
    Ok(())
}

#[test]
fn a_speculative_build_displaces_only_less_likely_users() -> Result<()> {
    let create_dataset = |capacity_bytes| -> Result<_> {
        let (mut dataset, schema) = create_loaded_dataset(
            create_engine(0).with_forced_projections(100, capacity_bytes).with_scan_build_budget(0),
        )?;
        dataset.scan_stores(&schema, REACH).map(|_| dataset)
    };
    let mut dataset = create_dataset(usize::MAX)?;
    dataset.build_projections(HashRange::FULL, BuildPriority::Needed)?;
    let mut dataset = create_dataset(dataset.engine.get_projection_statistics().byte_count * 3 / 4)?;
    let halves = Vec::from_iter(HashRange::FULL.split(2));
    assert!(dataset.build_projections(halves[0], BuildPriority::Speculative(2))?);
    assert!(!dataset.build_projections(halves[1], BuildPriority::Speculative(3))?);
    assert!(dataset.build_projections(halves[1], BuildPriority::Speculative(1))?);
    assert!(!dataset.build_projections(halves[0], BuildPriority::Speculative(2))?);
    assert!(dataset.build_projections(halves[0], BuildPriority::Needed)?);
    Ok(())
}

#[test]
fn only_the_cells_outside_the_retained_ranges_are_freed() -> Result<()> {
    let engine = create_engine(0).with_forced_projections(100, usize::MAX).with_scan_build_budget(0);
    let (mut dataset, schema) = create_projected_dataset(engine)?;
    let expected_result = dataset.scan_stores(&schema, REACH)?;
    let (initial, halves) = (dataset.engine.get_projection_statistics(), Vec::from_iter(HashRange::FULL.split(2)));
    let dataset_id = dataset.engine.list_projections()[0].dataset_id;
    dataset.engine.retain_projections(!dataset_id, &[]);
    assert_eq!(dataset.engine.get_projection_statistics(), initial, "another dataset keeps its projections");
    dataset.engine.retain_projections(dataset_id, &halves[..1]);
    dataset.build_projections(halves[0], BuildPriority::Needed)?;
    let retained = dataset.engine.get_projection_statistics();
    assert_eq!(retained.built_row_count, initial.built_row_count);
    assert!(retained.byte_count < initial.byte_count * 2 / 3, "{retained:?} of {initial:?}");
    assert_eq!(dataset.scan_stores(&schema, REACH)?, expected_result);
    Ok(())
}

#[test]
fn a_user_who_is_too_large_for_a_build_leaves_only_their_cell_to_the_runs() -> Result<()> {
    let (mut dataset, schema) = create_loaded_dataset(Engine::new(0))?;
    let mut events = generate_events(&mut create_random(1), 5000..35_000, 0..DAY_COUNT);
    events.iter_mut().for_each(|event| event.user_id = OwnedId::Integer(7));
    dataset.commit(&schema, CommitKind::Bulk, &events)?;
    let expected = dataset.scan_stores(&schema, REACH)?;
    dataset.engine = create_engine(0).with_forced_projections(5000, 1 << 20).into();
    assert_eq!(dataset.run_query(&schema, REACH, 0)?.0, expected);
    let statistics = dataset.engine.get_projection_statistics();
    assert!((1..5000).contains(&statistics.built_row_count) && statistics.missed_scan_count == 0, "{statistics:?}");
    Ok(())
}

#[test]
fn a_projection_gives_its_memory_to_a_query_and_is_built_again() -> Result<()> {
    const LIMIT_BYTES: usize = 64 << 20;
    let (mut dataset, schema) = create_projected_dataset(Engine::new(0).with_memory_limit(LIMIT_BYTES))?;
    let (expected, _) = dataset.run_query(&schema, REACH, 0)?;
    let (pool, byte_count) = (dataset.engine.memory_pool(), dataset.engine.get_projection_statistics().byte_count);
    assert!(byte_count > 2 * 5000 && pool.reserved_bytes() >= byte_count, "{byte_count} bytes");
    let other_bytes = pool.reserved_bytes() - byte_count;
    let reservations = [pool.reserve(LIMIT_BYTES / 2)?, pool.reserve(LIMIT_BYTES / 2 - other_bytes)?];
    assert_eq!(dataset.engine.get_projection_statistics().byte_count, 0);
    drop(reservations);
    assert_eq!(dataset.scan_stores(&schema, REACH)?, expected);
    dataset.build_projections(HashRange::FULL, BuildPriority::Needed)?;
    assert_eq!(dataset.run_query(&schema, REACH, 0)?.0, expected);
    assert_eq!(dataset.engine.get_projection_statistics().built_row_count, 2 * 5000);
    Ok(())
}

#[test]
fn a_projection_of_integers_is_not_used_once_they_are_decimals() -> Result<()> {
    const QUERY: &str = r#"{"type": "count", "events": {}, "breakdown": ["placement"], "limit": 1000}"#;
    let (mut dataset, mut schema) = create_loaded_dataset(Engine::new(0).with_forced_projections(1000, usize::MAX))?;
    dataset.run_query(&schema, QUERY, 0)?;
    schema.properties[1].property_type = PropertyType::Decimal;
    let mut events = generate_events(&mut create_random(1), 5000..5010, 0..DAY_COUNT);
    events.iter_mut().for_each(|event| event.properties = [("placement".to_owned(), Value::from_millionths(1))].into());
    dataset.commit(&schema, CommitKind::Live, &events)?;
    let result = dataset.scan_stores(&schema, QUERY)?;
    assert_eq!(dataset.engine.get_projection_statistics().scan_count, 1);
    dataset.engine = Engine::new(0).into();
    assert_eq!(result, dataset.scan_stores(&schema, QUERY)?);
    Ok(())
}

#[test]
fn a_restart_and_a_merge_leave_nothing_to_build_for_the_next_query() -> Result<()> {
    const FUNNEL: &str = r#"{"type": "funnel", "breakdown": ["campaign"], "hold_constant": {"property": "campaign", "steps": [1, 2]},
        "steps": [{"event": "impression", "where": [{"property": "device", "op": "eq", "value": "d1"}]},
                  {"event": "click"}, {"event": "purchase"}]}"#;
    let create_engine = || create_engine(2).with_forced_projections(1000, usize::MAX);
    let (mut dataset, schema) = create_loaded_dataset(create_engine())?;
    dataset.commit(&schema, CommitKind::Live, &generate_events(&mut create_random(1), 5000..5500, 0..DAY_COUNT))?;
    let (expected, _) = dataset.run_query(&schema, FUNNEL, 0)?;
    let check_query = |dataset: &mut ProjectedDataset| -> Result<()> {
        let before = dataset.engine.get_projection_statistics();
        assert_eq!(dataset.run_query(&schema, FUNNEL, 0)?.0, expected);
        let after = dataset.engine.get_projection_statistics();
        assert_eq!((after.built_row_count, after.byte_count), (before.built_row_count, before.byte_count));
        Ok(())
    };

    let definitions = std::mem::replace(&mut dataset.engine, create_engine().into()).list_projections();
    let inputs = [(dataset.layout.get_snapshots(dataset.sequence)?.remove(0), HashRange::FULL)];
    definitions.iter().try_for_each(|definition| {
        dataset.engine.build_projection(definition, &inputs, BuildPriority::Needed).map(drop)
    })?;
    assert_eq!((definitions.len(), dataset.engine.list_projections()), (3, definitions));
    check_query(&mut dataset)?;

    let engine = dataset.engine.clone();
    dataset
        .layout
        .options
        .run_observer
        .set_callback(move |current, next| engine.prepare_projections(current, next).unwrap());
    dataset.compact(&schema)?;
    assert_eq!(dataset.layout.get_snapshots(dataset.sequence)?[0].runs().len(), 1);
    check_query(&mut dataset)
}
