//! Puts and drops tables and audiences.

use userseq_api::{DeletionCommit, TableCommit, TableDefinition};
use userseq_catalog::IdempotencyKey;
use userseq_cluster::{CommitOptions, describe_losses};
use userseq_formats::{BodyBudget, Format, ReadOptions};
use userseq_model::{ConflictPolicy, Principal, ROW_KEY, Result, Role, Table, prepare_standalone_rows};

use super::loads::convert_receipt;
use super::{RequestKey, WriteService};
use crate::query::run_audited_query;
use crate::{Upload, authorize_dataset};

/// A request to create or replace a table or an audience.
pub struct TableRequest {
    /// The name of the table.
    pub name: String,
    /// Identifies the copies of this request.
    pub request_key: RequestKey,
    /// Whether an existing table is a `conflict`.
    pub is_create_only: bool,
}

fn create_commit_options(request_key: Option<IdempotencyKey>, is_create_only: bool) -> CommitOptions {
    CommitOptions { request_key, is_create_only, ..CommitOptions::new(ConflictPolicy::Fail) }
}

impl WriteService {
    /// Puts the rows of one file as a table with the key column `key`. The types of its columns are inferred.
    /// If `key` is empty, the table is standalone.
    pub async fn put_table(
        &self,
        principal: &Principal,
        dataset: &str,
        request: TableRequest,
        key: String,
        body: Upload,
    ) -> Result<TableCommit> {
        authorize_dataset(principal, Role::Write, dataset)?;
        let TableRequest { name, request_key, is_create_only } = request;
        let format = Format::from_content_type(&body.content_type);
        let (bytes, _reservation) = self.uploads.read_body(body).await?;
        let content = (bytes.clone(), is_create_only);
        let request_key = self.environment.run_blocking(move || request_key.bind(&content)).await;
        let owner = self.node.resolve_request_target(dataset, request_key).await?;
        if let Some(receipt) = self.node.find_request_receipt(request_key) {
            return Ok(convert_receipt(receipt).into());
        }
        let (options, is_standalone) = (ReadOptions::default().adapt_to_table(&key, &owner.schema), key.is_empty());
        let parse = move |budget: &BodyBudget| -> Result<_> {
            let (mut schema, mut body) = budget.read_table_body(bytes, format, &options, None)?;
            if is_standalone {
                schema = prepare_standalone_rows(&schema, &mut body.batches)?;
            }
            Ok((schema, body))
        };
        let key = if is_standalone { ROW_KEY.to_owned() } else { key };
        let (schema, body) = self.environment.run_blocking(self.reserve_parser(parse).await).await?;
        let table = userseq_cluster::TableDefinition { name, key, columns: schema.properties };
        let options = create_commit_options(request_key, is_create_only);
        Ok(convert_receipt(self.node.put_table(dataset, table, body.batches, options).await?).into())
    }

    /// Saves all users of a query of the type `users`, or of the `sample` of any query, as an audience.
    pub async fn save_audience(
        &self,
        principal: &Principal,
        dataset: &str,
        request: TableRequest,
        query_json: &str,
    ) -> Result<TableCommit> {
        authorize_dataset(principal, Role::Write, dataset)?;
        let TableRequest { name, request_key, is_create_only } = request;
        let key = request_key.bind(&(query_json, is_create_only));
        self.node.resolve_request_target(dataset, key).await?;
        let receipt = match self.node.find_request_receipt(key) {
            // The query may no longer be valid.
            Some(receipt) => receipt,
            None => {
                let (tables, _) = self.node.list_tables(&principal.get_namespace(), dataset, None).await?;
                if let Ok(table) = Table::find(&tables, &name) {
                    TableDefinition::from(&**table).check_audience()?;
                }
                let options = create_commit_options(key, is_create_only);
                let execution = self.node.save_audience(principal, dataset, &name, query_json, options);
                run_audited_query(&self.environment, &self.node, (principal, dataset, None), query_json, execution)
                    .await?
            }
        };
        let state = self.node.catalog().get_state();
        let warning = state.get_dataset(dataset).ok().and_then(|dataset| describe_losses(&state, dataset.id));
        Ok(TableCommit { warning, ..convert_receipt(receipt).into() })
    }

    /// Removes a table or an audience, in one commit.
    pub async fn drop_table(
        &self,
        principal: &Principal,
        dataset: &str,
        name: &str,
        key: RequestKey,
    ) -> Result<DeletionCommit> {
        authorize_dataset(principal, Role::Write, dataset)?;
        Ok(DeletionCommit { sequence: self.node.drop_table(dataset, name, key.bind(&())).await?.0 })
    }
}
