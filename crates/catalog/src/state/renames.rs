//! Renames a property. No commit, store or replica depends on that.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode};

use super::{CatalogState, Dataset, DatasetId, LoadStatus, Proposal};
use crate::Rejection;

/// See [`userseq_model::Schema::rename_property`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RenameProperty {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The current name of the property.
    pub from: String,
    /// Its new name.
    pub to: String,
    /// Whether views may mention `from`, which is no column of SQL afterwards.
    pub ignores_views: bool,
    /// Whether a load may be uncommitted. One that adds a property or an alias named `to` then fails, as after any other
    /// change of the schema. `false` only in a Raft log of release 0.5.0.
    #[serde(default)]
    pub ignores_loads: bool,
}

impl Proposal for RenameProperty {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let previous = state.get_dataset_by_id(self.dataset_id)?;
        let mut dataset = Dataset::clone(previous);
        dataset.schema.rename_property(&self.from, &self.to)?;
        if dataset.schema == previous.schema {
            return Ok(previous.clone());
        }
        state.check_table_prefixes(&dataset, |_| true)?;
        let mut loads = state.loads.values().filter(|load| !self.ignores_loads && load.dataset_id == dataset.id);
        if let Some(load) = loads.find(|load| !matches!(load.status, LoadStatus::Committed(_))) {
            let message = format!("load {} of dataset {:?} is open; commit or abort it first", load.id, dataset.name);
            return Err(Error::new(ErrorCode::Conflict, message).into());
        }
        let mut views = state.views.iter().filter(|(_, view)| view.dataset_names.contains(&dataset.name));
        if !self.ignores_views
            && let Some((name, _)) = views.find(|(_, view)| may_use_column(&view.definition, &self.from))
        {
            let message = format!(
                "view {name:?} may use the column {:?}; drop it first or, to replace it afterwards, pass --ignore-views \
                 (ignore_views in HTTP)",
                self.from
            );
            return Err(Error::new(ErrorCode::Conflict, message).into());
        }
        let dataset = Arc::new(dataset);
        state.datasets.insert(dataset.name.clone(), dataset.clone());
        Ok(dataset)
    }
}

/// Returns whether `sql` has a natural join, or the words of `column`, even after a prefix such as `touch_`.
pub(super) fn may_use_column(sql: &str, column: &str) -> bool {
    let list_words = |text: &str| {
        let words = text.split(|character: char| character.is_ascii() && !character.is_ascii_alphanumeric());
        Vec::from_iter(words.filter(|word| !word.is_empty()).map(str::to_ascii_lowercase))
    };
    let (words, column_words) = (list_words(sql), list_words(column));
    column_words.is_empty()
        || words.iter().any(|word| word == "natural")
        || words.windows(column_words.len()).any(|window| window == column_words)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_may_use_a_column_whose_words_it_has() {
        for sql in ["SELECT OS FROM ads", "SELECT a.touch_os", "SELECT \"os\"", "SELECT * FROM ads NATURAL JOIN b"] {
            assert!(may_use_column(sql, "os"), "{sql}");
        }
        assert!(may_use_column("SELECT \"geo.city\"", "geo.city") && !may_use_column("SELECT cost, * FROM ads", "os"));
    }
}
