//! A set of groups that is small on the wire.

use serde::{Deserialize, Serialize};

use crate::codec::{Stream, read_varint, write_varint};

/// The filter passes about one other group for this many of its own.
const GROUPS_PER_FALSE_POSITIVE: u64 = 8;
/// The bits of `prefix_bits` per group. Few other groups then reach the search.
const PREFIX_BITS_PER_GROUP: usize = 32;

/// Passes the groups whose [hashes](crate::group_key::hash_group) start with one of some prefixes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "WireFilter", try_from = "WireFilter")]
pub(crate) struct GroupFilter {
    /// The number of low bits that a prefix lacks; below 32.
    dropped_bit_count: u32,
    prefixes: foldhash::HashSet<u32>,
    /// One bit for each value of the low bits of a prefix.
    prefix_bits: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct WireFilter {
    dropped_bit_count: u32,
    /// The differences between the sorted prefixes.
    gaps: Stream,
}

impl GroupFilter {
    /// Returns a filter that passes the groups with `hashes`, and few others of up to `total_group_count`.
    pub fn new(hashes: impl IntoIterator<Item = u32>, total_group_count: u64) -> Self {
        let prefix_count = total_group_count.saturating_mul(GROUPS_PER_FALSE_POSITIVE).clamp(2, u32::MAX.into());
        let dropped_bit_count = u32::BITS - prefix_count.next_power_of_two().ilog2();
        Self::from_prefixes(hashes.into_iter().map(|hash| hash >> dropped_bit_count).collect(), dropped_bit_count)
    }

    fn from_prefixes(prefixes: foldhash::HashSet<u32>, dropped_bit_count: u32) -> Self {
        let mut prefix_bits = vec![0; (prefixes.len() * PREFIX_BITS_PER_GROUP / 64).next_power_of_two()];
        let word_mask = prefix_bits.len() - 1;
        prefixes.iter().for_each(|prefix| prefix_bits[(prefix / 64) as usize & word_mask] |= 1 << (prefix % 64));
        Self { dropped_bit_count, prefixes, prefix_bits }
    }

    #[inline]
    pub fn contains(&self, hash: u32) -> bool {
        let prefix = hash >> self.dropped_bit_count;
        let word = self.prefix_bits[(prefix / 64) as usize & (self.prefix_bits.len() - 1)];
        word >> (prefix % 64) & 1 != 0 && self.prefixes.contains(&prefix)
    }
}

impl From<GroupFilter> for WireFilter {
    fn from(filter: GroupFilter) -> Self {
        let (mut prefixes, mut gaps) = (Vec::from_iter(filter.prefixes), Vec::new());
        prefixes.sort_unstable();
        prefixes.into_iter().fold(0, |previous_prefix, prefix| {
            write_varint((prefix - previous_prefix).into(), &mut gaps);
            prefix
        });
        Self { dropped_bit_count: filter.dropped_bit_count, gaps: Stream::compress(gaps) }
    }
}

impl TryFrom<WireFilter> for GroupFilter {
    type Error = &'static str;

    fn try_from(WireFilter { dropped_bit_count, gaps }: WireFilter) -> Result<Self, Self::Error> {
        let gaps = gaps.decompress().filter(|_| dropped_bit_count < u32::BITS).ok_or("malformed group filter")?;
        let (mut bytes, mut prefix) = (&gaps[..], 0u32);
        let read_prefix = || {
            prefix = prefix.wrapping_add(read_varint(&mut bytes)? as u32);
            Some(prefix)
        };
        Ok(Self::from_prefixes(std::iter::from_fn(read_prefix).collect(), dropped_bit_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group_key::{GroupValue, hash_value};

    #[test]
    fn a_received_filter_passes_its_groups_and_few_others_in_two_bytes_each() {
        let hashes = Vec::from_iter((0..200_000).map(|number| hash_value(GroupValue::Number(number))));
        let bytes = postcard::to_vec(&GroupFilter::new(hashes[..10_000].iter().copied(), 200_000)).unwrap();
        let filter: GroupFilter = postcard::from_bytes(&bytes).unwrap();
        assert!(hashes[..10_000].iter().all(|hash| filter.contains(*hash)));
        assert!(hashes[10_000..].iter().filter(|hash| filter.contains(**hash)).count() < 1250);
        assert!(bytes.len() < 20_000, "the filter takes {} bytes", bytes.len());
    }
}
