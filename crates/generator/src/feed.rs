//! The live feed and the nightly file. Each event is a function of the seed and its position in the feed.

use std::collections::BTreeMap;

use userseq_model::{EventBatch, MICROS_PER_DAY, MICROS_PER_SECOND, Timestamp};

use crate::batch::GeneratedEvent;
use crate::behavior::DEVICES;
use crate::population::User;
use crate::random::{Random, StreamKind};
use crate::{Generator, PART_EVENT_COUNT};

/// The most by which a live event is late.
pub const MAX_LATENESS: i64 = 2 * MICROS_PER_DAY;
/// A duplicate repeats one of this many preceding live events.
const MAX_DUPLICATE_DISTANCE: u64 = 100_000;
/// The share of nightly events that were not sent live.
const NIGHTLY_ONLY_SHARE: f64 = 0.02;
/// The share of the other nightly events whose properties differ from the live copy's.
const CORRECTION_SHARE: f64 = 0.01;

type UserFilter<'a> = &'a dyn Fn(User) -> bool;

/// Events beyond the history.
#[derive(Clone, Copy)]
pub enum FeedPart {
    /// See [`Generator::generate_live_batch`].
    LiveBatch {
        /// The index of the batch.
        index: u64,
    },
    /// See [`Generator::generate_nightly_part`].
    NightlyPart {
        /// The size of the whole file.
        event_count: u64,
        /// The index of the part.
        index: usize,
    },
}

impl Generator {
    /// Generates live batch `batch_index`. The feed never ends; its event time starts at the end of the history.
    /// A duplicate is an exact copy of an event of this batch or an earlier one.
    pub fn generate_live_batch(&self, batch_index: u64) -> EventBatch {
        self.build_batch(&Vec::from_iter(self.iter_live_events(batch_index, &|_| true)))
    }

    /// Returns the event time at which live batch `batch_index` begins.
    pub fn get_feed_time(&self, batch_index: u64) -> Timestamp {
        self.get_position_time(batch_index * self.config.live_batch_size as u64)
    }

    fn get_position_time(&self, position: u64) -> Timestamp {
        let elapsed = u128::from(position) * MICROS_PER_SECOND as u128 / u128::from(self.config.live_rate);
        self.config.get_end() + elapsed as i64
    }

    /// Returns the number of batches in the first day of the live feed.
    pub fn day_batch_count(&self) -> u64 {
        (self.config.live_rate * (MICROS_PER_DAY / MICROS_PER_SECOND) as u64)
            .div_ceil(self.config.live_batch_size as u64)
    }

    fn iter_live_events(&self, batch_index: u64, filter: UserFilter) -> impl Iterator<Item = GeneratedEvent> {
        let batch_size = self.config.live_batch_size as u64;
        (batch_index * batch_size..(batch_index + 1) * batch_size).filter_map(move |mut position| {
            while let Some(original_position) = self.find_original_position(position) {
                position = original_position;
            }
            self.generate_feed_event(position, StreamKind::Live, filter)
        })
    }

    /// Returns the number of parts of a nightly file of `event_count` events.
    pub fn nightly_part_count(&self, event_count: u64) -> usize {
        event_count.div_ceil(PART_EVENT_COUNT) as usize
    }

    /// Generates part `part_index` of the nightly file, which has `event_count` distinct events and covers as many
    /// positions at the start of the live feed. About 97.5% of them are also sent live, and 1% of those are corrected.
    pub fn generate_nightly_part(&self, event_count: u64, part_index: usize) -> EventBatch {
        self.build_batch(&Vec::from_iter(self.iter_nightly_events(event_count, part_index, &|_| true)))
    }

    fn iter_nightly_events(
        &self,
        event_count: u64,
        part_index: usize,
        filter: UserFilter,
    ) -> impl Iterator<Item = GeneratedEvent> {
        assert!(part_index < self.nightly_part_count(event_count), "nightly part {part_index} does not exist");
        let start = part_index as u64 * PART_EVENT_COUNT;
        (start..event_count.min(start + PART_EVENT_COUNT)).filter_map(move |position| {
            let random = &mut Random::new(self.config.seed, StreamKind::Nightly, position);
            if random.draw_boolean(NIGHTLY_ONLY_SHARE) || self.find_original_position(position).is_some() {
                return self.generate_feed_event(position, StreamKind::NightlyOnly, filter);
            }
            let mut event = self.generate_feed_event(position, StreamKind::Live, filter)?;
            if random.draw_boolean(CORRECTION_SHARE) {
                event.action = self.behavior.draw_correction(event.action, random);
                event.device = (event.device + 1) % DEVICES.len() as u32;
            }
            Some(event)
        })
    }

    /// Generates the events of `parts`, in order, for each of the sorted user `shards` that has any. The events of other
    /// users cost little.
    pub fn generate_shard_rows(
        &self,
        parts: impl Iterator<Item = FeedPart>,
        shards: &[usize],
    ) -> BTreeMap<usize, EventBatch> {
        let filter = |user| shards.binary_search(&self.get_shard(user)).is_ok();
        let mut events_by_shard: BTreeMap<usize, Vec<GeneratedEvent>> = BTreeMap::new();
        let mut add_event =
            |event: GeneratedEvent| events_by_shard.entry(self.get_shard(event.user)).or_default().push(event);
        for part in parts {
            match part {
                FeedPart::LiveBatch { index } => self.iter_live_events(index, &filter).for_each(&mut add_event),
                FeedPart::NightlyPart { event_count, index } => {
                    self.iter_nightly_events(event_count, index, &filter).for_each(&mut add_event);
                }
            }
        }
        events_by_shard.into_iter().map(|(shard, events)| (shard, self.build_batch(&events))).collect()
    }

    /// Returns the earlier position that `position` repeats, if it is a duplicate.
    fn find_original_position(&self, position: u64) -> Option<u64> {
        let mut random = Random::new(self.config.seed, StreamKind::Duplicate, position);
        let is_duplicate = position > 0 && random.draw_boolean(self.config.duplicate_share);
        is_duplicate.then(|| position - 1 - random.draw_below(position.min(MAX_DUPLICATE_DISTANCE)))
    }

    fn generate_feed_event(
        &self,
        position: u64,
        stream_kind: StreamKind,
        filter: UserFilter,
    ) -> Option<GeneratedEvent> {
        let random = &mut Random::new(self.config.seed, stream_kind, position);
        let user = Some(self.population.draw_user(random)).filter(|user| filter(*user))?;
        let profile = self.behavior.get_profile(user);
        let lateness =
            if random.draw_boolean(self.config.late_share) { random.draw_below(MAX_LATENESS as u64) } else { 0 };
        Some(GeneratedEvent {
            user,
            timestamp: self.get_position_time(position) - lateness as i64,
            event_number: self.ids.get_live_number(position, matches!(stream_kind, StreamKind::NightlyOnly)),
            action: self.behavior.draw_independent_action(&profile, random),
            device: self.behavior.draw_device(&profile, random),
        })
    }
}
