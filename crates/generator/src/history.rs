//! The history: people in sessions, and bots around the clock.

use std::ops::Range;

use userseq_model::{EventBatch, MICROS_PER_DAY, MICROS_PER_SECOND, Timestamp};

use crate::batch::GeneratedEvent;
use crate::population::User;
use crate::random::{Random, StreamKind};
use crate::{Generator, PART_EVENT_COUNT};

/// The chance that a session ends after each event.
const SESSION_END_RATE: f64 = 1.0 / 12.0;
/// Gaps within a session are mostly far shorter: their mean is a quarter of this.
const MAX_GAP: f64 = 120.0 * MICROS_PER_SECOND as f64;
/// The share of people who are active throughout; the others arrive late and leave early.
const REGULAR_USER_SHARE: f64 = 0.4;
/// The events of bot 1 that share each timestamp, if it has ten times as many.
const BOT_TIE_EVENT_COUNT: u64 = 4_000;
const MAX_BATCH_EVENT_COUNT: usize = PART_EVENT_COUNT as usize * 5 / 4;

impl Generator {
    /// Returns the number of parts of the history. Each has about a million events.
    pub fn history_part_count(&self) -> usize {
        (self.count_person_parts() + self.population.bot_count * self.count_bot_slices()) as usize
    }

    /// Generates part `part_index` of the history: whole people, or a time slice of one bot.
    pub fn generate_history_part(&self, part_index: usize) -> EventBatch {
        self.build_batch(&self.list_history_events(part_index))
    }

    /// Like [`Self::generate_history_part`], in batches of at most 1.25 million events. A part with a very active person
    /// has more than that.
    pub fn generate_history_batches(&self, part_index: usize) -> Vec<EventBatch> {
        let events = self.list_history_events(part_index);
        events.chunks(MAX_BATCH_EVENT_COUNT).map(|events| self.build_batch(events)).collect()
    }

    fn list_history_events(&self, part_index: usize) -> Vec<GeneratedEvent> {
        assert!(part_index < self.history_part_count(), "history part {part_index} does not exist");
        match (part_index as u64).checked_sub(self.count_person_parts()) {
            // People are ranked by activity, so taking every n-th one balances the parts.
            None => self.generate_people(
                (part_index as u64..self.population.person_count).step_by(self.count_person_parts() as usize),
            ),
            Some(index) => self.generate_bot_slice(index / self.count_bot_slices(), index % self.count_bot_slices()),
        }
    }

    pub(crate) fn count_person_parts(&self) -> u64 {
        self.population.person_event_count.div_ceil(PART_EVENT_COUNT).min(self.population.person_count)
    }

    pub(crate) fn count_bot_slices(&self) -> u64 {
        self.population.bot_event_count.div_ceil(PART_EVENT_COUNT)
    }

    pub(crate) fn generate_people(&self, person_indexes: impl Iterator<Item = u64>) -> Vec<GeneratedEvent> {
        let mut events = Vec::with_capacity(PART_EVENT_COUNT.min(self.config.event_count) as usize);
        person_indexes.for_each(|index| self.generate_person(User(index), &mut events));
        events
    }

    fn generate_person(&self, user: User, events: &mut Vec<GeneratedEvent>) {
        let mut event_indexes = self.population.get_event_indexes(user);
        let random = &mut Random::new(self.config.seed, StreamKind::History, event_indexes.start);
        let (profile, active_days, end) =
            (self.behavior.get_profile(user), self.draw_active_days(random), self.config.get_end());
        while !event_indexes.is_empty() {
            let mut timestamp = self.draw_session_start(&active_days, random);
            let device = self.behavior.draw_device(&profile, random);
            let mut action = self.behavior.draw_independent_action(&profile, random);
            for event_index in &mut event_indexes {
                let event_number = self.ids.get_history_number(event_index);
                events.push(GeneratedEvent { user, timestamp, event_number, action, device });
                let fraction = random.draw_fraction();
                timestamp += (MAX_GAP * fraction * fraction * fraction) as i64 + MICROS_PER_SECOND / 20;
                if timestamp >= end || random.draw_boolean(SESSION_END_RATE) {
                    break;
                }
                action = self.behavior.draw_next_action(&profile, action, random);
            }
        }
    }

    fn draw_active_days(&self, random: &mut Random) -> Range<u64> {
        let day_count = u64::from(self.config.day_count);
        if random.draw_boolean(REGULAR_USER_SHARE) {
            return 0..day_count;
        }
        // The interval may start before the history and end after it, so that every day is about equally busy.
        let length = 1 + random.draw_below(day_count);
        let end = 1 + random.draw_below(day_count + length - 1);
        end.saturating_sub(length)..end.min(day_count)
    }

    /// Sessions are rarest at midnight and most frequent at noon.
    fn draw_session_start(&self, active_days: &Range<u64>, random: &mut Random) -> Timestamp {
        let day = active_days.start + random.draw_below(active_days.end - active_days.start);
        let fraction = match random.draw_boolean(0.3) {
            true => random.draw_fraction(),
            false => (random.draw_fraction() + random.draw_fraction()) / 2.0,
        };
        self.config.start
            + day as i64 * MICROS_PER_DAY
            + ((fraction * MICROS_PER_DAY as f64) as i64).min(MICROS_PER_DAY - 1)
    }

    pub(crate) fn generate_bot_slice(&self, bot_number: u64, slice_index: u64) -> Vec<GeneratedEvent> {
        let (user, event_count) = (User::from_bot_number(bot_number), self.population.bot_event_count);
        let first_index = self.population.get_event_indexes(user).start;
        let positions = slice_index * PART_EVENT_COUNT..event_count.min((slice_index + 1) * PART_EVENT_COUNT);
        let random = &mut Random::new(self.config.seed, StreamKind::History, first_index + positions.start);
        let tie_event_count = (bot_number == 1).then(|| BOT_TIE_EVENT_COUNT.min(event_count.div_ceil(10)));
        let span = self.config.get_end() - self.config.start;

        let mut events = Vec::with_capacity((positions.end - positions.start) as usize);
        let profile = self.behavior.get_profile(user);
        let mut action = self.behavior.draw_independent_action(&profile, random);
        for position in positions {
            let time_position = match tie_event_count {
                Some(count) => (position - position % count) as f64,
                None => position as f64 + random.draw_fraction(),
            };
            events.push(GeneratedEvent {
                user,
                timestamp: self.config.start
                    + ((time_position / event_count as f64 * span as f64) as i64).min(span - 1),
                event_number: self.ids.get_history_number(first_index + position),
                action,
                device: self.behavior.draw_device(&profile, random),
            });
            action = self.behavior.draw_next_action(&profile, action, random);
        }
        events
    }
}
