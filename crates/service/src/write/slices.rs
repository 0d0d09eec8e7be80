//! Parses and stages the slices of a bulk load.

use std::sync::Arc;

use userseq_api::{ReadReport, SLICE_CONTENT_TYPE, StagedSlice};
use userseq_catalog::{CatalogState, Dataset, LoadId, PartAttempt};
use userseq_cluster::SliceAddress;
use userseq_formats::{Body, BodyBudget, FramePosition, ReadOptions};
use userseq_model::{
    DecimalSeparator, Error, ErrorCode, EventBatch, ParseOptions, PartHistory, Principal, PropertyType, Result,
    WriteHistory,
};
use userseq_runtime::JobPriority;
use userseq_storage::{Slice, StorageError};

use super::WriteService;
use crate::Upload;

/// How a slice that is a file of events is read.
pub struct SliceOptions {
    /// The overrides of the dataset's settings.
    pub parsing: ParseOptions,
    /// The position of its rows in a data frame, which then identifies them in place of the slice's bytes.
    pub frame: Option<FramePosition>,
}

impl From<ParseOptions> for SliceOptions {
    fn from(parsing: ParseOptions) -> Self {
        Self { parsing, frame: None }
    }
}

impl WriteService {
    /// Stages `body`, which is an encoded [`Slice`] or a file of events, at `address` of a load of the dataset `name`.
    pub async fn add_slice(
        &self,
        principal: &Principal,
        name: &str,
        load_id: u64,
        address: SliceAddress,
        options: impl Into<SliceOptions>,
        body: Upload,
    ) -> Result<ReadReport<StagedSlice>> {
        let SliceOptions { parsing: options, frame } = options.into();
        let load_dataset = self.authorize_load(principal, name, load_id).await?;
        let (key, id_scheme) = (load_dataset.identity.key.clone(), load_dataset.id_scheme.clone());
        self.check_reader_space(principal, name).await?;
        let format = (body.content_type != SLICE_CONTENT_TYPE).then(|| body.parse_format()).transpose()?;
        let (bytes, _reservation) = tokio::select! {
            biased;
            outcome = self.slice_uploads.read_body(body) => outcome?,
            error = self.wait_for_load_end(LoadId(load_id)) => return Err(error),
        };
        let Some(format) = format else {
            let event_count = self.node.add_load_slice(load_id, address, bytes).await?;
            let outcome = StagedSlice { event_count, decimal_separator: None };
            return Ok(ReadReport { outcome, rounded_value_count: 0 });
        };
        let (SliceAddress { part, attempt, slice_index: index }, bytes) = (address, &bytes);
        let encode = &move |body: &mut Body| {
            let legacy_source = body.assign_slice_ids((part, index), frame, &id_scheme);
            let mut history = PartHistory::from_batches(&body.batches, &key).finish();
            // A slice has at most one digest.
            if let Some(((&source, digest), frame)) = history.files.first_key_value().zip(frame) {
                history.frames_by_slice.insert(source, frame.compute_source_id());
                history.files.extend(legacy_source.map(|source| (source, digest.clone())));
            }
            Slice::from_load_batches(&body.batches).map(|slice| EncodedBody {
                slice,
                history,
                rounded_value_count: EventBatch::count_rounded_values(&body.batches),
                decimal_separator: body.batches.iter().find_map(|batch| batch.parse_settings.decimal_separator),
            })
        };
        let part = PartAttempt { load_id: LoadId(load_id), part_number: part, attempt };
        let stage = |dataset: Arc<Dataset>, EncodedBody { slice, history, rounded_value_count, decimal_separator }| async move {
            let event_count =
                self.node.add_parsed_slice(load_id, address, slice.as_bytes().clone(), &dataset.schema).await?;
            self.record_part_history(principal, name, part, history).await?;
            Ok(ReadReport { outcome: StagedSlice { event_count, decimal_separator }, rounded_value_count })
        };
        let parse_and_stage = |dataset| async move {
            let (body, encoded) = self
                .parse_with_schema(
                    JobPriority::Bulk,
                    Arc::clone(&dataset),
                    (format, options),
                    bytes.clone(),
                    encode.clone(),
                )
                .await?;
            let settings = EventBatch::join_parse_settings(&body.batches)?;
            drop(body.batches);
            if body.has_provisional_column {
                self.node.confirm_schema(&dataset, Some(part)).await?;
            }
            self.record_part_settings(principal, name, part, settings).await?;
            stage(dataset, encoded?).await
        };
        let error = match self.node.retry_if_load_schema_changed(part, parse_and_stage).await {
            Err(error) if is_refusal(&error) => error,
            outcome => return outcome,
        };
        // A repeated body has the rows of its first copy only under the schema of that copy.
        let state = self.node.catalog().read_linearizable().await.map_err(Error::from)?;
        let Some(dataset) = state.find_slice_dataset(part, index).map(Arc::new) else { return Err(error) };
        let dataset = &dataset;
        let stage_repeat = |parsed: Result<(Body, Result<EncodedBody, StorageError>)>| async move {
            let (body, encoded) = parsed?;
            drop(body.batches);
            stage(Arc::clone(dataset), encoded?).await
        };
        let parsed = self
            .parse_with_schema(JobPriority::Bulk, Arc::clone(dataset), (format, options), bytes.clone(), encode.clone())
            .await;
        let mut outcome = stage_repeat(parsed).await;
        // The keys of a table follow a property of its owner, which may have been absent or narrower. The recorded hash of the
        // slice shows which.
        if let Some(table) = state.find_stored_table(dataset.id) {
            let options =
                ReadOptions::default().adapt_to_table(&table.key, &state.get_dataset_by_id(table.owner_id)?.schema);
            let earlier_types: &[_] = match options.table_key_type {
                None => &[],
                Some(PropertyType::Decimal) => &[Some(PropertyType::Integer), Some(PropertyType::Unknown), None],
                Some(_) => &[Some(PropertyType::Unknown), None],
            };
            for &table_key_type in earlier_types {
                if !outcome.as_ref().is_err_and(is_refusal) {
                    break;
                }
                let options = ReadOptions { table_key_type, ..options.clone() };
                let (dataset, bytes) = (Arc::clone(dataset), bytes.clone());
                let encode = encode.clone();
                let parse = move |budget: &BodyBudget| -> Result<_> {
                    let (_, mut body) = budget.read_table_body(bytes, Some(format), &options, Some(&dataset.schema))?;
                    let encoded = encode(&mut body);
                    Ok((body, encoded))
                };
                outcome = stage_repeat(self.run_parser(JobPriority::Bulk, parse).await).await;
            }
        }
        outcome.map_err(|failure| if is_refusal(&failure) { error } else { failure })
    }

    /// Completes when the staged slices of `load_id` become garbage, with the error for one that is still arriving. A purge
    /// does not wait for the temporary file of that one.
    async fn wait_for_load_end(&self, load_id: LoadId) -> Error {
        let catalog = self.node.catalog();
        // A slice of a committed load may be repeated.
        let was_garbage = catalog.get_state().is_load_garbage(load_id);
        let has_ended = |state: &CatalogState| {
            !state.loads.contains_key(&load_id) || (!was_garbage && state.is_load_garbage(load_id))
        };
        catalog.wait_until(has_ended).await.get_load(load_id).err().unwrap_or_else(|| {
            Error::new(ErrorCode::Overloaded, format!("load {load_id} was committed during this slice; send it again"))
        })
    }
}

struct EncodedBody {
    slice: Slice,
    history: WriteHistory,
    rounded_value_count: u64,
    decimal_separator: Option<DecimalSeparator>,
}

fn is_refusal(error: &Error) -> bool {
    matches!(error.code, ErrorCode::InvalidRequest | ErrorCode::Conflict)
}
