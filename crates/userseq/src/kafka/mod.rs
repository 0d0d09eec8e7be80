//! Copies a Kafka topic into a dataset, exactly once. `docs/sources.md` describes the guarantees.
//!
//! Invariants:
//! - The catalog alone stores offsets. Each batch commits only if they are still those at which it was read, so a
//!   consumer that was paused, duplicated or restarted cannot commit a message again.
//! - An offset passes an invalid message only after the dead-letter topic has acknowledged its copy.
//!
//! Any assignment of partitions is therefore safe, and workers may be cancelled and restarted at any point.

mod connection;
mod dead_letter;
mod decode;
mod metrics;
mod reader;
mod worker;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;
use userseq_client::Client;
use userseq_formats::{Format, ReadOptions};
use userseq_model::{ErrorCode, OffsetRange, OffsetUpdate};

use self::connection::TopicConnection;
pub use self::connection::{Topic, create_client_config};
pub use self::dead_letter::DeadLetterTopic;
pub use self::metrics::serve_metrics;
use self::reader::{Position, Positions};
use self::worker::{Stop, Worker};

/// Lets the consumer that won a conflict get ahead, so that two consumers do not keep repeating each other's work.
const CONFLICT_DELAY: Duration = Duration::from_secs(2);
/// How long an added partition is left to another consumer that turns out to read it, and may since have stopped.
const CONTEST_TIMEOUT: Duration = Duration::from_secs(60);
const METADATA_INTERVAL: Duration = Duration::from_secs(10);

/// What this process has committed.
#[derive(Clone, Default, Serialize)]
pub struct Summary {
    /// The sequence of the last batch.
    pub sequence: Option<u64>,
    event_count: u64,
    conflict_count: u64,
    dead_letter_count: u64,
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
        let connection = TopicConnection::open(&self.topic)?;
        let mut topic_partitions = connection.list_partitions()?;
        if let Some(partition) = self.partitions.difference(&topic_partitions).next() {
            bail!("topic {:?} has no partition {partition}", self.topic.name);
        }
        let first_count = self.fetch_first_partition_count(topic_partitions.len()).await?;
        let mut contested_partitions = BTreeSet::<u32>::new();
        loop {
            let is_assigned = |partition: &u32| {
                let is_inherited =
                    self.partitions.contains(&(partition % first_count)) && !contested_partitions.contains(partition);
                self.partitions.is_empty() || self.partitions.contains(partition) || is_inherited
            };
            let partitions = topic_partitions.iter().copied().filter(is_assigned).collect();
            tokio::select! {
                stop = self.run_workers(partitions) => {
                    let Stop::Conflict(partitions) = stop? else { return Ok(()) };
                    eprintln!("warning: another consumer has committed these messages; resuming at its offsets");
                    contested_partitions.extend(partitions.difference(&self.partitions).filter(|_| !self.partitions.is_empty()));
                    tokio::time::sleep(CONFLICT_DELAY).await;
                }
                () = tokio::time::sleep(CONTEST_TIMEOUT), if !contested_partitions.is_empty() => contested_partitions.clear(),
                partitions = wait_for_other_partitions(&connection, &topic_partitions) => topic_partitions = partitions,
            }
        }
    }

    /// Returns once every worker has reached the end, or one has stopped for another reason.
    async fn run_workers(self: &Arc<Self>, partitions: Vec<u32>) -> Result<Stop> {
        let mut workers = JoinSet::new();
        for index in 0..self.worker_count.min(partitions.len()) {
            let partitions = partitions.iter().copied().skip(index).step_by(self.worker_count).collect();
            workers.spawn(Worker { consumer: Arc::clone(self), index, partitions }.run());
        }
        while let Some(outcome) = workers.join_next().await {
            if let conflict @ Stop::Conflict(_) = outcome?? {
                return Ok(conflict);
            }
        }
        Ok(Stop::ReachedEnd)
    }

    /// Returns the number of partitions that the topic had when consumers first divided it, which is `count` if this is
    /// the first. A partition that is added later belongs to whoever reads its number modulo that.
    async fn fetch_first_partition_count(&self, count: usize) -> Result<u32> {
        let source = format!("{}#partitions", self.source);
        loop {
            let stored_count = self.client.get_offsets(&self.dataset, &source).await?.get(&0).copied();
            if self.partitions.is_empty() || stored_count.is_some() {
                return Ok(u32::try_from(stored_count.unwrap_or(count as u64).max(1))?);
            }
            let range = OffsetRange { partition: 0, from: None, to: count as u64, checksum: None };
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
        let positions = sources.remove(&self.source).into_iter().flatten().map(|(partition, next_offset)| {
            (partition, Position { next_offset, checksum: checksums.get(&partition).map(|checksum| *checksum as u32) })
        });
        Ok(positions.collect())
    }
}

async fn wait_for_other_partitions(connection: &TopicConnection, known_partitions: &BTreeSet<u32>) -> BTreeSet<u32> {
    loop {
        tokio::time::sleep(METADATA_INTERVAL).await;
        match connection.list_partitions() {
            Ok(partitions) if partitions != *known_partitions => return partitions,
            Ok(_) => {}
            Err(error) => eprintln!("warning: {error:#}"),
        }
    }
}
