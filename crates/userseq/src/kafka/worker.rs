//! Copies some partitions of the topic, committing one batch after the other.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rdkafka::Message;
use rdkafka::message::OwnedMessage;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use userseq_client::{Client, ClientError};
use userseq_formats::{Format, encode_live_body};
use userseq_model::{ErrorCode, EventBatch, IdentityDeclaration, OffsetRange, OffsetUpdate, RESERVED_COLUMNS, Schema};

use super::Consumer;
use super::decode::{IdSource, InvalidMessage, decode_messages};
use super::reader::{Position, Positions, TopicReader, compute_positions};
use crate::feed_scheme::FeedScheme;

/// A commit compares only the offsets that it advances, so all of them are compared at this interval.
const OFFSET_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The rows times the columns of one request. A cell of an Arrow body takes up to 16 bytes, even if it is null.
const MAX_CELL_COUNT: usize = 4 << 20;
/// The metadata and padding of each column of an Arrow record batch take about as many bytes as this many rows.
const RECORD_BATCH_OVERHEAD_ROW_COUNT: usize = 32;

/// The partition and the offset of each message of a batch that the dead-letter topic has acknowledged.
type DeadLetters = HashSet<(i32, i64)>;

/// Messages, and the state of their reader after them.
struct MessageBatch {
    messages: Vec<OwnedMessage>,
    positions: Positions,
    /// See [`TopicReader::hash_topic_id`].
    topic_id: Option<u32>,
    /// See [`TopicReader::has_verified_positions`].
    is_verified: bool,
}

/// Why a worker stopped without an error.
pub(super) enum Stop {
    ReachedEnd,
    /// Another consumer has advanced the offsets of these partitions. If there are none, offsets have moved back.
    Conflict(BTreeSet<u32>),
}

pub(super) struct Worker {
    pub consumer: Arc<Consumer>,
    /// Starts at another node than the clients of other workers.
    pub client: Client,
    pub partitions: BTreeSet<u32>,
    /// The number of partitions when the source was first read.
    pub initial_count: u32,
}

impl Worker {
    pub async fn run(self) -> Result<Stop> {
        let mut stored_positions = self.fetch_positions().await?;
        let is_at_end = match self.copy_partitions(&mut stored_positions).await {
            Err(error) if get_error_code(&error) == Some(ErrorCode::Conflict) => false,
            outcome => outcome?,
        };
        let positions = self.fetch_positions().await?;
        let get_offset =
            |positions: &Positions, partition| positions.get(&partition).map(|position| position.next_offset);
        let is_stored =
            |partition: &u32| get_offset(&positions, *partition) >= get_offset(&stored_positions, *partition);
        if is_at_end && self.partitions.iter().all(is_stored) {
            return Ok(Stop::ReachedEnd);
        }
        let has_advanced =
            |partition: &u32| get_offset(&positions, *partition) > get_offset(&stored_positions, *partition);
        Ok(Stop::Conflict(self.partitions.into_iter().filter(has_advanced).collect()))
    }

    async fn fetch_positions(&self) -> Result<Positions> {
        let mut positions = self.consumer.fetch_positions().await?;
        positions.retain(|partition, _| self.partitions.contains(partition));
        Ok(positions)
    }

    /// Returns `true` at the end of the partitions, and `false` once the dataset no longer has `stored_positions`.
    async fn copy_partitions(&self, stored_positions: &mut Positions) -> Result<bool> {
        let mut first_positions = stored_positions.clone();
        for &partition in self.partitions.range(self.initial_count..) {
            first_positions.entry(partition).or_insert(Position::new(0));
        }
        let reader = TopicReader::open(&self.consumer.topic, self.partitions.clone(), first_positions)?;
        let ((sender, mut batches), mut reading) = (mpsc::channel(1), JoinSet::new());
        reading.spawn(read_batches(reader, self.consumer.stops_at_end, sender));
        let mut last_check_time = Instant::now();
        let (mut stored_topic_id, mut scheme) = (None, FeedScheme::fetch(&self.client, &self.consumer.dataset).await?);
        while let Some(MessageBatch { messages, positions, topic_id, is_verified }) = batches.recv().await {
            // At offset 0, a recreated topic has no messages to skip.
            let has_advanced = positions.values().any(|position| position.next_offset > 0);
            if let Some(topic_id) = topic_id.filter(|id| has_advanced && stored_topic_id != Some(*id)) {
                stored_topic_id = self.consumer.check_topic_id(topic_id, is_verified).await?;
            }
            self.commit_batch(&messages, (topic_id, &mut scheme), &positions, stored_positions).await?;
            if last_check_time.elapsed() >= OFFSET_CHECK_INTERVAL {
                match self.fetch_positions().await {
                    Ok(positions) if positions != *stored_positions => return Ok(false),
                    Ok(_) => {}
                    Err(error) if error.downcast_ref().is_some_and(ClientError::is_retryable) => {
                        eprintln!("warning: cannot read the stored offsets: {error:#}");
                    }
                    Err(error) => return Err(error),
                }
                last_check_time = Instant::now();
            }
        }
        match reading.join_next().await.expect("the set has one task")? {
            // The reader's error concerns outdated positions if another consumer has advanced them.
            Err(_) if self.fetch_positions().await.is_ok_and(|positions| positions != *stored_positions) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Commits `messages` in as many requests as the nodes need, and advances the offsets to `positions`.
    async fn commit_batch(
        &self,
        messages: &[OwnedMessage],
        (topic_id, scheme): (Option<u32>, &mut FeedScheme),
        positions: &Positions,
        stored_positions: &mut Positions,
    ) -> Result<()> {
        let mut dead_letters = DeadLetters::new();
        let mut pending_groups = Vec::from_iter(Some(messages).filter(|messages| !messages.is_empty()));
        while let Some(group) = pending_groups.pop() {
            let mut group_positions = compute_positions(group);
            for (partition, position) in &mut group_positions {
                position.leader_epoch = positions[partition].leader_epoch;
            }
            if pending_groups.is_empty() {
                // The markers behind the last messages need no request of their own.
                group_positions.iter_mut().for_each(|(partition, position)| *position = positions[partition]);
            }
            let ranges = list_advances(stored_positions, &group_positions);
            if self.commit_messages(group, (topic_id, &mut *scheme), &ranges, &mut dead_letters).await? {
                stored_positions.extend(group_positions);
            } else {
                let (first_half, second_half) = group.split_at(group.len() / 2);
                pending_groups.extend([second_half, first_half]);
            }
        }
        for ranges in list_advances(stored_positions, positions).chunks(OffsetUpdate::MAX_PARTITION_COUNT) {
            self.commit_events(&[], ranges).await?;
            stored_positions.extend(ranges.iter().map(|range| (range.partition, positions[&range.partition])));
        }
        Ok(())
    }

    /// Returns `false`, and commits nothing, if `messages` must be split. A single message that the nodes refuse is invalid.
    async fn commit_messages(
        &self,
        messages: &[OwnedMessage],
        (topic_id, scheme): (Option<u32>, &mut FeedScheme),
        ranges: &[OffsetRange],
        dead_letters: &mut DeadLetters,
    ) -> Result<bool> {
        // Fetched after the messages were read, so it has every property that was declared before they were produced.
        let (mut schema, identity) = self.fetch_definition().await?;
        loop {
            let pending_messages = list_pending_messages(messages, dead_letters);
            let id_source = IdSource { topic_id, scheme: &scheme.scheme };
            let (batches, invalid_messages) = tokio::task::block_in_place(|| {
                decode_messages(&pending_messages, &self.consumer.options, &schema, id_source)
            });
            if messages.len() > 1 && count_cells(&batches) > MAX_CELL_COUNT {
                return Ok(false);
            }
            let Consumer { dataset, options, .. } = &*self.consumer;
            if scheme.refresh((&self.client, dataset), &batches, (&schema, &identity.key)).await? {
                continue;
            }
            options.parsing.check_live_rows((dataset, &identity), &schema.parsing, &batches)?;
            self.reject_messages(&invalid_messages, dead_letters).await?;
            let is_empty = batches.iter().all(EventBatch::is_empty);
            let Err(error) = self.commit_events(&batches, ranges).await else {
                scheme.record_commit(&batches, &identity.key);
                return Ok(true);
            };
            let code = get_error_code(&error);
            if is_empty || !matches!(code, Some(ErrorCode::InvalidRequest | ErrorCode::TooLarge | ErrorCode::Conflict))
            {
                return Err(error);
            }
            // Another writer may have stored the type of a property, or a parse setting, meanwhile.
            let (current_schema, _) = self.fetch_definition().await?;
            match messages {
                _ if current_schema != schema => schema = current_schema,
                _ if code == Some(ErrorCode::Conflict) => return Err(error),
                [message] => {
                    self.reject_messages(&[InvalidMessage { message, reason: error.to_string() }], dead_letters).await?
                }
                _ => return Ok(false),
            }
        }
    }

    async fn fetch_definition(&self) -> Result<(Schema, IdentityDeclaration)> {
        let dataset = self.client.get_dataset(&self.consumer.dataset).await?;
        Ok((dataset.to_schema(), dataset.identity))
    }

    async fn commit_events(&self, batches: &[EventBatch], ranges: &[OffsetRange]) -> Result<()> {
        let Consumer { dataset, source, summary, options, topic, .. } = &*self.consumer;
        // The explicit occurrence keeps an event's identity independent of where the batch was cut.
        let body = tokio::task::block_in_place(|| encode_live_body(batches))?.into();
        let update = OffsetUpdate { source: source.clone(), partitions: ranges.to_vec() };
        let commit = self.client.send_events_with_offsets(dataset, Format::Arrow.content_type(), body, &update).await?;
        let mut summary = summary.lock();
        if summary.event_count == 0 && commit.event_count > 0 {
            crate::inputs::warn_of_absent_columns(options, &format!("topic {:?}", topic.name));
        }
        if let Some(warning) = &commit.identity_warning
            && !std::mem::replace(&mut summary.has_identity_warning, true)
        {
            crate::inputs::print_warning(warning);
        }
        summary.sequence = summary.sequence.max(Some(commit.sequence));
        summary.event_count += commit.event_count;
        summary.conflict_count += commit.conflict_count;
        Ok(())
    }

    async fn reject_messages(
        &self,
        invalid_messages: &[InvalidMessage<'_>],
        dead_letters: &mut DeadLetters,
    ) -> Result<()> {
        let Some(first) = invalid_messages.first() else { return Ok(()) };
        let Some(topic) = &self.consumer.dead_letter_topic else {
            bail!("{first}; its batch is not committed, and --dead-letter-topic would skip it");
        };
        topic.send_messages(invalid_messages).await?;
        dead_letters
            .extend(invalid_messages.iter().map(|invalid| (invalid.message.partition(), invalid.message.offset())));
        self.consumer.summary.lock().dead_letter_count += invalid_messages.len() as u64;
        let description = crate::render::escape_text(&first.to_string());
        eprintln!(
            "warning: {} messages went to the dead-letter topic; the first: {description}",
            invalid_messages.len()
        );
        Ok(())
    }
}

fn list_pending_messages<'a>(messages: &'a [OwnedMessage], dead_letters: &DeadLetters) -> Vec<&'a OwnedMessage> {
    // A tombstone deletes a key from a compacted topic, and is no event.
    let is_pending = |message: &&OwnedMessage| {
        message.payload().is_some() && !dead_letters.contains(&(message.partition(), message.offset()))
    };
    messages.iter().filter(is_pending).collect()
}

/// Sends each batch to `sender`. One batch is read while the previous one is parsed and committed.
async fn read_batches(mut reader: TopicReader, stops_at_end: bool, sender: mpsc::Sender<MessageBatch>) -> Result<()> {
    while !(stops_at_end && reader.has_reached_end()) {
        let permit = sender.reserve().await?;
        let messages = reader.read_batch().await?;
        let (topic_id, is_verified) = (reader.hash_topic_id(), reader.has_verified_positions());
        permit.send(MessageBatch { messages, positions: reader.positions().clone(), topic_id, is_verified });
    }
    Ok(())
}

fn get_error_code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref().and_then(ClientError::code)
}

/// Returns the size of the Arrow body of `batches` in cells. Each row has one for every property that any row uses.
fn count_cells(batches: &[EventBatch]) -> usize {
    let names: HashSet<_> = batches.iter().flat_map(|batch| &batch.properties).map(|(name, _)| name).collect();
    let row_count: usize = batches.iter().map(|batch| batch.len() + RECORD_BATCH_OVERHEAD_ROW_COUNT).sum();
    row_count * (RESERVED_COLUMNS.len() + names.len())
}

fn list_advances(stored_positions: &Positions, positions: &Positions) -> Vec<OffsetRange> {
    let ranges = positions.iter().map(|(&partition, position)| OffsetRange {
        partition,
        from: stored_positions.get(&partition).map(|position| position.next_offset),
        to: position.next_offset,
        checksum: position.checksum,
        leader_epoch: position.leader_epoch,
    });
    ranges.filter(|range| range.from != Some(range.to)).collect()
}
