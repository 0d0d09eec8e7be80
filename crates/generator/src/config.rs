//! The size and shape of a generated dataset.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, MAX_TIMESTAMP, MICROS_PER_DAY, MICROS_PER_SECOND, Result, Timestamp};

/// 2026-11-01T00:00:00Z.
const DEFAULT_START: Timestamp = 1_793_491_200 * MICROS_PER_SECOND;
/// By default a bot has this fraction of the history, up to [`MAX_DEFAULT_BOT_EVENT_COUNT`].
const DEFAULT_BOT_SHARE_DIVISOR: u64 = 300;
const MAX_DEFAULT_BOT_EVENT_COUNT: u64 = 10_000_000;
/// Keeps event counts exact as floats, and user indexes below the bots'.
const MAX_EVENT_COUNT: u64 = 1 << 44;

/// How user ids and event ids are spelled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IdStyle {
    /// 62-bit user ids, and event ids about as large as the event count.
    #[default]
    Integer,
    /// The same numbers in hexadecimal, after a prefix.
    Text,
    /// Random-looking version 4 UUIDs.
    Uuid,
}

impl FromStr for IdStyle {
    type Err = String;

    fn from_str(name: &str) -> std::result::Result<Self, String> {
        match name {
            "integer" => Ok(Self::Integer),
            "text" => Ok(Self::Text),
            "uuid" => Ok(Self::Uuid),
            _ => Err(format!("unknown id style {name:?}: expected integer, text or uuid")),
        }
    }
}

/// The columns of a dataset, and how its users behave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// Five properties, and users with hundreds of events.
    #[default]
    Narrow,
    /// The logs of an ad server: 21 properties, unique values among them, mostly tiny users and few clicks.
    Wide,
}

impl FromStr for Shape {
    type Err = String;

    fn from_str(name: &str) -> std::result::Result<Self, String> {
        match name {
            "narrow" => Ok(Self::Narrow),
            "wide" => Ok(Self::Wide),
            _ => Err(format!("unknown shape {name:?}: expected narrow or wide")),
        }
    }
}

/// The parameters of a dataset. Equal parameters give equal events on every machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The columns and the behaviour of users. [`Self::from_shape`] has the other defaults that go with it.
    pub shape: Shape,
    /// Selects one of the datasets of this shape.
    pub seed: u64,
    /// The exact number of events in the history, bots included.
    pub event_count: u64,
    /// The length of the history in days. The live feed starts at its end.
    pub day_count: u32,
    /// The start of the history.
    pub start: Timestamp,
    /// The mean number of history events of a user who is not a bot. The distribution is log-normal.
    pub events_per_user: u64,
    /// The number of event types: `impression`, `click`, `page_view`, `purchase`, and then `action_N`.
    pub event_type_count: u32,
    /// The number of campaigns, which are Zipf-distributed.
    pub campaign_count: u32,
    /// The number of page URLs, which are Zipf-distributed.
    pub page_count: u32,
    /// The mean chance that a purchase follows a page view; by default 0.017, and 0.0017 in the wide shape.
    pub purchase_rate: Option<f64>,
    /// The number of bots. A tenth of the first one's events are purchases; the second has thousands per timestamp.
    pub bot_count: u32,
    /// The history events of each bot; by default 1/300 of `event_count`, and at most 10 million.
    pub bot_event_count: Option<u64>,
    /// How ids are spelled.
    pub id_style: IdStyle,
    /// Whether events have their id in the property [`KEY_PROPERTY`](crate::KEY_PROPERTY), and no `event_id`.
    pub has_key: bool,
    /// Every timestamp is `start` plus a multiple of this many microseconds.
    pub timestamp_resolution: i64,
    /// The share of live events that arrive up to 48 hours late.
    pub late_share: f64,
    /// The share of live events that repeat an earlier live event.
    pub duplicate_share: f64,
    /// The live events per second of event time.
    pub live_rate: u64,
    /// The events of one live batch.
    pub live_batch_size: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            shape: Shape::Narrow,
            seed: 1,
            event_count: 10_000_000,
            day_count: 30,
            start: DEFAULT_START,
            events_per_user: 667,
            event_type_count: 4,
            campaign_count: 5_000,
            page_count: 10_000,
            purchase_rate: None,
            bot_count: 10,
            bot_event_count: None,
            id_style: IdStyle::Integer,
            has_key: false,
            timestamp_resolution: 1_000,
            late_share: 0.05,
            duplicate_share: 0.005,
            live_rate: 3_750,
            live_batch_size: 1_000,
        }
    }
}

impl Config {
    /// Returns the default parameters of `shape`.
    pub fn from_shape(shape: Shape) -> Self {
        match shape {
            Shape::Narrow => Self::default(),
            Shape::Wide => Self {
                shape,
                events_per_user: 20,
                campaign_count: 200_000,
                page_count: 50_000,
                id_style: IdStyle::Uuid,
                timestamp_resolution: 1,
                ..Self::default()
            },
        }
    }

    pub(crate) fn get_bot_event_count(&self) -> u64 {
        self.bot_event_count.unwrap_or((self.event_count / DEFAULT_BOT_SHARE_DIVISOR).min(MAX_DEFAULT_BOT_EVENT_COUNT))
    }

    pub(crate) fn get_end(&self) -> Timestamp {
        self.start.saturating_add(i64::from(self.day_count).saturating_mul(MICROS_PER_DAY))
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let bot_event_total = self.get_bot_event_count().saturating_mul(self.bot_count.into());
        let requirements = [
            ((1..=MAX_EVENT_COUNT).contains(&self.event_count), "event_count must be from 1 to 2^44"),
            (self.day_count > 0, "day_count must be at least 1"),
            (
                self.start >= 0 && self.get_end() < MAX_TIMESTAMP,
                "start and day_count must lie in the years 1970 to 9000",
            ),
            (self.events_per_user > 0, "events_per_user must be at least 1"),
            (self.event_type_count >= 4, "event_type_count must be at least 4"),
            (self.campaign_count > 0, "campaign_count must be at least 1"),
            (self.page_count > 0, "page_count must be at least 1"),
            (self.purchase_rate.is_none_or(|rate| (0.0..=0.2).contains(&rate)), "purchase_rate must be from 0 to 0.2"),
            (bot_event_total < self.event_count, "bot_count times bot_event_count must be less than event_count"),
            (
                (1..=MICROS_PER_DAY).contains(&self.timestamp_resolution),
                "timestamp_resolution must be from 1 microsecond to 1 day",
            ),
            ((0.0..=1.0).contains(&self.late_share), "late_share must be from 0 to 1"),
            ((0.0..=0.9).contains(&self.duplicate_share), "duplicate_share must be from 0 to 0.9"),
            (self.live_rate > 0, "live_rate must be at least 1"),
            (self.live_batch_size > 0, "live_batch_size must be at least 1"),
        ];
        match requirements.into_iter().find(|(is_met, _)| !is_met) {
            Some((_, message)) => Err(Error::invalid_request(message)),
            None => Ok(()),
        }
    }
}
