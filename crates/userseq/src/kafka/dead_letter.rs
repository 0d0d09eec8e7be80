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
/// How much of a value is kept if the brokers refuse the whole.
const CUT_VALUE_BYTES: usize = 64 << 10;
const MAX_REASON_BYTES: usize = 1 << 10;

/// A producer for one topic.
pub struct DeadLetterTopic {
    producer: FutureProducer,
    name: String,
}

impl DeadLetterTopic {
    /// Creates the producer, which connects in the background.
    pub fn open(config: &ClientConfig, name: String) -> Result<Self> {
        let producer = config.clone().set("acks", "all").set("message.max.bytes", MAX_MESSAGE_BYTES).create();
        Ok(Self { producer: producer.context("invalid Kafka configuration")?, name })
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
        let (value, headers) = (message.payload().unwrap_or_default(), message.headers().cloned().unwrap_or_default());
        let outcome = match self.send_copy(invalid_message, message.key(), value, headers).await {
            Err(KafkaError::MessageProduction(RDKafkaErrorCode::MessageSizeTooLarge)) => {
                let size = Header { key: "userseq-original-bytes", value: Some(&value.len().to_string()) };
                let cut_value = &value[..value.len().min(CUT_VALUE_BYTES)];
                self.send_copy(invalid_message, None, cut_value, OwnedHeaders::new().insert(size)).await
            }
            outcome => outcome,
        };
        outcome.with_context(|| format!("cannot write to dead-letter topic {:?} for {invalid_message}", self.name))
    }

    async fn send_copy(
        &self,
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
        self.producer.send(record, Timeout::Never).await.map(drop).map_err(|(error, _)| error)
    }
}
