//! A connection to one topic, which joins no consumer group and stores nothing in Kafka.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::StreamExt;
use parking_lot::Mutex;
use rdkafka::bindings::{rd_kafka_topic_partition_get_leader_epoch, rd_kafka_topic_partition_set_leader_epoch};
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{Consumer, ConsumerContext, StreamConsumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::topic_partition_list::TopicPartitionListElem;
use rdkafka::{ClientConfig, ClientContext, Offset, TopicPartitionList};

use crate::inputs::read_text_file;
use crate::render::escape_text;

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const ERROR_DRAIN_TIME: Duration = Duration::from_millis(200);
const UNKNOWN_TOPIC_ID: &str = "AAAAAAAAAAAAAAAAAAAAAA";
/// How librdkafka begins the reason of an error about the coordinator of a consumer group.
const GROUP_ERROR_PREFIXES: [&str; 2] = ["GroupCoordinator", "FindCoordinator"];
const DEFAULT_PROPERTIES: [(&str, &str); 3] = [
    // A broker sends the bytes of its disk without verifying them.
    ("check.crcs", "true"),
    // librdkafka would stop fetching for a second whenever its queue is full (`journal/source-offsets.md`).
    ("fetch.queue.backoff.ms", "10"),
    // Required, though no group is joined.
    ("group.id", "userseq"),
];

/// Returns the settings of both consumer and producer: `brokers`, and the properties in the file at `path`.
pub fn create_client_config(brokers: &str, path: Option<&Path>) -> Result<ClientConfig> {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", brokers).set("client.id", "userseq");
    if cfg!(feature = "kafka-tls") {
        // The vendored OpenSSL knows only `/usr/local/ssl`. This searches the paths that distributions use.
        config.set("ssl.ca.location", "probe");
    }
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

/// What librdkafka reports only to callbacks.
#[derive(Default)]
pub(super) struct Notifications {
    /// The explanation of the last error, such as why a TLS handshake failed. The error itself has only a code.
    last_reason: Mutex<Option<String>>,
    has_new_topic_id: AtomicBool,
    topic_id: Mutex<Option<String>>,
    is_group_error: AtomicBool,
}

impl ClientContext for Notifications {
    /// If the topic is recreated, librdkafka goes on at its old offsets, and says so only in its debug log.
    fn log(&self, _: RDKafkaLogLevel, _: &str, message: &str) {
        let ids = message.split_once(" changed id from ").and_then(|(_, ids)| ids.split_once(" to "));
        let Some((old_id, new_id)) = ids else { return };
        if old_id == UNKNOWN_TOPIC_ID {
            *self.topic_id.lock() = Some(new_id.to_owned());
        } else {
            self.has_new_topic_id.store(true, Ordering::Relaxed);
        }
    }

    fn error(&self, error: KafkaError, reason: &str) {
        use RDKafkaErrorCode::{AllBrokersDown, PartitionEOF};
        let is_group_error = GROUP_ERROR_PREFIXES.iter().any(|prefix| reason.starts_with(prefix));
        self.is_group_error.store(is_group_error, Ordering::Relaxed);
        if !is_group_error && !matches!(error.rdkafka_error_code(), Some(AllBrokersDown | PartitionEOF)) {
            *self.last_reason.lock() = Some(escape_text(reason));
        }
    }
}

impl ConsumerContext for Notifications {}

impl Notifications {
    pub fn has_new_topic_id(&self) -> bool {
        self.has_new_topic_id.load(Ordering::Relaxed)
    }

    /// Returns the id of the assigned topic, which is logged before the first fetch. Brokers before Kafka 2.8 have none.
    pub fn get_topic_id(&self) -> Option<String> {
        self.topic_id.lock().clone()
    }

    /// Returns whether the error that was last received concerns only the coordinator of the group, which librdkafka
    /// connects to although it never joins.
    pub fn is_group_error(&self) -> bool {
        self.is_group_error.load(Ordering::Relaxed)
    }

    pub fn explain_error(&self, error: KafkaError) -> anyhow::Error {
        match self.last_reason.lock().take() {
            Some(reason) => anyhow!("{error}: {reason}"),
            None => error.into(),
        }
    }
}

/// Where a topic is.
#[derive(Clone)]
pub struct Topic {
    pub config: ClientConfig,
    pub name: String,
}

pub(super) struct TopicConnection {
    pub consumer: StreamConsumer<Notifications>,
    topic: String,
}

impl TopicConnection {
    /// Creates the client, which connects in the background.
    pub fn open(topic: &Topic) -> Result<Self> {
        let mut topic = topic.clone();
        topic.config.set("debug", "metadata").set_log_level(RDKafkaLogLevel::Debug);
        Self::open_without_log(&topic)
    }

    /// Like [`Self::open`], without the debug log that shows a new topic id.
    pub fn open_without_log(topic: &Topic) -> Result<Self> {
        let mut config = topic.config.clone();
        for (name, default_value) in DEFAULT_PROPERTIES {
            config.set(name, topic.config.get(name).unwrap_or(default_value));
        }
        // The reader itself decides where to go on if its offset is gone.
        config.set("auto.offset.reset", "error").set("enable.auto.commit", "false").set("enable.partition.eof", "true");
        let consumer = config.create_with_context(Notifications::default()).map_err(describe_configuration_error)?;
        Ok(Self { consumer, topic: topic.name.clone() })
    }

    /// Never returns. librdkafka queues logs and errors without a limit, so this must run while nothing is assigned.
    pub async fn discard_events(&self) {
        self.consumer.stream().count().await;
    }

    pub fn list_partitions(&self) -> Result<BTreeSet<u32>> {
        let topic = &self.topic;
        let metadata = self.send_request(|| self.consumer.fetch_metadata(Some(topic), REQUEST_TIMEOUT));
        let metadata = metadata.with_context(|| format!("cannot list the partitions of topic {topic:?}"))?;
        let partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
        let partitions: BTreeSet<u32> = partitions.map(|partition| partition.id().cast_unsigned()).collect();
        ensure!(!partitions.is_empty(), "topic {topic:?} does not exist or may not be read");
        Ok(partitions)
    }

    /// Returns the offsets that each of `partitions` holds.
    pub fn fetch_offset_ranges(&self, partitions: &BTreeSet<u32>) -> Result<BTreeMap<u32, Range<u64>>> {
        let fetch_offsets = |position| -> Result<_> {
            let request = self.list_offsets(partitions.iter().map(|partition| (*partition, position)))?;
            let reply = self.send_request(|| self.consumer.offsets_for_times(request, REQUEST_TIMEOUT));
            let offsets =
                read_offsets(&reply.with_context(|| format!("cannot list the offsets of topic {:?}", self.topic))?);
            ensure!(
                offsets.len() == partitions.len(),
                "a partition of topic {:?} did not report its offsets",
                self.topic
            );
            Ok(offsets)
        };
        let (starts, ends) = (fetch_offsets(Offset::Beginning)?, fetch_offsets(Offset::End)?);
        Ok(starts.into_iter().map(|(partition, start)| (partition, start..ends[&partition])).collect())
    }

    pub fn list_offsets(&self, offsets: impl IntoIterator<Item = (u32, Offset)>) -> Result<TopicPartitionList> {
        let mut list = TopicPartitionList::new();
        for (partition, offset) in offsets {
            list.add_partition_offset(&self.topic, partition.cast_signed(), offset)?;
        }
        Ok(list)
    }

    fn send_request<T>(&self, request: impl FnOnce() -> KafkaResult<T>) -> Result<T> {
        tokio::task::block_in_place(request).map_err(|error| {
            // The reasons wait in the queue of messages, which may be drained only while nothing is assigned.
            if self.consumer.assignment().is_ok_and(|assignment| assignment.count() == 0) {
                let drain = tokio::time::timeout(ERROR_DRAIN_TIME, self.discard_events());
                let _ = tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(drain));
            }
            self.consumer.context().explain_error(error)
        })
    }
}

/// Returns the entries of `list` that are numbers.
pub(super) fn read_offsets(list: &TopicPartitionList) -> BTreeMap<u32, u64> {
    let entries = list.elements().into_iter().filter_map(|entry| match entry.offset() {
        Offset::Offset(offset) => Some((entry.partition().cast_unsigned(), offset.cast_unsigned())),
        _ => None,
    });
    entries.collect()
}

/// Returns the leader epochs of the entries of `list` that have one.
pub(super) fn read_leader_epochs(list: &TopicPartitionList) -> BTreeMap<u32, u32> {
    let read_entry = |(index, entry): (usize, &TopicPartitionListElem)| {
        // SAFETY: `list` is borrowed, and has an element at `index`.
        let epoch = unsafe { rd_kafka_topic_partition_get_leader_epoch((*list.ptr()).elems.add(index)) };
        Some((entry.partition().cast_unsigned(), u32::try_from(epoch).ok()?))
    };
    list.elements().iter().enumerate().filter_map(read_entry).collect()
}

/// Gives each entry of `list` the leader epoch that `find_epoch` returns for its partition. librdkafka checks it against
/// the partition's log (KIP-320) on a seek, and when the leader changes.
pub(super) fn set_leader_epochs(list: &mut TopicPartitionList, find_epoch: impl Fn(u32) -> Option<u32>) {
    let epochs = Vec::from_iter(list.elements().iter().map(|entry| find_epoch(entry.partition().cast_unsigned())));
    for (index, epoch) in epochs.into_iter().enumerate() {
        let epoch = epoch.map_or(-1, u32::cast_signed);
        // SAFETY: `list` is borrowed mutably, and has an element at `index`.
        unsafe { rd_kafka_topic_partition_set_leader_epoch((*list.ptr()).elems.add(index), epoch) };
    }
}

#[cfg(all(test, feature = "kafka-tls"))]
mod tests {
    use rdkafka::consumer::BaseConsumer;

    use super::*;

    #[derive(Default)]
    struct LogRecorder(Mutex<String>);

    impl ClientContext for LogRecorder {
        fn log(&self, _: RDKafkaLogLevel, _: &str, message: &str) {
            self.0.lock().push_str(message);
        }
    }

    impl ConsumerContext for LogRecorder {}

    /// The client has no broker, so it opens no connection.
    #[test]
    fn tls_uses_the_system_certificates_by_default() {
        let mut config = create_client_config("", None).unwrap();
        config.set("security.protocol", "ssl").set("debug", "security").set_log_level(RDKafkaLogLevel::Debug);
        let consumer: BaseConsumer<_> = config.create_with_context(LogRecorder::default()).unwrap();
        consumer.poll(ERROR_DRAIN_TIME);
        let log = consumer.context().0.lock().clone();
        assert!(log.contains("Setting default CA certificate location"), "{log}");
    }
}

/// Omits the value of the property, which may be a password.
pub fn describe_configuration_error(error: KafkaError) -> anyhow::Error {
    match error {
        KafkaError::ClientConfig(_, reason, name, _) => {
            anyhow::anyhow!("invalid Kafka configuration: {name}: {reason}")
        }
        error => anyhow::Error::new(error).context("invalid Kafka configuration"),
    }
}
