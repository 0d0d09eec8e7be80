//! A reusable list that vector kernels may read and write past its end.

use std::ops::{Deref, DerefMut};

use fearless_simd::prelude::*;
use fearless_simd::{mask32x16, u32x16};

use super::super::grow_to;
use crate::control::get_heap_bytes;

/// The number of elements that follow those of a column.
pub(crate) const PADDING: usize = 32;

/// It keeps its longest length, so that it is not filled before it is written.
#[derive(Clone, Default)]
pub(crate) struct Column<T> {
    buffer: Vec<T>,
    len: usize,
}

impl<T: Copy + Default> Column<T> {
    /// Adds `count` elements with unspecified values, and returns them and the padding.
    #[inline]
    pub fn append(&mut self, count: usize) -> &mut [T] {
        self.len += count;
        &mut grow_to(&mut self.buffer, self.len + PADDING)[self.len - count..self.len + PADDING]
    }

    /// Like [`Self::append`], but replaces the elements.
    #[inline]
    pub fn reset(&mut self, len: usize) -> &mut [T] {
        self.len = 0;
        self.append(len)
    }

    #[inline]
    pub fn extend_from_slice(&mut self, values: &[T]) {
        self.append(values.len())[..values.len()].copy_from_slice(values);
    }

    /// Replaces the elements.
    #[inline(always)]
    pub fn assign(&mut self, values: impl ExactSizeIterator<Item = T>) {
        self.reset(values.len()).iter_mut().zip(values).for_each(|(element, value)| *element = value);
    }

    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }

    /// Returns the elements and the padding. There is none before the first [`Self::append`].
    #[inline]
    pub fn get_padded(&self) -> &[T] {
        &self.buffer
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.buffer)
    }
}

impl Column<u32> {
    /// Iterates over vectors of the elements, each with its first index and the lanes that are not padding.
    #[inline(always)]
    pub fn iter_vectors<S: Simd>(&self, simd: S) -> impl Iterator<Item = (usize, u32x16<S>, mask32x16<S>)> {
        let (lanes, len) = (u32x16::from_fn(simd, |lane| lane as u32), self.len);
        self.buffer[..len.next_multiple_of(16)].as_chunks().0.iter().enumerate().map(
            #[inline(always)]
            move |(index, values)| {
                (16 * index, u32x16::load_array_ref(simd, values), lanes.simd_lt((len - 16 * index) as u32))
            },
        )
    }
}

/// Calls `visit` with each index below `len`, four to an iteration. The control of a loop is a third of a short body.
#[inline(always)]
pub(crate) fn visit_unrolled(len: usize, mut visit: impl FnMut(usize)) {
    let mut index = 0;
    while index < len.saturating_sub(3) {
        visit(index);
        visit(index + 1);
        visit(index + 2);
        visit(index + 3);
        index += 4;
    }
    for index in index..len {
        visit(index);
    }
}

impl<T> Deref for Column<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.buffer[..self.len]
    }
}

impl<T> DerefMut for Column<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.buffer[..self.len]
    }
}
