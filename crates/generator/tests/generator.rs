//! The statistical shape and the determinism of generated datasets.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use userseq_generator::{Config, Generator, IdStyle, Shape};
use userseq_model::{Event, EventBatch, MICROS_PER_DAY, MICROS_PER_SECOND, OwnedId};

fn build_generator(event_count: u64, config: Config) -> Generator {
    Generator::new(Config { event_count, ..config }).unwrap()
}

fn collect_events(batches: impl Iterator<Item = EventBatch>) -> Vec<Event> {
    batches.flat_map(|batch| Vec::from_iter(batch.iter_events())).collect()
}

fn collect_history(generator: &Generator) -> Vec<Event> {
    collect_events((0..generator.history_part_count()).map(|index| generator.generate_history_part(index)))
}

fn count_by<'a, K: Hash + Eq>(events: &'a [Event], get_key: impl Fn(&'a Event) -> K) -> HashMap<K, usize> {
    let mut counts = HashMap::new();
    events.iter().for_each(|event| *counts.entry(get_key(event)).or_default() += 1);
    counts
}

#[track_caller]
fn assert_share(count: usize, total: usize, expected: f64) {
    let share = count as f64 / total as f64;
    assert!((share / expected - 1.0).abs() < 0.25, "share {share}, expected about {expected}");
}

#[test]
fn history_has_the_exact_counts_in_every_id_style() {
    for (id_style, event_count) in
        [(IdStyle::Integer, 1), (IdStyle::Integer, 9_001), (IdStyle::Text, 4_096), (IdStyle::Uuid, 5_000)]
    {
        let generator = build_generator(event_count, Config { id_style, events_per_user: 10, ..Config::default() });
        let events = collect_history(&generator);
        assert_eq!(events.len() as u64, event_count);
        assert_eq!(count_by(&events, |event| &event.event_id).len() as u64, event_count);
        assert_eq!(count_by(&events, |event| &event.user_id).len() as u64, generator.user_count());
        assert!(events.iter().all(|event| generator.history_range().contains(&event.timestamp)));
    }
}

#[test]
fn a_very_active_person_is_divided_among_batches() {
    let generator =
        build_generator(1_400_000, Config { events_per_user: 1_400_000, bot_count: 0, ..Config::default() });
    let lens = Vec::from_iter(generator.generate_history_batches(0).iter().map(EventBatch::len));
    assert_eq!(lens, [1_250_000, 150_000]);
}

#[test]
fn the_purchase_rate_applies_to_wide_logs() {
    let config = Config { purchase_rate: Some(0.017), bot_count: 0, ..Config::from_shape(Shape::Wide) };
    let events = collect_history(&build_generator(100_000, config));
    let counts = count_by(&events, |event| event.event_type.as_str());
    assert!((counts["page_view"] / 150..counts["page_view"] / 40).contains(&counts["purchase"]), "{counts:?}");
}

#[test]
fn events_depend_only_on_the_seed() {
    let generate = |seed| {
        let generator = build_generator(2_000, Config { seed, ..Config::default() });
        (collect_history(&generator), collect_events([generator.generate_live_batch(7)].into_iter()))
    };
    let (first, repeated, other) = (generate(1), generate(1), generate(2));
    assert_eq!(first, repeated);
    assert!(first.0 != other.0 && first.1 != other.1);
}

#[test]
fn event_types_and_activity_are_skewed() {
    let events =
        collect_history(&build_generator(300_000, Config { bot_count: 0, events_per_user: 100, ..Config::default() }));
    let type_counts = count_by(&events, |event| event.event_type.as_str());
    for (event_type, share) in [("impression", 0.8), ("page_view", 0.175), ("click", 0.022), ("purchase", 0.003)] {
        assert_share(type_counts[event_type], events.len(), share);
    }
    let mut sizes = Vec::from_iter(count_by(&events, |event| &event.user_id).into_values());
    sizes.sort_unstable();
    assert!(sizes[sizes.len() / 2] < 60 && sizes[sizes.len() - 1] > 2_000);
    let campaign_counts = count_by(&events, |event| event.properties.get("campaign"));
    assert!(campaign_counts[&Some(&"c0".into())] > 10 * campaign_counts[&Some(&"c50".into())]);
}

#[test]
fn bots_have_purchases_and_ties() {
    let generator =
        build_generator(100_000, Config { bot_count: 2, bot_event_count: Some(40_000), ..Config::default() });
    let [purchasing_bot, tied_bot] =
        [2, 1].map(|offset| collect_events(generator.generate_shard_history(generator.user_shard_count() - offset)));
    assert_share(count_by(&purchasing_bot, |event| event.event_type.as_str())["purchase"], 40_000, 0.1);
    assert!(count_by(&tied_bot, |event| event.timestamp).into_values().all(|count| count == 4_000));
}

#[test]
fn shards_hold_whole_users() {
    for id_style in [IdStyle::Integer, IdStyle::Text, IdStyle::Uuid] {
        let config = Config { id_style, bot_count: 1, bot_event_count: Some(1_000_001), ..Config::default() };
        let generator = build_generator(2_000_002, config);
        assert_eq!((generator.user_shard_count(), generator.history_part_count()), (3, 4));
        let (mut event_count, mut shards_by_user) = (0, HashMap::new());
        for shard_index in 0..3 {
            for batch in generator.generate_shard_history(shard_index) {
                for row in (0..batch.len()).step_by(97) {
                    let user_id = batch.user_ids.get(row).to_string();
                    assert_eq!(*shards_by_user.entry(user_id).or_insert(shard_index), shard_index);
                }
                event_count += batch.len();
            }
        }
        assert_eq!(event_count, 2_000_002);
    }
}

#[test]
fn other_shapes_follow_the_config() {
    let config =
        Config { day_count: 60, event_type_count: 30, timestamp_resolution: MICROS_PER_SECOND, ..Config::default() };
    let generator = build_generator(100_000, config);
    let events = collect_history(&generator);
    assert_eq!(count_by(&events, |event| &event.event_type).len(), 30);
    assert_eq!(count_by(&events, |event| event.timestamp / MICROS_PER_DAY).len(), 60);
    assert!(events.iter().all(|event| event.timestamp % MICROS_PER_SECOND == 0));
}

#[test]
fn live_feed_has_late_events_and_exact_duplicates() {
    let generator = build_generator(100_000, Config::default());
    let events = collect_events((0..100).map(|index| generator.generate_live_batch(index)));
    let distinct_count = count_by(&events, |event| &event.event_id).len();
    assert_eq!(count_by(&events, |event| event).len(), distinct_count);
    assert_share(events.len() - distinct_count, events.len(), 0.005);
    let end = generator.history_range().end;
    assert_share(events.iter().filter(|event| event.timestamp < end).count(), events.len(), 0.05);
    assert!(events.iter().all(|event| event.timestamp >= end - 2 * MICROS_PER_DAY));
    assert_share(count_by(&events, |event| event.event_type.as_str())["impression"], events.len(), 0.8);
    let history_ids: HashSet<OwnedId> = collect_history(&generator).into_iter().map(|event| event.event_id).collect();
    assert!(events.iter().all(|event| !history_ids.contains(&event.event_id)));
}

#[test]
fn nightly_file_repeats_and_corrects_the_live_feed() {
    let generator = build_generator(100_000, Config::default());
    let live = collect_events((0..50).map(|index| generator.generate_live_batch(index)));
    let live: HashMap<_, _> = live
        .iter()
        .map(|event| ((&event.user_id, event.timestamp, &event.event_type, &event.event_id), event))
        .collect();
    let nightly = collect_events([generator.generate_nightly_part(50_000, 0)].into_iter());
    assert_eq!(count_by(&nightly, |event| &event.event_id).len(), 50_000);
    let outcomes = count_by(&nightly, |event| {
        live.get(&(&event.user_id, event.timestamp, &event.event_type, &event.event_id)).map(|&copy| copy == event)
    });
    assert_share(outcomes[&None], nightly.len(), 0.025);
    assert_share(outcomes[&Some(false)], nightly.len(), 0.01);
}

#[test]
fn invalid_parameters_are_named() {
    let error = Generator::new(Config { event_type_count: 3, ..Config::default() }).err().unwrap();
    assert!(error.message.contains("event_type_count"));
}

#[test]
fn wide_logs_have_mostly_tiny_users_unique_auctions_and_consistent_attributes() {
    let generator = build_generator(100_000, Config { bot_count: 0, ..Config::from_shape(Shape::Wide) });
    let events = collect_history(&generator);
    assert_eq!(generator.schema().properties.len(), 21);
    let user_sizes = count_by(&events, |event| &event.user_id);
    assert_share(user_sizes.values().filter(|size| **size <= 5).count(), user_sizes.len(), 0.75);

    let count_values = |names: &[&str]| {
        let values = events.iter().map(|event| names.iter().map(|name| event.properties.get(*name)).collect());
        values.flat_map(|values: Option<Vec<_>>| values).collect::<HashSet<_>>().len()
    };
    assert_eq!(count_values(&["auction_id"]), count_by(&events, |event| event.event_type.as_str())["impression"]);
    for [key, attribute] in [["campaign", "advertiser"], ["creative", "campaign"], ["city", "country"]] {
        assert_eq!(count_values(&[key]), count_values(&[key, attribute]), "{key} determines {attribute}");
    }
    assert!(count_values(&["campaign"]) > 5_000);
}
