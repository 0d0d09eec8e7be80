//! The rounds over several nodes, against sorting all paths.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use userseq_model::{PathRow, QueryResult};

use super::counts::{PathCounts, ScannedPaths};
use super::rounds::Conclusion;
use super::{HashedPaths, PathPartial, PathSearch};
use crate::dictionary::SharedDictionary;

/// Returns one path per user, with up to three labels that are skewed towards low numbers.
fn generate_paths(user_count: usize, label_count: f64) -> Vec<Vec<String>> {
    let random = &mut StdRng::seed_from_u64(user_count as u64);
    let generate_path = |_| {
        let len = if random.random_bool(0.01) { 1 } else { 3 };
        (0..len).map(|_| format!("\0{}", label_count.powf(random.random()) as u64)).collect()
    };
    (0..user_count).map(generate_path).collect()
}

/// Divides the users among nodes of very different sizes, each with two threads.
fn create_nodes(paths: &[Vec<String>]) -> Vec<HashedPaths> {
    let create_node = |bounds: &[usize]| {
        let (labels, mut scanned) = (SharedDictionary::default(), ScannedPaths::default());
        for paths in paths[bounds[0]..bounds[1]].chunks((bounds[1] - bounds[0]) / 2 + 1) {
            let mut table = PathCounts::new(labels.clone());
            for path in paths {
                table.add_path(&Vec::from_iter(path.iter().map(|label| labels.write().intern(label))), 1);
            }
            scanned.add_table(table);
        }
        HashedPaths::new(scanned)
    };
    [0, 0, 50, paths.len() / 3, paths.len()].windows(2).map(create_node).collect()
}

/// Returns the result, the number of listed paths, and the largest aggregate of a later round.
fn run_rounds(nodes: &[HashedPaths], limit: usize, max_partial_bytes: usize) -> (QueryResult, usize, usize) {
    let (mut round, mut search) = (None, PathSearch::new(limit, max_partial_bytes));
    let (mut listed_count, mut max_byte_count) = (0, 0);
    loop {
        let replies = nodes.iter().map(|node| -> PathPartial {
            let reply =
                round.as_ref().map_or_else(|| node.answer_first_round(), |round| node.answer_later_round(round));
            postcard::from_bytes(&postcard::to_vec(&reply).unwrap()).unwrap()
        });
        let merge_reply = |mut merged: PathPartial, reply| {
            merged.merge(reply);
            merged
        };
        let partial = replies.reduce(merge_reply).unwrap();
        listed_count += partial.listed_paths.row_count();
        max_byte_count = max_byte_count.max(round.as_ref().map_or(0, |_| partial.byte_count()));
        match search.conclude_round(round.as_ref(), partial) {
            Conclusion::Done(result) => return (result, listed_count, max_byte_count),
            Conclusion::NextRound(next_round, next_search) => (round, search) = (Some(next_round), next_search),
        }
    }
}

fn rank_all_paths(paths: &[Vec<String>]) -> Vec<PathRow> {
    let mut counts = BTreeMap::new();
    paths.iter().for_each(|path| *counts.entry(path.clone()).or_default() += 1);
    let mut rows: Vec<PathRow> = counts.into_iter().map(|(path, users)| PathRow { path, users }).collect();
    rows.sort_by_key(|row| Reverse(row.users));
    rows
}

#[test]
fn rounds_find_the_exact_top_paths() {
    for (user_count, label_count) in [(300, 1e3), (30_000, 20.0), (30_000, 300.0), (30_000, 1e9), (150_000, 1e4)] {
        let paths = generate_paths(user_count, label_count);
        let (nodes, all_rows) = (create_nodes(&paths), rank_all_paths(&paths));
        for (limit, max_partial_bytes) in
            [(1, 1 << 24), (100, 1 << 24), (100, 1 << 16), (3_000, 1 << 16), (40_000, 1 << 20)]
        {
            let rows = all_rows.iter().take(limit).cloned().collect();
            let expected = QueryResult::Paths {
                rows,
                truncated: all_rows.len() > limit,
                total_users: user_count as u64,
                flows: None,
            };
            let is_equal = run_rounds(&nodes, limit, max_partial_bytes).0 == expected;
            assert!(is_equal, "user_count {user_count}, label_count {label_count}, limit {limit}");
        }
    }
}

#[test]
fn unique_paths_are_not_listed_and_rounds_stay_near_the_size_budget() {
    let (user_count, max_partial_bytes) = (200_000, 1 << 19);
    let nodes = create_nodes(&generate_paths(user_count, 1e15));
    let (_, listed_count, max_byte_count) = run_rounds(&nodes, 100, max_partial_bytes);
    assert!(listed_count < user_count / 10, "{listed_count} paths were listed");
    assert!(max_byte_count < 2 * max_partial_bytes, "a round had {max_byte_count} bytes");
}
