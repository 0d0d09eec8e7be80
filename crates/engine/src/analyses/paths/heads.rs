//! Merges the cursors of each of many users in the direction of their paths.
//!
//! The *head* of a cursor is its first match in that direction. A *position* is a time, negated for backward paths.

use std::cmp::Ordering;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f64x8, u64x8};
use userseq_model::Timestamp;

use crate::scan::{Cursor, Cursors, EventRef, NEVER, Seek, WorkList, seek_near_ends};

const LANE_COUNT: usize = 8;

/// Some of the heads of one user.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct HeadVector {
    /// Infinite if the cursor has no head, or a search for it is pending. Rounding can make unequal positions tie.
    positions: [f64; LANE_COUNT],
    /// [`Head::constant_label`] in the high half, and [`Head::cursor_index`] in the low half.
    tags: [u64; LANE_COUNT],
}

const NO_HEADS: HeadVector = HeadVector { positions: [f64::INFINITY; _], tags: [0; _] };

pub(super) struct Heads<'a, const IS_FORWARD: bool> {
    cursors: Cursors<'a>,
    vectors: Vec<HeadVector>,
    seeks: Vec<Seek>,
    /// Per cursor: the index of its head among the lanes of all vectors.
    lanes: Vec<u32>,
}

#[derive(Clone, Copy)]
pub(super) struct Head<'a> {
    pub event: EventRef<'a>,
    pub cursor_index: u32,
    /// The label of all the cursor's events if repeats need not be visited, else 0.
    pub constant_label: u32,
}

impl<'a, const IS_FORWARD: bool> Heads<'a, IS_FORWARD> {
    pub fn new(cursors: Cursors<'a>) -> Self {
        Self { lanes: vec![0; cursors.as_slice().len()], cursors, vectors: Vec::new(), seeks: Vec::new() }
    }

    #[inline(always)]
    pub fn get_position(time: Timestamp) -> i64 {
        if IS_FORWARD { time } else { -time }
    }

    #[inline(always)]
    pub fn is_before(left: EventRef, right: EventRef) -> bool {
        left.compare(&right) == if IS_FORWARD { Ordering::Less } else { Ordering::Greater }
    }

    /// Forgets the heads of all users.
    pub fn clear(&mut self) {
        self.vectors.clear();
    }

    /// Adds the heads of `user`, and returns the range of their vectors. Cursors that start after `max_time` may be
    /// left out.
    #[inline(always)]
    pub fn add_user(
        &mut self,
        user: u32,
        anchor: &EventRef,
        max_time: Timestamp,
        mut find_constant_label: impl FnMut(&EventRef) -> u32,
    ) -> Range<usize> {
        let first_vector = self.vectors.len();
        let (mut next_index, cursors) = (self.cursors.find_first_index(user), self.cursors.as_mut_slice());
        while next_index.is_some() {
            let first_lane = self.vectors.len() * LANE_COUNT;
            let vector = self.vectors.push_mut(NO_HEADS);
            for lane in 0..LANE_COUNT {
                let Some(cursor_index) = next_index else { break };
                let cursor = &mut cursors[cursor_index as usize];
                let event = cursor.get_outer_row::<IS_FORWARD>();
                let (is_anchor, mut time) =
                    (event.id() == anchor.id(), (cursor.first_time < NEVER).then_some(event.time));
                if (is_anchor || !cursor.is_unfiltered()) && time.is_some() {
                    time = cursor.cut_at::<IS_FORWARD>(event.row + usize::from(is_anchor == IS_FORWARD));
                }
                vector.positions[lane] = Self::round_position(time);
                vector.tags[lane] = u64::from(find_constant_label(&event)) << u32::BITS | u64::from(cursor_index);
                self.lanes[cursor_index as usize] = (first_lane + lane) as u32;
                next_index = cursor.find_next_index(max_time);
            }
        }
        first_vector..self.vectors.len()
    }

    #[inline(always)]
    fn round_position(time: Option<Timestamp>) -> f64 {
        time.map_or(f64::INFINITY, |time| Self::get_position(time) as f64)
    }

    #[inline(always)]
    fn set_position(&mut self, cursor_index: u32, time: Option<Timestamp>) {
        let lane = self.lanes[cursor_index as usize] as usize;
        self.vectors[lane / LANE_COUNT].positions[lane % LANE_COUNT] = Self::round_position(time);
    }

    /// Returns the first head in `vectors` that may have another label than `last_label`.
    #[inline(always)]
    pub fn find_first_head<S: Simd>(&self, simd: S, vectors: Range<usize>, last_label: u32) -> Option<Head<'a>> {
        let (mut first, mut min_position) = (None::<Head>, f64::MAX);
        for HeadVector { positions, tags } in &self.vectors[vectors] {
            let is_repeat = (u64x8::load_array_ref(simd, tags) >> u32::BITS).simd_eq(u64::from(last_label));
            let positions = is_repeat.select(f64x8::splat(simd, f64::INFINITY), f64x8::load_array_ref(simd, positions));
            min_position = positions.min(min_position).reduce_min();
            let mut lanes = positions.simd_eq(min_position).to_bitmask();
            while lanes != 0 {
                let tag = tags[lanes.trailing_zeros() as usize % LANE_COUNT];
                let (cursor_index, constant_label) = (tag as u32, (tag >> u32::BITS) as u32);
                let event = self.cursors.as_slice()[cursor_index as usize].get_outer_row::<IS_FORWARD>();
                if first.is_none_or(|first| Self::is_before(event, first.event)) {
                    first = Some(Head { event, cursor_index, constant_label });
                }
                lanes &= lanes - 1;
            }
        }
        first
    }

    /// Iterates over the cursors of `vectors`, and over some that have no rows.
    pub fn iter_cursors(&self, vectors: Range<usize>) -> impl Iterator<Item = &Cursor<'a>> {
        let tags = self.vectors[vectors].iter().flat_map(|vector| &vector.tags);
        tags.map(|tag| &self.cursors.as_slice()[*tag as u32 as usize])
    }

    /// Removes a head until [`Self::advance_head`] is called for it, and returns its cursor.
    #[inline(always)]
    pub fn suspend_head(&mut self, cursor_index: u32) -> Cursor<'a> {
        self.set_position(cursor_index, None);
        self.cursors.as_slice()[cursor_index as usize]
    }

    /// Moves a head that is not after `event` to the first match that is, or to one with the same time. Returns whether
    /// that takes [`Self::finish_seeks`].
    #[inline(always)]
    pub fn advance_head(&mut self, cursor_index: u32, event: &EventRef) -> bool {
        let cursor = &mut self.cursors.as_mut_slice()[cursor_index as usize];
        if cursor.get_outer_row::<IS_FORWARD>().time == event.time || std::ptr::eq(cursor.source, event.source) {
            let row = cursor.to_piece().seek_event(event, |order| order.is_lt() || (IS_FORWARD && order.is_eq()));
            let time = cursor.cut_at::<IS_FORWARD>(row);
            self.set_position(cursor_index, time);
            return false;
        }
        let time = event.time + i64::from(!IS_FORWARD);
        self.seeks.push_if(cursor.has_rows_around(time), Seek { time, cursor_index, row: 0 });
        self.set_position(cursor_index, None);
        true
    }

    #[inline(always)]
    pub fn finish_seeks(&mut self) {
        let mut seeks = std::mem::take(&mut self.seeks);
        seek_near_ends(self.cursors.as_slice(), &mut seeks);
        for Seek { cursor_index, row, .. } in seeks.drain(..) {
            let time = self.cursors.as_mut_slice()[cursor_index as usize].cut_at::<IS_FORWARD>(row as usize);
            self.set_position(cursor_index, time);
        }
        self.seeks = seeks;
    }
}
