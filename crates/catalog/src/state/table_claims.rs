//! The owners of tables, and their quotas.
//!
//! Invariants:
//! - A content replaces one with another owner only if its load is a takeover. The commit checks that, so of two loads
//!   that create one name at the same time, the second fails.
//! - Quotas count names, and do not apply to a load that replaces or restores a table.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, Namespace};

use super::{CatalogState, DatasetId, ScheduledRun, StoredTable, validate_token_name};

/// For one owner, dataset and namespace. The tables without an owner count as those of one.
const MAX_TABLES_PER_WRITER: usize = 200;
const MAX_TABLES_PER_READER: usize = 50;
/// An owner may have this many times as many contents, with those that are being loaded or that only recent snapshots have.
const CONTENTS_PER_TABLE: usize = 4;

/// The terms on which a content of a table was put. The default is that of the tables of earlier releases.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableClaim {
    /// The name of the tokens that own the table. Without one, all tokens with the role `write` share it.
    pub owner_name: Option<String>,
    /// See [`userseq_model::Table::is_shadowable`].
    pub is_shadowable: bool,
    /// Whether the content may replace one that has another owner.
    pub is_takeover: bool,
    /// The run of a schedule that the commit finishes, if any.
    #[serde(default)]
    pub run: Option<Box<ScheduledRun>>,
    /// Whether the content comes from a backup, in which takeovers may have given its owner more than the quota.
    #[serde(default)]
    pub is_restored: bool,
}

impl TableClaim {
    /// Fails with `conflict` unless a content with this claim may replace `previous`.
    pub fn check_replacement(&self, previous: &StoredTable) -> Result<(), Error> {
        if self.is_takeover || self.owner_name == previous.claim.owner_name {
            return Ok(());
        }
        let message = format!(
            "{}; choose another name, or replace it with the role write and the option owner",
            previous.describe_ownership()
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Fails unless a load with this claim may begin for the table with the stored `name`.
    pub(super) fn check_admission(&self, state: &CatalogState, dataset_id: DatasetId, name: &str) -> Result<(), Error> {
        self.owner_name.as_deref().map_or(Ok(()), validate_token_name)?;
        let previous = state.find_current_table(dataset_id, name);
        previous.map_or(Ok(()), |(_, previous)| self.check_replacement(previous))?;
        let namespace = Namespace::split_name(name).1;
        let own_tables = Vec::from_iter(state.iter_tables(dataset_id).map(|(_, table)| table).filter(|table| {
            table.claim.owner_name == self.owner_name
                && table.pin_deadline.is_none()
                && Namespace::split_name(&table.name).1 == namespace
        }));
        let owner = self.owner_name.as_ref().map_or("the role write".to_owned(), |name| format!("owner {name:?}"));
        let is_reader = self.is_shadowable && !self.is_takeover;
        let max_table_count = if is_reader { MAX_TABLES_PER_READER } else { MAX_TABLES_PER_WRITER };
        let names = own_tables.iter().filter(|table| state.is_table_counted(table)).map(|table| table.name.as_str());
        let table_count = BTreeSet::from_iter(names.chain([name])).len();
        if previous.is_none() && !self.is_restored && table_count > max_table_count {
            let message =
                format!("{owner} has the limit of {max_table_count} tables and audiences in the dataset; drop one");
            return Err(Error::new(ErrorCode::TooLarge, message));
        }
        let max_content_count = CONTENTS_PER_TABLE * table_count.max(MAX_TABLES_PER_READER);
        if own_tables.len() >= max_content_count {
            let message = format!(
                "{owner} has {max_content_count} tables that are current, being loaded or recently replaced; \
                 retry in a few minutes"
            );
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(())
    }
}

impl CatalogState {
    /// Returns the number of the shadowable tables of all datasets that are current or being loaded.
    pub fn count_shadowable_tables(&self) -> usize {
        self.tables.values().filter(|table| table.claim.is_shadowable && self.is_table_counted(table)).count()
    }

    fn is_table_counted(&self, table: &StoredTable) -> bool {
        table.sequences.is_none() || table.is_visible_at(self.last_sequence)
    }
}

impl StoredTable {
    /// Returns a clause that says whom the table belongs to.
    pub fn describe_ownership(&self) -> String {
        let name = Namespace::split_name(&self.name).0;
        match &self.claim.owner_name {
            Some(owner_name) => format!("table {name:?} belongs to {owner_name:?}"),
            None => format!("table {name:?} belongs to the tokens with the role write"),
        }
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::USER_KEY;

    use super::*;
    use crate::{BeginLoad, BeginTableLoad, IdempotencyKey, PutDataset, Rejection};

    fn create_state() -> CatalogState {
        let mut state = CatalogState::default();
        state.apply(&PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None }).unwrap();
        state
    }

    fn begin_load(state: &mut CatalogState, owner_name: &str, name: &str) -> Result<DatasetId, ErrorCode> {
        let claim = TableClaim { owner_name: Some(owner_name.into()), is_shadowable: true, ..TableClaim::default() };
        let command = BeginTableLoad {
            load: BeginLoad { dataset_id: state.datasets["ads"].id, key: IdempotencyKey::hash_request(&state.last_id) },
            name: name.into(),
            key: USER_KEY.into(),
            columns: Vec::new(),
            source_sequence: None,
            is_standalone: false,
            claim: Some(claim),
        };
        match state.apply(&command) {
            Ok(load) => Ok(load.dataset_id),
            Err(Rejection::Client(error)) => Err(error.code),
            Err(rejection) => panic!("unexpected rejection: {rejection:?}"),
        }
    }

    fn commit_load(state: &mut CatalogState, storage_id: DatasetId) -> Result<(), ErrorCode> {
        let sequence = state.commit_gap();
        state.publish_table(storage_id, sequence).map_err(|error| error.code)
    }

    fn put_table(state: &mut CatalogState, owner_name: &str, name: &str) -> Result<(), ErrorCode> {
        let storage_id = begin_load(state, owner_name, name)?;
        commit_load(state, storage_id)
    }

    #[test]
    fn the_second_of_two_owners_that_create_one_name_fails() {
        let mut state = create_state();
        let storage_ids = ["ana", "ben"].map(|owner_name| begin_load(&mut state, owner_name, "buyers").unwrap());
        assert_eq!(storage_ids.map(|id| commit_load(&mut state, id)), [Ok(()), Err(ErrorCode::Conflict)]);
        assert_eq!(put_table(&mut state, "ben", "buyers"), Err(ErrorCode::Conflict));
        assert_eq!(put_table(&mut state, "ana", "buyers"), Ok(()));
    }

    #[test]
    fn a_full_quota_stops_neither_a_refresh_nor_another_owner() {
        let mut state = create_state();
        for index in (0..MAX_TABLES_PER_READER).chain(0..MAX_TABLES_PER_READER) {
            assert_eq!(put_table(&mut state, "ana", &format!("audience-{index}")), Ok(()));
        }
        assert_eq!(put_table(&mut state, "ana", "another"), Err(ErrorCode::TooLarge));
        assert_eq!(put_table(&mut state, "ben", "another"), Ok(()));
        assert_eq!(put_table(&mut state, "ana", "another@advertiser=acme"), Ok(()));
    }
}
