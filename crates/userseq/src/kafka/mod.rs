//! Copies a Kafka topic into a dataset, exactly once. `docs/sources.md` describes the guarantees.
//!
//! Invariants:
//! - The catalog alone stores offsets. Each batch commits only if they are still those at which it was read, so a
//!   consumer that was paused, duplicated or restarted cannot commit a message again.
//! - A partition's offset is stored before its first message is read, and a partition that was added after the source's
//!   first run starts at 0. So every message that Kafka deletes unread lies between a known offset and the oldest one.
//! - An offset passes an invalid message only after the dead-letter topic has acknowledged its copy.
//!
//! Any assignment of partitions is therefore safe, and workers may be cancelled and restarted at any point.

mod connection;
mod dead_letter;
mod decode;
mod metrics;
mod probe;
mod reader;
mod worker;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, Interval, MissedTickBehavior};
use userseq_client::Client;
use userseq_formats::{Format, ReadOptions};
use userseq_model::{ErrorCode, OffsetRange, OffsetUpdate};

use self::connection::TopicConnection;
pub use self::connection::{Topic, create_client_config};
pub use self::dead_letter::DeadLetterTopic;
pub use self::metrics::serve_metrics;
use self::reader::{NEW_SOURCE_ADVICE, Position, Positions};
use self::worker::{Stop, Worker};

/// Lets the consumer that won a conflict get ahead, so that two consumers do not keep repeating each other's work.
const CONFLICT_DELAY: Duration = Duration::from_secs(2);
/// How long an added partition is left to another consumer that turns out to read it, and may since have stopped.
const CONTEST_TIMEOUT: Duration = Duration::from_secs(60);
const METADATA_INTERVAL: Duration = Duration::from_secs(10);
/// The key, in the source of partition counts, of the count when consumers first divided the topic. A partition that is
/// added later belongs to whoever reads its number modulo that.
const DIVIDED_COUNT_KEY: u32 = 0;
/// The key of the count when the source was first read.
const INITIAL_COUNT_KEY: u32 = 1;
/// The key of the hash of the topic's id. It reveals a recreated topic that lacks the messages with stored checksums.
const TOPIC_ID_KEY: u32 = 2;

/// What this process has committed.
#[derive(Clone, Default, Serialize)]
pub struct Summary {
    /// The sequence of the last batch.
    pub sequence: Option<u64>,
    event_count: u64,
    conflict_count: u64,
    dead_letter_count: u64,
    #[serde(skip)]
    has_identity_warning: bool,
}

/// One consumer of one topic.
pub struct Consumer {
    pub client: Client,
    pub dataset: String,
    /// The name under which the offsets are stored.
    pub source: String,
    pub topic: Topic,
    /// Empty for all partitions.
    pub partitions: BTreeSet<u32>,
    pub worker_count: usize,
    pub options: ReadOptions,
    pub dead_letter_topic: Option<DeadLetterTopic>,
    pub stops_at_end: bool,
    pub summary: Mutex<Summary>,
}

impl Consumer {
    /// Consumes the topic. It may be cancelled at any point.
    pub async fn run(self: &Arc<Self>) -> Result<()> {
        let connection = TopicConnection::open_without_log(&self.topic)?;
        let mut topic_partitions = connection.list_partitions()?;
        // The clients and the timers outlive the workers, which every conflict restarts.
        let clients = Vec::from_iter((0..self.worker_count).map(|index| self.client.prefer_url(index)));
        let mut metadata_timer = tokio::time::interval_at(Instant::now() + METADATA_INTERVAL, METADATA_INTERVAL);
        metadata_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut contested_partitions, mut contest_deadline) = (BTreeSet::<u32>::new(), Instant::now());
        loop {
            if let Some(partition) = self.partitions.difference(&topic_partitions).next() {
                bail!("topic {:?} has no partition {partition}", self.topic.name);
            }
            let initial_count = self.record_partition_count(INITIAL_COUNT_KEY, topic_partitions.len()).await?;
            let mut partitions = Vec::from_iter(topic_partitions.iter().copied());
            if !self.partitions.is_empty() {
                let divided_count = self.record_partition_count(DIVIDED_COUNT_KEY, topic_partitions.len()).await?;
                partitions.retain(|partition| {
                    let is_inherited = self.partitions.contains(&(partition % divided_count));
                    self.partitions.contains(partition) || (is_inherited && !contested_partitions.contains(partition))
                });
            }
            tokio::select! {
                stop = self.run_workers(partitions, initial_count, &clients) => {
                    let Stop::Conflict(partitions) = stop? else { return Ok(()) };
                    if partitions.is_empty() {
                        eprintln!("warning: the offsets of dataset {:?} were reset; resuming at the stored ones", self.dataset);
                    } else {
                        eprintln!("warning: another consumer has committed these messages; resuming at its offsets");
                    }
                    // The other consumer may stop before the end, so `stops_at_end` leaves it no partition.
                    if !self.partitions.is_empty() && !self.stops_at_end {
                        if contested_partitions.is_empty() {
                            contest_deadline = Instant::now() + CONTEST_TIMEOUT;
                        }
                        contested_partitions.extend(partitions.difference(&self.partitions));
                    }
                    tokio::time::sleep(CONFLICT_DELAY).await;
                }
                () = tokio::time::sleep_until(contest_deadline), if !contested_partitions.is_empty() => contested_partitions.clear(),
                partitions = wait_for_other_partitions(&connection, &topic_partitions, &mut metadata_timer) => topic_partitions = partitions,
                () = connection.discard_events() => {}
            }
        }
    }

    /// Returns once every worker has reached the end, or one has stopped for another reason.
    async fn run_workers(
        self: &Arc<Self>,
        partitions: Vec<u32>,
        initial_count: u32,
        clients: &[Client],
    ) -> Result<Stop> {
        let mut workers = JoinSet::new();
        for (index, client) in clients.iter().cloned().enumerate().take(partitions.len()) {
            let partitions = partitions.iter().copied().skip(index).step_by(self.worker_count).collect();
            workers.spawn(Worker { consumer: Arc::clone(self), client, partitions, initial_count }.run());
        }
        while let Some(outcome) = workers.join_next().await {
            if let conflict @ Stop::Conflict(_) = outcome?? {
                return Ok(conflict);
            }
        }
        Ok(Stop::ReachedEnd)
    }

    /// Fails if the source has another id than `topic_id`, and otherwise returns the stored one. A first id is stored only
    /// if `is_verified`, so that a run against a wrong topic does not exclude the right one.
    async fn check_topic_id(&self, topic_id: u32, is_verified: bool) -> Result<Option<u32>> {
        let stored_id = if is_verified {
            Some(self.record_partition_count(TOPIC_ID_KEY, topic_id as usize).await?)
        } else {
            let source = OffsetUpdate::name_partition_count_source(&self.source);
            self.client.get_offsets(&self.dataset, &source).await?.get(&TOPIC_ID_KEY).map(|id| *id as u32)
        };
        ensure!(
            stored_id.is_none_or(|id| id == topic_id),
            "topic {:?} was recreated or is in another Kafka cluster: its id differs from that of the topic which was read; {NEW_SOURCE_ADVICE}",
            self.topic.name
        );
        Ok(stored_id)
    }

    /// Stores `count` under `key` unless a number is stored there, and returns the stored one.
    async fn record_partition_count(&self, key: u32, count: usize) -> Result<u32> {
        let source = OffsetUpdate::name_partition_count_source(&self.source);
        loop {
            if let Some(&stored_count) = self.client.get_offsets(&self.dataset, &source).await?.get(&key) {
                return Ok(u32::try_from(stored_count.max(1))?);
            }
            let range =
                OffsetRange { partition: key, from: None, to: count as u64, checksum: None, leader_epoch: None };
            let update = OffsetUpdate { source: source.clone(), partitions: vec![range] };
            match self
                .client
                .send_events_with_offsets(&self.dataset, Format::Ndjson.content_type(), Bytes::new(), &update)
                .await
            {
                Err(error) if error.code() != Some(ErrorCode::Conflict) => return Err(error.into()),
                _ => {}
            }
        }
    }

    async fn fetch_positions(&self) -> Result<Positions> {
        let mut sources = self.client.list_offsets(&self.dataset, None).await?;
        let checksums = sources.remove(&OffsetUpdate::name_checksum_source(&self.source)).unwrap_or_default();
        let epochs = sources.remove(&OffsetUpdate::name_leader_epoch_source(&self.source)).unwrap_or_default();
        let positions = sources.remove(&self.source).into_iter().flatten().map(|(partition, next_offset)| {
            let [checksum, leader_epoch] = [&checksums, &epochs].map(|values| Some(*values.get(&partition)? as u32));
            (partition, Position { next_offset, checksum, leader_epoch })
        });
        Ok(positions.collect())
    }
}

async fn wait_for_other_partitions(
    connection: &TopicConnection,
    known_partitions: &BTreeSet<u32>,
    timer: &mut Interval,
) -> BTreeSet<u32> {
    loop {
        timer.tick().await;
        match connection.list_partitions() {
            Ok(partitions) if partitions != *known_partitions => return partitions,
            Ok(_) => {}
            Err(error) => eprintln!("warning: {error:#}"),
        }
    }
}
