//! Sorts the rows of one block by (type, user, timestamp) and resolves their ties.

use super::dropped_rows::DroppedRows;
use super::index_builder::IndexBuilder;
use super::ordered_rows::OrderedRows;
use super::sort::sort_by_spread_key;
use super::table::Table;
use super::ties::{SortKey, TieResolver};
use super::users::User;
use crate::format::{ContainerWriter, RowColumns};
use crate::run::{BlockDescriptor, BlockInfo, SectionDescriptor};

/// The mean length of the sorted sequences in a user's rows above which merging them beats distributing the rows.
const MIN_SORTED_SEQUENCE_LEN: usize = 64;

#[derive(Default)]
struct SectionBuilder {
    keys: Vec<SortKey>,
    user_indexes: Vec<u32>,
    end_offsets: Vec<u32>,
    /// Covers all blocks of the run.
    dropped_rows: DroppedRows,
}

impl SectionBuilder {
    /// Returns the number of keys that belong to finished users.
    fn finished_len(&self) -> usize {
        self.end_offsets.last().map_or(0, |&offset| offset as usize)
    }

    fn finish_user(
        &mut self,
        (user, user_index): (User, u32),
        table: &mut Table,
        resolver: &mut TieResolver,
        scratch: &mut Vec<SortKey>,
    ) {
        let start = self.finished_len();
        let keys = &mut self.keys[start..];
        self.dropped_rows.add_rows(keys.len());
        if !keys.is_sorted_by(|left, right| left.0 < right.0) {
            sort_by_timestamp(keys, scratch);
            let kept_count = resolver.resolve_ties(keys, table, |table, kept_row, row| {
                self.dropped_rows.record_drop(table, user, kept_row, row);
            });
            self.keys.truncate(start + kept_count);
        }
        self.user_indexes.push(user_index);
        self.end_offsets.push(self.keys.len() as u32);
    }

    /// `write_rows` takes the first row of each entry, followed by the row count.
    fn write(
        &mut self,
        type_code: u32,
        writer: &mut ContainerWriter,
        write_rows: impl FnOnce(&mut ContainerWriter, &[u32]) -> RowColumns,
    ) -> SectionDescriptor {
        let offsets = [&[0], &self.end_offsets[..]].concat();
        let first_timestamps = || offsets[..self.end_offsets.len()].iter().map(|&offset| self.keys[offset as usize].0);
        let last_timestamps = || self.end_offsets.iter().map(|&offset| self.keys[offset as usize - 1].0);
        let descriptor = SectionDescriptor {
            type_code,
            time_range: (first_timestamps().fold(i64::MAX, i64::min), last_timestamps().fold(i64::MIN, i64::max)),
            first_entry: 0,
            user_indexes: writer.write_column(self.user_indexes.iter().map(|&index| index.into())),
            user_bitmap: Default::default(),
            summaries: Default::default(),
            user_offsets: writer.write_column(offsets.iter().map(|&offset| offset.into())),
            first_timestamps: writer.write_column(first_timestamps()),
            last_timestamps: writer.write_column(last_timestamps()),
            rows: write_rows(writer, &offsets),
        };
        self.keys.clear();
        self.user_indexes.clear();
        self.end_offsets.clear();
        descriptor
    }
}

/// Sorts stably. A merge yields a few sorted sequences, which the standard sort joins in linear time.
fn sort_by_timestamp(keys: &mut [SortKey], scratch: &mut Vec<SortKey>) {
    let descent_count = keys.windows(2).filter(|pair| pair[0].0 > pair[1].0).count();
    if descent_count * MIN_SORTED_SEQUENCE_LEN < keys.len() {
        keys.sort_by_key(|key| key.0);
    } else {
        sort_by_spread_key(keys, scratch, |key| key.0.abs_diff(i64::MIN));
    }
}

/// Collects users, in (hash, id) order, until they are written as one block.
#[derive(Default)]
pub(super) struct BlockBuilder {
    users: Vec<User>,
    scratch: Vec<SortKey>,
    /// Indexed by type code.
    sections: Vec<SectionBuilder>,
    /// The type codes of the user that is being added.
    user_types: Vec<u32>,
    /// The number of added rows, duplicates included.
    pub added_row_count: usize,
}

impl BlockBuilder {
    /// Adds `rows`, which belong to `user` and must not be empty.
    pub fn add_user(&mut self, table: &mut Table, user: User, rows: &[u32], resolver: &mut TieResolver) {
        self.sections.resize_with(table.event_types.entries().len(), SectionBuilder::default);
        let (type_codes, timestamps) = (&table.type_codes[..], &table.timestamps[..]);
        for rows in rows.chunk_by(|&left, &right| type_codes[left as usize] == type_codes[right as usize]) {
            let type_code = type_codes[rows[0] as usize];
            let section = &mut self.sections[type_code as usize];
            if section.keys.len() == section.finished_len() {
                self.user_types.push(type_code);
            }
            section.keys.extend(rows.iter().map(|&row| (timestamps[row as usize], row)));
        }
        for type_code in self.user_types.drain(..) {
            self.sections[type_code as usize].finish_user(
                (user, self.users.len() as u32),
                table,
                resolver,
                &mut self.scratch,
            );
        }
        self.users.push(user);
        self.added_row_count += rows.len();
    }

    /// Returns what all blocks have dropped, by type code.
    pub fn take_dropped_rows(&mut self) -> Vec<DroppedRows> {
        self.sections.iter_mut().map(|section| std::mem::take(&mut section.dropped_rows)).collect()
    }

    /// Writes the collected users, if there are any, and starts a new block.
    pub fn write(
        &mut self,
        table: &Table,
        writer: &mut ContainerWriter,
        indexes: &mut IndexBuilder,
    ) -> Option<(BlockInfo, BlockDescriptor)> {
        let info = BlockInfo {
            first_hash: self.users.first()?.hash,
            last_hash: self.users.last()?.hash,
            event_count: self.sections.iter().map(|section| section.keys.len()).sum(),
            user_count: self.users.len(),
        };
        let user_hashes = writer.write_column(self.users.iter().map(|user| user.hash as i64));
        let user_ids = table.users.write_ids(writer, &self.users);
        let mut rows = Vec::with_capacity(info.event_count);
        self.sections.iter().for_each(|section| rows.extend(section.keys.iter().map(|key| key.1)));
        let (rows, mut end_position) = (OrderedRows::new(table, rows), 0);
        let write_section = |(section, type_code): (&mut SectionBuilder, u32)| {
            let first_position = end_position;
            end_position += section.keys.len();
            section.write(type_code, writer, |writer, offsets| {
                indexes.start_section(offsets);
                rows.write(table, writer, first_position, offsets, |index, cells| indexes.add_cells(index, cells))
            })
        };
        let sections = self.sections.iter_mut().zip(0..).filter(|(section, _)| !section.keys.is_empty());
        let sections = sections.map(write_section).collect();
        self.users.clear();
        self.added_row_count = 0;
        Some((info, BlockDescriptor { user_hashes, user_ids, sections }))
    }
}
