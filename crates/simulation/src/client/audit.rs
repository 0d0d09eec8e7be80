//! Checks the record of a dataset against the reference engine.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use userseq_cluster::Node;
use userseq_model::{Event, OwnedId};
use userseq_reference::Dataset;

use super::Client;

/// Every event that one machine exported.
pub(super) struct Export {
    machine_index: usize,
    snapshot: u64,
    events: Vec<Event>,
}

impl Client {
    /// Records an export through machine `index`. A node exports from its own replicas where it has them, so doing
    /// this on every machine reads every replica.
    pub(crate) async fn export(&self, index: usize) -> userseq_model::Result<()> {
        let dataset = self.dataset;
        let read_events = |node: Node| async move {
            let (mut export, mut events) = (node.export(dataset, None).await?, Vec::new());
            while let Some(batch) = export.read_batch().await? {
                events.extend(batch.iter_events());
            }
            Ok(Export { machine_index: index, snapshot: export.snapshot(), events })
        };
        let export = self.call(index, read_events).await?;
        self.record.lock().exports.push(export);
        Ok(())
    }

    /// Checks every acknowledgement, answer and export. No write may be pending, since its sequence is not known.
    pub(crate) fn check_history(&self) -> Result<()> {
        let record = self.record.lock();
        let violations = record.history.find_violations();
        if let Some(violation) = violations.first() {
            bail!("{:?} is violated ({} violations): {}", violation.guarantee, violations.len(), violation.message);
        }
        let commits = record.history.list_commits();
        let reference = Dataset::replay(&self.domain.schema, &commits);
        record.exports.iter().try_for_each(|export| check_export(export, &reference))?;
        ensure!(record.unexpected_errors.is_empty(), "a valid request failed: {}", record.unexpected_errors[0]);
        Ok(())
    }

    /// Returns the size of the record.
    pub(crate) fn count_operations(&self) -> [(&'static str, usize); 3] {
        let record = self.record.lock();
        [
            ("acknowledged writes", record.history.iter_acknowledged().count()),
            ("checked answers", record.history.reads.len()),
            ("checked exports", record.exports.len()),
        ]
    }
}

fn check_export(Export { machine_index, snapshot, events }: &Export, reference: &Dataset) -> Result<()> {
    let mut surplus_counts: HashMap<Event, i64> = HashMap::new();
    let expected_events = reference.iter_events(*snapshot).map(|event| (event, -1));
    for (mut event, count) in expected_events.chain(events.iter().map(|event| (event.clone(), 1))) {
        if let OwnedId::Derived(occurrence) = &mut event.event_id {
            // The reference does not number identical rows. Their count is still compared.
            *occurrence = 0;
        }
        *surplus_counts.entry(event).or_default() += count;
    }
    surplus_counts.retain(|_, count| *count != 0);
    let Some(example) = surplus_counts.iter().map(|(event, count)| format!("{count:+} of {event:?}")).min() else {
        return Ok(());
    };
    bail!("machine {machine_index} exported {} wrong events at snapshot {snapshot}: {example}", surplus_counts.len())
}
