//! Checks the reference against a literal, exhaustive reading of `docs/queries.md` on tiny datasets.

mod analyses;
mod attribution;
mod definitions;
mod derived;
mod flows;
mod funnel;
mod markov;

use std::collections::HashSet;
use std::ops::Range;

use anyhow::Result;
use userseq_model::{DeclaredKey, DeletionFilter, Event, OwnedId, QueryResult, Schema, Timestamp};
use userseq_testkit::scenario::{ScenarioSize, check_random_scenarios};
use userseq_testkit::{CommitKind, TestDataset, parse_query};

/// The current events.
#[derive(Default)]
struct BruteForce {
    events: Vec<Event>,
    /// The events at the beginning of the last replacement.
    base_events: Vec<Event>,
    tables: derived::Tables,
    key: DeclaredKey,
}

/// Returns `event` without what does not identify it.
fn get_identity(event: &Event, key: &DeclaredKey) -> Event {
    let mut identity = event.clone();
    identity.properties.retain(|name, _| key.get_names().contains(name));
    if key.is_empty() || identity.properties.len() < key.get_names().len() {
        identity.properties.clear();
    } else {
        identity.event_id = OwnedId::MISSING;
    }
    identity
}

impl TestDataset for BruteForce {
    fn commit(&mut self, _schema: &Schema, kind: CommitKind, rows: &[Event]) -> Result<()> {
        let key = self.key.clone();
        let get_identity = |event: &Event| get_identity(event, &key);
        self.events.retain(|event| match &kind {
            CommitKind::Live | CommitKind::Bulk | CommitKind::Table(_) | CommitKind::Key(_) => true,
            CommitKind::Deletion(DeletionFilter::Users(ids)) => !ids.contains(&event.user_id.as_id().to_string()),
            CommitKind::Deletion(DeletionFilter::Before(cutoff)) => event.timestamp >= *cutoff,
            CommitKind::Deletion(DeletionFilter::Events(selection)) => {
                !selection.range().contains(&event.timestamp) || !definitions::is_match(selection.matcher(), event)
            }
            CommitKind::Replacement { range, .. } => {
                !range.contains(&event.timestamp)
                    || self.base_events.iter().all(|other| get_identity(other) != get_identity(event))
            }
        });
        match &kind {
            CommitKind::Table(content) => drop(self.tables.insert(content.table.name.clone(), content.clone())),
            CommitKind::Deletion(DeletionFilter::Users(ids)) => {
                let user_tables = self.tables.values_mut().filter(|content| content.table.key == "user_id");
                user_tables.for_each(|content| content.rows.retain(|key, _| !ids.contains(key)));
            }
            CommitKind::Key(key) => self.key = key.clone(),
            _ => {}
        }
        let mut identities_in_commit = HashSet::new();
        let is_kept = |name: &String| {
            !key.get_names().contains(name) && rows.iter().all(|row| !row.properties.contains_key(name))
        };
        for mut event in rows.iter().cloned() {
            let identity = get_identity(&event);
            let is_first_copy = identities_in_commit.insert(identity.clone());
            match self.events.iter_mut().find(|stored| get_identity(stored) == identity) {
                None => self.events.push(event),
                Some(stored) if kind != CommitKind::Live && is_first_copy => {
                    event.properties.extend(stored.properties.clone().into_iter().filter(|(name, _)| is_kept(name)));
                    if event.event_id.as_id().is_generated() && !stored.event_id.as_id().is_generated() {
                        event.event_id = stored.event_id.clone();
                    }
                    *stored = event;
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    fn begin_replacement(&mut self, _schema: &Schema, _range: &Range<Timestamp>) -> Result<u64> {
        self.base_events = self.events.clone();
        Ok(0)
    }

    fn compact(&mut self, _schema: &Schema) -> Result<()> {
        Ok(())
    }

    fn run_query(
        &mut self,
        schema: &Schema,
        json: &str,
        complete_until: Timestamp,
    ) -> Result<(QueryResult, Timestamp)> {
        let query = parse_query(json, schema)?;
        let users = definitions::list_users(schema, &query, &self.events, &self.tables);
        Ok((analyses::run_query(&query, &users, complete_until), complete_until))
    }
}

#[test]
fn the_reference_agrees_with_an_exhaustive_search() {
    check_random_scenarios(ScenarioSize::TINY, 1_500, |_| Ok(BruteForce::default()));
}

#[test]
fn the_reference_agrees_with_an_exhaustive_search_under_a_declared_key() {
    check_random_scenarios(ScenarioSize::TINY.with_key(), 500, |_| Ok(BruteForce::default()));
}
