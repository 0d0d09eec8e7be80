//! Infers one schema from several bodies, for a client that parses nothing. The node keeps no state between the steps.

use serde::{Deserialize, Serialize};
use userseq_api::DatasetDefinition;
use userseq_formats::{BodyBudget, Input, ReadOptions, extend_schema};
use userseq_model::{Error, ErrorCode, ParseOptions, Principal, Result, Role, Schema};

use super::WriteService;
use crate::{Upload, authorize_dataset};

/// Holds about 100,000 columns, summed over all bodies.
const MAX_STATISTICS_BYTES: usize = 16 << 20;

/// What the values of one body imply about its columns. Opaque to clients.
#[derive(Serialize, Deserialize)]
pub struct ColumnStatistics(String, serde_json::Value);

/// How several bodies are written together.
#[derive(Serialize)]
pub struct InferredSchema {
    /// The dataset with the new columns of the bodies, or the columns of their table.
    pub definition: DatasetDefinition,
    /// The options of the request, with the settings that the dataset lacks and the bodies imply.
    pub parse_options: ParseOptions,
}

/// How the bodies of an inference are read.
#[derive(Clone, Default)]
pub struct InferenceOptions {
    /// The key column, if they are the rows of a table.
    pub table_key: Option<String>,
    /// The overrides of the dataset's settings.
    pub parsing: ParseOptions,
}

impl WriteService {
    /// Reads one body for [`Self::infer_schema`]. The dataset need not exist.
    pub async fn collect_statistics(
        &self,
        principal: &Principal,
        name: &str,
        options: InferenceOptions,
        body: Upload,
    ) -> Result<ColumnStatistics> {
        let ((_, options), format) = (self.prepare_inference(principal, name, options).await?, body.parse_format()?);
        let (bytes, _reservation) = self.uploads.read_body(body).await?;
        let collect = move |budget: &BodyBudget| budget.collect_statistics(bytes, format, &options);
        let (types, values) = self.environment.run_blocking(self.reserve_parser(collect).await).await?;
        Ok(ColumnStatistics(types, values))
    }

    /// Joins the [`ColumnStatistics`] of all bodies. `body` is their JSON array, which may exceed the limit of a JSON body.
    pub async fn infer_schema(
        &self,
        principal: &Principal,
        name: &str,
        options: InferenceOptions,
        body: Upload,
    ) -> Result<InferredSchema> {
        let (existing_schema, options) = self.prepare_inference(principal, name, options).await?;
        let (bytes, _reservation) = self.uploads.read_body(body).await?;
        let infer = move |_: &BodyBudget| {
            if bytes.len() > MAX_STATISTICS_BYTES {
                let message =
                    format!("the column statistics exceed {MAX_STATISTICS_BYTES} bytes; declare the properties first");
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
            let statistics: Vec<ColumnStatistics> = serde_json::from_slice(&bytes)
                .map_err(|error| Error::invalid_request(format!("invalid column statistics: {error}")))?;
            let (types, values): (Vec<_>, Vec<_>) =
                statistics.into_iter().map(|ColumnStatistics(types, values)| (types, values)).unzip();
            let (mut schema, _) = Input::join_type_evidence(&types, &existing_schema.clone().unwrap_or_default())?;
            if let Some(existing_schema) = existing_schema {
                let inferred_schema = std::mem::replace(&mut schema, existing_schema);
                extend_schema(&mut schema, &inferred_schema)?;
            }
            let (implied, mut parse_options) =
                (Input::infer_load_settings(values, &schema, &options)?, options.parsing);
            if parse_options.decimal_separator.or(schema.parsing.decimal_separator).is_none() {
                parse_options.decimal_separator = implied.decimal_separator;
            }
            if parse_options.date_order.or(schema.parsing.date_order).is_none() {
                parse_options.date_order = implied.date_order;
            }
            Ok(InferredSchema { definition: DatasetDefinition::from_schema(&schema), parse_options })
        };
        self.environment.run_blocking(self.reserve_parser(infer).await).await
    }

    /// Authorizes an inference. Returns the schema that it extends, if any, and how it reads bodies.
    async fn prepare_inference(
        &self,
        principal: &Principal,
        name: &str,
        InferenceOptions { table_key, parsing }: InferenceOptions,
    ) -> Result<(Option<Schema>, ReadOptions)> {
        match table_key {
            Some(_) => self.authorize_table(principal, name, None).await?,
            None => authorize_dataset(principal, Role::Write, name)?,
        }
        let schema = match self.node.refresh_dataset(name).await {
            Err(error) if error.code == ErrorCode::NotFound => None,
            dataset => Some(dataset?.schema.clone()).filter(|_| table_key.is_none()),
        };
        let options = ReadOptions { table_key, parsing, ..ReadOptions::default() };
        let options = schema.iter().fold(options, ReadOptions::adapt_to_schema);
        Ok((schema, options))
    }
}
