//! Reads a snapshot as the query engine does, and asserts the order that the engine relies on.

use userseq_model::{Event, Property, PropertyType, Schema, Value};
use userseq_storage::{Block, Result, RunReader, RunView, Section, Snapshot, compare_ties};

use crate::model::{create_full_schema, get_sort_key};

/// Returns the visible events.
pub fn scan_snapshot(snapshot: &Snapshot) -> Result<Vec<Event>> {
    scan_with_schema(snapshot, &create_full_schema())
}

/// Returns the visible events, which have the properties of `schema`.
pub fn scan_with_schema(snapshot: &Snapshot, schema: &Schema) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for view in snapshot.runs() {
        let reader = view.run().open_reader();
        check_dictionaries(&view.run().open_reader(), schema)?;
        check_block_order(&reader)?;
        for block_index in 0..view.run().blocks().len() {
            let block = reader.read_block(block_index)?;
            assert_eq!(block.sections().map(|section| section.row_count()).sum::<usize>(), block.info().event_count);
            for section in block.sections() {
                scan_section(view, block, section, schema, &mut events)?;
            }
        }
    }
    Ok(events)
}

/// Asserts that each dictionary ascends, and that look-ups find its entries.
fn check_dictionaries(run: &RunReader, schema: &Schema) -> Result<()> {
    for index in 0..schema.properties.len() {
        let (dictionary, mut texts) = (run.dictionary(index)?, Vec::new());
        dictionary.visit_texts(0..dictionary.len(), |_, text| texts.push(text.to_owned()))?;
        assert!(texts.is_sorted_by(|left, right| left < right));
        for (index, text) in texts.iter().enumerate().step_by(texts.len() / 20 + 1) {
            assert_eq!((dictionary.find(text)?, dictionary.find_upper_bound(text)?), (Some(index), index + 1));
            assert_eq!(dictionary.find(&format!("{text}\0"))?, None);
            let prefix = &text[..text.floor_char_boundary(text.len() / 2)];
            let matches = (0..texts.len()).filter(|&index| texts[index].starts_with(prefix));
            assert!(dictionary.find_prefix(prefix)?.eq(matches));
        }
    }
    Ok(())
}

/// Asserts that users ascend, and that a user in several blocks is alone in them and ordered by time.
fn check_block_order(run: &RunReader) -> Result<()> {
    for index in 1..run.blocks().len() {
        let (previous, next) = (run.read_block(index - 1)?, run.read_block(index)?);
        assert!(previous.info().last_hash <= next.info().first_hash);
        if previous.info().last_hash == next.info().first_hash {
            assert_eq!((previous.info().user_count, next.info().user_count), (1, 1));
            let previous_end = previous.sections().map(|section| section.time_range().1).max();
            assert!(previous_end <= next.sections().map(|section| section.time_range().0).min());
            for earlier in previous.sections() {
                for later in next.sections().filter(|later| later.time_range().0 == earlier.time_range().1) {
                    assert!(compare_ties((earlier, earlier.row_count() - 1), (later, 0))?.is_lt());
                }
            }
        }
    }
    Ok(())
}

fn scan_section(
    view: &RunView,
    block: Block,
    section: Section,
    schema: &Schema,
    events: &mut Vec<Event>,
) -> Result<()> {
    let (user_indexes, offsets, timestamps) = (section.user_indexes()?, section.user_offsets()?, section.timestamps()?);
    let hidden = view.hidden_rows(block.index(), section.type_code());
    let mut previous_sort_key = None;
    for (index, &Property { property_type, .. }) in schema.properties.iter().enumerate() {
        let (Some(entries), rows) =
            (section.read_entry_property(index, property_type)?, section.property_as(index, property_type)?)
        else {
            continue;
        };
        for entry in 0..user_indexes.len() {
            for row in offsets.get(entry) as usize..offsets.get(entry + 1) as usize {
                assert_eq!(entries.values.get(entry), rows.values.get(row));
                assert_eq!(entries.validity.get(entry), rows.validity.get(row));
            }
        }
    }
    for entry in 0..user_indexes.len() {
        let user = user_indexes.get(entry) as usize;
        let rows = offsets.get(entry) as usize..offsets.get(entry + 1) as usize;
        assert_eq!(section.first_timestamps()?.get(entry), timestamps.get(rows.start));
        assert_eq!(section.last_timestamps()?.get(entry), timestamps.get(rows.end - 1));
        for row in rows.clone() {
            let event = read_event(section.run(), block, section, schema, user, row)?;
            let sort_key = get_sort_key(&event);
            assert_eq!(sort_key.0, block.user_hashes()?.get(user) as u64);
            assert!(previous_sort_key.replace(sort_key.clone()).is_none_or(|previous| previous < sort_key));
            if row > rows.start && timestamps.get(row - 1) == event.timestamp {
                assert!(compare_ties((section, row - 1), (section, row))?.is_lt());
            }
            if view.hash_range().contains(sort_key.0) && hidden.is_none_or(|hidden| hidden.get(row) == 0) {
                events.push(event);
            }
        }
    }
    Ok(())
}

fn read_event(
    run: &RunReader,
    block: Block,
    section: Section,
    schema: &Schema,
    user: usize,
    row: usize,
) -> Result<Event> {
    let mut event = Event {
        user_id: block.user_ids()?.get(user).into(),
        timestamp: section.timestamps()?.get(row),
        event_type: run.event_types()[section.type_code() as usize].clone(),
        event_id: section.read_event_id(row)?.into(),
        properties: Default::default(),
    };
    for (index, property) in schema.properties.iter().enumerate() {
        let view = section.property(index)?;
        let value = match (property.property_type, view.values.get(row)) {
            (PropertyType::String, 0) => continue,
            (PropertyType::String, code) => {
                run.dictionary(index)?.get(code as usize - 1, &mut Default::default())?.into()
            }
            _ if view.validity.get(row) == 0 => continue,
            (PropertyType::Integer, number) => Value::Integer(number),
            (PropertyType::Unknown, _) => continue,
            (PropertyType::Decimal, number) => Value::from_millionths(number),
            (PropertyType::Boolean, number) => Value::Boolean(number == 1),
        };
        event.properties.insert(property.name.clone(), value);
    }
    Ok(event)
}
