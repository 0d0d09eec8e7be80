//! Reads a snapshot as the query engine does, and asserts the order that the engine relies on.

use userseq_model::{Event, PropertyType, Value};
use userseq_storage::{Block, Result, RunReader, RunView, Section, Snapshot, compare_event_ids};

use crate::model::{create_full_schema, get_identity};

/// Returns the visible events.
pub fn scan_snapshot(snapshot: &Snapshot) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for view in snapshot.runs() {
        let reader = view.run().open_reader();
        check_block_order(&reader)?;
        for block_index in 0..view.run().blocks().len() {
            let block = reader.read_block(block_index)?;
            assert_eq!(block.sections().map(|section| section.row_count()).sum::<usize>(), block.info().event_count);
            for section in block.sections() {
                scan_section(view, block, section, &mut events)?;
            }
        }
    }
    Ok(events)
}

/// Asserts that users ascend, and that a user in several blocks is alone in them and ordered by time.
fn check_block_order(run: &RunReader) -> Result<()> {
    for index in 1..run.blocks().len() {
        let (previous, next) = (run.read_block(index - 1)?, run.read_block(index)?);
        assert!(previous.info().last_hash <= next.info().first_hash);
        if previous.info().last_hash == next.info().first_hash {
            assert_eq!((previous.info().user_count, next.info().user_count), (1, 1));
            let previous_end = previous.sections().map(|section| section.time_range().1).max();
            assert!(previous_end < next.sections().map(|section| section.time_range().0).min());
        }
    }
    Ok(())
}

fn scan_section(view: &RunView, block: Block, section: Section, events: &mut Vec<Event>) -> Result<()> {
    let (user_indexes, offsets, timestamps) = (section.user_indexes()?, section.user_offsets()?, section.timestamps()?);
    let hidden = view.hidden_rows(block.index(), section.type_code());
    let mut previous_identity = None;
    for entry in 0..user_indexes.len() {
        let user = user_indexes.get(entry) as usize;
        let rows = offsets.get(entry) as usize..offsets.get(entry + 1) as usize;
        assert_eq!(section.first_timestamps()?.get(entry), timestamps.get(rows.start));
        assert_eq!(section.last_timestamps()?.get(entry), timestamps.get(rows.end - 1));
        for row in rows.clone() {
            let event = read_event(section.run(), block, section, user, row)?;
            let identity = get_identity(&event);
            assert_eq!(identity.0, block.user_hashes()?.get(user) as u64);
            assert!(previous_identity.replace(identity.clone()).is_none_or(|previous| previous < identity));
            if row > rows.start && timestamps.get(row - 1) == event.timestamp {
                assert!(compare_event_ids((section, row - 1), (section, row))?.is_lt());
            }
            if view.hash_range().contains(identity.0) && hidden.is_none_or(|hidden| hidden.get(row) == 0) {
                events.push(event);
            }
        }
    }
    Ok(())
}

fn read_event(run: &RunReader, block: Block, section: Section, user: usize, row: usize) -> Result<Event> {
    let mut event = Event {
        user_id: block.user_ids()?.get(user).into(),
        timestamp: section.timestamps()?.get(row),
        event_type: run.event_types()[section.type_code() as usize].clone(),
        event_id: section.event_ids()?.get(row, &mut Default::default()).into(),
        properties: Default::default(),
    };
    for (index, property) in create_full_schema().properties.into_iter().enumerate() {
        let view = section.property(index)?;
        let value = match (property.property_type, view.values.get(row)) {
            (PropertyType::String, 0) => continue,
            (PropertyType::String, code) => run.dictionary(index)?.get(code as usize - 1).into(),
            _ if view.validity.get(row) == 0 => continue,
            (PropertyType::Integer, number) => Value::Integer(number),
            (PropertyType::Unknown, _) => continue,
            (PropertyType::Decimal, number) => Value::from_millionths(number),
            (PropertyType::Boolean, number) => Value::Boolean(number == 1),
        };
        event.properties.insert(property.name, value);
    }
    Ok(event)
}
