//! The guarantees on acknowledgements.

use userseq_reference::CommitKind;

use super::{Guarantee, History, Violation};

pub(super) fn check_writes(history: &History) -> Vec<Violation> {
    let mut violations = Vec::new();
    let mut report = |guarantee, message| violations.push(Violation { guarantee, message });
    let mut writes: Vec<_> = history.iter_acknowledged().collect();
    writes.sort_by_key(|(_, acknowledgement)| acknowledgement.sequence);
    // Among the writes with a lower sequence, the one that was sent last: its send time and sequence.
    let mut last_sent = None;
    for (index, (write, first)) in writes.iter().enumerate() {
        let sequence = first.sequence;
        let row_count: u64 = match &write.kind {
            CommitKind::Table(content) => content.rows.len() as u64,
            _ => write.batches.iter().map(|batch| batch.len() as u64).sum(),
        };
        if write.acknowledgements.iter().any(|other| (other.sequence, other.event_count) != (sequence, row_count)) {
            let message = format!("a write of {row_count} rows was acknowledged with {:?}", write.acknowledgements);
            report(Guarantee::OneSequencePerWrite, message);
        }
        if index > 0 && writes[index - 1].1.sequence == sequence {
            report(Guarantee::OneSequencePerWrite, format!("two writes have sequence {sequence}"));
        }
        if let Some((_, lower_sequence)) = last_sent.filter(|(sent_at, _)| *sent_at > first.received_at) {
            let message = format!("sequence {lower_sequence} was sent after sequence {sequence} was acknowledged");
            report(Guarantee::CommitOrder, message);
        }
        for start in &history.replacement_starts {
            let is_in_base = sequence <= start.base_sequence;
            if is_in_base && write.sent_at > start.received_at || !is_in_base && first.received_at < start.sent_at {
                let message = format!("sequence {sequence} is on the wrong side of {start:?}");
                report(Guarantee::ReplacedSnapshot, message);
            }
        }
        last_sent = last_sent.max(Some((write.sent_at, sequence)));
    }
    violations
}
