//! The live feed and the nightly file. Each event is a function of the seed and its position in the feed.

use std::ops::Range;

use userseq_model::{EventBatch, MICROS_PER_DAY, MICROS_PER_SECOND, Timestamp};

use crate::batch::GeneratedEvent;
use crate::behavior::DEVICES;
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

/// A sequence of events beyond the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedKind {
    /// See [`Generator::generate_live_batch`].
    Live,
    /// See [`Generator::generate_nightly_part`].
    Nightly,
}

/// The event of which a row is a copy. The first draws of its random sequence select the user.
pub(crate) struct Origin {
    pub position: u64,
    pub stream_kind: StreamKind,
    /// The random sequence of the new values, if the row corrects the event.
    correction_random: Option<Random>,
}

impl Generator {
    /// Generates live batch `batch_index`. The feed never ends; its event time starts at the end of the history.
    /// A duplicate is an exact copy of an event of this batch or an earlier one.
    pub fn generate_live_batch(&self, batch_index: u64) -> EventBatch {
        self.generate_feed_rows(FeedKind::Live, self.get_batch_positions(batch_index))
    }

    /// Returns the positions in the live feed of the rows of batch `batch_index`.
    pub fn get_batch_positions(&self, batch_index: u64) -> Range<u64> {
        let batch_size = self.config.live_batch_size as u64;
        batch_index * batch_size..(batch_index + 1) * batch_size
    }

    /// Returns the event time at which live batch `batch_index` begins.
    pub fn get_feed_time(&self, batch_index: u64) -> Timestamp {
        self.get_position_time(self.get_batch_positions(batch_index).start)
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

    /// Returns the number of parts of a nightly file of `event_count` events.
    pub fn nightly_part_count(&self, event_count: u64) -> usize {
        event_count.div_ceil(PART_EVENT_COUNT) as usize
    }

    /// Generates part `part_index` of the nightly file, which has `event_count` distinct events and covers as many
    /// positions at the start of the live feed. About 97.5% of them are also sent live, and 1% of those are corrected.
    pub fn generate_nightly_part(&self, event_count: u64, part_index: usize) -> EventBatch {
        assert!(part_index < self.nightly_part_count(event_count), "nightly part {part_index} does not exist");
        let start = part_index as u64 * PART_EVENT_COUNT;
        self.generate_feed_rows(FeedKind::Nightly, start..event_count.min(start + PART_EVENT_COUNT))
    }

    /// Generates the rows at `positions` of the live feed or the nightly file.
    pub fn generate_feed_rows(&self, kind: FeedKind, positions: impl Iterator<Item = u64>) -> EventBatch {
        self.build_batch(&Vec::from_iter(positions.map(|position| self.generate_feed_row(kind, position))))
    }

    pub(crate) fn generate_feed_row(&self, kind: FeedKind, position: u64) -> GeneratedEvent {
        let origin = self.find_origin(kind, position);
        let mut event = self.generate_feed_event(origin.position, origin.stream_kind);
        if let Some(mut random) = origin.correction_random {
            event.action = self.behavior.draw_correction(event.action, &mut random);
            event.device = (event.device + 1) % DEVICES.len() as u32;
        }
        event
    }

    pub(crate) fn find_origin(&self, kind: FeedKind, mut position: u64) -> Origin {
        if kind == FeedKind::Live {
            while let Some(original_position) = self.find_original_position(position) {
                position = original_position;
            }
            return Origin { position, stream_kind: StreamKind::Live, correction_random: None };
        }
        let mut random = Random::new(self.config.seed, StreamKind::Nightly, position);
        if random.draw_boolean(NIGHTLY_ONLY_SHARE) || self.find_original_position(position).is_some() {
            return Origin { position, stream_kind: StreamKind::NightlyOnly, correction_random: None };
        }
        let is_corrected = random.draw_boolean(CORRECTION_SHARE);
        Origin { position, stream_kind: StreamKind::Live, correction_random: is_corrected.then_some(random) }
    }

    /// Returns the earlier position that `position` repeats, if it is a duplicate.
    fn find_original_position(&self, position: u64) -> Option<u64> {
        let mut random = Random::new(self.config.seed, StreamKind::Duplicate, position);
        let is_duplicate = position > 0 && self.draw_duplication(&mut random);
        is_duplicate.then(|| position - 1 - random.draw_below(position.min(MAX_DUPLICATE_DISTANCE)))
    }

    /// The first draw of a [`StreamKind::Duplicate`] sequence.
    #[inline]
    pub(crate) fn draw_duplication(&self, random: &mut Random) -> bool {
        random.draw_boolean(self.config.duplicate_share)
    }

    fn generate_feed_event(&self, position: u64, stream_kind: StreamKind) -> GeneratedEvent {
        let random = &mut Random::new(self.config.seed, stream_kind, position);
        let user = self.population.draw_user(random);
        let profile = self.behavior.get_profile(user);
        let lateness =
            if random.draw_boolean(self.config.late_share) { random.draw_below(MAX_LATENESS as u64) } else { 0 };
        GeneratedEvent {
            user,
            timestamp: self.get_position_time(position) - lateness as i64,
            event_number: self.ids.get_live_number(position, matches!(stream_kind, StreamKind::NightlyOnly)),
            action: self.behavior.draw_independent_action(&profile, random),
            device: self.behavior.draw_device(&profile, random),
        }
    }
}
