//! The live feed: generated batches, sent with retries until each is acknowledged.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use userseq_formats::{Format, WriteOptions, encode_batches};

use crate::{BenchDataset, Result};

const MIN_RESERVED_BATCH_COUNT: u64 = 256;

/// A committed live batch.
#[derive(Clone, Copy)]
pub struct Acknowledgement {
    pub batch_index: u64,
    pub sequence: u64,
    pub event_count: u64,
    pub scheduled_at: Instant,
    pub acknowledged_at: Instant,
}

impl Acknowledgement {
    pub fn get_latency_seconds(&self) -> f64 {
        (self.acknowledged_at - self.scheduled_at).as_secs_f64()
    }
}

/// The batches that were sent in one format.
pub struct Feed {
    pub format: Format,
    pub batches: Vec<Acknowledgement>,
    pub elapsed: Duration,
}

/// Sends one batch, starting with `first_index`, for each item of `schedule`, with at most `concurrency` in flight.
/// An item is the time from which the batch's latency counts; `None` means from when it is sent.
pub async fn run_feed(
    dataset: &BenchDataset,
    first_index: u64,
    format: Format,
    schedule: impl Stream<Item = Option<Instant>>,
    concurrency: usize,
) -> Result<Feed> {
    let start_time = Instant::now();
    let reserved_count = std::cell::Cell::new(first_index);
    let reserve_batch = async |(scheduled_at, index): (Option<Instant>, u64)| {
        if index == reserved_count.get() {
            reserved_count.set(index + MIN_RESERVED_BATCH_COUNT.max((index - first_index) / 4));
            dataset.reserve(|extent| extent.live_batch_count = reserved_count.get()).await?;
        }
        Ok(send_batch(dataset, index, format, scheduled_at))
    };
    let requests = schedule.zip(stream::iter(first_index..)).then(reserve_batch);
    let batches = requests.try_buffer_unordered(concurrency).try_collect().await?;
    Ok(Feed { format, batches, elapsed: start_time.elapsed() })
}

/// Yields the send times of `batch_rate` evenly spaced batches a second, each when it is due.
pub fn schedule_evenly(batch_rate: f64) -> impl Stream<Item = Option<Instant>> {
    let start_time = Instant::now();
    let due_times = (0u64..).map_while(move |index| Duration::try_from_secs_f64(index as f64 / batch_rate).ok());
    stream::iter(due_times).then(move |offset| async move {
        tokio::time::sleep_until(start_time + offset).await;
        Some(start_time + offset)
    })
}

/// Generates, encodes and commits the live batch `batch_index` on a task of its own.
pub async fn send_batch(
    dataset: &BenchDataset,
    batch_index: u64,
    format: Format,
    scheduled_at: Option<Instant>,
) -> Result<Acknowledgement> {
    let client = dataset.writers[batch_index as usize % dataset.writers.len()].clone();
    let (name, generator) = (dataset.name.clone(), Arc::clone(&dataset.generator));
    let task = tokio::spawn(async move {
        let batches = [generator.generate_live_batch(batch_index)];
        let body = encode_batches(&batches, format, &generator.schema(), WriteOptions::default());
        let body = body.map_err(userseq_model::Error::from)?.into();
        let scheduled_at = scheduled_at.unwrap_or_else(Instant::now);
        let commit = client.send_events(&name, format.content_type(), body, None).await?;
        let (sequence, event_count) = (commit.sequence, commit.event_count);
        Ok(Acknowledgement { batch_index, sequence, event_count, scheduled_at, acknowledged_at: Instant::now() })
    });
    task.await?
}
