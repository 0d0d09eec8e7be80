//! Regenerates the commits of a benchmark, split by shard of users.
//!
//! The generator yields the history shard by shard, but the live feed and the nightly files mix all users. A pass over
//! those records only the positions of the rows of some shards. The rows are generated when their shard is checked.

use std::collections::BTreeSet;
use std::ops::Range;

use rayon::prelude::*;
use userseq_generator::{FeedKind, Generator, ShardFilter};
use userseq_reference::{Commit, CommitKind};

use super::Evidence;
use crate::Result;
use crate::dataset::create_expiry_filter;

/// The positions that one task searches.
const MAX_SOURCE_ROW_COUNT: u64 = 1 << 20;
const HISTORY_SEQUENCE: u64 = 1;

/// Consecutive rows of a feed, and the commit that holds them.
pub struct Source {
    sequence: u64,
    kind: FeedKind,
    positions: Range<u64>,
}

/// A row of a [`Source`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ShardRow {
    shard: u32,
    /// From the first position of the source.
    offset: u32,
}

/// Lists in commit order what was committed beyond the history. Live batches are joined into one commit unless a
/// nightly load or a member of `snapshots` separates them.
pub fn list_sources(generator: &Generator, evidence: &Evidence, snapshots: &BTreeSet<u64>) -> Vec<Source> {
    let Evidence { earlier_extent, live_commits, nightly_commits, .. } = evidence;
    // No query of this run saw a snapshot between the earlier commits, and a bulk copy wins over a live one in either
    // order, so the lowest sequences can stand in for theirs.
    let earlier_batches = earlier_extent.iter_live_batches().map(|index| (HISTORY_SEQUENCE + 1, index));
    let earlier_loads = (HISTORY_SEQUENCE + 2..).zip(earlier_extent.bulk.nightly_event_counts.iter().copied());
    let loads = Vec::from_iter(earlier_loads.chain(nightly_commits.iter().copied()));
    let mut sources = Vec::new();
    let mut add_sources = |sequence, kind, positions: Range<u64>| {
        let starts = positions.clone().step_by(MAX_SOURCE_ROW_COUNT as usize);
        let ranges = starts.map(|start| start..positions.end.min(start + MAX_SOURCE_ROW_COUNT));
        sources.extend(ranges.map(|positions| Source { sequence, kind, positions }));
    };
    loads.iter().for_each(|&(sequence, event_count)| add_sources(sequence, FeedKind::Nightly, 0..event_count));

    let separators = BTreeSet::from_iter(loads.iter().map(|(sequence, _)| sequence).chain(snapshots).copied());
    let mut batches = Vec::from_iter(earlier_batches.chain(live_commits.iter().copied()));
    batches.sort_unstable();
    for batches in batches.chunk_by_mut(|earlier, later| separators.range(earlier.0..later.0).next().is_none()) {
        let (sequence, _) = batches[0];
        // The order within a commit has no effect, since a live duplicate is an exact copy.
        batches.sort_unstable_by_key(|(_, batch_index)| *batch_index);
        for batches in batches.chunk_by(|earlier, later| earlier.1 + 1 == later.1) {
            let [first, last] = [0, batches.len() - 1].map(|index| generator.get_batch_positions(batches[index].1));
            add_sources(sequence, FeedKind::Live, first.start..last.end);
        }
    }
    sources.sort_by_key(|source| source.sequence);
    sources
}

/// Lists the commits that expired days of the history. Those of earlier runs follow the other stand-in sequences.
pub fn list_expiries(generator: &Generator, evidence: &Evidence) -> Result<Vec<Commit>> {
    let Evidence { earlier_extent, expiry_sequences, .. } = evidence;
    let earlier_sequence = HISTORY_SEQUENCE + 2 + earlier_extent.bulk.nightly_event_counts.len() as u64;
    let expiries =
        std::iter::once(&earlier_sequence).chain(expiry_sequences).zip(earlier_extent.bulk.expired_day_count..);
    let create_commit = |(&sequence, day_count)| {
        let kind = CommitKind::Deletion(create_expiry_filter(generator, day_count)?);
        Ok(Commit { sequence, kind, batches: Vec::new() })
    };
    expiries.filter(|(_, day_count)| *day_count > 0).map(create_commit).collect()
}

/// Yields passes, which together yield each of the sorted `shards` once, with its commits. A pass holds the positions
/// of about `pass_row_count` rows of `sources` at most.
pub fn iter_shard_commits<'a>(
    generator: &'a Generator,
    sources: &'a [Source],
    shards: &'a [usize],
    pass_row_count: u64,
) -> impl Iterator<Item = impl ParallelIterator<Item = (usize, Vec<Commit>)>> {
    let row_count: u64 = sources.iter().map(|source| source.positions.end - source.positions.start).sum();
    let shards_per_pass = generator.user_shard_count().div_ceil((row_count / pass_row_count + 1) as usize);
    shards.chunks(shards_per_pass).map(move |shards| {
        let filter = ShardFilter::new(generator, shards);
        let rows_by_source: Vec<_> = sources.par_iter().map(|source| find_rows(&filter, source)).collect();
        // Single shards are the unit of stealing, because a bot's shard is ten times larger than the others.
        shards.par_iter().with_max_len(1).map(move |&shard| {
            let mut commits = generate_feed_commits(generator, sources, &rows_by_source, shard);
            let batches = generator.generate_shard_history(shard).collect();
            commits.push(Commit { sequence: HISTORY_SEQUENCE, kind: CommitKind::Bulk, batches });
            commits.push(Commit { sequence: 0, kind: CommitKind::Key(generator.key()), batches: Vec::new() });
            (shard, commits)
        })
    })
}

/// Returns the rows of `source` that pass `filter`, sorted.
fn find_rows(filter: &ShardFilter, source: &Source) -> Box<[ShardRow]> {
    let rows = filter.find_rows(source.kind, source.positions.clone());
    let mut rows = Box::from_iter(rows.iter().map(|&(position, shard)| ShardRow {
        shard: shard as u32,
        offset: (position - source.positions.start) as u32,
    }));
    rows.sort_unstable();
    rows
}

/// Generates the commits of `sources` that have rows of `shard`.
fn generate_feed_commits(
    generator: &Generator,
    sources: &[Source],
    rows_by_source: &[Box<[ShardRow]>],
    shard: usize,
) -> Vec<Commit> {
    let mut rows_by_source = rows_by_source.iter();
    let generate_commit = |sources: &[Source]| {
        let mut positions = Vec::new();
        for (source, rows) in sources.iter().zip(&mut rows_by_source) {
            let rows = rows[rows.partition_point(|row| row.shard < shard as u32)..].iter();
            let rows = rows.take_while(|row| row.shard == shard as u32);
            positions.extend(rows.map(|row| source.positions.start + u64::from(row.offset)));
        }
        let Source { sequence, kind, .. } = sources[0];
        (!positions.is_empty()).then(|| Commit {
            sequence,
            kind: if kind == FeedKind::Live { CommitKind::Live } else { CommitKind::Bulk },
            batches: vec![generator.generate_feed_rows(kind, positions.into_iter())],
        })
    };
    sources.chunk_by(|earlier, later| earlier.sequence == later.sequence).filter_map(generate_commit).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use userseq_generator::Config;
    use userseq_reference::Dataset;

    use super::*;

    #[test]
    fn shards_of_several_passes_add_up_to_the_unsharded_snapshots() {
        let generator =
            Generator::new(Config { event_count: 3_000, live_batch_size: 50, ..Config::default() }).unwrap();
        let (nightly_sequence, nightly_event_count) = (25, 400);
        let live_commits = [(10, 1), (20, 0), (30, 2), (31, 3), (32, 8), (33, 5), (34, 4)];
        let evidence = Evidence {
            config: generator.config().clone(),
            earlier_extent: Default::default(),
            live_ranges: BTreeSet::new(),
            live_commits: live_commits.into(),
            feeds: Vec::new(),
            nightly_commits: vec![(nightly_sequence, nightly_event_count)],
            expiry_sequences: Vec::new(),
            answers: Vec::new(),
            event_counts: BTreeSet::new(),
        };
        let snapshots = BTreeSet::from([5, 20, 25, 30, 31, 40]);
        let sources = list_sources(&generator, &evidence, &snapshots);
        let shards = Vec::from_iter(0..generator.user_shard_count());
        let passes: Vec<Vec<_>> = iter_shard_commits(&generator, &sources, &shards, 200)
            .map(|pass| pass.map(|(_, commits)| commits).collect())
            .collect();
        assert!(passes.len() > 1);

        let history = (0..generator.history_part_count()).map(|index| generator.generate_history_part(index)).collect();
        let nightly_file = vec![generator.generate_nightly_part(nightly_event_count, 0)];
        let mut commits = Vec::from(
            [(HISTORY_SEQUENCE, history), (nightly_sequence, nightly_file)].map(|(sequence, batches)| Commit {
                sequence,
                kind: CommitKind::Bulk,
                batches,
            }),
        );
        commits.extend(live_commits.map(|(sequence, batch_index)| Commit {
            sequence,
            kind: CommitKind::Live,
            batches: vec![generator.generate_live_batch(batch_index)],
        }));
        for snapshot in snapshots {
            let list_events = |commits: &Vec<Commit>| -> Vec<_> {
                Dataset::replay(&generator.schema(), commits).iter_events(snapshot).collect()
            };
            let (expected, actual) =
                (list_events(&commits), Vec::from_iter(passes.iter().flatten().flat_map(list_events)));
            assert_eq!(actual.len(), expected.len());
            assert!(HashSet::<_>::from_iter(actual) == HashSet::from_iter(expected), "snapshot {snapshot}");
        }
    }
}
