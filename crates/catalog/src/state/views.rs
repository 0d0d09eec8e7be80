//! Views: named SQL queries, which belong to no single dataset.
//!
//! Invariant: every change names the version that it replaces, so a delayed or repeated command undoes no later one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, Namespace, ViewBinding};

use super::renames::may_use_column;
use super::{CatalogState, Proposal};
use crate::Rejection;

const MAX_NAME_BYTES: usize = 200;
/// Every node holds all views, and every checkpoint rewrites them.
const MAX_TOTAL_BYTES: usize = 32 << 20;

/// For one namespace.
const MAX_VIEWS_PER_OWNER: usize = 200;
const MAX_BYTES_PER_OWNER: usize = 2 << 20;

/// A stored query.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The name of the token that saved it.
    pub owner: String,
    /// Its `CREATE VIEW` statement.
    pub definition: String,
    /// The datasets that it reads, also through other views. Only their readers see it.
    pub dataset_names: Vec<String>,
    /// The dataset of each table that it names without one.
    #[serde(default)]
    pub table_datasets: BTreeMap<String, String>,
    /// What its names and constants meant when it was saved. Releases before 0.6.0 stored none.
    #[serde(default)]
    pub binding: Option<ViewBinding>,
    /// Whether tables of its name hide it, because its creator could not see that there was one.
    #[serde(default)]
    pub is_shadowable: bool,
    /// A random number, drawn for each change.
    pub version: u64,
}

impl View {
    /// Returns false if the definition cannot refer to the column or relation `name`, except through `*`.
    pub fn may_use_name(&self, name: &str) -> bool {
        may_use_column(&self.definition, name)
    }

    /// Returns whether this view, stored as `name`, may read the view that is stored as `inner_name`.
    pub fn may_read_view(&self, name: &str, inner_name: &str) -> bool {
        Namespace::split_name(name).1.find_local_name(inner_name).is_some_and(|local_name| match &self.binding {
            Some(binding) => binding.iter_views().any(|(other_name, _)| other_name == local_name),
            None => self.may_use_name(local_name),
        })
    }

    /// Returns whether it reads `inner_view` in place of a view of that name that had `saved_owner`. A restore may have
    /// given both views one new owner.
    pub fn accepts_owner(&self, saved_owner: &str, inner_view: &Self) -> bool {
        inner_view.owner == saved_owner || inner_view.owner == self.owner
    }

    fn count_bytes(&self) -> usize {
        let relations = self.binding.iter().flat_map(|binding| &binding.relations);
        let names = relations.flat_map(|(name, relation)| relation.columns.iter().chain([name]));
        self.definition.len() + names.map(|name| name.len() + 1).sum::<usize>()
    }
}

impl CatalogState {
    /// Fails unless the quotas allow `view` under the stored `name`. New views may fill only a part of each limit of bytes,
    /// so that existing ones can still grow.
    pub fn check_view_quota(&self, name: &str, view: &View) -> Result<(), Error> {
        let (is_new, namespace) = (!self.views.contains_key(name), Namespace::split_name(name).1);
        let (mut own_count, mut own_bytes, mut total_bytes) = (1, view.count_bytes(), view.count_bytes());
        for (other_name, other) in self.views.iter().filter(|(other_name, _)| *other_name != name) {
            total_bytes += other.count_bytes();
            if other.owner == view.owner && Namespace::split_name(other_name).1 == namespace {
                (own_count, own_bytes) = (own_count + 1, own_bytes + other.count_bytes());
            }
        }
        let max_own_bytes = if is_new { MAX_BYTES_PER_OWNER / 2 } else { MAX_BYTES_PER_OWNER };
        let max_total_bytes = MAX_TOTAL_BYTES / 4 * 3;
        let message = if is_new && own_count > MAX_VIEWS_PER_OWNER || own_bytes > max_own_bytes {
            format!("owner {:?} may have {MAX_VIEWS_PER_OWNER} views with {max_own_bytes} bytes; drop some", view.owner)
        } else if is_new && total_bytes > max_total_bytes {
            format!("no view can be added while all views together have {max_total_bytes} bytes; drop some")
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorCode::TooLarge, message))
    }

    /// Updates the datasets of the view `name` and of those that read it, by which backups, renames and readers find them.
    fn update_view_datasets(&mut self, name: &str) {
        let (mut pending, mut names) = (vec![name.to_owned()], BTreeSet::from([name.to_owned()]));
        while let Some(inner_name) = pending.pop() {
            for (outer_name, outer_view) in &self.views {
                // Without a binding, the name may only resemble a word of the definition.
                let is_certain = outer_view.binding.is_some() || outer_view.owner == self.views[&inner_name].owner;
                if is_certain && outer_view.may_read_view(outer_name, &inner_name) && names.insert(outer_name.clone()) {
                    pending.push(outer_name.clone());
                }
            }
        }
        let added_names = self.collect_view_datasets(name);
        for name in names {
            let (view, mut dataset_names) = (&self.views[&name], self.collect_view_datasets(&name));
            dataset_names.extend(added_names.iter().filter(|_| view.binding.is_none()).cloned());
            let view = View { dataset_names: dataset_names.into_iter().collect(), ..View::clone(view) };
            self.views.insert(name, view.into());
        }
    }

    /// A view keeps its recorded datasets if it has no binding, or while a view that it reads is missing.
    fn collect_view_datasets(&self, name: &str) -> BTreeSet<String> {
        let (mut pending, mut visited_names, mut dataset_names) =
            (vec![name.to_owned()], BTreeSet::new(), BTreeSet::new());
        while let Some(name) = pending.pop() {
            let (view, namespace) = (&self.views[&name], Namespace::split_name(&name).1);
            let mut is_resolved = view.binding.is_some();
            for (inner_name, owner) in view.binding.iter().flat_map(ViewBinding::iter_views) {
                let inner_name = namespace.qualify_name(inner_name);
                if !self.views.get(&inner_name).is_some_and(|inner| view.accepts_owner(owner, inner)) {
                    is_resolved = false;
                } else if visited_names.insert(inner_name.clone()) {
                    pending.push(inner_name);
                }
            }
            dataset_names.extend(view.binding.iter().flat_map(|binding| &binding.datasets).cloned());
            dataset_names.extend(view.dataset_names.iter().filter(|_| !is_resolved).cloned());
        }
        dataset_names
    }
}

/// Creates, replaces or drops a view.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PutView {
    /// The name of the view.
    pub name: String,
    /// Its current version, if it exists.
    pub replaced_version: Option<u64>,
    /// `None` drops it.
    pub view: Option<Arc<View>>,
}

impl Proposal for PutView {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let version = state.views.get(&self.name).map(|view| view.version);
        if version == self.view.as_ref().map(|view| view.version) {
            return Ok(());
        }
        if version != self.replaced_version {
            return Err(Error::new(
                ErrorCode::Conflict,
                format!("view {:?} was changed by another statement", self.name),
            )
            .into());
        }
        let views = state.views.alter(|_| self.view.clone(), self.name.clone());
        if self.name.len() > MAX_NAME_BYTES {
            return Err(Error::new(
                ErrorCode::TooLarge,
                format!("the name of a view has at most {MAX_NAME_BYTES} bytes"),
            )
            .into());
        }
        if views.values().map(|view| view.definition.len()).sum::<usize>() > MAX_TOTAL_BYTES {
            return Err(Error::new(
                ErrorCode::TooLarge,
                format!("all views together have at most {MAX_TOTAL_BYTES} bytes; drop some"),
            )
            .into());
        }
        state.views = views;
        // The commands of earlier releases have no binding, and so keep their effect.
        if self.view.as_ref().is_some_and(|view| view.binding.is_some()) {
            state.update_view_datasets(&self.name);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put_view(state: &mut CatalogState, replaced_version: Option<u64>, version: Option<u64>) -> bool {
        let create_view = |version| View {
            owner: "ana".into(),
            definition: "SELECT 1".into(),
            dataset_names: Vec::new(),
            table_datasets: BTreeMap::new(),
            binding: None,
            is_shadowable: false,
            version,
        };
        PutView { name: "totals".into(), replaced_version, view: version.map(create_view).map(Arc::new) }
            .apply(state)
            .is_ok()
    }

    #[test]
    fn a_full_quota_stops_neither_a_replacement_nor_another_owner() {
        let create_view = |owner: &str, byte_count| View {
            owner: owner.into(),
            definition: "x".repeat(byte_count),
            dataset_names: Vec::new(),
            table_datasets: BTreeMap::new(),
            binding: None,
            is_shadowable: false,
            version: 1,
        };
        for (view_count, byte_count) in [(MAX_VIEWS_PER_OWNER, 10), (4, MAX_BYTES_PER_OWNER / 8)] {
            let mut state = CatalogState::default();
            state.views.extend((0..view_count).map(|index| (index.to_string(), create_view("ana", byte_count))));
            assert_eq!(state.check_view_quota("new", &create_view("ana", 1)).unwrap_err().code, ErrorCode::TooLarge);
            assert_eq!(state.check_view_quota("0", &create_view("ana", 2 * byte_count)), Ok(()));
            assert_eq!(state.check_view_quota("new", &create_view("ben", byte_count)), Ok(()));
        }
    }

    #[test]
    fn a_repeated_or_delayed_change_undoes_no_later_one() {
        let mut state = CatalogState::default();
        assert!(put_view(&mut state, None, Some(1)) && put_view(&mut state, None, Some(1)));
        assert!(put_view(&mut state, Some(1), Some(2)));
        assert!(!put_view(&mut state, None, Some(1)) && !put_view(&mut state, Some(1), None));
        assert_eq!(state.views["totals"].version, 2);
        assert!(put_view(&mut state, Some(2), None) && state.views.is_empty());
    }
}
