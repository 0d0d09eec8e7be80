//! Finds the messages for which the reload check has refused a group, in a number of requests that does not grow with theirs.

use std::collections::BTreeMap;

use anyhow::Result;
use rdkafka::message::OwnedMessage;
use tokio::task::block_in_place;
use userseq_client::Client;
use userseq_formats::list_reload_errors;
use userseq_loader::{check_readings, record_source_columns};
use userseq_model::{ErrorCode, EventBatch, Schema};

use super::Consumer;
use super::decode::{InvalidMessage, decode_messages};

/// Returns those of the valid `messages` that the dataset has in another reading, or else those whose fields it refuses.
pub(super) async fn find_refused_messages<'a>(
    consumer: &Consumer,
    client: &Client,
    messages: &[&'a OwnedMessage],
    schema: &Schema,
) -> Result<Vec<InvalidMessage<'a>>> {
    let decode_events = |messages: &[&OwnedMessage]| decode_messages(messages, &consumer.options, schema).0;
    let batches = block_in_place(|| decode_events(messages));
    let (batches, errors) = check_readings(client, &consumer.dataset, None, batches, list_reload_errors).await?;
    if let Some(errors) = errors.filter(|errors| !errors.is_empty()) {
        let rows = batches.iter().enumerate().flat_map(|(index, batch)| (0..batch.len()).map(move |row| (index, row)));
        // A row identifies its message only if each message has one.
        if rows.clone().count() != messages.len() {
            return Ok(Vec::new());
        }
        let find_refusal = |(row, &message)| Some(InvalidMessage { message, reason: errors.get(&row)?.to_string() });
        return Ok(rows.zip(messages).filter_map(find_refusal).collect());
    }
    let find_reason = |columns| async move {
        match record_source_columns(client, &consumer.dataset, None, &columns).await {
            Err(error) if error.code() == Some(ErrorCode::InvalidRequest) => Ok(Some(error.to_string())),
            outcome => outcome.map(|()| None),
        }
    };
    let (mut reasons, mut refused_messages) = (BTreeMap::new(), Vec::new());
    if find_reason(EventBatch::list_source_columns(&batches)).await?.is_some() {
        let list_columns = |&message| EventBatch::list_source_columns(&decode_events(&[message]));
        let column_sets = block_in_place(|| Vec::from_iter(messages.iter().map(list_columns)));
        for (&message, columns) in messages.iter().zip(column_sets) {
            if !reasons.contains_key(&columns) {
                reasons.insert(columns.clone(), find_reason(columns.clone()).await?);
            }
            refused_messages.extend(reasons[&columns].clone().map(|reason| InvalidMessage { message, reason }));
        }
    }
    Ok(refused_messages)
}
