//! Follows each user's path from its anchor, merging the events only as far as the path goes.
//!
//! A path that needs a search by time is suspended until the others need one too, so that they search together.

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::{Level, Simd, dispatch};
use foldhash::HashMap;
use userseq_model::query::{Direction, Paths};

use super::counts::{PathCounts, ScannedPaths};
use super::heads::{Head, Heads};
use super::plain::PlainWalk;
use super::repeats::find_last_repeat;
use super::type_paths::TypePaths;
use super::{ANCHOR, END, EVENTS};
use crate::ScanError;
use crate::memory::abort_if_cancelled;
use crate::scan::{
    BatchScanner, Cursor, Cursors, EventRef, MemoryCheck, Plan, Probe, UserBatch, UserSet, WorkList, simd,
};

/// The number of paths that are followed together; their state fits the second-level cache.
const WALK_COUNT: usize = 256;
/// How many users ahead the rows of a plain path are prefetched.
const PREFETCH_DISTANCE: usize = 12;
/// After this many repeats in a row, the end of the run is searched for.
const MAX_VISITED_REPEATS: u32 = 8;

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
    /// Present if the options allow it.
    type_paths: Option<TypePaths>,
}

/// The state of one user's path.
struct Walk<'a, const IS_FORWARD: bool> {
    last_event: EventRef<'a>,
    last_label: u32,
    /// The number of labels so far.
    len: usize,
    end: Option<EventRef<'a>>,
    /// The last position within the window.
    window_end: i64,
    idle_gap: i64,
    head_vectors: Range<usize>,
    /// The cursor of the last event, if it can only repeat the label. It is skipped until another label follows.
    passed_cursor: Option<u32>,
    /// The repeats that may still be visited one by one.
    repeat_budget: u32,
}

impl PathScanner {
    pub fn new(plan: &Arc<Plan>, paths: &Paths) -> Self {
        let dictionary = plan.operand.as_ref().and_then(|label| label.dictionary());
        let labels = dictionary.cloned().unwrap_or_default();
        let type_labels =
            std::iter::once(0).chain(plan.event_types.iter().map(|name| labels.write().intern(name))).collect();
        Self {
            type_paths: TypePaths::new(plan, paths),
            plan: plan.clone(),
            direction: paths.direction,
            max_len: paths.depth + 1,
            window: paths.window,
            collapse_repeats: paths.collapse_repeats,
            idle_gap: paths.idle_gap,
            type_labels,
            number_labels: dictionary.is_none().then(HashMap::default),
            counts: PathCounts::new(labels),
        }
    }

    /// An idle gap depends on every repeat.
    #[inline(always)]
    fn get_repeat_budget(&self) -> u32 {
        if self.idle_gap.is_none() { MAX_VISITED_REPEATS } else { u32::MAX }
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
            self.counts.labels.write().intern(&field.numbers.decode(number).to_string())
        })
    }

    /// Returns the label of all events of the source of `event` if repeats need not be visited, and otherwise 0.
    #[inline(always)]
    fn find_constant_label(&mut self, event: &EventRef) -> u32 {
        if self.collapse_repeats && self.idle_gap.is_none() && event.source.has_constant_operand() {
            return self.get_label(event);
        }
        event.prefetch_neighbors(self.max_len);
        0
    }

    #[inline(always)]
    fn walk_paths<S: Simd, const IS_FORWARD: bool>(&mut self, simd: S, mut batch: UserBatch) {
        let mut probes = batch.find_first_times(ANCHOR, &self.plan.range);
        let mut anchors = batch.selections[ANCHOR].list_found_events(&probes);
        if IS_FORWARD {
            batch.selections[EVENTS..].iter_mut().for_each(|cursors| cursors.skip_before(&probes));
        } else {
            probes.iter_mut().for_each(|probe| probe.time += 1);
            batch.selections[EVENTS..].iter_mut().for_each(|cursors| cursors.truncate_at(&probes));
        }
        let has_options = self.idle_gap.is_some() || self.number_labels.is_some() || batch.selections.len() > END;
        if !has_options && !batch.selections[EVENTS].is_filtered() {
            (probes, anchors) = self.walk_plain_paths::<IS_FORWARD>(&batch.selections[EVENTS], &probes, &anchors);
        }
        let mut heads = Heads::<IS_FORWARD>::new(std::mem::take(&mut batch.selections[EVENTS]));
        let (mut walks, mut open_indexes) = (Vec::new(), Vec::new());
        let mut paths = vec![0; probes.len().min(WALK_COUNT) * self.max_len];
        for (probes, anchors) in probes.chunks(WALK_COUNT).zip(anchors.chunks(WALK_COUNT)) {
            anchors.iter().for_each(|anchor| simd::prefetch_row(&anchor.source.timestamps, anchor.row + 1));
            for ((probe, anchor), path) in probes.iter().zip(anchors).zip(paths.chunks_mut(self.max_len)) {
                let max_time = anchor.time + if IS_FORWARD { self.window } else { 0 };
                path[0] = self.get_label(anchor);
                let walk = walks.push_mut(Walk {
                    last_event: *anchor,
                    last_label: path[0],
                    len: 1,
                    end: None,
                    window_end: Heads::<IS_FORWARD>::get_position(anchor.time) + self.window,
                    head_vectors: heads.add_user(
                        probe.user,
                        anchor,
                        max_time,
                        #[inline(always)]
                        |event| self.find_constant_label(event),
                    ),
                    passed_cursor: None,
                    repeat_budget: self.get_repeat_budget(),
                    idle_gap: self.idle_gap.unwrap_or(self.window),
                });
                if let Some(ends) = batch.selections.get(END) {
                    walk.end = find_end::<IS_FORWARD>(ends, probe.user, anchor);
                }
            }
            open_indexes.extend(0..walks.len());
            while !open_indexes.is_empty() {
                open_indexes.update_and_retain(
                    #[inline(always)]
                    |index| self.resume_walk(simd, &mut walks[*index], &mut paths[*index * self.max_len..], &mut heads),
                );
                heads.finish_seeks();
            }
            for (walk, path) in walks.drain(..).zip(paths.chunks(self.max_len)) {
                self.counts.add_path(&path[..walk.len], 1);
            }
            heads.clear();
        }
    }

    /// Counts the paths that [`PlainWalk`] can follow, and returns the probes and anchors of the others.
    #[inline(never)]
    fn walk_plain_paths<'a, const IS_FORWARD: bool>(
        &mut self,
        events: &Cursors,
        probes: &[Probe],
        anchors: &[EventRef<'a>],
    ) -> (Vec<Probe>, Vec<EventRef<'a>>) {
        let Self { window, collapse_repeats, max_len, ref type_labels, ref mut counts, .. } = *self;
        let mut walk = PlainWalk::<IS_FORWARD> { window, collapse_repeats, type_labels, events, readers: Vec::new() };
        let (mut paths, mut lens, mut others) =
            (vec![0; probes.len() * max_len], Vec::with_capacity(probes.len()), (Vec::new(), Vec::new()));
        simd::vectorize(
            #[inline(always)]
            || {
                for ((probe, anchor), path) in probes.iter().zip(anchors).zip(paths.chunks_exact_mut(max_len)) {
                    if let Some(later) = anchors.get(lens.len() + PREFETCH_DISTANCE) {
                        simd::prefetch_row(&later.source.timestamps, later.row);
                        let cursors = events.enumerate_user(probes[lens.len() + PREFETCH_DISTANCE].user, later.time);
                        cursors.for_each(|(_, cursor)| cursor.prefetch_outer_rows::<IS_FORWARD>(max_len));
                    }
                    lens.push(walk.walk_path(probe.user, anchor, path));
                }
            },
        );
        for (index, (len, path)) in lens.into_iter().zip(paths.chunks_exact(max_len)).enumerate() {
            match len {
                Some(len) => counts.add_path(&path[..len], 1),
                None => others.extend([(probes[index], anchors[index])]),
            }
        }
        others
    }

    /// Writes further labels to `path` until it ends or needs a search. Returns whether it does.
    #[inline(always)]
    fn resume_walk<'a, S: Simd, const IS_FORWARD: bool>(
        &mut self,
        simd: S,
        walk: &mut Walk<'a, IS_FORWARD>,
        path: &mut [u32],
        heads: &mut Heads<'a, IS_FORWARD>,
    ) -> bool {
        while walk.len < self.max_len {
            let head = heads.find_first_head(simd, walk.head_vectors.clone(), walk.last_label);
            let Some(Head { event, cursor_index, constant_label }) = head.filter(|head| walk.can_reach(head.event))
            else {
                if let Some(end) = walk.end.take().filter(|end| walk.can_reach(*end)) {
                    walk.append_label(path, self.get_label(&end), self.collapse_repeats);
                }
                break;
            };
            let mut passed_cursor = Some(cursor_index);
            if Heads::<IS_FORWARD>::is_before(walk.last_event, event) {
                walk.last_event = event;
                if constant_label != 0 {
                    walk.append_label(path, constant_label, false);
                    std::mem::swap(&mut walk.passed_cursor, &mut passed_cursor);
                } else {
                    walk.passed_cursor = None;
                    if walk.append_label(path, self.get_label(&event), self.collapse_repeats) {
                        walk.repeat_budget = self.get_repeat_budget();
                    } else {
                        abort_if_cancelled();
                        let cursor = heads.suspend_head(cursor_index);
                        walk.skip_repeats(
                            &cursor,
                            heads.find_first_head(simd, walk.head_vectors.clone(), walk.last_label),
                        );
                        if walk.repeat_budget == 0 {
                            walk.repeat_budget = self.get_repeat_budget();
                            walk.search_last_repeat(&cursor, heads);
                        }
                    }
                }
            }
            if let Some(cursor_index) = passed_cursor
                && walk.len < self.max_len
                && heads.advance_head(cursor_index, &walk.last_event)
            {
                return true;
            }
        }
        false
    }
}

/// Returns the first event of `user` in `ends` that lies past `anchor` in the direction of the path.
fn find_end<'a, const IS_FORWARD: bool>(ends: &Cursors<'a>, user: u32, anchor: &EventRef) -> Option<EventRef<'a>> {
    let pieces = ends.iter_pieces(user);
    if IS_FORWARD {
        pieces.filter_map(|piece| piece.find_following(anchor)).min_by(EventRef::compare)
    } else {
        pieces.filter_map(|piece| piece.find_preceding(anchor)).max_by(EventRef::compare)
    }
}

impl<'a, const IS_FORWARD: bool> Walk<'a, IS_FORWARD> {
    /// Returns whether the window, the idle gap and the end allow `event` to be the next one.
    #[inline(always)]
    fn can_reach(&self, event: EventRef) -> bool {
        let get_position = Heads::<IS_FORWARD>::get_position;
        get_position(event.time) <= self.window_end.min(get_position(self.last_event.time) + self.idle_gap)
            && self.end.is_none_or(|end| Heads::<IS_FORWARD>::is_before(event, end))
    }

    /// Returns whether the path has grown.
    #[inline(always)]
    fn append_label(&mut self, path: &mut [u32], label: u32, collapse_repeats: bool) -> bool {
        let is_appended = !collapse_repeats || label != self.last_label;
        (path[self.len], self.last_label) = (label, label);
        self.len += usize::from(is_appended);
        is_appended
    }

    /// Passes the events of `cursor` that directly follow the last event, have its label, and precede `next_head`.
    fn skip_repeats(&mut self, cursor: &Cursor<'a>, next_head: Option<Head>) {
        let value = self.last_event.get_operand();
        self.repeat_budget -= 1;
        while self.repeat_budget > 0
            && let Some(event) = cursor.find_adjacent::<IS_FORWARD>(self.last_event.row + usize::from(IS_FORWARD))
            && event.get_operand() == value
            && next_head.is_none_or(|head| Heads::<IS_FORWARD>::is_before(event, head.event))
            && self.can_reach(event)
        {
            (self.last_event, self.repeat_budget) = (event, self.repeat_budget - 1);
        }
    }

    /// Moves to the last event of `cursor` before the label changes. The other heads catch up when they come first.
    #[inline(never)]
    fn search_last_repeat(&mut self, cursor: &Cursor<'a>, heads: &Heads<'a, IS_FORWARD>) {
        if self.last_event.get_operand().is_some() {
            let cursors = heads.iter_cursors(self.head_vectors.clone());
            let repeat = find_last_repeat::<IS_FORWARD>(&self.last_event, cursor, cursors, self.window_end);
            self.last_event = repeat.unwrap_or(self.last_event);
        }
    }
}

impl BatchScanner for PathScanner {
    type Output = ScannedPaths;

    fn has_large_units(&self) -> bool {
        true
    }

    fn scan_set(&mut self, mut users: UserSet, check_memory: MemoryCheck) -> Result<(), ScanError> {
        if let Some(type_paths) = &mut self.type_paths {
            users = match self.direction {
                Direction::Forward => type_paths.count_paths::<true>(&users, &self.type_labels, &mut self.counts)?,
                Direction::Backward => type_paths.count_paths::<false>(&users, &self.type_labels, &mut self.counts)?,
            };
        }
        self.scan_batches(users, check_memory)
    }

    fn scan_batch(&mut self, batch: UserBatch, _: MemoryCheck) -> Result<(), ScanError> {
        match self.direction {
            Direction::Forward => dispatch!(Level::new(), simd => self.walk_paths::<_, true>(simd, batch)),
            Direction::Backward => dispatch!(Level::new(), simd => self.walk_paths::<_, false>(simd, batch)),
        }
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.counts.memory_bytes()
            + self.type_paths.as_ref().map_or(0, TypePaths::memory_bytes)
            + self.number_labels.as_ref().map_or(0, |labels| labels.capacity() * size_of::<(i64, u32)>())
    }

    fn finish(self, output: &mut ScannedPaths) {
        output.add_table(self.counts);
    }
}
