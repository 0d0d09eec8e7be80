//! Regenerates the commits of a benchmark, split by shard of users.
//!
//! The generator yields the history shard by shard, but live batches and nightly parts mix all users. Those are
//! regenerated in passes, each of which keeps the rows of as many shards as fit in a fixed amount of memory.

use std::collections::BTreeSet;

use rayon::prelude::*;
use userseq_generator::{FeedPart, Generator};
use userseq_reference::{Commit, CommitKind};

use super::Evidence;
use crate::Result;
use crate::dataset::create_expiry_filter;

/// The live batches that one task generates and splits.
const CHUNK_BATCH_COUNT: usize = 1_000;
const HISTORY_SEQUENCE: u64 = 1;

/// Generated rows and the commit that holds them.
#[derive(Clone, Copy)]
pub struct Source {
    sequence: u64,
    /// An estimate, for sizing the passes.
    row_count: u64,
    rows: FeedPart,
}

/// Lists in commit order what was committed beyond the history.
pub fn list_sources(generator: &Generator, evidence: &Evidence) -> Vec<Source> {
    let Evidence { earlier_extent, live_commits, nightly_commits, .. } = evidence;
    // No query of this run saw a snapshot between the earlier commits, and a bulk copy wins over a live one in either
    // order, so the lowest sequences can stand in for theirs.
    let earlier_batches = earlier_extent.iter_live_batches().map(|index| (HISTORY_SEQUENCE + 1, index));
    let earlier_loads = (HISTORY_SEQUENCE + 2..).zip(earlier_extent.bulk.nightly_event_counts.iter().copied());
    let row_count = generator.config().live_batch_size as u64;
    let mut sources: Vec<Source> = earlier_batches
        .chain(live_commits.iter().copied())
        .map(|(sequence, index)| Source { sequence, row_count, rows: FeedPart::LiveBatch { index } })
        .collect();
    for (sequence, event_count) in earlier_loads.chain(nightly_commits.iter().copied()) {
        let part_count = generator.nightly_part_count(event_count);
        sources.extend((0..part_count).map(|index| Source {
            sequence,
            row_count: event_count / part_count as u64,
            rows: FeedPart::NightlyPart { event_count, index },
        }));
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

/// Yields passes, which together yield each of the sorted `shards` once, with its commits. Live batches that no
/// member of `snapshots` separates may be joined into one commit.
pub fn iter_shard_commits<'a>(
    generator: &'a Generator,
    sources: &'a [Source],
    snapshots: &BTreeSet<u64>,
    shards: &'a [usize],
    pass_row_count: u64,
) -> impl Iterator<Item = impl ParallelIterator<Item = (usize, Vec<Commit>)>> {
    let can_join = |earlier: &Source, later: &Source| {
        matches!((earlier.rows, later.rows), (FeedPart::LiveBatch { .. }, FeedPart::LiveBatch { .. }))
            && snapshots.range(earlier.sequence..later.sequence).next().is_none()
    };
    let chunks: Vec<&[Source]> = sources.chunk_by(can_join).flat_map(|run| run.chunks(CHUNK_BATCH_COUNT)).collect();
    let pass_count = sources.iter().map(|source| source.row_count).sum::<u64>() / pass_row_count + 1;
    let shards_per_pass = generator.user_shard_count().div_ceil(pass_count as usize).max(1);
    shards.chunks(shards_per_pass).map(move |shards| {
        let later_commits = collect_commits(generator, &chunks, shards);
        // Single shards are the unit of stealing, because a bot's shard is ten times larger than the others.
        shards.par_iter().zip(later_commits).with_max_len(1).map(|(&shard, mut commits)| {
            let batches = generator.generate_shard_history(shard).collect();
            commits.push(Commit { sequence: HISTORY_SEQUENCE, kind: CommitKind::Bulk, batches });
            commits.push(Commit { sequence: 0, kind: CommitKind::Key(generator.key()), batches: Vec::new() });
            (shard, commits)
        })
    })
}

/// Returns the commits of `chunks` for each of `shards`.
fn collect_commits(generator: &Generator, chunks: &[&[Source]], shards: &[usize]) -> Vec<Vec<Commit>> {
    let split_chunks: Vec<_> = chunks
        .par_iter()
        .map(|chunk| generator.generate_shard_rows(chunk.iter().map(|source| source.rows), shards))
        .collect();
    let mut commits_by_shard: Vec<Vec<Commit>> = vec![Vec::new(); shards.len()];
    for (chunk, batches) in chunks.iter().zip(split_chunks) {
        let Source { sequence, rows, .. } = chunk[0];
        let kind = if matches!(rows, FeedPart::LiveBatch { .. }) { CommitKind::Live } else { CommitKind::Bulk };
        for (shard, batch) in batches {
            let commits = &mut commits_by_shard[shards.partition_point(|other| *other < shard)];
            match commits.last_mut() {
                Some(commit) if commit.sequence == sequence => commit.batches.push(batch),
                _ => commits.push(Commit { sequence, kind: kind.clone(), batches: vec![batch] }),
            }
        }
    }
    commits_by_shard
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
        let live_commits = [(10, 1), (20, 0), (30, 2), (31, 3)];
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
        let sources = list_sources(&generator, &evidence);
        let snapshots = BTreeSet::from([5, 20, 25, 30, 31]);
        let shards = Vec::from_iter(0..generator.user_shard_count());
        let passes: Vec<Vec<_>> = iter_shard_commits(&generator, &sources, &snapshots, &shards, 200)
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
