//! Lists and reads tables and audiences.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use userseq_api::{TableDefinition, TableList, TableSelection, TableSummary};
use userseq_catalog::{DatasetId, format_storage_name};
use userseq_cluster::ExportContent;
use userseq_model::{ErrorCode, Principal, Result, RowFilter, Sequence, Table};

use super::{AdmittedExport, ExportPart, QueryService};
use crate::authorize_filtered_access;

/// The tables of one list whose rows are counted at a time.
const MAX_CONCURRENT_COUNTS: usize = 4;

fn get_storage_id(table: &Table) -> DatasetId {
    DatasetId(table.version.storage_id)
}

impl QueryService {
    /// Returns the tables of `dataset` that `selection` names, and counts their rows.
    pub async fn list_tables(
        &self,
        principal: &Principal,
        dataset: &str,
        TableSelection { snapshot, name, owner }: TableSelection,
    ) -> Result<TableList> {
        authorize_filtered_access(&self.node, principal, dataset).await?;
        let (namespace, is_selected) =
            (principal.get_namespace(), |other: &str| name.as_ref().is_none_or(|name| name == other));
        let (mut tables, snapshot) =
            self.node.list_tables(&namespace, dataset, snapshot.map(Sequence), is_selected).await?;
        let state = self.node.catalog().get_state();
        let find_owner = |table: &Table| state.find_stored_table(get_storage_id(table))?.claim.owner_name.clone();
        tables.retain(|table| owner.is_none() || find_owner(table) == owner);
        let find_sequence = |table: &Table| {
            let sequences = state.find_stored_table(get_storage_id(table))?.sequences.as_ref()?;
            Some((table.name.clone(), sequences.start.0))
        };
        let sequences = tables.iter().filter_map(|table| find_sequence(table)).collect();
        let summaries = Vec::from_iter(
            tables.iter().map(|table| self.summarize_table(principal, table, find_owner(table), snapshot)),
        );
        let summaries = stream::iter(summaries).buffered(MAX_CONCURRENT_COUNTS).try_collect().await?;
        Ok(TableList { snapshot: snapshot.0, tables: summaries, sequences })
    }

    async fn summarize_table(
        &self,
        principal: &Principal,
        table: &Table,
        owner: Option<String>,
        snapshot: Sequence,
    ) -> Result<TableSummary> {
        let storage_id = get_storage_id(table);
        let row_count = self.count_rows(principal, &format_storage_name(storage_id), snapshot).await?;
        let TableDefinition { name, key, columns, is_shadowable, .. } = table.into();
        let has_losses = self.node.catalog().get_state().iter_effective_losses(storage_id).next().is_some();
        let warning =
            has_losses.then(|| format!("table {name:?} is incomplete: an operator abandoned some of its rows"));
        Ok(TableSummary { name, key, columns, owner, is_shadowable, row_count, warning })
    }

    /// Counts the rows that the storage dataset `storage_name` has in `snapshot`, which must be recent or pinned.
    async fn count_rows(&self, principal: &Principal, storage_name: &str, snapshot: Sequence) -> Result<u64> {
        let query_json = format!(r#"{{"type": "count", "snapshot": {snapshot}}}"#);
        // A row filter concerns events. Its tokens read the whole of each table in their namespace.
        let principal = Principal { row_filter: RowFilter::default(), ..principal.clone() };
        match self.node.query_as(&principal, storage_name, &query_json).await {
            // The counts of the other tables have outlasted the retention. A pin serves exports, but no queries.
            Err(error) if error.code == ErrorCode::SnapshotExpired => {
                let part = ExportPart { snapshot: Some(snapshot), index: Some(0), count: Some(1) };
                let AdmittedExport { export, permit: _permit } =
                    self.start_export(storage_name, part, (None, ExportContent::Checksums)).await?;
                Ok(export.read_checksums().await?.count_events())
            }
            outcome => Ok(outcome?.stats.event_count),
        }
    }

    /// Starts to read the rows of the table `name`, as events whose `user_id` is the key. The default snapshot has every
    /// acknowledged commit.
    pub async fn export_table(
        &self,
        principal: &Principal,
        dataset: &str,
        name: &str,
        mut part: ExportPart,
    ) -> Result<(AdmittedExport, Arc<Table>)> {
        authorize_filtered_access(&self.node, principal, dataset).await?;
        let (tables, sequence) = self
            .node
            .list_retained_tables(&principal.get_namespace(), dataset, part.snapshot, |other| other == name)
            .await?;
        let table = Table::find(&tables, name)?;
        if part.index.is_none() {
            part.snapshot = Some(sequence);
        }
        let export = self.start_export(&format_storage_name(get_storage_id(table)), part, Default::default()).await?;
        Ok((export, Arc::clone(table)))
    }
}
