//! A block may have a section for each of its rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{Event, EventBatch, HashRange, OwnedId, PropertyType, Schema, Sequence, Value};
use userseq_storage::{MemoryDisk, Slice, Store, StoreOptions};

use crate::model::DIRECTORY;
use crate::scan::scan_with_schema;

#[test]
fn events_of_unique_types_are_merged_replaced_and_reopened() -> Result<()> {
    let schema = Schema::with_properties([("cost", PropertyType::Integer)])?;
    // User 0 has two in three events, which exceed a block.
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(if index.is_multiple_of(3) { index } else { 0 }),
        timestamp: index as i64 % 50,
        event_type: index.to_string(),
        event_id: OwnedId::Integer(index),
        properties: [("cost".to_owned(), Value::Integer(index as i64))].into(),
    };
    let events = Vec::from_iter((0..4500).map(create_event));
    let encode = |events| Slice::from_batches(&[EventBatch::from_events(&schema, events)]).map(|slice| [slice]);
    let describe = |events: &[Event]| BTreeSet::from_iter(events.iter().map(|event| format!("{event:?}")));
    let check_store = |store: &Store| -> Result<()> {
        let stored = scan_with_schema(&store.snapshot(store.applied_sequence())?, &schema)?;
        assert!(stored.len() == events.len() && describe(&stored) == describe(&events));
        Ok(())
    };
    let (disk, options) = (Arc::new(MemoryDisk::new()), StoreOptions { block_rows: 1500, ..StoreOptions::default() });
    let store = Store::open(disk.clone(), DIRECTORY, HashRange::FULL, options.clone())?;
    store.apply_live(Sequence(1), &schema, &encode(&events[..3000])?)?;
    store.apply_live(Sequence(2), &schema, &encode(&events[1000..])?)?;
    check_store(&store)?;
    store.apply_load(Sequence(3), store.prepare_load(&schema, &encode(&events[500..4000])?)?)?;
    check_store(&store)?;
    store.compact()?;
    drop(store);
    check_store(&Store::open(disk, DIRECTORY, HashRange::FULL, options)?)
}
