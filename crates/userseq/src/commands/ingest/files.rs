//! `userseq ingest FILE`.
//!
//! Invariant: the files are one commit, which has the checks of `userseq load`. It is a bulk load that keeps the stored events,
//! unless the rows fit into one live batch and the catalog accepts that in its place (`journal/ingested-files.md`).

use anyhow::{Context, Result};
use userseq_client::Client;
use userseq_client::wire::{CommitOptions, DatasetDefinition, LoadCounts, LoadRequest, ReadReport};
use userseq_formats::{BatchGroup, Format, ReadOptions, encode_live_body, open_inputs, rank_positions};
use userseq_loader::Loader;
use userseq_model::{ConflictPolicy, ErrorCode, EventBatch, PartHistory, Schema};

use super::{BATCH_BYTE_COUNT, BATCH_ROW_COUNT, IngestArguments, Summary};
use crate::inputs::{extend_schema, parse_load_inputs, start_input_bar};
use crate::upload::{Part, choose_concurrency, complete_load, read_id_scheme};

/// The digests of this many files fit into a header of 8 KiB, which is the limit of common proxies.
const MAX_BATCH_FILE_COUNT: usize = 32;

impl IngestArguments {
    pub(super) async fn send_files(&self, client: &Client, schema: Schema, options: &ReadOptions) -> Result<Summary> {
        let inputs = open_inputs(std::slice::from_ref(&self.file), options)?;
        let load_schema = if self.add_columns { extend_schema(schema.clone(), &inputs)? } else { schema.clone() };
        // The commit of a load adds the new columns, so a refusal leaves none.
        let may_be_batch = load_schema == schema && inputs.len() <= MAX_BATCH_FILE_COUNT;
        let (progress, id_scheme) = (start_input_bar("Loading", &inputs), read_id_scheme(&inputs)?);
        let mut batches =
            parse_load_inputs(inputs, load_schema.clone(), choose_concurrency(None), progress.clone()).peekable();
        let mut group = BatchGroup::new(BATCH_ROW_COUNT, BATCH_BYTE_COUNT);
        while let Some(batch) = batches.next_if(|batch| batch.as_ref().map_or(true, |batch| group.has_room_for(batch)))
        {
            group.push(batch?);
        }
        let is_read = batches.peek().is_none();
        if is_read {
            self.input.report_rejected_rows(options)?;
            if may_be_batch && let Some(summary) = self.try_send_batch(client, &group.batches).await? {
                progress.finish_and_clear();
                return Ok(summary);
            }
        }
        let mut part = Part::start(group.batches.into_iter().map(Ok).chain(batches), None, progress).await?;
        part.id_scheme = id_scheme;
        let report_rejected_rows = || if is_read { Ok(()) } else { self.input.report_rejected_rows(options) };
        self.load_part(client, part, &load_schema, report_rejected_rows).await
    }

    /// Commits `batches`, which have all rows of the files, as one live batch. Returns `None` if they need a load.
    async fn try_send_batch(&self, client: &Client, batches: &[EventBatch]) -> Result<Option<Summary>> {
        let (key, mut summary) = (client.get_dataset(&self.dataset).await?.identity.key, Summary::default());
        let history = PartHistory::from_batches(batches, &key).finish();
        // Only a load compares the generated ids of an export with the stored ones.
        if batches.is_empty() || !history.loaded.has_common_id() || batches.iter().any(EventBatch::has_exported_ids) {
            return Ok(batches.is_empty().then_some(summary));
        }
        let mut batches = batches.to_vec();
        rank_positions(&mut batches);
        let (content_type, body) = (Format::Arrow.content_type(), encode_live_body(&batches)?.into());
        match client.send_file_events(&self.dataset, content_type, body, None, Some(&history.files)).await {
            Err(error) if error.code() == Some(ErrorCode::AmbiguousIdentity) => Ok(None),
            outcome => {
                let commit =
                    outcome.context("stopped after 0 events; sending the same input again adds no duplicates")?;
                summary.add_batch(commit, &batches);
                Ok(Some(summary))
            }
        }
    }

    /// Commits `part` as a load that keeps the stored events, if `before_finishing` succeeds once its rows are read.
    async fn load_part(
        &self,
        client: &Client,
        part: Part,
        schema: &Schema,
        before_finishing: impl FnOnce() -> Result<()>,
    ) -> Result<Summary> {
        let (dataset, definition) = (&self.dataset, DatasetDefinition::from_schema(schema));
        let request = LoadRequest { dataset: Some(definition), keep_stored_events: true, ..LoadRequest::default() };
        let loader =
            Loader { client, dataset, load_id: client.begin_load_with(dataset, None, &request).await?.load_id };
        let upload = async { Ok(part.upload(&loader, 0, None, before_finishing).await?.rounded_value_count) };
        let options = CommitOptions { allows_reread: self.allow_reread, ..ConflictPolicy::KeepFirst.into() };
        let ReadReport { outcome: commit, rounded_value_count } =
            complete_load(&loader, options, false, upload).await?;
        if let Some(LoadCounts { replaced_count: row_count @ 1.., .. }) = commit.counts {
            eprintln!(
                "note: {row_count} rows were dropped because their events are stored; `userseq load` replaces events"
            );
        }
        Ok(Summary {
            sequence: Some(commit.sequence),
            event_count: commit.event_count,
            conflict_count: commit.counts.map_or(0, |counts| counts.conflict_count),
            batch_count: 1,
            rounded_value_count,
            has_warned: false,
        })
    }
}
