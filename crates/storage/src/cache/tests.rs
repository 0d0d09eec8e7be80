use std::sync::Arc;

use super::{CacheOwner, CacheSlot, ColumnCache, Demand, ENTRY_OVERHEAD_BYTES, Pins};
use crate::{Result, StorageError};

const VALUE_BYTES: usize = 1000;

fn create_cache(value_count: usize) -> (Arc<ColumnCache>, CacheOwner) {
    let cache = Arc::new(ColumnCache::new(value_count * (VALUE_BYTES + ENTRY_OVERHEAD_BYTES)));
    let owner = CacheOwner::new(&cache);
    (cache, owner)
}

/// Reads each of `slots` with a reader of its own, and returns the number of loads.
fn count_loads(slots: &[CacheSlot<Vec<u8>>], owner: Option<(&CacheOwner, Demand)>) -> usize {
    let mut load_count = 0;
    for slot in slots {
        let load = || Ok(vec![0; VALUE_BYTES]).inspect(|_| load_count += 1);
        Pins::default().get_or_load(slot, owner, load).unwrap();
    }
    load_count
}

fn create_slots(count: usize) -> Vec<CacheSlot<Vec<u8>>> {
    (0..count).map(|_| CacheSlot::default()).collect()
}

#[test]
fn a_pinned_value_outlives_its_eviction_and_is_shared() -> Result<()> {
    let ((cache, owner), slot, pins) = (create_cache(1), CacheSlot::default(), Pins::default());
    let value = pins.get_or_load(&slot, Some((&owner, Demand::Actual)), || Ok(vec![7u8; VALUE_BYTES]))?;
    cache.set_capacity(0);
    assert_eq!(cache.get_statistics().byte_count, 0);
    assert_eq!([(); 2].map(|()| cache.take_shrunken_capacity()), [0, usize::MAX]);
    assert_eq!(Pins::default().get_or_load(&slot, None, || unreachable!())?, value);
    drop(pins);
    assert!(!slot.is_loaded());
    Ok(())
}

#[test]
fn a_failed_load_is_repeated() {
    let (slot, pins) = (CacheSlot::default(), Pins::default());
    assert!(pins.get_or_load(&slot, None, || Err(StorageError::corrupt("run", "damaged"))).is_err());
    assert_eq!(pins.get_or_load(&slot, None, || Ok(vec![1u8])).unwrap(), &[1]);
}

#[test]
fn reads_without_an_owner_evict_nothing() {
    let ((_, owner), cached_slots) = (create_cache(10), create_slots(10));
    assert_eq!(count_loads(&cached_slots, Some((&owner, Demand::Actual))), 10);
    assert_eq!(count_loads(&create_slots(100), None), 100);
    assert_eq!(count_loads(&cached_slots, Some((&owner, Demand::Actual))), 0);
}

#[test]
fn a_loop_larger_than_the_cache_misses_in_proportion_to_the_excess() {
    for (slot_count, max_load_count) in [(1100, 200), (1500, 750), (2000, 1300)] {
        let ((_, owner), slots) = (create_cache(1000), create_slots(slot_count));
        let load_counts: Vec<usize> = (0..12).map(|_| count_loads(&slots, Some((&owner, Demand::Actual)))).collect();
        assert!(load_counts[11] < max_load_count, "{load_counts:?}");
    }
}

#[test]
fn speculative_values_are_evicted_before_those_in_use() {
    let ((_, owner), used_slots) = (create_cache(1000), create_slots(500));
    count_loads(&used_slots, Some((&owner, Demand::Actual)));
    count_loads(&create_slots(2000), Some((&owner, Demand::Speculative(0))));
    assert_eq!(count_loads(&used_slots, Some((&owner, Demand::Actual))), 0);
}

#[test]
fn room_is_made_only_at_the_cost_of_lower_priorities() {
    let ((cache, owner), [near_slots, far_slots]) = (create_cache(1000), [500, 500].map(create_slots));
    count_loads(&near_slots, Some((&owner, Demand::Speculative(2))));
    count_loads(&far_slots, Some((&owner, Demand::Speculative(1))));
    let byte_count = cache.get_statistics().byte_count;
    assert!(
        !cache.make_room(1, byte_count, Demand::Speculative(1))
            && cache.make_room(byte_count / 3, 0, Demand::Speculative(2))
            && !cache.make_room(byte_count / 3, 0, Demand::Speculative(2))
    );
    assert!(near_slots.iter().all(CacheSlot::is_loaded));
}

#[test]
fn expected_values_outlast_the_stale_ones_that_they_replace() {
    let ((_, owner), [old_slots, new_slots, other_slots]) = (create_cache(1000), [500, 300, 200].map(create_slots));
    count_loads(&old_slots, Some((&owner, Demand::Actual)));
    count_loads(&new_slots, Some((&owner, Demand::Expected)));
    (0..30).for_each(|_| _ = count_loads(&other_slots, Some((&owner, Demand::Actual))));
    count_loads(&create_slots(1000), Some((&owner, Demand::Speculative(1))));
    assert!(new_slots.iter().all(CacheSlot::is_loaded));
}

#[test]
fn a_new_loop_replaces_an_old_one_once_that_is_stale() {
    let (_, owner) = create_cache(1000);
    for slots in [create_slots(1000), create_slots(500)] {
        let load_counts: Vec<usize> = (0..12).map(|_| count_loads(&slots, Some((&owner, Demand::Actual)))).collect();
        assert!(load_counts[9..] == [0; 3] && load_counts.iter().sum::<usize>() < 7 * slots.len(), "{load_counts:?}");
    }
}

#[test]
fn dropping_an_owner_frees_only_its_entries() {
    let ((cache, owner), slots) = (create_cache(10), create_slots(4));
    count_loads(&slots[..1], Some((&owner, Demand::Actual)));
    count_loads(&slots[1..], Some((&CacheOwner::new(&cache), Demand::Actual)));
    assert_eq!(cache.get_statistics().byte_count, VALUE_BYTES + ENTRY_OVERHEAD_BYTES);
    assert_eq!(Vec::from_iter(slots.iter().map(CacheSlot::is_loaded)), [true, false, false, false]);
}

#[test]
fn a_summary_outlasts_a_loop_over_many_columns() -> Result<()> {
    struct Summary;

    impl super::CacheValue for Summary {
        fn byte_count(&self) -> usize {
            VALUE_BYTES
        }

        fn is_summary(&self) -> bool {
            true
        }
    }

    let ((cache, owner), slot) = (create_cache(10), CacheSlot::default());
    Pins::default().get_or_load(&slot, Some((&owner, Demand::Actual)), || Ok(Summary))?;
    count_loads(&create_slots(1000), Some((&owner, Demand::Actual)));
    assert!(slot.is_loaded());
    cache.set_capacity(VALUE_BYTES);
    assert!(!slot.is_loaded());
    Ok(())
}

struct CostlyValue;

impl super::CacheValue for CostlyValue {
    fn byte_count(&self) -> usize {
        VALUE_BYTES
    }

    fn is_costly(&self) -> bool {
        true
    }
}

#[test]
fn a_costly_value_outlasts_columns_only_if_it_is_reused_and_until_it_has_long_been_unused() -> Result<()> {
    let ((_, owner), slots) = (create_cache(10), [(); 2].map(|()| CacheSlot::default()));
    for slot in [&slots[0], &slots[1], &slots[1]] {
        Pins::default().get_or_load(slot, Some((&owner, Demand::Actual)), || Ok(CostlyValue))?;
        count_loads(&create_slots(3), Some((&owner, Demand::Actual)));
    }
    let column_slots = create_slots(400);
    for (columns, expected) in column_slots.chunks(200).zip([[false, true], [false, false]]) {
        count_loads(columns, Some((&owner, Demand::Actual)));
        assert_eq!(slots.each_ref().map(CacheSlot::is_loaded), expected);
    }
    Ok(())
}

#[test]
fn a_value_whose_slot_is_gone_is_evicted_first() {
    let ((_, owner), [dropped_slots, new_slots]) = (create_cache(1000), [1000, 800].map(create_slots));
    (0..3).for_each(|_| _ = count_loads(&dropped_slots, Some((&owner, Demand::Actual))));
    drop(dropped_slots);
    assert_eq!([(); 2].map(|()| count_loads(&new_slots, Some((&owner, Demand::Actual)))), [800, 0]);
}

#[test]
fn values_that_are_used_often_return_after_an_eviction_and_rare_ones_do_not_displace_them() {
    let ((cache, owner), [frequent_slots, rare_slots]) = (create_cache(1000), [800, 2400].map(create_slots));
    let run_rounds = || {
        let count_frequent_loads = |rare_slots| {
            (0..2).for_each(|_| _ = count_loads(rare_slots, Some((&owner, Demand::Actual))));
            count_loads(&frequent_slots, Some((&owner, Demand::Actual)))
        };
        Vec::from_iter(rare_slots.chunks(400).map(count_frequent_loads))
    };
    run_rounds();
    let capacity_bytes = cache.get_statistics().capacity_bytes;
    [capacity_bytes / 2, capacity_bytes].into_iter().for_each(|bytes| cache.set_capacity(bytes));
    let load_counts = run_rounds();
    assert!(load_counts[1..].iter().sum::<usize>() < 20, "{load_counts:?}");
}

#[test]
fn a_new_value_stays_for_the_next_readers_although_it_is_not_admitted() {
    let ((_, owner), [used_slots, new_slots]) = (create_cache(1000), [1000, 500].map(create_slots));
    (0..3).for_each(|_| _ = count_loads(&used_slots, Some((&owner, Demand::Actual))));
    for slots in new_slots.chunks(10) {
        assert_eq!([(); 2].map(|()| count_loads(slots, Some((&owner, Demand::Actual)))), [10, 0]);
    }
    assert!(count_loads(&used_slots, Some((&owner, Demand::Actual))) < 100);
}

#[test]
fn a_warm_up_stops_at_a_capacity_below_its_own_limit() {
    let ((cache, owner), slots) = (create_cache(100), create_slots(100));
    count_loads(&slots, Some((&owner, Demand::Speculative(1))));
    assert!(!cache.make_room(VALUE_BYTES, usize::MAX, Demand::Speculative(1)));
}
