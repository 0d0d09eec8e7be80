//! Follows each user's path from its anchor, merging the pieces only as far as the path goes.

use std::cmp::Ordering;
use std::sync::Arc;

use foldhash::HashMap;
use userseq_model::Timestamp;
use userseq_model::query::{Direction, Paths};

use super::counts::PathCounts;
use super::{ANCHOR, EVENTS};
use crate::group_table::GroupValue;
use crate::scan::{EventRef, Piece, Plan, Scanner, User};

#[derive(Clone)]
pub(crate) struct PathScanner {
    plan: Arc<Plan>,
    order: WalkOrder,
    max_len: usize,
    window: i64,
    collapse_repeats: bool,
    /// The label of each type id, which stands in for a null label.
    type_labels: Vec<u32>,
    /// The labels of the values seen so far, if the label is not text.
    number_labels: Option<HashMap<i64, u32>>,
    counts: PathCounts,
    path: Vec<u32>,
    /// Per piece: the time and row of its next event on the path.
    heads: Vec<Option<(Timestamp, usize)>>,
}

/// The order of events in the direction of the path.
#[derive(Clone, Copy)]
struct WalkOrder(Direction);

impl WalkOrder {
    #[inline]
    fn is_before(self, left: &EventRef, right: &EventRef) -> bool {
        left.compare(right) == if self.0 == Direction::Forward { Ordering::Less } else { Ordering::Greater }
    }

    /// Returns the match of `piece` that follows its `row`.
    #[inline]
    fn advance<'a>(self, piece: &Piece<'a>, row: usize) -> Option<EventRef<'a>> {
        if self.0 == Direction::Forward { piece.find_next(row + 1) } else { piece.find_previous(row) }
    }

    /// Returns the first match of `piece` that follows `event`.
    #[inline]
    fn find_following<'a>(self, piece: &Piece<'a>, event: &EventRef) -> Option<EventRef<'a>> {
        match self.0 {
            Direction::Forward => piece.find_next(piece.seek_event(event, Ordering::is_le)),
            Direction::Backward => piece.find_previous(piece.seek_event(event, Ordering::is_lt)),
        }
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
            order: WalkOrder(paths.direction),
            max_len: paths.depth + 1,
            window: paths.window,
            collapse_repeats: paths.collapse_repeats,
            type_labels,
            number_labels: dictionary.is_none().then(HashMap::default),
            counts: PathCounts::new(labels),
            path: Vec::new(),
            heads: Vec::new(),
        }
    }

    #[inline]
    fn get_label(&mut self, event: &EventRef) -> u32 {
        match (event.get_operand(), &mut self.number_labels, &self.plan.operand) {
            (Some(number), Some(labels), Some(field)) => *labels.entry(number).or_insert_with(|| {
                let text = GroupValue::Number(number).to_value(field.property_type).to_string();
                self.counts.labels.write().intern(&text)
            }),
            (Some(id), ..) => id as u32,
            (None, ..) => self.type_labels[event.source.type_id as usize],
        }
    }

    fn walk_path<'a>(&mut self, pieces: &[Piece<'a>], anchor: EventRef<'a>) {
        let order = self.order;
        let mut last_label = self.get_label(&anchor);
        let mut last_event = anchor;
        self.path.splice(.., [last_label]);
        self.heads.splice(.., pieces.iter().map(|_| None));
        while self.path.len() < self.max_len {
            let mut next: Option<(usize, EventRef)> = None;
            for (index, piece) in pieces.iter().enumerate() {
                // A piece that can only repeat the last label is skipped whole, and searched again when that changes.
                if self.collapse_repeats
                    && piece.source.has_constant_operand()
                    && self.get_label(&piece.get_event(piece.rows().start)) == last_label
                {
                    self.heads[index] = None;
                    continue;
                }
                let head = match self.heads[index] {
                    Some((_, EXHAUSTED)) => continue,
                    Some((time, row)) => Some(EventRef { source: piece.source, row, time }),
                    None => order.find_following(piece, &last_event),
                };
                self.set_head(index, head);
                if let Some(head) = head.filter(|head| next.is_none_or(|(_, next)| order.is_before(head, &next))) {
                    next = Some((index, head));
                }
            }
            let Some((index, event)) = next.filter(|(_, event)| (event.time - anchor.time).abs() <= self.window) else {
                break;
            };
            let label = self.get_label(&event);
            if !self.collapse_repeats || label != last_label {
                self.path.push(label);
            }
            (last_label, last_event) = (label, event);
            self.set_head(index, order.advance(&pieces[index], event.row));
        }
    }

    #[inline]
    fn set_head(&mut self, index: usize, head: Option<EventRef>) {
        self.heads[index] = Some(head.map_or((0, EXHAUSTED), |event| (event.time, event.row)));
    }
}

/// The row in the head of a piece that has no more events.
const EXHAUSTED: usize = usize::MAX;

impl Scanner for PathScanner {
    type Output = PathCounts;

    fn prefetch(&self, user: User) {
        let anchors = user.get_series(ANCHOR);
        if let Some(first_time) = anchors.pieces.iter().map(|piece| piece.first_time).min() {
            let time = first_time.max(self.plan.range.start);
            anchors.prefetch_search(time);
            user.get_series(EVENTS).prefetch_search(time);
        }
    }

    fn scan_user(&mut self, user: User) {
        if let Some(anchor) = user.get_series(ANCHOR).find_first(self.plan.range.clone()) {
            self.walk_path(user.get_series(EVENTS).pieces, anchor);
            self.counts.add_path(&self.path, 1);
        }
    }

    fn memory_bytes(&self) -> usize {
        self.counts.memory_bytes()
            + self.number_labels.as_ref().map_or(0, |labels| labels.capacity() * size_of::<(i64, u32)>())
    }

    fn finish(self, output: &mut PathCounts) {
        if output.iter_paths().len() == 0 {
            *output = self.counts;
        } else {
            self.counts.iter_paths().for_each(|(path, user_count)| output.add_path(path, user_count));
        }
    }
}
