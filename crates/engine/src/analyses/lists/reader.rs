//! Decodes pieces into an [`EventList`].

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;

use super::EventList;
use super::merge::Runs;
use crate::memory::{abort_if_cancelled, charge_large_buffer, sort_charged};
use crate::scan::simd::vectorize;
use crate::scan::{ChunkBuffer, EventRef, Grouper, NEVER, Piece, Plan, Series};

/// The optional columns of an [`EventList`].
pub(crate) struct Columns<'a> {
    pub has_ids: bool,
    pub has_values: bool,
    /// Gives the groups.
    pub grouper: Option<&'a mut Grouper>,
    /// The events from this time on get group 0.
    pub grouped_until: Timestamp,
}

impl Default for Columns<'_> {
    fn default() -> Self {
        Self { has_ids: false, has_values: false, grouper: None, grouped_until: NEVER }
    }
}

#[derive(Clone)]
pub(crate) struct ListReader {
    pub key_grouper: Grouper,
    rows: ChunkBuffer<u32>,
    runs: Runs,
    /// The indexes of the pieces of a series, by event type.
    piece_order: Vec<usize>,
}

impl ListReader {
    pub fn new(plan: &Arc<Plan>) -> Self {
        let (rows, runs, piece_order) = Default::default();
        Self { key_grouper: Grouper::for_key(plan, size_of::<u32>()), rows, runs, piece_order }
    }

    /// Sets `list` to the events of `series` in `times`. Those that share a timestamp are in no particular order.
    pub fn read_list(&mut self, series: Series, times: &Range<Timestamp>, mut columns: Columns, list: &mut EventList) {
        for piece in series.pieces {
            self.add_rows(piece, piece.find_rows(times), &mut columns);
        }
        self.finish_list(list);
    }

    /// Sets `list` to the events of `series`, in event order. `add_piece` passes their rows to [`Self::add_rows`],
    /// with the ids if its last argument is true.
    #[inline]
    pub fn read_ordered_list<'a>(
        &mut self,
        series: Series<'a>,
        list: &mut EventList,
        mut add_piece: impl FnMut(&mut Self, &Piece<'a>, bool),
    ) {
        let (mut order, pieces) = (std::mem::take(&mut self.piece_order), series.pieces);
        order.splice(.., 0..pieces.len());
        order.sort_unstable_by_key(|index| (pieces[*index].source.type_id, pieces[*index].first_time));
        let needs_ids = order.array_windows().any(|indexes| {
            let [left, right] = indexes.map(|index| &pieces[index]);
            left.source.type_id == right.source.type_id && left.last_time >= right.first_time
        });
        order.iter().for_each(|index| add_piece(self, &pieces[*index], needs_ids));
        self.piece_order = order;
        self.finish_list(list);
        if needs_ids && list.has_ties() {
            sort_ties(list, series);
        }
    }

    /// Adds the matches among `rows` of `piece` to the next list, and returns a list that ends with them.
    pub fn add_rows(&mut self, piece: &Piece, rows: Range<usize>, columns: &mut Columns) -> &mut EventList {
        let list = self.runs.select_run(if rows.is_empty() { NEVER } else { piece.get_event(rows.start).time });
        let grouped_end = piece.seek(columns.grouped_until).max(rows.start).min(rows.end);
        for (rows, is_grouped) in [(rows.start..grouped_end, true), (grouped_end..rows.end, false)] {
            piece.for_each_chunk(rows, |chunk| {
                chunk.decode_column(&chunk.source.timestamps, list.times.append(chunk.len()));
                if columns.has_ids {
                    let first_id = EventRef { source: chunk.source, row: 0, time: 0 }.id() as i64;
                    let pairs = list.ids.append(chunk.len()).iter_mut().zip(chunk.read_rows(0, &mut self.rows));
                    vectorize(
                        #[inline(always)]
                        || pairs.for_each(|(id, row)| *id = first_id + i64::from(*row)),
                    );
                }
                if columns.has_values {
                    list.values.extend_from_slice(self.key_grouper.read_groups(chunk).as_slice());
                }
                match &mut columns.grouper {
                    Some(grouper) if is_grouped => list.groups.extend_from_slice(grouper.read_groups(chunk).as_slice()),
                    Some(_) => list.groups.append(chunk.len()).fill(0),
                    None => {}
                }
            });
        }
        list
    }

    /// Sets `list` to the events of [`Self::add_rows`]. Those that share a timestamp keep their order.
    #[inline]
    pub fn finish_list(&mut self, list: &mut EventList) {
        self.runs.merge_into(list);
    }

    /// Sets `list` to `events`, which ascend in time.
    pub fn read_events<'a>(
        &mut self,
        events: impl Iterator<Item = EventRef<'a>>,
        mut columns: Columns,
        list: &mut EventList,
    ) {
        list.clear();
        for event in events {
            list.times.append(1)[0] = event.time;
            if columns.has_ids {
                list.ids.append(1)[0] = event.id() as i64;
            }
            if columns.has_values {
                list.values.append(1)[0] = self.key_grouper.get_group(&event) as u32;
            }
            if let Some(grouper) = &mut columns.grouper {
                list.groups.append(1)[0] = grouper.get_group(&event) as u32;
            }
        }
        list.pad_times();
    }

    pub fn memory_bytes(&self) -> usize {
        self.key_grouper.memory_bytes() + self.runs.memory_bytes()
    }
}

/// Puts the events of `list` that share a timestamp in event order. They belong to `series`.
fn sort_ties(list: &mut EventList, series: Series) {
    fn permute<T: Copy>(column: &mut [T], start: usize, order: &[usize]) {
        if !column.is_empty() {
            let values = Vec::from_iter(order.iter().map(|index| column[*index]));
            column[start..][..order.len()].copy_from_slice(&values);
        }
    }
    let mut end = 0;
    while let Some(&time) = list.times.get(end) {
        let start = end;
        end += list.times[start..].iter().take_while(|other| **other == time).count();
        let ids = &list.ids[start..end];
        if !ids.is_sorted() || ids[0] >> u32::BITS != ids[ids.len() - 1] >> u32::BITS {
            let _charge = charge_large_buffer((end - start) * size_of::<(EventRef, usize)>());
            let get_event = |index| {
                abort_if_cancelled();
                (list.get_event(index, series), index)
            };
            let mut events = Vec::from_iter((start..end).map(get_event));
            sort_charged(&mut events, |left, right| left.0.compare(&right.0));
            let order = Vec::from_iter(events.into_iter().map(|(_, index)| index));
            permute(&mut list.ids, start, &order);
            for column in [&mut list.values, &mut list.groups, &mut list.tags] {
                permute(column, start, &order);
            }
        }
    }
}
