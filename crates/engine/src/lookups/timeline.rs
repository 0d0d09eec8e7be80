//! Reads one page of one user's events.
//!
//! A binary search over time finds the page by counting events, so only the page itself, and the earlier events that
//! share its first timestamp, are merged and decoded.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use userseq_model::query::Timeline;
use userseq_model::{
    Id, PropertyType, Query, QueryResult, Result, Schema, StoredDecimal, TimelineRow, Timestamp, format_timestamp,
};
use userseq_storage::{StorageError, StoredValue, TextBuffer};

use super::{EVENTS, describe_reads};
use crate::analysis::{Analysis, Conclusion, Scan};
use crate::group_key::{GroupValue, decode_value, encode_value};
use crate::memory::abort_if_cancelled;
use crate::partial::Aggregate;
use crate::scan::{EventRef, OpenUnit, Piece, Reads, Series, visit_units};
use crate::scan_output::ScanOutput;
use crate::{ScanError, ScanRequest};

/// Empty in every hash range but the user's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    total_events: u64,
    events: Vec<DecodedEvent>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DecodedEvent {
    time: Timestamp,
    event_type: String,
    event_id: Option<String>,
    /// The encoded non-null values, each with the index of its property.
    values: Vec<(usize, Vec<u8>)>,
}

impl Page {
    /// A value takes a few times its encoded size in a result.
    pub fn byte_count(&self) -> usize {
        self.events.iter().map(|event| size_of_val(event) + 2 * event.memory_bytes()).sum()
    }

    pub fn merge(&mut self, other: Self) {
        self.total_events = self.total_events.wrapping_add(other.total_events);
        self.events.extend(other.events);
    }
}

impl DecodedEvent {
    fn memory_bytes(&self) -> usize {
        size_of_val(&self.values[..]) + self.values.iter().map(|(_, value)| value.len()).sum::<usize>()
    }
}

impl Analysis for Timeline {
    fn describe_reads(&self, query: &Query) -> Reads {
        describe_reads(query, &self.events)
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        Ok(ScanOutput::Bounded(Aggregate::Page(read_page(scan, self, scan.request.query().limit)?)))
    }

    fn conclude_round(&self, request: &ScanRequest, aggregate: Aggregate, _: Timestamp) -> Result<Conclusion> {
        Ok(Conclusion::Done(build_result(self, &request.schema, aggregate.into_page())))
    }
}

fn read_page(scan: &Scan, timeline: &Timeline, limit: usize) -> Result<Page, ScanError> {
    let page = Arc::new(Mutex::new(Page::default()));
    let (shared_page, schema, range) = (page.clone(), scan.request.schema.clone(), scan.plan.range.clone());
    let (Timeline { user_id, offset, .. }, control) = (timeline.clone(), scan.control.clone());
    let hash = user_id.as_id().hash_user();
    let read_unit = move |unit: &OpenUnit| {
        let users = unit.identify_users()?;
        let Some(user) = users.iter().find(|user| user.id == user_id.as_id().into()) else { return Ok(0) };
        let (series, mut page) = (user.events.get_series(EVENTS), shared_page.lock());
        page.total_events = series.count_events(&range) as u64;
        if offset < page.total_events {
            let (start, tied_count) = find_offset(series, &range, offset as usize);
            for event in merge_pieces(series, start..range.end).skip(tied_count).take(limit) {
                let event = decode_event(&event, &schema)?;
                control.charge_memory(event.memory_bytes())?;
                page.events.push(event);
            }
        }
        Ok(0)
    };
    visit_units(scan.pool, scan.plan, scan.control, move |range| range.contains(hash), read_unit)?;
    Ok(std::mem::take(&mut *page.lock()))
}

/// Returns the time of the event with index `offset` in `range`, which must exist, and the number of events that
/// precede it at that time.
fn find_offset(series: Series, range: &Range<Timestamp>, mut offset: usize) -> (Timestamp, usize) {
    let mut times = range.clone();
    while times.end - times.start > 1 {
        let middle = times.start.midpoint(times.end);
        match offset.checked_sub(series.count_events(&(times.start..middle))) {
            Some(remaining_offset) => (times.start, offset) = (middle, remaining_offset),
            None => times.end = middle,
        }
    }
    (times.start, offset)
}

/// Iterates over the events in `times`, in event order.
fn merge_pieces<'a>(series: Series<'a>, times: Range<Timestamp>) -> impl Iterator<Item = EventRef<'a>> {
    let find_head = |piece: &'a Piece<'a>, row| Some((piece.find_next(row)?, piece));
    // The next event of each piece, the earliest last.
    let mut heads: Vec<_> =
        series.pieces.iter().filter_map(|piece| find_head(piece, piece.seek(times.start))).collect();
    heads.sort_by(|left, right| right.0.compare(&left.0));
    std::iter::from_fn(move || {
        abort_if_cancelled();
        let (event, piece) = heads.pop().filter(|(event, _)| event.time < times.end)?;
        if let Some(head) = find_head(piece, event.row + 1) {
            heads.insert(heads.partition_point(|other| other.0.compare(&head.0).is_gt()), head);
        }
        Some(event)
    })
}

fn decode_event(event: &EventRef, schema: &Schema) -> Result<DecodedEvent, StorageError> {
    let (section, row) = (&event.source.section, event.row);
    let (mut values, text_buffer) = (Vec::new(), &mut TextBuffer::default());
    for pair in section.iter_values(row) {
        let (index, value) = match pair? {
            (index, _) if index >= schema.properties.len() => continue,
            (index, StoredValue::Text(text)) => (index, GroupValue::Text(text.spell(text_buffer))),
            (index, StoredValue::Integer(integer))
                if schema.properties[index].property_type == PropertyType::Decimal =>
            {
                (index, GroupValue::Decimal(StoredDecimal::from_integer(integer).to_amount()))
            }
            (index, StoredValue::Integer(integer)) => (index, GroupValue::Number(integer)),
            (index, StoredValue::Decimal(decimal)) => (index, GroupValue::Decimal(decimal.to_amount())),
        };
        let mut encoded = Vec::new();
        encode_value(value, &mut encoded);
        values.push((index, encoded));
    }
    let id_buffer = &mut Default::default();
    let event_id = Some(section.read_event_id(row)?.spell(id_buffer)).filter(|id| !matches!(id, Id::Generated(_)));
    Ok(DecodedEvent {
        time: event.time,
        event_type: section.run().event_types()[section.type_code() as usize].clone(),
        event_id: event_id.map(|id| id.to_string()),
        values,
    })
}

fn build_result(timeline: &Timeline, schema: &Schema, page: Page) -> QueryResult {
    let Page { total_events, events } = page;
    let name_value = |(index, value): &(usize, Vec<u8>)| {
        let property = &schema.properties[*index];
        (schema.get_current_name(&property.name).to_owned(), decode_value(value, property.property_type))
    };
    let truncated = timeline.offset + (events.len() as u64) < total_events;
    let rows = events.into_iter().map(|event| TimelineRow {
        timestamp: format_timestamp(event.time),
        properties: event.values.iter().map(name_value).collect(),
        event_type: event.event_type,
        event_id: event.event_id,
    });
    QueryResult::Timeline { rows: rows.collect(), truncated, total_events }
}
