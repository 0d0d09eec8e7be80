//! Views: named SQL queries, which belong to no single dataset.
//!
//! Invariant: every change names the version that it replaces, so a delayed or repeated command undoes no later one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode};

use super::{CatalogState, Proposal};
use crate::Rejection;

const MAX_NAME_BYTES: usize = 200;
/// Every node holds all views, and every checkpoint rewrites them.
const MAX_TOTAL_BYTES: usize = 32 << 20;

/// A stored query.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The name of the token that saved it.
    pub owner: String,
    /// Its `CREATE VIEW` statement.
    pub definition: String,
    /// The datasets that it read when it was saved. Only their readers see it.
    pub dataset_names: Vec<String>,
    /// A random number, drawn for each change.
    pub version: u64,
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
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put_view(state: &mut CatalogState, replaced_version: Option<u64>, version: Option<u64>) -> bool {
        let create_view =
            |version| View { owner: "ana".into(), definition: "SELECT 1".into(), dataset_names: Vec::new(), version };
        PutView { name: "totals".into(), replaced_version, view: version.map(create_view).map(Arc::new) }
            .apply(state)
            .is_ok()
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
