//! Finds augmenting paths for the new rows that a greedy matching leaves without a candidate.
//!
//! Invariant: a row that the greedy matching matches stays matched. The result, and the steps that count towards the limits, depend
//! only on the given rows and on the candidates that they may repeat, and so not on the other origins of a step.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};

use super::earlier_rows::{Candidate, Claims, EarlierRows};
use super::group::{NewRow, iter_sources};
use super::tie::{Class, Kind, Kinds, Pairs, are_compatible};
use crate::Result;

/// A path is searched for this many unmatched rows of one call.
const MAX_SEARCH_COUNT: usize = 256;
/// The searches of one call visit this many candidates and claims in total.
const MAX_VISIT_COUNT: usize = 1 << 16;

/// The new rows of one [`Tie::rounded_hash`](super::tie::Tie::rounded_hash).
struct EqualRows<'a> {
    first_row: &'a NewRow,
    kinds: Kinds,
    /// The candidates that one of the rows may repeat, once they have been compared.
    candidates: Option<Vec<&'a Candidate>>,
}

/// A candidate that a search has reached.
struct PathNode<'a> {
    candidate: &'a Candidate,
    /// The hash of the new rows that would claim it.
    rounded_hash: u64,
    /// The index of the node whose candidate those rows would release.
    parent_index: Option<usize>,
}

struct PathFinder<'a> {
    earlier_rows: &'a EarlierRows,
    read_pairs: &'a dyn Fn(&NewRow) -> Result<Pairs>,
    rows_by_hash: HashMap<u64, EqualRows<'a>>,
    /// The keys of the positive [`Claims::counts`], in an order that is the same on every replica.
    claim_keys: BTreeSet<(Class, u64)>,
    claims: Claims,
    visit_count: usize,
}

/// Returns claims under which more of `rows` repeat one of `earlier_rows` than under a greedy matching, or `None` if it finds none.
pub(super) fn reserve_candidates(
    rows: &[NewRow],
    earlier_rows: &EarlierRows,
    read_pairs: &dyn Fn(&NewRow) -> Result<Pairs>,
) -> Result<Option<Claims>> {
    // A later copy in a stream claims one candidate for each copy up to itself, which a path does not model.
    let is_later_copy = |row: &NewRow| row.tie.kind == Kind::Stream && row.tie.get_number() > 0;
    if rows.len() < 2 || earlier_rows.iter_candidates().nth(1).is_none() || rows.iter().any(is_later_copy) {
        return Ok(None);
    }
    let (claims, unmatched_rows) = match_greedily(rows, earlier_rows, read_pairs)?;
    if unmatched_rows.is_empty()
        || claims.counts.len() > MAX_VISIT_COUNT
        || !earlier_rows.iter_candidates().any(|candidate| claims.has_unclaimed_row(candidate))
    {
        return Ok(None);
    }
    let claim_keys = BTreeSet::from_iter(claims.counts.iter().filter(|(_, count)| **count > 0).map(|(&key, _)| key));
    let claimed_hashes = claim_keys.iter().map(|&(_, hash)| hash);
    let hashes: HashSet<u64> = claimed_hashes.chain(unmatched_rows.iter().map(|&(hash, _)| hash)).collect();
    let mut rows_by_hash = HashMap::new();
    for row in rows.iter().filter(|row| hashes.contains(&row.tie.rounded_hash)) {
        let equal_rows = EqualRows { first_row: row, kinds: Kinds::default(), candidates: None };
        rows_by_hash.entry(row.tie.rounded_hash).or_insert(equal_rows).kinds |= row.tie.kind.into();
    }
    let mut finder = PathFinder { earlier_rows, read_pairs, rows_by_hash, claim_keys, claims, visit_count: 0 };
    let mut has_path = false;
    for (rounded_hash, kind) in unmatched_rows {
        has_path |= finder.augment_claims(rounded_hash, kind)?;
    }
    Ok(has_path.then_some(Claims { is_reserved: true, ..finder.claims }))
}

/// Returns the claims of a greedy matching of `rows`, and the hash and kind of the first rows that need a further claim.
fn match_greedily(
    rows: &[NewRow],
    earlier_rows: &EarlierRows,
    read_pairs: &dyn Fn(&NewRow) -> Result<Pairs>,
) -> Result<(Claims, Vec<(u64, Kind)>)> {
    let (mut claims, mut unmatched_rows) = (Claims::default(), Vec::new());
    if iter_sources(rows).nth(1).is_some() {
        for source_rows in iter_sources(rows) {
            earlier_rows.match_source(source_rows.iter().map(|row| &row.tie), &mut claims, None)?;
        }
    }
    for source_rows in iter_sources(rows) {
        let ties = source_rows.iter().map(|row| &row.tie);
        let read_pairs = |index| read_pairs(&source_rows[index]);
        let repeat_flags = earlier_rows.match_source(ties.clone(), &mut claims, Some(&read_pairs))?;
        // Equal rows of several sources share a claim.
        let mut shared_rows = None;
        for (tie, _) in ties.zip(repeat_flags).filter(|(_, is_repeat)| !is_repeat) {
            if unmatched_rows.len() == MAX_SEARCH_COUNT {
                break;
            }
            let (row, shared_rows) =
                ((tie.rounded_hash, tie.kind), shared_rows.get_or_insert_with(|| unmatched_rows.clone()));
            if let Some(index) = shared_rows.iter().position(|&shared_row| shared_row == row) {
                shared_rows.swap_remove(index);
            } else if earlier_rows.iter_candidates_of(tie.kind.into()).next().is_some() {
                unmatched_rows.push(row);
            }
        }
    }
    Ok((claims, unmatched_rows))
}

impl<'a> PathFinder<'a> {
    /// Adds a claim for a row of `rounded_hash` and `kind` by the shortest augmenting path, and returns whether it has found one.
    fn augment_claims(&mut self, rounded_hash: u64, kind: Kind) -> Result<bool> {
        let (mut nodes, mut visited_classes) = (Vec::new(), HashSet::new());
        let (mut parent_index, mut claimants) = (None, vec![(rounded_hash, Kinds::from(kind))]);
        loop {
            for (rounded_hash, kinds) in claimants {
                if self.visit_count >= MAX_VISIT_COUNT {
                    return Ok(false);
                }
                for candidate in self.list_candidates(rounded_hash, kinds)? {
                    if visited_classes.insert(candidate.class) {
                        nodes.push(PathNode { candidate, rounded_hash, parent_index });
                        if self.claims.has_unclaimed_row(candidate) {
                            self.move_claims(&nodes);
                            return Ok(true);
                        }
                    }
                }
            }
            let index = parent_index.map_or(0, |index| index + 1);
            let Some(node) = nodes.get(index).filter(|_| self.visit_count < MAX_VISIT_COUNT) else { return Ok(false) };
            (parent_index, claimants) = (Some(index), self.list_claimants(node.candidate, kind));
        }
    }

    /// Returns the hash and the kinds of the rows that may release `candidate` for an unmatched row of `unmatched_kind`.
    fn list_claimants(&mut self, candidate: &Candidate, unmatched_kind: Kind) -> Vec<(u64, Kinds)> {
        let mut claimants = Vec::new();
        for &(_, hash) in self.claim_keys.range((candidate.class, 0)..=(candidate.class, u64::MAX)) {
            self.visit_count += 1;
            let kinds = self.rows_by_hash[&hash].kinds.iter();
            let kinds =
                Kinds::from_iter(kinds.filter(|&kind| self.earlier_rows.compares_shared_values(kind, candidate.kind)));
            // Among rows of one kind, an equal row is the better evidence, so the unmatched row counts as a distinct event.
            if hash != candidate.rounded_hash || !kinds.contains(unmatched_kind) {
                claimants.push((hash, kinds));
            }
        }
        claimants
    }

    /// Returns the candidates that a row of `rounded_hash` may repeat with each of `kinds`.
    fn list_candidates(&mut self, rounded_hash: u64, kinds: Kinds) -> Result<Vec<&'a Candidate>> {
        let earlier_rows = self.earlier_rows;
        let rows = self.rows_by_hash.get_mut(&rounded_hash).expect("each claimed or unmatched hash has a row");
        if rows.candidates.is_none() {
            let pairs = (self.read_pairs)(rows.first_row)?;
            let candidates = earlier_rows.iter_candidates_of(rows.kinds).inspect(|_| self.visit_count += 1);
            rows.candidates = Some(candidates.filter(|candidate| are_compatible(&pairs, &candidate.pairs)).collect());
        }
        let candidates = rows.candidates.iter().flatten().copied().inspect(|_| self.visit_count += 1);
        Ok(candidates
            .filter(|it| kinds.iter().all(|kind| earlier_rows.compares_shared_values(kind, it.kind)))
            .collect())
    }

    /// Moves one claim along each edge of the path to the last of `nodes`, whose candidate has an unclaimed row.
    fn move_claims(&mut self, nodes: &[PathNode]) {
        let mut node = &nodes[nodes.len() - 1];
        *self.claims.totals.entry(node.candidate.class).or_default() += 1;
        loop {
            self.add_claim_count((node.candidate.class, node.rounded_hash), 1);
            let Some(parent) = node.parent_index.map(|index| &nodes[index]) else { return };
            self.add_claim_count((parent.candidate.class, node.rounded_hash), -1);
            node = parent;
        }
    }

    fn add_claim_count(&mut self, key: (Class, u64), delta: i64) {
        let count = self.claims.counts.entry(key).or_default();
        *count = count.strict_add_signed(delta);
        match *count {
            0 => self.claim_keys.remove(&key),
            _ => self.claim_keys.insert(key),
        };
    }
}
