//! Events without an id whose decimals differ only after the sixth place.

use std::sync::Arc;

use anyhow::Result;
use userseq_model::{
    Event, EventBatch, HashRange, IdentityPrecision, MICROS_PER_DAY, OccurrenceCounter, OwnedId, PrecisionMap,
    PropertyType, RoundedRanges, Schema, Sequence, Value,
};
use userseq_storage::{MemoryDisk, MergeInput, Origins, Slice, Store, StoreOptions};

use crate::model::DIRECTORY;

/// Commits each list of costs, in trillionths, as a bulk load if its flag is set. Returns the stored costs, sorted,
/// which must be the same after all merges and a restart.
fn commit_costs(precision: IdentityPrecision, commits: &[(bool, Vec<i64>)]) -> Result<Vec<i64>> {
    let schema = Schema::with_properties([("cost", PropertyType::Decimal)])?;
    let disk = Arc::new(MemoryDisk::new());
    // Small blocks divide the user into time slices.
    let options = StoreOptions { block_rows: 16, ..StoreOptions::default() };
    let open_store = || Store::open(disk.clone(), DIRECTORY, HashRange::FULL, options.clone());
    let store = open_store()?;
    for ((is_bulk, costs), sequence) in commits.iter().zip((1..).map(Sequence)) {
        let create_event = |&cost: &i64| Event {
            user_id: OwnedId::parse("ana"),
            timestamp: 0,
            event_type: "impression".into(),
            event_id: OwnedId::MISSING,
            properties: [("cost".into(), Value::Decimal(userseq_model::Amount(cost.into())))].into(),
        };
        let mut batch = EventBatch::from_events(&schema, &Vec::from_iter(costs.iter().map(create_event)));
        OccurrenceCounter::new(precision).assign(&mut batch);
        let slice = Slice::from_batches(&[batch])?;
        let create_inputs = || vec![MergeInput::new(slice.clone(), Origins::Fixed(0))];
        if *is_bulk {
            store.apply_load(sequence, store.prepare_load_in_jobs(&schema, precision, 1, |_| Ok(create_inputs()))?)?;
        } else {
            store.apply_live_inputs(sequence, &schema, precision, &create_inputs())?;
        }
    }
    let list_costs = |store: &Store| -> Result<Vec<i64>> {
        let mut costs = Vec::new();
        for batch in store.snapshot(Sequence(commits.len() as u64))?.read_batches(HashRange::FULL) {
            costs.extend(batch?.iter_events().map(|event| event.properties["cost"].to_amount().unwrap().0 as i64));
        }
        costs.sort_unstable();
        Ok(costs)
    };
    let costs = list_costs(&store)?;
    store.flush()?;
    store.compact()?;
    drop(store);
    assert_eq!(list_costs(&open_store()?)?, costs);
    Ok(costs)
}

#[test]
fn decimals_that_differ_in_the_seventh_place_are_distinct_events() -> Result<()> {
    let [rounded, low, high] = [12_000_000, 12_100_000, 12_400_000];
    for is_bulk in [false, true] {
        let commits = [vec![high], vec![rounded], vec![low], vec![high, low, high], vec![low, high, high, rounded]];
        let costs = commit_costs(IdentityPrecision::Exact, &commits.map(|costs| (is_bulk, costs)))?;
        assert_eq!(costs, [rounded, low, high, high]);
    }
    Ok(())
}

#[test]
fn a_large_tie_keeps_each_cost_once() -> Result<()> {
    let shuffle = |step: i64, count: i64| Vec::from_iter((0..count).map(|index| index * step % count));
    let commits = [(false, shuffle(7, 200)), (true, shuffle(11, 300)), (false, shuffle(13, 400))];
    assert_eq!(commit_costs(IdentityPrecision::Exact, &commits)?, shuffle(1, 400));
    Ok(())
}

#[test]
fn a_reload_replaces_the_rounded_rows_of_an_earlier_release() -> Result<()> {
    let costs = vec![12_100_000, 12_400_000];
    let commits = [(true, vec![12_000_000; 2]), (false, costs.clone()), (true, costs.clone())];
    assert_eq!(commit_costs(IdentityPrecision::Rounded, &commits)?, costs);
    Ok(())
}

#[test]
fn only_the_events_beside_those_of_an_earlier_release_stay_rounded() -> Result<()> {
    let schema = Schema::with_properties([("cost", PropertyType::Decimal)])?;
    let disk = Arc::new(MemoryDisk::new());
    let options = StoreOptions { block_rows: 16, ..StoreOptions::default() };
    let open_store = || Store::open(disk.clone(), DIRECTORY, HashRange::FULL, options.clone());
    // Each of `keys` gets the `costs`, which all round to 0.
    let commit = |store: &Store, precision: &PrecisionMap, is_bulk: bool, keys: &[(&str, i64)], costs: &[i128]| {
        let create_event = |&(event_type, timestamp): &(&str, i64), cost: i128| Event {
            user_id: OwnedId::parse("ana"),
            timestamp,
            event_type: event_type.into(),
            event_id: OwnedId::MISSING,
            properties: [("cost".into(), Value::Decimal(userseq_model::Amount(cost)))].into(),
        };
        let events = Vec::from_iter(keys.iter().flat_map(|key| costs.iter().map(|cost| create_event(key, *cost))));
        let mut batch = EventBatch::from_events(&schema, &events);
        OccurrenceCounter::new(precision.clone()).assign(&mut batch);
        let (slice, sequence) = (Slice::from_batches(&[batch])?, Sequence(store.applied_sequence().0 + 1));
        let create_inputs = || vec![MergeInput::new(slice.clone(), Origins::Fixed(0))];
        if is_bulk {
            store.apply_load(
                sequence,
                store.prepare_load_in_jobs(&schema, precision.clone(), 1, |_| Ok(create_inputs()))?,
            )
        } else {
            store.apply_live_inputs(sequence, &schema, precision.clone(), &create_inputs())
        }
    };
    let count_events = |store: &Store| -> Result<usize> {
        let snapshot = store.snapshot(store.applied_sequence())?;
        snapshot.read_batches(HashRange::FULL).map(|batch| Ok(batch?.len())).sum()
    };
    let costs = Vec::from_iter((0..40).map(|index| index * 7 % 40));
    let keys = [("bid", 0), ("bid", 1), ("click", 0)];
    let mut store = open_store()?;
    commit(&store, &IdentityPrecision::Rounded.into(), true, &keys[..1], &costs)?;
    let mut ranges = RoundedRanges::default();
    store.snapshot(Sequence(1))?.find_rounded_ranges(HashRange::FULL, &schema, &mut ranges)?;
    let precision = PrecisionMap::Partial(ranges.into());
    for (costs, is_bulk) in costs.chunks(20).zip([false, true]) {
        commit(&store, &precision, is_bulk, &keys[1..], costs)?;
    }
    for is_bulk in [false, true, false] {
        assert_eq!(count_events(&store)?, 120);
        commit(&store, &precision, is_bulk, &keys, &costs)?;
        assert_eq!(count_events(&store)?, 120);
        store.flush()?;
        store.compact()?;
        drop(store);
        store = open_store()?;
    }
    assert_eq!(count_events(&store)?, 120);
    Ok(())
}

#[test]
fn the_scan_covers_exactly_the_rows_of_its_snapshot_with_a_decimal_and_no_id() -> Result<()> {
    let schema = Schema::with_properties([("cost", PropertyType::Decimal), ("size", PropertyType::Integer)])?;
    let ids = ["", "7", "9223372036854775807", "text", "123e4567-e89b-42d3-a456-426614174000"];
    // Each subset of the kinds of id is packed differently, and each period of the costs has another layout.
    for (id_mask, period) in (1..1 << ids.len()).flat_map(|mask| [1, 2, 7, 31].map(|period| (mask, period))) {
        let ids = Vec::from_iter((0..ids.len()).filter(|index| id_mask >> index & 1 == 1).map(|index| ids[index]));
        let create_event = |index: usize| Event {
            user_id: OwnedId::parse("ana"),
            timestamp: (index / 8 * 2) as i64 * MICROS_PER_DAY + index as i64,
            event_type: "bid".into(),
            event_id: match ids[index % ids.len()] {
                "" => OwnedId::MISSING,
                id => OwnedId::parse(id),
            },
            properties: match index % period {
                0 => [("cost".into(), Value::Decimal(userseq_model::Amount(5)))].into(),
                _ => [("size".into(), Value::Integer(1))].into(),
            },
        };
        let batches = [0..100, 100..120]
            .map(|indexes| EventBatch::from_events(&schema, &Vec::from_iter(indexes.map(create_event))));
        let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, StoreOptions::default())?;
        for (batch, sequence) in batches.chunks(1).zip(1..) {
            store.apply_live(Sequence(sequence), &schema, &[Slice::from_batches(batch)?])?;
        }
        // The flush merges both commits into one run.
        store.flush()?;
        let (mut ranges, mut expected) = (RoundedRanges::default(), RoundedRanges::default());
        store.snapshot(Sequence(1))?.find_rounded_ranges(HashRange::FULL, &schema, &mut ranges)?;
        expected.add_batch(&batches[0], &schema);
        assert_eq!(ranges, expected, "ids {ids:?}, period {period}");
    }
    Ok(())
}
