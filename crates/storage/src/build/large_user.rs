//! Reads a user that exceeds a block as time slices, so that a bot of any size needs the memory of one block.

use std::ops::{Range, RangeInclusive};

use userseq_model::HashRange;

use super::source::{RowGroup, Source};
use crate::{PackedColumn, Result, RunReader, StoredId};

/// The number of timestamps that are sampled for each time slice.
const SAMPLES_PER_TIME_SLICE: usize = 1024;

/// Consecutive rows of one user in a source.
pub(super) struct UserRows<'a> {
    pub hash: u64,
    pub id: StoredId<'a>,
    pub group: RowGroup<'a>,
    pub type_codes: PackedColumn<'a>,
    timestamps: PackedColumn<'a>,
    /// A column, and its values that mark a row as hidden.
    hidden: Option<(PackedColumn<'a>, &'a [u32])>,
    rows: Range<usize>,
    /// Bounds on the timestamps of `rows`.
    time_range: (i64, i64),
}

impl UserRows<'_> {
    /// Returns the visible rows whose timestamp is in `window`.
    pub fn select_rows(&self, window: &RangeInclusive<i64>) -> Vec<usize> {
        if self.time_range.0 > *window.end() || self.time_range.1 < *window.start() {
            return Vec::new();
        }
        // Whether a row is in the window is unpredictable, so every row is written and only those inside are kept.
        let (mut selected, mut count) = (vec![0; self.rows.len()], 0);
        for row in self.rows.clone() {
            let timestamp = self.timestamps.get(row);
            selected[count] = row;
            count += usize::from((*window.start() <= timestamp) & (timestamp <= *window.end()));
        }
        selected.truncate(count);
        if let Some((column, hidden_values)) = self.hidden {
            selected.retain(|&row| !hidden_values.contains(&(column.get(row) as u32)));
        }
        selected
    }
}

/// Lists the rows of `source` whose user has the hash `hash`. `reader` is the result of [`Source::open_run_reader`].
pub(super) fn list_user_rows<'a>(
    source: &Source<'a>,
    reader: Option<&'a RunReader>,
    hash: u64,
) -> Result<Vec<UserRows<'a>>> {
    let Some(range) = source.hash_range().intersect(HashRange::new(hash, hash)) else { return Ok(Vec::new()) };
    let mut parts = Vec::new();
    match *source {
        Source::Slice { slice, excluded_origins, .. } => {
            let (container, footer) = (&*slice.container, &*slice.footer);
            let (users, group) = (slice.read_users()?, RowGroup::from_slice(slice));
            let origins = container.read_column(&footer.rows.origins)?;
            for user in users.find(range) {
                parts.push(UserRows {
                    hash,
                    id: users.ids.get(user),
                    group,
                    type_codes: container.read_column(&footer.type_codes)?,
                    timestamps: container.read_column(&footer.rows.timestamps)?,
                    hidden: (!excluded_origins.is_empty()).then_some((origins, excluded_origins)),
                    rows: group.find_rows(user..user + 1)?,
                    time_range: (i64::MIN, i64::MAX),
                });
            }
        }
        Source::Run { view, .. } => {
            let blocks = reader.into_iter().flat_map(|reader| reader.find_blocks(range));
            for (block, section) in blocks.flat_map(|block| block.sections().map(move |section| (block, section))) {
                let group = RowGroup::from_section(section);
                for entry in section.find_entries(block.find_users(range)?)? {
                    parts.push(UserRows {
                        hash,
                        id: block.user_ids()?.get(section.user_indexes()?.get(entry) as usize),
                        group,
                        type_codes: PackedColumn::constant(section.row_count(), section.type_code().into()),
                        timestamps: section.timestamps()?,
                        hidden: view.hidden_rows(block.index(), section.type_code()).map(|hidden| (hidden, &[1][..])),
                        rows: group.find_rows(entry..entry + 1)?,
                        time_range: (section.first_timestamps()?.get(entry), section.last_timestamps()?.get(entry)),
                    });
                }
            }
        }
    }
    Ok(parts)
}

/// Returns ascending windows that tile all time and hold about `slice_rows` of the rows each. If several users share
/// the hash there is one window, because their slices must not interleave.
pub(super) fn choose_time_windows<'a>(
    parts: impl Iterator<Item = &'a UserRows<'a>> + Clone,
    slice_rows: usize,
) -> Vec<RangeInclusive<i64>> {
    let stride = slice_rows.div_ceil(SAMPLES_PER_TIME_SLICE);
    let sample_part = |part: &'a UserRows| part.rows.clone().step_by(stride).map(|row| part.timestamps.get(row));
    let mut samples: Vec<i64> = parts.clone().flat_map(sample_part).collect();
    samples.sort_unstable();
    let is_one_user = parts.clone().zip(parts.clone().skip(1)).all(|(left, right)| left.id == right.id);
    let slice_count =
        if is_one_user { parts.map(|part| part.rows.len()).sum::<usize>().div_ceil(slice_rows) } else { 1 };
    let mut starts = vec![i64::MIN];
    starts.extend((1..slice_count).map(|index| samples[index * samples.len() / slice_count]));
    starts.dedup();
    let ends = starts[1..].iter().map(|start| start - 1).chain([i64::MAX]);
    starts.iter().zip(ends).map(|(&start, end)| start..=end).collect()
}
