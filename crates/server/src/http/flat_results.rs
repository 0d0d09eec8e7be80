//! Sends the answer to a query as CSV, Parquet, Arrow or NDJSON.

use std::sync::Arc;

use axum::response::{AppendHeaders, IntoResponse, Response};
use bytes::Bytes;
use userseq_api::{LAG_HEADER, WARNING_HEADER, WATERMARK_HEADER};
use userseq_cluster::{Answer, describe_losses};
use userseq_formats::{Format, RowWriter};
use userseq_model::query::Scope;
use userseq_model::{
    FlatLayout, Principal, Query, Result, Sequence, Value, check_flat_limit, create_table_name_filter, format_timestamp,
};

use super::Api;
use super::download::{PendingOutput, ResultBody, stream_file};

const CHUNK_RECORD_COUNT: usize = 16 << 10;
/// A chunk ends early once it has this much text. Each record has its own copy of its group's strings.
const CHUNK_TEXT_BYTES: usize = 8 << 20;
/// Clients and proxies limit the size of a response's headers.
const MAX_WARNING_HEADER_COUNT: usize = 10;
const MAX_WARNING_LENGTH: usize = 300;

struct Encoder {
    answer: Arc<Answer>,
    layout: FlatLayout,
    next_row: usize,
    /// `None` once the file is complete.
    writer: Option<RowWriter<PendingOutput>>,
    output: PendingOutput,
}

impl Encoder {
    fn encode_next_chunk(mut self) -> Result<Option<(Bytes, Self)>> {
        let (Some(writer), mut records) = (self.writer.take(), Vec::new()) else { return Ok(None) };
        let mut text_bytes = 0;
        while records.len() < CHUNK_RECORD_COUNT
            && text_bytes < CHUNK_TEXT_BYTES
            && let Some(row_records) = self.layout.expand_row(&self.answer, self.next_row)
        {
            let count_bytes = |value: &Value| if let Value::String(text) = value { text.len() } else { 0 };
            text_bytes += row_records.iter().flatten().map(count_bytes).sum::<usize>();
            records.extend(row_records);
            self.next_row += 1;
        }
        if records.is_empty() {
            writer.finish()?;
        } else {
            self.writer.insert(writer).write(&records)?;
        }
        Ok(Some((self.output.take_bytes().into(), self)))
    }
}

/// Returns `answer`, that to `query_json`, as a file. Fails if a limit that the query does not name has removed rows.
pub(super) async fn send_flat_result(
    api: &Api,
    principal: &Principal,
    dataset: &str,
    query_json: &str,
    answer: Arc<Answer>,
    format: Format,
) -> Result<Response> {
    let has_own_limit = check_flat_limit(query_json, &answer.result)?;
    let (state, snapshot) = (api.node.catalog().get_state(), Sequence(answer.snapshot));
    let dataset = state.get_dataset(dataset)?;
    let tables =
        state.select_tables_in(&principal.get_namespace(), dataset.id, snapshot, create_table_name_filter(query_json));
    let now = Some(api.node.get_corrected_time());
    let (warning, parsed_dataset) = (describe_losses(&state, dataset.id), dataset.clone());
    let has_warning = warning.is_some();
    let create_layout = move |query_json: &str| {
        let schema = &parsed_dataset.schema;
        let query = Query::parse_in_scope(query_json, Scope { schema, tables: &tables, now });
        query.map(|query| FlatLayout::new(&query, schema, has_own_limit, has_warning))
    };
    let (layout, output) = (api.node.run_query_parser(query_json, create_layout).await??, PendingOutput::default());
    let writer = Some(RowWriter::new(output.clone(), format, layout.columns.clone())?);
    let headers =
        [(WATERMARK_HEADER, format_timestamp(answer.watermark)), (LAG_HEADER, answer.lag_seconds.to_string())];
    let warnings =
        AppendHeaders(format_warnings(&answer.warnings).into_iter().map(|text| (WARNING_HEADER, text.into_bytes())));
    let pool = answer.get_memory_pool().clone();
    let (encoder, environment) = (Encoder { answer, layout, next_row: 0, writer, output }, api.environment.clone());
    let encode = move |encoder: Encoder| {
        let environment = environment.clone();
        async move { environment.run_blocking(|| encoder.encode_next_chunk()).await }
    };
    let chunks = ResultBody::new(&pool, futures::stream::try_unfold(encoder, encode));
    Ok((headers, warnings, stream_file(format, snapshot, chunks)).into_response())
}

/// Returns `warnings` as header values.
fn format_warnings(warnings: &[String]) -> Vec<String> {
    let (listed, omitted) = warnings.split_at(warnings.len().min(MAX_WARNING_HEADER_COUNT));
    let values = listed.iter().map(|warning| format!("{warning:.MAX_WARNING_LENGTH$}").replace(char::is_control, " "));
    values.chain((!omitted.is_empty()).then(|| format!("the JSON form has {} more warnings", omitted.len()))).collect()
}
