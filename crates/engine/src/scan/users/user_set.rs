//! The users of a hash range, before their pieces are built.
//!
//! Flat passes over the entries of sections remove the users who cannot affect the result, at about a nanosecond each.
//! Only the others become a [`Batch`].

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use userseq_model::HashRange;
use userseq_storage::{StorageError, StoredId};

use super::entries::{CHUNK_LEN, EntryChunk, prefetch_entries};
use super::numbering::{NO_NUMBER, UserNumbering};
use super::sources::{BoundSource, UnitBlock, UnitSources};
use crate::scan::events::chunk::split_rows;
use crate::scan::{Batch, Cursors, WorkList};

/// Some of the users of a hash range.
#[derive(Clone)]
pub(crate) struct UserSet<'a> {
    pub(super) sources: &'a UnitSources<'a>,
    /// Indexed like [`UnitSources::blocks`].
    blocks: Rc<[BlockUsers]>,
    /// Indexed by the number of a user.
    pub(super) is_member: Vec<bool>,
    member_count: usize,
    chunk: Rc<RefCell<EntryChunk>>,
}

struct BlockUsers {
    /// The indexes in the block of the users of the hash range.
    indexes: Range<usize>,
    /// Their numbers, unless these count from 0.
    numbers: Option<Vec<u32>>,
}

impl<'a> UserSet<'a> {
    /// Returns the users of `hash_range` who pass the user filters, and may have events of the required selections.
    pub fn new(sources: &'a UnitSources<'a>, hash_range: HashRange) -> Result<Self, StorageError> {
        let (mut numbering, mut blocks) = (UserNumbering::default(), Vec::new());
        for UnitBlock { block, hash_range: block_range, has_entries } in &sources.blocks {
            let indexes = block_range.intersect(hash_range).map_or(Ok(0..0), |range| block.find_users(range))?;
            blocks.push(BlockUsers {
                numbers: numbering.assign_numbers(block, indexes.clone(), has_entries.as_deref())?,
                indexes,
            });
        }
        let member_count = numbering.user_count as usize;
        let (blocks, is_member) = (blocks.into(), vec![true; member_count]);
        let mut users = Self { sources, blocks, is_member, member_count, chunk: Rc::default() };
        for &selection_index in &sources.plan.required_selections {
            // A pass that leaves most users is not worth its cost.
            let unit_user_count: usize = sources.blocks.iter().map(|block| block.block.info().user_count).sum();
            if 2 * sources.count_entries(selection_index) < unit_user_count {
                users.retain_users_with(selection_index)?;
            }
        }
        users.apply_user_filters()?;
        Ok(users)
    }

    pub fn len(&self) -> usize {
        self.member_count
    }

    pub fn is_empty(&self) -> bool {
        self.member_count == 0
    }

    /// Keeps the members whose element of `is_retained` is true.
    pub(super) fn retain_users(&mut self, is_retained: &[bool]) {
        self.is_member.iter_mut().zip(is_retained).for_each(|(is_member, is_retained)| *is_member &= is_retained);
        self.member_count = self.is_member.iter().map(|is_member| u32::from(*is_member)).sum::<u32>() as usize;
    }

    pub(super) fn remove_member(&mut self, number: u32) {
        self.is_member[number as usize] = false;
        self.member_count -= 1;
    }

    /// Removes and returns the members who certainly have no event of the selection `selection_index`.
    pub fn split_off_users_without(&mut self, selection_index: usize) -> Result<Self, StorageError> {
        let mut others = self.clone();
        self.retain_users_with(selection_index)?;
        others.is_member.iter_mut().zip(&self.is_member).for_each(|(is_member, is_kept)| *is_member &= !is_kept);
        others.member_count -= self.member_count;
        Ok(others)
    }

    /// Removes the members who certainly have no event of the selection `selection_index`.
    pub fn retain_users_with(&mut self, selection_index: usize) -> Result<(), StorageError> {
        self.retain_users(&self.find_users_with(selection_index)?);
        Ok(())
    }

    /// Returns, by number, whether a member may have an event of the selection `selection_index`.
    fn find_users_with(&self, selection_index: usize) -> Result<Vec<bool>, StorageError> {
        let (mut has_rows, times) = (vec![false; self.is_member.len()], self.get_times(selection_index));
        self.visit_entries(selection_index, |bound, chunk| {
            // An index has already removed nearly all entries that have no match.
            if (!bound.source.test.accepts_all() && bound.entries.is_none()) || !bound.source.is_within(times) {
                Self::read_matching_rows(bound, chunk, times)?;
            }
            chunk.indexes.iter().for_each(|index| has_rows[chunk.users[usize::from(*index)] as usize] = true);
            Ok(())
        })?;
        Ok(has_rows)
    }

    fn get_times(&self, selection_index: usize) -> &'a Range<i64> {
        &self.sources.plan.selections[selection_index].times
    }

    /// Reads the rows of `chunk`, and drops the entries that can be seen cheaply to have no match in `times`.
    #[inline]
    fn read_matching_rows(bound: &BoundSource, chunk: &mut EntryChunk, times: &Range<i64>) -> Result<(), StorageError> {
        chunk.read_rows(bound, times)?;
        if !bound.source.test.accepts_all() {
            chunk.count_matches(bound);
        }
        Ok(())
    }

    /// Passes the members' entries in the selection `selection_index` to `visit`, with the numbers of their users.
    /// The source of the earliest events comes last.
    #[inline]
    pub(super) fn visit_entries(
        &self,
        selection_index: usize,
        mut visit: impl FnMut(&'a BoundSource<'a>, &mut EntryChunk) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let chunk = &mut *self.chunk.borrow_mut();
        for bound in self.sources.selections[selection_index].iter().rev().filter(|_| !self.is_empty()) {
            let (BlockUsers { indexes, numbers }, section) = (&self.blocks[bound.block_index], bound.source.section);
            let is_whole_block = indexes.len() == self.sources.blocks[bound.block_index].block.info().user_count;
            let entries =
                if is_whole_block { 0..section.entry_count() } else { section.find_entries(indexes.clone())? };
            let (user_indexes, first_index) = (section.user_indexes()?, indexes.start as u32);
            prefetch_entries(bound, entries.clone())?;
            for entries in split_rows(entries, CHUNK_LEN) {
                chunk.select_entries(entries, bound.entries.as_deref(), &user_indexes);
                if chunk.indexes.is_empty() {
                    continue;
                }
                let EntryChunk { indexes, users, .. } = chunk;
                users.iter_mut().for_each(|user| *user = user.wrapping_sub(first_index));
                if let Some(numbers) = numbers {
                    for index in indexes.iter().map(|index| usize::from(*index)) {
                        users[index] = numbers[users[index] as usize];
                    }
                }
                if self.member_count < self.is_member.len() {
                    let is_member = &self.is_member[..];
                    indexes.update_and_retain(|&mut index| is_member[users[usize::from(index)] as usize]);
                }
                if !indexes.is_empty() {
                    visit(bound, chunk)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the ascending numbers of the members. A batch numbers its users by their indexes in this list.
    pub(super) fn list_members(&self) -> Vec<u32> {
        let mut members = Vec::with_capacity(self.member_count + 1);
        for (flags, first_number) in self.is_member.chunks(16).zip((0..).step_by(16)) {
            if flags != [false; 16] {
                flags.iter().zip(first_number..).for_each(|(is_member, number)| members.push_if(*is_member, number));
            }
        }
        members
    }

    /// Returns, by number, the index of each user in `members`.
    pub(super) fn index_members(&self, members: &[u32]) -> Vec<u32> {
        let mut indexes = vec![0; self.is_member.len()];
        members.iter().zip(0..).for_each(|(number, index)| indexes[*number as usize] = index);
        indexes
    }

    /// Returns the hash and id of each user of [`Self::read_batch`].
    pub fn list_user_ids(&self) -> Result<Vec<(u64, StoredId<'a>)>, StorageError> {
        let mut users = vec![None; self.is_member.len()];
        for (UnitBlock { block, .. }, BlockUsers { indexes, numbers }) in self.sources.blocks.iter().zip(&*self.blocks)
        {
            let (hashes, ids) = (block.user_hashes()?, block.user_ids()?);
            for (offset, index) in indexes.clone().enumerate() {
                let number = numbers.as_ref().map_or(offset, |numbers| numbers[offset] as usize);
                if number != NO_NUMBER as usize && self.is_member[number] {
                    users[number] = Some((hashes.get(index) as u64, ids.get(index)));
                }
            }
        }
        Ok(users.into_iter().flatten().collect())
    }

    /// Returns the members with their rows in all selections of the analysis.
    pub fn read_batch(&self) -> Result<Batch<'a>, StorageError> {
        let plan = self.sources.plan;
        self.read_selections(plan.selections.len() - plan.user_filter_counts.len())
    }

    /// Returns the members with their rows in the first `selection_count` selections.
    pub fn read_selections(&self, selection_count: usize) -> Result<Batch<'a>, StorageError> {
        let indexes = if self.member_count < self.is_member.len() {
            self.index_members(&self.list_members())
        } else {
            Vec::new()
        };
        let get_batch_number = |number: u32| indexes.get(number as usize).copied().unwrap_or(number);
        let read_selection = |selection_index| {
            let capacity = self.sources.count_entries(selection_index).min(2 * self.member_count);
            let mut cursors = Cursors::new(self.member_count, capacity);
            self.visit_entries(selection_index, |bound, chunk| {
                Self::read_matching_rows(bound, chunk, self.get_times(selection_index))?;
                chunk.add_cursors(bound, get_batch_number, &mut cursors);
                Ok(())
            })?;
            Ok::<_, StorageError>(cursors)
        };
        Ok(Batch::new(self.member_count, (0..selection_count).map(read_selection).collect::<Result<_, _>>()?))
    }
}
