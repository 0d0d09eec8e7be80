//! Counts the transitions between groups along journeys, for the Markov model.
//!
//! Far from a conversion only the class with the longest lookback reaches it, and nearer to it more classes do. So a
//! journey is one range of each of the lists "first class", "first two classes" and so on. One pass over each list
//! counts the transitions inside ranges for all conversions at once, by how many ranges cover them.

use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use fearless_simd::{Level, Simd, dispatch};
use foldhash::HashMap;
use userseq_model::Timestamp;

use super::super::grow_to;
use super::super::lists::{Columns, EventList, ListReader};
use super::own_touches::OwnTouches;
use super::tier::ConversionBatch;
use crate::control::get_heap_bytes;
use crate::memory::get_or_insert_charged;
use crate::scan::{EventRef, GroupSums, Grouper, NEVER, Plan};

/// The journeys that start in a group, that convert after it, and that end after it without converting.
pub(super) type JourneyEnds = [u64; 3];
pub(super) const STARTED: usize = 0;
pub(super) const CONVERTED: usize = 1;
pub(super) const LOST: usize = 2;

/// The transitions between groups with lower numbers are counted in a matrix.
const DENSE_GROUP_COUNT: u32 = 64;
/// Consecutive transitions are often equal, so they take turns among this many counters instead of waiting for one.
const COUNTERS_PER_CELL: usize = 4;
const CELL_COUNT: usize = DENSE_GROUP_COUNT.pow(2) as usize;

#[derive(Clone)]
pub(super) struct Journeys {
    counts: Counts,
    reader: ListReader,
    touches: EventList,
}

#[derive(Clone, Default)]
struct Counts {
    /// Per group.
    ends: Vec<JourneyEnds>,
    /// Indexed by two groups below [`DENSE_GROUP_COUNT`], or empty.
    dense_transitions: Vec<[u64; COUNTERS_PER_CELL]>,
    transitions: HashMap<(u32, u32), u64>,
    /// Per journey of the batch: its latest group, unless it is among [`Pass::open_journeys`].
    last_groups: Vec<Option<u32>>,
}

impl Counts {
    #[inline]
    fn add_transitions(&mut self, from: u32, to: u32, count: u64) {
        if from.max(to) < DENSE_GROUP_COUNT {
            grow_to(&mut self.dense_transitions, CELL_COUNT)[(from * DENSE_GROUP_COUNT + to) as usize][0] += count;
        } else {
            *get_or_insert_charged(&mut self.transitions, (from, to)) += count;
        }
    }

    /// Adds `count` to the transition between each two consecutive `groups`, which are below `group_count`.
    #[inline(always)]
    fn add_sequence(&mut self, mut groups: &[u32], group_count: usize, count: u64) {
        if group_count <= DENSE_GROUP_COUNT as usize {
            let cells = &mut grow_to(&mut self.dense_transitions, CELL_COUNT)[..CELL_COUNT];
            while let Some(block) = groups.first_chunk::<{ COUNTERS_PER_CELL + 1 }>() {
                for (index, [from, to]) in block.array_windows().enumerate() {
                    cells[(from * DENSE_GROUP_COUNT + to) as usize % CELL_COUNT][index] += count;
                }
                groups = &groups[COUNTERS_PER_CELL..];
            }
        }
        groups.array_windows().for_each(|[from, to]| self.add_transitions(*from, *to, count));
    }

    fn add_end(&mut self, group: u32, kind: usize) {
        grow_to(&mut self.ends, group as usize + 1)[group as usize][kind] += 1;
    }

    fn resume_journey(&mut self, journey: usize, group: u32) {
        match self.last_groups[journey] {
            Some(last_group) => self.add_transitions(last_group, group, 1),
            None => self.add_end(group, STARTED),
        }
    }
}

/// The state of a pass after an event.
#[derive(Default)]
struct Pass {
    group: u32,
    /// The journeys whose range holds the event.
    open_journeys: Range<usize>,
    /// The one of them whose conversion the event is. A conversion does not serve itself.
    own_journey: Option<usize>,
}

impl Pass {
    /// Moves on to the `next` event.
    #[inline]
    fn advance(&mut self, next: Self, counts: &mut Counts) {
        let Self { group, open_journeys, own_journey } = std::mem::replace(self, next);
        let ended_journeys = open_journeys.start..open_journeys.end.min(self.open_journeys.start);
        for journey in ended_journeys.filter(|journey| Some(*journey) != own_journey) {
            counts.last_groups[journey] = Some(group);
        }
        let continued_journeys = self.open_journeys.start..open_journeys.end;
        let mut transition_count = continued_journeys.len() as u64;
        if let Some(journey) = self.own_journey.filter(|journey| continued_journeys.contains(journey)) {
            counts.last_groups[journey] = Some(group);
            transition_count -= 1;
        }
        if let Some(journey) = own_journey.filter(|journey| continued_journeys.contains(journey)) {
            counts.resume_journey(journey, self.group);
            transition_count -= 1;
        }
        if transition_count > 0 {
            counts.add_transitions(group, self.group, transition_count);
        }
        let new_journeys = open_journeys.end.max(self.open_journeys.start)..self.open_journeys.end;
        for journey in new_journeys.filter(|journey| Some(*journey) != self.own_journey) {
            counts.resume_journey(journey, self.group);
        }
    }
}

impl Journeys {
    pub fn new(plan: &Arc<Plan>) -> Self {
        Self { counts: Counts::default(), reader: ListReader::new(plan), touches: EventList::default() }
    }

    /// Adds the journey of each conversion of `batch`.
    pub fn add_conversions(&mut self, batch: ConversionBatch, grouper: &mut Grouper) {
        let ConversionBatch { conversions, tier, .. } = batch;
        grow_to(&mut self.counts.last_groups, conversions.len());
        for (class, lookback) in tier.lookbacks.iter().enumerate() {
            let end_offset = tier.lookbacks.get(class + 1).map_or(1, |next_lookback| -next_lookback);
            self.extend_journeys(batch, class + 1, grouper, |journey| {
                conversions[journey].get_window(*lookback).start..conversions[journey].time() + end_offset
            });
        }
        self.end_journeys(CONVERTED);
    }

    /// Adds the touches in `times` as a journey that does not convert. `batch` has no conversions.
    pub fn add_lost_journey(&mut self, batch: ConversionBatch, times: Range<Timestamp>, grouper: &mut Grouper) {
        self.counts.last_groups.push(None);
        self.extend_journeys(batch, batch.tier.lookbacks.len(), grouper, |_| times.clone());
        self.end_journeys(LOST);
    }

    /// Appends to each journey the touches of the first `class_count` classes in its times. Neither the starts nor the
    /// ends of those decrease from one journey to the next.
    fn extend_journeys(
        &mut self,
        batch: ConversionBatch,
        class_count: usize,
        grouper: &mut Grouper,
        get_times: impl Fn(usize) -> Range<Timestamp>,
    ) {
        let (series, journey_count) = (batch.get_touches(0..class_count), self.counts.last_groups.len());
        let own_touches = OwnTouches::new(batch, 0..class_count);
        let own_conversions =
            batch.conversions.iter().enumerate().filter(|(_, conversion)| own_touches.contains(conversion));
        let own_events =
            &mut own_conversions.map(|(journey, conversion)| (journey, batch.get_event(conversion))).peekable();
        let (mut pass, mut times) = (Pass::default(), get_times(0).start..get_times(journey_count - 1).end);
        while !times.is_empty() && pass.open_journeys.start < journey_count {
            let [listed_times, tie_times] = series.split_off_part(&mut times);
            let may_convert = own_events.peek().is_some_and(|(_, event)| event.time < tie_times.end);
            self.reader.read_ordered_list(series, &mut self.touches, |reader, piece, has_ids| {
                let columns = Columns { has_ids: has_ids || may_convert, grouper: Some(grouper), ..Columns::default() };
                reader.add_rows(piece, piece.find_rows(&listed_times), &mut { columns });
            });
            let mut add_touches = |journeys: &mut Self, group_count| {
                dispatch!(Level::new(), simd => journeys.add_touches(simd, &mut pass, own_events, group_count, &get_times));
            };
            add_touches(self, grouper.group_count());
            series.visit_tie(&tie_times, |index, rows| {
                let columns = Columns { has_ids: may_convert, grouper: Some(grouper), ..Columns::default() };
                self.reader.add_rows(&series.pieces[index], rows, &mut { columns });
                self.reader.finish_list(&mut self.touches);
                add_touches(self, grouper.group_count());
            });
        }
        pass.advance(Pass { open_journeys: journey_count..journey_count, ..Pass::default() }, &mut self.counts);
    }

    /// Advances `pass` over `touches`. `own_events` has the journeys whose conversions match the touches, in event order.
    #[inline(always)]
    fn add_touches<'a, S: Simd>(
        &mut self,
        simd: S,
        pass: &mut Pass,
        own_events: &mut Peekable<impl Iterator<Item = (usize, EventRef<'a>)>>,
        group_count: usize,
        get_times: impl Fn(usize) -> Range<Timestamp>,
    ) {
        let (Self { counts, touches, .. }, mut index) = (self, 0);
        let journey_count = counts.last_groups.len();
        while let Some(&time) = touches.times.get(index) {
            let Range { mut start, mut end } = pass.open_journeys.clone();
            start += (start..journey_count).take_while(|journey| get_times(*journey).end <= time).count();
            end = end.max(start);
            end += (end..journey_count).take_while(|journey| get_times(*journey).start <= time).count();
            while own_events.next_if(|(_, event)| event.time < time).is_some() {}
            let own_journey = own_events
                .next_if(|(_, event)| event.time == time && event.id() as i64 == touches.ids[index])
                .map(|own| own.0);
            pass.advance(Pass { group: touches.groups[index], open_journeys: start..end, own_journey }, counts);
            // Until then, no journey starts or ends.
            let change_time = (if start < journey_count { get_times(start).end } else { NEVER })
                .min(if end < journey_count { get_times(end).start } else { NEVER });
            let next_index = match own_events.peek() {
                _ if own_journey.is_some() => index + 1,
                Some((_, event)) if event.time < change_time => {
                    let start = touches.seek(simd, index + 1, event.time);
                    start
                        + touches
                            .ids
                            .get(start..)
                            .unwrap_or_default()
                            .iter()
                            .take_while(|id| **id != event.id() as i64)
                            .count()
                }
                _ => touches.seek(simd, index + 1, change_time),
            };
            if start < end && next_index > index + 1 {
                counts.add_sequence(&touches.groups[index..next_index], group_count, (end - start) as u64);
            }
            (pass.group, index) = (touches.groups[next_index - 1], next_index);
        }
    }

    fn end_journeys(&mut self, kind: usize) {
        while let Some(last_group) = self.counts.last_groups.pop() {
            last_group.inspect(|group| self.counts.add_end(*group, kind));
        }
    }

    pub fn get_ends(&self, group: usize) -> JourneyEnds {
        self.counts.ends.get(group).copied().unwrap_or_default()
    }

    pub fn add_transitions_to_sums(&self, grouper: &Grouper, sums: &mut GroupSums) {
        let dense_transitions = (0..)
            .map(|index| (index / DENSE_GROUP_COUNT, index % DENSE_GROUP_COUNT))
            .zip(self.counts.dense_transitions.iter().map(|counters| counters.iter().sum()));
        let transitions = self.counts.transitions.iter().map(|(groups, count)| (*groups, *count));
        for ((from, to), count) in dense_transitions.chain(transitions).filter(|(_, count)| *count > 0) {
            grouper.add_pair_to_sums([from as usize, to as usize], count, sums);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.reader.memory_bytes()
            + self.touches.memory_bytes()
            + get_heap_bytes(&self.counts.last_groups)
            + get_heap_bytes(&self.counts.ends)
            + get_heap_bytes(&self.counts.dense_transitions)
            + self.counts.transitions.capacity() * size_of::<((u32, u32), u64)>()
    }
}
