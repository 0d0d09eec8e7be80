//! Puts and drops tables and audiences. Whoever may read a dataset can own some of its tables.
//!
//! Invariant: no table of a token without the role `write` makes a write of events or properties fail.

use userseq_api::{DeletionCommit, TableCommit, TableDefinition};
use userseq_catalog::{DatasetId, IdempotencyKey, ScheduledRun, TableClaim, check_table_prefix};
use userseq_cluster::{CommitOptions, LoadReceipt, describe_losses};
use userseq_formats::{BodyBudget, Format, ReadOptions};
use userseq_model::{
    ConflictPolicy, Error, ErrorCode, Namespace, ParseOptions, Principal, ROW_KEY, Result, Role,
    prepare_standalone_rows, validate_table_name,
};

use super::loads::convert_receipt;
use super::{RequestKey, WriteService};
use crate::query::run_audited_query;
use crate::{Upload, authorize_dataset, authorize_filtered_access};

/// Readers add no rows while a disk has less free space than this, or than a quarter of the data on it.
const MIN_FREE_BYTES_FOR_READERS: u64 = 1 << 30;

/// A request to create or replace a table or an audience.
pub struct TableRequest {
    /// The name of the table.
    pub name: String,
    /// See [`TableDefinition::owner`].
    pub owner: Option<String>,
    /// Identifies the copies of this request.
    pub request_key: RequestKey,
    /// Whether an existing table is a `conflict`.
    pub is_create_only: bool,
}

fn create_commit_options(request_key: Option<IdempotencyKey>, is_create_only: bool) -> CommitOptions {
    CommitOptions { request_key, is_create_only, ..CommitOptions::new(ConflictPolicy::Fail) }
}

/// Returns whether `principal` has the role `write` on all events of `dataset`.
pub(super) fn is_writer(principal: &Principal, dataset: &str) -> bool {
    authorize_dataset(principal, Role::Write, dataset).is_ok()
}

/// Returns an idempotency `key` that no token of another name or row filter can have.
pub(super) fn qualify_key(principal: &Principal, key: &str) -> String {
    // No header has a control character, so no key of a writer starts like this.
    format!("\n{:?}", (&principal.name, principal.row_filter.to_string(), key))
}

/// Returns `key`, in a form that no other reader's request has.
fn qualify_request_key(principal: &Principal, dataset: &str, key: RequestKey) -> RequestKey {
    match key.0 {
        Some([key, operation, target]) if !is_writer(principal, dataset) => {
            RequestKey::new(Some(qualify_key(principal, &key)), operation, target)
        }
        _ => key,
    }
}

impl WriteService {
    /// Checks that `principal` may put tables into `dataset`, and may give them to `owner`.
    pub(super) async fn authorize_table(
        &self,
        principal: &Principal,
        dataset: &str,
        owner: Option<&str>,
    ) -> Result<()> {
        authorize_filtered_access(&self.node, principal, dataset).await?;
        if owner.is_some() {
            authorize_dataset(principal, Role::Write, dataset).map_err(|error| error.with_context("owner"))?;
        }
        Ok(())
    }

    /// Fails with `overloaded` if `principal` is no writer, and the rest of this node's disk is reserved for writers. The
    /// rows of a table spread over all nodes, so this one stands for them.
    pub(super) async fn check_reader_space(&self, principal: &Principal, dataset: &str) -> Result<()> {
        if is_writer(principal, dataset) {
            return Ok(());
        }
        let progress = self.node.read_progress().await?;
        let stored_bytes: u64 = progress.ranges.iter().map(|range| range.byte_count).sum();
        if progress.available_bytes < MIN_FREE_BYTES_FOR_READERS.max(stored_bytes / 4) {
            let message = "the remaining disk space is reserved for tokens with the role write";
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }

    /// Returns the terms on which `principal` puts the table with the stored `name`. The catalog checks them against the
    /// table that it replaces. `owner` must have passed [`Self::authorize_table`].
    pub(super) fn create_claim(
        &self,
        principal: &Principal,
        dataset_id: DatasetId,
        name: &str,
        owner: Option<String>,
    ) -> Result<TableClaim> {
        let state = self.node.catalog().get_state();
        let (dataset, previous) = (state.get_dataset_by_id(dataset_id)?, state.find_current_table(dataset_id, name));
        let (is_writer, (local_name, namespace)) = (is_writer(principal, &dataset.name), Namespace::split_name(name));
        let previous_claim = previous.map(|(_, table)| &table.claim);
        let is_shadowable = !is_writer || !namespace.is_root();
        if let Some(owner) = owner {
            let owner_name = Some(owner).filter(|name| !name.is_empty());
            return Ok(TableClaim { owner_name, is_shadowable, is_takeover: true, ..TableClaim::default() });
        }
        if is_shadowable && previous.is_none() {
            check_table_prefix(local_name, &dataset.schema)?;
        }
        if !is_writer && previous.is_none() && state.count_shadowable_tables() >= self.max_reader_table_count {
            let message = format!(
                "all readers together have the limit of {} tables and audiences; drop one, or have an operator raise \
                 --max-reader-tables",
                self.max_reader_table_count
            );
            return Err(Error::new(ErrorCode::TooLarge, message));
        }
        let stays_shared = is_writer && previous_claim.is_some_and(|claim| claim.owner_name.is_none());
        Ok(TableClaim {
            owner_name: (!stays_shared).then(|| principal.name.clone()),
            is_shadowable: is_shadowable || previous_claim.is_some_and(|claim| claim.is_shadowable),
            ..TableClaim::default()
        })
    }

    /// Puts the rows of one file as a table with the key column `key`. The types of its columns are inferred.
    /// If `key` is empty, the table is standalone.
    pub async fn put_table(
        &self,
        principal: &Principal,
        dataset: &str,
        request: TableRequest,
        key: String,
        parsing: ParseOptions,
        body: Upload,
    ) -> Result<TableCommit> {
        let TableRequest { name, owner: owner_name, request_key, is_create_only } = request;
        self.authorize_table(principal, dataset, owner_name.as_deref()).await?;
        let (name, request_key) =
            (principal.authorize_name(&name)?, qualify_request_key(principal, dataset, request_key));
        let format = Format::from_content_type(&body.content_type);
        let (bytes, _reservation) = self.uploads.read_body(body).await?;
        let content = (bytes.clone(), is_create_only);
        let request_key = self.environment.run_blocking(move || request_key.bind(&content)).await;
        let owner = self.node.resolve_request_target(dataset, request_key).await?;
        let receipt = self.node.find_request_receipt(request_key);
        let options = ReadOptions { parsing, ..ReadOptions::default() }.adapt_to_table(&key, &owner.schema);
        let is_standalone = key.is_empty();
        let parse = move |budget: &BodyBudget| -> Result<_> {
            let (mut schema, mut body) = budget.read_table_body(bytes, format, &options, None)?;
            if is_standalone {
                schema = prepare_standalone_rows(&schema, &mut body.batches, &options.midnight_zones.lock())?;
            }
            Ok((schema, body))
        };
        let key = if is_standalone { ROW_KEY.to_owned() } else { key };
        let parsed = self.environment.run_blocking(self.reserve_parser(parse).await).await;
        let warning = parsed.as_ref().ok().map(|(_, body)| body.notes.join("\n")).filter(|text| !text.is_empty());
        // A repeat is parsed only for its warning. The dataset's settings may no longer admit its file.
        if let Some(receipt) = receipt {
            return Ok(TableCommit { warning, ..convert_receipt(receipt).into() });
        }
        let (schema, body) = parsed?;
        self.check_reader_space(principal, dataset).await?;
        let claim = self.create_claim(principal, owner.id, &name, owner_name)?;
        let table = userseq_cluster::TableDefinition { name, key, columns: schema.properties, claim };
        let options = create_commit_options(request_key, is_create_only);
        let receipt = self.node.put_table(dataset, table, body.batches, options).await?;
        Ok(TableCommit { warning, ..convert_receipt(receipt).into() })
    }

    /// Saves all users of a query of the type `users`, or of the `sample` of any query, as an audience.
    pub async fn save_audience(
        &self,
        principal: &Principal,
        dataset: &str,
        request: TableRequest,
        query_json: &str,
    ) -> Result<TableCommit> {
        let TableRequest { name, owner, request_key, is_create_only } = request;
        self.authorize_table(principal, dataset, owner.as_deref()).await?;
        principal.authorize_result_name(&name)?;
        let key = qualify_request_key(principal, dataset, request_key).bind(&(query_json, is_create_only));
        let dataset_id = self.node.resolve_request_target(dataset, key).await?.id;
        let receipt = match self.node.find_request_receipt(key) {
            // The query may no longer be valid.
            Some(receipt) => receipt,
            None => {
                // The query then reads every acknowledged commit.
                self.node.list_tables(&principal.get_namespace(), dataset, None, |_| false).await?;
                let table = self.define_audience(principal, dataset_id, &name, owner)?;
                let options = create_commit_options(key, is_create_only);
                self.run_audience_query(principal, dataset, table, query_json, options).await?
            }
        };
        let state = self.node.catalog().get_state();
        let warning = state.get_dataset(dataset).ok().and_then(|dataset| describe_losses(&state, dataset.id));
        Ok(TableCommit { warning, ..convert_receipt(receipt).into() })
    }

    /// Like [`Self::save_audience`], in a commit that finishes `run`. It fails if another attempt has finished that.
    pub async fn save_scheduled_audience(
        &self,
        principal: &Principal,
        dataset: &str,
        (name, query_json): (&str, &str),
        run: &ScheduledRun,
    ) -> Result<()> {
        self.authorize_table(principal, dataset, None).await?;
        let mut table = self.define_audience(principal, run.dataset_id, name, None)?;
        table.claim.run = Some(Box::new(run.clone()));
        self.run_audience_query(principal, dataset, table, query_json, create_commit_options(None, false))
            .await
            .map(drop)
    }

    /// Fails if `principal`, which may read the dataset, could not save the audience `name` now, whatever its query.
    pub fn check_audience_name(&self, principal: &Principal, dataset_id: DatasetId, name: &str) -> Result<()> {
        validate_table_name(name)?;
        let (table, state) =
            (self.define_audience(principal, dataset_id, name, None)?, self.node.catalog().get_state());
        state
            .find_current_table(dataset_id, &table.name)
            .map_or(Ok(()), |(_, previous)| table.claim.check_replacement(previous))
    }

    /// Fails if the audience `name` would replace a table that is none.
    fn define_audience(
        &self,
        principal: &Principal,
        dataset_id: DatasetId,
        name: &str,
        owner: Option<String>,
    ) -> Result<userseq_cluster::TableDefinition> {
        let (state, stored_name) = (self.node.catalog().get_state(), principal.authorize_result_name(name)?);
        for table in
            state.select_tables_in(&principal.get_namespace(), dataset_id, state.last_sequence, |other| other == name)
        {
            TableDefinition::from(&*table).check_audience()?;
        }
        let claim = self.create_claim(principal, dataset_id, &stored_name, owner)?;
        Ok(userseq_cluster::TableDefinition { claim, ..userseq_cluster::TableDefinition::for_audience(&stored_name) })
    }

    async fn run_audience_query(
        &self,
        principal: &Principal,
        dataset: &str,
        table: userseq_cluster::TableDefinition,
        query_json: &str,
        options: CommitOptions,
    ) -> Result<LoadReceipt> {
        self.check_reader_space(principal, dataset).await?;
        let execution = self.node.save_audience(principal, dataset, table, query_json, options);
        run_audited_query(&self.node, (principal, dataset, None), query_json, execution).await
    }

    /// Removes a table or an audience, in one commit.
    pub async fn drop_table(
        &self,
        principal: &Principal,
        dataset: &str,
        name: &str,
        key: RequestKey,
    ) -> Result<DeletionCommit> {
        authorize_filtered_access(&self.node, principal, dataset).await?;
        let key = qualify_request_key(principal, dataset, key).bind(&());
        Ok(DeletionCommit { sequence: self.node.drop_table(principal, dataset, name, key).await?.0 })
    }
}
