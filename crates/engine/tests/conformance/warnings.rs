//! Decides which warnings about unknown event types and absent properties an answer must have, and which it must not.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use rand::seq::IteratorRandom;
use serde_json::json;
use userseq_model::{Event, EventBatch, QueryResult, Schema};
use userseq_reference::{Commit, Dataset};
use userseq_testkit::{CommitKind, parse_query};

use crate::StoredDataset;
use crate::scatter::QueryCase;

/// The event types of each snapshot of a dataset.
#[derive(Default)]
pub struct EventTypeHistory {
    commits: Vec<Commit>,
    types_by_sequence: BTreeMap<u64, BTreeSet<String>>,
}

impl EventTypeHistory {
    pub fn add_commit(&mut self, sequence: u64, schema: &Schema, kind: &CommitKind, events: &[Event]) {
        self.commits.push(Commit {
            sequence,
            kind: kind.clone(),
            batches: vec![EventBatch::from_events(schema, events)],
        });
        let names = if matches!(kind, CommitKind::Live | CommitKind::Bulk) {
            let earlier_names = self.types_by_sequence.values().next_back().into_iter().flatten();
            earlier_names.chain(events.iter().map(|event| &event.event_type)).cloned().collect()
        } else {
            Dataset::replay(schema, &self.commits).list_event_types(sequence).into_iter().map(str::to_owned).collect()
        };
        self.types_by_sequence.insert(sequence, names);
    }

    /// Exactly the types that the snapshot lacks must get a warning.
    pub fn check_warnings(&self, case: &QueryCase, warnings: &[String]) -> Result<()> {
        let query = parse_query(&case.json, &case.schema)?;
        let names: BTreeSet<&String> =
            query.list_matchers().into_iter().flat_map(|matcher| matcher.event_types.iter().flatten()).collect();
        let mut expected = Vec::new();
        for name in names {
            let warning = format!("the dataset has no events of type {name:?}");
            let is_visible = self.types_by_sequence.get(&case.sequence).is_some_and(|types| types.contains(name));
            if !is_visible {
                expected.push(warning);
            }
        }
        ensure!(warnings == expected, "warnings are {warnings:?}, expected {expected:?}");
        Ok(())
    }
}

impl StoredDataset {
    /// Checks, for a random type and property, that the warning appears exactly if no event of the snapshot has both.
    pub fn check_property_warning(&mut self, case: &QueryCase) -> Result<()> {
        let event_types = self.event_types.types_by_sequence.get(&case.sequence).into_iter().flatten();
        let event_type = event_types.choose(&mut self.random);
        let Some((event_type, property)) = event_type.zip(case.schema.properties.iter().choose(&mut self.random))
        else {
            return Ok(());
        };
        let events = json!({"event": event_type, "where": [{"property": property.name, "op": "is_not_null"}]});
        let json = json!({"type": "count", "events": events}).to_string();
        let answer =
            self.query_layouts(&QueryCase { json, schema: case.schema.clone(), tables: case.tables.clone(), ..*case })?;
        let QueryResult::Count { rows, .. } = &answer.result else { unreachable!("the query is a count") };
        ensure!(answer.warnings.len() == usize::from(rows[0].events == 0), "{events} gives {answer:?}");
        Ok(())
    }
}
