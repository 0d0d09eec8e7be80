//! The idempotency keys of the last hour. Only voters store them: 24 bytes each, 130 MB at 1,500 batches a second.
//!
//! Invariant: a key is kept for at least [`RETENTION`] of the catalog's clock, which no wall clock can advance.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use userseq_runtime::frame::{self, FrameError};

use crate::state::is_key_used;
use crate::{CommitKey, CommitSegments, IdempotencyKey, Sequence};

const RETENTION: Duration = Duration::from_secs(3600);
const GENERATION_DURATION: Duration = Duration::from_secs(180);

/// New keys collect in a tree, which becomes a sorted array every [`GENERATION_DURATION`] and later expires whole.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct KeyTable {
    open: OrdMap<IdempotencyKey, Sequence>,
    opened_at: Duration,
    /// Oldest first.
    pub sealed: VecDeque<Arc<Generation>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Generation {
    pub sealed_at: Duration,
    sorted_keys: Vec<(IdempotencyKey, Sequence)>,
}

impl Generation {
    /// Decodes a compact frame.
    pub fn decode(bytes: &[u8]) -> Result<Arc<Self>, FrameError> {
        let mut generation: Self = frame::decode(bytes)?;
        generation.sorted_keys.shrink_to_fit();
        Ok(Arc::new(generation))
    }
}

impl KeyTable {
    /// Marks the batches of `command` whose keys were used before.
    pub fn resolve(&self, command: &mut CommitSegments) {
        for batch in command.segments.iter_mut().flat_map(|segment| &mut segment.batches) {
            batch.first_sequence = self.find_repeated_reply(batch.key);
        }
    }

    /// Returns the reply to a batch with `key`, if its name was used before.
    pub fn find_repeated_reply(&self, key: CommitKey) -> Option<Sequence> {
        key.find_repeated_reply(|range| self.find_first_use(range))
    }

    /// Remembers the new keys of a resolved `command` that returned `reply`.
    pub fn record(&mut self, command: &CommitSegments, reply: &[Vec<Sequence>]) {
        let batches = command.segments.iter().flat_map(|segment| &segment.batches);
        for (batch, sequence) in batches.zip(reply.iter().flatten()) {
            if let (Some(key), None) = (batch.key.get_recorded_key(), batch.first_sequence)
                && is_key_used(*sequence)
            {
                self.open.insert(key, *sequence);
                if let CommitKey::BoundToBody { body_keys, .. } = batch.key {
                    self.open.extend(body_keys.map(|key| (key, *sequence)));
                }
            }
        }
    }

    pub fn advance_clock(&mut self, clock: Duration) {
        if clock >= self.opened_at + GENERATION_DURATION {
            if !self.open.is_empty() {
                let sorted_keys = std::mem::take(&mut self.open).into_iter().collect();
                self.sealed.push_back(Arc::new(Generation { sealed_at: clock, sorted_keys }));
            }
            self.sealed.retain(|generation| clock <= generation.sealed_at + RETENTION);
            self.opened_at = clock;
        }
    }

    fn find_first_use(&self, range: RangeInclusive<IdempotencyKey>) -> Option<(IdempotencyKey, Sequence)> {
        let find_sealed = |generation: &Arc<Generation>| {
            let index = generation.sorted_keys.partition_point(|(key, _)| key < range.start());
            generation.sorted_keys.get(index).copied().filter(|(key, _)| range.contains(key))
        };
        let open_entry = self.open.range(range.clone()).next().map(|(key, sequence)| (*key, *sequence));
        open_entry.or_else(|| self.sealed.iter().find_map(find_sealed))
    }
}
