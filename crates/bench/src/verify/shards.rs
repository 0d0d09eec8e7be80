//! Regenerates the commits of a benchmark, split by shard of users.
//!
//! The generator yields the history shard by shard, but live batches and nightly parts mix all users. Those are
//! regenerated in passes, each of which keeps the rows of as many shards as fit in a fixed amount of memory.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use userseq_generator::Generator;
use userseq_model::{EventBatch, IdColumn, PropertyColumn};
use userseq_reference::{Commit, CommitKind};

use super::Evidence;

/// The live batches that one task generates and splits.
const CHUNK_BATCH_COUNT: usize = 1_000;
const HISTORY_SEQUENCE: u64 = 1;

/// Generated rows and the commit that holds them.
#[derive(Clone, Copy)]
pub struct Source {
    sequence: u64,
    /// An estimate, for sizing the passes.
    row_count: u64,
    rows: Rows,
}

#[derive(Clone, Copy)]
enum Rows {
    LiveBatch { index: u64 },
    NightlyPart { event_count: u64, index: usize },
}

/// Lists in commit order what was committed beyond the history.
pub fn list_sources(generator: &Generator, evidence: &Evidence) -> Vec<Source> {
    let Evidence { earlier_extent, live_commits, nightly_commits, .. } = evidence;
    // No query of this run saw a snapshot between the earlier commits, and a bulk copy wins over a live one in either
    // order, so the lowest sequences can stand in for theirs.
    let earlier_batches = (0..earlier_extent.live_batch_count).map(|index| (HISTORY_SEQUENCE + 1, index));
    let earlier_loads = (HISTORY_SEQUENCE + 2..).zip(earlier_extent.nightly_event_counts.iter().copied());
    let row_count = generator.config().live_batch_size as u64;
    let mut sources: Vec<Source> = earlier_batches
        .chain(live_commits.iter().copied())
        .map(|(sequence, index)| Source { sequence, row_count, rows: Rows::LiveBatch { index } })
        .collect();
    for (sequence, event_count) in earlier_loads.chain(nightly_commits.iter().copied()) {
        let part_count = generator.nightly_part_count(event_count);
        sources.extend((0..part_count).map(|index| Source {
            sequence,
            row_count: event_count / part_count as u64,
            rows: Rows::NightlyPart { event_count, index },
        }));
    }
    sources.sort_by_key(|source| source.sequence);
    sources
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
        matches!((earlier.rows, later.rows), (Rows::LiveBatch { .. }, Rows::LiveBatch { .. }))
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
            (shard, commits)
        })
    })
}

/// Returns the commits of `chunks` for each of `shards`.
fn collect_commits(generator: &Generator, chunks: &[&[Source]], shards: &[usize]) -> Vec<Vec<Commit>> {
    let split_chunks: Vec<_> = chunks.par_iter().map(|chunk| split_chunk(generator, chunk, shards)).collect();
    let mut commits_by_shard: Vec<Vec<Commit>> = vec![Vec::new(); shards.len()];
    for (chunk, batches) in chunks.iter().zip(split_chunks) {
        let Source { sequence, rows, .. } = chunk[0];
        let kind = if matches!(rows, Rows::LiveBatch { .. }) { CommitKind::Live } else { CommitKind::Bulk };
        for (index, batch) in batches {
            let commits = &mut commits_by_shard[index];
            match commits.last_mut() {
                Some(commit) if commit.sequence == sequence => commit.batches.push(batch),
                _ => commits.push(Commit { sequence, kind: kind.clone(), batches: vec![batch] }),
            }
        }
    }
    commits_by_shard
}

/// Generates `chunk` and returns the rows, in order, of each of `shards` that has any, with its index there.
fn split_chunk(generator: &Generator, chunk: &[Source], shards: &[usize]) -> Vec<(usize, EventBatch)> {
    let generate_rows = |source: &Source| match source.rows {
        Rows::LiveBatch { index } => generator.generate_live_batch(index),
        Rows::NightlyPart { event_count, index } => generator.generate_nightly_part(event_count, index),
    };
    let batches: Vec<EventBatch> = chunk.iter().map(generate_rows).collect();
    let mut rows_by_shard: BTreeMap<usize, Vec<(&EventBatch, usize)>> = BTreeMap::new();
    for batch in &batches {
        for row in 0..batch.len() {
            let shard = generator.find_user_shard(batch.user_ids.get(row));
            if let Ok(index) = shards.binary_search(&shard) {
                rows_by_shard.entry(index).or_default().push((batch, row));
            }
        }
    }
    rows_by_shard.into_iter().map(|(index, rows)| (index, gather_rows(generator, &rows))).collect()
}

fn gather_rows(generator: &Generator, rows: &[(&EventBatch, usize)]) -> EventBatch {
    let gather_ids = |get_column: fn(&EventBatch) -> &IdColumn| {
        let mut ids = IdColumn::default();
        rows.iter().for_each(|&(batch, row)| ids.push(get_column(batch).get(row)));
        ids
    };
    let properties = generator.schema().properties.into_iter().filter_map(|property| {
        let get_value = |&(batch, row): &(&EventBatch, usize)| {
            batch.find_property(&property.name).map_or(userseq_model::Value::Null, |column| column.get(row))
        };
        let values: Vec<_> = rows.iter().map(get_value).collect();
        Some((property.name, PropertyColumn::from_values(property.property_type, values.iter())?))
    });
    EventBatch {
        user_ids: gather_ids(|batch| &batch.user_ids),
        timestamps: rows.iter().map(|&(batch, row)| batch.timestamps[row]).collect(),
        event_types: rows.iter().map(|&(batch, row)| batch.event_types.get(row)).collect(),
        event_ids: gather_ids(|batch| &batch.event_ids),
        properties: properties.collect(),
        rounded_value_count: 0,
    }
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
            live_commits: live_commits.into(),
            nightly_commits: vec![(nightly_sequence, nightly_event_count)],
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
