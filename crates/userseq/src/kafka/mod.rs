//! Copies a Kafka topic into a dataset, exactly once. `docs/sources.md` describes the guarantees.
//!
//! Invariants:
//! - The catalog alone stores offsets. Each batch commits only if they are still those at which it was read, so a
//!   consumer that was paused, duplicated or restarted cannot commit a message again.
//! - An offset passes an invalid message only after the dead-letter topic has acknowledged its copy.

mod dead_letter;
mod decode;
mod reader;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rdkafka::Message;
use rdkafka::message::OwnedMessage;
use serde::Serialize;
use userseq_client::{Client, ClientError};
use userseq_formats::{Format, ReadOptions, encode_live_body};
use userseq_model::{ErrorCode, OffsetRange, OffsetUpdate};

pub use self::dead_letter::DeadLetterTopic;
use self::decode::{InvalidMessage, decode_messages};
use self::reader::TopicReader;
pub use self::reader::{Subscription, create_client_config};

/// Lets the consumer that won a conflict get ahead, so that two consumers do not keep repeating each other's work.
const CONFLICT_DELAY: Duration = Duration::from_secs(2);

/// What this process has committed.
#[derive(Default, Serialize)]
pub struct Summary {
    /// The sequence of the last batch.
    pub sequence: Option<u64>,
    event_count: u64,
    dead_letter_count: u64,
}

/// One consumer of one topic.
pub struct Consumer {
    pub client: Client,
    pub dataset: String,
    /// The name under which the offsets are stored.
    pub source: String,
    pub subscription: Subscription,
    pub options: ReadOptions,
    pub dead_letter_topic: Option<DeadLetterTopic>,
    pub stops_at_end: bool,
    pub summary: Summary,
}

impl Consumer {
    /// Consumes the topic. It may be cancelled at any point.
    pub async fn run(&mut self) -> Result<()> {
        loop {
            match self.consume_from_stored_offsets().await {
                Err(error) if error.downcast_ref().and_then(ClientError::code) == Some(ErrorCode::Conflict) => {
                    eprintln!("warning: another consumer has committed these messages; resuming at its offsets");
                    tokio::time::sleep(CONFLICT_DELAY).await;
                }
                outcome => return outcome,
            }
        }
    }

    async fn consume_from_stored_offsets(&mut self) -> Result<()> {
        let mut offsets = self.client.get_offsets(&self.dataset, &self.source).await?;
        let mut reader = TopicReader::open(self.subscription.clone(), offsets.clone()).await?;
        while !(self.stops_at_end && reader.has_reached_end()) {
            let messages = reader.read_batch().await?;
            if !messages.is_empty() {
                let update = self.describe_offsets(&offsets, &messages)?;
                self.commit_messages(&messages, &update).await?;
                offsets.extend(update.partitions.iter().map(|range| (range.partition, range.to)));
            }
        }
        Ok(())
    }

    fn describe_offsets(&self, offsets: &BTreeMap<u32, u64>, messages: &[OwnedMessage]) -> Result<OffsetUpdate> {
        let mut next_offsets = BTreeMap::new();
        for message in messages {
            next_offsets.insert(u32::try_from(message.partition())?, u64::try_from(message.offset())? + 1);
        }
        let describe_range = |(partition, to)| OffsetRange { partition, from: offsets.get(&partition).copied(), to };
        let partitions = next_offsets.into_iter().map(describe_range).collect();
        let update = OffsetUpdate { source: self.source.clone(), partitions };
        update.validate().context("cannot store the offsets; if the topic was recreated, pass a new --source")?;
        Ok(update)
    }

    async fn commit_messages(&mut self, messages: &[OwnedMessage], update: &OffsetUpdate) -> Result<()> {
        // Fetched after the messages were read, so it has every property that was declared before they were produced.
        let schema = self.client.get_dataset(&self.dataset).await?.to_schema();
        let (batches, invalid_messages) =
            tokio::task::block_in_place(|| decode_messages(messages, &self.options, &schema));
        self.reject_messages(&invalid_messages).await?;
        // The explicit occurrence keeps an event's identity independent of where the batch was cut.
        let body = encode_live_body(&batches)?;
        let content_type = Format::Arrow.content_type();
        let commit = self.client.send_events_with_offsets(&self.dataset, content_type, body.into(), update).await?;
        self.summary.sequence = Some(commit.sequence);
        self.summary.event_count += commit.event_count;
        self.summary.dead_letter_count += invalid_messages.len() as u64;
        Ok(())
    }

    async fn reject_messages(&self, invalid_messages: &[InvalidMessage<'_>]) -> Result<()> {
        let Some(first) = invalid_messages.first() else { return Ok(()) };
        let Some(topic) = &self.dead_letter_topic else {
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
