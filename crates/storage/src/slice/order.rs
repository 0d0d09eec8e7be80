//! The order of a slice's rows: by (user hash, user id), and otherwise as they arrived.

use userseq_model::{Id, IdColumn};

use super::MAX_SLICE_ROWS;
use crate::build::sort_by_spread_key;
use crate::format::IdPool;

/// A sort key has a row number in these low bits and a prefix of the user's hash above them.
const ROW_BITS: u32 = MAX_SLICE_ROWS.ilog2();

/// The text ids that are remembered, so that the rows of one session share a word.
const RECENT_ID_COUNT: usize = 1 << 12;

/// The user of each input row.
pub(super) struct RowUsers {
    hashes: Vec<u64>,
    /// The words of `pool`. Those of one user may differ.
    words: Vec<u64>,
    pub pool: IdPool,
}

impl RowUsers {
    pub fn new<'a>(columns: impl Iterator<Item = &'a IdColumn> + Clone, hash_user: impl Fn(Id) -> u64) -> Self {
        let row_count = columns.clone().map(IdColumn::len).sum();
        let (mut hashes, mut words) = (Vec::with_capacity(row_count), Vec::with_capacity(row_count));
        let (mut pool, mut recent_ids) = (IdPool::default(), Vec::new());
        for column in columns {
            let (ids, start) = ((0..column.len()).map(|row| column.get(row)), hashes.len());
            hashes.extend(ids.clone().map(&hash_user));
            if column.texts.is_empty() {
                words.extend(&column.words);
                continue;
            }
            recent_ids.resize(RECENT_ID_COUNT.min(row_count.next_power_of_two()), (0, None, 0));
            words.extend(ids.zip(&hashes[start..]).map(|(id, &hash)| {
                let index = hash as usize & (recent_ids.len() - 1);
                let recent = &mut recent_ids[index];
                if (recent.0, recent.1) != (hash, Some(id)) {
                    *recent = (hash, Some(id), pool.parse_and_add(id));
                }
                recent.2
            }));
        }
        Self { hashes, words, pool }
    }
}

/// Where each input row goes.
#[derive(Debug, PartialEq)]
pub(super) struct RowOrder {
    /// The position in the slice of each input row.
    pub positions: Vec<u32>,
    /// The word of each distinct user's id, in the order of the slice.
    pub user_words: Vec<u64>,
    /// The first position of each user, followed by the row count.
    pub user_offsets: Vec<u32>,
}

fn get_row(key: u64) -> usize {
    key as usize % MAX_SLICE_ROWS
}

impl RowOrder {
    /// Sorts at most [`MAX_SLICE_ROWS`] rows by their user.
    pub fn new(users: &RowUsers) -> Self {
        let keys = users.hashes.iter().zip(0..).map(|(hash, row)| hash >> ROW_BITS << ROW_BITS | row);
        let (mut keys, mut words) = (Vec::from_iter(keys), Vec::new());
        sort_by_spread_key(&mut keys, &mut words, |key| key >> ROW_BITS);
        // A separate pass lets the cache misses of these loads overlap.
        words.clear();
        words.extend(keys.iter().map(|&key| users.words[get_row(key)]));

        let is_same_user = |left: &u64, right: &u64| left == right || users.pool.get(*left) == users.pool.get(*right);
        let (mut user_words, mut user_offsets) = (Vec::with_capacity(keys.len()), Vec::with_capacity(keys.len() + 1));
        let mut offset = 0;
        for prefix_keys in keys.chunk_by_mut(|left, right| (left ^ right) >> ROW_BITS == 0) {
            let prefix_words = &mut words[offset..offset + prefix_keys.len()];
            if !prefix_words.iter().all(|word| is_same_user(word, &prefix_words[0])) {
                prefix_keys.sort_by_key(|&key| (users.hashes[get_row(key)], users.pool.get(users.words[get_row(key)])));
                prefix_words.iter_mut().zip(&*prefix_keys).for_each(|(word, &key)| *word = users.words[get_row(key)]);
                for rows in prefix_words.chunk_by(is_same_user) {
                    user_words.push(rows[0]);
                    user_offsets.push(offset as u32);
                    offset += rows.len();
                }
                continue;
            }
            user_words.push(prefix_words[0]);
            user_offsets.push(offset as u32);
            offset += prefix_words.len();
        }
        user_offsets.push(offset as u32);

        let mut positions = vec![0; keys.len()];
        keys.iter().zip(0..).for_each(|(&key, position)| positions[get_row(key)] = position);
        Self { positions, user_words, user_offsets }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn users_with_one_hash_prefix_are_ordered_by_their_whole_hash_and_then_by_id() {
        let mut user_ids = IdColumn::default();
        ["b", "7", "a", "b", "9", "7"].into_iter().for_each(|id| user_ids.push(Id::parse(id)));
        let users = RowUsers::new([&user_ids].into_iter(), |id| u64::from(id == Id::Integer(7)));
        let user_words = [4, 2, 0, 1].map(|row| users.words[row]).into();
        assert_eq!(
            RowOrder::new(&users),
            RowOrder { positions: vec![2, 4, 1, 3, 0, 5], user_words, user_offsets: vec![0, 1, 2, 4, 6] }
        );
    }
}
