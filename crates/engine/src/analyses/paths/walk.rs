//! Follows each user's path from its anchor, merging the pieces only as far as the path goes.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::sync::Arc;

use foldhash::HashMap;
use userseq_model::Timestamp;
use userseq_model::query::{Direction, Paths};

use super::counts::{PathCounts, ScannedPaths};
use super::{ANCHOR, END, EVENTS};
use crate::ScanError;
use crate::group_key::to_value;
use crate::scan::{Batch, BatchScanner, Cursor, EventRef, MemoryCheck, NEVER, PREFETCH_DISTANCE, Piece, Plan, simd};

#[derive(Clone)]
pub(crate) struct PathScanner {
    plan: Arc<Plan>,
    direction: Direction,
    max_len: usize,
    window: i64,
    collapse_repeats: bool,
    idle_gap: Option<i64>,
    /// The label of each type id, which stands in for a null label.
    type_labels: Vec<u32>,
    /// The labels of the values seen so far, if the label is not text.
    number_labels: Option<HashMap<i64, u32>>,
    counts: PathCounts,
    path: Vec<u32>,
}

/// The next event of a piece on the path, or an earlier one if the path has passed it.
struct Head<'a> {
    /// The position of the event, or [`EXHAUSTED`].
    position: i64,
    /// The label of all the piece's events if repeats need not be visited, else 0.
    constant_label: u32,
    row: u32,
    piece: Piece<'a>,
}

/// The position of a piece that has no more events.
const EXHAUSTED: i64 = i64::MAX;

/// Merges one user's pieces in the direction of the path.
struct Merge<'a, const IS_FORWARD: bool> {
    heads: Vec<Head<'a>>,
}

impl<'a, const IS_FORWARD: bool> Merge<'a, IS_FORWARD> {
    /// Maps a time to a position that grows along the path, and back.
    #[inline(always)]
    fn get_position(time: Timestamp) -> i64 {
        if IS_FORWARD { time } else { -time }
    }

    #[inline(always)]
    fn is_before(left: &EventRef, right: &EventRef) -> bool {
        left.compare(right) == if IS_FORWARD { Ordering::Less } else { Ordering::Greater }
    }

    #[inline(always)]
    fn add_piece(&mut self, piece: Piece<'a>, constant_label: u32) {
        let bound = if IS_FORWARD { piece.rows().start } else { piece.rows().end };
        self.heads.push(Head { position: EXHAUSTED, constant_label, row: 0, piece });
        self.move_head(self.heads.len() - 1, bound);
    }

    /// Moves a head to the first match past the boundary before the row `bound`.
    #[inline(always)]
    fn move_head(&mut self, index: usize, bound: usize) {
        let head = &mut self.heads[index];
        let event = if IS_FORWARD { head.piece.find_next(bound) } else { head.piece.find_previous(bound) };
        (head.position, head.row) =
            event.map_or((EXHAUSTED, 0), |event| (Self::get_position(event.time), event.row as u32));
    }

    #[inline(always)]
    fn get_event(&self, index: usize) -> EventRef<'a> {
        let head = &self.heads[index];
        EventRef { source: head.piece.source, row: head.row as usize, time: Self::get_position(head.position) }
    }

    /// Moves a head that is not after `event` to the first match that is, or to one with the same time.
    #[inline(always)]
    fn advance_head(&mut self, index: usize, event: &EventRef) {
        let &Head { position, row, ref piece, .. } = &self.heads[index];
        let bound = if position == Self::get_position(event.time) {
            piece.seek_event(event, if IS_FORWARD { Ordering::is_le } else { Ordering::is_lt })
        } else if IS_FORWARD {
            piece.seek_after(row as usize, event.time)
        } else {
            piece.seek_before(row as usize, event.time + 1)
        };
        self.move_head(index, bound);
    }

    /// Returns the index of the first head that may have another label than `last_label`, and its position.
    #[inline(always)]
    fn find_first_head(&self, last_label: u32) -> (usize, i64) {
        let mut first = (0, EXHAUSTED - 1);
        for (index, head) in self.heads.iter().enumerate() {
            let position = select_unpredictable(head.constant_label == last_label, EXHAUSTED, head.position);
            if position == first.1 && Self::is_before(&self.get_event(index), &self.get_event(first.0)) {
                first.0 = index;
            }
            first = select_unpredictable(position < first.1, (index, position), first);
        }
        first
    }
}

impl PathScanner {
    pub fn new(plan: &Arc<Plan>, paths: &Paths) -> Self {
        let dictionary = plan.operand.as_ref().and_then(|label| label.dictionary());
        let labels = dictionary.cloned().unwrap_or_default();
        let type_labels =
            std::iter::once(0).chain(plan.event_types.iter().map(|name| labels.write().intern(name))).collect();
        Self {
            plan: plan.clone(),
            direction: paths.direction,
            max_len: paths.depth + 1,
            window: paths.window,
            collapse_repeats: paths.collapse_repeats,
            idle_gap: paths.idle_gap,
            type_labels,
            number_labels: dictionary.is_none().then(HashMap::default),
            counts: PathCounts::new(labels),
            path: Vec::new(),
        }
    }

    #[inline(always)]
    fn get_label(&mut self, event: &EventRef) -> u32 {
        match event.get_operand() {
            Some(number) if self.number_labels.is_some() => self.get_number_label(number),
            Some(id) => id as u32,
            None => self.type_labels[event.source.type_id as usize],
        }
    }

    fn get_number_label(&mut self, number: i64) -> u32 {
        *self.number_labels.get_or_insert_default().entry(number).or_insert_with(|| {
            let field = self.plan.operand.as_ref().expect("paths read their label");
            self.counts.labels.write().intern(&to_value(number, field.property_type).to_string())
        })
    }

    #[inline(always)]
    fn walk_paths<const IS_FORWARD: bool>(&mut self, mut batch: Batch) {
        let mut probes = batch.find_first_times(ANCHOR, &self.plan.range);
        let anchors = batch.selections[ANCHOR].list_found_events(&probes);
        if IS_FORWARD {
            batch.selections[EVENTS..].iter_mut().for_each(|cursors| cursors.skip_before(&probes));
        } else {
            probes.iter_mut().for_each(|probe| probe.time += 1);
            batch.selections[EVENTS..].iter_mut().for_each(|cursors| cursors.truncate_at(&probes));
        }
        let (events, mut end_pieces) = (&batch.selections[EVENTS], Vec::new());
        let mut merge = Merge::<IS_FORWARD> { heads: Vec::new() };
        let reads_values = events.reads_values();
        for (index, (probe, anchor)) in probes.iter().zip(anchors).enumerate() {
            if let Some(later) = probes.get(index + PREFETCH_DISTANCE / 2) {
                for cursor in events.iter_user(later.user) {
                    cursor.prefetch_outer_rows::<IS_FORWARD>(reads_values);
                    if cursor.rest_time > later.time {
                        break;
                    }
                }
            }
            let ends = batch.selections.get(END).map(|ends| ends.build_series(probe.user, &mut end_pieces));
            let end = ends
                .and_then(|ends| if IS_FORWARD { ends.find_following(&anchor) } else { ends.find_preceding(&anchor) });
            self.walk_path(&mut merge, events.iter_user(probe.user), anchor, end);
            self.counts.add_path(&self.path, 1);
        }
    }

    #[inline(always)]
    fn walk_path<'a: 'b, 'b, const IS_FORWARD: bool>(
        &mut self,
        merge: &mut Merge<'a, IS_FORWARD>,
        mut cursors: impl Iterator<Item = &'b Cursor<'a>>,
        anchor: EventRef<'a>,
        end: Option<EventRef>,
    ) {
        let (get_position, is_before) = (Merge::<IS_FORWARD>::get_position, Merge::<IS_FORWARD>::is_before);
        let (mut last_event, mut last_label) = (anchor, self.get_label(&anchor));
        self.path.clear();
        self.path.push(last_label);
        merge.heads.clear();
        let window_end = get_position(anchor.time) + self.window;
        // No cursor that is not yet merged has a row before this time.
        let mut rest_time = Timestamp::MIN;
        // The latest time that the next event can have, and the head of the last event if it has not moved since.
        let (mut max_time, mut passed_index) = (anchor.time, None);
        while self.path.len() < self.max_len {
            while rest_time <= max_time
                && let Some(cursor) = cursors.next()
            {
                rest_time = cursor.rest_time;
                if cursor.first_time < NEVER {
                    let piece = cursor.to_piece();
                    let is_constant =
                        self.collapse_repeats && self.idle_gap.is_none() && piece.source.has_constant_operand();
                    let constant_label =
                        if is_constant { self.get_label(&piece.get_event(piece.rows().start)) } else { 0 };
                    merge.add_piece(piece, constant_label);
                }
            }
            let ((index, position), last_position) = (merge.find_first_head(last_label), get_position(last_event.time));
            let max_position = self.idle_gap.map_or(window_end, |gap| window_end.min(last_position + gap));
            if IS_FORWARD && max_time < rest_time && rest_time <= position.min(max_position) {
                max_time = position.min(max_position);
                continue;
            }
            let next = (position <= max_position).then(|| merge.get_event(index));
            let Some(event) = next.filter(|event| end.is_none_or(|end| is_before(event, &end))) else {
                if let Some(end) = end.filter(|end| get_position(end.time) <= max_position) {
                    self.append_label(&end, last_label);
                }
                break;
            };
            if position <= last_position && (event.id() == last_event.id() || !is_before(&last_event, &event)) {
                merge.advance_head(index, &last_event);
                continue;
            }
            (last_event, last_label) = (event, self.append_label(&event, last_label));
            // A piece that can only repeat the label is skipped until another label follows.
            let is_constant = merge.heads[index].constant_label != 0;
            let previous_index = std::mem::replace(&mut passed_index, is_constant.then_some(index));
            if let Some(index) = if is_constant { previous_index } else { Some(index) }
                && self.path.len() < self.max_len
            {
                merge.advance_head(index, &event);
            }
        }
    }

    /// Appends the label of `event` to the path unless it is a repeat to collapse, and returns it.
    #[inline(always)]
    fn append_label(&mut self, event: &EventRef, last_label: u32) -> u32 {
        let label = self.get_label(event);
        if !self.collapse_repeats || label != last_label {
            self.path.push(label);
        }
        label
    }
}

impl BatchScanner for PathScanner {
    type Output = ScannedPaths;

    fn scan_batch(&mut self, batch: Batch, _: MemoryCheck) -> Result<(), ScanError> {
        simd::vectorize(
            #[inline(always)]
            || match self.direction {
                Direction::Forward => self.walk_paths::<true>(batch),
                Direction::Backward => self.walk_paths::<false>(batch),
            },
        );
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.counts.memory_bytes()
            + self.number_labels.as_ref().map_or(0, |labels| labels.capacity() * size_of::<(i64, u32)>())
    }

    fn finish(self, output: &mut ScannedPaths) {
        output.add_table(self.counts);
    }
}
