//! Logs that are varied enough for every encoding: UUIDs, long text, per-user constants and sparse values.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use userseq_model::{Event, OwnedId, PropertyType, Schema, Value};

const SPARSE_PROPERTY_COUNT: usize = 40;
/// Spreads account ids over all 64 bits, so far apart that no two share the key of an index.
const ACCOUNT_MULTIPLIER: i64 = 0x1E37_79B9_7F4A_7C15;
/// A small number of users whose events use every encoding.
pub const MIN_USER_COUNT: usize = 230;

pub fn create_schema() -> Schema {
    let strings = ["advertiser", "auction", "agent", "site", "url"].map(|name| (name.to_owned(), PropertyType::String));
    let sparse_types = [PropertyType::String, PropertyType::Integer].into_iter().cycle();
    let sparse = (0..SPARSE_PROPERTY_COUNT).map(|index| format!("sparse_{index}")).zip(sparse_types);
    let properties =
        Vec::from_iter(strings.into_iter().chain([("account".into(), PropertyType::Integer)]).chain(sparse));
    Schema::with_properties(properties.iter().map(|(name, property_type)| (name.as_str(), *property_type))).unwrap()
}

fn generate_uuid(rng: &mut impl Rng) -> String {
    uuid::Builder::from_random_bytes(rng.random()).into_uuid().to_string()
}

/// Returns the events of `user_count` users, one user after the other.
pub fn generate_events(seed: u64, user_count: usize) -> Vec<Event> {
    let (rng, mut events) = (&mut ChaCha8Rng::seed_from_u64(seed), Vec::new());
    for _ in 0..user_count {
        let (user_id, agent) = (OwnedId::parse(&generate_uuid(rng)), rng.random_range(0..3000));
        let (advertisers, mut site) = ([0; 3].map(|_| rng.random_range(0..500_i64)), 0);
        for index in 0..rng.random_range(1..40) {
            site = if rng.random_ratio(1, 20) { rng.random::<u16>() } else { site };
            let (advertiser, sparse_index) =
                (advertisers[rng.random_range(0..3)], rng.random_range(0..SPARSE_PROPERTY_COUNT));
            let sparse_value = rng.random_range(-50..50);
            let sparse_value = if sparse_index % 2 == 0 {
                sparse_value.to_string().as_str().into()
            } else {
                Value::Integer(sparse_value)
            };
            let strings = [
                ("advertiser", format!("advertiser {advertiser}")),
                ("auction", if rng.random_ratio(1, 5000) { "none".into() } else { generate_uuid(rng) }),
                ("agent", format!("Mozilla/5.0 (Model {agent}) AppleWebKit/537.36 (KHTML, like Gecko)")),
                ("site", format!("www.site-{site}.example")),
                ("url", format!("https://shop.example/größe/{}", rng.random::<u32>())),
            ];
            let strings = strings.into_iter().take(rng.random_range(0..8).clamp(4, 5));
            let mut properties = BTreeMap::from_iter(strings.map(|(name, text)| (name.into(), text.as_str().into())));
            properties.insert("account".into(), Value::Integer(advertiser.wrapping_mul(ACCOUNT_MULTIPLIER)));
            properties.insert(format!("sparse_{sparse_index}"), sparse_value);
            let is_click = rng.random_ratio(1, 10);
            events.push(Event {
                user_id: user_id.clone(),
                timestamp: index * 1000,
                event_type: if is_click { "click" } else { "impression" }.into(),
                event_id: OwnedId::parse(&if is_click {
                    format!("clic-é-{}", rng.random::<u32>())
                } else {
                    generate_uuid(rng)
                }),
                properties,
            });
        }
    }
    events
}
