//! Commits live batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use userseq_api::{Commit, ReadReport};
use userseq_catalog::Dataset;
use userseq_cluster::BatchKey;
use userseq_formats::{Body, CONTINUATION_KEY_PREFIX, Format};
use userseq_model::{
    DateLabels, ErrorCode, EventBatch, FileDigests, FloatLabels, OffsetUpdate, ParseOptions, Principal, PropertyType,
    RETRY_KEY_PREFIX, Result, Role, count_conflicts,
};
use userseq_runtime::JobPriority;

use super::WriteService;
use super::new_columns::find_new_columns;
use crate::{Upload, authorize_dataset};

/// The options of a live batch.
#[derive(Clone, Debug, Default)]
pub struct BatchRequest {
    /// A request with this key and the same body gets the first reply for an hour, on any node.
    pub idempotency_key: Option<String>,
    /// The offsets that commit atomically with the batch.
    pub offsets: Option<OffsetUpdate>,
    /// Adds the columns that the dataset lacks in every spelling of their names.
    pub adds_columns: bool,
    /// Overrides the dataset's parse settings.
    pub parse_options: ParseOptions,
    /// The files that the batch has all rows of. It then does not count as a feed, and is refused if they need a load.
    pub files: Option<FileDigests>,
}

impl BatchRequest {
    /// Returns what distinguishes the rows without an id from those of an equal batch: the client's idempotency key, or
    /// else the offsets. Generated ids depend on the result, so it must never change.
    fn build_identity_key(&self) -> Option<String> {
        let client_key = self.idempotency_key.clone().filter(|key| !key.starts_with(RETRY_KEY_PREFIX));
        client_key.or_else(|| {
            let OffsetUpdate { source, partitions } = self.offsets.as_ref()?;
            // Each `to` commits only once, since offsets only advance.
            let ends = BTreeMap::from_iter(partitions.iter().map(|range| (range.partition, range.to)));
            let ends = String::from_iter(ends.iter().map(|(partition, to)| format!("{partition}:{to},")));
            // The first batch of a client that adopts offsets may repeat its last one without them.
            let is_first = partitions.iter().all(|range| range.from.is_none());
            // No header has a line break, so this is no client's key.
            let prefix = if is_first { "offsets\n" } else { CONTINUATION_KEY_PREFIX };
            Some(format!("{prefix}{ends}\n{source}"))
        })
    }
}

/// A request, and its body.
pub(super) struct LiveBatch {
    pub request: BatchRequest,
    pub format: Format,
    pub bytes: Bytes,
}

impl WriteService {
    /// Commits the events in `body` atomically. After `no_quorum` or `partition_unavailable` they may or may not commit.
    pub async fn commit_batch(
        &self,
        principal: &Principal,
        name: &str,
        request: BatchRequest,
        body: Upload,
    ) -> Result<ReadReport<Commit>> {
        authorize_dataset(principal, Role::Write, name)?;
        let (dataset, format) = (self.node.get_dataset(name).await?, body.parse_format()?);
        let (bytes, _reservation) = self.uploads.read_body(body).await?;
        let batch = &LiveBatch { request, format, bytes };
        let commit = |dataset| self.parse_and_commit(Arc::clone(&dataset), dataset, batch);
        let mut outcome = self.node.retry_if_schema_changed(dataset, commit).await;
        if batch.request.adds_columns && outcome.as_ref().is_err_and(|error| error.code == ErrorCode::InvalidRequest) {
            let extend_and_commit = |dataset: Arc<Dataset>| async move {
                let extended_dataset = self.infer_extended_dataset(&dataset, batch).await?;
                self.parse_and_commit(dataset, extended_dataset, batch).await
            };
            outcome = self.node.retry_if_schema_changed(self.node.get_dataset(name).await?, extend_and_commit).await;
        }
        match outcome {
            Err(error)
                if matches!(
                    error.code,
                    ErrorCode::InvalidRequest | ErrorCode::Conflict | ErrorCode::AmbiguousIdentity
                ) =>
            {
                self.find_first_reply(name, batch).await?.ok_or(error)
            }
            outcome => outcome,
        }
    }

    /// Parses `batch` with the schema of `extended_dataset`, which is `dataset` with any new columns. Commits both to that
    /// dataset and no successor of its name.
    async fn parse_and_commit(
        &self,
        dataset: Arc<Dataset>,
        extended_dataset: Arc<Dataset>,
        batch: &LiveBatch,
    ) -> Result<ReadReport<Commit>> {
        let mut ticket = self.node.issue_ingest_ticket()?;
        ticket.files = batch.request.files.clone();
        let (body, key, mut reply) =
            self.parse_batch(Arc::clone(&extended_dataset), batch, batch.request.parse_options).await?;
        if let Some(property) = &body.retyped_property {
            let message =
                format!("property {property:?} became a string after the client read the schema; send the rows again");
            return Err(userseq_model::Error::invalid_request(message));
        }
        let Dataset { name, identity, schema, .. } = &*dataset;
        batch.request.parse_options.check_live_rows((name, identity), &schema.parsing, &body.batches)?;
        if body.batches.iter().any(EventBatch::has_float_ids) {
            self.node.limit_respelled_times(dataset.id).await?;
        }
        if body.has_provisional_column {
            self.node.confirm_schema(&dataset, None).await?;
        }
        let (new_columns, offsets) = (find_new_columns(&dataset, &extended_dataset), batch.request.offsets.clone());
        let receipt = self
            .node
            .ingest_with_offsets(ticket, Arc::clone(&dataset), body.batches, key, offsets, new_columns)
            .await?;
        reply.outcome.sequence = receipt.sequence.0;
        reply.outcome.identity_warning = receipt.identity_warning;
        Ok(reply)
    }

    /// Returns the events of `batch`, its bound key, and its reply without the sequence.
    async fn parse_batch(
        &self,
        dataset: Arc<Dataset>,
        batch: &LiveBatch,
        options: ParseOptions,
    ) -> Result<(Body, Option<BatchKey>, ReadReport<Commit>)> {
        let (key, identity_key) = (batch.request.idempotency_key.clone(), batch.request.build_identity_key());
        let id_dataset = Arc::clone(&dataset);
        let finish = move |body: &mut Body| {
            let Dataset { identity, id_scheme, schema, .. } = &*id_dataset;
            body.assign_live_ids(identity_key.as_deref(), (id_scheme, schema));
            let event_count = body.batches.iter().map(|batch| batch.len() as u64).sum();
            let outcome = Commit {
                sequence: 0,
                event_count,
                conflict_count: count_conflicts(&body.batches, &identity.key),
                identity_warning: None,
            };
            let reply = ReadReport { outcome, rounded_value_count: EventBatch::count_rounded_values(&body.batches) };
            (key.map(|text| BatchKey { text, body_hash: body.hash_bytes() }), reply)
        };
        let (body, (key, reply)) = self
            .parse_with_schema(JobPriority::Feed, dataset, (batch.format, options), batch.bytes.clone(), finish)
            .await?;
        Ok((body, key, reply))
    }

    /// Returns the first reply to a refused `batch`, if the dataset `name` has committed it under an earlier schema.
    async fn find_first_reply(&self, name: &str, batch: &LiveBatch) -> Result<Option<ReadReport<Commit>>> {
        if batch.request.idempotency_key.is_none() {
            return Ok(None);
        }
        // A `string` holds any value, so this schema gives the number of rows whatever types the properties have now.
        let mut dataset = Arc::unwrap_or_clone(self.node.get_dataset(name).await?);
        dataset.schema.properties.iter_mut().for_each(|property| property.property_type = PropertyType::String);
        let dataset = Arc::new(dataset);
        let (float_labels, date_labels) = (Some(FloatLabels::Verbatim), Some(DateLabels::Text));
        let options = ParseOptions { float_labels, date_labels, ..batch.request.parse_options };
        let (key, mut reply) = match self.parse_batch(Arc::clone(&dataset), batch, options).await {
            Ok((_, Some(key), reply)) => (key, reply),
            Err(error) if error.code != ErrorCode::InvalidRequest => return Err(error),
            _ => return Ok(None),
        };
        let Some(sequence) = self.node.find_batch_sequence(&dataset, &key).await? else { return Ok(None) };
        reply.outcome.sequence = sequence.0;
        Ok(Some(reply))
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::OffsetRange;

    use super::*;

    #[test]
    fn identity_key_of_offsets_is_stable_and_yields_to_a_client_key() {
        let create_range =
            |(partition, to)| OffsetRange { partition, from: None, to, checksum: None, leader_epoch: None };
        let offsets =
            OffsetUpdate { source: "clicks".to_owned(), partitions: [(3, 7), (0, 12)].map(create_range).into() };
        let build_key = |key: Option<&str>| {
            let (idempotency_key, offsets) = (key.map(str::to_owned), Some(offsets.clone()));
            BatchRequest { idempotency_key, offsets, ..BatchRequest::default() }.build_identity_key().unwrap()
        };
        let offsets_key = "offsets\n0:12,3:7,\nclicks";
        assert_eq!([None, Some("retry-1"), Some("monday")].map(build_key), [offsets_key, offsets_key, "monday"]);
        let mut later_offsets = offsets.clone();
        later_offsets.partitions[0].from = Some(2);
        let request = BatchRequest { offsets: Some(later_offsets), ..BatchRequest::default() };
        assert_eq!(request.build_identity_key().unwrap(), "continuation\n0:12,3:7,\nclicks");
    }
}
