//! A few live rows are compared with very many stored ties without reading them all.

use std::sync::Arc;

use anyhow::Result;
use userseq_model::{
    DeclaredKey, Event, EventBatch, GeneratedId, HashRange, IdentityRules, OwnedId, Sequence, SourceId,
};
use userseq_storage::{ColumnCache, MemoryDisk, MergeInput, Origins, Slice, Store, StoreOptions};

use crate::kept_columns::create_event;
use crate::model::{DIRECTORY, create_full_schema};

const STORED_ROW_COUNT: u64 = 60_000;
const COMMIT_COUNT: u64 = 10;

/// Returns a tie whose `page` takes about 100 bytes.
fn create_row(index: u64, event_id: OwnedId) -> Event {
    let hash = |part: u64| format!("{:016x}", SourceId::from_parts(&[&index.to_le_bytes(), &part.to_le_bytes()]).0);
    create_event("bot", event_id, &[("page", &String::from_iter((0..6).map(hash)))])
}

fn apply_rows(store: &Store, rules: &IdentityRules, events: &[Event]) -> Result<()> {
    let schema = create_full_schema();
    let inputs =
        [MergeInput::new(Slice::from_batches(&[EventBatch::from_events(&schema, events)])?, Origins::Fixed(0))];
    Ok(store.apply_live_inputs(store.applied_sequence().next(), &schema, rules.clone(), &inputs)?)
}

/// Stores the rows of `create_id(0, _)`. Each later commit has one of them again, and a new row, with the ids of `create_id(commit, _)`.
fn check_read_bytes(rules: &IdentityRules, create_id: impl Fn(u64, u64) -> OwnedId) -> Result<()> {
    // The cache holds the indexes, but not the values.
    let cache = Arc::new(ColumnCache::new(2 << 20));
    let options =
        StoreOptions { column_cache: cache.clone(), block_rows: 25_000, min_cached_rows: 0, ..Default::default() };
    let store = Store::open(Arc::new(MemoryDisk::new()), DIRECTORY, HashRange::FULL, options)?;
    apply_rows(
        &store,
        rules,
        &Vec::from_iter((0..STORED_ROW_COUNT).map(|index| create_row(index, create_id(0, index)))),
    )?;
    store.flush()?;
    store.compact()?;
    let mut read_bytes = 0;
    for commit in 1..=COMMIT_COUNT {
        let previous_bytes = cache.get_statistics().read_bytes;
        let indexes = [commit * 5003, STORED_ROW_COUNT + commit];
        apply_rows(&store, rules, &indexes.map(|index| create_row(index, create_id(commit, index))))?;
        read_bytes = cache.get_statistics().read_bytes - previous_bytes;
    }
    let stored_bytes = store.statistics().disk_bytes;
    assert!(read_bytes < stored_bytes / 10, "the last commit read {read_bytes} of {stored_bytes} bytes");
    assert_eq!(store.snapshot(Sequence(COMMIT_COUNT + 1))?.count_events()?, STORED_ROW_COUNT + COMMIT_COUNT);
    Ok(())
}

#[test]
fn a_key_is_found_without_reading_its_ties() -> Result<()> {
    let create_id = |commit: u64, number| {
        OwnedId::Generated(GeneratedId { source: SourceId::from_parts(&[&commit.to_le_bytes()]), number })
    };
    check_read_bytes(&DeclaredKey::new(["page"]).into(), create_id)
}

#[test]
fn a_row_of_another_stream_is_found_without_reading_its_ties() -> Result<()> {
    check_read_bytes(&IdentityRules::default(), |commit, index| {
        let source = SourceId::from_stream_parts(&[&commit.to_le_bytes(), &index.to_le_bytes()]);
        OwnedId::Generated(GeneratedId { source, number: 0 })
    })
}
