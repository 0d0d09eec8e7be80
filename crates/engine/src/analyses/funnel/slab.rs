//! Merges a user's events into time order, in spans of time that hold a bounded number of them: the *slabs*.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use userseq_model::Timestamp;
use userseq_model::query::StepOrder;

use super::Steps;
use super::items::{Item, ItemReader};
use super::steps::{Roles, StepSet};
use crate::control::get_heap_bytes;
use crate::memory::{get_or_insert_charged, reserve_charged};
use crate::scan::{EventId, Grouper, Piece, Plan, SortedRuns, User, split_rows};

/// A slab takes about this many rows from each piece at most. It never divides a timestamp.
const SLAB_ROWS: usize = 2048;
/// From this many rows of one piece and timestamp on, [`TieFilter`] removes the redundant ones.
const MIN_FILTERED_ROWS: usize = 64;
/// A [`TieFilter`] forgets its keys when it has this many, and then merely keeps more items.
const MAX_FILTER_KEY_COUNT: usize = 200_000;
const NO_EVENT: EventId = EventId::MAX;

#[derive(Clone)]
pub(super) struct SlabReader {
    steps: Arc<Steps>,
    pub item_reader: ItemReader,
    /// Sorted, which brings together those that have the same rows.
    pieces: Vec<SelectedPiece>,
    /// One per row of the pieces that are being combined.
    row_items: Vec<Item>,
    runs: SortedRuns<Item>,
    /// The slab that was read last.
    pub items: Vec<Item>,
    /// An event of the current user that a slab must hold even if others can replace it.
    pub kept_event: Option<EventId>,
    tie_filter: TieFilter,
}

/// Bounds a slab whose events share a timestamp. Unless steps are adjacent, items that differ only in their event can
/// replace each other, and a chain takes no more of them than it has steps.
#[derive(Clone, Default)]
struct TieFilter {
    /// By time, roles, held value and group.
    item_counts: HashMap<TieKey, u8>,
}

type TieKey = (Timestamp, [StepSet; 2], u32, u32);

impl TieFilter {
    /// Returns whether fewer than `max_count` items like `item` were accepted before it.
    fn accept_item(&mut self, &Item { time, roles, value, group, .. }: &Item, max_count: usize) -> bool {
        if self.item_counts.len() == MAX_FILTER_KEY_COUNT {
            self.item_counts.clear();
        }
        let key = (time, [roles.steps, roles.exclusions], value, group);
        let count = get_or_insert_charged(&mut self.item_counts, key);
        let is_accepted = usize::from(*count) < max_count;
        *count += u8::from(is_accepted);
        is_accepted
    }
}

#[derive(Clone, Copy)]
struct SelectedPiece {
    row_count: usize,
    first_event: EventId,
    /// Among the pieces of all selections.
    index: usize,
    roles: Roles,
}

impl SlabReader {
    pub fn new(plan: &Arc<Plan>, steps: &Arc<Steps>) -> Self {
        let (pieces, row_items, runs, items, kept_event, tie_filter) = Default::default();
        Self {
            steps: steps.clone(),
            item_reader: ItemReader::new(plan, steps),
            pieces,
            row_items,
            runs,
            items,
            kept_event,
            tie_filter,
        }
    }

    /// Selects the pieces of `user` to read. `choose_roles` gets each with the roles of its selection.
    #[inline]
    pub fn begin_user(&mut self, user: User, choose_roles: impl Fn(&Piece, Roles) -> Option<Roles>) {
        self.item_reader.begin_user();
        self.pieces.clear();
        self.kept_event = None;
        let mut index = 0;
        for (selection, roles) in self.steps.roles.iter().enumerate() {
            for piece in user.get_series(selection).pieces {
                if let Some(roles) = choose_roles(piece, *roles) {
                    let first_event = piece.get_event(piece.rows().start).id();
                    self.pieces.push(SelectedPiece { row_count: piece.rows().len(), first_event, index, roles });
                }
                index += 1;
            }
        }
        self.pieces.sort_unstable_by_key(|piece| (piece.row_count, piece.first_event));
    }

    fn get_pieces<'a>(&self, user: User<'a>) -> &'a [Piece<'a>] {
        user.get_union(0..self.steps.roles.len()).pieces
    }

    /// Removes the times of the last slab from `times` and returns them.
    #[inline]
    pub fn split_last_slab(&self, user: User, times: &mut Range<Timestamp>) -> Option<Range<Timestamp>> {
        if times.is_empty() {
            return None;
        }
        let long_pieces = self.pieces.iter().rev().take_while(|piece| piece.row_count > SLAB_ROWS);
        let starts = long_pieces.map(|piece| &self.get_pieces(user)[piece.index]).filter_map(|piece| {
            let row = piece.seek(times.end).checked_sub(SLAB_ROWS).filter(|row| *row > piece.rows().start)?;
            Some(piece.get_event(row).time)
        });
        let start = starts.fold(times.start, Timestamp::max);
        Some(start..std::mem::replace(&mut times.end, start))
    }

    /// Sets [`Self::items`] to one item for each selected event in `times`, sorted by time, except those that
    /// [`TieFilter`] removes.
    pub fn read_slab(&mut self, user: User, times: &Range<Timestamp>, grouper: &mut Grouper) {
        let user_pieces = self.get_pieces(user);
        let Self { steps, item_reader, pieces, row_items, runs, items, kept_event, tie_filter } = self;
        tie_filter.item_counts.clear();
        for same_rows in pieces.chunk_by(|left, right| left.first_event == right.first_event) {
            let first_piece = &user_pieces[same_rows[0].index];
            let rows = first_piece.find_rows(times);
            if rows.is_empty() {
                continue;
            }
            // A long run is merged only once if the shorter ones are merged before.
            if rows.len() > runs.as_slice().len() {
                runs.merge(|item| item.time);
            }
            for rows in split_rows(rows, SLAB_ROWS) {
                runs.reserve_items(rows.len());
                let first_index = runs.as_slice().len();
                let is_filtered = rows.len() >= MIN_FILTERED_ROWS
                    && steps.order != StepOrder::Adjacent
                    && first_piece.get_event(rows.start).time == first_piece.get_event(rows.end - 1).time;
                if let [piece] = same_rows {
                    first_piece
                        .for_each_chunk(rows, |chunk| runs.extend(item_reader.read_chunk(chunk, piece.roles, grouper)));
                } else {
                    let first_event = first_piece.get_event(rows.start).id();
                    reserve_charged(row_items, rows.len());
                    row_items.resize(rows.len(), Item { event: NO_EVENT, ..Item::default() });
                    for piece in same_rows {
                        user_pieces[piece.index].for_each_chunk(rows.clone(), |chunk| {
                            let items = item_reader.read_chunk(chunk, piece.roles, grouper);
                            items.for_each(|item| row_items[(item.event - first_event) as usize].merge_roles(&item));
                        });
                    }
                    runs.extend(row_items.drain(..).filter(|item| item.event != NO_EVENT));
                }
                if is_filtered {
                    runs.retain_from(first_index, |item| {
                        Some(item.event) == *kept_event || tie_filter.accept_item(item, steps.count)
                    });
                }
            }
            runs.end_run();
        }
        runs.swap_merged(|item| item.time, items);
        if steps.order != StepOrder::Any {
            let late_items = items.iter_mut().rev().take_while(|item| item.time >= steps.start_times.end);
            late_items.for_each(|item| item.roles.steps &= !1);
        }
    }

    /// Appends to [`Self::items`] one item for each selected event among `rows` of the section of `piece`. They must share a
    /// timestamp.
    pub fn append_tied_rows(&mut self, user: User, piece: &Piece, rows: Range<usize>, grouper: &mut Grouper) {
        let (user_pieces, first_event) = (self.get_pieces(user), piece.get_event(rows.start));
        let Self { steps, item_reader, pieces, row_items, items, .. } = self;
        row_items.resize(rows.len(), Item { event: NO_EVENT, ..Item::default() });
        for selected in
            pieces.iter().filter(|selected| selected.first_event >> u32::BITS == first_event.id() >> u32::BITS)
        {
            let mut roles = selected.roles;
            roles.steps &= !StepSet::from(first_event.time >= steps.start_times.end);
            let other = &user_pieces[selected.index];
            other.for_each_chunk(rows.start.max(other.rows().start)..rows.end.min(other.rows().end), |chunk| {
                let items = item_reader.read_chunk(chunk, roles, grouper);
                items.for_each(|item| row_items[(item.event - first_event.id()) as usize].merge_roles(&item));
            });
        }
        items.extend(row_items.drain(..).filter(|item| item.event != NO_EVENT));
    }

    pub fn memory_bytes(&self) -> usize {
        self.item_reader.memory_bytes()
            + self.runs.memory_bytes()
            + get_heap_bytes(&self.row_items)
            + get_heap_bytes(&self.items)
            + self.tie_filter.item_counts.capacity() * size_of::<(TieKey, u8)>()
    }
}
