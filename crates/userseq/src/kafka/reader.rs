//! Reads batches of messages from explicit offsets, and notices when those no longer mean what they did.
//!
//! A topic that was recreated or truncated reuses its offsets. So whenever reading starts or was interrupted, it starts
//! one message early, and that message must have the checksum that was stored with the offset.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use futures::FutureExt;
use rdkafka::consumer::Consumer;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::OwnedMessage;
use rdkafka::{Message, Offset};
use userseq_model::OffsetUpdate;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::connection::{Topic, TopicConnection, read_offsets};

const BATCH_MESSAGE_COUNT: usize = 100_000;
const BATCH_BYTE_COUNT: usize = 16 << 20;
/// The longest wait for the first message of a batch.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// If nothing has been polled for this long, the process was paused or blocked, and the topic may have been replaced.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The checksum of an offset that holds no message, but the end of a transaction.
const NO_MESSAGE_CHECKSUM: u32 = 0;

/// How far a partition has been read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Position {
    pub next_offset: u64,
    /// The checksum of the previous offset, if it is known.
    pub checksum: Option<u32>,
}

pub(super) type Positions = BTreeMap<u32, Position>;

pub(super) struct TopicReader {
    connection: TopicConnection,
    topic: Topic,
    partitions: BTreeSet<u32>,
    /// The positions after all batches so far. A partition without one starts at its oldest message.
    positions: Positions,
    /// The partitions that have been read to their end since they were assigned.
    ended_partitions: BTreeSet<u32>,
    /// `None` while nothing is being fetched.
    last_poll_time: Option<Instant>,
}

fn compute_checksum(message: &OwnedMessage) -> u32 {
    let seed = message.timestamp().to_millis().unwrap_or(0).cast_unsigned();
    (xxh3_64_with_seed(message.payload().unwrap_or_default(), seed) as u32).max(NO_MESSAGE_CHECKSUM + 1)
}

impl TopicReader {
    pub fn open(topic: &Topic, partitions: BTreeSet<u32>, mut positions: Positions) -> Result<Self> {
        positions.retain(|partition, _| partitions.contains(partition));
        Ok(Self {
            connection: TopicConnection::open(topic)?,
            topic: topic.clone(),
            partitions,
            positions,
            ended_partitions: BTreeSet::new(),
            last_poll_time: None,
        })
    }

    pub fn positions(&self) -> &Positions {
        &self.positions
    }

    pub fn has_reached_end(&self) -> bool {
        self.ended_partitions.len() == self.partitions.len()
    }

    /// Waits for a message, and returns it with those that have already arrived behind it. The result may be empty.
    pub async fn read_batch(&mut self) -> Result<Vec<OwnedMessage>> {
        if self.last_poll_time.is_none() && !self.assign_partitions()? {
            tokio::time::sleep(POLL_TIMEOUT).await;
            return Ok(Vec::new());
        }
        let (mut messages, mut byte_count, mut last_indexes) = (Vec::new(), 0, BTreeMap::new());
        let mut next_event = tokio::time::timeout(POLL_TIMEOUT, self.receive()).await.ok();
        self.last_poll_time =
            self.last_poll_time.filter(|time| time.elapsed() < MAX_POLL_INTERVAL).map(|_| Instant::now());
        while let Some(event) = next_event.filter(|_| self.last_poll_time.is_some()) {
            match event {
                _ if self.connection.consumer.context().has_new_topic_id() => self.last_poll_time = None,
                Ok(message) if self.is_new(&message)? => {
                    last_indexes.insert(message.partition().cast_unsigned(), messages.len());
                    byte_count += message.payload().map_or(0, <[u8]>::len);
                    messages.push(message);
                }
                Ok(_) => {}
                Err(error) => self.handle_error(error)?,
            }
            let has_capacity = messages.len() < BATCH_MESSAGE_COUNT
                && byte_count < BATCH_BYTE_COUNT
                && last_indexes.len() < OffsetUpdate::MAX_PARTITION_COUNT;
            next_event = has_capacity.then(|| self.receive().now_or_never()).flatten();
        }
        for (partition, index) in last_indexes {
            let (next_offset, checksum) =
                (messages[index].offset().cast_unsigned() + 1, compute_checksum(&messages[index]));
            self.positions.insert(partition, Position { next_offset, checksum: Some(checksum) });
        }
        if self.last_poll_time.is_some() {
            self.pass_transaction_markers()?;
        }
        Ok(messages)
    }

    async fn receive(&self) -> KafkaResult<OwnedMessage> {
        Ok(self.connection.consumer.recv().await?.detach())
    }

    /// Returns whether `message` is past its partition's position. Otherwise it must be the one that was read before.
    fn is_new(&self, message: &OwnedMessage) -> Result<bool> {
        let (partition, offset) = (message.partition().cast_unsigned(), message.offset().cast_unsigned());
        match self.positions.get(&partition).filter(|position| offset < position.next_offset) {
            Some(position) if position.checksum != Some(compute_checksum(message)) => Err(self.describe_replacement(
                partition,
                format!("offset {offset} holds another message than the one that was read"),
            )),
            position => Ok(position.is_none()),
        }
    }

    /// A marker takes an offset but is not delivered. An offset before it would look lost once Kafka has deleted it.
    fn pass_transaction_markers(&mut self) -> Result<()> {
        for (partition, next_offset) in read_offsets(&self.connection.consumer.position()?) {
            if self.positions.get(&partition).is_none_or(|position| position.next_offset < next_offset) {
                self.positions.insert(partition, Position { next_offset, checksum: Some(NO_MESSAGE_CHECKSUM) });
            }
        }
        Ok(())
    }

    fn handle_error(&mut self, error: KafkaError) -> Result<()> {
        use RDKafkaErrorCode::*;
        match error {
            KafkaError::PartitionEOF(partition) => drop(self.ended_partitions.insert(partition.cast_unsigned())),
            // librdkafka looks for the coordinator of a group that it never joins.
            KafkaError::MessageConsumption(GroupAuthorizationFailed) => {}
            KafkaError::MessageConsumption(AutoOffsetReset) => self.last_poll_time = None,
            KafkaError::MessageConsumption(AllBrokersDown | BrokerTransportFailure | OperationTimedOut | Resolve) => {
                eprintln!("warning: {}; reconnecting", self.connection.consumer.context().explain_error(error));
                self.last_poll_time = None;
            }
            error => return Err(self.connection.consumer.context().explain_error(error)),
        }
        Ok(())
    }

    /// Starts to fetch at the positions. Returns `false` if the brokers do not answer.
    fn assign_partitions(&mut self) -> Result<bool> {
        if self.connection.consumer.assignment()?.count() > 0 {
            // A new client has no messages, errors or positions from before the interruption.
            let connection = TopicConnection::open(&self.topic)?;
            tokio::task::block_in_place(|| self.connection = connection);
        }
        self.ended_partitions.clear();
        let ranges = self.connection.fetch_offset_ranges(&self.partitions);
        let Ok(ranges) = ranges.inspect_err(|error| eprintln!("warning: {error:#}; retrying")) else {
            return Ok(false);
        };
        let mut offsets = Vec::new();
        for (partition, range) in ranges {
            offsets.push((partition, Offset::Offset(self.choose_first_offset(partition, range)?.cast_signed())));
        }
        self.connection.consumer.assign(&self.connection.list_offsets(offsets)?)?;
        self.last_poll_time = Some(Instant::now());
        Ok(true)
    }

    /// Returns where to start in `partition`, which holds the offsets `range`.
    fn choose_first_offset(&mut self, partition: u32, range: Range<u64>) -> Result<u64> {
        let Some(&Position { next_offset, checksum }) = self.positions.get(&partition) else { return Ok(range.start) };
        if next_offset > range.end {
            return Err(
                self.describe_replacement(partition, format!("it ends at offset {}, before {next_offset}", range.end))
            );
        }
        if next_offset < range.start {
            let loss = format!(
                "topic {:?} has deleted offsets {next_offset} to {} of partition {partition} before they were read",
                self.topic.name,
                range.start - 1
            );
            let accepts_loss =
                matches!(self.topic.config.get("auto.offset.reset"), Some("earliest" | "smallest" | "beginning"));
            ensure!(accepts_loss, "{loss}; to accept the loss, set auto.offset.reset=earliest in --kafka-config");
            eprintln!("warning: {loss}");
            self.positions.insert(partition, Position { next_offset: range.start, checksum: None });
        }
        Ok(next_offset.saturating_sub(checksum.is_some().into()).max(range.start))
    }

    fn describe_replacement(&self, partition: u32, evidence: String) -> anyhow::Error {
        let topic = &self.topic.name;
        anyhow!(
            "partition {partition} of topic {topic:?} was recreated or truncated: {evidence}; to read the topic from its oldest message, pass a new --source"
        )
    }
}
