//! The live feed: generated batches, sent with retries until each is acknowledged.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use tokio::time::Instant;
use userseq_formats::{Format, WriteOptions, encode_batches};

use crate::feed_record::BatchRange;
use crate::{BenchDataset, Result};

const MIN_RESERVED_BATCH_COUNT: u64 = 256;
/// A reservation covers at least this much of a schedule, and is renewed when half of it is used.
const RESERVED_SECONDS: f64 = 10.0;
/// The batches in flight are bounded to this many seconds of the feed, and so is the driver's memory while the cluster
/// takes no writes. Delayed batches still count from their due times.
const MAX_IN_FLIGHT_SECONDS: f64 = 3.0;
const MIN_CONCURRENCY: usize = 256;
/// Each request in flight takes a connection.
const MAX_CONCURRENCY_PER_NODE: usize = 256;
const ZSTD_LEVEL: i32 = 1;

/// The encoding of request bodies.
#[derive(Clone, Copy, Debug)]
pub struct BodyEncoding {
    /// The format of the events.
    pub format: Format,
    /// Whether the body is compressed with zstd.
    pub is_compressed: bool,
}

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

/// The batches that one driver sent in one format.
pub struct Feed {
    pub format: Format,
    pub range: BatchRange,
    pub batches: Vec<Acknowledgement>,
    pub start_time: Instant,
    /// When the schedule ended, or without one, when the last batch was acknowledged.
    pub end_time: Instant,
    /// The batches that were due before `end_time` and never sent, because too many were in flight.
    pub unsent_batch_count: u64,
    /// The number of responses with status 429.
    pub refusal_count: u64,
}

/// Sends the batches of `range`, which starts empty.
pub struct FeedSender<'a> {
    pub dataset: &'a BenchDataset,
    pub range: BatchRange,
    pub encoding: BodyEncoding,
}

impl FeedSender<'_> {
    /// Sends this driver's share of `batch_rate` evenly spaced batches a second, from `start_time` until the time that
    /// `end` returns. Then waits for the batches in flight.
    pub async fn send_on_schedule(
        &self,
        batch_rate: f64,
        start_time: Instant,
        end: impl Future<Output = Instant> + Clone,
    ) -> Result<Feed> {
        let BatchRange { base_index, shard, .. } = self.range;
        let due_times = (0..).map(|position| self.range.get_batch_index(position) - base_index);
        let due_times = due_times.map(|index| start_time + Duration::from_secs_f64(index as f64 / batch_rate));
        let schedule = stream::iter(due_times.clone()).then(async |due_time| {
            tokio::time::sleep_until(due_time).await;
            Some(due_time)
        });
        let own_rate = batch_rate / shard.count as f64;
        let concurrency = ((own_rate * MAX_IN_FLIGHT_SECONDS) as usize)
            .clamp(MIN_CONCURRENCY, MAX_CONCURRENCY_PER_NODE * self.dataset.writers.len());
        let reserved_count = (own_rate * RESERVED_SECONDS) as u64;
        let feed = self.send_batches(schedule.take_until(end.clone()), concurrency, reserved_count).await?;
        let end_time = end.await;
        let due_count = due_times.take_while(|due_time| *due_time < end_time).count() as u64;
        Ok(Feed { start_time, end_time, unsent_batch_count: due_count.saturating_sub(feed.range.batch_count), ..feed })
    }

    /// Sends one batch for each item of `schedule`, with at most `concurrency` in flight and about `reserved_count`
    /// reserved ahead. An item is the time from which the batch's latency counts; `None` means from when it is sent.
    pub async fn send_batches(
        &self,
        schedule: impl Stream<Item = Option<Instant>>,
        concurrency: usize,
        reserved_count: u64,
    ) -> Result<Feed> {
        let (start_time, earlier_refusal_count) = (Instant::now(), self.dataset.count_write_refusals());
        let (started_count, batch_limit) = (watch::Sender::new(0), watch::Sender::new(0));
        let start_batch = async |(scheduled_at, position): (Option<Instant>, u64)| {
            started_count.send_replace(position + 1);
            batch_limit.subscribe().wait_for(|limit| position < *limit).await.expect("the sender is in scope");
            Ok(send_batch(self.dataset, self.range.get_batch_index(position), self.encoding, scheduled_at))
        };
        let requests = schedule.zip(stream::iter(0..)).then(start_batch).try_buffer_unordered(concurrency);
        let reservations = self.reserve_batches(reserved_count, started_count.subscribe(), &batch_limit);
        let batches: Vec<_> = match select(pin!(requests.try_collect()), pin!(reservations)).await {
            Either::Left((outcome, _)) => outcome?,
            Either::Right((Err(error), _)) => return Err(error),
        };
        let range = BatchRange { batch_count: batches.len() as u64, ..self.range };
        let (end_time, refusal_count) = (Instant::now(), self.dataset.count_write_refusals() - earlier_refusal_count);
        self.dataset.record_feed(range, true).await?;
        let format = self.encoding.format;
        Ok(Feed { format, range, batches, start_time, end_time, unsent_batch_count: 0, refusal_count })
    }

    /// Keeps `batch_limit` ahead of `started_count`, so that no batch waits for its reservation.
    async fn reserve_batches(
        &self,
        min_reserved_count: u64,
        mut started_count: watch::Receiver<u64>,
        batch_limit: &watch::Sender<u64>,
    ) -> Result<std::convert::Infallible> {
        loop {
            let position = *started_count.borrow();
            let margin = MIN_RESERVED_BATCH_COUNT.max(min_reserved_count).max(position / 4);
            self.dataset.record_feed(BatchRange { batch_count: position + margin, ..self.range }, false).await?;
            batch_limit.send_replace(position + margin);
            started_count.wait_for(|count| *count > position + margin / 2).await.expect("the sender is in scope");
        }
    }
}

/// Generates, encodes and commits the live batch `batch_index` on a task of its own.
pub async fn send_batch(
    dataset: &BenchDataset,
    batch_index: u64,
    BodyEncoding { format, is_compressed }: BodyEncoding,
    scheduled_at: Option<Instant>,
) -> Result<Acknowledgement> {
    let client = dataset.writers[batch_index as usize % dataset.writers.len()].clone();
    let (name, generator) = (dataset.name.clone(), Arc::clone(&dataset.generator));
    let task = tokio::spawn(async move {
        let schema = generator.schema();
        let body =
            encode_batches(&[generator.generate_live_batch(batch_index)], format, &schema, WriteOptions::default());
        let mut body = body.map_err(userseq_model::Error::from)?;
        if is_compressed {
            body = zstd::bulk::compress(&body, ZSTD_LEVEL).expect("compression in memory cannot fail");
        }
        let scheduled_at = scheduled_at.unwrap_or_else(Instant::now);
        let commit = client.send_events(&name, format.content_type(), body.into(), None).await?;
        let (sequence, event_count) = (commit.sequence, commit.event_count);
        Ok(Acknowledgement { batch_index, sequence, event_count, scheduled_at, acknowledged_at: Instant::now() })
    });
    task.await?
}
