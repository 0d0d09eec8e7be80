//! Decides which warnings about unknown event types an answer must have, and which it must not.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use userseq_model::{Event, EventBatch, Schema};
use userseq_reference::{Commit, Dataset};
use userseq_testkit::{CommitKind, parse_query};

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

    /// A type that no commit has must get a warning, and one that the snapshot has must not. A type that only deleted
    /// events or later commits have may get one, depending on the merges so far.
    pub fn check_warnings(&self, case: &QueryCase, warnings: &[String]) -> Result<()> {
        let query = parse_query(&case.json, &case.schema)?;
        let names: BTreeSet<&String> =
            query.list_matchers().into_iter().flat_map(|matcher| matcher.event_types.iter().flatten()).collect();
        let mut expected = Vec::new();
        for name in names {
            let warning = format!("the dataset has no events of type {name:?}");
            let is_committed = self.types_by_sequence.values().any(|types| types.contains(name));
            let is_visible = self.types_by_sequence.get(&case.sequence).is_some_and(|types| types.contains(name));
            if !is_committed || !is_visible && warnings.contains(&warning) {
                expected.push(warning);
            }
        }
        ensure!(warnings == expected, "warnings are {warnings:?}, expected {expected:?}");
        Ok(())
    }
}
