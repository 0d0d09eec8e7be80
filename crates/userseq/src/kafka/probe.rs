//! Tells an offset that compaction has emptied from one that holds a record which consumers do not receive.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use rdkafka::Offset;
use rdkafka::consumer::Consumer;
use rdkafka::error::KafkaError;

use super::connection::{REQUEST_TIMEOUT, Topic, TopicConnection, read_offsets};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns whether `offset` holds any record, be it a transaction marker or an aborted message.
///
/// librdkafka shows a marker only as a step of its position, and takes the next message in the same poll. So this client
/// fetches one record batch at a time, and only while its queue is empty. A marker is a record batch of its own.
pub(super) async fn is_offset_occupied(topic: &Topic, partition: u32, offset: u64) -> Result<bool> {
    let mut topic = topic.clone();
    topic.config.set("isolation.level", "read_uncommitted");
    topic.config.set("max.partition.fetch.bytes", "1").set("queued.min.messages", "1");
    let connection = TopicConnection::open_without_log(&topic)?;
    let consumer = &connection.consumer;
    consumer.assign(&connection.list_offsets([(partition, Offset::Offset(offset.cast_signed()))])?)?;
    let read_first_record = async {
        loop {
            let error = consumer.recv().now_or_never().and_then(Result::err);
            if let Some(next_offset) = read_offsets(&consumer.position()?).get(&partition) {
                return Ok(*next_offset == offset + 1);
            }
            match error {
                Some(KafkaError::PartitionEOF(_)) => return Ok(false),
                Some(error) if !consumer.context().is_group_error() => {
                    return Err(consumer.context().explain_error(error));
                }
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    };
    let outcome = tokio::time::timeout(REQUEST_TIMEOUT, read_first_record).await;
    let outcome = outcome.unwrap_or_else(|timeout| Err(timeout.into()));
    outcome.with_context(|| format!("cannot read offset {offset} of partition {partition} of topic {:?}", topic.name))
}
