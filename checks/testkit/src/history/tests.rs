//! The checks can fail: each planted fault in a valid history is reported under its guarantee.

use userseq_model::{CountRow, MICROS_PER_SECOND, QueryResult, QueryStats};

use super::*;
use crate::cases::{create_schema, parse_events};

fn create_read(second: i64, snapshot: u64, event_count: u64) -> Read {
    let row = CountRow {
        group: Vec::new(),
        period: None,
        measures: Vec::new(),
        events: event_count,
        users: 1,
        sum: None,
        open: false,
        partial: false,
    };
    let response = QueryResponse {
        snapshot,
        watermark: (second - 1) * MICROS_PER_SECOND,
        complete_until: None,
        open: false,
        lag_seconds: 1.0,
        result: QueryResult::Count { rows: vec![row], truncated: false },
        warnings: Vec::new(),
        stats: QueryStats { event_count, ..QueryStats::default() },
    };
    let sent_at = second * MICROS_PER_SECOND;
    Read { node: "a".into(), query_json: r#"{"type": "count"}"#.into(), sent_at, received_at: sent_at + 1, response }
}

/// Two events commit at second 10 and one more at second 20; queries follow at seconds 15 and 25.
fn create_valid_history() -> History {
    let mut history = History::new(create_schema());
    for (sequence, second, notation) in [(1, 10, "V@1 V@2"), (2, 20, "V@1 V@3")] {
        let batches = vec![EventBatch::from_events(&history.schema, &parse_events("user", notation))];
        let sent_at = second * MICROS_PER_SECOND;
        let acknowledgements = vec![Acknowledgement { sequence, event_count: 2, received_at: sent_at + 1 }];
        history.writes.push(Write { kind: CommitKind::Live, batches, sent_at, acknowledgements });
    }
    history.reads = vec![create_read(15, 1, 2), create_read(25, 2, 3)];
    history
}

fn assert_reported(expected: Guarantee, plant_fault: impl FnOnce(&mut History)) {
    let mut history = create_valid_history();
    plant_fault(&mut history);
    let violations = history.find_violations();
    assert!(
        violations.iter().any(|violation| violation.guarantee == expected),
        "{expected:?} is not in {violations:?}"
    );
}

#[test]
fn accepts_a_valid_history() {
    let violations = create_valid_history().find_violations();
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn reports_lost_doubled_and_uncommitted_events() {
    assert_reported(Guarantee::ExactAnswer, |history| history.reads[1] = create_read(25, 2, 2));
    assert_reported(Guarantee::ExactAnswer, |history| history.reads[1] = create_read(25, 2, 4));
    assert_reported(Guarantee::ExactAnswer, |history| history.reads[1].response.stats.event_count = 2);
    assert_reported(Guarantee::ExactAnswer, |history| history.writes[1].acknowledgements.clear());
}

#[test]
fn reports_reused_changed_and_reordered_sequences() {
    assert_reported(Guarantee::OneSequencePerWrite, |history| history.writes[1].acknowledgements[0].sequence = 1);
    assert_reported(Guarantee::OneSequencePerWrite, |history| {
        let retry = Acknowledgement { sequence: 3, ..history.writes[0].acknowledgements[0] };
        history.writes[0].acknowledgements.push(retry);
    });
    assert_reported(Guarantee::CommitOrder, |history| history.writes[0].acknowledgements[0].sequence = 3);
}

#[test]
fn reports_wrong_snapshots() {
    assert_reported(Guarantee::MonotonicReads, |history| history.reads.push(create_read(30, 1, 2)));
    assert_reported(Guarantee::SnapshotBounds, |history| history.reads[0] = create_read(15, 2, 3));
    for field in ["min_snapshot", "snapshot"] {
        assert_reported(Guarantee::SnapshotBounds, |history| {
            history.reads[0].query_json = format!(r#"{{"type": "count", "{field}": 2}}"#);
        });
    }
}

#[test]
fn reports_overstated_watermarks_and_understated_lag() {
    assert_reported(Guarantee::Watermark, |history| history.reads[1] = create_read(25, 1, 2));
    assert_reported(Guarantee::Watermark, |history| history.reads[1].response.watermark -= 3 * MICROS_PER_SECOND);
}

#[test]
fn reports_exports_with_other_events_or_answers() {
    let add_export = |history: &mut History, snapshot: u64, copy_count: usize, answered_count: u64| {
        let batches = vec![history.writes[0].batches[0].clone(); copy_count];
        let Read { query_json, response, .. } = create_read(15, 1, answered_count);
        history.exports.push(Export {
            has_generated_ids: true,
            source: "a".into(),
            snapshot,
            batches,
            answers: vec![(query_json, response)],
        });
    };
    let mut history = create_valid_history();
    add_export(&mut history, 1, 1, 2);
    assert!(history.find_violations().is_empty());
    assert_reported(Guarantee::ExactExport, |history| add_export(history, 2, 1, 3));
    assert_reported(Guarantee::ExactExport, |history| add_export(history, 1, 2, 2));
    assert_reported(Guarantee::ExactExport, |history| add_export(history, 1, 1, 3));
}

#[test]
fn reports_complete_until_that_follows_a_future_event_or_misses_a_past_one() {
    assert_reported(Guarantee::Completeness, |history| history.reads[0].response.complete_until = Some(0));
    assert_reported(Guarantee::Completeness, |history| history.writes[0].batches[0].timestamps[0] = 0);
    assert_reported(Guarantee::Completeness, |history| history.reads[0].response.open = true);
}

#[test]
fn a_refusal_needs_a_snapshot_whose_variance_exceeds_the_limit() {
    for (user_event_count, violation_count) in [(1, 1), (10, 0)] {
        let mut history = create_valid_history();
        let notation =
            Vec::from_iter((0..user_event_count).map(|second| format!("P$9000000000000@{second}"))).join(" ");
        let batches = vec![EventBatch::from_events(&history.schema, &parse_events("buyer", &notation))];
        let (sent_at, event_count) = (30 * MICROS_PER_SECOND, user_event_count);
        let acknowledgements = vec![Acknowledgement { sequence: 3, event_count, received_at: sent_at + 1 }];
        history.writes.push(Write { kind: CommitKind::Live, batches, sent_at, acknowledgements });
        let query_json = r#"{"type": "count", "measures": ["revenue"]}"#.to_owned();
        history.refused_reads.push(RefusedRead { node: "a".into(), query_json, sent_at, received_at: sent_at + 2 });
        assert_eq!(history.find_violations().len(), violation_count, "{user_event_count} events");
    }
}
