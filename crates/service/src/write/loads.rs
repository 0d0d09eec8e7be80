//! Bulk loads: begin, finish parts, and commit or abort. Any node can take any step, and each is safe to repeat.

use std::sync::Arc;

use userseq_api::{
    FinishedPart, Load, LoadCommit, LoadCounts, LoadList, LoadRequest, LoadSummary, TableDefinition, parse_range,
};
use userseq_catalog::{
    CatalogState, Dataset, ExtendDataset, KeepStoredEvents, LoadId, LoadPart, LoadStatus, Replacement, StoredTable,
    TableClaim,
};
use userseq_cluster::{CommitOptions, LoadHandle, LoadReceipt};
use userseq_formats::limits::MAX_COLUMN_COUNT;
use userseq_formats::name_header_properties;
use userseq_model::{
    Error, ErrorCode, LoadReport, Namespace, Principal, RESTORE_KEY_PREFIX, Result, Role, Table, describe_range,
};

use super::WriteService;
use super::definitions::convert_definition;
use super::tables::{is_writer, qualify_key};
use crate::{AUDIT_TARGET, authorize_dataset, authorize_filtered_access};

impl WriteService {
    /// Lists the bulk loads that are running, or were committed in the last day.
    pub async fn list_loads(&self, principal: &Principal, name: &str) -> Result<LoadList> {
        authorize_dataset(principal, Role::Read, name)?;
        let dataset = self.node.refresh_dataset(name).await?;
        let state = self.node.catalog().get_state();
        let loads = state.loads.values().filter(|load| state.get_load_owner_id(load) == dataset.id).map(|load| {
            let (state, sequence) = match load.status {
                LoadStatus::Open => ("open", None),
                LoadStatus::Sealed => ("committing", None),
                LoadStatus::Committed(sequence) => ("committed", Some(sequence)),
            };
            let (part_count, event_count) = (load.parts.len() as u64, load.count_events());
            LoadSummary {
                load_id: load.id.0,
                state: state.to_owned(),
                part_count,
                event_count,
                sequence: sequence.map(|sequence| sequence.0),
            }
        });
        Ok(LoadList { loads: loads.collect() })
    }

    /// Begins a bulk load, or returns the one that has `idempotency_key`.
    pub async fn begin_load(
        &self,
        principal: &Principal,
        name: &str,
        request: LoadRequest,
        idempotency_key: Option<&str>,
    ) -> Result<Load> {
        match (&request.replace, &request.table) {
            (Some(_), _) => authorize_dataset(principal, Role::Admin, name)?,
            (None, Some(table)) => self.authorize_table(principal, name, table.owner.as_deref()).await?,
            (None, None) => authorize_dataset(principal, Role::Write, name)?,
        }
        let load = match request {
            LoadRequest {
                table: Some(table),
                dataset: None,
                header: None,
                fingerprint,
                replace: None,
                base_load_id: None,
                keep_stored_events: false,
            } => self.begin_table_load(principal, name, table, idempotency_key, fingerprint).await?,
            LoadRequest { table: Some(_), .. } => {
                return Err(Error::invalid_request("table excludes the other fields but fingerprint"));
            }
            LoadRequest { replace: Some(_), keep_stored_events: true, .. } => {
                return Err(Error::invalid_request("keep_stored_events excludes replace"));
            }
            LoadRequest { table: None, dataset, header, fingerprint, replace, base_load_id, keep_stored_events } => {
                let replaced_range = replace.map(|range| parse_range(Some(&range.from), Some(&range.to))).transpose();
                let replaced_range = replaced_range.map_err(|error| error.with_context("replace"))?;
                let mut extension = None;
                let identity = dataset.as_ref().map(|definition| definition.identity.clone()).unwrap_or_default();
                if let Some(definition) = dataset {
                    let definition = self.name_properties(convert_definition(name, definition), header).await?;
                    self.create_or_check_dataset(&definition).await?;
                    extension = Some(definition);
                }
                let load = self
                    .node
                    .begin_load_with_base(name, idempotency_key, fingerprint, replaced_range, base_load_id)
                    .await?;
                if keep_stored_events {
                    self.node.catalog().propose(KeepStoredEvents { load_id: LoadId(load.load_id) }).await?;
                }
                if let Some(ExtendDataset { definition, settings, .. }) = extension {
                    self.extend_load(LoadId(load.load_id), &definition.properties, &settings, &Default::default())
                        .await?;
                }
                if !identity.is_empty()
                    && let Err(error) = self.declare_with_load(name, LoadId(load.load_id), identity).await
                {
                    if load.finished_parts.is_empty()
                        && load.committed.is_none()
                        && matches!(error.code, ErrorCode::InvalidRequest | ErrorCode::Conflict)
                    {
                        self.node.abort_load(load.load_id).await?;
                    }
                    return Err(error);
                }
                load
            }
        };
        Ok(self.describe_load(load))
    }

    async fn begin_table_load(
        &self,
        principal: &Principal,
        dataset: &str,
        definition: TableDefinition,
        idempotency_key: Option<&str>,
        fingerprint: Option<u64>,
    ) -> Result<LoadHandle> {
        let Table { name, key, columns, is_shadowable, .. } = definition.to_table();
        principal.authorize_name(&name)?;
        let dataset_id = self.node.refresh_dataset(dataset).await?.id;
        let is_restore = idempotency_key.is_some_and(|key| key.starts_with(RESTORE_KEY_PREFIX));
        let resolve_name = |name| self.node.catalog().get_state().resolve_name(principal, Some(dataset), name);
        let name = principal.authorize_name(&if is_restore { name } else { resolve_name(name) })?;
        let mut claim = self.create_claim(principal, dataset_id, &name, definition.owner)?;
        claim.is_shadowable |= is_shadowable;
        claim.is_restored = claim.is_takeover && is_restore;
        // A reader must not take the key of a writer's load.
        let qualified_key =
            idempotency_key.filter(|_| !is_writer(principal, dataset)).map(|key| qualify_key(principal, key));
        let table = userseq_cluster::TableDefinition { name, key, columns, claim };
        self.node
            .begin_table_load_of_input(dataset, table, qualified_key.as_deref().or(idempotency_key), fingerprint)
            .await
    }

    /// Returns the load of events that has `idempotency_key`, and never opens one.
    pub async fn resume_load(&self, principal: &Principal, name: &str, idempotency_key: &str) -> Result<Load> {
        authorize_dataset(principal, Role::Write, name)?;
        Ok(self.describe_load(self.node.resume_load(name, idempotency_key).await?))
    }

    fn describe_load(&self, load: LoadHandle) -> Load {
        let committed = load.committed.map(convert_receipt);
        let state = self.node.catalog().get_state();
        let properties = state.list_load_properties(LoadId(load.load_id)).iter();
        Load {
            load_id: load.load_id,
            finished_parts: load.finished_parts,
            finished_attempts: load.finished_attempts,
            committed,
            properties: properties.map(|property| (property.name.clone(), property.property_type)).collect(),
            parsing: state.get_load_settings(LoadId(load.load_id)),
            replaced_snapshot: load.replaced_snapshot.map(|sequence| sequence.0),
            replace: load.replaced_range.as_ref().map(Into::into),
        }
    }

    /// With a `header`, replaces the properties of `command`, which are its columns, by those that the dataset lacks for them.
    async fn name_properties(&self, mut command: ExtendDataset, header: Option<Vec<String>>) -> Result<ExtendDataset> {
        let Some(header) = header else { return Ok(command) };
        let definition = &command.definition;
        let column_count = header.len().max(definition.properties.len());
        if column_count > MAX_COLUMN_COUNT {
            let message = format!("{column_count} columns exceed the limit of {MAX_COLUMN_COUNT}");
            return Err(Error::new(ErrorCode::TooLarge, message));
        }
        let state = self.node.catalog().read_linearizable().await?;
        let schema = state.datasets.get(&definition.name).map(|dataset| dataset.schema.clone()).unwrap_or_default();
        let rename = move || {
            let named = name_header_properties(&command.definition.properties, &header, &schema)?;
            command.settings.merge(&named.parsing)?;
            command.definition.properties = named.properties;
            Ok(command)
        };
        self.environment.run_blocking(rename).await
    }

    /// Records the 64-bit fingerprint of the input of a part, unless another one has the same low 32 bits.
    pub async fn record_part_fingerprint(
        &self,
        principal: &Principal,
        name: &str,
        load_id: u64,
        part: u32,
        fingerprint: u64,
    ) -> Result<()> {
        self.authorize_load(principal, name, load_id).await?;
        self.node.record_fingerprint(LoadId(load_id), Some(part), Some(fingerprint)).await
    }

    /// Adds a part to the load, once all its slices are staged.
    pub async fn finish_part(
        &self,
        principal: &Principal,
        name: &str,
        load_id: u64,
        part: u32,
        FinishedPart { attempt, slice_count, event_count }: FinishedPart,
    ) -> Result<()> {
        self.authorize_load(principal, name, load_id).await?;
        self.node.finish_load_part(load_id, part, LoadPart { attempt, slice_count, event_count }).await
    }

    /// Commits the finished parts atomically.
    pub async fn commit_load(
        &self,
        principal: &Principal,
        name: &str,
        load_id: u64,
        options: CommitOptions,
    ) -> Result<LoadCommit> {
        self.authorize_load(principal, name, load_id).await?;
        let replacement = self.node.catalog().get_state().find_replacement(LoadId(load_id)).cloned();
        if replacement.is_some() {
            authorize_dataset(principal, Role::Admin, name)?;
        }
        let receipt = self.commit_with_columns(LoadId(load_id), options).await?;
        if let Some(Replacement { range, .. }) = replacement {
            let (caller, sequence, range) = (&principal.name, receipt.sequence, describe_range(&range));
            tracing::info!(target: AUDIT_TARGET, caller, dataset = name, %sequence, "replaced the events {range}");
        }
        Ok(convert_receipt(receipt))
    }

    /// Discards an uncommitted load. It succeeds if the load no longer exists.
    pub async fn abort_load(&self, principal: &Principal, name: &str, load_id: u64) -> Result<()> {
        match self.authorize_load(principal, name, load_id).await {
            Ok(_) => self.node.abort_load(load_id).await,
            // An earlier attempt may have dropped the dataset with its only load.
            Err(error) if error.code == ErrorCode::NotFound => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns the dataset that the load writes to, if that is the dataset `name` or the storage of one of its tables. Load
    /// ids are cluster-wide, so without this check a token for one dataset could write to a load of another. Without
    /// the role `write`, it must be a load of the principal's own table.
    pub async fn authorize_load(&self, principal: &Principal, name: &str, load_id: u64) -> Result<Arc<Dataset>> {
        authorize_filtered_access(&self.node, principal, name).await?;
        let catalog = self.node.catalog();
        catalog.check_ready()?;
        let find_dataset = |state: &CatalogState| {
            let table = state.loads.get(&LoadId(load_id)).and_then(|load| state.find_stored_table(load.dataset_id));
            if !table.is_some_and(|table| is_own_upload(principal, table)) {
                authorize_dataset(principal, Role::Write, name)?;
            }
            let owner = state.get_dataset(name)?;
            let load = state.loads.get(&LoadId(load_id)).filter(|load| state.get_load_owner_id(load) == owner.id);
            // A committed load outlasts the storage of a table that was replaced or dropped.
            load.map(|load| Arc::clone(state.get_dataset_by_id(load.dataset_id).unwrap_or(owner))).ok_or_else(|| {
                Error::new(ErrorCode::NotFound, format!("the dataset has no load {load_id}; it may have been aborted"))
            })
        };
        match find_dataset(&catalog.get_state()) {
            // The local state may lack the load, and still give the name to a dropped dataset.
            Err(_) => find_dataset(&*catalog.read_linearizable().await?),
            dataset => dataset,
        }
    }
}

/// Returns whether `principal` could have begun the load of `table` with the role `read`.
fn is_own_upload(principal: &Principal, table: &StoredTable) -> bool {
    let claim = TableClaim { owner_name: Some(principal.name.clone()), is_shadowable: true, ..TableClaim::default() };
    table.claim == claim && Namespace::split_name(&table.name).1 == principal.get_namespace()
}

pub(super) fn convert_receipt(LoadReceipt { sequence, event_count, report }: LoadReceipt) -> LoadCommit {
    let convert_report = |LoadReport { inserted_count, replaced_count, duplicate_count, conflict_count, conflict }| {
        LoadCounts { inserted_count, replaced_count, duplicate_count, conflict_count, conflict }
    };
    LoadCommit { sequence: sequence.0, event_count, counts: report.map(Arc::unwrap_or_clone).map(convert_report) }
}
