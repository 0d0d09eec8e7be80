//! How the events are divided among the users, without any table per user.
//!
//! People are numbered from the least to the most active, and the Lorenz curve of the log-normal distribution gives
//! the number of events before each. Differences of that function are exact sizes that add up to the event count, and
//! its inverse draws a user in proportion to their activity.

use std::ops::Range;

use crate::random::{Random, convert_to_fraction, scale_bits};
use crate::{Config, Shape};

/// The curve is tabulated over this many standard deviations either side of the mean.
const CURVE_RADIUS: f64 = 5.0;
const CURVE_STEP_COUNT: u32 = 1024;
/// The live feed comes from this share of new users, of whom there are as many again in proportion.
const NEW_USER_SHARE: f64 = 0.02;
/// The user index of the first bot; above that of any person.
const FIRST_BOT_INDEX: u64 = 1 << 48;

/// A user's index: a person's rank by activity, or [`FIRST_BOT_INDEX`] plus a bot's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct User(pub u64);

impl User {
    pub(crate) fn from_bot_number(bot_number: u64) -> Self {
        Self(FIRST_BOT_INDEX + bot_number)
    }

    pub(crate) fn get_bot_number(self) -> Option<u64> {
        self.0.checked_sub(FIRST_BOT_INDEX)
    }
}

pub(crate) struct Population {
    pub person_count: u64,
    pub person_event_count: u64,
    pub bot_count: u64,
    pub bot_event_count: u64,
    /// The Lorenz curve: the cumulative share of users, and of events.
    user_shares: Vec<f64>,
    event_shares: Vec<f64>,
}

impl Population {
    pub(crate) fn new(config: &Config) -> Self {
        let bot_event_count = config.get_bot_event_count();
        let bot_count = if bot_event_count == 0 { 0 } else { config.bot_count.into() };
        let person_event_count = config.event_count - bot_count * bot_event_count;
        // The standard deviation of the logarithm of a user's event count.
        let activity_deviation = match config.shape {
            Shape::Narrow => 1.2,
            Shape::Wide => 2.5,
        };
        Self {
            person_count: (person_event_count / config.events_per_user).max(1),
            person_event_count,
            bot_count,
            bot_event_count,
            user_shares: tabulate_normal_distribution(0.0),
            event_shares: tabulate_normal_distribution(activity_deviation),
        }
    }

    /// Returns the indexes, among all history events, of those of `user`. It is never empty.
    pub(crate) fn get_event_indexes(&self, user: User) -> Range<u64> {
        match user.get_bot_number() {
            Some(bot_number) => {
                let start = self.person_event_count + bot_number * self.bot_event_count;
                start..start + self.bot_event_count
            }
            None => self.count_events_before(user.0)..self.count_events_before(user.0 + 1),
        }
    }

    /// Draws the user of a live event.
    pub(crate) fn draw_user(&self, random: &mut Random) -> User {
        self.draw_bot(random).unwrap_or_else(|| match random.draw_boolean(NEW_USER_SHARE) {
            true => self.select_new_user(random.draw_bits()),
            false => self.select_person(random.draw_bits()),
        })
    }

    /// Returns what [`Self::draw_user`] would, if that is a bot.
    #[inline]
    pub(crate) fn draw_bot(&self, random: &mut Random) -> Option<User> {
        let event_index = random.draw_below(self.person_event_count + self.bot_count * self.bot_event_count);
        Some(User::from_bot_number(event_index.checked_sub(self.person_event_count)? / self.bot_event_count))
    }

    /// Returns the `rank_bits` by which [`Self::draw_user`] would select a person or a new user.
    #[inline]
    pub(crate) fn draw_rank_bits(random: &mut Random) -> u64 {
        [(); 3].map(|()| random.draw_bits())[2]
    }

    /// Selects a person of the history in proportion to their activity. The index never falls as `rank_bits` rises.
    pub(crate) fn select_person(&self, rank_bits: u64) -> User {
        let user_share = interpolate(&self.event_shares, &self.user_shares, convert_to_fraction(rank_bits));
        User(((user_share * self.person_count as f64) as u64).min(self.person_count - 1))
    }

    /// Selects a user who has no history. The index never falls as `rank_bits` rises.
    pub(crate) fn select_new_user(&self, rank_bits: u64) -> User {
        User(self.person_count + scale_bits(rank_bits, self.count_new_users()))
    }

    pub(crate) fn count_new_users(&self) -> u64 {
        (self.person_count as f64 * NEW_USER_SHARE) as u64 + 1
    }

    /// Every person has one event, and the curve divides the rest.
    pub(crate) fn count_events_before(&self, person_index: u64) -> u64 {
        if person_index == self.person_count {
            return self.person_event_count;
        }
        let event_share =
            interpolate(&self.user_shares, &self.event_shares, person_index as f64 / self.person_count as f64);
        person_index + (event_share * (self.person_event_count - self.person_count) as f64) as u64
    }
}

/// Returns the cumulative normal distribution with this `mean`, cut to the tabulated range; from 0 to 1.
fn tabulate_normal_distribution(mean: f64) -> Vec<f64> {
    let evaluate = |step: u32| {
        let deviation = CURVE_RADIUS * (2.0 * f64::from(step) / f64::from(CURVE_STEP_COUNT) - 1.0);
        libm::erfc((mean - deviation) / std::f64::consts::SQRT_2)
    };
    let (first, last) = (evaluate(0), evaluate(CURVE_STEP_COUNT));
    (0..=CURVE_STEP_COUNT).map(|step| (evaluate(step) - first) / (last - first)).collect()
}

/// Evaluates the increasing, piecewise linear function through (`inputs[i]`, `outputs[i]`) at `input`, which is below 1.
fn interpolate(inputs: &[f64], outputs: &[f64], input: f64) -> f64 {
    let end = inputs.partition_point(|&other| other <= input);
    let fraction = (input - inputs[end - 1]) / (inputs[end] - inputs[end - 1]);
    (outputs[end - 1] + fraction * (outputs[end] - outputs[end - 1])).min(outputs[end])
}
