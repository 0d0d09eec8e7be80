//! Every request of a run in time order, for matching slow ones with faults and logs.

use std::time::{SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

use crate::feed::Feed;
use crate::queries::Measurement;
use crate::visibility::SnapshotHistory;

/// Returns CSV with a row for each query, each acknowledgement and each wait for visibility. A miss has no duration.
pub fn format_timeline(measurements: &[Measurement], feeds: &[Feed], history: &SnapshotHistory) -> String {
    let queries = measurements.iter().map(|query| (query.due_time, query.shape, query.latency_seconds));
    let batches = feeds.iter().flat_map(|feed| &feed.batches).flat_map(|batch| {
        [
            (batch.scheduled_at, "acknowledgement", Some(batch.get_latency_seconds())),
            (batch.acknowledged_at, "visibility", history.measure_lag(batch)),
        ]
    });
    let mut rows: Vec<_> = queries.chain(batches).collect();
    rows.sort_by_key(|(start_time, ..)| *start_time);
    let (now, unix_now) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default());
    let lines = rows.into_iter().map(|(start_time, kind, seconds)| {
        let unix_seconds = unix_now.saturating_sub(now - start_time).as_secs_f64();
        format!("{unix_seconds:.3},{kind},{}\n", seconds.map(|seconds| format!("{seconds:.4}")).unwrap_or_default())
    });
    std::iter::once("start_unix_seconds,kind,seconds\n".to_owned()).chain(lines).collect()
}
