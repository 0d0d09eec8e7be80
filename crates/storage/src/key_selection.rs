//! Selects the events that have one of a list of keys.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::{EventKey, HashRange};

use crate::{PackedColumn, Result, RunView, Snapshot};

/// The block index, type code and row of each selected event of a run.
type SelectedRows = Vec<(usize, u32, usize)>;

impl Snapshot {
    /// Returns the snapshot with only the events that have one of `keys`, which are sorted. Returns `None` if over
    /// `max_row_count` rows, hidden or not, have one.
    pub fn select_keys(&self, keys: &[EventKey], mut max_row_count: usize) -> Result<Option<Self>> {
        let mut views = Vec::new();
        for view in self.runs.iter() {
            let Some((rows, hash_range)) = view.find_key_rows(keys, max_row_count)? else { return Ok(None) };
            max_row_count -= rows.len();
            views.extend(hash_range.map(|hash_range| view.select_key_rows(rows, hash_range)).transpose()?);
        }
        Ok(Some(Self { runs: views.into(), ..self.clone() }))
    }
}

impl RunView {
    /// Returns the view with only `selected_rows`, whose users lie in `hash_range`.
    fn select_key_rows(&self, mut selected_rows: SelectedRows, hash_range: HashRange) -> Result<Self> {
        let mut mask = self.mask.as_deref().cloned().unwrap_or_default();
        selected_rows.sort_unstable();
        for block_index in self.run.find_block_indexes(hash_range) {
            let reader = self.run.open_transient_reader();
            let block = reader.read_block(block_index)?;
            for section in block.sections() {
                let entries = section.find_entries(block.find_users(hash_range)?)?;
                let rows = section.user_offsets()?.get_offset_range(entries);
                let first_index = selected_rows.partition_point(|row| *row < (block_index, section.type_code(), 0));
                let mut selected = selected_rows[first_index..].iter().peekable();
                let is_hidden = |row: &usize| selected.next_if_eq(&&(block_index, section.type_code(), *row)).is_none();
                mask.hide_rows(block_index, section, rows.filter(is_hidden));
            }
        }
        Ok(Self { hash_range, mask: Some(Arc::new(mask)), ..self.clone() })
    }

    /// Returns the rows, hidden or not, that have one of `keys`, and the range of their user hashes. Returns `None` if
    /// they exceed `max_row_count`.
    fn find_key_rows(
        &self,
        keys: &[EventKey],
        max_row_count: usize,
    ) -> Result<Option<(SelectedRows, Option<HashRange>)>> {
        let (first_time, last_time) = self.run.time_range();
        let keys = EventKey::find_range(keys, self.hash_range).iter().copied();
        let keys = &Vec::from_iter(keys.filter(|key| (first_time..=last_time).contains(&key.timestamp)));
        let (mut selected_rows, mut hashes) = (SelectedRows::new(), Vec::new());
        for block_index in self.run.find_block_indexes(self.hash_range) {
            let info = &self.run.blocks()[block_index];
            let keys = EventKey::find_range(keys, HashRange::new(info.first_hash, info.last_hash));
            if keys.is_empty() {
                continue;
            }
            let reader = self.run.open_reader();
            let block = reader.read_block(block_index)?;
            for user_keys in keys.chunk_by(|left, right| left.user_hash == right.user_hash) {
                let hash = user_keys[0].user_hash;
                for (user, section) in block
                    .find_users(HashRange::new(hash, hash))?
                    .flat_map(|user| block.sections().map(move |section| (user, section)))
                {
                    let rows = section.user_offsets()?.get_offset_range(section.find_entries(user..user + 1)?);
                    for key in user_keys.iter().take_while(|_| !rows.is_empty()) {
                        let matches = find_rows_at(section.timestamps()?, rows.clone(), key.timestamp);
                        if selected_rows.len() + matches.len() > max_row_count {
                            return Ok(None);
                        }
                        hashes.extend((!matches.is_empty()).then_some(hash));
                        selected_rows.extend(matches.map(|row| (block_index, section.type_code(), row)));
                    }
                }
            }
        }
        let bounds = hashes.iter().min().zip(hashes.iter().max());
        Ok(Some((selected_rows, bounds.map(|(first, last)| HashRange::new(*first, *last)))))
    }
}

/// Returns those of `rows`, which are sorted by `timestamps`, that have `timestamp`.
fn find_rows_at(timestamps: PackedColumn, rows: Range<usize>, timestamp: i64) -> Range<usize> {
    let start = timestamps.partition_point(rows.clone(), |time| time < timestamp);
    start..timestamps.partition_point(start..rows.end, |time| time <= timestamp)
}
