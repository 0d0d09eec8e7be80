//! Counts the transitions between groups along journeys, for the Markov model.
//!
//! Far from a conversion only the class with the longest lookback reaches it, and nearer to it more classes do. So a
//! journey is one range of each of the lists "first class", "first two classes" and so on. One pass over each list
//! counts the transitions inside ranges for all conversions at once, by how many ranges cover them.

use std::cmp::Ordering;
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

/// The transitions between groups with lower numbers are counted in a matrix.
const DENSE_GROUP_COUNT: u32 = 64;

#[derive(Clone, Default)]
pub(super) struct Journeys {
    counts: Counts,
    events: SortedRuns<ListedEvent>,
}

#[derive(Clone, Default)]
struct Counts {
    /// Per group.
    ends: Vec<JourneyEnds>,
    /// Indexed by two groups below [`DENSE_GROUP_COUNT`], or empty.
    dense_transitions: Vec<u64>,
    transitions: HashMap<(u32, u32), u64>,
    /// Per journey of the batch: its latest group, unless it is among [`Pass::open_journeys`].
    last_groups: Vec<Option<u32>>,
}

impl Counts {
    #[inline]
    fn add_transitions(&mut self, from: u32, to: u32, count: u64) {
        if from.max(to) < DENSE_GROUP_COUNT {
            grow_to(&mut self.dense_transitions, DENSE_GROUP_COUNT.pow(2) as usize)
                [(from * DENSE_GROUP_COUNT + to) as usize] += count;
        } else {
            *self.transitions.entry((from, to)).or_default() += count;
        }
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
    /// Adds the journey of each conversion of `batch`.
    pub fn add_conversions(&mut self, batch: Batch, grouper: &mut Grouper) {
        let Batch { conversions, tier, .. } = batch;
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
    pub fn add_lost_journey(&mut self, batch: Batch, times: Range<Timestamp>, grouper: &mut Grouper) {
        self.counts.last_groups.push(None);
        self.extend_journeys(batch, batch.tier.lookbacks.len(), grouper, |_| times.clone());
        self.end_journeys(LOST);
    }

    /// Appends to each journey the touches of the first `class_count` classes in its times. Neither the starts nor the
    /// ends of those decrease from one journey to the next.
    fn extend_journeys(
        &mut self,
        batch: Batch,
        class_count: usize,
        grouper: &mut Grouper,
        get_times: impl Fn(usize) -> Range<Timestamp>,
    ) {
        let (series, journey_count) = (batch.get_touches(0..class_count), self.counts.last_groups.len());
        let (mut pass, mut next_conversion) = (Pass::default(), 0);
        // Until this time, no journey starts or ends and no conversion happens.
        let mut next_change_time = Timestamp::MIN;
        self.events.for_each_event(series, &(get_times(0).start..get_times(journey_count - 1).end), |event| {
            if event.time < next_change_time {
                if !pass.open_journeys.is_empty() {
                    let group = grouper.get_group(&event.resolve(series)) as u32;
                    self.counts.add_transitions(
                        std::mem::replace(&mut pass.group, group),
                        group,
                        pass.open_journeys.len() as u64,
                    );
                }
                return;
            }
            let (event, Range { mut start, mut end }) = (event.resolve(series), pass.open_journeys.clone());
            start += (start..journey_count).take_while(|journey| get_times(*journey).end <= event.time).count();
            end = end.max(start);
            end += (end..journey_count).take_while(|journey| get_times(*journey).start <= event.time).count();
            let mut own_journey = None;
            for conversion in batch.conversions[next_conversion..].iter().take_while(|next| next.time() <= event.time) {
                match batch.get_event(conversion).compare(&event) {
                    Ordering::Less => {}
                    Ordering::Equal => own_journey = Some(next_conversion),
                    Ordering::Greater => break,
                }
                next_conversion += 1;
            }
            let group = if start < end { grouper.get_group(&event) as u32 } else { 0 };
            pass.advance(Pass { group, open_journeys: start..end, own_journey }, &mut self.counts);
            let change_times = [
                own_journey.map(|_| event.time),
                (start < journey_count).then(|| get_times(start).end),
                (end < journey_count).then(|| get_times(end).start),
                batch.conversions.get(next_conversion).map(|conversion| conversion.time()),
            ];
            next_change_time = change_times.into_iter().flatten().min().unwrap_or(Timestamp::MAX);
        });
        pass.advance(Pass { open_journeys: journey_count..journey_count, ..Pass::default() }, &mut self.counts);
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
            .zip(&self.counts.dense_transitions);
        let transitions = self.counts.transitions.iter().map(|(groups, count)| (*groups, count));
        for ((from, to), count) in dense_transitions.chain(transitions).filter(|(_, count)| **count > 0) {
            grouper.add_pair_to_sums([from as usize, to as usize], *count, sums);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.events.memory_bytes()
            + get_heap_bytes(&self.counts.last_groups)
            + get_heap_bytes(&self.counts.ends)
            + get_heap_bytes(&self.counts.dense_transitions)
            + self.counts.transitions.capacity() * size_of::<((u32, u32), u64)>()
    }
}
