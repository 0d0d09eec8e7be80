//! A malformed run whose checksums are valid is rejected, or reads as arbitrary values; it never panics.

#[path = "../../tests/store/wide_events.rs"]
mod wide_events;

use std::collections::BTreeSet;
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use userseq_model::{Event, EventBatch, HashRange, OwnedId, PropertyType, Schema, Sequence};
use userseq_testkit::mutation::mutate_bytes;
use userseq_testkit::random::{Domain, Random, create_random};
use userseq_testkit::scenario::{ScenarioSize, list_seeds};

use super::{RUN_MAGIC, Run, RunFooter, RunReader, SectionDescriptor};
use crate::format::ContainerWriter;
use crate::{
    DiskReader, EntryDictionaries, MemoryDisk, PackedColumn, PropertyView, Result, Slice, Snapshot, Store,
    StoreOptions, StoredIds, StoredValue, TextBuffer,
};

const MUTATIONS_PER_SEED: usize = 1_000;

fn create_run(random: &mut Random) -> Result<(Arc<Run>, Schema)> {
    let domain = Domain::generate(random, ScenarioSize::SMALL.domain);
    let batch = EventBatch::from_events(&domain.schema, &domain.generate_rows(random, 60, &[]));
    let options = StoreOptions { block_rows: 30, indexes_all_properties: true, ..StoreOptions::default() };
    let store = Store::open(Arc::new(MemoryDisk::new()), "store", HashRange::FULL, options)?;
    store.apply_live(Sequence(1), &domain.schema, &[Slice::from_batches(&[batch])?])?;
    Ok((store.snapshot(Sequence(1))?.runs()[0].run().clone(), domain.schema))
}

fn create_wide_run() -> Result<(Arc<Run>, Schema)> {
    let schema = wide_events::create_schema();
    let batch = EventBatch::from_events(&schema, &wide_events::generate_events(1, wide_events::MIN_USER_COUNT));
    let options = StoreOptions { indexes_all_properties: true, ..StoreOptions::default() };
    let store = Store::open(Arc::new(MemoryDisk::new()), "store", HashRange::FULL, options)?;
    store.apply_load(Sequence(1), store.prepare_load(&schema, &[Slice::from_batches(&[batch])?])?)?;
    Ok((store.snapshot(Sequence(1))?.runs()[0].run().clone(), schema))
}

#[test]
fn the_wide_run_uses_every_encoding() -> Result<()> {
    let footer = format!("{:?}", create_wide_run()?.0.footer);
    for encoding in [
        "PerEntry",
        "RunLength",
        "Sparse",
        "Compressed { offsets",
        "Compressed { lengths",
        "Uuids { prefixes",
        "Uuids(",
        "postings",
    ] {
        assert!(footer.contains(encoding), "{encoding}");
    }
    Ok(())
}

/// A file that compares what is read with what was prefetched.
#[derive(Debug)]
struct PrefetchedFile {
    bytes: Bytes,
    /// The offsets that were prefetched and not read yet, and the number of other bytes that were read.
    state: Mutex<(BTreeSet<usize>, usize)>,
}

impl DiskReader for PrefetchedFile {
    fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: usize) -> std::io::Result<()> {
        let (offsets, unexpected_bytes) = &mut *self.state.lock();
        *unexpected_bytes += (offset..offset + buffer.len()).filter(|offset| !offsets.remove(offset)).count();
        self.bytes.read_exact_at(buffer, offset)
    }

    fn prefetch_range(&self, range: Range<usize>) {
        self.state.lock().0.extend(range);
    }
}

#[test]
fn from_its_third_block_on_a_scan_reads_exactly_what_was_prefetched() -> Result<()> {
    let schema = wide_events::create_schema();
    let batch = EventBatch::from_events(&schema, &wide_events::generate_events(1, wide_events::MIN_USER_COUNT));
    let options = StoreOptions { block_rows: batch.len() / 8, ..StoreOptions::default() };
    let store = Store::open(Arc::new(MemoryDisk::new()), "store", HashRange::FULL, options)?;
    store.apply_live(Sequence(1), &schema, &[Slice::from_batches(&[batch])?])?;
    let bytes = store.snapshot(Sequence(1))?.runs()[0].run().stored.get_memory_bytes().unwrap().clone();
    let file = Arc::new(PrefetchedFile { bytes, state: Mutex::default() });
    let run = Arc::new(Run::open_file(file.clone(), &Arc::default(), "run")?);
    assert!(run.blocks().len() > 6);
    for block_index in 0..run.blocks().len() {
        if block_index == 2 {
            file.state.lock().1 = 0;
        }
        let reader = run.open_reader();
        let section = reader.read_block(block_index)?.find_section(0).unwrap();
        section.user_offsets()?;
        section.timestamps()?;
        for property_index in (0..schema.properties.len()).step_by(2) {
            section.property(property_index)?;
        }
    }
    assert_eq!(*file.state.lock(), (BTreeSet::new(), 0));
    Ok(())
}

#[test]
fn a_row_lookup_has_the_values_of_the_columns_and_caches_nothing() -> Result<()> {
    let (run, schema) = create_wide_run()?;
    let mut lookup_count = 0;
    for index in 0..schema.properties.len() {
        let cache = Arc::default();
        let reader = Arc::new(Run::open_file(run.stored.get_file(), &cache, "run")?).open_reader();
        let section = reader.read_block(0)?.find_section(0).unwrap();
        let Some(lookup) = section.request_row_lookup(Some(index), 1)? else { continue };
        let (rows, cached_bytes) = (0..section.row_count(), cache.get_statistics().byte_count);
        let read_row = |row| Ok((lookup.read_timestamp(row)?, lookup.read_property(row)?.unwrap()));
        let values = rows.map(read_row).collect::<Result<Vec<_>>>()?;
        assert_eq!(cache.get_statistics().byte_count, cached_bytes);
        let (timestamps, expected, offsets) =
            (section.timestamps()?, section.property(index)?, section.user_offsets()?);
        for (row, (time, view)) in values.into_iter().enumerate() {
            let get_cell = |view: PropertyView, row| (view.values.get(row), view.validity.get(row));
            assert_eq!((time, get_cell(view, 0)), (timestamps.get(row), get_cell(expected, row)));
        }
        for rows in (0..section.entry_count()).map(|entry| offsets.get_entry_range(entry)) {
            let time = timestamps.get(rows.start.midpoint(rows.end)) + rows.start as i64 % 2;
            assert_eq!(lookup.find_row(rows.clone(), time)?, timestamps.partition_point(rows, |other| other < time));
        }
        lookup_count += 1;
    }
    assert!(lookup_count > 2, "only {lookup_count} properties had a lookup");
    Ok(())
}

#[test]
fn entry_dictionaries_list_the_distinct_values_of_each_entry() -> Result<()> {
    let mut outcome_counts = [0; 2];
    for seed in list_seeds(40) {
        let (run, schema) = if seed % 20 == 0 { create_wide_run() } else { create_run(&mut create_random(seed)) }?;
        let run = run.open_reader();
        for section in run.find_blocks(HashRange::FULL).flat_map(|block| block.sections()) {
            for (index, property) in schema.properties.iter().enumerate() {
                let dictionaries = section.read_entry_dictionaries(index, property.property_type)?;
                outcome_counts[usize::from(dictionaries.is_some())] += 1;
                if let Some(dictionaries) = dictionaries {
                    let view = section.property_as(index, property.property_type)?;
                    check_entry_dictionaries(dictionaries, view, section.user_offsets()?);
                }
            }
        }
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "absent and present dictionaries: {outcome_counts:?}");
    Ok(())
}

fn check_entry_dictionaries(dictionaries: EntryDictionaries, view: PropertyView, entry_offsets: PackedColumn) {
    for entry in 0..entry_offsets.len() - 1 {
        let mut expected_slots = Vec::new();
        for row in entry_offsets.get_offset_range(entry..entry + 1) {
            let value = view.get_decimal(row);
            let slot = expected_slots.iter().position(|&(other, _)| other == value).unwrap_or_else(|| {
                expected_slots.push((value, 0));
                expected_slots.len() - 1
            });
            expected_slots[slot].1 += 1;
            assert_eq!(dictionaries.row_slots.get(row), slot as i64);
        }
        let EntryDictionaries { slot_offsets, values, row_counts, .. } = dictionaries;
        let slots = slot_offsets.get_offset_range(entry..entry + 1);
        let actual_slots = slots.map(|slot| (values.get_decimal(slot), row_counts.get(slot)));
        assert_eq!(Vec::from_iter(actual_slots), expected_slots);
    }
}

/// Returns the first indexes and the last. A column of width 0 can claim any length.
fn list_indexes(len: usize) -> impl Iterator<Item = usize> {
    (0..len.min(16)).chain(len.checked_sub(1))
}

fn read_values(column: PackedColumn) {
    list_indexes(column.len()).for_each(|index| _ = black_box(column.get(index)));
}

fn read_ids(ids: StoredIds, user_count: usize) {
    list_indexes(user_count).for_each(|index| _ = black_box(ids.get(index)));
}

fn read_every_column(run: &RunReader, property_count: usize) -> Result<()> {
    let buffer = &mut TextBuffer::default();
    for index in 0..property_count {
        let dictionary = run.dictionary(index)?;
        list_indexes(dictionary.len()).try_for_each(|code| dictionary.get(code, buffer).map(drop))?;
        for automaton in [None, dictionary.compile_regex("a").as_ref()] {
            let check_index = |index| assert!(index < dictionary.len());
            dictionary.find_matches(dictionary.find_prefix("")?, automaton, |text| text.contains('a'), check_index)?;
        }
        for property_type in [PropertyType::String, PropertyType::Integer] {
            run.find_candidates(index, property_type, &[1..=1, 3..=4])?;
        }
    }
    for block in run.find_blocks(HashRange::FULL) {
        read_values(block.user_hashes()?);
        read_ids(block.user_ids()?, block.info().user_count);
        let users = block.find_users(HashRange::new(1 << 62, 1 << 63))?;
        for section in block.sections() {
            section.find_entries(users.clone())?;
            for row in list_indexes(section.row_count()) {
                section.read_event_id(row)?;
                for pair in section.iter_values(row) {
                    if let (_, StoredValue::Text(text)) = pair? {
                        black_box(text.spell(buffer));
                    }
                }
            }
            let columns = [section.user_indexes()?, section.user_offsets()?, section.timestamps()?];
            columns.into_iter().chain([section.first_timestamps()?, section.last_timestamps()?]).for_each(read_values);
            for index in 0..property_count {
                let property = section.property(index)?;
                [property.values, property.validity].into_iter().for_each(read_values);
                black_box(section.read_entry_dictionaries(index, PropertyType::Decimal)?);
            }
        }
    }
    Ok(())
}

#[test]
fn a_mutated_run_is_rejected_or_readable() -> Result<()> {
    let mut outcome_counts = [0; 2];
    for seed in list_seeds(20) {
        let random = &mut create_random(seed);
        let (run, schema) = if seed % 10 == 0 { create_wide_run() } else { create_run(random) }?;
        let footer = postcard::to_vec(&run.footer).unwrap();
        let intact_columns = run.stored.get_file().read_range(0..run.stored.trailer.column_bytes).unwrap();
        for _ in 0..MUTATIONS_PER_SEED {
            let Ok(footer) = postcard::from_bytes::<RunFooter>(&mutate_bytes(random, &footer)) else { continue };
            let mut columns = mutate_bytes(random, &intact_columns);
            columns.resize(intact_columns.len(), 0);
            let bytes = ContainerWriter::from_columns(columns).finish(RUN_MAGIC, &footer);
            let outcome = Run::open(bytes)
                .and_then(|run| read_every_column(&Arc::new(run).open_reader(), schema.properties.len()));
            assert!(outcome.as_ref().err().is_none_or(|error| error.is_corruption()), "seed {seed}: {outcome:?}");
            outcome_counts[usize::from(outcome.is_ok())] += 1;
        }
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "rejected and readable runs: {outcome_counts:?}");
    Ok(())
}

#[test]
fn a_long_list_of_sections_stays_compressed_and_is_stored_unchanged() -> Result<()> {
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(index % 100),
        timestamp: 0,
        event_type: index.to_string(),
        event_id: OwnedId::Integer(index),
        properties: Default::default(),
    };
    let (schema, events) = (Schema::default(), Vec::from_iter((0..1300).map(create_event)));
    let snapshot = Snapshot::from_batches(&schema, &[EventBatch::from_events(&schema, &events)])?;
    let run = snapshot.runs()[0].run();
    let sections = &run.footer.blocks[0].sections;
    assert!(sections.get_decoded_sections().is_empty());
    assert!(sections.iter().map(|section| (section.type_code as usize, section.first_entry)).eq((0..1300).zip(0..)));
    let encoded = postcard::to_vec(sections).unwrap();
    let descriptors: Vec<SectionDescriptor> = postcard::from_bytes_exact(&encoded).unwrap();
    assert_eq!((descriptors.len(), postcard::to_vec(&descriptors).unwrap()), (1300, encoded));

    let reader = run.open_reader();
    let timestamps = &reader.read_block(0)?.find_section(700).unwrap().descriptor.rows.timestamps;
    assert_eq!(timestamps.packing.len, 1);
    assert!(reader.read_block(0)?.find_section(1300).is_none());
    Ok(())
}
