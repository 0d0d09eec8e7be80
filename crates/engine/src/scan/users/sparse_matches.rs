//! Collects the matches of scattered entries into chunks.
//!
//! An index leaves few entries, whose rows mostly fail the test. Read one entry at a time, each would wait for a cache
//! miss in every column and table. Here the misses of hundreds of entries overlap.

use crate::scan::conditions::filter::MASK_ROWS;
use crate::scan::events::chunk::{CHUNK_ROWS, ChunkMask, split_rows};
use crate::scan::{Chunk, SingleEntries, simd};

/// How many rows ahead the columns of the test are prefetched. An entry counts as at least a word of a mask.
const PREFETCHED_ROWS: usize = 2 * CHUNK_ROWS;

/// Has room for the matches of one more chunk of rows until it is full.
type MatchColumn = [u32; 2 * CHUNK_ROWS + MASK_ROWS];

impl<'a> SingleEntries<'a, '_> {
    /// Passes the matches to `visit`, in chunks that list their rows, with the entry of each.
    pub fn visit_matches(self, mut visit: impl FnMut(&Chunk<'a, '_>, &[u32])) {
        let (test, mut mask) = (&self.source.test, ChunkMask::default());
        let ([mut matches, mut entries], mut match_count): ([MatchColumn; 2], _) = ([[0; _]; 2], 0);
        let mut visit_chunks = |matches: &[u32], entries: &[u32]| {
            let chunks = matches.chunks(CHUNK_ROWS).map(|rows| Chunk::from_rows(self.source, rows));
            chunks.zip(entries.chunks(CHUNK_ROWS)).for_each(|(chunk, entries)| visit(&chunk, entries));
        };
        let iter_spans =
            || self.iter().flat_map(|(entry, rows)| split_rows(rows, CHUNK_ROWS).map(move |rows| (entry, rows)));
        let (mut later_spans, mut prefetched_count) = (iter_spans(), 0);
        for (entry, rows) in iter_spans() {
            while prefetched_count < PREFETCHED_ROWS
                && let Some((_, later_rows)) = later_spans.next()
            {
                prefetched_count += later_rows.len().max(MASK_ROWS);
                test.prefetch(later_rows);
            }
            prefetched_count -= rows.len().max(MASK_ROWS);
            let mask = &mut mask[..rows.len().div_ceil(MASK_ROWS)];
            test.match_rows(rows.clone(), mask);
            let count = simd::list_set_bits(mask, rows.start as u32, &mut matches[match_count..]);
            self.source.prefetch_listed_values(&matches[match_count..][..count]);
            entries[match_count..][..count].fill(entry);
            match_count += count;
            if match_count >= CHUNK_ROWS {
                visit_chunks(&matches[..match_count], &entries[..match_count]);
                match_count = 0;
            }
        }
        visit_chunks(&matches[..match_count], &entries[..match_count]);
    }
}
