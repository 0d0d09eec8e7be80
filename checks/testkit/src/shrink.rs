//! Reduces a failing scenario by removing whatever it still fails without.

use std::time::{Duration, Instant};

use anyhow::Error;
use serde_json::Value as Json;

use crate::parse_query;
use crate::scenario::{Operation, Scenario};

const SHRINK_TIMEOUT: Duration = Duration::from_secs(30);

struct Shrinker<F> {
    scenario: Scenario,
    error: Error,
    find_failure: F,
    deadline: Instant,
    has_progress: bool,
}

/// Returns a small scenario for which `find_failure` returns an error, and that error.
pub fn shrink_scenario(
    scenario: Scenario,
    error: Error,
    find_failure: impl Fn(&Scenario) -> Option<Error>,
) -> (Scenario, Error) {
    let deadline = Instant::now() + SHRINK_TIMEOUT;
    let mut shrinker = Shrinker { scenario, error, find_failure, deadline, has_progress: true };
    while std::mem::take(&mut shrinker.has_progress) {
        for index in (0..shrinker.scenario.operations.len()).rev() {
            shrinker.try_change(|operations| drop(operations.remove(index)));
        }
        for index in 0..shrinker.scenario.operations.len() {
            shrinker.remove_events(index);
            shrinker.simplify_query(index);
        }
        shrinker.remove_properties();
    }
    (shrinker.scenario, shrinker.error)
}

impl<F: Fn(&Scenario) -> Option<Error>> Shrinker<F> {
    /// Keeps `change` if the scenario still fails with it, and returns whether it does.
    fn try_change(&mut self, change: impl FnOnce(&mut Vec<Operation>)) -> bool {
        if Instant::now() > self.deadline {
            return false;
        }
        let mut candidate = self.scenario.clone();
        change(&mut candidate.operations);
        let Some(error) = (self.find_failure)(&candidate) else { return false };
        (self.scenario, self.error, self.has_progress) = (candidate, error, true);
        true
    }

    fn remove_events(&mut self, index: usize) {
        let Operation::Commit(kind, mut events) = self.scenario.operations[index].clone() else { return };
        let mut chunk_length = events.len();
        while chunk_length > 0 && Instant::now() < self.deadline {
            for start in (0..events.len()).step_by(chunk_length).rev() {
                let remainder = [&events[..start], &events[events.len().min(start + chunk_length)..]].concat();
                if self.try_change(|operations| operations[index] = Operation::Commit(kind.clone(), remainder.clone()))
                {
                    events = remainder;
                }
            }
            chunk_length /= 2;
        }
    }

    fn simplify_query(&mut self, index: usize) {
        let Operation::Query(json, complete_until) = self.scenario.operations[index].clone() else { return };
        for candidate in list_smaller_values(&json) {
            if parse_query(&candidate.to_string(), &self.scenario.schema).is_ok()
                && self.try_change(|operations| operations[index] = Operation::Query(candidate, complete_until))
            {
                return self.simplify_query(index);
            }
        }
    }

    fn remove_properties(&mut self) {
        for property in self.scenario.schema.properties.clone() {
            let (mut operations, mut is_present) = (self.scenario.operations.clone(), false);
            for operation in &mut operations {
                if let Operation::Commit(_, events) = operation {
                    events.iter_mut().for_each(|event| is_present |= event.properties.remove(&property.name).is_some());
                }
            }
            if is_present {
                self.try_change(|old_operations| *old_operations = operations);
            }
        }
    }
}

/// Returns every value that `json` becomes when one field or list item, at any depth, is removed.
fn list_smaller_values(json: &Json) -> Vec<Json> {
    let mut values = Vec::new();
    match json {
        Json::Object(fields) => {
            for (name, field) in fields {
                let mut other_fields = fields.clone();
                other_fields.remove(name);
                values.push(other_fields.clone().into());
                for smaller_field in list_smaller_values(field) {
                    other_fields.insert(name.clone(), smaller_field);
                    values.push(other_fields.clone().into());
                }
            }
        }
        Json::Array(items) => {
            for (index, item) in items.iter().enumerate() {
                let replace_item =
                    |replacement: &[Json]| [&items[..index], replacement, &items[index + 1..]].concat().into();
                values.push(replace_item(&[]));
                values.extend(list_smaller_values(item).into_iter().map(|smaller_item| replace_item(&[smaller_item])));
            }
        }
        _ => {}
    }
    values
}

#[cfg(test)]
mod tests {
    use anyhow::Result;
    use userseq_model::{Event, QueryResult, Schema, Timestamp};

    use super::*;
    use crate::scenario::ScenarioSize;
    use crate::{CommitKind, ReferenceDataset, TestDataset};

    /// A dataset with a planted bug: a bulk load corrects nothing.
    #[derive(Default)]
    struct IgnoresCorrections(ReferenceDataset);

    impl TestDataset for IgnoresCorrections {
        fn commit(&mut self, schema: &Schema, kind: CommitKind, events: &[Event]) -> Result<()> {
            self.0.commit(schema, if kind == CommitKind::Bulk { CommitKind::Live } else { kind }, events)
        }

        fn begin_replacement(&mut self, schema: &Schema, range: &std::ops::Range<Timestamp>) -> Result<u64> {
            self.0.begin_replacement(schema, range)
        }

        fn compact(&mut self, schema: &Schema) -> Result<()> {
            self.0.compact(schema)
        }

        fn run_query(
            &mut self,
            schema: &Schema,
            json: &str,
            complete_until: Timestamp,
        ) -> Result<(QueryResult, Timestamp)> {
            self.0.run_query(schema, json, complete_until)
        }
    }

    #[test]
    fn finds_a_planted_bug_and_shrinks_it_to_a_few_operations() {
        let find_failure = |scenario: &Scenario| scenario.check(&mut IgnoresCorrections::default()).err();
        let mut scenarios = (0..50).map(|seed| Scenario::generate(seed, ScenarioSize::SMALL));
        let (error, scenario) = scenarios.find_map(|scenario| Some((find_failure(&scenario)?, scenario))).unwrap();
        let (scenario, _) = shrink_scenario(scenario, error, find_failure);
        assert!(scenario.to_string().lines().count() <= 10, "{scenario}");
    }
}
