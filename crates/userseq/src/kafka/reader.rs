//! Reads batches of messages from explicit offsets. It joins no consumer group and stores nothing in Kafka.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::OwnedMessage;
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use userseq_model::OffsetUpdate;

use crate::inputs::read_text_file;

const BATCH_MESSAGE_COUNT: usize = 100_000;
const BATCH_BYTE_COUNT: usize = 16 << 20;
const METADATA_TIMEOUT: Duration = Duration::from_secs(30);
const METADATA_INTERVAL: Duration = Duration::from_secs(30);
const DEFAULT_PROPERTIES: [(&str, &str); 3] = [
    // librdkafka would skip to the newest message if the requested one has been deleted.
    ("auto.offset.reset", "error"),
    // It would stop fetching for a second whenever its queue is full (`journal/source-offsets.md`).
    ("fetch.queue.backoff.ms", "10"),
    // Required, though no group is joined.
    ("group.id", "userseq"),
];

/// Returns the settings of both consumer and producer: `brokers`, and the properties in the file at `path`.
pub fn create_client_config(brokers: &str, path: Option<&Path>) -> Result<ClientConfig> {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", brokers).set("client.id", "userseq");
    let Some(path) = path else { return Ok(config) };
    for (index, line) in read_text_file(path)?.lines().map(str::trim).enumerate() {
        if !line.is_empty() && !line.starts_with('#') {
            // The line may hold a password, so the error does not quote it.
            let describe_error = || format!("{}: line {} is not NAME=VALUE", path.display(), index + 1);
            let (name, value) = line.split_once('=').with_context(describe_error)?;
            config.set(name.trim(), value.trim());
        }
    }
    Ok(config)
}

/// What to read.
#[derive(Clone)]
pub struct Subscription {
    pub config: ClientConfig,
    pub topic: String,
    /// Empty for all partitions.
    pub partitions: Vec<u32>,
}

pub(super) struct TopicReader {
    consumer: StreamConsumer,
    subscription: Subscription,
    start_offsets: BTreeMap<u32, u64>,
    assigned_partitions: BTreeSet<u32>,
    /// The partitions that have been read to their end at least once.
    ended_partitions: BTreeSet<i32>,
    next_metadata_time: Instant,
}

impl TopicReader {
    /// Starts each partition at its entry in `start_offsets`, or else at its oldest message.
    pub async fn open(subscription: Subscription, start_offsets: BTreeMap<u32, u64>) -> Result<Self> {
        let mut config = subscription.config.clone();
        for (name, default_value) in DEFAULT_PROPERTIES {
            config.set(name, subscription.config.get(name).unwrap_or(default_value));
        }
        config.set("enable.auto.commit", "false").set("enable.partition.eof", "true");
        let mut reader = Self {
            consumer: config.create().context("invalid Kafka configuration")?,
            subscription,
            start_offsets,
            assigned_partitions: BTreeSet::new(),
            ended_partitions: BTreeSet::new(),
            next_metadata_time: Instant::now() + METADATA_INTERVAL,
        };
        reader.assign_new_partitions()?;
        Ok(reader)
    }

    pub fn has_reached_end(&self) -> bool {
        self.ended_partitions.len() == self.assigned_partitions.len()
    }

    /// Waits for a message, and returns it with those that have already arrived behind it. The result may be empty.
    pub async fn read_batch(&mut self) -> Result<Vec<OwnedMessage>> {
        if Instant::now() >= self.next_metadata_time {
            self.assign_new_partitions().unwrap_or_else(|error| eprintln!("warning: {error:#}"));
            self.next_metadata_time = Instant::now() + METADATA_INTERVAL;
        }
        let (mut messages, mut partitions, mut byte_count) = (Vec::new(), BTreeSet::new(), 0);
        let mut next_event = tokio::time::timeout_at(self.next_metadata_time.into(), self.receive()).await.ok();
        while let Some(event) = next_event {
            match event {
                Ok(message) => {
                    partitions.insert(message.partition());
                    byte_count += message.payload().map_or(0, <[u8]>::len);
                    messages.push(message);
                }
                Err(error) => self.handle_error(error)?,
            }
            let has_capacity = messages.len() < BATCH_MESSAGE_COUNT
                && byte_count < BATCH_BYTE_COUNT
                && partitions.len() < OffsetUpdate::MAX_PARTITION_COUNT;
            next_event = has_capacity.then(|| self.receive().now_or_never()).flatten();
        }
        Ok(messages)
    }

    async fn receive(&self) -> KafkaResult<OwnedMessage> {
        Ok(self.consumer.recv().await?.detach())
    }

    fn handle_error(&mut self, error: KafkaError) -> Result<()> {
        use RDKafkaErrorCode::{AllBrokersDown, AutoOffsetReset, BrokerTransportFailure, OperationTimedOut, Resolve};
        match error {
            KafkaError::PartitionEOF(partition) => drop(self.ended_partitions.insert(partition)),
            KafkaError::MessageConsumption(AllBrokersDown | BrokerTransportFailure | OperationTimedOut | Resolve) => {
                eprintln!("warning: {error}; reconnecting");
            }
            KafkaError::MessageConsumption(AutoOffsetReset) => bail!(
                "topic {:?} no longer has the next offset; if its retention deleted the messages, accept the loss with \
                 auto.offset.reset=earliest in --kafka-config, and if it was recreated, pass a new --source",
                self.subscription.topic
            ),
            error => return Err(error.into()),
        }
        Ok(())
    }

    fn assign_new_partitions(&mut self) -> Result<()> {
        let new_partitions = &self.list_partitions()? - &self.assigned_partitions;
        let mut assignment = TopicPartitionList::new();
        for partition in &new_partitions {
            let offset = self.start_offsets.get(partition).map(|offset| i64::try_from(*offset)).transpose()?;
            let offset = offset.map_or(Offset::Beginning, Offset::Offset);
            assignment.add_partition_offset(&self.subscription.topic, partition.cast_signed(), offset)?;
        }
        self.consumer.incremental_assign(&assignment)?;
        self.assigned_partitions.extend(new_partitions);
        Ok(())
    }

    fn list_partitions(&self) -> Result<BTreeSet<u32>> {
        let Subscription { topic, partitions: selected_partitions, .. } = &self.subscription;
        let metadata = tokio::task::block_in_place(|| self.consumer.fetch_metadata(Some(topic), METADATA_TIMEOUT));
        let metadata = metadata.with_context(|| format!("cannot list the partitions of topic {topic:?}"))?;
        let partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
        let partitions: BTreeSet<u32> = partitions.map(|partition| partition.id().cast_unsigned()).collect();
        ensure!(!partitions.is_empty(), "topic {topic:?} does not exist or may not be read");
        if let Some(partition) = selected_partitions.iter().find(|partition| !partitions.contains(partition)) {
            bail!("topic {topic:?} has no partition {partition}");
        }
        Ok(if selected_partitions.is_empty() { partitions } else { selected_partitions.iter().copied().collect() })
    }
}
