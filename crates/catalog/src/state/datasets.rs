//! Datasets and their schemas.
//!
//! Invariants:
//! - A schema only gains properties and widens their types, so a batch that was valid once stays valid.
//! - A provisional dataset has no commit, and nothing but bulk loads has declared or configured it.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, IdScheme, IdentityDeclaration, Property, Schema, Timestamp};

use super::{CatalogState, ExpiryPolicy, Loss, Proposal, Report, Sequence, define_id};
use crate::Rejection;

const MAX_NAME_LENGTH: usize = 128;
const MAX_EVENT_ORDER_LENGTH: usize = 1_000;

define_id! {
    /// Identifies a dataset. Never reused.
    DatasetId
}

/// A named collection of events.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dataset {
    /// Its id.
    pub id: DatasetId,
    /// Its name.
    pub name: String,
    /// Its current schema.
    pub schema: Schema,
    /// The newest commit at its creation. All of its own commits have higher sequences.
    pub created_sequence: Sequence,
    /// The sequence of its last deletion, or 0.
    pub deleted_sequence: Sequence,
    /// When its events expire.
    pub expiry: ExpiryPolicy,
    /// Whether it exists only for its uncommitted loads. Aborting the last of them drops it.
    pub is_provisional: bool,
    /// How its rows without an `event_id` are identified.
    #[serde(default)]
    pub identity: IdentityDeclaration,
    /// How the ids of its rows are generated.
    #[serde(default)]
    pub id_scheme: IdScheme,
    /// The last commit to which its key does not apply. See [`CatalogState::get_identity_rules`].
    #[serde(default)]
    pub key_sequence: Sequence,
    /// The changes of its other rules of identity that a replica may still need, oldest first.
    #[serde(default)]
    pub(super) rule_changes: Vec<super::declarations::RuleChange>,
}

/// The facts of a dataset that are large or change with every batch. They are not in [`Dataset`], which is copied with its
/// schema at each change, and sent in replies.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct DatasetRecords {
    /// The events that it has lost, oldest first.
    pub losses: Arc<Vec<Loss>>,
    /// The greatest timestamp of the commits up to an epoch, by the sequence of the previous epoch.
    pub latest_timestamps: OrdMap<Sequence, Timestamp>,
    /// Its saved queries, by name.
    pub reports: OrdMap<String, Arc<Report>>,
    /// Its dashboards, by name.
    pub dashboards: OrdMap<String, Arc<super::Dashboard>>,
    /// Its schedules, by name.
    pub schedules: OrdMap<String, Arc<super::Schedule>>,
    /// The event types that [`super::AddEventTypes`] has recorded.
    pub event_type_hashes: OrdSet<u64>,
    /// The last deletion whose types [`super::RemoveDeletedEventTypes`] has removed from those.
    pub type_removal_sequence: Sequence,
    pub writes: super::write_histories::DatasetWrites,
}

impl Dataset {
    /// Fails with `snapshot_expired` if `snapshot` precedes the dataset. Its name may have meant another dataset then.
    pub fn check_snapshot(&self, snapshot: Sequence) -> Result<(), Error> {
        let Self { name, created_sequence, .. } = self;
        if snapshot < *created_sequence {
            let message =
                format!("snapshot {snapshot} precedes dataset {name:?}, created at sequence {created_sequence}");
            return Err(Error::new(ErrorCode::SnapshotExpired, message));
        }
        Ok(())
    }
}

impl CatalogState {
    /// Returns the dataset `name`, or a `not_found` error.
    pub fn get_dataset(&self, name: &str) -> Result<&Arc<Dataset>, Error> {
        self.datasets
            .get(name)
            .ok_or_else(|| Error::new(ErrorCode::NotFound, format!("dataset {name:?} does not exist")))
    }

    /// Iterates over the datasets that store no table, by name, without visiting those that do.
    pub fn iter_event_datasets(&self) -> impl Iterator<Item = &Arc<Dataset>> {
        // Only the name of a storage dataset starts with '.', and '/' is the next character.
        let (before, after) = (self.datasets.range(..".".to_owned()), self.datasets.range("/".to_owned()..));
        before.chain(after).map(|(_, dataset)| dataset)
    }

    /// Returns the dataset with `id`, or a `not_found` error.
    pub fn get_dataset_by_id(&self, id: DatasetId) -> Result<&Arc<Dataset>, Error> {
        if self.tables.contains_key(&id) {
            return Ok(self.get_storage(id));
        }
        let dataset = self.iter_event_datasets().find(|dataset| dataset.id == id);
        dataset.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("dataset id {id} does not exist")))
    }

    /// Returns the records of the dataset with `id`, or a `not_found` error.
    pub(super) fn get_records_mut(&mut self, id: DatasetId) -> Result<&mut DatasetRecords, Error> {
        self.get_dataset_by_id(id)?;
        Ok(&mut self.dataset_records[&id])
    }

    /// Returns a provisional dataset with a new id, which the caller adds to `datasets`.
    pub(super) fn allocate_dataset(
        &mut self,
        format_name: impl FnOnce(DatasetId) -> String,
        schema: Schema,
    ) -> Dataset {
        let id = DatasetId(self.allocate_id());
        self.dataset_records.insert(id, DatasetRecords::default());
        self.legacy.add_dataset(id);
        Dataset {
            id,
            name: format_name(id),
            schema,
            created_sequence: self.last_sequence,
            deleted_sequence: Sequence::ZERO,
            expiry: ExpiryPolicy::default(),
            is_provisional: true,
            identity: IdentityDeclaration::default(),
            id_scheme: IdScheme::default(),
            key_sequence: Sequence::ZERO,
            rule_changes: Vec::new(),
        }
    }

    /// Replaces the dataset of its name by `dataset`, whose properties may have wider types.
    pub(super) fn store_widened_dataset(&mut self, mut dataset: Dataset) -> Arc<Dataset> {
        // A checkpoint of release 0.5.0 has no earlier types, so a replay of its log records none.
        if let Some(previous) = self.datasets.get(&dataset.name).filter(|_| !self.is_format_5(Sequence::MAX)) {
            dataset.id_scheme.record_widening(&previous.schema, &dataset.schema);
        }
        let dataset = Arc::new(dataset);
        self.datasets.insert(dataset.name.clone(), dataset.clone());
        dataset
    }

    /// Makes the dataset with `id` permanent. Every commit to a dataset calls this.
    pub(super) fn confirm_dataset(&mut self, id: DatasetId) -> Result<(), Error> {
        let dataset = self.get_dataset_by_id(id)?;
        if dataset.is_provisional {
            let dataset = Dataset { is_provisional: false, ..Dataset::clone(dataset) };
            self.datasets.insert(dataset.name.clone(), Arc::new(dataset));
        }
        Ok(())
    }
}

/// Creates a dataset or adds properties to it. Another property type or event order rejects the whole command, since
/// a Raft log of version 2 must replay with the same rejections.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PutDataset {
    /// The name of the dataset.
    pub name: String,
    /// The properties that it must have.
    pub properties: Vec<Property>,
    /// The event order that it must have. `None` keeps the existing one, or takes the default.
    pub event_order: Option<Vec<String>>,
}

impl Proposal for PutDataset {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        self.apply_command(state, false)
    }
}

/// Widens properties of a dataset for events that are about to be written.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WidenDataset {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// Existing properties, with types that they must hold.
    pub properties: Vec<Property>,
}

impl Proposal for WidenDataset {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let mut dataset = Dataset::clone(state.get_dataset_by_id(self.dataset_id)?);
        dataset.schema.widen(self.properties.clone())?;
        Ok(state.store_widened_dataset(dataset))
    }
}

impl PutDataset {
    /// Uncommitted tables reserve their prefixes, since an old Raft log must replay with the same rejections.
    pub(super) fn apply_command(
        &self,
        state: &mut CatalogState,
        is_provisional: bool,
    ) -> Result<Arc<Dataset>, Rejection> {
        let dataset = self.update_dataset(state, is_provisional)?;
        state.check_table_prefixes(&dataset, |_| true)?;
        Ok(dataset)
    }

    pub(super) fn update_dataset(
        &self,
        state: &mut CatalogState,
        is_provisional: bool,
    ) -> Result<Arc<Dataset>, Rejection> {
        let mut dataset = match state.datasets.get(&self.name) {
            Some(dataset) => Dataset::clone(dataset),
            None => self.create_dataset(state)?,
        };
        dataset.is_provisional &= is_provisional;
        if let Some(order) = self.event_order.as_ref().filter(|order| **order != dataset.schema.event_order) {
            let (name, current_order) = (&self.name, &dataset.schema.event_order);
            let message = format!("dataset {name:?} has event_order {current_order:?}, which cannot become {order:?}");
            return Err(Error::invalid_request(message).into());
        }
        for Property { name, property_type } in &self.properties {
            if let Some((_, existing_type)) =
                dataset.schema.find_property(name).filter(|found| found.1 != *property_type)
            {
                let message = format!("property {name:?} has type {existing_type} and cannot become {property_type}");
                return Err(Error::invalid_request(message).into());
            }
            state.check_property_name(&dataset.schema, name)?;
            dataset.schema.add_property(name, *property_type)?;
        }
        state.check_table_prefixes(&dataset, |_| false)?;
        let dataset = Arc::new(dataset);
        state.datasets.insert(self.name.clone(), dataset.clone());
        Ok(dataset)
    }

    fn create_dataset(&self, state: &mut CatalogState) -> Result<Dataset, Error> {
        let name = &self.name;
        let has_valid_characters = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte));
        if !has_valid_characters || name.starts_with('.') || !(1..=MAX_NAME_LENGTH).contains(&name.len()) {
            return Err(Error::invalid_request(format!(
                "dataset name {name:?} must be 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '_', '-' or '.', \
                 and not start with '.'"
            )));
        }
        let mut schema = Schema::default();
        if let Some(event_order) = &self.event_order {
            if event_order.len() > MAX_EVENT_ORDER_LENGTH {
                let length = event_order.len();
                let message = format!("event_order has {length} entries, and the limit is {MAX_EVENT_ORDER_LENGTH}");
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
            schema.event_order = event_order.clone();
        }
        Ok(state.allocate_dataset(|_| name.clone(), schema))
    }
}
