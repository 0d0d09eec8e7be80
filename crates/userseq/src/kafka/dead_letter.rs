//! The topic that receives invalid messages.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::util::Timeout;
use rdkafka::{ClientConfig, Message};

use super::decode::InvalidMessage;

const CONCURRENT_SEND_COUNT: usize = 1024;
/// The most that librdkafka allows, so that only the brokers' own limit applies.
const MAX_MESSAGE_BYTES: &str = "1000000000";
/// How much of a value is kept if the brokers refuse the whole, in the order of the attempts.
const CUT_VALUE_BYTES: [usize; 2] = [64 << 10, 1 << 10];
/// A larger value gains nothing from sharing a record batch.
const MAX_BATCHED_VALUE_BYTES: usize = 64 << 10;
const MAX_REASON_BYTES: usize = 1 << 10;

/// A producer for one topic.
pub struct DeadLetterTopic {
    producer: FutureProducer,
    /// Sends one message per record batch. The brokers limit the size of a batch, and librdkafka fails every message of
    /// a refused one, so only a refusal of this producer shows that a message itself is too large.
    unbatched_producer: FutureProducer,
    name: String,
}

impl DeadLetterTopic {
    /// Creates the producer, which connects in the background.
    pub fn open(config: &ClientConfig, name: String) -> Result<Self> {
        let mut config = config.clone();
        config.set("acks", "all").set("message.max.bytes", MAX_MESSAGE_BYTES);
        let create_producer =
            |config: &ClientConfig| config.create().map_err(super::connection::describe_configuration_error);
        let producer = create_producer(&config)?;
        Ok(Self { producer, unbatched_producer: create_producer(config.set("batch.num.messages", "1"))?, name })
    }

    /// Returns once the brokers have acknowledged a copy of each message.
    pub(super) async fn send_messages(&self, messages: &[InvalidMessage<'_>]) -> Result<()> {
        for messages in messages.chunks(CONCURRENT_SEND_COUNT) {
            try_join_all(messages.iter().map(|message| self.send_message(message))).await?;
        }
        Ok(())
    }

    async fn send_message(&self, invalid_message: &InvalidMessage<'_>) -> Result<()> {
        let message = invalid_message.message;
        let value = message.payload().unwrap_or_default();
        let too_large = Err(KafkaError::MessageProduction(RDKafkaErrorCode::MessageSizeTooLarge));
        let mut outcome = too_large.clone();
        let batching_producer = (value.len() <= MAX_BATCHED_VALUE_BYTES).then_some(&self.producer);
        for producer in batching_producer.into_iter().chain([&self.unbatched_producer]) {
            if outcome == too_large {
                let headers = message.headers().cloned().unwrap_or_default();
                outcome = self.send_copy(producer, invalid_message, message.key(), value, headers).await;
            }
        }
        for byte_count in CUT_VALUE_BYTES {
            if outcome == too_large {
                let size = Header { key: "userseq-original-bytes", value: Some(&value.len().to_string()) };
                let (cut_value, headers) = (&value[..value.len().min(byte_count)], OwnedHeaders::new().insert(size));
                outcome = self.send_copy(&self.unbatched_producer, invalid_message, None, cut_value, headers).await;
            }
        }
        outcome.with_context(|| format!("cannot write to dead-letter topic {:?} for {invalid_message}", self.name))
    }

    async fn send_copy(
        &self,
        producer: &FutureProducer,
        InvalidMessage { message, reason }: &InvalidMessage<'_>,
        key: Option<&[u8]>,
        value: &[u8],
        mut headers: OwnedHeaders,
    ) -> KafkaResult<()> {
        let added_headers = [
            ("userseq-topic", message.topic().to_owned()),
            ("userseq-partition", message.partition().to_string()),
            ("userseq-offset", message.offset().to_string()),
            ("userseq-error", reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].to_owned()),
        ];
        for (key, value) in &added_headers {
            headers = headers.insert(Header { key, value: Some(value) });
        }
        let record = FutureRecord { key, ..FutureRecord::to(&self.name).payload(value).headers(headers) };
        producer.send(record, Timeout::Never).await.map(drop).map_err(|(error, _)| error)
    }
}
