//! Long lists that are stored in pages, so that reading a few items reads few bytes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The descriptors of consecutive pages, each with the index at which its items end.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Pages<T> {
    ends: Vec<u32>,
    pages: Vec<T>,
}

impl<T> Pages<T> {
    pub const fn new() -> Self {
        Self { ends: Vec::new(), pages: Vec::new() }
    }

    pub fn from_page(page: T, item_count: usize) -> Self {
        let mut pages = Self::new();
        pages.push(page, item_count);
        pages
    }

    pub fn push(&mut self, page: T, item_count: usize) {
        self.ends.push((self.item_count() + item_count) as u32);
        self.pages.push(page);
    }

    /// Returns whether the other methods may be called.
    pub fn is_valid(&self) -> bool {
        self.ends.len() == self.pages.len() && self.ends.is_sorted()
    }

    #[inline]
    pub fn item_count(&self) -> usize {
        self.ends.last().map_or(0, |&end| end as usize)
    }

    /// Returns the page of the item at `index`, and the indexes of that page's items.
    #[inline]
    pub fn find(&self, index: usize) -> Option<(&T, Range<usize>)> {
        self.get(self.ends.partition_point(|&end| end as usize <= index))
    }

    /// Returns the last page that satisfies `predicate`, which must hold for a prefix, and the indexes of its items.
    pub fn find_last(&self, predicate: impl Fn(&T) -> bool) -> Option<(&T, Range<usize>)> {
        self.get(self.pages.partition_point(predicate).checked_sub(1)?)
    }

    #[inline]
    pub fn get_last_page(&self) -> Option<&T> {
        self.pages.last()
    }

    /// Returns each page with the indexes of its items.
    pub fn iter(&self) -> impl Iterator<Item = (&T, Range<usize>)> {
        (0..).map_while(|page_index| self.get(page_index))
    }

    /// Returns the pages that have items in `range`, each with the index of its first item and with those items,
    /// numbered within the page.
    pub fn iter_range(&self, range: Range<usize>) -> impl Iterator<Item = (&T, usize, Range<usize>)> {
        let first_page_index = self.ends.partition_point(|&end| end as usize <= range.start);
        (first_page_index..).map_while(move |page_index| {
            let (page, items) = self.get(page_index).filter(|(_, items)| items.start.max(range.start) < range.end)?;
            Some((page, items.start, range.start.saturating_sub(items.start)..range.end.min(items.end) - items.start))
        })
    }

    #[inline]
    fn get(&self, page_index: usize) -> Option<(&T, Range<usize>)> {
        let page = self.pages.get(page_index)?;
        let start = page_index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        Some((page, start as usize..self.ends[page_index] as usize))
    }
}
