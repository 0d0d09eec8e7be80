//! The tables of datasets.
//!
//! Each content of a table is one bulk load into a *storage dataset* of its own, which clients cannot name. Replication,
//! repair, splits and purges therefore treat it like any dataset.
//!
//! Invariants:
//! - At most one content of a table is visible in a snapshot, and it is dropped only once no readable snapshot has it.
//! - After its load, a storage dataset changes only by the erasures of its owner, and only if its key is the user.
//! - No property of a dataset has the prefix of one of its current tables, unless that is shadowable.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{
    Error, ErrorCode, MEMBERSHIP_COLUMN, Namespace, Property, Schema, Table, TableVersion, USER_KEY,
    validate_table_name,
};

use super::{
    BeginLoad, CatalogState, Dataset, DatasetId, DeletionKind, Load, LoadStatus, MAX_PURGE_BLOCKING_TIME, Proposal,
    Sequence, TableClaim,
};
use crate::Rejection;

/// The name of every storage dataset starts with this, and that of no other dataset.
pub const TABLE_STORAGE_PREFIX: &str = ".table-";
/// The limit of a load without a [`TableClaim`]. It counts the contents that are being loaded, and those that only older
/// snapshots have, unless those have expired.
const MAX_TABLES_PER_DATASET: usize = 200;

/// One content of a table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredTable {
    /// The dataset whose queries can use it.
    pub owner_id: DatasetId,
    /// See [`Table::name`].
    pub name: String,
    /// See [`Table::key`].
    pub key: String,
    /// The snapshots that have it. `None` until its load commits.
    pub sequences: Option<Range<Sequence>>,
    /// For an audience that is saved from a query: the snapshot that the query reads.
    source_sequence: Option<Sequence>,
    /// If only pinned snapshots have it: the catalog's clock at which it is dropped regardless.
    #[serde(default)]
    pub(super) pin_deadline: Option<Duration>,
    /// Who may change it.
    #[serde(default)]
    pub claim: TableClaim,
}

impl StoredTable {
    pub(super) fn is_visible_at(&self, sequence: Sequence) -> bool {
        self.sequences.as_ref().is_some_and(|sequences| sequences.contains(&sequence))
    }
}

impl CatalogState {
    /// Returns the table whose rows the dataset `storage_id` holds, if it is a storage dataset.
    pub fn find_stored_table(&self, storage_id: DatasetId) -> Option<&StoredTable> {
        self.tables.get(&storage_id)
    }

    /// Returns the dataset that has `dataset_id` as one of its tables, or else `dataset_id` itself.
    pub fn get_owner_id(&self, dataset_id: DatasetId) -> DatasetId {
        self.tables.get(&dataset_id).map_or(dataset_id, |table| table.owner_id)
    }

    /// Returns the tables of a dataset after the commit `sequence`, by name.
    pub fn list_tables(&self, owner_id: DatasetId, sequence: Sequence) -> Vec<Arc<Table>> {
        self.list_tables_in(&Namespace::default(), owner_id, sequence)
    }

    /// Like [`Self::list_tables`], for those in `namespace`, with the names that they have there.
    pub fn list_tables_in(&self, namespace: &Namespace, owner_id: DatasetId, sequence: Sequence) -> Vec<Arc<Table>> {
        self.select_tables_in(namespace, owner_id, sequence, |_| true)
    }

    /// Like [`Self::list_tables_in`], for those whose name there satisfies `is_selected`.
    pub fn select_tables_in(
        &self,
        namespace: &Namespace,
        owner_id: DatasetId,
        sequence: Sequence,
        is_selected: impl Fn(&str) -> bool,
    ) -> Vec<Arc<Table>> {
        let tables = self.iter_tables(owner_id).filter(|(_, table)| table.is_visible_at(sequence));
        let mut tables = Vec::from_iter(tables.filter_map(|(storage_id, table)| {
            let name = namespace.find_local_name(&table.name).filter(|name| is_selected(name))?.to_owned();
            let storage = self.get_storage(storage_id);
            let version = TableVersion { storage_id: storage_id.0, sequence: storage.deleted_sequence.min(sequence) };
            let (key, columns) = (table.key.clone(), storage.schema.properties.clone());
            Some(Arc::new(Table { name, key, columns, version, is_shadowable: table.claim.is_shadowable }))
        }));
        tables.sort_by(|left, right| left.name.cmp(&right.name));
        tables
    }

    /// Returns the newest content of the table with the stored `name`, and its storage dataset.
    pub fn find_current_table(&self, owner_id: DatasetId, name: &str) -> Option<(DatasetId, &StoredTable)> {
        self.iter_tables(owner_id).find(|(_, table)| table.name == name && table.is_visible_at(self.last_sequence))
    }

    /// Returns a content that was dropped or replaced up to `sequence`, and that older snapshots still have.
    pub(super) fn find_ended_table(&self, sequence: Sequence) -> Option<&StoredTable> {
        self.tables.values().find(|table| table.sequences.as_ref().is_some_and(|sequences| sequences.end <= sequence))
    }

    pub(super) fn iter_tables(&self, owner_id: DatasetId) -> impl Iterator<Item = (DatasetId, &StoredTable)> {
        self.tables.iter().filter(move |(_, table)| table.owner_id == owner_id).map(|(id, table)| (*id, table))
    }

    /// Returns the dataset `storage_id`, which must store a table.
    pub(super) fn get_storage(&self, storage_id: DatasetId) -> &Arc<Dataset> {
        &self.datasets[&format_storage_name(storage_id)]
    }

    /// Returns the storage datasets of those tables of a dataset that satisfy `condition`.
    pub(super) fn list_storages(&self, owner_id: DatasetId, condition: fn(&StoredTable) -> bool) -> Vec<Dataset> {
        let tables = self.iter_tables(owner_id).filter(|(_, table)| condition(table));
        tables.map(|(storage_id, _)| Dataset::clone(self.get_storage(storage_id))).collect()
    }

    /// Fails if a property of `dataset` has the prefix of one of its current tables, or of an uncommitted one for whose storage
    /// `is_included` holds. Shadowable tables do not count.
    pub(super) fn check_table_prefixes(
        &self,
        dataset: &Dataset,
        is_included: impl Fn(DatasetId) -> bool,
    ) -> Result<(), Error> {
        let tables = self.iter_tables(dataset.id).filter(|(storage_id, table)| {
            table.is_visible_at(self.last_sequence) || table.sequences.is_none() && is_included(*storage_id)
        });
        let mut tables = tables.filter(|(_, table)| !table.claim.is_shadowable);
        tables.try_for_each(|(_, table)| check_table_prefix(&table.name, &dataset.schema))
    }

    /// Makes the rows that the commit `sequence` loads into `storage_id` visible, if that is a storage dataset.
    pub(super) fn publish_table(&mut self, storage_id: DatasetId, sequence: Sequence) -> Result<(), Error> {
        let Some(table) = self.tables.get(&storage_id).cloned() else { return Ok(()) };
        let mut deletions = self.deletions.range(table.source_sequence.map_or(sequence, Sequence::next)..);
        if deletions.any(|(_, it)| it.dataset_id == table.owner_id && matches!(it.kind, DeletionKind::Erasure(_))) {
            let message = "users were erased after the snapshot of the audience's query; save it from a newer one";
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        self.check_table_prefixes(self.get_dataset_by_id(table.owner_id)?, |id| id == storage_id)
            .map_err(|error| Error::new(ErrorCode::Conflict, error.message))?;
        let previous =
            self.iter_tables(table.owner_id).find(|(_, it)| it.name == table.name && it.is_visible_at(sequence));
        if let Some((previous_id, previous_table)) = previous {
            table.claim.check_replacement(previous_table)?;
            self.end_table(previous_id, sequence);
        }
        self.tables[&storage_id].sequences = Some(sequence..Sequence::MAX);
        table.claim.run.map_or(Ok(()), |run| self.finish_committed_run(&run))
    }

    fn end_table(&mut self, storage_id: DatasetId, sequence: Sequence) {
        if let Some(sequences) = &mut self.tables[&storage_id].sequences {
            sequences.end = sequence;
        }
    }

    /// Drops the contents that no readable snapshot has, and those whose load has expired. Pins delay that by at most
    /// [`MAX_PURGE_BLOCKING_TIME`].
    pub(super) fn drop_unused_tables(&mut self) {
        for (&storage_id, table) in &self.tables.clone() {
            let is_unused = match &table.sequences {
                Some(sequences) if sequences.end > self.get_snapshot_floor() => false,
                Some(sequences) => {
                    let deadline = table.pin_deadline.unwrap_or(self.clock + MAX_PURGE_BLOCKING_TIME);
                    let is_pinned = self.clock <= deadline
                        && self.iter_pins(table.owner_id).any(|(_, sequence)| sequences.contains(&sequence));
                    if is_pinned {
                        self.tables[&storage_id].pin_deadline = Some(deadline);
                    }
                    !is_pinned
                }
                None => self.loads.values().all(|load| load.dataset_id != storage_id),
            };
            if is_unused {
                self.record_load_owner(storage_id);
                self.drop_dataset(Dataset::clone(self.get_storage(storage_id)), None);
            }
        }
    }
}

/// Fails if a property of `schema` has the prefix of the table `name`.
pub fn check_table_prefix(name: &str, schema: &Schema) -> Result<(), Error> {
    let properties = schema.properties.iter().map(|property| &property.name);
    let mut properties = properties.chain(schema.renames.iter().map(|rename| &rename.name));
    properties.find(|property| Table::strip_prefix(name, property).is_some()).map_or(Ok(()), |property| {
        let message = format!("table {name:?} and property {property:?} clash: a query could mean either");
        Err(Error::invalid_request(message))
    })
}

/// Returns the name of a storage dataset.
pub fn format_storage_name(storage_id: DatasetId) -> String {
    format!("{TABLE_STORAGE_PREFIX}{storage_id}")
}

/// Opens a load whose commit creates or replaces a table, or returns the one that has the same idempotency key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BeginTableLoad {
    /// Its dataset is the owner of the table.
    pub load: BeginLoad,
    /// See [`Table::name`].
    pub name: String,
    /// See [`Table::key`].
    pub key: String,
    /// See [`Table::columns`].
    pub columns: Vec<Property>,
    /// The snapshot from which the rows were computed, if any. A later erasure fails the commit.
    pub source_sequence: Option<Sequence>,
    /// Whether `key` needs to be no property of the owner.
    #[serde(default)]
    pub is_standalone: bool,
    /// Only the commands of earlier releases have none.
    #[serde(default)]
    pub claim: Option<TableClaim>,
}

impl Proposal for BeginTableLoad {
    type Reply = Arc<Load>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Load>, Rejection> {
        let (BeginLoad { dataset_id: owner_id, key }, name) = (self.load.clone(), self.name.clone());
        if let Some(load) = state.find_load(key) {
            let is_repeat = state.tables.get(&load.dataset_id).map_or_else(
                || matches!(load.status, LoadStatus::Committed(_)) && state.get_dataset_by_id(load.dataset_id).is_err(),
                |table| table.name == name,
            );
            let message = format!("the idempotency key was used for load {}, which is not of table {name:?}", load.id);
            return if is_repeat { Ok(load.clone()) } else { Err(Error::new(ErrorCode::Conflict, message).into()) };
        }
        state.confirm_dataset(owner_id)?;
        let owner = state.get_dataset_by_id(owner_id)?.clone();
        let storage = state.allocate_dataset(format_storage_name, self.build_schema(state, &owner)?);
        let id = storage.id;
        state.datasets.insert(storage.name.clone(), Arc::new(storage));
        let (source_sequence, claim) = (self.source_sequence, self.claim.clone().unwrap_or_default());
        state.tables.insert(
            id,
            StoredTable {
                owner_id,
                name,
                key: self.key.clone(),
                sequences: None,
                source_sequence,
                pin_deadline: None,
                claim,
            },
        );
        state.check_table_prefixes(&owner, |storage_id| storage_id == id)?;
        BeginLoad { dataset_id: id, key }.apply(state)
    }
}

impl BeginTableLoad {
    fn build_schema(&self, state: &CatalogState, owner: &Dataset) -> Result<Schema, Error> {
        if let Some(claim) = &self.claim {
            validate_table_name(Namespace::split_name(&self.name).0)?;
            claim.check_admission(state, owner.id, &self.name)?;
        } else {
            validate_table_name(&self.name)?;
            let tables = state.iter_tables(owner.id).filter(|(_, table)| table.pin_deadline.is_none());
            if tables.count() >= MAX_TABLES_PER_DATASET {
                let message = format!("dataset {:?} has the limit of {MAX_TABLES_PER_DATASET} tables", owner.name);
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
        }
        if self.key != USER_KEY && self.key != "event_type" && !self.is_standalone {
            owner
                .schema
                .require_property(owner.schema.get_stored_name(&self.key))
                .map_err(|error| error.with_context("key"))?;
        }
        if self.key == USER_KEY && self.columns.iter().any(|column| column.name == MEMBERSHIP_COLUMN) {
            return Err(Error::invalid_request(format!(
                "column name {MEMBERSHIP_COLUMN:?} is reserved in a user table"
            )));
        }
        if !self.claim.as_ref().is_some_and(|claim| claim.is_restored) {
            self.columns.iter().try_for_each(|column| state.check_property_name(&Schema::default(), &column.name))?;
        }
        Schema::with_properties(self.columns.iter().map(|column| (column.name.as_str(), column.property_type)))
    }
}

/// Removes one content of a table from the snapshots to come. Repeating it spares a later content.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DropTable {
    /// The storage dataset.
    pub storage_id: DatasetId,
}

impl Proposal for DropTable {
    /// A sequence from which on no snapshot has the content.
    type Reply = Sequence;

    fn apply(&self, state: &mut CatalogState) -> Result<Sequence, Rejection> {
        if state.tables.get(&self.storage_id).is_some_and(|table| table.is_visible_at(state.last_sequence)) {
            let sequence = state.commit_gap();
            state.end_table(self.storage_id, sequence);
        }
        Ok(state.last_sequence)
    }
}
