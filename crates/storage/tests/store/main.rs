//! Tests of the public interface against a simple model.

mod caching;
mod compatibility;
mod concurrency;
mod corruption;
mod crashes;
mod deletions;
mod event_types;
mod generated_ids;
mod histories;
mod kept_columns;
mod large_ties;
mod large_users;
mod late_events;
mod late_repeats;
mod live_duplicates;
mod live_steps;
mod maintenance;
mod migrated_ids;
mod model;
mod prepared_merges;
mod property_order;
mod scan;
mod slices;
mod wide;
mod wide_events;
mod windows;
