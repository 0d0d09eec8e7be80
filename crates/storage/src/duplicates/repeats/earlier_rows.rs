//! Counts the earlier ties that new ones may repeat, in memory that does not grow with the number of stored ties.
//!
//! Invariant: an earlier row stands for one row of each source, and in one origin only for rows that have the same values.

use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};
use userseq_model::Timestamp;

use super::RepeatRules;
use super::stream_numbers::StreamNumbers;
use super::tie::{Class, Kind, Kinds, Pairs, Rule, Tie, are_compatible};
use crate::Result;
use crate::identity::Fingerprint;

/// A row is compared under [`Rule::SharedValues`] with this many distinct rows of each kind, besides the equal ones.
pub(super) const MAX_CANDIDATE_COUNT: usize = 256;

pub(super) struct EarlierRows {
    rules: Option<RepeatRules>,
    timestamp: Timestamp,
    new_kinds: Kinds,
    /// The kinds of the stored and the new rows.
    kinds: Kinds,
    /// The classes that have the values of a new row, sorted.
    classes: Vec<Class>,
    /// The number of earlier rows in each of `classes`.
    counts: Vec<u64>,
    /// The `event_id`s of the new rows, sorted. No others are in `event_ids`.
    expected_event_ids: Vec<Fingerprint>,
    event_ids: HashSet<(Kind, Fingerprint)>,
    /// For each kind, the rows with the least [`Tie::rounded_hash`], which are the same on every replica.
    candidates: [BTreeMap<u64, Candidate>; Kind::ALL.len()],
    pub stream_numbers: StreamNumbers,
}

/// Earlier rows of equal values that a row with other values may repeat.
pub(super) struct Candidate {
    pub kind: Kind,
    pub rounded_hash: u64,
    pub class: Class,
    pub pairs: Pairs,
    row_count: u64,
}

/// Earlier rows that one new row may repeat.
#[derive(Clone, Copy)]
struct Match {
    class: Class,
    /// Without those that stand for rows of other values.
    row_count: u64,
    is_candidate: bool,
}

/// The candidates that stand for rows of one origin.
#[derive(Default)]
pub(super) struct Claims {
    /// By class and [`Tie::rounded_hash`] of the new rows: the most that one source has matched.
    pub counts: HashMap<(Class, u64), u64>,
    /// The sums of `counts` by class.
    pub totals: HashMap<Class, u64>,
    /// Whether the claims are from [`reserve_candidates`](super::matching::reserve_candidates), and so also exclude equal rows.
    pub is_reserved: bool,
}

impl Claims {
    pub fn has_unclaimed_row(&self, candidate: &Candidate) -> bool {
        *self.totals.get(&candidate.class).unwrap_or(&0) < candidate.row_count
    }

    /// Returns the number of rows of `class` that stand for rows with other values than `tie`.
    fn count_others(&self, class: Class, tie: &Tie) -> u64 {
        self.totals.get(&class).map_or(0, |total| total - self.counts.get(&(class, tie.rounded_hash)).unwrap_or(&0))
    }

    /// Records that at least `row_count` rows of `matched` stand for rows with the values of `tie`.
    fn add(&mut self, matched: Match, tie: &Tie, row_count: u64) {
        if matched.is_candidate {
            let count = self.counts.entry((matched.class, tie.rounded_hash)).or_default();
            *self.totals.entry(matched.class).or_default() += row_count.saturating_sub(*count);
            *count = row_count.max(*count);
        }
    }
}

impl EarlierRows {
    /// Prepares for the new rows `ties`, which have `new_kinds`, and stored rows of `stored_kinds`.
    pub fn new<'a>(
        ties: impl Iterator<Item = &'a Tie> + Clone,
        [new_kinds, stored_kinds]: [Kinds; 2],
        rules: Option<RepeatRules>,
        timestamp: Timestamp,
    ) -> Self {
        let (classes, counts, expected_event_ids, event_ids, candidates) = Default::default();
        let (kinds, stream_numbers) = (new_kinds | stored_kinds, StreamNumbers::new(ties.clone()));
        let mut rows = Self {
            rules,
            timestamp,
            new_kinds,
            kinds,
            classes,
            counts,
            expected_event_ids,
            event_ids,
            candidates,
            stream_numbers,
        };
        for tie in ties {
            for (kind, rule) in rows.iter_rules(tie.kind) {
                match rule {
                    Rule::EventId => rows.expected_event_ids.extend(tie.get_event_id()),
                    _ => rows.classes.push(tie.get_class(kind, rule)),
                }
            }
            rows.classes.extend(tie.get_stream_class());
        }
        rows.expected_event_ids.sort_unstable();
        rows.expected_event_ids.dedup();
        rows.classes.sort_unstable();
        rows.classes.dedup();
        rows.counts = vec![0; rows.classes.len()];
        rows
    }

    /// Iterates over the kinds of earlier rows that a row of `new_kind` may repeat, each with its rule.
    fn iter_rules(&self, new_kind: Kind) -> impl Iterator<Item = (Kind, Rule)> + use<> {
        let Self { rules, timestamp, kinds, .. } = *self;
        kinds.iter().filter_map(move |kind| Some((kind, new_kind.find_rule(kind, rules, timestamp)?)))
    }

    /// Returns whether a new row may repeat a row of `kind` under `rule`.
    pub fn applies_rule(&self, kind: Kind, rule: Rule) -> bool {
        self.new_kinds.iter().any(|new_kind| new_kind.find_rule(kind, self.rules, self.timestamp) == Some(rule))
    }

    /// Returns whether a new row may repeat a row of `kind` because of its values.
    pub fn compares_values(&self, kind: Kind) -> bool {
        Rule::VALUE_RULES.into_iter().any(|rule| self.applies_rule(kind, rule))
    }

    /// Returns the `event_id`s that new rows may repeat.
    pub fn get_expected_event_ids(&self) -> &[Fingerprint] {
        &self.expected_event_ids
    }

    pub fn add_event_id(&mut self, tie: &Tie) {
        let event_id = tie.get_event_id().filter(|id| self.expected_event_ids.binary_search(id).is_ok());
        self.event_ids.extend(event_id.map(|id| (tie.kind, id)));
    }

    /// Adds `row_count` rows with the kind, the source and the values of `tie`.
    pub fn add_values(&mut self, tie: &Tie, row_count: u64, read_pairs: impl FnOnce() -> Result<Pairs>) -> Result<()> {
        if !self.compares_values(tie.kind) {
            return Ok(());
        }
        // `Rule::SharedValues` has the classes of `Rule::RoundedValues`.
        let classes = [Rule::Batch, Rule::Values, Rule::RoundedValues].map(|rule| tie.get_class(tie.kind, rule));
        for class in classes.into_iter().chain(tie.get_stream_class()) {
            if let Ok(index) = self.classes.binary_search(&class) {
                self.counts[index] += row_count;
            }
        }
        if !self.applies_rule(tie.kind, Rule::SharedValues) {
            return Ok(());
        }
        let candidates = &mut self.candidates[tie.kind as usize];
        if let Some(candidate) = candidates.get_mut(&tie.rounded_hash) {
            candidate.row_count += row_count;
        } else if candidates.len() < MAX_CANDIDATE_COUNT || Some(&tie.rounded_hash) < candidates.keys().next_back() {
            let class = tie.get_class(tie.kind, Rule::SharedValues);
            let Tie { kind, rounded_hash, .. } = *tie;
            candidates.insert(rounded_hash, Candidate { kind, rounded_hash, class, pairs: read_pairs()?, row_count });
            if candidates.len() > MAX_CANDIDATE_COUNT {
                candidates.pop_last();
            }
        }
        Ok(())
    }

    /// Returns whether a row may repeat one with other values.
    pub fn has_candidates(&self) -> bool {
        self.candidates.iter().any(|candidates| !candidates.is_empty())
    }

    /// Returns whether a row of `new_kind` may repeat a candidate of `kind`.
    pub fn compares_shared_values(&self, new_kind: Kind, kind: Kind) -> bool {
        new_kind.find_rule(kind, self.rules, self.timestamp) == Some(Rule::SharedValues)
    }

    pub fn iter_candidates(&self) -> impl Iterator<Item = &Candidate> {
        self.candidates.iter().flat_map(BTreeMap::values)
    }

    /// Iterates over the candidates that a row of one of `new_kinds` may repeat, if their values are compatible.
    pub fn iter_candidates_of(&self, new_kinds: Kinds) -> impl Iterator<Item = &Candidate> {
        let has_rule = move |&kind: &Kind| new_kinds.iter().any(|new_kind| self.compares_shared_values(new_kind, kind));
        self.kinds.iter().filter(has_rule).flat_map(|kind| self.candidates[kind as usize].values())
    }

    /// Returns whether `tie` repeats a row under [`Rule::EventId`].
    pub fn has_event_id(&self, tie: &Tie) -> bool {
        let mut rules = self.iter_rules(tie.kind).filter(|(_, rule)| *rule == Rule::EventId);
        tie.get_event_id().is_some_and(|id| rules.any(|(kind, _)| self.event_ids.contains(&(kind, id))))
    }

    /// Returns whether each of `ties`, which have one source, repeats a row under another rule: an equal one if it can. Without
    /// `read_pairs`, which gets an index into `ties`, it finds only equal ones.
    pub fn match_source<'a>(
        &self,
        ties: impl Iterator<Item = &'a Tie> + Clone,
        claims: &mut Claims,
        read_pairs: Option<&dyn Fn(usize) -> Result<Pairs>>,
    ) -> Result<Vec<bool>> {
        let mut matched_counts = HashMap::new();
        let mut repeat_flags =
            Vec::from_iter(ties.clone().map(|tie| self.match_row(tie, None, claims, &mut matched_counts)));
        if let Some(read_pairs) = read_pairs.filter(|_| self.has_candidates()) {
            for (index, (tie, is_repeat)) in ties.zip(&mut repeat_flags).enumerate() {
                *is_repeat = *is_repeat || self.match_row(tie, Some(&read_pairs(index)?), claims, &mut matched_counts);
            }
        }
        Ok(repeat_flags)
    }

    /// Returns whether `tie` repeats a row that is not yet in the `matched_counts` of its source, and adds that row. Without its
    /// `pairs`, the row must be equal.
    fn match_row(
        &self,
        tie: &Tie,
        pairs: Option<&Pairs>,
        claims: &mut Claims,
        matched_counts: &mut HashMap<(Class, u64), u64>,
    ) -> bool {
        let equal_rows = self.iter_rules(tie.kind).filter(|(_, rule)| *rule != Rule::EventId).map(|(kind, rule)| {
            let class = tie.get_class(kind, rule);
            let is_candidate =
                rule == Rule::SharedValues && self.candidates[kind as usize].contains_key(&tie.rounded_hash);
            let reserved_count = if is_candidate && claims.is_reserved { claims.count_others(class, tie) } else { 0 };
            Match { class, row_count: self.get_count(class).saturating_sub(reserved_count), is_candidate }
        });
        let compatible_rows = self
            .iter_rules(tie.kind)
            .filter(|(_, rule)| *rule == Rule::SharedValues && pairs.is_some())
            .flat_map(|(kind, _)| &self.candidates[kind as usize])
            .filter(|(hash, candidate)| {
                **hash != tie.rounded_hash && pairs.is_some_and(|pairs| are_compatible(pairs, &candidate.pairs))
            })
            .map(|(_, &Candidate { class, row_count, .. })| Match {
                class,
                row_count: row_count.saturating_sub(claims.count_others(class, tie)),
                is_candidate: true,
            });
        let mut matches = equal_rows.chain(compatible_rows);
        if tie.kind == Kind::Stream {
            return self.match_stream_row(tie, matches.collect(), claims);
        }
        let get_key = |matched: &Match| (matched.class, tie.rounded_hash);
        let found = matches.find(|matched| *matched_counts.get(&get_key(matched)).unwrap_or(&0) < matched.row_count);
        drop(matches);
        let Some(matched) = found else { return false };
        let matched_count = matched_counts.entry(get_key(&matched)).or_default();
        *matched_count += 1;
        claims.add(matched, tie, *matched_count);
        true
    }

    /// The number of `tie` counts the identical rows before it, in any batching. The first ones repeat the `matches` of other
    /// sources, and the stream's own earlier rows take no copy of it. Those with a higher number are not before it.
    fn match_stream_row(&self, tie: &Tie, mut matches: Vec<Match>, claims: &mut Claims) -> bool {
        let (number, mut own_count) = (tie.get_number(), 0);
        let stream_class = tie.get_class(Kind::Stream, Rule::Values);
        if let Some(Match { row_count, .. }) = matches.iter_mut().find(|matched| matched.class == stream_class) {
            let count_rows = |class| (self.get_count(class), self.stream_numbers.count_higher_rows(class, number));
            let (stream_count, higher_count) = match self.rules {
                Some(RepeatRules { is_format_5: true, .. }) => (*row_count, 0),
                _ => tie.get_stream_class().map_or((0, 0), count_rows),
            };
            *row_count -= stream_count;
            own_count = stream_count - higher_count;
        }
        let other_count: u64 = matches.iter().map(|matched| matched.row_count).sum();
        if other_count == 0 || number >= own_count + other_count {
            return false;
        }
        let mut remaining_count = number + 1;
        for matched in matches {
            let row_count = matched.row_count.min(remaining_count);
            claims.add(matched, tie, row_count);
            remaining_count -= row_count;
        }
        true
    }

    fn get_count(&self, class: Class) -> u64 {
        self.classes.binary_search(&class).map_or(0, |index| self.counts[index])
    }
}
