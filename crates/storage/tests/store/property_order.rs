//! A prepared load gets the property indexes that its dataset has at the commit.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Result;
use userseq_model::{Event, EventBatch, HashRange, OwnedId, PropertyType, Schema, Sequence, Value};
use userseq_storage::{MemoryDisk, Slice, Store, StoreOptions};

use crate::model::DIRECTORY;
use crate::scan::scan_with_schema;

#[test]
fn reordered_properties_survive_a_restart_a_split_and_a_merge() -> Result<()> {
    let (page, cost) = (("page", PropertyType::String), ("cost", PropertyType::Integer));
    let load_schema = Schema::with_properties([page, cost])?;
    let schema = Schema::with_properties([cost, ("slot", PropertyType::Integer), page])?;
    // The descriptors of 600 sections are compressed.
    for type_count in [2, 600] {
        let create_event = |index: u64| Event {
            user_id: OwnedId::Integer(index),
            timestamp: 0,
            event_type: (index % type_count).to_string(),
            event_id: OwnedId::Integer(index),
            properties: [
                ("cost".into(), Value::Integer(index as i64)),
                ("page".into(), Value::String(format!("/{index}"))),
            ]
            .into(),
        };
        let events = Vec::from_iter((0..700).map(create_event));
        let encode =
            |events| Slice::from_batches(&[EventBatch::from_events(&load_schema, events)]).map(|slice| [slice]);
        let check_store = |store: &Store, expected: &[Event]| -> Result<()> {
            let snapshot = store.snapshot(store.applied_sequence())?;
            let stored = scan_with_schema(&snapshot, &schema)?;
            assert!(stored.len() == expected.len() && HashSet::<_>::from_iter(&stored) == HashSet::from_iter(expected));
            let reader = snapshot.runs()[0].run().open_reader();
            assert!(reader.find_candidates(0, PropertyType::Integer, &[7..=7])?.is_some());
            Ok(())
        };
        let (disk, options) =
            (Arc::new(MemoryDisk::new()), StoreOptions { indexes_all_properties: true, ..StoreOptions::default() });
        let store = Store::open(disk.clone(), DIRECTORY, HashRange::FULL, options.clone())?;
        let mut load = store.prepare_load(&load_schema, &encode(&events[..650])?)?;
        let written_bytes = store.statistics().written_bytes;
        store.reorder_load_properties(&mut load, &schema)?;
        assert_eq!(store.statistics().written_bytes, written_bytes);
        store.apply_load(Sequence(1), load)?;
        check_store(&store, &events[..650])?;
        check_store(&Store::derive(&[&store], "derived", HashRange::FULL)?, &events[..650])?;
        drop(store);
        let store = Store::open(disk, DIRECTORY, HashRange::FULL, options)?;
        check_store(&store, &events[..650])?;
        store.apply_live(Sequence(2), &schema, &encode(&events[600..])?)?;
        store.compact()?;
        check_store(&store, &events)?;
    }
    Ok(())
}
