//! Finds the stored events that a key would merge if it were declared.

use userseq_model::{Coverage, DeclaredKey, HashRange, IdKind, KeyCollision, hash_event_type};

use super::{Fingerprint, IdentityReader, ValueHasher};
use crate::{Result, Snapshot};

/// About the number of fingerprints that are in memory together, unless one user has more rows.
const ROWS_PER_PASS: usize = 1 << 22;

impl Snapshot {
    /// Returns two events of the users in `range` that have the same user, timestamp, type and non-null `key`, if there are
    /// any. It reads only the users, the timestamps and the columns of the key.
    pub fn find_key_collision(&self, range: HashRange, key: &DeclaredKey) -> Result<Option<KeyCollision>> {
        let Some(range) = range.intersect(self.hash_range) else { return Ok(None) };
        let row_count: usize = self.runs.iter().map(|view| view.run.estimate_rows(range)).sum();
        for range in range.split(row_count.div_ceil(ROWS_PER_PASS).max(1)) {
            let mut fingerprints = Vec::new();
            self.visit_keyed_rows(range, key, |fingerprint, _| fingerprints.push(fingerprint))?;
            fingerprints.sort_unstable();
            let Some(pair) = fingerprints.windows(2).find(|pair| pair[0] == pair[1]) else { continue };
            let mut collision = None;
            self.visit_keyed_rows(range, key, |fingerprint, describe_row| {
                if fingerprint == pair[0] {
                    collision.get_or_insert_with(describe_row);
                }
            })?;
            return Ok(collision);
        }
        Ok(None)
    }

    /// Returns the events of the users in `range` whose `key` is null.
    pub fn find_keyless_rows(&self, range: HashRange, key: &DeclaredKey) -> Result<Coverage> {
        let mut coverage = Coverage::default();
        self.visit_entries(range, |section, _, rows| {
            let (identities, timestamps) = (IdentityReader::new(section, key), section.timestamps()?);
            let type_hash = hash_event_type(identities.rows.get_event_type(0));
            for row in rows {
                if !identities.has_key(row)? {
                    let id = identities.rows.columns.read_event_id(identities.rows.container, row)?;
                    let kind = if id.to_generated().is_some() { IdKind::Generated } else { IdKind::EventId };
                    coverage.insert_row(type_hash, kind, timestamps.get(row));
                }
            }
            Ok(())
        })?;
        Ok(coverage)
    }

    /// Calls `visit` with a hash of the whole identity of each visible row whose key is not null.
    fn visit_keyed_rows(
        &self,
        range: HashRange,
        key: &DeclaredKey,
        mut visit: impl FnMut(Fingerprint, &dyn Fn() -> KeyCollision),
    ) -> Result<()> {
        self.visit_entries(range, |section, user_id, rows| {
            let identities = IdentityReader::new(section, key);
            if identities.key_columns.is_empty() {
                return Ok(());
            }
            let (user_text, event_type, timestamps) =
                (user_id.to_string(), identities.rows.get_event_type(0), section.timestamps()?);
            for row in rows {
                let Some([low, high]) = identities.read_key(row)? else { continue };
                let (timestamp, mut hasher) = (timestamps.get(row), ValueHasher::default());
                hasher.add_text(&user_text);
                hasher.add_text(event_type);
                hasher.add_number(timestamp.into());
                hasher.add_number(i128::from(high) << 64 | i128::from(low));
                visit(hasher.finish(), &|| KeyCollision {
                    user_id: user_id.into(),
                    timestamp,
                    event_type: event_type.into(),
                });
            }
            Ok(())
        })
    }
}
