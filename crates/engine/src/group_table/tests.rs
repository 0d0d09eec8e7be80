use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// Returns rows whose keys have long common prefixes and zero bytes, and whose numbers of counters differ.
fn generate_rows(random: &mut StdRng) -> BTreeMap<Vec<u8>, Vec<i128>> {
    let row_count = random.random_range(0..600);
    let generate_row = |_| {
        let key = (0..random.random_range(0..20)).map(|_| u8::from(random.random_bool(0.1))).collect();
        (key, (0..random.random_range(0..4)).map(|_| random.random()).collect())
    };
    (0..row_count).map(generate_row).collect()
}

#[test]
fn tables_sort_merge_and_round_trip_like_a_map() {
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..50 {
        let (mut table, mut expected) = (GroupTable::default(), BTreeMap::<Vec<u8>, Vec<i128>>::new());
        for _ in 0..3 {
            let rows = generate_rows(random);
            let bytes = postcard::to_vec(&GroupTable::from_iter(rows.iter().rev())).unwrap();
            table.merge(postcard::from_bytes(&bytes).unwrap());
            rows.into_iter().for_each(|(key, counters)| add_counters(expected.entry(key).or_default(), &counters));
        }
        assert!(table.iter().eq(expected.iter().map(|(key, counters)| (&key[..], &counters[..]))));
    }
}
