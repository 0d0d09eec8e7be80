//! Logs that are large and varied enough for every encoding: UUIDs, long text, per-user constants and sparse values.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use userseq_model::{Event, EventBatch, HashRange, OwnedId, PropertyType, Schema, Value};
use userseq_storage::{MemoryDisk, MergeInput, Origins, RunReader, Slice, Snapshot, Store, StoreOptions};

use crate::model::{DIRECTORY, create_rng, get_identity};
use crate::scan::scan_with_schema;

const SPARSE_PROPERTY_COUNT: usize = 40;
const USER_COUNT: usize = 4000;
/// Spreads account ids over all 64 bits, so far apart that no two share the key of an index.
const ACCOUNT_MULTIPLIER: i64 = 0x1E37_79B9_7F4A_7C15;

fn create_schema() -> Schema {
    let strings = ["advertiser", "auction", "agent", "site", "url"].map(|name| (name.to_owned(), PropertyType::String));
    let sparse_types = [PropertyType::String, PropertyType::Integer].into_iter().cycle();
    let sparse = (0..SPARSE_PROPERTY_COUNT).map(|index| format!("sparse_{index}")).zip(sparse_types);
    let properties =
        Vec::from_iter(strings.into_iter().chain([("account".into(), PropertyType::Integer)]).chain(sparse));
    Schema::with_properties(properties.iter().map(|(name, property_type)| (name.as_str(), *property_type))).unwrap()
}

fn generate_uuid(rng: &mut impl Rng) -> String {
    uuid::Builder::from_random_bytes(rng.random()).into_uuid().to_string()
}

/// Returns the events of `user_count` users, one user after the other.
fn generate_events(seed: u64, user_count: usize) -> Vec<Event> {
    let (rng, mut events) = (&mut create_rng(seed), Vec::new());
    for _ in 0..user_count {
        let (user_id, agent) = (OwnedId::parse(&generate_uuid(rng)), rng.random_range(0..3000));
        let (advertisers, mut site) = ([0; 3].map(|_| rng.random_range(0..500_i64)), 0);
        for index in 0..rng.random_range(1..40) {
            site = if rng.random_ratio(1, 20) { rng.random::<u16>() } else { site };
            let (advertiser, sparse_index) =
                (advertisers[rng.random_range(0..3)], rng.random_range(0..SPARSE_PROPERTY_COUNT));
            let sparse_value = rng.random_range(-50..50);
            let sparse_value = if sparse_index % 2 == 0 {
                sparse_value.to_string().as_str().into()
            } else {
                Value::Integer(sparse_value)
            };
            let strings = [
                ("advertiser", format!("advertiser {advertiser}")),
                ("auction", if rng.random_ratio(1, 5000) { "none".into() } else { generate_uuid(rng) }),
                ("agent", format!("Mozilla/5.0 (Model {agent}) AppleWebKit/537.36 (KHTML, like Gecko)")),
                ("site", format!("www.site-{site}.example")),
                ("url", format!("https://shop.example/größe/{}", rng.random::<u32>())),
            ];
            let strings = strings.into_iter().take(rng.random_range(0..8).clamp(4, 5));
            let mut properties = BTreeMap::from_iter(strings.map(|(name, text)| (name.into(), text.as_str().into())));
            properties.insert("account".into(), Value::Integer(advertiser.wrapping_mul(ACCOUNT_MULTIPLIER)));
            properties.insert(format!("sparse_{sparse_index}"), sparse_value);
            events.push(Event {
                user_id: user_id.clone(),
                timestamp: index * 1000,
                event_type: if rng.random_ratio(1, 10) { "click" } else { "impression" }.into(),
                event_id: OwnedId::parse(&generate_uuid(rng)),
                properties,
            });
        }
    }
    events
}

fn create_slice(events: &[Event]) -> Result<Slice> {
    Ok(Slice::from_batches(&[EventBatch::from_events(&create_schema(), events)])?)
}

/// Loads `events` as two slices, each cut in three.
fn load_store(events: &[Event]) -> Result<Store> {
    let options = StoreOptions { block_rows: 40_000, ..StoreOptions::default() };
    let (store, mut slices) =
        (Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?, Vec::new());
    for events in events.chunks(events.len().div_ceil(2)) {
        let slice = create_slice(events)?;
        for range in HashRange::FULL.split(3) {
            slices.push(Slice::decode(slice.cut(range)?.as_bytes().clone())?);
        }
    }
    slices.iter().try_for_each(|slice| slice.validate(&create_schema()))?;
    store.apply_load(1, store.prepare_load(&create_schema(), &slices)?)?;
    Ok(store)
}

fn check_events(snapshot: &Snapshot, mut expected: Vec<Event>) -> Result<()> {
    let mut exported = Vec::new();
    for batch in snapshot.read_batches(HashRange::FULL) {
        exported.extend(batch?.iter_events());
    }
    expected.sort_by_cached_key(get_identity);
    for mut found in [scan_with_schema(snapshot, &create_schema())?, exported] {
        found.sort_by_cached_key(get_identity);
        assert_eq!(found.len(), expected.len());
        assert_eq!(found.iter().zip(&expected).find(|(found, expected)| found != expected), None);
    }
    Ok(())
}

#[test]
fn wide_events_survive_cuts_loads_slice_merges_and_compaction() -> Result<()> {
    let (loaded, live) = (generate_events(1, USER_COUNT / 2), generate_events(2, USER_COUNT / 20));
    let store = load_store(&loaded)?;
    let create_input = |events: &[Event]| {
        Ok(MergeInput { slice: create_slice(events)?, origins: Origins::Stored, excluded_origins: Vec::new() })
    };
    let inputs =
        [&live[..100], &live[100..], &loaded[..500]].map(create_input).into_iter().collect::<Result<Vec<_>>>()?;
    let merged = Slice::merge(&inputs, &Vec::from_iter(HashRange::FULL.split(4)))?;
    merged.validate(&create_schema())?;
    store.apply_live(2, &create_schema(), &[merged])?;
    store.compact()?;
    check_events(&store.snapshot(2)?, [loaded, live].concat())
}

/// Asserts that the candidates for `value` are exactly the entries that have it.
fn check_candidates(run: &RunReader, property_index: usize, property_type: PropertyType, value: i64) -> Result<()> {
    let candidates = run.find_candidates(property_index, property_type, &[value..=value])?.expect("it is indexed");
    assert!(!candidates.is_empty());
    for section in run.find_blocks(HashRange::FULL).flat_map(|block| block.sections()) {
        let (offsets, values) = (section.user_offsets()?, section.property(property_index)?.values);
        let has_value =
            |&entry: &usize| (offsets.get(entry)..offsets.get(entry + 1)).any(|row| values.get(row as usize) == value);
        assert_eq!(
            Vec::from_iter(candidates.iter_entries(&section)),
            Vec::from_iter((0..section.entry_count()).filter(has_value))
        );
    }
    Ok(())
}

#[test]
fn encodings_and_indexes_are_chosen_from_the_data() -> Result<()> {
    let events = generate_events(3, USER_COUNT);
    let snapshot = load_store(&events)?.snapshot(1)?;
    let [view] = snapshot.runs() else { panic!("the load has several runs") };
    let (run, schema) = (view.run().open_reader(), create_schema());
    let find_index = |name: &str| schema.properties.iter().position(|property| property.name == name).unwrap();
    // The ids and the auction take 31 bytes, and one column for each sparse property would add 35.
    assert!(run.byte_count() < 62 * events.len(), "{} bytes for {} events", run.byte_count(), events.len());

    let code = run.dictionary(find_index("advertiser"))?.find("advertiser 7")?.unwrap() as i64 + 1;
    check_candidates(&run, find_index("advertiser"), PropertyType::String, code)?;
    check_candidates(&run, find_index("account"), PropertyType::Integer, ACCOUNT_MULTIPLIER)?;
    assert!(run.find_candidates(find_index("auction"), PropertyType::String, &[1..=1])?.is_none());
    assert!(run.find_candidates(find_index("advertiser"), PropertyType::String, &[0..=1])?.is_none());
    let section = run.read_block(0)?.sections().max_by_key(|section| section.row_count()).unwrap();
    assert!(section.read_entry_property(find_index("agent"), PropertyType::String)?.is_some());
    assert!(section.read_entry_property(find_index("advertiser"), PropertyType::String)?.is_none());
    Ok(())
}
