//! The properties of each shape, as functions of a generated event.

use userseq_model::{MICROS_PER_DAY, PropertyType, Schema};

use crate::batch::GeneratedEvent;
use crate::behavior::{Action, DEVICES};
use crate::random::{Random, Zipf, mix_bits};
use crate::{Generator, Shape};

/// The values of the property `channel`.
pub const CHANNELS: [&str; 8] = ["display", "video", "search", "social", "native", "email", "affiliate", "ctv"];
/// The values of the wide shape's property `advertiser` are `a0`, `a1` and so on, from the largest.
pub const ADVERTISER_COUNT: u32 = 10_000;
const CREATIVES_PER_CAMPAIGN: u32 = 12;
const SITE_COUNT: u32 = 400_000;
const SITES_PER_USER: u32 = 30;
const PLACEMENTS_PER_SITE: u32 = 6;
const USER_AGENT_COUNT: u32 = 40_000;
const CITY_COUNT: u32 = 25_000;
const SYSTEMS: [&str; 5] = ["Android", "iOS", "Windows", "macOS", "Linux"];
const BROWSERS: [&str; 5] = ["Chrome", "Safari", "Edge", "Firefox", "Opera"];
const URL_SOURCES: [&str; 5] = ["search", "social", "email", "partner", "direct"];
/// The low bits of the key of a URL, which hold its page. The others make it unique.
const URL_PAGE_BIT_COUNT: u32 = 24;

/// Computes the values of one property.
pub(crate) enum Values {
    /// The key of an event's value, and the spelling of a key.
    Text(fn(&Generator, &GeneratedEvent) -> Option<u64>, fn(u64) -> String),
    Integer(fn(&GeneratedEvent) -> Option<i64>),
    /// In millionths.
    Decimal(fn(&GeneratedEvent) -> Option<i64>),
    Boolean(fn(&GeneratedEvent) -> Option<i64>),
}

const NARROW_PROPERTIES: &[(&str, Values)] = &[
    ("campaign", Values::Text(|_, event| get_campaign(event), |rank| format!("c{rank}"))),
    ("channel", Values::Text(|_, event| Some(get_campaign(event)? % 8), |index| CHANNELS[index as usize].into())),
    ("page", Values::Text(|_, event| get_page(event), |rank| format!("/p/{rank}"))),
    ("device", Values::Text(|_, event| Some(event.device.into()), |index| DEVICES[index as usize].into())),
    ("revenue", Values::Decimal(get_revenue)),
];

/// What the wide shape adds.
const WIDE_PROPERTIES: &[(&str, Values)] = &[
    ("advertiser", Values::Text(|generator, event| Some(get_advertiser(generator, event)), |rank| format!("a{rank}"))),
    ("creative", Values::Text(|_, event| get_creative(event), |index| format!("creative-{index}"))),
    ("ad_size", Values::Text(|_, event| Some(pick_rank(get_creative(event)?, 1, 16)), |rank| format!("size{rank}"))),
    ("site", Values::Text(|_, event| get_site(event), |rank| format!("site{rank}.publishers.example"))),
    ("exchange", Values::Text(|_, event| Some(pick_rank(get_site(event)?, 2, 50)), |rank| format!("exchange{rank}"))),
    ("placement", Values::Integer(get_placement)),
    ("url", Values::Text(|_, event| get_url_key(event), format_url)),
    ("auction_id", Values::Text(|_, event| is_impression(event).then_some(event.event_number), format_uuid)),
    ("order_id", Values::Text(|_, event| get_revenue(event).and(Some(event.event_number)), |key| format!("o-{key}"))),
    ("user_agent", Values::Text(|_, event| Some(get_user_agent(event)), format_user_agent)),
    ("os", Values::Text(|_, event| Some(get_system(get_user_agent(event))), |index| SYSTEMS[index as usize].into())),
    (
        "browser",
        Values::Text(|_, event| Some(get_browser(get_user_agent(event))), |index| BROWSERS[index as usize].into()),
    ),
    ("city", Values::Text(|_, event| Some(get_city(event)), |rank| format!("City {rank}"))),
    ("country", Values::Text(|_, event| Some(pick_rank(get_city(event), 3, 180)), |rank| format!("Country {rank}"))),
    ("cost", Values::Decimal(get_cost)),
    (
        "is_viewable",
        Values::Boolean(|event| is_impression(event).then(|| i64::from(pick_rank(event.event_number, 4, 2) == 0))),
    ),
];

pub(crate) fn list_properties(shape: Shape) -> impl Iterator<Item = &'static (&'static str, Values)> {
    NARROW_PROPERTIES.iter().chain(if shape == Shape::Wide { WIDE_PROPERTIES } else { &[] })
}

pub(crate) fn build_schema(shape: Shape) -> Schema {
    let get_type = |values: &Values| match values {
        Values::Text(..) => PropertyType::String,
        Values::Integer(_) => PropertyType::Integer,
        Values::Decimal(_) => PropertyType::Decimal,
        Values::Boolean(_) => PropertyType::Boolean,
    };
    Schema::with_properties(list_properties(shape).map(|(name, values)| (*name, get_type(values))))
        .expect("the property names are valid")
}

/// Returns the Zipf-distributed rank below `count` that `key` has in the distribution numbered `salt`.
fn pick_rank(key: u64, salt: u64, count: u32) -> u64 {
    Zipf::new(count).draw_rank(&mut Random::from_key(mix_bits(key) ^ salt)).into()
}

fn is_impression(event: &GeneratedEvent) -> bool {
    matches!(event.action, Action::Impression { .. })
}

fn get_campaign(event: &GeneratedEvent) -> Option<u64> {
    match event.action {
        Action::Impression { campaign } | Action::Click { campaign } => Some(campaign.into()),
        _ => None,
    }
}

fn get_page(event: &GeneratedEvent) -> Option<u64> {
    match event.action {
        Action::PageView { page } | Action::Custom { page, .. } => Some(page.into()),
        _ => None,
    }
}

fn get_revenue(event: &GeneratedEvent) -> Option<i64> {
    match event.action {
        Action::Purchase { revenue } => Some(revenue),
        _ => None,
    }
}

/// On one day, a user's events without an ad are on the site of one of the advertisers that target that user.
fn get_advertiser(generator: &Generator, event: &GeneratedEvent) -> u64 {
    let campaign = get_campaign(event).unwrap_or_else(|| {
        let random = &mut Random::from_key(mix_bits(event.user.0) ^ (event.timestamp / MICROS_PER_DAY) as u64);
        generator.behavior.draw_campaign(&generator.behavior.get_profile(event.user), random).into()
    });
    pick_rank(campaign, 5, ADVERTISER_COUNT)
}

fn get_creative(event: &GeneratedEvent) -> Option<u64> {
    let first_index = get_campaign(event)? * u64::from(CREATIVES_PER_CAMPAIGN);
    Some(first_index + pick_rank(event.event_number, 6, CREATIVES_PER_CAMPAIGN))
}

/// A user stays on one of their sites for about an hour.
fn get_site(event: &GeneratedEvent) -> Option<u64> {
    let (user_key, hour) = (mix_bits(event.user.0), (event.timestamp / (MICROS_PER_DAY / 24)) as u64);
    get_campaign(event).map(|_| pick_rank(user_key ^ pick_rank(user_key ^ hour, 7, SITES_PER_USER), 8, SITE_COUNT))
}

fn get_placement(event: &GeneratedEvent) -> Option<i64> {
    let first_index = get_site(event)? * u64::from(PLACEMENTS_PER_SITE);
    Some((first_index + pick_rank(event.event_number, 9, PLACEMENTS_PER_SITE)) as i64)
}

/// Four URLs of five have a tracking id, which makes them unique.
fn get_url_key(event: &GeneratedEvent) -> Option<u64> {
    let bits = mix_bits(event.event_number);
    let tracking_bits = if bits.is_multiple_of(5) { 0 } else { bits << URL_PAGE_BIT_COUNT };
    Some(tracking_bits | (get_page(event)? % (1 << URL_PAGE_BIT_COUNT)))
}

fn format_url(key: u64) -> String {
    let page = key % (1 << URL_PAGE_BIT_COUNT);
    let url = format!("https://store{}.example/p/{page}", pick_rank(page, 10, ADVERTISER_COUNT));
    if key == page {
        return url;
    }
    format!("{url}?source={}&visit={}", URL_SOURCES[pick_rank(key, 11, 5) as usize], format_uuid(key))
}

fn format_uuid(key: u64) -> String {
    let (high, low) = (mix_bits(key), mix_bits(!key));
    let groups =
        [high >> 32, (high >> 16) & 0xffff, (high & 0xfff) | 0x4000, (low >> 50) | 0x8000, low & 0xffff_ffff_ffff];
    format!("{:08x}-{:04x}-{:04x}-{:04x}-{:012x}", groups[0], groups[1], groups[2], groups[3], groups[4])
}

fn get_user_agent(event: &GeneratedEvent) -> u64 {
    pick_rank(mix_bits(event.user.0) ^ u64::from(event.device), 12, USER_AGENT_COUNT)
}

fn get_system(user_agent: u64) -> u64 {
    pick_rank(user_agent, 13, SYSTEMS.len() as u32)
}

fn get_browser(user_agent: u64) -> u64 {
    pick_rank(user_agent, 14, BROWSERS.len() as u32)
}

fn format_user_agent(rank: u64) -> String {
    let (system, browser) = (SYSTEMS[get_system(rank) as usize], BROWSERS[get_browser(rank) as usize]);
    format!("Mozilla/5.0 ({system}; build {}) AppleWebKit/605.1.15 {browser}/{}.0", rank / 50, 90 + rank % 50)
}

fn get_city(event: &GeneratedEvent) -> u64 {
    pick_rank(event.user.0, 15, CITY_COUNT)
}

/// The median is 0.0018.
fn get_cost(event: &GeneratedEvent) -> Option<i64> {
    is_impression(event).then(|| Random::from_key(event.event_number).draw_log_normal(7.5, 0.8) as i64)
}
