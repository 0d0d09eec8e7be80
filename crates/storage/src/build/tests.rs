use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use userseq_model::{Event, EventBatch, HashRange, OwnedId, Schema, Sequence};

use super::sort::sort_by_spread_key;
use crate::format::ColumnDescriptor;
use crate::{MemoryDisk, Result, Slice, Store, StoreOptions};

/// Returns a slice in which each of `user_ids` has the same event and the same hash.
fn create_colliding_slice(user_ids: &[&str]) -> Result<Slice> {
    let create_event = |user_id: &&str| Event {
        user_id: OwnedId::parse(user_id),
        timestamp: 5,
        event_type: "click".into(),
        event_id: OwnedId::Integer(1),
        properties: Default::default(),
    };
    let events: Vec<Event> = user_ids.iter().map(create_event).collect();
    let mut slice = Slice::from_batches(&[EventBatch::from_events(&Schema::default(), &events)])?;
    Arc::get_mut(&mut slice.footer).unwrap().user_hashes = ColumnDescriptor::constant(events.len(), 42);
    Ok(slice)
}

#[test]
fn users_with_one_hash_stay_distinct() -> Result<()> {
    let schema = Schema::default();
    let options = StoreOptions { block_rows: 2, ..StoreOptions::default() };
    let store = Store::open(Arc::new(MemoryDisk::new()), "store", HashRange::FULL, options)?;
    store.apply_live(Sequence(1), &schema, &[create_colliding_slice(&["d", "7", "b"])?])?;
    store.apply_live(Sequence(2), &schema, &[create_colliding_slice(&["d", "a"])?])?;
    store.apply_load(Sequence(3), store.prepare_load(&schema, &[create_colliding_slice(&["c", "7", "a"])?])?)?;
    assert_eq!(store.snapshot(Sequence(2))?.count_events()?, 4);
    assert_eq!(store.snapshot(Sequence(3))?.count_events()?, 5);

    store.compact()?;
    let snapshot = store.snapshot(Sequence(3))?;
    let mut user_ids = Vec::new();
    for block in snapshot.runs()[0].run().open_reader().find_blocks(HashRange::FULL) {
        let ids = block.user_ids()?;
        user_ids.extend((0..block.info().user_count).map(|user| OwnedId::from(ids.get(user)).as_id().to_string()));
    }
    assert_eq!(user_ids, ["7", "a", "b", "c", "d"]);
    Ok(())
}

#[test]
fn distribution_sort_is_stable_for_even_and_skewed_keys() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for len in [0, 1, 24, 25, 1000, 40_000] {
        for shifts in [0..1, 0..64, 55..56, 63..64] {
            let mut items: Vec<(u64, usize)> =
                (0..len).map(|index| (rng.random::<u64>() >> rng.random_range(shifts.clone()), index)).collect();
            let mut expected = items.clone();
            expected.sort_unstable();
            sort_by_spread_key(&mut items, &mut Vec::new(), |item| item.0);
            assert_eq!(items, expected);
        }
    }
}
