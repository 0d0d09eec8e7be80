//! Merges the cursors of each of many users in the direction of their paths.
//!
//! The *head* of a cursor is its first match in that direction. A *position* is a time, negated for backward paths.

use std::cmp::Ordering;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f64x8, u64x8};
use userseq_model::Timestamp;

use crate::scan::{Cursors, EventRef, Seek, WorkList, seek_near_ends};

const LANE_COUNT: usize = 8;

/// Some of the heads of one user.
#[derive(Clone, Copy)]
struct HeadVector {
    /// Infinite if the cursor has no head, or a search for it is pending. Rounding can make unequal positions tie.
    positions: [f64; LANE_COUNT],
    /// The label of all the cursor's events if repeats need not be visited, else 0.
    constant_labels: [u64; LANE_COUNT],
    cursor_indexes: [u32; LANE_COUNT],
}

const NO_HEADS: HeadVector =
    HeadVector { positions: [f64::INFINITY; _], constant_labels: [0; _], cursor_indexes: [0; _] };

pub(super) struct Heads<'a, const IS_FORWARD: bool> {
    cursors: Cursors<'a>,
    vectors: Vec<HeadVector>,
    seeks: Vec<Seek>,
    /// The head of each seek.
    sought_heads: Vec<usize>,
}

impl<'a, const IS_FORWARD: bool> Heads<'a, IS_FORWARD> {
    pub fn new(cursors: Cursors<'a>) -> Self {
        Self { cursors, vectors: Vec::new(), seeks: Vec::new(), sought_heads: Vec::new() }
    }

    #[inline(always)]
    pub fn get_position(time: Timestamp) -> i64 {
        if IS_FORWARD { time } else { -time }
    }

    #[inline(always)]
    pub fn is_before(left: &EventRef, right: &EventRef) -> bool {
        left.compare(right) == if IS_FORWARD { Ordering::Less } else { Ordering::Greater }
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
        let (mut head, mut next_index) = (first_vector * LANE_COUNT, self.cursors.find_first_index(user));
        while let Some(cursor_index) = next_index {
            let cursor = &self.cursors.as_slice()[cursor_index as usize];
            next_index = cursor.find_next_index(max_time);
            if cursor.rows().is_empty() {
                continue;
            }
            if head.is_multiple_of(LANE_COUNT) {
                self.vectors.push(NO_HEADS);
            }
            let (event, vector) = (cursor.get_outer_row::<IS_FORWARD>(), &mut self.vectors[head / LANE_COUNT]);
            vector.positions[head % LANE_COUNT] = Self::get_position(event.time) as f64;
            vector.constant_labels[head % LANE_COUNT] = find_constant_label(&event).into();
            vector.cursor_indexes[head % LANE_COUNT] = cursor_index;
            let is_anchor = event.id() == anchor.id();
            if is_anchor || !cursor.is_unfiltered() {
                self.move_head(head, event.row + usize::from(is_anchor == IS_FORWARD));
            }
            head += 1;
        }
        first_vector..self.vectors.len()
    }

    #[inline(always)]
    fn get_cursor_index(&self, head: usize) -> u32 {
        self.vectors[head / LANE_COUNT].cursor_indexes[head % LANE_COUNT]
    }

    #[inline(always)]
    pub fn get_constant_label(&self, head: usize) -> Option<u32> {
        Some(self.vectors[head / LANE_COUNT].constant_labels[head % LANE_COUNT] as u32).filter(|label| *label != 0)
    }

    #[inline(always)]
    pub fn get_event(&self, head: usize) -> EventRef<'a> {
        self.cursors.as_slice()[self.get_cursor_index(head) as usize].get_outer_row::<IS_FORWARD>()
    }

    /// Returns the first head in `vectors` that may have another label than `last_label`.
    #[inline(always)]
    pub fn find_first_head<S: Simd>(&self, simd: S, vectors: Range<usize>, last_label: u32) -> Option<usize> {
        let mut first = None;
        for index in vectors {
            let HeadVector { positions, constant_labels, .. } = &self.vectors[index];
            let is_repeat = u64x8::load_array_ref(simd, constant_labels).simd_eq(u64::from(last_label));
            let positions = is_repeat.select(f64x8::splat(simd, f64::INFINITY), f64x8::load_array_ref(simd, positions));
            let mut lanes = positions.simd_le(positions.min(f64::MAX).reduce_min()).to_bitmask();
            while lanes != 0 {
                let head = index * LANE_COUNT + lanes.trailing_zeros() as usize;
                if first.is_none_or(|first| Self::is_before(&self.get_event(head), &self.get_event(first))) {
                    first = Some(head);
                }
                lanes &= lanes - 1;
            }
        }
        first
    }

    /// Moves a head that is not after `event` to the first match that is, or to one with the same time. Returns whether
    /// that takes [`Self::finish_seeks`].
    #[inline(always)]
    pub fn advance_head(&mut self, head: usize, event: &EventRef) -> bool {
        let cursor_index = self.get_cursor_index(head);
        let cursor = &self.cursors.as_slice()[cursor_index as usize];
        if cursor.get_outer_row::<IS_FORWARD>().time == event.time {
            self.move_head(
                head,
                cursor.to_piece().seek_event(event, |order| order.is_lt() || (IS_FORWARD && order.is_eq())),
            );
            return false;
        }
        let time = event.time + i64::from(!IS_FORWARD);
        self.seeks.push_if(cursor.has_rows_around(time), Seek { time, cursor_index, row: 0 });
        self.sought_heads.push_if(cursor.has_rows_around(time), head);
        self.vectors[head / LANE_COUNT].positions[head % LANE_COUNT] = f64::INFINITY;
        true
    }

    #[inline(always)]
    pub fn finish_seeks(&mut self) {
        seek_near_ends(self.cursors.as_slice(), &mut self.seeks);
        for index in 0..self.seeks.len() {
            self.move_head(self.sought_heads[index], self.seeks[index].row as usize);
        }
        self.seeks.clear();
        self.sought_heads.clear();
    }

    /// Moves a head to the first match past the boundary before `row`.
    #[inline(always)]
    fn move_head(&mut self, head: usize, row: usize) {
        let vector = &mut self.vectors[head / LANE_COUNT];
        let time =
            self.cursors.as_mut_slice()[vector.cursor_indexes[head % LANE_COUNT] as usize].cut_at::<IS_FORWARD>(row);
        vector.positions[head % LANE_COUNT] = time.map_or(f64::INFINITY, |time| Self::get_position(time) as f64);
    }
}
