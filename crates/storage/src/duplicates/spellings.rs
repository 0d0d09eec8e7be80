//! Finds the rows without an event id that two runs have in different spellings.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use userseq_model::Id;

use super::entries::{Entries, find_event_id, visit_shared_timestamps};
use super::{SectionPair, overlaps, visit_section_pairs};
use crate::identity::{IdKey, Scalar, get_precision};
use crate::mask::Mask;
use crate::{PackedColumn, Result, RunView, Section, StoredId};

/// The non-null (name, value) pairs of a row, in name order.
type Values = Vec<(String, Scalar<String>)>;

/// Says which texts of a property are spellings of one value.
#[derive(Clone, Copy, Debug)]
pub struct SpellingRules {
    /// Returns a key that all spellings of a text share, or `None` if it has no other.
    pub format_key: fn(&str) -> Option<String>,
    /// Returns whether a stored text and a text of the load, in that order, are the same value.
    pub is_same_value: fn(&str, &str) -> bool,
}

impl SpellingRules {
    /// Returns whether a text of `view` has another spelling. It reads only the dictionaries.
    pub(crate) fn matches_any_text(self, view: &RunView) -> Result<bool> {
        let (dictionaries, mut has_match) = (&view.run.footer.dictionaries, false);
        for property_index in 0..dictionaries.properties.len() {
            let reader = view.run.open_transient_reader();
            let dictionary = reader.dictionary(property_index)?;
            dictionary.visit_texts(0..dictionary.len(), |_, text| {
                has_match = has_match || (self.format_key)(text).is_some()
            })?;
            if has_match {
                break;
            }
        }
        Ok(has_match)
    }

    /// Returns a hash that all spellings of `values` share.
    fn hash_values(self, values: &Values) -> u64 {
        let mut hasher = DefaultHasher::new();
        for (name, value) in values {
            match value {
                Scalar::Number(number) => (name, number).hash(&mut hasher),
                Scalar::Text(text) => (name, (self.format_key)(text).as_ref().unwrap_or(text)).hash(&mut hasher),
            }
        }
        hasher.finish()
    }

    fn are_same_values(self, left: &Values, right: &Values) -> bool {
        let is_same = |left: &Scalar<String>, right: &Scalar<String>| match (left, right) {
            (Scalar::Text(left), Scalar::Text(right)) if left != right => (self.is_same_value)(left, right),
            _ => left == right,
        };
        left.len() == right.len()
            && left.iter().zip(right).all(|(left, right)| left.0 == right.0 && is_same(&left.1, &right.1))
    }
}

/// Returns rows of `target` that equal a visible row of `others` under `rules`, among them all that have no exact copy in
/// the run of that row. Of identical rows, only the first counts.
pub(crate) fn find_respelled_rows(target: &RunView, others: &[RunView], rules: SpellingRules) -> Result<Mask> {
    let mut mask = Mask::default();
    for other in others.iter().filter(|other| overlaps(other.run.time_range(), target.run.time_range())) {
        let Some(range) = target.hash_range.intersect(other.hash_range) else { continue };
        visit_section_pairs(&target.run, &other.run, range, |pair| {
            let hidden = other.hidden_rows(pair.inner.block.index(), pair.inner.section.type_code());
            let (outer, inner, mut cursor) = (Entries::read(pair.outer)?, Entries::read(pair.inner)?, 0);
            for outer_entry in pair.outer_entries.clone() {
                let hash = outer.get_hash(outer_entry);
                cursor = inner.find_first_entry(cursor, hash);
                let inner_entries = (cursor..inner.count()).take_while(|&entry| inner.get_hash(entry) == hash);
                for inner_entry in inner_entries
                    .filter(|&entry| overlaps(outer.get_time_range(outer_entry), inner.get_time_range(entry)))
                {
                    let (outer_user, inner_user) = (outer.read_rows(outer_entry)?, inner.read_rows(inner_entry)?);
                    visit_shared_timestamps(&outer_user, &inner_user, |outer_rows, inner_rows| {
                        let rows = match_spellings(&pair, outer_rows, inner_rows, hidden, rules)?;
                        mask.hide_rows(pair.outer.block.index(), pair.outer.section, rows.into_iter());
                        Ok(())
                    })?;
                }
            }
            Ok(())
        })?;
    }
    Ok(mask)
}

/// Returns those of `outer_rows` that the visible `inner_rows` have only in another spelling. All have one user and timestamp.
fn match_spellings(
    pair: &SectionPair,
    outer_rows: Range<usize>,
    inner_rows: Range<usize>,
    hidden: Option<PackedColumn>,
    rules: SpellingRules,
) -> Result<Vec<usize>> {
    let (outer, inner) = (pair.outer.section, pair.inner.section);
    let is_visible = |row: usize| hidden.is_none_or(|hidden| hidden.get_raw(row) == 0);
    let precision = get_precision((outer, outer_rows.start), (inner, inner_rows.start))?;
    let read_values = |Section { run, descriptor }: Section, row| -> Result<_> {
        let columns = (&descriptor.rows, &descriptor.user_offsets);
        let key = IdKey::read(&run.container, &run.footer.dictionaries, columns, row, precision)?;
        Ok(if let IdKey::Derived(values, 0) = key { Some(values) } else { None })
    };
    let mut candidates = BTreeMap::<u64, Vec<usize>>::new();
    for row in outer_rows {
        if matches!(outer.read_event_id(row)?, StoredId::Plain(Id::Generated(_)))
            && !find_event_id(pair.outer, row, pair.inner, inner_rows.clone())?.is_ok_and(is_visible)
            && let Some(values) = read_values(outer, row)?
        {
            candidates.entry(rules.hash_values(&values)).or_default().push(row);
        }
    }
    let mut matches = Vec::new();
    for inner_row in inner_rows.take_while(|_| !candidates.is_empty()).filter(|&row| is_visible(row)) {
        let Some(values) = read_values(inner, inner_row)? else { continue };
        for &row in candidates.get(&rules.hash_values(&values)).into_iter().flatten() {
            if read_values(outer, row)?.is_some_and(|other| rules.are_same_values(&values, &other)) {
                matches.push(row);
            }
        }
    }
    Ok(matches)
}
