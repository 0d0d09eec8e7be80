//! Follows each user's path from its anchor, merging the pieces only as far as the path goes.

use std::cmp::Ordering;
use std::sync::Arc;

use foldhash::HashMap;
use userseq_model::Timestamp;
use userseq_model::query::{Direction, Paths};

use super::counts::PathCounts;
use super::{ANCHOR, END, EVENTS};
use crate::group_key::to_value;
use crate::scan::{EventRef, Piece, Plan, Scanner, User};

#[derive(Clone)]
pub(crate) struct PathScanner {
    plan: Arc<Plan>,
    order: WalkOrder,
    max_len: usize,
    window: i64,
    collapse_repeats: bool,
    has_end: bool,
    idle_gap: Option<i64>,
    /// The label of each type id, which stands in for a null label.
    type_labels: Vec<u32>,
    /// The labels of the values seen so far, if the label is not text.
    number_labels: Option<HashMap<i64, u32>>,
    counts: PathCounts,
    path: Vec<u32>,
    /// Per piece.
    heads: Vec<Head>,
}

/// The next event of a piece on the path.
#[derive(Clone)]
struct Head {
    /// The label of all the piece's events if repeats need not be visited, else 0.
    constant_label: u32,
    /// The position of the event; a lower bound while `row` is unknown.
    position: i64,
    row: Option<usize>,
}

/// The position of a piece that has no more events.
const EXHAUSTED: i64 = i64::MAX;

impl Head {
    #[inline]
    fn set_event(&mut self, order: WalkOrder, event: Option<EventRef>) {
        self.position = event.map_or(EXHAUSTED, |event| order.get_position(event.time));
        self.row = event.map(|event| event.row);
    }
}

/// The order of events in the direction of the path.
#[derive(Clone, Copy)]
struct WalkOrder(Direction);

impl WalkOrder {
    /// Maps a time to a position that grows along the path, and back.
    #[inline]
    fn get_position(self, time: Timestamp) -> i64 {
        if self.0 == Direction::Forward { time } else { -time }
    }

    /// Returns a position that no event of `piece` after `anchor` precedes.
    #[inline]
    fn bound_position(self, piece: &Piece, anchor: &EventRef) -> i64 {
        let [first, last] = [piece.first_time, piece.last_time].map(|time| self.get_position(time));
        if first.max(last) < self.get_position(anchor.time) { EXHAUSTED } else { first.min(last) }
    }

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
            Direction::Forward => piece.find_following(event),
            Direction::Backward => piece.find_preceding(event),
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
            has_end: paths.end.is_some(),
            idle_gap: paths.idle_gap,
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
                let text = to_value(number, field.property_type).to_string();
                self.counts.labels.write().intern(&text)
            }),
            (Some(id), ..) => id as u32,
            (None, ..) => self.type_labels[event.source.type_id as usize],
        }
    }

    fn walk_path<'a>(&mut self, pieces: &[Piece<'a>], anchor: EventRef<'a>, end: Option<EventRef<'a>>) {
        let order = self.order;
        let (mut last_event, mut last_label) = (anchor, self.get_label(&anchor));
        self.path.clear();
        self.path.push(last_label);
        self.heads.clear();
        for piece in pieces {
            let is_constant = self.collapse_repeats && self.idle_gap.is_none() && piece.source.has_constant_operand();
            let constant_label = if is_constant { self.get_label(&piece.get_event(piece.rows().start)) } else { 0 };
            self.heads.push(Head { constant_label, position: order.bound_position(piece, &anchor), row: None });
        }
        while self.path.len() < self.max_len {
            let next = self
                .find_next_event(pieces, &last_event, last_label)
                .filter(|(_, event)| end.is_none_or(|end| order.is_before(event, &end)));
            let Some(event) = next.map(|(_, event)| event).or(end) else { break };
            if (event.time - anchor.time).abs() > self.window
                || self.idle_gap.is_some_and(|gap| (event.time - last_event.time).abs() > gap)
            {
                break;
            }
            let label = self.get_label(&event);
            if !self.collapse_repeats || label != last_label {
                self.path.push(label);
            }
            let Some((index, _)) = next else { break };
            (last_event, last_label) = (event, label);
            if self.heads[index].constant_label == 0 {
                self.heads[index].set_event(order, order.advance(&pieces[index], event.row));
            }
        }
    }

    /// Returns the first event after `last_event` that may have another label, and the index of its piece.
    #[inline]
    fn find_next_event<'a>(
        &mut self,
        pieces: &[Piece<'a>],
        last_event: &EventRef,
        last_label: u32,
    ) -> Option<(usize, EventRef<'a>)> {
        let (order, mut next, mut next_position) = (self.order, None::<(usize, EventRef)>, EXHAUSTED - 1);
        for (index, (piece, head)) in pieces.iter().zip(&mut self.heads).enumerate() {
            if head.constant_label == last_label {
                // The piece can only repeat the label, so it is skipped whole and searched again later.
                head.row = None;
                continue;
            }
            if head.position > next_position {
                continue;
            }
            if head.row.is_none() {
                head.set_event(order, order.find_following(piece, last_event));
            }
            let Some(row) = head.row.filter(|_| head.position <= next_position) else { continue };
            let event = EventRef { source: piece.source, row, time: order.get_position(head.position) };
            if head.position < next_position || next.is_none_or(|(_, next)| order.is_before(&event, &next)) {
                (next, next_position) = (Some((index, event)), head.position);
            }
        }
        next
    }
}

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
            let end = self.has_end.then(|| user.get_series(END)).and_then(|ends| match self.order.0 {
                Direction::Forward => ends.find_following(&anchor),
                Direction::Backward => ends.find_preceding(&anchor),
            });
            self.walk_path(user.get_series(EVENTS).pieces, anchor, end);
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
