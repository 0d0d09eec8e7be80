//! Short-lived clients that examine a stored offset whose message was not delivered.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use rdkafka::Offset;
use rdkafka::consumer::Consumer;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};

use super::connection::{REQUEST_TIMEOUT, Topic, TopicConnection, read_offsets, set_leader_epochs};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Part of the description of the error `_LOG_TRUNCATION` of librdkafka.
const TRUNCATION_REASON: &str = "log truncation detected";

/// Returns whether `offset` holds any record, be it a transaction marker or an aborted message.
///
/// librdkafka shows a marker only as a step of its position, and takes the next message in the same poll. So this client
/// fetches one record batch at a time, and only while its queue is empty. A marker is a record batch of its own.
pub(super) async fn is_offset_occupied(topic: &Topic, partition: u32, offset: u64) -> Result<bool> {
    let connection = open_probe(topic, partition, offset)?;
    let consumer = &connection.consumer;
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
    run_probe(read_first_record, topic, partition, offset).await
}

/// Returns whether `leader_epoch` ends before `next_offset` in the log of `partition`, or is later than all of its epochs.
/// A broker that cannot tell (before Kafka 2.1) gives `false`.
pub(super) async fn is_truncated(topic: &Topic, partition: u32, next_offset: u64, leader_epoch: u32) -> Result<bool> {
    let connection = open_probe(topic, partition, next_offset)?;
    let consumer = &connection.consumer;
    let wait_for_fetch = async || loop {
        match consumer.recv().await {
            Ok(_) | Err(KafkaError::PartitionEOF(_)) => return Ok(()),
            Err(_) if consumer.context().is_group_error() => {}
            Err(error) => return Err(error),
        }
    };
    let validate_offset = async {
        // librdkafka validates only on a seek, which needs a running fetch, and fetches nothing until it has succeeded.
        wait_for_fetch().await.map_err(|error| consumer.context().explain_error(error))?;
        let mut offsets = connection.list_offsets([(partition, Offset::Offset(next_offset.cast_signed()))])?;
        set_leader_epochs(&mut offsets, |_| Some(leader_epoch));
        let outcomes = tokio::task::block_in_place(|| consumer.seek_partitions(offsets, REQUEST_TIMEOUT))?;
        outcomes.elements().iter().try_for_each(|outcome| outcome.error())?;
        let Err(error) = wait_for_fetch().await else { return Ok(false) };
        let is_reset = error.rdkafka_error_code() == Some(RDKafkaErrorCode::AutoOffsetReset);
        let error = consumer.context().explain_error(error);
        // An offset that retention has just deleted has the same code.
        if is_reset && error.to_string().contains(TRUNCATION_REASON) { Ok(true) } else { Err(error) }
    };
    run_probe(validate_offset, topic, partition, next_offset).await
}

fn open_probe(topic: &Topic, partition: u32, offset: u64) -> Result<TopicConnection> {
    let mut topic = topic.clone();
    topic.config.set("isolation.level", "read_uncommitted").set("fetch.wait.max.ms", "10");
    topic.config.set("max.partition.fetch.bytes", "1").set("queued.min.messages", "1");
    let connection = TopicConnection::open_without_log(&topic)?;
    connection.consumer.assign(&connection.list_offsets([(partition, Offset::Offset(offset.cast_signed()))])?)?;
    Ok(connection)
}

async fn run_probe(
    probe: impl Future<Output = Result<bool>>,
    topic: &Topic,
    partition: u32,
    offset: u64,
) -> Result<bool> {
    let outcome = tokio::time::timeout(REQUEST_TIMEOUT, probe).await;
    let outcome = outcome.unwrap_or_else(|timeout| Err(timeout.into()));
    outcome.with_context(|| format!("cannot read offset {offset} of partition {partition} of topic {:?}", topic.name))
}
