//! The guarantees on answers.

use anyhow::{Result, bail, ensure};
use userseq_model::{MICROS_PER_SECOND, MIN_TIMESTAMP, Query, format_timestamp};
use userseq_reference::Dataset;

use super::{Guarantee, History, LatestTimestamps, Read, RefusedRead, Violation};
use crate::{check_result, parse_query};

/// `lag_seconds` may be rounded to milliseconds.
const LAG_ROUNDING_MICROS: i64 = 1_000;

fn describe_violation(guarantee: Guarantee, read: &Read, cause: &str) -> Violation {
    let Read { node, query_json, response, .. } = read;
    let received_at = format_timestamp(read.received_at);
    let message =
        format!("{node} answered at {received_at} from snapshot {}: {cause}; query {query_json}", response.snapshot);
    Violation { guarantee, message }
}

pub(super) fn check_read(
    history: &History,
    dataset: &Dataset,
    latest_timestamps: &LatestTimestamps,
    read: &Read,
) -> Vec<Violation> {
    let check_completeness = |query: &Query| match read.sent_at >= history.upgraded_at {
        true => latest_timestamps.check_response(query, &read.response),
        false => Ok(()),
    };
    let outcomes = match parse_query(&read.query_json, &history.schema) {
        Ok(ref query) => vec![
            (Guarantee::ExactAnswer, check_answer(dataset, query, read)),
            (Guarantee::SnapshotBounds, check_snapshot_bounds(history, query, read)),
            (Guarantee::Watermark, check_watermark(history, read)),
            (Guarantee::Completeness, check_completeness(query)),
        ],
        Err(error) => vec![(Guarantee::ExactAnswer, Err(anyhow::Error::new(error).context("the query is invalid")))],
    };
    let errors = outcomes.into_iter().filter_map(|(guarantee, outcome)| Some((guarantee, outcome.err()?)));
    errors.map(|(guarantee, error)| describe_violation(guarantee, read, &format!("{error:#}"))).collect()
}

fn check_answer(dataset: &Dataset, query: &Query, read: &Read) -> Result<()> {
    let response = &read.response;
    check_result(
        query,
        &dataset.run_query(query, response.snapshot, response.get_complete_until())?,
        &response.result,
    )?;
    let (expected_count, actual_count) = (dataset.count_events(response.snapshot), response.stats.event_count);
    ensure!(actual_count == expected_count, "stats.event_count is {actual_count}, expected {expected_count}");
    Ok(())
}

/// A refusal names no snapshot, so the reference must exceed the limit of a variance in one that the query could read.
pub(super) fn check_refusal(history: &History, dataset: &Dataset, read: &RefusedRead) -> Option<Violation> {
    let RefusedRead { node, query_json, sent_at, received_at } = read;
    let is_required = parse_query(query_json, &history.schema).is_ok_and(|query| {
        let earlier_reads = history.reads.iter().filter(|other| other.node == *node && other.received_at < *sent_at);
        let oldest = earlier_reads.map(|other| other.response.snapshot).chain(query.min_snapshot).max().unwrap_or(0);
        let sent_writes = history.iter_acknowledged().filter(|(write, _)| write.sent_at <= *received_at);
        let sequences = sent_writes.map(|(_, reply)| reply.sequence).filter(|sequence| *sequence > oldest);
        let snapshots = query.snapshot.map_or_else(|| sequences.chain([oldest]).collect(), |snapshot| vec![snapshot]);
        snapshots.into_iter().rev().any(|snapshot| {
            dataset.run_query(&query, snapshot, MIN_TIMESTAMP).is_err_and(|error| error.message.contains("variance"))
        })
    });
    let message =
        format!("{node} refused at {} a query that has an answer: {query_json}", format_timestamp(*received_at));
    (!is_required).then_some(Violation { guarantee: Guarantee::ExactAnswer, message })
}

fn check_snapshot_bounds(history: &History, query: &Query, read: &Read) -> Result<()> {
    let snapshot = read.response.snapshot;
    ensure!(query.min_snapshot.is_none_or(|sequence| sequence <= snapshot), "the snapshot is below min_snapshot");
    ensure!(query.snapshot.is_none_or(|sequence| sequence == snapshot), "the snapshot is not the requested one");
    for (write, acknowledgement) in history.iter_acknowledged() {
        if acknowledgement.sequence <= snapshot && write.sent_at > read.received_at {
            bail!("sequence {} was given to a write that was sent later", acknowledgement.sequence);
        }
    }
    Ok(())
}

fn check_watermark(history: &History, read: &Read) -> Result<()> {
    let (response, watermark) = (&read.response, format_timestamp(read.response.watermark));
    for (_, acknowledgement) in history.iter_acknowledged() {
        let is_before_watermark = acknowledgement.received_at + history.clock_tolerance < response.watermark;
        if is_before_watermark && acknowledgement.sequence > response.snapshot {
            let (sequence, received_at) = (acknowledgement.sequence, format_timestamp(acknowledgement.received_at));
            bail!("sequence {sequence} was acknowledged at {received_at}, before the watermark {watermark}");
        }
    }
    ensure!(
        response.watermark <= read.received_at + history.clock_tolerance,
        "the watermark {watermark} is in the future"
    );
    let reported_now = response.watermark + (response.lag_seconds * MICROS_PER_SECOND as f64) as i64;
    let tolerance = history.clock_tolerance + LAG_ROUNDING_MICROS;
    ensure!(
        (read.sent_at - tolerance..=read.received_at + tolerance).contains(&reported_now),
        "the watermark {watermark} plus lag_seconds {} is not a time during the request",
        response.lag_seconds
    );
    Ok(())
}

pub(super) fn check_monotonic_reads(history: &History) -> Vec<Violation> {
    let asks_for_newest =
        |read: &&Read| parse_query(&read.query_json, &history.schema).is_ok_and(|query| query.snapshot.is_none());
    let violations = history.reads.iter().filter(asks_for_newest).filter_map(|read| {
        let newer_read = history.reads.iter().find(|other| {
            other.response.snapshot > read.response.snapshot
                && other.received_at < read.sent_at
                && other.node == read.node
        })?;
        let cause = format!("it had returned snapshot {} before", newer_read.response.snapshot);
        Some(describe_violation(Guarantee::MonotonicReads, read, &cause))
    });
    violations.collect()
}
