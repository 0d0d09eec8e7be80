//! Counts the earlier ties that new ones may repeat, in memory that does not grow with the number of stored ties.

use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};
use userseq_model::Timestamp;

use super::RepeatRules;
use super::tie::{Kind, Pairs, Rule, Tie};
use crate::identity::Fingerprint;

/// A row is compared under [`Rule::SharedValues`] with this many distinct rows of each kind, besides the equal ones.
const MAX_CANDIDATE_COUNT: usize = 256;
/// One rule for each result of [`Tie::get_hash`] that depends on values.
const VALUE_RULES: [Rule; 3] = [Rule::Batch, Rule::Values, Rule::RoundedValues];

/// A number of rows for each kind and [hash](Tie::get_hash).
type RowCounts = HashMap<(Kind, Fingerprint), u64>;

#[derive(Default)]
pub(super) struct EarlierRows {
    /// The hashes of the new rows. No others are in `counts` or `event_ids`.
    expected_hashes: HashSet<Fingerprint>,
    event_ids: HashSet<(Kind, Fingerprint)>,
    counts: RowCounts,
    /// For each kind, the values and the count of the rows with the least hashes, which are the same on every replica.
    candidates: [BTreeMap<Fingerprint, (Pairs, u64)>; Kind::ALL.len()],
}

impl EarlierRows {
    /// Prepares for the new row `tie`. It must precede the addition of every earlier row.
    pub fn expect_row(&mut self, tie: &Tie) {
        self.expected_hashes.extend(VALUE_RULES.map(|rule| tie.get_hash(rule)).into_iter().chain(tie.event_id));
    }

    pub fn add_event_id(&mut self, tie: &Tie) {
        self.event_ids.extend(tie.event_id.filter(|id| self.expected_hashes.contains(id)).map(|id| (tie.kind, id)));
    }

    pub fn add_values(&mut self, tie: &Tie) {
        for hash in VALUE_RULES.map(|rule| tie.get_hash(rule)) {
            if self.expected_hashes.contains(&hash) {
                *self.counts.entry((tie.kind, hash)).or_default() += 1;
            }
        }
        let candidates = &mut self.candidates[tie.kind as usize];
        candidates.entry(tie.get_hash(Rule::SharedValues)).or_insert_with(|| (tie.pairs.clone(), 0)).1 += 1;
        if candidates.len() > MAX_CANDIDATE_COUNT {
            candidates.pop_last();
        }
    }

    /// Returns whether `tie` repeats a row under [`Rule::EventId`].
    pub fn has_event_id(&self, tie: &Tie) -> bool {
        let mut kinds = Kind::ALL.into_iter().filter(|&kind| tie.kind.find_rule(kind, None, 0).is_some());
        kinds.any(|kind| self.event_ids.contains(&(kind, tie.get_hash(Rule::EventId))))
    }

    /// Sets the flag of each of `ties`, which have one source, that repeats a row under another rule. Each earlier row matches
    /// only one of them, and an equal one if it can.
    pub fn match_source<'a>(
        &self,
        ties: impl Iterator<Item = &'a Tie> + Clone,
        rules: RepeatRules,
        timestamp: Timestamp,
        repeat_flags: &mut [bool],
    ) {
        let mut matched_counts = RowCounts::new();
        for needs_equality in [true, false] {
            for (tie, is_repeat) in ties.clone().zip(&mut *repeat_flags) {
                *is_repeat = *is_repeat || self.match_row(tie, (rules, timestamp), needs_equality, &mut matched_counts);
            }
        }
    }

    /// Returns whether `tie` repeats a row that is not yet in `matched_counts`, and adds that row.
    fn match_row(
        &self,
        tie: &Tie,
        (rules, timestamp): (RepeatRules, Timestamp),
        needs_equality: bool,
        matched_counts: &mut RowCounts,
    ) -> bool {
        let iter_rules = || {
            let find_rule = |kind| Some((kind, tie.kind.find_rule(kind, Some(rules), timestamp)?));
            Kind::ALL.into_iter().filter_map(find_rule).filter(|(_, rule)| *rule != Rule::EventId)
        };
        let equal_rows = iter_rules().filter_map(|(kind, rule)| {
            self.counts.get_key_value(&(kind, tie.get_hash(rule))).map(|(class, count)| (*class, *count))
        });
        let agreeing_rows =
            iter_rules().filter(|(_, rule)| *rule == Rule::SharedValues && !needs_equality).flat_map(|(kind, rule)| {
                let candidates = self.candidates[kind as usize].iter();
                let candidates =
                    candidates.filter(move |(hash, (pairs, _))| **hash != tie.get_hash(rule) && tie.agrees_with(pairs));
                candidates.map(move |(hash, (_, count))| ((kind, *hash), *count))
            });
        let mut matches = equal_rows.chain(agreeing_rows);
        if tie.kind == Kind::Stream {
            // Its number counts the identical rows before it, in any batching. The stream's own earlier rows take no copy of it.
            let (own_rows, other_rows): (Vec<_>, Vec<_>) = matches.partition(|((kind, _), _)| *kind == Kind::Stream);
            return !other_rows.is_empty() && tie.number < own_rows.iter().chain(&other_rows).map(|it| it.1).sum();
        }
        let found = matches.find(|(class, count)| matched_counts.get(class).is_none_or(|matched| matched < count));
        found.map(|(class, _)| *matched_counts.entry(class).or_default() += 1).is_some()
    }
}
