//! Copies some partitions of the topic, committing one batch after the other.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use rdkafka::Message;
use rdkafka::message::OwnedMessage;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use userseq_client::ClientError;
use userseq_formats::{Format, encode_live_body};
use userseq_model::{ErrorCode, OffsetRange, OffsetUpdate};

use super::Consumer;
use super::decode::{InvalidMessage, decode_messages};
use super::reader::{Positions, TopicReader};

/// Why a worker stopped without an error.
pub(super) enum Stop {
    ReachedEnd,
    /// Another consumer has advanced the offsets of these partitions.
    Conflict(BTreeSet<u32>),
}

pub(super) struct Worker {
    pub consumer: Arc<Consumer>,
    /// Selects the node that receives the batches.
    pub index: usize,
    pub partitions: BTreeSet<u32>,
}

impl Worker {
    pub async fn run(self) -> Result<Stop> {
        let mut stored_positions = self.consumer.fetch_positions().await?;
        match self.copy_partitions(&mut stored_positions).await {
            Err(error) if error.downcast_ref().and_then(ClientError::code) == Some(ErrorCode::Conflict) => {
                let positions = self.consumer.fetch_positions().await?;
                let has_changed = |partition: &u32| positions.get(partition) != stored_positions.get(partition);
                Ok(Stop::Conflict(self.partitions.into_iter().filter(has_changed).collect()))
            }
            outcome => outcome.map(|()| Stop::ReachedEnd),
        }
    }

    async fn copy_partitions(&self, stored_positions: &mut Positions) -> Result<()> {
        let reader = TopicReader::open(&self.consumer.topic, self.partitions.clone(), stored_positions.clone())?;
        let ((sender, mut batches), mut reading) = (mpsc::channel(1), JoinSet::new());
        reading.spawn(read_batches(reader, self.consumer.stops_at_end, sender));
        while let Some((mut messages, positions)) = batches.recv().await {
            // The partitions of the messages fit one update. Others may have passed only markers, and follow.
            let batch_partitions: BTreeSet<u32> =
                messages.iter().map(|message| message.partition().cast_unsigned()).collect();
            let mut ranges = list_advances(stored_positions, &positions);
            ranges.sort_by_key(|range| !batch_partitions.contains(&range.partition));
            // A tombstone deletes a key from a compacted topic, and is no event.
            messages.retain(|message| message.payload().is_some());
            for ranges in ranges.chunks(OffsetUpdate::MAX_PARTITION_COUNT) {
                self.commit_messages(&std::mem::take(&mut messages), ranges.to_vec()).await?;
                stored_positions.extend(ranges.iter().map(|range| (range.partition, positions[&range.partition])));
            }
        }
        reading.join_next().await.expect("the set has one task")?
    }

    async fn commit_messages(&self, messages: &[OwnedMessage], partitions: Vec<OffsetRange>) -> Result<()> {
        let Consumer { client, dataset, source, options, summary, .. } = &*self.consumer;
        let client = client.prefer_url(self.index);
        // Fetched after the messages were read, so it has every property that was declared before they were produced.
        let schema = client.get_dataset(dataset).await?.to_schema();
        let (body, invalid_messages) = tokio::task::block_in_place(|| {
            let (batches, invalid_messages) = decode_messages(messages, options, &schema);
            // The explicit occurrence keeps an event's identity independent of where the batch was cut.
            (encode_live_body(&batches), invalid_messages)
        });
        self.reject_messages(&invalid_messages).await?;
        let update = OffsetUpdate { source: source.clone(), partitions };
        let commit =
            client.send_events_with_offsets(dataset, Format::Arrow.content_type(), body?.into(), &update).await?;
        let mut summary = summary.lock();
        summary.sequence = summary.sequence.max(Some(commit.sequence));
        summary.event_count += commit.event_count;
        summary.conflict_count += commit.conflict_count;
        summary.dead_letter_count += invalid_messages.len() as u64;
        Ok(())
    }

    async fn reject_messages(&self, invalid_messages: &[InvalidMessage<'_>]) -> Result<()> {
        let Some(first) = invalid_messages.first() else { return Ok(()) };
        let Some(topic) = &self.consumer.dead_letter_topic else {
            bail!("{first}; its batch is not committed, and --dead-letter-topic would skip it");
        };
        topic.send_messages(invalid_messages).await?;
        let description = crate::render::escape_text(&first.to_string());
        eprintln!(
            "warning: {} messages went to the dead-letter topic; the first: {description}",
            invalid_messages.len()
        );
        Ok(())
    }
}

/// Sends each batch with the positions after it. One batch is read while the previous one is parsed and committed.
async fn read_batches(
    mut reader: TopicReader,
    stops_at_end: bool,
    sender: mpsc::Sender<(Vec<OwnedMessage>, Positions)>,
) -> Result<()> {
    while !(stops_at_end && reader.has_reached_end()) {
        let permit = sender.reserve().await?;
        permit.send((reader.read_batch().await?, reader.positions().clone()));
    }
    Ok(())
}

fn list_advances(stored_positions: &Positions, positions: &Positions) -> Vec<OffsetRange> {
    let ranges = positions.iter().map(|(&partition, position)| OffsetRange {
        partition,
        from: stored_positions.get(&partition).map(|position| position.next_offset),
        to: position.next_offset,
        checksum: position.checksum,
    });
    ranges.filter(|range| range.from != Some(range.to)).collect()
}
