//! Generates ad events for demonstrations, tests and benchmarks: a history, a live feed and a nightly file.
//!
//! Every part and batch is a pure function of the [`Config`] and its index, and the generator holds nothing per user,
//! so any thread or machine can produce any of them. Every event has an `event_id`, and the properties `campaign` and
//! `channel` (impressions and clicks), `page` (page views), `revenue` (purchases) and `device`. The wide [`Shape`]
//! adds sixteen more.

mod batch;
mod behavior;
mod config;
mod feed;
mod history;
mod ids;
mod population;
mod properties;
mod random;
mod shards;

use std::ops::Range;

pub use behavior::DEVICES;
pub use config::{Config, IdStyle, Shape};
pub use feed::{FeedKind, MAX_LATENESS};
pub use properties::{ADVERTISER_COUNT, CHANNELS};
pub use shards::ShardFilter;
use userseq_model::{DeclaredKey, PropertyType, Result, Schema, Timestamp};

use crate::behavior::Behavior;
use crate::ids::Ids;
use crate::population::Population;

/// See [`Config::has_key`].
pub const KEY_PROPERTY: &str = "request_id";
/// The events of one part of the history or of the nightly file.
const PART_EVENT_COUNT: u64 = 1_000_000;

/// One dataset.
pub struct Generator {
    config: Config,
    population: Population,
    behavior: Behavior,
    ids: Ids,
}

impl Generator {
    /// Fails if a parameter is out of range.
    pub fn new(config: Config) -> Result<Self> {
        config.validate()?;
        Ok(Self {
            population: Population::new(&config),
            behavior: Behavior::new(&config),
            ids: Ids::new(&config),
            config,
        })
    }

    /// The parameters.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The schema of every batch.
    pub fn schema(&self) -> Schema {
        let mut schema = properties::build_schema(self.config.shape);
        if self.config.has_key {
            let key_type =
                if self.config.id_style == IdStyle::Integer { PropertyType::Integer } else { PropertyType::String };
            schema.add_property(KEY_PROPERTY, key_type).expect("the property name is valid");
        }
        schema
    }

    /// The key that the dataset must declare.
    pub fn key(&self) -> DeclaredKey {
        DeclaredKey::new(self.config.has_key.then_some(KEY_PROPERTY))
    }

    /// The number of users in the history, bots included. The live feed adds 2% more.
    pub fn user_count(&self) -> u64 {
        self.population.person_count + self.population.bot_count
    }

    /// The range of the history's timestamps.
    pub fn history_range(&self) -> Range<Timestamp> {
        self.config.start..self.config.get_end()
    }
}
