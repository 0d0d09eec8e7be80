//! Checks the record of a dataset against the reference engine.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use userseq_cluster::Node;
use userseq_model::{Event, OwnedId};
use userseq_reference::Dataset;

use super::Client;

impl Client {
    /// Checks every acknowledgement and answer. No write may be pending, since its sequence is not known.
    pub(crate) fn check_history(&self) -> Result<()> {
        let record = self.record.lock();
        let violations = record.history.find_violations();
        if let Some(violation) = violations.first() {
            bail!("{:?} is violated ({} violations): {}", violation.guarantee, violations.len(), violation.message);
        }
        ensure!(record.unexpected_errors.is_empty(), "a valid request failed: {}", record.unexpected_errors[0]);
        Ok(())
    }

    /// Compares an export through machine `index` with the reference, event by event. A node exports from its own
    /// replicas where it has them, so doing this on every machine reads every replica.
    pub(crate) async fn audit_events(&self, index: usize) -> Result<()> {
        let dataset = self.dataset;
        let export = |node: Node| async move {
            let (mut export, mut events) = (node.export(dataset, None).await?, Vec::new());
            while let Some(batch) = export.read_batch().await? {
                events.extend(batch.iter_events());
            }
            Ok((export.snapshot(), events))
        };
        let (snapshot, events) = self.call(index, export).await?;
        let commits = self.record.lock().history.list_commits();
        let mut surplus_counts: HashMap<Event, i64> = HashMap::new();
        let expected_events = Dataset::replay(&self.domain.schema, &commits);
        for (mut event, count) in expected_events
            .iter_events(snapshot)
            .map(|event| (event, -1))
            .chain(events.into_iter().map(|event| (event, 1)))
        {
            if let OwnedId::Derived(occurrence) = &mut event.event_id {
                // The reference does not number identical rows. Their count is still compared.
                *occurrence = 0;
            }
            *surplus_counts.entry(event).or_default() += count;
        }
        surplus_counts.retain(|_, count| *count != 0);
        match surplus_counts.iter().map(|(event, count)| format!("{count:+} of {event:?}")).min() {
            Some(example) => {
                bail!("machine {index} exports {} wrong events at snapshot {snapshot}: {example}", surplus_counts.len())
            }
            None => Ok(()),
        }
    }

    /// Returns the numbers of acknowledged writes and of answered queries.
    pub(crate) fn count_operations(&self) -> (usize, usize) {
        let history = &self.record.lock().history;
        (history.iter_acknowledged().count(), history.reads.len())
    }
}
