//! Finds the messages whose fields a dataset refuses, in a number of requests that does not grow with theirs.

use std::collections::BTreeMap;

use anyhow::Result;
use rdkafka::message::OwnedMessage;
use tokio::task::block_in_place;
use userseq_client::Client;
use userseq_loader::record_source_columns;
use userseq_model::{ErrorCode, EventBatch, Schema};

use super::Consumer;
use super::decode::{InvalidMessage, decode_messages};

/// Returns those of the valid `messages` whose fields the dataset refuses.
pub(super) async fn find_refused_messages<'a>(
    consumer: &Consumer,
    client: &Client,
    messages: &[&'a OwnedMessage],
    schema: &Schema,
) -> Result<Vec<InvalidMessage<'a>>> {
    let decode_events = |messages: &[&OwnedMessage]| decode_messages(messages, &consumer.options, schema).0;
    let batches = block_in_place(|| decode_events(messages));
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
