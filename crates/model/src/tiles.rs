//! Divides events into small *tiles* of users and time, whose checksums show what has changed between two snapshots.
//!
//! Backups store tiles and checksums. A change of the checksum only makes the next backup copy everything, but the tile of
//! an event must never change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{EventBatch, MICROS_PER_DAY, Timestamp, hash_row_values};

/// More tiles make an erasure cheaper to copy, and the checksums larger (`journal/backup.md`).
const TILES_PER_DAY: i64 = 16;

/// The events of one day in UTC whose user hashes have the same remainder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Tile(i64);

impl Tile {
    /// Returns the tile of an event.
    #[inline]
    pub fn from_event(user_hash: u64, timestamp: Timestamp) -> Self {
        Self(timestamp.div_euclid(MICROS_PER_DAY) * TILES_PER_DAY + (user_hash % TILES_PER_DAY as u64) as i64)
    }

    /// Returns the tile of `row`.
    pub fn from_row(batch: &EventBatch, row: usize) -> Self {
        Self::from_event(batch.user_ids.get(row).hash_user(), batch.timestamps[row])
    }

    /// Returns the tiles that have the times from `first_time` to `last_time`.
    pub fn find_range(first_time: Timestamp, last_time: Timestamp) -> std::ops::RangeInclusive<Self> {
        Self::from_event(0, first_time)..=Self::from_event(TILES_PER_DAY as u64 - 1, last_time)
    }
}

/// For each tile that has events: their number, and a checksum of their ids and values that ignores their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TileChecksums(pub BTreeMap<Tile, (u64, u64)>);

impl TileChecksums {
    /// Adds the events of `batch`.
    pub fn add_batch(&mut self, batch: &EventBatch) {
        for (row, hash) in hash_row_values(batch, |_, _, _| false).into_iter().enumerate() {
            self.add_tile(Tile::from_row(batch, row), (1, hash as u64));
        }
    }

    /// Adds the checksums of other events.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(tile, sums)| self.add_tile(tile, sums));
    }

    fn add_tile(&mut self, tile: Tile, (event_count, checksum): (u64, u64)) {
        let sums = self.0.entry(tile).or_default();
        *sums = (sums.0 + event_count, sums.1.wrapping_add(checksum));
    }

    /// Returns the number of events of all tiles.
    pub fn count_events(&self) -> u64 {
        self.0.values().map(|(event_count, _)| event_count).sum()
    }
}
