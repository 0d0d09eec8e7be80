//! Decodes the sources of a build one chunk at a time.

use userseq_model::HashRange;

use super::BuildPlan;
use super::large_user::{choose_time_windows, list_user_rows};
use super::source_reader::SourceReader;
use super::table::Table;
use crate::Result;

/// A part of the input that fits memory, or one user that must be read as time slices.
enum Chunk {
    Users(HashRange),
    LargeUser(u64),
}

impl BuildPlan<'_> {
    /// Fills `table` with each chunk of `range` in turn and calls `visit`. Chunks ascend by user and then by time, and
    /// most have fewer than `block_rows` rows.
    pub(super) fn visit_chunks(
        &self,
        range: HashRange,
        block_rows: usize,
        readers: &mut [SourceReader],
        table: &mut Table,
        mut visit: impl FnMut(&mut Table) -> Result<()>,
    ) -> Result<()> {
        // The margin lets a chunk of above-average size still fit one block.
        let (row_count, chunk_rows) = (self.estimate_rows(range)?, (block_rows * 3 / 4).max(1));
        let chunks = self.plan_chunks(range.split(row_count.div_ceil(chunk_rows)), block_rows)?;
        table.reserve_rows(row_count.min(block_rows));
        for chunk in chunks {
            match chunk {
                Chunk::Users(range) => {
                    table.clear_rows();
                    readers.iter_mut().try_for_each(|reader| reader.read_range(range, table))?;
                    visit(table)?;
                }
                Chunk::LargeUser(hash) => visit_time_slices(readers, hash, chunk_rows, table, &mut visit)?,
            }
        }
        Ok(())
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

fn visit_time_slices(
    readers: &mut [SourceReader],
    hash: u64,
    slice_rows: usize,
    table: &mut Table,
    visit: &mut impl FnMut(&mut Table) -> Result<()>,
) -> Result<()> {
    let sources: Vec<_> = readers.iter().map(|reader| (reader.source, reader.source.open_run_reader())).collect();
    let parts = sources.iter().map(|(source, run_reader)| list_user_rows(source, run_reader.as_ref(), hash));
    let parts: Vec<_> = parts.collect::<Result<_>>()?;
    for window in choose_time_windows(parts.iter().flatten(), slice_rows) {
        table.clear_rows();
        for (reader, parts) in readers.iter_mut().zip(&parts) {
            parts.iter().try_for_each(|part| reader.read_user_rows(part, &part.select_rows(&window), table))?;
        }
        visit(table)?;
    }
    Ok(())
}
