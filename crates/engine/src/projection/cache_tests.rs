use std::sync::Arc;

use userseq_model::Timestamp;

use super::cache::{Extent, Origin, Projection, ProjectionCache, Request, Subject};
use crate::MemoryPool;

/// Requests `day_count` days of 1,000 rows each, which end at time 0. Returns whether that was admitted.
fn request_days(cache: &ProjectionCache, day_count: usize) -> bool {
    let subject = &Subject { dataset_id: 1, event_types: vec!["view".to_owned()], key: None, parent: None };
    let extent = Extent { start_time: -(day_count as Timestamp), row_count: 1000 * day_count, hash_count: 1 };
    cache.advance_clock();
    let admission = cache.admit_request(&Request { subject, attributes: &[], extent, origin: Origin::Query });
    admission.inspect(|_| _ = cache.replace_projection(subject, None, &Arc::new(Projection::new(None)))).is_some()
}

fn create_projected_cache(capacity_bytes: usize) -> ProjectionCache {
    let cache = ProjectionCache::new(MemoryPool::default(), capacity_bytes, None);
    assert_eq!((0..32).filter(|_| request_days(&cache, 30)).count(), 30);
    cache
}

fn list_start_times(cache: &ProjectionCache) -> Vec<Timestamp> {
    cache.list_projections().into_iter().map(|(.., start_time)| start_time).collect()
}

#[test]
fn requests_that_exceed_the_capacity_change_no_projection() {
    let cache = create_projected_cache(200_000);
    assert!((0..40).all(|_| !request_days(&cache, 390)));
    assert!(request_days(&cache, 30));
    assert_eq!(list_start_times(&cache), [-30]);
}

#[test]
fn a_far_longer_range_extends_a_projection_only_once_it_is_frequent() {
    let cache = create_projected_cache(usize::MAX);
    assert!(request_days(&cache, 45));
    assert!((0..4).all(|_| !request_days(&cache, 390) && request_days(&cache, 30)));
    assert_eq!(list_start_times(&cache), [-45]);
    assert!(request_days(&cache, 390));
    assert_eq!(list_start_times(&cache), [-390]);
}

#[test]
fn a_projection_expires_after_many_scans_without_a_request() {
    let cache = create_projected_cache(usize::MAX);
    for expected_count in [1, 0] {
        (0..15_000).for_each(|_| cache.advance_clock());
        cache.expire_projections();
        assert_eq!(cache.list_projections().len(), expected_count);
    }
}
