//! Counts the transitions between groups along journeys, for the Markov model.
//!
//! Far from a conversion only the class with the longest lookback reaches it, and nearer to it more classes do. So a
//! journey is one range of each of the lists "first class", "first two classes" and so on. Transitions inside ranges
//! are counted for all conversions at once, by how many ranges cover them.

use std::ops::Range;

use foldhash::HashMap;
use userseq_model::Timestamp;

use super::super::grow_to;
use super::tier::Batch;
use crate::control::get_heap_bytes;
use crate::scan::{GroupSums, Grouper, ListedEvent, SortedRuns};

/// The journeys that start in a group, that convert after it, and that end after it without converting.
pub(super) type JourneyEnds = [u64; 3];
pub(super) const STARTED: usize = 0;
pub(super) const CONVERTED: usize = 1;
pub(super) const LOST: usize = 2;

#[derive(Clone, Default)]
pub(super) struct Journeys {
    counts: Counts,
    events: SortedRuns<ListedEvent>,
    groups: Vec<usize>,
    /// Per event of the list: the change in the number of journeys that go on from it to the next event.
    coverage_changes: Vec<i64>,
    /// Per conversion, and for the journey that does not convert: its latest group so far.
    last_groups: Vec<Option<usize>>,
}

#[derive(Clone, Default)]
struct Counts {
    /// Per group.
    ends: Vec<JourneyEnds>,
    transitions: HashMap<[usize; 2], u64>,
}

impl Counts {
    fn add_end(&mut self, group: usize, kind: usize) {
        grow_to(&mut self.ends, group + 1)[group][kind] += 1;
    }
}

impl Journeys {
    /// Adds the journeys of all of a user's conversions in `range`, and the one that follows them.
    pub fn add_user(&mut self, batch: Batch, range: &Range<Timestamp>, grouper: &mut Grouper) {
        let Batch { conversions, tier, .. } = batch;
        let lost_times = conversions.last().map_or(range.start, |last| last.time() + 1)..range.end;
        self.last_groups.splice(.., std::iter::repeat_n(None, conversions.len() + 1));
        for (class, lookback) in tier.lookbacks.iter().enumerate() {
            let (series, next_lookback) = (batch.get_touches(0..class + 1), tier.lookbacks.get(class + 1));
            let start = conversions.first().map_or(range.start, |first| first.get_window(*lookback).start);
            let end = if next_lookback.is_some() { lost_times.start } else { lost_times.end };
            let events = self.events.list_events(series, &(start..end));
            self.groups.splice(.., events.iter().map(|event| grouper.get_group(&event.resolve(series))));
            self.coverage_changes.splice(.., events.iter().map(|_| 0));
            let mut extend_journey = |journey: usize, indexes: Range<usize>| {
                if indexes.is_empty() {
                    return;
                }
                match self.last_groups[journey].replace(self.groups[indexes.end - 1]) {
                    Some(last_group) => {
                        *self.counts.transitions.entry([last_group, self.groups[indexes.start]]).or_default() += 1
                    }
                    None => self.counts.add_end(self.groups[indexes.start], STARTED),
                }
                self.coverage_changes[indexes.start] += 1;
                self.coverage_changes[indexes.end - 1] -= 1;
            };
            let find_index = |time: Timestamp| events.partition_point(|event| event.time < time);
            for (journey, conversion) in conversions.iter().enumerate() {
                let end = next_lookback.map_or(conversion.time() + 1, |next| conversion.time() - next);
                let (start, end) = (find_index(conversion.get_window(*lookback).start), find_index(end));
                // A conversion does not serve itself.
                let own_event = batch.get_event(conversion);
                match events[start.min(end)..end].binary_search_by(|event| event.resolve(series).compare(&own_event)) {
                    Ok(offset) => [start..start + offset, start + offset + 1..end]
                        .into_iter()
                        .for_each(|part| extend_journey(journey, part)),
                    Err(_) => extend_journey(journey, start..end),
                }
            }
            if next_lookback.is_none() {
                extend_journey(conversions.len(), find_index(lost_times.start)..events.len());
            }
            self.count_covered_transitions();
        }
        for (journey, last_group) in self.last_groups.iter().enumerate() {
            last_group.inspect(|group| {
                self.counts.add_end(*group, if journey < conversions.len() { CONVERTED } else { LOST })
            });
        }
    }

    fn count_covered_transitions(&mut self) {
        let mut coverage = 0;
        for (pair, change) in self.groups.windows(2).zip(&self.coverage_changes) {
            coverage += change;
            if coverage > 0 {
                *self.counts.transitions.entry([pair[0], pair[1]]).or_default() += coverage as u64;
            }
        }
    }

    pub fn get_ends(&self, group: usize) -> JourneyEnds {
        self.counts.ends.get(group).copied().unwrap_or_default()
    }

    pub fn add_transitions_to_sums(&self, grouper: &Grouper, sums: &mut GroupSums) {
        self.counts.transitions.iter().for_each(|(groups, count)| grouper.add_pair_to_sums(*groups, *count, sums));
    }

    pub fn memory_bytes(&self) -> usize {
        self.events.memory_bytes()
            + get_heap_bytes(&self.groups)
            + get_heap_bytes(&self.coverage_changes)
            + get_heap_bytes(&self.last_groups)
            + get_heap_bytes(&self.counts.ends)
            + self.counts.transitions.capacity() * size_of::<([usize; 2], u64)>()
    }
}
