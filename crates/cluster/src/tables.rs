//! Puts, finds and drops tables, and saves the users of a query as an audience.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use userseq_catalog::{
    AbortLoad, BeginLoad, BeginTableLoad, DatasetId, DropTable, IdempotencyKey, Load, LoadId, LoadPart, LoadStatus,
    RequestedChange, Sequence, TableClaim,
};
use userseq_model::{
    DictionaryColumn, Error, ErrorCode, EventBatch, Id, Namespace, Principal, Property, ROW_KEY, Result, Role,
    TABLE_ROW_ID, TABLE_ROW_TIMESTAMP, TABLE_ROW_TYPE, Table, USER_KEY, UserRow,
};
use userseq_storage::Slice;

use crate::context::Context;
use crate::error::ClusterError;
use crate::load::create_key_conflict;
use crate::query::UserListing;
use crate::{CommitOptions, LoadHandle, LoadReceipt, Node, SliceAddress};

/// A list of tables waits for its snapshot as long as a query does by default.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(60);

/// What a load puts as a table.
#[derive(Clone, Debug)]
pub struct TableDefinition {
    /// See [`Table::name`].
    pub name: String,
    /// See [`Table::key`].
    pub key: String,
    /// See [`Table::columns`].
    pub columns: Vec<Property>,
    /// Who may change it.
    pub claim: TableClaim,
}

impl TableDefinition {
    /// Defines an audience that has no owner.
    pub fn for_audience(name: &str) -> Self {
        Self { name: name.to_owned(), key: USER_KEY.to_owned(), columns: Vec::new(), claim: TableClaim::default() }
    }

    fn into_command(self, load: BeginLoad, source_sequence: Option<Sequence>) -> BeginTableLoad {
        let (is_standalone, Self { name, key, columns, claim }) = (self.key == ROW_KEY, self);
        BeginTableLoad { load, name, key, columns, source_sequence, is_standalone, claim: Some(claim) }
    }
}

/// Aborts the load `load_id`, if that is set, when it is dropped. The catalog refuses to abort a committed load.
struct AbortGuard {
    context: Arc<Context>,
    load_id: Option<LoadId>,
}

impl Drop for AbortGuard {
    fn drop(&mut self) {
        let environment = self.context.environment();
        if let Some(load_id) = self.load_id.filter(|_| !environment.is_shut_down()) {
            let catalog = self.context.catalog.clone();
            environment.spawn(async move { catalog.propose(AbortLoad { load_id }).await });
        }
    }
}

impl Node {
    /// Opens a load whose commit creates or replaces a table of a dataset, or returns the one that was begun with
    /// `idempotency_key`. One with another definition is a `conflict`.
    pub async fn begin_table_load(
        &self,
        dataset_name: &str,
        table: TableDefinition,
        idempotency_key: Option<&str>,
    ) -> Result<LoadHandle> {
        self.begin_table_load_of_input(dataset_name, table, idempotency_key, None).await
    }

    /// Like [`Self::begin_table_load`], but a load whose rows had another `fingerprint` is a `conflict` too.
    pub async fn begin_table_load_of_input(
        &self,
        dataset_name: &str,
        table: TableDefinition,
        idempotency_key: Option<&str>,
        fingerprint: Option<u64>,
    ) -> Result<LoadHandle> {
        self.catalog().check_ready()?;
        let state = self.catalog().read_linearizable().await?;
        let dataset_id = state.get_dataset(dataset_name)?.id;
        let Some(plain_key) = idempotency_key.map(|key| state.resolve_load_key(dataset_id, key)) else {
            return self
                .begin_derived_load(
                    BeginLoad { dataset_id, key: self.context.generate_idempotency_key(dataset_id) },
                    table,
                    None,
                )
                .await;
        };
        let types = BTreeMap::from_iter(table.columns.iter().map(|column| (&column.name, column.property_type)));
        let key = plain_key.with_content(&(&table.name, &table.key, &types, fingerprint.map(|bits| bits as u32)));
        let command = table.clone().into_command(BeginLoad { dataset_id, key }, None);
        let (load, state) = (self.catalog().propose(command).await?, self.catalog().get_state());
        // An earlier release bound its keys to nothing, so only the stored table tells its definition.
        let is_earlier_repeat = || {
            load.key == plain_key
                && fingerprint.is_none()
                && state.find_stored_table(load.dataset_id).is_some_and(|stored_table| stored_table.key == table.key)
                && state.get_dataset_by_id(load.dataset_id).is_ok_and(|storage| {
                    let names = BTreeSet::from_iter(storage.schema.properties.iter().map(|column| &column.name));
                    names.iter().eq(types.keys())
                })
        };
        if load.key != key && !is_earlier_repeat() {
            return Err(create_key_conflict(&load, "whose table definition or input differs"));
        }
        self.record_fingerprint(load.id, None, fingerprint).await?;
        Ok(LoadHandle::new(&state, &load))
    }

    async fn begin_derived_load(
        &self,
        load: BeginLoad,
        table: TableDefinition,
        source_sequence: Option<Sequence>,
    ) -> Result<LoadHandle> {
        let (context, command) = (self.context.clone(), table.into_command(load, source_sequence));
        // A proposal can commit after this future is dropped. Only a task that outlives it learns the id to abort.
        let proposal = self.context.environment().spawn(async move {
            let load = context.catalog.propose(command).await?;
            Ok::<_, Error>((AbortGuard { context, load_id: Some(load.id) }, load))
        });
        let (mut guard, load) =
            proposal.await.map_err(|_| Error::new(ErrorCode::NoQuorum, "the node is stopping"))??;
        guard.load_id = None;
        Ok(LoadHandle::new(&self.catalog().get_state(), &load))
    }

    /// Returns the command for a load that no client can continue.
    fn create_own_load(&self, dataset_id: DatasetId) -> BeginLoad {
        let random = self.context.environment().generate_random();
        BeginLoad {
            dataset_id,
            key: IdempotencyKey::for_boot(self.context.node_id(), self.catalog().boot_id(), random),
        }
    }

    /// Aborts the loads of [`Self::create_own_load`] that earlier boots of this node left unfinished.
    pub(crate) async fn abort_orphaned_loads(self) {
        self.catalog().wait_until_ready().await;
        let is_orphaned = |load: &&Arc<Load>| {
            !matches!(load.status, LoadStatus::Committed(_))
                && load.key.is_of_other_boot(self.context.node_id(), self.catalog().boot_id())
        };
        while let Some(load_id) = self.catalog().get_state().loads.values().find(is_orphaned).map(|load| load.id) {
            if self.abort_load(load_id.0).await.is_err() {
                self.context.sleep_before_retry().await;
            }
        }
    }

    /// Creates or replaces a table with the stored rows in `batches`, which must fit one slice.
    pub async fn put_table(
        &self,
        dataset_name: &str,
        table: TableDefinition,
        batches: Vec<EventBatch>,
        options: CommitOptions,
    ) -> Result<LoadReceipt> {
        self.catalog().check_ready()?;
        let dataset_id = self.catalog().read_linearizable().await?.get_dataset(dataset_name)?.id;
        let load_id = self.begin_derived_load(self.create_own_load(dataset_id), table, None).await?.load_id;
        let mut part = LoadPart { attempt: 0, slice_count: 0, event_count: 0 };
        let staging = async move { self.stage_rows(load_id, &mut part, batches).await.map(|()| part) };
        self.complete_table_load(load_id, staging, options).await
    }

    /// Creates or replaces the audience `table` with all users of `query_json`, a query for users or with a `sample`.
    pub async fn save_audience(
        &self,
        principal: &Principal,
        dataset_name: &str,
        table: TableDefinition,
        query_json: &str,
        options: CommitOptions,
    ) -> Result<LoadReceipt> {
        let listing = self.coordinator.list_users(principal, dataset_name, query_json).await?;
        let load_id = self
            .begin_derived_load(self.create_own_load(listing.dataset_id), table, Some(listing.sequence))
            .await?
            .load_id;
        self.complete_table_load(load_id, self.stage_users(load_id, &listing), options).await
    }

    async fn stage_users(&self, load_id: u64, listing: &UserListing) -> Result<LoadPart> {
        let (mut part, mut batches) = (LoadPart { attempt: 0, slice_count: 0, event_count: 0 }, Vec::new());
        let (mut rounds, mut byte_count) = (pin!(listing.read_pages()), 0);
        while let Some(pages) = rounds.try_next().await? {
            for page in pages {
                if byte_count > 0 && byte_count + page.byte_count > listing.slice_bytes {
                    self.stage_rows(load_id, &mut part, std::mem::take(&mut batches)).await?;
                    byte_count = 0;
                }
                byte_count += page.byte_count;
                batches.push(page.batch);
            }
        }
        self.stage_rows(load_id, &mut part, batches).await.map(|()| part)
    }

    /// Stages `batches` as the next slice of `part`, the only one of its load.
    async fn stage_rows(&self, load_id: u64, part: &mut LoadPart, batches: Vec<EventBatch>) -> Result<()> {
        let slice = self.context.environment().run_blocking(move || Slice::from_load_batches(&batches)).await?;
        let address = SliceAddress { part: 0, attempt: part.attempt, slice_index: part.slice_count };
        part.event_count += self.add_load_slice(load_id, address, slice.as_bytes().clone()).await?;
        part.slice_count += 1;
        Ok(())
    }

    /// Commits a load with the part that `staging` stages. Aborts it after any failure, and if the future is dropped.
    async fn complete_table_load(
        &self,
        load_id: u64,
        staging: impl Future<Output = Result<LoadPart>>,
        options: CommitOptions,
    ) -> Result<LoadReceipt> {
        let mut guard = AbortGuard { context: self.context.clone(), load_id: Some(LoadId(load_id)) };
        let commit = async {
            self.finish_load_part(load_id, 0, staging.await?).await?;
            self.commit_load_with(load_id, options).await
        };
        let outcome = commit.await;
        if outcome.is_err() {
            // The catalog also aborts a load that stays idle.
            let _ = self.abort_load(load_id).await;
        }
        guard.load_id = None;
        outcome
    }

    /// Returns the tables of a dataset in `namespace` and the snapshot `sequence` whose name satisfies `is_selected`, and
    /// that sequence. By default it is the first snapshot that has every acknowledged commit. Fails if it has expired, since
    /// a replaced or dropped table may be gone by then.
    pub async fn list_tables(
        &self,
        namespace: &Namespace,
        dataset_name: &str,
        sequence: Option<Sequence>,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<(Vec<Arc<Table>>, Sequence)> {
        let (tables, sequence) =
            self.wait_for_tables(namespace, dataset_name, sequence, is_selected, PUBLICATION_TIMEOUT).await?;
        // The snapshot floor only grows, so a snapshot that is readable now was so during the listing.
        self.coordinator.find_requested_snapshot(sequence).await.map(|_| (tables, sequence))
    }

    /// Like [`Self::list_tables`], but of an expired snapshot it returns the tables whose rows are still stored.
    pub async fn list_retained_tables(
        &self,
        namespace: &Namespace,
        dataset_name: &str,
        sequence: Option<Sequence>,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<(Vec<Arc<Table>>, Sequence)> {
        self.wait_for_tables(namespace, dataset_name, sequence, is_selected, self.context.settings().rpc_timeout).await
    }

    async fn wait_for_tables(
        &self,
        namespace: &Namespace,
        dataset_name: &str,
        sequence: Option<Sequence>,
        is_selected: impl Fn(&str) -> bool,
        timeout: Duration,
    ) -> Result<(Vec<Arc<Table>>, Sequence)> {
        let dataset = self.refresh_dataset(dataset_name).await?;
        let min_sequence = sequence.unwrap_or(self.catalog().get_state().last_sequence);
        let publication = self.catalog().wait_until(|state| state.published.sequence >= min_sequence);
        let state = tokio::time::timeout(timeout, publication).await;
        let state = state.map_err(|_| ClusterError::ReplicaBehind(min_sequence))?;
        let sequence = sequence.unwrap_or(state.published.sequence);
        dataset.check_snapshot(sequence)?;
        self.record_returned_snapshot();
        Ok((state.select_tables_in(namespace, dataset.id, sequence, is_selected), sequence))
    }

    /// Removes the table that `principal` calls `name`, and returns the sequence of that commit. That of another owner
    /// needs the role `write`. `request_key` is as for [`Self::apply_once`].
    pub async fn drop_table(
        &self,
        principal: &Principal,
        dataset_name: &str,
        name: &str,
        request_key: Option<IdempotencyKey>,
    ) -> Result<Sequence> {
        let change = self.refresh_dataset(dataset_name).await.and_then(|dataset| {
            let state = self.catalog().get_state();
            let (storage_id, table) = state
                .find_current_table(dataset.id, &principal.get_namespace().qualify_name(name))
                .ok_or_else(|| Error::new(ErrorCode::NotFound, format!("table {name:?} does not exist")))?;
            if table.claim.owner_name.as_ref() != Some(&principal.name) {
                let authorization = principal.authorize_dataset(Role::Write, dataset_name);
                authorization.map_err(|error| error.with_context(table.describe_ownership()))?;
            }
            Ok(RequestedChange::DropTable(DropTable { storage_id }))
        });
        self.apply_once(request_key, change).await
    }
}

/// Returns the stored rows of an audience.
pub(crate) fn encode_users(users: &[UserRow]) -> EventBatch {
    let mut batch = EventBatch {
        timestamps: vec![TABLE_ROW_TIMESTAMP; users.len()],
        event_types: DictionaryColumn {
            codes: vec![1; users.len()],
            dictionary: [TABLE_ROW_TYPE].into_iter().collect(),
        },
        ..EventBatch::default()
    };
    for user in users {
        batch.user_ids.push(Id::parse(&user.user_id));
        batch.event_ids.push(Id::Integer(TABLE_ROW_ID));
    }
    batch
}
