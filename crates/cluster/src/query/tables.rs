//! Supplies a scan with the rows of the tables that its query uses.
//!
//! A user table is read from this node's replicas, which hold the same users as those of the events. A lookup table is
//! fetched whole, once, and kept in memory: its content never changes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::Instant;
use userseq_catalog::{DatasetId, Sequence};
use userseq_engine::{Evictor, LookupTable, MemoryPool, ScanRequest, TableRows};
use userseq_model::{Error, ErrorCode, HashRange, Result, Table};
use userseq_storage::Snapshot;

use super::protocol::Failure;
use crate::context::Context;
use crate::error::ClusterError;
use crate::export::Export;
use crate::replica::Replicas;

/// A lookup table that no scan has used for this long is released.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const EVICTION_INTERVAL: Duration = Duration::from_secs(10);

/// It runs as a task of its own, so a query that is cancelled does not waste it.
type Fetch = Shared<BoxFuture<'static, Result<Arc<LookupTable>>>>;

/// The lookup tables, and when each was last used.
type LookupTables = Mutex<BTreeMap<DatasetId, (Fetch, Instant)>>;

pub(super) struct TableReader {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    memory: MemoryPool,
    lookup_tables: Arc<LookupTables>,
    _evictor: Arc<Evictor>,
}

impl TableReader {
    pub fn start(context: &Arc<Context>, replicas: Arc<Replicas>, memory: MemoryPool) -> Arc<Self> {
        let lookup_tables = Arc::<LookupTables>::default();
        let evicted_tables = Arc::clone(&lookup_tables);
        let _evictor = memory.register_evictor(move || evict_unused_table(&evicted_tables));
        let reader = Arc::new(Self { context: context.clone(), replicas, memory, lookup_tables, _evictor });
        let task_reader = reader.clone();
        context.environment().spawn(async move {
            loop {
                tokio::time::sleep(EVICTION_INTERVAL).await;
                task_reader.evict_tables();
            }
        });
        reader
    }

    /// Returns `request` with the rows of its tables in the snapshot `sequence`, for a scan of `sources`.
    pub async fn add_rows(
        &self,
        request: &Arc<ScanRequest>,
        sequence: Sequence,
        sources: &[(Snapshot, HashRange)],
        catch_up_timeout: Duration,
    ) -> Result<Arc<ScanRequest>, Failure> {
        if request.tables().is_empty() {
            return Ok(request.clone());
        }
        let mut table_rows = Vec::new();
        for table in request.tables() {
            let storage_id = DatasetId(table.version.storage_id);
            self.check_losses(storage_id)?;
            if !table.is_user_table() {
                table_rows.push(TableRows::Lookup(self.get_lookup_table(table, sequence).await?));
                continue;
            }
            let mut snapshots: Vec<Snapshot> = Vec::new();
            for (source, _) in sources {
                let parts = self.replicas.get_snapshots(storage_id, source.hash_range(), sequence, catch_up_timeout);
                snapshots.extend(parts.await.map_err(Failure::from_unavailable_node)?.into_iter().map(|part| part.0));
            }
            snapshots.dedup_by_key(|snapshot| snapshot.hash_range());
            table_rows.push(TableRows::Users(snapshots));
        }
        Ok(Arc::new(request.with_table_rows(table_rows)))
    }

    /// Fails if `storage_id` stores a table that has lost rows.
    pub fn check_losses(&self, storage_id: DatasetId) -> Result<(), Failure> {
        let state = self.context.catalog.get_state();
        if let Some(table) = state.find_stored_table(storage_id)
            && state.iter_effective_losses(storage_id).next().is_some()
        {
            let message = format!("table {:?} has lost rows with the nodes that held them; put it again", table.name);
            return Err(Failure::Final(Error::invalid_request(message)));
        }
        Ok(())
    }

    async fn get_lookup_table(&self, table: &Arc<Table>, sequence: Sequence) -> Result<Arc<LookupTable>, Failure> {
        let fetch = {
            let (mut tables, storage_id) = (self.lookup_tables.lock(), DatasetId(table.version.storage_id));
            let fetch = tables.remove(&storage_id).map(|(fetch, _)| fetch).filter(|fetch| !has_failed(fetch));
            let fetch = fetch.unwrap_or_else(|| self.start_fetch(table.clone(), sequence));
            tables.insert(storage_id, (fetch.clone(), Instant::now()));
            fetch
        };
        fetch.await.map_err(|error| match error.with_context(format!("table {:?}", table.name)) {
            error if error.code == ErrorCode::TooLarge => Failure::Final(error),
            error if error.code == ErrorCode::Overloaded => Failure::Node(error),
            error => Failure::Node(ClusterError::MissingData(error.message).into()),
        })
    }

    fn start_fetch(&self, table: Arc<Table>, sequence: Sequence) -> Fetch {
        let fetch = fetch_table(self.context.clone(), table, sequence, self.memory.clone());
        let task = self.context.environment().spawn(fetch);
        async move { task.await.unwrap_or_else(|_| Err(ClusterError::Shutdown.into())) }.boxed().shared()
    }

    /// Keeps the most recently used table that is still needed, and others within a quarter of the queries' memory.
    fn evict_tables(&self) {
        let (state, mut tables) = (self.context.catalog.get_state(), self.lookup_tables.lock());
        tables.retain(|storage_id, (fetch, last_use)| {
            !has_failed(fetch) && last_use.elapsed() < IDLE_TIMEOUT && state.find_stored_table(*storage_id).is_some()
        });
        let get_size =
            |fetch: &Fetch| fetch.peek().and_then(|table| table.as_ref().ok()).map_or(0, |table| table.memory_bytes());
        let max_bytes = self.context.config.get_scan_byte_limit() as usize / 4;
        while tables.len() > 1 && tables.values().map(|(fetch, _)| get_size(fetch)).sum::<usize>() > max_bytes {
            let oldest = tables.iter().min_by_key(|(_, (_, last_use))| *last_use).map(|(storage_id, _)| *storage_id);
            tables.remove(&oldest.expect("there are several tables"));
        }
    }
}

/// Drops the least recently used of the `tables` that no scan holds. Returns whether there was one.
fn evict_unused_table(tables: &LookupTables) -> bool {
    let is_unused = |fetch: &Fetch| {
        // A fetch whose queries were all cancelled has no result until it is polled.
        let is_fetched = fetch.clone().now_or_never().is_some();
        is_fetched && matches!(fetch.peek(), Some(Ok(table)) if Arc::strong_count(table) == 1)
    };
    let mut tables = tables.lock();
    let unused_tables = tables.iter().filter(|(_, (fetch, _))| is_unused(fetch));
    let oldest = unused_tables.min_by_key(|(_, (_, last_use))| *last_use).map(|(storage_id, _)| *storage_id);
    oldest.and_then(|storage_id| tables.remove(&storage_id)).is_some()
}

fn has_failed(fetch: &Fetch) -> bool {
    fetch.clone().now_or_never().is_some_and(|outcome| outcome.is_err())
}

async fn fetch_table(
    context: Arc<Context>,
    table: Arc<Table>,
    sequence: Sequence,
    memory: MemoryPool,
) -> Result<Arc<LookupTable>> {
    // A replica of the events has applied `sequence`, so this node's state has the table unless it is dropped.
    let storage = context.catalog.get_state().get_dataset_by_id(DatasetId(table.version.storage_id))?.clone();
    let mut export = Export::start_unpinned(context.clone(), storage, sequence, HashRange::FULL, Default::default());
    let mut rows = LookupTable::new(&table.columns, &memory)?;
    while let Some(batch) = export.read_batch().await? {
        rows = context.environment().run_blocking(move || rows.add_rows(batch).map(|()| rows)).await?;
    }
    context.environment().run_blocking(move || rows.build_index().map(|()| Arc::new(rows))).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_table_that_no_scan_holds_is_evicted() -> Result<()> {
        let (tables, pool) = (LookupTables::default(), MemoryPool::default());
        let used_table = Arc::new(LookupTable::new(&[], &pool)?);
        for (table, storage_id) in [used_table.clone(), LookupTable::new(&[], &pool)?.into()].into_iter().zip(1..) {
            tables.lock().insert(DatasetId(storage_id), (async { Ok(table) }.boxed().shared(), Instant::now()));
        }
        assert!(evict_unused_table(&tables) && !evict_unused_table(&tables));
        assert_eq!(Vec::from_iter(tables.lock().keys().copied()), [DatasetId(1)]);
        Ok(())
    }
}
