//! Logs and staged loads of formats 1 to 4, whose rows without an id are identified by their values and an occurrence.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{
    Amount, Event, EventBatch, GeneratedId, HashRange, IdentityPrecision, OwnedId, PrecisionMap, RoundedRanges, Value,
};
use userseq_storage::{MemoryDisk, MergeInput, Origins, Slice, Store, StoreOptions};

use crate::compatibility::export_events;
use crate::model::{DIRECTORY, create_full_schema, create_generated_id, open_store};

const TRILLIONTHS_PER_MILLIONTH: i64 = 1_000_000;

/// Returns an event for each of `revenues`, in trillionths, numbered as a release of `precision` did.
fn create_old_events(precision: &PrecisionMap, (event_type, timestamp): (&str, i64), revenues: &[i64]) -> Vec<Event> {
    let unit = match precision.get_precision(event_type, timestamp) {
        IdentityPrecision::Rounded => TRILLIONTHS_PER_MILLIONTH,
        IdentityPrecision::Exact => 1,
    };
    let mut row_counts = HashMap::<i64, u32>::new();
    let create_event = |&revenue: &i64| {
        let row_count = row_counts.entry((revenue + unit / 2) / unit).or_default();
        *row_count += 1;
        Event {
            user_id: OwnedId::parse("ana"),
            timestamp,
            event_type: event_type.into(),
            event_id: OwnedId::Generated(GeneratedId::from_occurrence(*row_count - 1)),
            properties: [("revenue".into(), Value::Decimal(Amount(revenue.into())))].into(),
        }
    };
    revenues.iter().map(create_event).collect()
}

fn commit_events(store: &Store, precision: &PrecisionMap, is_bulk: bool, events: &[Event]) -> Result<()> {
    let (schema, sequence) = (create_full_schema(), store.applied_sequence().next());
    let slice = Slice::from_batches(&[EventBatch::from_events(&schema, events)])?;
    let inputs = vec![MergeInput::new(slice, Origins::Fixed(0))];
    if is_bulk {
        store.apply_load(
            sequence,
            store.prepare_load_in_jobs(&schema, precision.clone(), Default::default(), 1, |_| Ok(inputs.clone()))?,
        )?;
    } else {
        store.apply_live_inputs(sequence, &schema, precision.clone(), &inputs)?;
    }
    Ok(())
}

/// Commits each list of revenues, as a bulk load if its flag is set. Returns the stored revenues, sorted. A replica that
/// compacts and restarts after each commit must have the same events and ids.
fn commit_revenues(precision: IdentityPrecision, commits: &[(bool, Vec<i64>)]) -> Result<Vec<i64>> {
    let (precision, disk) = (precision.into(), MemoryDisk::new());
    let store = open_store(&MemoryDisk::new(), DIRECTORY)?;
    for (is_bulk, revenues) in commits {
        let (events, replica) = (create_old_events(&precision, ("bid", 0), revenues), open_store(&disk, DIRECTORY)?);
        commit_events(&store, &precision, *is_bulk, &events)?;
        commit_events(&replica, &precision, *is_bulk, &events)?;
        replica.compact()?;
    }
    let events = export_events(&store)?;
    assert_eq!(export_events(&open_store(&disk, DIRECTORY)?)?, events);
    Ok(events.iter().map(|event| event.properties["revenue"].to_amount().unwrap().0 as i64).collect())
}

#[test]
fn decimals_that_differ_in_the_seventh_place_are_distinct_events() -> Result<()> {
    let [rounded, low, high] = [12_000_000, 12_100_000, 12_400_000];
    for is_bulk in [false, true] {
        let commits = [vec![high], vec![rounded], vec![low], vec![high, low, high], vec![low, high, high, rounded]];
        let revenues = commit_revenues(IdentityPrecision::Exact, &commits.map(|revenues| (is_bulk, revenues)))?;
        assert_eq!(revenues, [rounded, low, high, high]);
    }
    Ok(())
}

#[test]
fn a_large_tie_keeps_each_value_once() -> Result<()> {
    let shuffle = |step: i64, count: i64| Vec::from_iter((0..count).map(|index| index * step % count));
    let commits = [(false, shuffle(7, 200)), (true, shuffle(11, 300)), (false, shuffle(13, 400))];
    assert_eq!(commit_revenues(IdentityPrecision::Exact, &commits)?, shuffle(1, 400));
    Ok(())
}

#[test]
fn a_logged_reload_replaces_the_rounded_rows_of_an_earlier_release() -> Result<()> {
    let revenues = vec![12_100_000, 12_400_000];
    let commits = [(true, vec![12_000_000; 2]), (false, revenues.clone()), (true, revenues.clone())];
    assert_eq!(commit_revenues(IdentityPrecision::Rounded, &commits)?, revenues);
    Ok(())
}

#[test]
fn only_the_events_in_the_rounded_ranges_are_rounded() -> Result<()> {
    // All round to 0.
    let revenues = Vec::from_iter((0..40).map(|index| index * 7 % 40));
    let keys = [("bid", 0), ("bid", 1), ("click", 0)];
    let commit_keys = |store: &Store, precision: &PrecisionMap, is_bulk, keys: &[_], revenues: &[i64]| {
        let events = keys.iter().flat_map(|&key| create_old_events(precision, key, revenues));
        commit_events(store, precision, is_bulk, &Vec::from_iter(events))
    };
    let disk = MemoryDisk::new();
    let mut store = open_store(&disk, DIRECTORY)?;
    commit_keys(&store, &IdentityPrecision::Rounded.into(), true, &keys[..1], &revenues)?;
    let ranges: RoundedRanges =
        serde_json::from_str(&format!(r#"{{"{}": [[0, 0]]}}"#, RoundedRanges::hash_type("bid")))?;
    let precision = PrecisionMap::Partial(ranges.into());
    for (revenues, is_bulk) in revenues.chunks(20).zip([false, true]) {
        commit_keys(&store, &precision, is_bulk, &keys[1..], revenues)?;
    }
    for is_bulk in [false, true, false] {
        assert_eq!(export_events(&store)?.len(), 120);
        commit_keys(&store, &precision, is_bulk, &keys, &revenues)?;
        assert_eq!(export_events(&store)?.len(), 120);
        store.compact()?;
        drop(store);
        store = open_store(&disk, DIRECTORY)?;
    }
    assert_eq!(export_events(&store)?.len(), 120);
    Ok(())
}

#[test]
fn a_live_row_with_the_rounded_values_of_a_migrated_row_is_a_repeat() -> Result<()> {
    for precision in [IdentityPrecision::Rounded, IdentityPrecision::Exact] {
        let (store, precision) = (open_store(&MemoryDisk::new(), DIRECTORY)?, precision.into());
        commit_events(&store, &precision, false, &create_old_events(&precision, ("bid", 0), &[5]))?;
        for (source_index, (revenue, expected_count)) in (0..).zip([(5, 1), (6, 1), (9_000_000, 2), (9_000_000, 3)]) {
            let mut events = create_old_events(&precision, ("bid", 0), &[revenue]);
            events[0].event_id = create_generated_id(source_index, 0);
            commit_events(&store, &precision, false, &events)?;
            assert_eq!(export_events(&store)?.len(), expected_count);
        }
    }
    Ok(())
}

#[test]
fn a_restore_keeps_the_ids_of_migrated_rows_without_storing_their_hashes() -> Result<()> {
    let precision = PrecisionMap::default();
    let load_events = |events: &[Event]| {
        let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, StoreOptions::default())?;
        commit_events(&store, &precision, true, events)?;
        anyhow::Ok((export_events(&store)?, store.statistics().disk_bytes))
    };
    let revenues = Vec::from_iter((0..1000).map(|index| index % 900));
    let (exported, disk_bytes) = load_events(&create_old_events(&precision, ("bid", 0), &revenues))?;
    assert_eq!(load_events(&[&exported[..], &exported].concat())?, (exported, disk_bytes));
    Ok(())
}
