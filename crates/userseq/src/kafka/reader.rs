//! Reads batches of messages from explicit offsets, and notices when those no longer mean what they did.
//!
//! A topic that was recreated or truncated reuses its offsets. So whenever reading starts or was interrupted, it starts
//! one message early, and that message must have the checksum that was stored with the offset. If it is not
//! delivered, compaction must have removed it. The checksum of a transaction marker refers to the last message before it.
//! Where no message proves the position, the broker must confirm its leader epoch (KIP-320).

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

use super::connection::{Topic, TopicConnection, read_leader_epochs, read_offsets, set_leader_epochs};
use super::probe::{is_offset_occupied, is_truncated};

const BATCH_MESSAGE_COUNT: usize = 100_000;
const BATCH_BYTE_COUNT: usize = 16 << 20;
/// The longest wait for the first message of a batch.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// If nothing has been polled for this long, the process was paused or blocked, and the topic may have been replaced.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The checksum of an offset that holds no message, but the end of a transaction, in a topic without an id.
const NO_MESSAGE_CHECKSUM: u32 = 0;
/// The first byte of a result of [`link_marker`]. The checksum of a message may begin with it too.
const LINK_TAG: u8 = 0xFF;
pub(super) const NEW_SOURCE_ADVICE: &str = "to read the topic from its oldest message, pass a new --source";

/// How far a partition has been read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Position {
    pub next_offset: u64,
    /// The checksum of the previous offset, if it is known.
    pub checksum: Option<u32>,
    /// The leader epoch of the previous offset, or a later one of the same log, if it is known.
    pub leader_epoch: Option<u32>,
}

impl Position {
    /// Returns a position before which nothing was read.
    pub fn new(next_offset: u64) -> Self {
        Self { next_offset, checksum: None, leader_epoch: None }
    }
}

pub(super) type Positions = BTreeMap<u32, Position>;

pub(super) struct TopicReader {
    connection: TopicConnection,
    topic: Topic,
    partitions: BTreeSet<u32>,
    /// The positions after all batches so far. A partition without one starts at its oldest message.
    positions: Positions,
    /// The position after the last message that each partition has delivered.
    message_positions: Positions,
    /// The partitions in which the message before the position has been requested, and has not arrived.
    unverified_partitions: BTreeSet<u32>,
    /// The partitions whose position has a leader epoch, and has not been reached since they were assigned, each with
    /// its oldest offset.
    unvalidated_partitions: BTreeMap<u32, u64>,
    /// The partitions that have delivered the message that their marker refers to. None may follow it before the position.
    linked_partitions: BTreeSet<u32>,
    /// The partitions that have been read to their end since they were assigned.
    ended_partitions: BTreeSet<u32>,
    /// `None` while nothing is being fetched.
    last_poll_time: Option<Instant>,
}

fn compute_checksum(message: &OwnedMessage) -> u32 {
    let seed = message.timestamp().to_millis().unwrap_or(0).cast_unsigned();
    hash_bytes(message.payload().unwrap_or_default(), seed)
}

fn hash_bytes(bytes: &[u8], seed: u64) -> u32 {
    (xxh3_64_with_seed(bytes, seed) as u32).max(NO_MESSAGE_CHECKSUM + 1)
}

fn compute_position(message: &OwnedMessage) -> Position {
    Position { checksum: Some(compute_checksum(message)), ..Position::new(message.offset().cast_unsigned() + 1) }
}

/// Returns the partition of `event` and the offset of its message, which the end of a partition lacks.
fn locate_event(event: &KafkaResult<OwnedMessage>) -> Option<(u32, Option<u64>)> {
    match event {
        Ok(message) => Some((message.partition().cast_unsigned(), Some(message.offset().cast_unsigned()))),
        Err(KafkaError::PartitionEOF(partition)) => Some((partition.cast_unsigned(), None)),
        Err(_) => None,
    }
}

/// Returns a checksum for the marker before `next_offset`: [`LINK_TAG`], its distance from the message before
/// `message_position`, and 16 bits of that message's checksum. Returns `None` if the distance exceeds one byte.
fn link_marker(next_offset: u64, message_position: Position) -> Option<u32> {
    let distance = u8::try_from(next_offset.checked_sub(message_position.next_offset)?).ok()?;
    let [.., high_byte, low_byte] = message_position.checksum?.to_be_bytes();
    Some(u32::from_be_bytes([LINK_TAG, distance, high_byte, low_byte]))
}

/// Returns the offset of the message that the checksum of `position` refers to, if it may be a result of [`link_marker`].
fn find_linked_offset(position: Position) -> Option<u64> {
    let [LINK_TAG, distance, ..] = position.checksum?.to_be_bytes() else { return None };
    position.next_offset.checked_sub(u64::from(distance) + 1)
}

/// Returns the position after the last of `messages` in each of their partitions.
pub(super) fn compute_positions(messages: &[OwnedMessage]) -> Positions {
    let mut positions = Positions::new();
    for message in messages.iter().rev() {
        positions.entry(message.partition().cast_unsigned()).or_insert_with(|| compute_position(message));
    }
    positions
}

impl TopicReader {
    pub fn open(topic: &Topic, partitions: BTreeSet<u32>, mut positions: Positions) -> Result<Self> {
        positions.retain(|partition, _| partitions.contains(partition));
        Ok(Self {
            connection: TopicConnection::open(topic)?,
            topic: topic.clone(),
            partitions,
            positions,
            message_positions: Positions::new(),
            unverified_partitions: BTreeSet::new(),
            unvalidated_partitions: BTreeMap::new(),
            linked_partitions: BTreeSet::new(),
            ended_partitions: BTreeSet::new(),
            last_poll_time: None,
        })
    }

    pub fn positions(&self) -> &Positions {
        &self.positions
    }

    /// Returns a hash of the id of the topic that the last batch came from, if the brokers have reported one.
    pub fn hash_topic_id(&self) -> Option<u32> {
        self.connection.consumer.context().get_topic_id().map(|id| hash_bytes(id.as_bytes(), 0))
    }

    /// Returns whether every checksum that the topic can confirm has been compared.
    pub fn has_verified_positions(&self) -> bool {
        self.last_poll_time.is_some() && self.unverified_partitions.is_empty() && self.unvalidated_partitions.is_empty()
    }

    pub fn has_reached_end(&self) -> bool {
        self.last_poll_time.is_some() && self.ended_partitions.len() == self.partitions.len()
    }

    /// Waits for a message, and returns it with those that have already arrived behind it. The result may be empty.
    pub async fn read_batch(&mut self) -> Result<Vec<OwnedMessage>> {
        if self.last_poll_time.is_none() {
            let position_count = self.positions.len();
            if !self.assign_partitions()? {
                let _ = tokio::time::timeout(POLL_TIMEOUT, self.connection.discard_events()).await;
                return Ok(Vec::new());
            }
            // A partition's first position is stored by itself, since an invalid message may keep its batch from committing.
            if self.positions.len() > position_count {
                return Ok(Vec::new());
            }
        }
        let (mut messages, mut byte_count, mut batch_partitions) = (Vec::new(), 0, BTreeSet::new());
        let mut next_event = tokio::time::timeout(POLL_TIMEOUT, self.receive()).await.ok();
        self.last_poll_time =
            self.last_poll_time.filter(|time| time.elapsed() < MAX_POLL_INTERVAL).map(|_| Instant::now());
        while let Some(event) = next_event.filter(|_| self.last_poll_time.is_some()) {
            self.validate_leader_epoch(&event).await?;
            self.verify_position(&event).await?;
            match event {
                _ if self.last_poll_time.is_none() => {}
                _ if self.connection.consumer.context().has_new_topic_id() => self.last_poll_time = None,
                Ok(message) if self.is_new(&message)? => {
                    batch_partitions.insert(message.partition());
                    byte_count += message.payload().map_or(0, <[u8]>::len);
                    messages.push(message);
                }
                Ok(message) => self.message_positions.extend(compute_positions(&[message])),
                Err(error) => self.handle_error(error)?,
            }
            let has_capacity = messages.len() < BATCH_MESSAGE_COUNT
                && byte_count < BATCH_BYTE_COUNT
                && batch_partitions.len() < OffsetUpdate::MAX_PARTITION_COUNT;
            next_event = has_capacity.then(|| self.receive().now_or_never()).flatten();
        }
        let mut batch_positions = compute_positions(&messages);
        let leader_epochs = read_leader_epochs(&self.connection.consumer.position()?);
        for (partition, position) in &mut batch_positions {
            position.leader_epoch = leader_epochs.get(partition).copied();
        }
        self.message_positions.extend(&batch_positions);
        self.positions.extend(batch_positions);
        if self.connection.consumer.context().has_new_topic_id() {
            self.last_poll_time = None;
        }
        if self.last_poll_time.is_some() {
            self.pass_transaction_markers()?;
        }
        Ok(messages)
    }

    async fn receive(&self) -> KafkaResult<OwnedMessage> {
        Ok(self.connection.consumer.recv().await?.detach())
    }

    /// Fails if `event` is the first to reach its partition's position, and the log has lost offsets before that position.
    async fn validate_leader_epoch(&mut self, event: &KafkaResult<OwnedMessage>) -> Result<()> {
        let location = locate_event(event).filter(|(partition, _)| self.unvalidated_partitions.contains_key(partition));
        let Some((partition, delivered_offset)) = location else { return Ok(()) };
        let Position { next_offset, leader_epoch, .. } = self.positions[&partition];
        if delivered_offset.is_some_and(|offset| offset + 1 < next_offset) {
            return Ok(());
        }
        let has_earlier_offsets = self.unvalidated_partitions.remove(&partition) < Some(next_offset);
        // The message before the position is proved by its checksum.
        let Some(epoch) = leader_epoch.filter(|_| delivered_offset != Some(next_offset - 1)) else { return Ok(()) };
        let fetched = self.connection.consumer.position()?;
        let has_fetched = read_offsets(&fetched).get(&partition) >= Some(&next_offset);
        let fetched_epoch = read_leader_epochs(&fetched).remove(&partition).filter(|_| has_fetched);
        // Without earlier offsets the end of an epoch proves nothing, and some brokers have forgotten the epoch.
        if fetched_epoch == Some(epoch) || (!has_earlier_offsets && fetched_epoch.is_none_or(|other| other > epoch)) {
            return Ok(());
        }
        let start_time = Instant::now();
        match is_truncated(&self.topic, partition, next_offset, epoch).await {
            Ok(true) => {
                let evidence = format!("it no longer has offset {} of leader epoch {epoch}", next_offset - 1);
                return Err(self.describe_replacement(partition, evidence));
            }
            // Otherwise the probes of many partitions would look like a pause, and be repeated forever.
            Ok(false) => self.last_poll_time = self.last_poll_time.map(|time| time + start_time.elapsed()),
            Err(error) => {
                eprintln!("warning: {error:#}; reconnecting");
                self.last_poll_time = None;
            }
        }
        Ok(())
    }

    /// Fails if `event` has skipped the message before its partition's position for another reason than compaction.
    async fn verify_position(&mut self, event: &KafkaResult<OwnedMessage>) -> Result<()> {
        let Some((partition, delivered_offset)) = locate_event(event) else { return Ok(()) };
        if !self.unverified_partitions.remove(&partition) {
            return Ok(());
        }
        let position @ Position { next_offset, checksum, .. } = self.positions[&partition];
        let offset = next_offset - 1;
        if let Ok(message) = event
            && delivered_offset < Some(offset)
        {
            if link_marker(next_offset, compute_position(message)) != checksum {
                self.unverified_partitions.insert(partition);
            } else {
                self.linked_partitions.insert(partition);
            }
            return Ok(());
        }
        if delivered_offset == Some(offset) || checksum == Some(self.compute_marker_checksum()) {
            return Ok(());
        }
        let mut is_replaced = is_offset_occupied(&self.topic, partition, offset).await;
        let mut difference = "not the record that was read".to_owned();
        if let (Ok(true), Some(linked_offset)) = (&is_replaced, find_linked_offset(position)) {
            is_replaced = is_offset_occupied(&self.topic, partition, linked_offset).await;
            difference = format!("but offsets {linked_offset} to {offset} are not the records that were read");
        }
        match is_replaced {
            Ok(true) => {
                let evidence =
                    format!("offset {offset} holds a transaction marker or an aborted message, {difference}");
                return Err(self.describe_replacement(partition, evidence));
            }
            Ok(false) => drop(self.positions.insert(partition, Position { checksum: None, ..position })),
            Err(error) => {
                eprintln!("warning: {error:#}; reconnecting");
                self.last_poll_time = None;
            }
        }
        Ok(())
    }

    /// Returns whether `message` is past its partition's position. One just before it must have its checksum.
    fn is_new(&self, message: &OwnedMessage) -> Result<bool> {
        let (partition, offset) = (message.partition().cast_unsigned(), message.offset().cast_unsigned());
        match self.positions.get(&partition).filter(|position| offset < position.next_offset) {
            Some(position)
                if offset + 1 == position.next_offset && position.checksum != Some(compute_checksum(message)) =>
            {
                Err(self.describe_replacement(
                    partition,
                    format!("offset {offset} holds another message than the one that was read"),
                ))
            }
            Some(position)
                if self.linked_partitions.contains(&partition)
                    && find_linked_offset(*position) < Some(offset)
                    && offset + 1 < position.next_offset =>
            {
                Err(self.describe_replacement(partition, format!("offset {offset} holds a message, but held none")))
            }
            position => Ok(position.is_none()),
        }
    }

    /// Returns the checksum of a marker that refers to no message. The id of the topic tells it from that of a recreated topic.
    fn compute_marker_checksum(&self) -> u32 {
        self.hash_topic_id().unwrap_or(NO_MESSAGE_CHECKSUM)
    }

    /// A marker takes an offset but is not delivered. An offset before it would look lost once Kafka has deleted it.
    fn pass_transaction_markers(&mut self) -> Result<()> {
        let fetched = self.connection.consumer.position()?;
        let leader_epochs = read_leader_epochs(&fetched);
        for (partition, next_offset) in read_offsets(&fetched) {
            if self.positions[&partition].next_offset < next_offset
                && !self.unverified_partitions.contains(&partition)
                && !self.unvalidated_partitions.contains_key(&partition)
            {
                let link =
                    self.message_positions.get(&partition).and_then(|position| link_marker(next_offset, *position));
                let checksum = Some(link.unwrap_or_else(|| self.compute_marker_checksum()));
                let leader_epoch = leader_epochs.get(&partition).copied();
                self.positions.insert(partition, Position { next_offset, checksum, leader_epoch });
            }
        }
        Ok(())
    }

    fn handle_error(&mut self, error: KafkaError) -> Result<()> {
        use RDKafkaErrorCode::*;
        match error {
            KafkaError::PartitionEOF(partition) => drop(self.ended_partitions.insert(partition.cast_unsigned())),
            KafkaError::MessageConsumption(_) if self.connection.consumer.context().is_group_error() => {}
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
        self.unverified_partitions.clear();
        self.linked_partitions.clear();
        let ranges = self.connection.fetch_offset_ranges(&self.partitions);
        let Ok(ranges) = ranges.inspect_err(|error| eprintln!("warning: {error:#}; retrying")) else {
            return Ok(false);
        };
        let mut offsets = Vec::new();
        for (partition, range) in ranges.clone() {
            offsets.push((partition, Offset::Offset(self.choose_first_offset(partition, range)?.cast_signed())));
        }
        let mut offsets = self.connection.list_offsets(offsets)?;
        let find_epoch = |partition| self.positions[&partition].leader_epoch;
        set_leader_epochs(&mut offsets, find_epoch);
        let start_offsets = ranges.into_iter().map(|(partition, range)| (partition, range.start));
        self.unvalidated_partitions = start_offsets.filter(|(partition, _)| find_epoch(*partition).is_some()).collect();
        self.connection.consumer.assign(&offsets)?;
        self.last_poll_time = Some(Instant::now());
        Ok(true)
    }

    /// Returns where to start in `partition`, which holds the offsets `range`.
    fn choose_first_offset(&mut self, partition: u32, range: Range<u64>) -> Result<u64> {
        let first_position = Position::new(range.start);
        let position @ Position { next_offset, checksum, .. } =
            *self.positions.entry(partition).or_insert(first_position);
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
            self.positions.insert(partition, first_position);
        }
        let first_offset =
            find_linked_offset(position).unwrap_or(next_offset.saturating_sub(checksum.is_some().into()));
        if (range.start..next_offset).contains(&first_offset)
            && checksum.is_some_and(|checksum| checksum != NO_MESSAGE_CHECKSUM)
        {
            self.unverified_partitions.insert(partition);
        }
        Ok(first_offset.max(range.start))
    }

    fn describe_replacement(&self, partition: u32, evidence: String) -> anyhow::Error {
        let topic = &self.topic.name;
        anyhow!("partition {partition} of topic {topic:?} was recreated or truncated: {evidence}; {NEW_SOURCE_ADVICE}")
    }
}
