//! The current tables of a dataset, in the form that scans read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use userseq_engine::{LookupTable, MemoryPool, TableRows};
use userseq_model::{DeletionFilter, Table, TableVersion};
use userseq_storage::Snapshot;
use userseq_testkit::tables::encode_stored_rows;
use userseq_testkit::{CommitKind, TableContent};

static NEXT_STORAGE_ID: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Debug, Default)]
pub struct StoredTables(BTreeMap<String, (TableContent, TableRows)>);

impl StoredTables {
    pub fn apply_commit(&mut self, kind: &CommitKind) -> Result<()> {
        match kind {
            CommitKind::Table(content) => self.put_table(content.clone()),
            CommitKind::Deletion(DeletionFilter::Users(user_ids)) => {
                let contents = Vec::from_iter(self.0.values().map(|(content, _)| content.clone()));
                contents.into_iter().filter(|content| content.table.is_user_table()).try_for_each(|mut content| {
                    content.rows.retain(|key, _| !user_ids.contains(key));
                    self.put_table(content)
                })
            }
            _ => Ok(()),
        }
    }

    fn put_table(&mut self, mut content: TableContent) -> Result<()> {
        let storage_id = NEXT_STORAGE_ID.fetch_add(1, Ordering::Relaxed);
        Arc::make_mut(&mut content.table).version = TableVersion { storage_id, ..TableVersion::default() };
        let (schema, batch) = encode_stored_rows(&content);
        let rows = if content.table.is_user_table() {
            TableRows::Users(vec![Snapshot::from_batches(&schema, &[batch])?])
        } else {
            let mut table = LookupTable::new(&schema.properties, &MemoryPool::new(usize::MAX))?;
            table.add_rows(batch).and_then(|()| table.build_index())?;
            TableRows::Lookup(Arc::new(table))
        };
        self.0.insert(content.table.name.clone(), (content, rows));
        Ok(())
    }

    pub fn list_definitions(&self) -> Vec<Arc<Table>> {
        self.0.values().map(|(content, _)| content.table.clone()).collect()
    }

    pub fn get_rows(&self, table: &Table) -> TableRows {
        self.0[&table.name].1.clone()
    }
}
