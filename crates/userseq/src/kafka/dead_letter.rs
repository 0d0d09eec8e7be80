//! The topic that receives invalid messages.

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::util::Timeout;
use rdkafka::{ClientConfig, Message};

use super::decode::InvalidMessage;

const CONCURRENT_SEND_COUNT: usize = 1024;

/// A producer for one topic.
pub struct DeadLetterTopic {
    producer: FutureProducer,
    name: String,
}

impl DeadLetterTopic {
    /// Creates the producer, which connects in the background.
    pub fn open(config: &ClientConfig, name: String) -> Result<Self> {
        let producer = config.clone().set("acks", "all").create().context("invalid Kafka configuration")?;
        Ok(Self { producer, name })
    }

    /// Returns once the brokers have acknowledged a copy of each message.
    pub(super) async fn send_messages(&self, messages: &[InvalidMessage<'_>]) -> Result<()> {
        let sends = stream::iter(messages).map(|message| self.send_message(message));
        sends.buffer_unordered(CONCURRENT_SEND_COUNT).try_collect().await
    }

    async fn send_message(&self, invalid_message: &InvalidMessage<'_>) -> Result<()> {
        let InvalidMessage { message, reason } = invalid_message;
        let added_headers = [
            ("userseq-topic", message.topic().to_owned()),
            ("userseq-partition", message.partition().to_string()),
            ("userseq-offset", message.offset().to_string()),
            ("userseq-error", reason.clone()),
        ];
        let mut headers = message.headers().cloned().unwrap_or_else(OwnedHeaders::new);
        for (key, value) in &added_headers {
            headers = headers.insert(Header { key, value: Some(value) });
        }
        let record = FutureRecord::<[u8], [u8]>::to(&self.name).headers(headers);
        let record = FutureRecord { key: message.key(), payload: message.payload(), ..record };
        let outcome = self.producer.send(record, Timeout::Never).await.map(drop).map_err(|(error, _)| error);
        outcome.with_context(|| format!("cannot write to dead-letter topic {:?} for {invalid_message}", self.name))
    }
}
