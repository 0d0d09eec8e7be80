//! Random events, duplicates and corrections.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedMutRandom;
use userseq_model::query::UNBOUNDED_RANGE;
use userseq_model::{
    DeletionFilter, Event, EventSelection, GeneratedId, MICROS_PER_SECOND, OwnedId, SourceId, Timestamp, Value,
};

use super::{Domain, EDGE_CASE_IDS, Random, pick, pick_skewed};

/// Few enough for some events to get the same id by chance.
const EVENT_ID_COUNT: u32 = 1_000;
const SOURCE_COUNT: u64 = 5;

impl Domain {
    /// Draws the erasure of one or two users, or an expiry at an early timestamp that events have.
    pub fn generate_deletion(&self, random: &mut Random) -> DeletionFilter {
        let events = [self.generate_event(random), self.generate_event(random)];
        match random.random_range(0..3) {
            0 => DeletionFilter::Users(events.iter().map(|event| event.user_id.as_id().to_string()).collect()),
            1 => DeletionFilter::Before(events[0].timestamp.min(events[1].timestamp)),
            _ => {
                let matcher = random.random_bool(0.8).then(|| self.generate_matcher(random).to_string());
                let is_unbounded = matcher.is_some() && random.random_bool(0.2);
                let range = if is_unbounded { UNBOUNDED_RANGE } else { self.generate_time_range(random) };
                let selection = EventSelection::new(range, matcher.as_deref(), &self.schema);
                DeletionFilter::Events(selection.expect("the matcher is valid"))
            }
        }
    }

    /// Draws a range that is not empty, and whose bounds are likely to be the timestamps of events.
    pub fn generate_time_range(&self, random: &mut Random) -> Range<Timestamp> {
        let (first, second) = (self.generate_timestamp(random), self.generate_timestamp(random));
        first.min(second)..first.max(second) + i64::from(first == second)
    }

    /// Draws the rows of one commit. Some repeat or correct one of `earlier_events` or an earlier row.
    pub fn generate_rows(&self, random: &mut Random, row_count: usize, earlier_events: &[Event]) -> Vec<Event> {
        let repeat_share = pick(random, &[0.0, 0.15, 0.15, 0.6]);
        let mut rows: Vec<Event> = Vec::with_capacity(row_count);
        for _ in 0..row_count {
            let sources = if random.random_bool(0.7) { earlier_events } else { &rows };
            let row = if !sources.is_empty() && random.random_bool(repeat_share) {
                let source = pick(random, sources);
                self.generate_variant(random, source)
            } else {
                self.generate_event(random)
            };
            rows.push(row);
        }
        rows
    }

    /// Returns other events than `rows`, which must not be empty: one row is added, or one differs in one part.
    pub fn generate_conflicting_rows(&self, random: &mut Random, rows: &[Event]) -> Vec<Event> {
        let (mut rows, index) = (rows.to_vec(), random.random_range(0..rows.len()));
        match random.random_range(0..5) {
            0 => rows.push(self.generate_event(random)),
            1 => rows[index].timestamp += 1,
            2 => rows[index].user_id = OwnedId::parse("conflict"),
            3 => rows[index].event_id = OwnedId::parse("conflict"),
            _ => drop(rows[index].properties.insert("campaign".to_owned(), "conflict".into())),
        }
        rows
    }

    /// Draws one event.
    pub fn generate_event(&self, random: &mut Random) -> Event {
        // The first user is a bot.
        let user_id =
            if random.random_bool(0.1) { self.user_ids[0].clone() } else { pick_skewed(random, &self.user_ids) };
        let type_count = if self.has_dominant_type && random.random_bool(0.97) { 1 } else { self.event_types.len() };
        Event {
            user_id,
            timestamp: self.generate_timestamp(random),
            event_type: pick_skewed(random, &self.event_types[..type_count]),
            event_id: self.generate_event_id(random, EVENT_ID_COUNT),
            properties: self.generate_property_values(random),
        }
    }

    /// Returns `event` itself, or with one part changed.
    fn generate_variant(&self, random: &mut Random, event: Event) -> Event {
        match random.random_range(0..8) {
            0..3 => event,
            3..6 => Event { properties: self.generate_property_values(random), ..event },
            6 => Event { event_type: pick(random, &self.event_types), ..event },
            _ => Event { event_id: self.generate_event_id(random, EVENT_ID_COUNT), ..event },
        }
    }

    pub(super) fn generate_event_id(&self, random: &mut Random, id_count: u32) -> OwnedId {
        if random.random_bool(self.generated_id_share) {
            let index = random.random_range(0..u64::from(id_count));
            let source = SourceId::from_parts(&[b"test", &(index % SOURCE_COUNT).to_le_bytes()]);
            OwnedId::Generated(GeneratedId { source, number: index / SOURCE_COUNT })
        } else if !random.random_bool(self.text_id_share) {
            OwnedId::Integer(random.random_range(0..u64::from(id_count)))
        } else if random.random_bool(0.5) {
            OwnedId::parse(pick(random, &EDGE_CASE_IDS))
        } else {
            OwnedId::parse(&format!("e{:x}", random.random_range(0..id_count)))
        }
    }

    fn generate_property_values(&self, random: &mut Random) -> BTreeMap<String, Value> {
        let properties = self.schema.properties.iter().zip(&self.property_values);
        let pairs = properties.map(|(property, values)| (property.name.clone(), pick(random, values)));
        pairs.filter(|(_, value)| *value != Value::Null).collect()
    }
}

/// Moves one of `rows` to within two seconds of `now`, so that it decides `complete_until` unless it is in the future.
pub fn move_row_to_present(random: &mut Random, rows: &mut [Event], now: Timestamp) {
    if let Some(row) = rows.choose_mut(random) {
        row.timestamp = now + random.random_range(-2 * MICROS_PER_SECOND..2 * MICROS_PER_SECOND);
    }
}
