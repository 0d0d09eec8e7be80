//! Decodes the sources of a build one chunk at a time.

use userseq_model::HashRange;

use super::BuildPlan;
use super::large_user::{SAMPLES_PER_PART, TimeSlice};
use super::source::Source;
use super::source_reader::SourceReader;
use super::table::Table;
use crate::Result;

/// A part of the input.
pub(super) enum Part<'a> {
    Users(HashRange),
    TimeSlice(TimeSlice<'a>),
}

impl Part<'_> {
    pub fn get_hash_range(&self) -> HashRange {
        match self {
            Self::Users(range) => *range,
            Self::TimeSlice(slice) => HashRange::new(slice.hash, slice.hash),
        }
    }

    /// Replaces the rows of `table` by those of the part.
    pub fn read_rows(&self, readers: &mut [SourceReader], table: &mut Table) -> Result<()> {
        table.clear_rows();
        readers.iter_mut().try_for_each(|reader| match self {
            Self::Users(range) => reader.read_range(*range, table),
            Self::TimeSlice(slice) => reader.read_time_slice(slice, table),
        })
    }
}

/// A part of the input that fits memory, or one user that must be read as time slices.
enum Chunk {
    Users(HashRange),
    LargeUser(u64),
}

impl BuildPlan<'_> {
    /// Fills `table` with each chunk of `part` in turn and calls `visit` with both. Chunks ascend by user and then by time, and
    /// most have fewer than `block_rows` rows.
    pub(super) fn visit_chunks(
        &self,
        part: &Part,
        block_rows: usize,
        readers: &mut [SourceReader],
        table: &mut Table,
        mut visit: impl FnMut(&Part, &mut Table) -> Result<()>,
    ) -> Result<()> {
        let row_count = self.estimate_part_rows(part)?;
        table.reserve_rows(row_count.min(block_rows));
        let mut visit_part = |part: &Part| part.read_rows(readers, table).and_then(|()| visit(part, table));
        let Part::Users(range) = part else { return self.visit_parts(part, block_rows, &mut visit_part) };
        for chunk in self.plan_chunks(range.split(count_chunks(row_count, block_rows)), block_rows)? {
            let part = match chunk {
                Chunk::Users(range) => Part::Users(range),
                Chunk::LargeUser(hash) => Part::TimeSlice(self.list_user_rows(hash)?),
            };
            self.visit_parts(&part, block_rows, &mut visit_part)?;
        }
        Ok(())
    }

    /// Calls `visit` with `part` or, if that has too many rows for blocks of `block_rows`, with ascending parts of it.
    fn visit_parts(&self, part: &Part, block_rows: usize, visit: &mut impl FnMut(&Part) -> Result<()>) -> Result<()> {
        let (row_count, max_row_count) = match part {
            Part::Users(range) if range.width() > 1 => (self.count_rows(*range)?, 2 * block_rows),
            Part::Users(range) => (self.count_rows(*range)?, block_rows),
            Part::TimeSlice(slice) => (slice.count_rows(), block_rows),
        };
        let split = || self.split_part(part, count_chunks(row_count, block_rows));
        match (row_count > max_row_count).then(split).transpose()?.flatten() {
            Some(parts) => parts.into_iter().try_for_each(|part| self.visit_parts(&part, block_rows, visit)),
            None => visit(part),
        }
    }

    /// Counts the rows of `range`, without the hidden ones of runs. [`Self::estimate_rows`] misses a large user that shares its
    /// blocks with others.
    fn count_rows(&self, range: HashRange) -> Result<usize> {
        let mut row_count = 0;
        for source in &self.sources {
            if let Source::Slice { .. } = source {
                row_count += source.estimate_rows(range)?;
                continue;
            }
            source.visit_row_groups(range, |_, rows, hidden| {
                row_count += rows.len() - hidden.map_or(0, |hidden| hidden.count_ones(rows));
                Ok(())
            })?;
        }
        Ok(row_count)
    }

    pub(super) fn estimate_part_rows(&self, part: &Part) -> Result<usize> {
        match part {
            Part::Users(range) => self.estimate_rows(*range),
            Part::TimeSlice(slice) => Ok(slice.count_rows()),
        }
    }

    /// Returns at least two ascending parts that have all rows of `part`: about `part_count` of equal row counts, and
    /// one for each user that has as many. It returns nothing if `part` cannot be divided. In a write it may instead
    /// return one part whose ties it has resolved.
    pub(super) fn split_part<'a>(&'a self, part: &Part<'a>, part_count: usize) -> Result<Option<Vec<Part<'a>>>> {
        let user_rows;
        let slice = match part {
            Part::Users(range) if range.width() > 1 => {
                return Ok(Some(self.split_users(*range, part_count)?.into_iter().map(Part::Users).collect()));
            }
            Part::Users(range) => {
                user_rows = self.list_user_rows(range.first)?;
                &user_rows
            }
            Part::TimeSlice(slice) => slice,
        };
        if !slice.is_one_user() {
            return Ok(None);
        }
        let may_divide_ties = !self.kind.is_write() || slice.dropped_counts.is_some();
        let mut slices = slice.split(part_count, may_divide_ties)?;
        Ok(match slices.len() {
            2.. => Some(slices.into_iter().map(Part::TimeSlice).collect()),
            1 if !may_divide_ties => Some(vec![Part::TimeSlice(self.resolve_large_ties(slices.remove(0))?)]),
            _ => None,
        })
    }

    /// Tiles `range` at the quantiles of a sample of its rows.
    fn split_users(&self, range: HashRange, part_count: usize) -> Result<Vec<HashRange>> {
        let row_count = self.count_rows(range)?;
        let (stride, mut hashes, mut end) = ((row_count / (part_count * SAMPLES_PER_PART)).max(1), Vec::new(), 0);
        for source in &self.sources {
            source.visit_entries(range, |hash, _, entry| {
                end += entry.rows.len();
                hashes.resize(end / stride, hash);
                Ok(())
            })?;
        }
        hashes.sort_unstable();
        let (part_len, mut starts, mut len) = ((hashes.len() / part_count).max(1), vec![range.first], 0);
        for samples in hashes.chunk_by(|left, right| left == right) {
            let (hash, is_large) = (samples[0], samples.len() >= part_len);
            if is_large || len >= part_len {
                starts.push(hash);
                len = 0;
            }
            if is_large { starts.extend((hash < range.last).then(|| hash + 1)) } else { len += samples.len() }
        }
        starts.dedup();
        if starts.len() == 1 {
            return Ok(range.split(2).collect());
        }
        let ends = starts[1..].iter().map(|start| start - 1).chain([range.last]);
        Ok(starts.iter().zip(ends).map(|(&first, last)| HashRange::new(first, last)).collect())
    }

    /// Returns the chunks of `ranges`: usually one for each, but a large user gets its own.
    fn plan_chunks(&self, ranges: impl Iterator<Item = HashRange>, block_rows: usize) -> Result<Vec<Chunk>> {
        let (mut pending_ranges, mut chunks) = (Vec::from_iter(ranges), Vec::new());
        while let Some(range) = pending_ranges.pop() {
            let row_count = self.estimate_rows(range)?;
            let large_hash = if row_count > block_rows { self.find_large_user(range, block_rows)? } else { None };
            match large_hash {
                Some(hash) => {
                    chunks.push(Chunk::LargeUser(hash));
                    pending_ranges.extend((hash > range.first).then(|| HashRange::new(range.first, hash - 1)));
                    pending_ranges.extend((hash < range.last).then(|| HashRange::new(hash + 1, range.last)));
                }
                None if row_count > 2 * block_rows => pending_ranges.extend(range.split(2)),
                None => chunks.push(Chunk::Users(range)),
            }
        }
        chunks.sort_unstable_by_key(|chunk| match *chunk {
            Chunk::Users(range) => range.first,
            Chunk::LargeUser(hash) => hash,
        });
        Ok(chunks)
    }

    /// Bisects `range`, which has more than `block_rows` rows, for a single hash that has as many.
    fn find_large_user(&self, mut range: HashRange, block_rows: usize) -> Result<Option<u64>> {
        'bisection: while range.width() > 1 {
            for half in range.split(2) {
                if self.estimate_rows(half)? > block_rows {
                    range = half;
                    continue 'bisection;
                }
            }
            return Ok(None);
        }
        Ok(Some(range.first))
    }
}

/// The margin lets a chunk of above-average size still fit one block.
fn count_chunks(row_count: usize, block_rows: usize) -> usize {
    row_count.div_ceil((block_rows * 3 / 4).max(1))
}
