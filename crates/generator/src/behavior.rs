//! What users do: a Markov chain over event types, with preferences per user and a click rate per campaign.
//!
//! The chain's stationary shares are about 80% impressions, 17.5% page views, 2.2% clicks and 0.3% purchases.
//! In the wide shape, clicks, and by default purchases, are ten times rarer.

use userseq_model::DECIMAL_SCALE;

use crate::population::User;
use crate::random::{Random, StreamKind, Zipf, mix_bits};
use crate::{Config, Shape};

/// The values of the property `device`.
pub const DEVICES: [&str; 3] = ["mobile", "desktop", "tablet"];
/// Half of a user's ads come from this many campaigns that target that user.
const TARGETING_CAMPAIGN_COUNT: u64 = 8;
/// In the wide shape all of them do, from a Zipf distribution over this many.
const WIDE_TARGETING_CAMPAIGN_COUNT: u32 = 100;
const WIDE_RESPONSE_FACTOR: f64 = 0.1;
const MEAN_CLICK_RATE: f64 = 0.0275;
const ORGANIC_VISIT_RATE: f64 = 0.09;
const LANDING_RATE: f64 = 0.85;
const BROWSING_RATE: f64 = 0.48;
const MEAN_PURCHASE_RATE: f64 = 0.017;
const BUYER_SHARE: f64 = 0.4;
/// The chance that a page view follows one of the [`LINK_COUNT`] links of the previous page.
const LINK_RATE: f64 = 0.5;
const LINK_COUNT: u64 = 3;
const OTHER_DEVICE_RATE: f64 = 0.2;
/// The share of purchases among the events of bot 0.
const BOT_PURCHASE_SHARE: f64 = 0.1;
/// The steps after which the chain has forgotten its start.
const MIXING_STEP_COUNT: usize = 3;

/// An event's type, with the properties that this type has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Impression {
        campaign: u32,
    },
    Click {
        campaign: u32,
    },
    PageView {
        page: u32,
    },
    /// `revenue` is in millionths.
    Purchase {
        revenue: i64,
    },
    /// One of the types past the first four.
    Custom {
        type_index: u32,
        page: u32,
    },
}

/// The lasting traits of one user.
pub(crate) struct Profile {
    home_device: u32,
    click_rate: f64,
    purchase_rate: f64,
    targeting_key: u64,
    is_purchasing_bot: bool,
}

pub(crate) struct Behavior {
    seed: u64,
    shape: Shape,
    purchase_rate: Option<f64>,
    targeting_slots: Zipf,
    campaigns: Zipf,
    pages: Zipf,
    custom_types: Option<Zipf>,
}

impl Behavior {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            seed: config.seed,
            shape: config.shape,
            purchase_rate: config.purchase_rate,
            targeting_slots: Zipf::new(WIDE_TARGETING_CAMPAIGN_COUNT),
            campaigns: Zipf::new(config.campaign_count),
            pages: Zipf::new(config.page_count),
            custom_types: (config.event_type_count > 4).then(|| Zipf::new(config.event_type_count - 4)),
        }
    }

    pub(crate) fn get_profile(&self, user: User) -> Profile {
        let mut random = Random::new(self.seed, StreamKind::Profile, user.0);
        let affinity = random.draw_fraction();
        let response_factor = if self.shape == Shape::Wide { WIDE_RESPONSE_FACTOR } else { 1.0 };
        let buyer_purchase_rate =
            self.purchase_rate.map_or(MEAN_PURCHASE_RATE / BUYER_SHARE * response_factor, |rate| rate / BUYER_SHARE);
        Profile {
            home_device: [0, 0, 0, 1, 1, 2][random.draw_below(6) as usize],
            // The mean of three times the square of a uniform fraction is 1.
            click_rate: MEAN_CLICK_RATE * 3.0 * affinity * affinity * response_factor,
            purchase_rate: if random.draw_boolean(BUYER_SHARE) { buyer_purchase_rate } else { 0.0 },
            targeting_key: random.draw_bits(),
            is_purchasing_bot: user.get_bot_number() == Some(0),
        }
    }

    /// Draws an index into [`DEVICES`].
    pub(crate) fn draw_device(&self, profile: &Profile, random: &mut Random) -> u32 {
        (profile.home_device + u32::from(random.draw_boolean(OTHER_DEVICE_RATE))) % DEVICES.len() as u32
    }

    /// Draws an action whose predecessor is unknown.
    pub(crate) fn draw_independent_action(&self, profile: &Profile, random: &mut Random) -> Action {
        let first = self.draw_impression(profile, random);
        (0..MIXING_STEP_COUNT).fold(first, |previous, _| self.draw_next_action(profile, previous, random))
    }

    #[inline]
    pub(crate) fn draw_next_action(&self, profile: &Profile, previous: Action, random: &mut Random) -> Action {
        if profile.is_purchasing_bot && random.draw_boolean(BOT_PURCHASE_SHARE) {
            return draw_purchase(random);
        }
        let choice = random.draw_fraction();
        match previous {
            Action::Impression { campaign } if choice < profile.click_rate * get_click_rate_factor(campaign) => {
                Action::Click { campaign }
            }
            Action::Impression { .. } if choice > 1.0 - ORGANIC_VISIT_RATE => {
                Action::PageView { page: self.pages.draw_rank(random) }
            }
            Action::Click { campaign } if choice < LANDING_RATE => {
                Action::PageView { page: self.get_linked_page(campaign, LINK_COUNT) }
            }
            Action::PageView { page } | Action::Custom { page, .. } if choice < BROWSING_RATE => {
                self.draw_browsing(page, random)
            }
            Action::PageView { .. } | Action::Custom { .. } if choice > 1.0 - profile.purchase_rate => {
                draw_purchase(random)
            }
            _ => self.draw_impression(profile, random),
        }
    }

    /// Returns `action` with other property values, as a nightly file corrects them.
    pub(crate) fn draw_correction(&self, action: Action, random: &mut Random) -> Action {
        match action {
            Action::Impression { .. } => Action::Impression { campaign: self.campaigns.draw_rank(random) },
            Action::Click { .. } => Action::Click { campaign: self.campaigns.draw_rank(random) },
            Action::PageView { .. } => Action::PageView { page: self.pages.draw_rank(random) },
            Action::Purchase { .. } => draw_purchase(random),
            Action::Custom { type_index, .. } => Action::Custom { type_index, page: self.pages.draw_rank(random) },
        }
    }

    /// Draws the campaign of an ad.
    #[inline]
    pub(crate) fn draw_campaign(&self, profile: &Profile, random: &mut Random) -> u32 {
        let key = match self.shape {
            Shape::Narrow => {
                let (bits, slot) = (random.draw_bits(), random.draw_below(2 * TARGETING_CAMPAIGN_COUNT));
                if slot < TARGETING_CAMPAIGN_COUNT { profile.targeting_key ^ slot } else { bits }
            }
            Shape::Wide => profile.targeting_key ^ u64::from(self.targeting_slots.draw_rank(random)),
        };
        self.campaigns.draw_rank(&mut Random::from_key(key))
    }

    #[inline]
    fn draw_impression(&self, profile: &Profile, random: &mut Random) -> Action {
        Action::Impression { campaign: self.draw_campaign(profile, random) }
    }

    fn draw_browsing(&self, page: u32, random: &mut Random) -> Action {
        match &self.custom_types {
            Some(custom_types) if random.draw_boolean(0.5) => {
                Action::Custom { type_index: custom_types.draw_rank(random), page }
            }
            _ if random.draw_boolean(LINK_RATE) => {
                Action::PageView { page: self.get_linked_page(page, random.draw_below(LINK_COUNT)) }
            }
            _ => Action::PageView { page: self.pages.draw_rank(random) },
        }
    }

    /// Returns the fixed target of a page's link, or, for link [`LINK_COUNT`], a campaign's landing page.
    fn get_linked_page(&self, source: u32, link: u64) -> u32 {
        self.pages.draw_rank(&mut Random::from_key(mix_bits(self.seed) ^ (link << 32 | u64::from(source))))
    }
}

/// Returns the factor, from 0.5 to 1.5, by which a campaign's click rate differs from the mean.
#[inline]
fn get_click_rate_factor(campaign: u32) -> f64 {
    0.5 + Random::from_key(campaign.into()).draw_fraction()
}

/// Draws a purchase of whole cents, with a median of about 33.
fn draw_purchase(random: &mut Random) -> Action {
    let cents = (random.draw_log_normal(3.5, 1.0) * 100.0) as i64;
    Action::Purchase { revenue: cents * (DECIMAL_SCALE / 100) }
}
