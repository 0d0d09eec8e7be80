//! Finds the events that share a user, a type and an id, and so differ only in their timestamps.

use std::hash::BuildHasher;

use userseq_model::{DeclaredKey, EventPosition, HashRange, RepeatedIds, format_timestamp};

use crate::identity::{IdentityReader, RowIdentity};
use crate::{Result, Snapshot};

/// About the number of hashes that are in memory together, unless one user has more rows.
const ROWS_PER_PASS: usize = 1 << 22;

impl Snapshot {
    /// Counts the repeated ids of the first users in `range`, who have about `max_event_count` events. It reads only users,
    /// timestamps, ids and the columns of `key`.
    pub fn count_repeated_ids(&self, range: HashRange, key: &DeclaredKey, max_event_count: u64) -> Result<RepeatedIds> {
        let mut counts = RepeatedIds::default();
        let row_count: usize = self.runs.iter().map(|view| view.run.estimate_rows(range)).sum();
        for range in range.split(row_count.div_ceil((max_event_count as usize).clamp(1, ROWS_PER_PASS)).max(1)) {
            let mut hashes = Vec::new();
            self.visit_id_hashes(range, key, |hash, _| hashes.push(hash))?;
            hashes.sort_unstable();
            let mut repeated_hashes =
                hashes.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).peekable();
            if let Some(&repeated_hash) = repeated_hashes.peek().filter(|_| counts.example.is_none()) {
                let mut positions = Vec::new();
                self.visit_id_hashes(range, key, |hash, get_position| {
                    positions.extend((hash == repeated_hash && positions.len() < 2).then(get_position));
                })?;
                positions.sort_by_key(|position| position.timestamp);
                counts.example = Some(format!("{} and at {}", positions[0], format_timestamp(positions[1].timestamp)));
            }
            counts.event_count += repeated_hashes.count() as u64;
            counts.checked_event_count += self.count_events_in(range)?;
            if counts.checked_event_count >= max_event_count {
                break;
            }
        }
        Ok(counts)
    }

    /// Calls `visit` with a hash of the user, the type and the id of each visible row whose id is not generated.
    fn visit_id_hashes(
        &self,
        range: HashRange,
        key: &DeclaredKey,
        mut visit: impl FnMut(u64, &dyn Fn() -> EventPosition),
    ) -> Result<()> {
        let hasher = foldhash::quality::FixedState::default();
        self.visit_entries(range, |section, user_id, rows| {
            let (identities, timestamps) = (IdentityReader::new(section, key), section.timestamps()?);
            let event_type = identities.rows.get_event_type(0);
            let entry_hash = hasher.hash_one((user_id, event_type));
            for row in rows {
                let identity = identities.read(row)?;
                let get_position = || EventPosition {
                    user_id: user_id.into(),
                    timestamp: timestamps.get(row),
                    event_type: event_type.into(),
                };
                if !matches!(identity, RowIdentity::Generated(_)) {
                    visit(hasher.hash_one((entry_hash, identity)), &get_position);
                }
            }
            Ok(())
        })
    }
}
