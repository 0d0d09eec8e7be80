//! The users of a hash range, before their pieces are built.
//!
//! Operations on bitmaps, and flat passes over the entries of sections, remove the users who cannot affect the result.
//! Only the others become a [`UserBatch`].

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use userseq_model::{HashRange, Timestamp};
use userseq_storage::{Block, StorageError, StoredId};

use super::entries::EntryChunk;
use super::sources::{BoundSource, UnitBlock, UnitSources};
use crate::scan::bitmap::Bitmap;
use crate::scan::conditions::filter::RowTest;
use crate::scan::{Cursors, Source, UserBatch};

/// The most users of a batch, give or take a few. The lists of their pieces stay in the second-level cache.
pub(in crate::scan) const BATCH_USER_COUNT: usize = 4096;

/// Some of the users of a hash range.
#[derive(Clone)]
pub(crate) struct UserSet<'a> {
    pub(super) sources: &'a UnitSources<'a>,
    /// The numbers of the users.
    pub(super) members: Bitmap,
    pub(super) chunk: Rc<RefCell<EntryChunk>>,
}

impl<'a> UserSet<'a> {
    /// Returns the users of `hash_range` who pass the user filters, and may have events of the required selections.
    pub fn new(sources: &'a UnitSources<'a>, hash_range: HashRange) -> Result<Self, StorageError> {
        let mut users = Self { sources, members: sources.find_users(hash_range)?, chunk: Rc::default() };
        let mut required_selections = sources.plan.required_selections.clone();
        required_selections.sort_by_key(|index| sources.count_entries(*index));
        for selection_index in required_selections {
            // Reading entries to remove few users is not worth its cost.
            if 2 * sources.count_entries(selection_index) < sources.count_users() {
                users.retain_users_with(selection_index)?;
            }
        }
        users.apply_user_filters()?;
        Ok(users)
    }

    pub fn len(&self) -> usize {
        self.members.count_indexes()
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Returns the set of `members`, which must be among those of this one.
    pub(super) fn with_members(&self, members: Bitmap) -> Self {
        Self { sources: self.sources, members, chunk: self.chunk.clone() }
    }

    /// Divides the members into sets that each make one [batch](Self::read_batch). None is empty.
    pub fn split(&self) -> impl Iterator<Item = Self> {
        self.members.split(BATCH_USER_COUNT).map(|members| self.with_members(members))
    }

    /// Returns the block at `index` of the unit.
    pub fn get_block(&self, index: usize) -> Block<'a> {
        self.sources.blocks[index].block
    }

    /// Iterates over the sources of the selection `selection_index`.
    pub fn iter_sources(&self, selection_index: usize) -> impl Iterator<Item = &'a Source<'a>> {
        self.sources.selections[selection_index].iter().map(|bound| &bound.source)
    }

    /// Returns whether each source of the selection `selection_index` tests at most one column, whose codes fit a byte.
    pub fn has_byte_conditions(&self, selection_index: usize) -> bool {
        let is_simple =
            |bound: &BoundSource| matches!(bound.get_conditions(), RowTest::Constant(_) | RowTest::ByteCodes(_));
        self.sources.selections[selection_index].iter().all(is_simple)
    }

    /// Removes and returns the members who certainly have no event of the selection `selection_index`.
    pub fn split_off_users_without(&mut self, selection_index: usize) -> Result<Self, StorageError> {
        let mut others = self.clone();
        self.retain_users_with(selection_index)?;
        others.members.subtract(&self.members);
        Ok(others)
    }

    /// Removes the members who certainly have no event of the selection `selection_index`.
    pub fn retain_users_with(&mut self, selection_index: usize) -> Result<(), StorageError> {
        self.members = self.find_candidates(selection_index, self.get_times(selection_index))?.possible;
        Ok(())
    }

    fn get_times(&self, selection_index: usize) -> &'a Range<Timestamp> {
        &self.sources.plan.selections[selection_index].times
    }

    /// Returns the entries of the members for which `bound` is valid.
    pub(super) fn select_entries(&self, bound: &BoundSource) -> Result<Bitmap, StorageError> {
        Ok(self.select_users(bound).extract_from(bound.first_entry, &bound.entry_users))
    }

    /// Returns the numbers of the members for whom `bound` is valid.
    pub(super) fn select_users(&self, bound: &BoundSource) -> Bitmap {
        self.members.select(&bound.users)
    }

    /// Returns the numbers of the users of `entries`, which are members' entries of `bound`.
    pub(super) fn find_users(&self, bound: &BoundSource, entries: &Bitmap) -> Result<Bitmap, StorageError> {
        Ok(entries.deposit_from(bound.first_entry, &bound.entry_users))
    }

    /// Passes the members' entries in the selection `selection_index` to `visit`, with the ranks of their users
    /// among the members.
    /// The source of the earliest events comes last.
    #[inline]
    pub(super) fn visit_entries(
        &self,
        selection_index: usize,
        mut visit: impl FnMut(&'a BoundSource<'a>, &mut EntryChunk) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        for bound in self.sources.selections[selection_index].iter().rev() {
            let users = self.select_users(bound);
            if users.is_empty() {
                continue;
            }
            let entries = users.extract_from(bound.first_entry, &bound.entry_users);
            let numbers = users.extract(self.members.words()).list_indexes();
            let mut numbers = &numbers[..];
            self.chunk.borrow_mut().visit_chunks(&entries, |chunk| {
                chunk.users[..chunk.len]
                    .copy_from_slice(numbers.split_off(..chunk.len).expect("each entry has a user"));
                visit(bound, chunk)
            })?;
        }
        Ok(())
    }

    /// Returns the hash and id of each user of [`Self::read_batch`].
    pub fn list_user_ids(&self) -> Result<Vec<(u64, StoredId<'a>)>, StorageError> {
        let mut users = vec![None; self.len()];
        for UnitBlock { block, numbers, .. } in self.sources.iter_read_blocks() {
            let (hashes, ids, indexes) = (block.user_hashes()?, block.user_ids()?, numbers.find_indexes(&self.members));
            let ranks = numbers.find_numbers(indexes.words()).extract(self.members.words());
            for (index, rank) in indexes.iter().zip(ranks.iter()) {
                users[rank] = Some((hashes.get(index) as u64, ids.get(index)));
            }
        }
        Ok(users.into_iter().flatten().collect())
    }

    /// Returns the members with their rows in all selections of the analysis. A large set should be
    /// [split](Self::split) first.
    pub fn read_batch(&self) -> Result<UserBatch<'a>, StorageError> {
        let plan = self.sources.plan;
        self.read_selections(0..plan.selections.len() - plan.user_filter_counts.len())
    }

    /// Returns the members, numbered in their order from 0, with their rows in `selections`.
    pub fn read_selections(&self, selections: Range<usize>) -> Result<UserBatch<'a>, StorageError> {
        let member_count = self.len();
        let read_selection = |selection_index| {
            let capacity = self.sources.count_entries(selection_index).min(2 * member_count);
            let mut cursors = Cursors::new(member_count, capacity);
            self.visit_entries(selection_index, |bound, chunk| {
                chunk.read_rows(bound, self.get_times(selection_index));
                if bound.has_conditions() {
                    chunk.count_matches(bound);
                }
                chunk.add_cursors(bound, &mut cursors);
                Ok(())
            })?;
            Ok::<_, StorageError>(cursors)
        };
        Ok(UserBatch::new(member_count, selections.map(read_selection).collect::<Result<_, _>>()?))
    }
}
