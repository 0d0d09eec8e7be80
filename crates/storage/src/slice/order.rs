//! The order of a slice's rows: by (user hash, user id), and otherwise as they arrived.

use userseq_model::{Id, IdColumn};

use super::MAX_SLICE_ROWS;
use crate::build::sort_by_spread_key;

/// A sort key has a row number in these low bits and a prefix of the user's hash above them.
const ROW_BITS: u32 = MAX_SLICE_ROWS.ilog2();

/// Where each input row goes.
#[derive(Debug, PartialEq)]
pub(super) struct RowOrder {
    /// The position in the slice of each input row.
    pub positions: Vec<u32>,
    /// The tagged word of each distinct user's id, in the order of the slice.
    pub user_words: Vec<u64>,
    /// The first position of each user, followed by the row count.
    pub user_offsets: Vec<u32>,
}

fn get_row(key: u64) -> usize {
    key as usize % MAX_SLICE_ROWS
}

impl RowOrder {
    /// Sorts at most [`MAX_SLICE_ROWS`] rows by `user_ids`.
    pub fn new(user_ids: &IdColumn, hash_user: impl Fn(Id) -> u64) -> Self {
        let create_key = |row: usize| hash_user(user_ids.get(row)) >> ROW_BITS << ROW_BITS | row as u64;
        let (mut keys, mut words) = (Vec::from_iter((0..user_ids.len()).map(create_key)), Vec::new());
        sort_by_spread_key(&mut keys, &mut words, |key| key >> ROW_BITS);
        // A separate pass lets the cache misses of these loads overlap.
        words.clear();
        words.extend(keys.iter().map(|&key| user_ids.words[get_row(key)]));

        let decode_word = |word: u64| IdColumn::decode_word(word, |index| user_ids.texts.get(index));
        let is_same_user = |left: &u64, right: &u64| left == right || decode_word(*left) == decode_word(*right);
        let (mut user_words, mut user_offsets) = (Vec::with_capacity(keys.len()), Vec::with_capacity(keys.len() + 1));
        let mut offset = 0;
        for prefix_keys in keys.chunk_by_mut(|left, right| (left ^ right) >> ROW_BITS == 0) {
            let prefix_words = &mut words[offset..offset + prefix_keys.len()];
            if !prefix_words.iter().all(|word| is_same_user(word, &prefix_words[0])) {
                prefix_keys.sort_by_key(|&key| (hash_user(user_ids.get(get_row(key))), user_ids.get(get_row(key))));
                prefix_words
                    .iter_mut()
                    .zip(&*prefix_keys)
                    .for_each(|(word, &key)| *word = user_ids.words[get_row(key)]);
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
        let order = RowOrder::new(&user_ids, |id| u64::from(id == Id::Integer(7)));
        let user_words = [4, 2, 0, 1].map(|row| user_ids.words[row]).into();
        assert_eq!(
            order,
            RowOrder { positions: vec![2, 4, 1, 3, 0, 5], user_words, user_offsets: vec![0, 1, 2, 4, 6] }
        );
    }
}
