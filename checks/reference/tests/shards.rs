//! Older snapshots and shards of users give the same answers as a replay of just those commits.

use userseq_model::{Event, EventBatch};
use userseq_reference::{Accumulator, Commit, Dataset, LATEST_SNAPSHOT};
use userseq_testkit::parse_query;
use userseq_testkit::scenario::{Operation, Scenario, ScenarioSize, list_seeds};

fn list_commits(scenario: &Scenario, is_selected: impl Fn(&Event) -> bool) -> Vec<Commit> {
    let commits = scenario.operations.iter().zip(1..).filter_map(|(operation, sequence)| {
        let Operation::Commit(kind, events) = operation else { return None };
        let events: Vec<Event> = events.iter().filter(|event| is_selected(event)).cloned().collect();
        Some(Commit { sequence, kind: kind.clone(), batches: vec![EventBatch::from_events(&scenario.schema, &events)] })
    });
    commits.collect()
}

#[test]
fn merged_shards_of_a_snapshot_equal_a_replay_of_its_commits() {
    for seed in list_seeds(60) {
        let scenario = Scenario::generate(seed, ScenarioSize::SMALL);
        let commits = list_commits(&scenario, |_| true);
        let prefix = &commits[..=commits.len() / 2];
        let expected_dataset = Dataset::replay(&scenario.schema, prefix);
        let shards =
            [0, 1].map(|shard| list_commits(&scenario, |event| event.user_id.as_id().hash_user() % 2 == shard));
        for operation in &scenario.operations {
            let Operation::Query(json, complete_until) = operation else { continue };
            let query = parse_query(&json.to_string(), &scenario.schema).unwrap();
            if expected_dataset.find_missing_table(&query, LATEST_SNAPSHOT).is_some() {
                continue;
            }
            let [mut merged, other] = shards.each_ref().map(|commits| {
                let mut accumulator = Accumulator::new(&query);
                let dataset = Dataset::replay(&scenario.schema, commits.iter().rev());
                accumulator.add_users(&dataset, prefix.last().unwrap().sequence);
                accumulator
            });
            merged.merge(other);
            let expected = expected_dataset.run_query(&query, LATEST_SNAPSHOT, *complete_until);
            assert_eq!(merged.finish(*complete_until), expected, "seed {seed}, query {json}");
        }
    }
}
