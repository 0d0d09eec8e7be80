//! Candidate "one sequence with a bitmap per type": within a run, order is row order and needs no timestamp search.

use std::ops::Range;

use crate::dataset::{TYPE_COUNT, User};
use crate::layout::{EventColumns, Layout, Position};
use crate::packed::PackedColumn;

pub struct SequenceLayout {
    run_index: usize,
    columns: EventColumns,
    bitmaps: [Vec<u64>; TYPE_COUNT],
}

impl SequenceLayout {
    /// Splits the user's rows into those before and those after `origin`.
    #[inline]
    fn split_rows(&self, user: usize, origin: &Position) -> (Range<usize>, Range<usize>) {
        let rows = self.columns.get_rows(user);
        if origin.run_index == self.run_index {
            return (rows.start..origin.row, origin.row + 1..rows.end);
        }
        let row = self.columns.find_row(user, origin.timestamp);
        (rows.start..row, row..rows.end)
    }
}

/// Lists the rows in `rows` whose bit, after XOR with `flip_mask`, is set.
#[inline]
fn list_set_bits(bitmap: &[u64], rows: Range<usize>, flip_mask: u64) -> impl Iterator<Item = usize> {
    let mut word_index = rows.start / 64;
    let mut word = (bitmap[word_index] ^ flip_mask) & (u64::MAX << (rows.start % 64));
    std::iter::from_fn(move || {
        while word == 0 {
            word_index += 1;
            if word_index * 64 >= rows.end {
                return None;
            }
            word = bitmap[word_index] ^ flip_mask;
        }
        let row = word_index * 64 + word.trailing_zeros() as usize;
        word &= word - 1;
        (row < rows.end).then_some(row)
    })
}

#[inline]
fn find_last_set_bit(bitmap: &[u64], rows: Range<usize>) -> Option<usize> {
    let mut word_index = rows.end / 64;
    let mut word = bitmap[word_index] & !(u64::MAX << (rows.end % 64));
    while word == 0 && word_index * 64 > rows.start {
        word_index -= 1;
        word = bitmap[word_index];
    }
    Some(word_index * 64 + word.checked_ilog2()? as usize).filter(|row| *row >= rows.start)
}

impl Layout for SequenceLayout {
    fn build(run_index: usize, users: &[User]) -> Self {
        let events = users.iter().flat_map(|user| &user.events);
        let mut bitmaps: [Vec<u64>; TYPE_COUNT] = std::array::from_fn(|_| vec![0; events.clone().count() / 64 + 1]);
        for (row, event) in events.enumerate() {
            bitmaps[event.event_type][row / 64] |= 1 << (row % 64);
        }
        Self { run_index, columns: EventColumns::build(users, |_| true), bitmaps }
    }

    fn count_bytes(&self) -> usize {
        self.columns.count_bytes() + self.bitmaps.iter().flatten().count() * 8
    }

    #[inline]
    fn list_rows(&self, user: usize, event_type: usize) -> impl Iterator<Item = usize> {
        list_set_bits(&self.bitmaps[event_type], self.columns.get_rows(user), 0)
    }

    #[inline]
    fn get_position(&self, event_type: usize, row: usize) -> Position {
        Position { timestamp: self.columns.timestamps.get(row), event_type, run_index: self.run_index, row }
    }

    #[inline]
    fn get_property(&self, _event_type: usize, property: usize) -> &PackedColumn {
        &self.columns.properties[property]
    }

    #[inline]
    fn find_next(&self, user: usize, event_type: usize, origin: &Position) -> Option<Position> {
        let row = list_set_bits(&self.bitmaps[event_type], self.split_rows(user, origin).1, 0).next()?;
        Some(self.get_position(event_type, row))
    }

    #[inline]
    fn find_previous(&self, user: usize, event_type: usize, origin: &Position) -> Option<Position> {
        let row = find_last_set_bit(&self.bitmaps[event_type], self.split_rows(user, origin).0)?;
        Some(self.get_position(event_type, row))
    }

    #[inline]
    fn find_type_change(&self, user: usize, origin: &Position) -> Option<Position> {
        let row = list_set_bits(&self.bitmaps[origin.event_type], self.split_rows(user, origin).1, u64::MAX).next()?;
        let event_type = self.bitmaps.iter().position(|bitmap| bitmap[row / 64] >> (row % 64) & 1 == 1)?;
        Some(self.get_position(event_type, row))
    }
}
