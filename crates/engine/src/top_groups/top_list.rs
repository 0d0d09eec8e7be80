//! Keeps the largest of many groups, which several threads offer.

use std::cmp::{Ordering, Reverse};

use super::Ranking;
use crate::memory::{TemporaryCharge, push_charged, reserve_charged, write_charged};
use crate::scan::KeyReader;

/// A group and its size on this node.
#[derive(Clone, Copy)]
pub(super) struct SizedGroup<V> {
    pub size: i128,
    /// The words for a [`KeyReader`].
    pub values: V,
}

/// The groups that can be among the first `len`, and others until it is pruned.
pub(super) struct TopList<V> {
    pub len: usize,
    ranking: Ranking,
    pub groups: Vec<SizedGroup<V>>,
    /// The last of the first `len` groups at the latest pruning, and how many groups that kept.
    pub cutoff: Option<SizedGroup<V>>,
    pruned_len: usize,
}

/// Orders groups as a result does.
#[inline]
fn compare_groups(
    left: &SizedGroup<impl AsRef<[u32]>>,
    right: &SizedGroup<impl AsRef<[u32]>>,
    reader: &KeyReader,
) -> Ordering {
    right.size.cmp(&left.size).then_with(|| reader.compare_values(left.values.as_ref(), right.values.as_ref()))
}

/// Returns whether `group` certainly comes after `cutoff` in the result.
#[inline]
pub(super) fn is_after(
    group: &SizedGroup<impl AsRef<[u32]>>,
    cutoff: &SizedGroup<impl AsRef<[u32]>>,
    ranking: &Ranking,
    reader: &KeyReader,
) -> bool {
    match ranking.tolerance {
        0 => compare_groups(group, cutoff, reader).is_gt(),
        _ => ranking.is_outranked(group.size, cutoff.size),
    }
}

impl<V: AsRef<[u32]> + Copy> TopList<V> {
    /// `len` must not be 0.
    pub fn new(len: usize, ranking: Ranking) -> Self {
        Self { len, ranking, groups: Vec::new(), cutoff: None, pruned_len: len }
    }

    /// Returns a size below which a group certainly comes after the cutoff.
    pub fn get_min_kept_size(&self) -> i128 {
        self.cutoff.map_or(i128::MIN, |cutoff| self.ranking.find_min_kept_size(cutoff.size))
    }

    pub fn add_groups(&mut self, groups: &[SizedGroup<V>], reader: &KeyReader) {
        let len = self.groups.len() + groups.len();
        reserve_charged(&mut self.groups, len);
        self.groups.extend(groups);
        if len >= 2 * self.pruned_len {
            self.prune(reader);
        }
    }

    pub fn prune(&mut self, reader: &KeyReader) {
        if self.groups.len() > self.len {
            let size = self.groups.select_nth_unstable_by_key(self.len - 1, |group| Reverse(group.size)).1.size;
            let (_charge, mut tied) = (TemporaryCharge::begin(), Vec::new());
            if self.ranking.tolerance == 0 {
                self.groups.retain(|group| {
                    if group.size == size {
                        push_charged(&mut tied, *group);
                    }
                    group.size > size
                });
                let first_indexes = find_first_values(&tied, self.len - self.groups.len(), reader);
                self.groups.extend(first_indexes.into_iter().map(|index| tied[index]));
            }
            let cutoff = self.groups[self.len - 1];
            if self.ranking.tolerance > 0 {
                self.groups.retain(|group| !self.ranking.is_outranked(group.size, size));
            }
            (self.cutoff, self.pruned_len) = (Some(cutoff), self.groups.len());
        }
    }
}

/// Returns the indexes of the `len` of `groups` that have the first values, with that of the last of those at the end.
/// Each value is read once, since that misses the cache.
fn find_first_values(groups: &[SizedGroup<impl AsRef<[u32]>>], len: usize, reader: &KeyReader) -> Vec<usize> {
    let (_charge, mut keys, mut entries) = (TemporaryCharge::begin(), Vec::new(), Vec::new());
    reserve_charged(&mut entries, groups.len());
    for (index, group) in groups.iter().enumerate() {
        let start = keys.len();
        write_charged(&mut keys, |keys| reader.encode_values(group.values.as_ref(), keys));
        entries.push((start..keys.len(), index));
    }
    entries.select_nth_unstable_by_key(len - 1, |(key, _)| &keys[key.clone()]);
    entries[..len].iter().map(|(_, index)| *index).collect()
}
