//! Divides a user's events by the value of the plan's key, and presents each part as a user of its own.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;

use crate::control::get_heap_bytes;
use crate::memory::{reserve_charged, sort_charged};
use crate::scan::conditions::filter::RowTest;
use crate::scan::events::source::FieldColumn;
use crate::scan::{EventRef, Grouper, MASK_ROWS, Piece, Plan, User};

/// Up to this many keys of a text field, testing the rows for each costs less than listing them by key.
const MAX_TESTED_KEYS: usize = 4;

#[derive(Clone)]
pub(crate) struct KeySplit {
    /// Numbers the values of the key.
    grouper: Grouper,
    /// By that number: whether [`Self::request_key`] has returned it and [`Self::visit_key`] has not yet got it.
    is_requested: Vec<bool>,
    requested_keys: Vec<u32>,
    /// Whether a span has only one of its rows, so that the others are found by their code.
    tests_codes: bool,
    /// The key and row of the requested events of one piece.
    keyed_rows: Vec<(u32, u32)>,
    /// Sorted by key, then by selection.
    spans: Vec<Span>,
    rows: Vec<u32>,
    piece_offsets: Vec<u32>,
}

/// The events of one piece that carry one key.
#[derive(Clone)]
struct Span {
    key: u32,
    selection_index: u32,
    piece_index: u32,
    /// Into [`KeySplit::rows`].
    indexes: Range<u32>,
}

impl KeySplit {
    pub fn new(plan: &Arc<Plan>) -> Self {
        let (is_requested, requested_keys, keyed_rows, spans, rows, piece_offsets) = Default::default();
        Self {
            grouper: Grouper::for_key(plan, size_of::<bool>()),
            is_requested,
            requested_keys,
            tests_codes: false,
            keyed_rows,
            spans,
            rows,
            piece_offsets,
        }
    }

    /// Returns the key of `event` unless it is null, and has the next [`Self::index_user`] include that key.
    #[inline]
    pub fn request_key(&mut self, event: &EventRef) -> Option<u32> {
        let key = event.get_key().map(|_| self.grouper.get_group(event))?;
        self.is_requested.resize(self.grouper.group_count(), false);
        if !std::mem::replace(&mut self.is_requested[key], true) {
            self.requested_keys.push(key as u32);
        }
        Some(key as u32)
    }

    /// Indexes the events of `selections`, each given by its index and a range of times.
    pub fn index_user(&mut self, user: User, selections: impl Iterator<Item = (usize, Range<Timestamp>)>) {
        self.spans.clear();
        self.rows.clear();
        let is_text =
            |piece: &Piece| matches!(piece.source.get_key(), FieldColumn::Text { .. } | FieldColumn::ConstantText(_));
        self.tests_codes = self.requested_keys.len() <= MAX_TESTED_KEYS
            && user.get_union(0..user.selection_count()).pieces.iter().all(is_text);
        for (selection_index, times) in selections {
            for (piece, piece_index) in user.get_series(selection_index).pieces.iter().zip(0..) {
                match self.tests_codes {
                    true => self.find_keyed_rows(piece, &times),
                    false => self.read_keyed_rows(piece, &times),
                }
                let Self { keyed_rows, spans, rows, .. } = self;
                reserve_charged(rows, rows.len() + keyed_rows.len());
                for same_key in keyed_rows.chunk_by(|left, right| left.0 == right.0) {
                    let indexes = rows.len() as u32..(rows.len() + same_key.len()) as u32;
                    reserve_charged(spans, spans.len() + 1);
                    spans.push(Span {
                        key: same_key[0].0,
                        selection_index: selection_index as u32,
                        piece_index,
                        indexes,
                    });
                    rows.extend(same_key.iter().map(|(_, row)| row));
                }
            }
        }
        self.spans.sort_unstable_by_key(|span| (span.key, span.indexes.start));
        self.requested_keys.clear();
    }

    /// Like [`Self::read_keyed_rows`], but only for the first row of each key.
    fn find_keyed_rows(&mut self, piece: &Piece, times: &Range<Timestamp>) {
        let (Self { grouper, requested_keys, keyed_rows, .. }, mut rows) = (self, piece.find_rows(times));
        keyed_rows.clear();
        let mut row_count = MASK_ROWS;
        while !rows.is_empty() && keyed_rows.len() < requested_keys.len() {
            let end = rows.end.min(rows.start + row_count);
            piece.for_each_chunk(rows.start..end, |chunk| {
                let keys = grouper.read_groups(chunk).as_slice();
                for key in &*requested_keys {
                    if !keyed_rows.iter().any(|(found_key, _)| found_key == key) && keys.contains(key) {
                        let row = keys.iter().zip(chunk.iter_rows()).find(|(other, _)| *other == key);
                        keyed_rows.extend(row.map(|(_, row)| (*key, row as u32)));
                    }
                }
            });
            (rows.start, row_count) = (end, 4 * row_count);
        }
    }

    fn read_keyed_rows(&mut self, piece: &Piece, times: &Range<Timestamp>) {
        self.keyed_rows.clear();
        piece.for_each_chunk(piece.find_rows(times), |chunk| {
            let (keys, mut len) = (self.grouper.read_groups(chunk), self.keyed_rows.len());
            self.is_requested.resize(keys.group_count, false);
            reserve_charged(&mut self.keyed_rows, len + chunk.len());
            self.keyed_rows.resize(len + chunk.len(), (0, 0));
            keys.for_each_with(chunk.iter_rows(), |key, row| {
                self.keyed_rows[len] = (key as u32, row as u32);
                len += usize::from(self.is_requested[key]);
            });
            self.keyed_rows.truncate(len);
        });
        sort_charged(&mut self.keyed_rows, |left, right| left.0.cmp(&right.0));
    }

    /// Calls `visit` with a user who has only the indexed events of `user` that carry `key`.
    pub fn visit_key(&mut self, user: User, key: u32, visit: impl FnOnce(User)) {
        self.is_requested[key as usize] = false;
        self.piece_offsets.splice(.., std::iter::repeat_n(0, user.selection_count() + 1));
        let spans = &self.spans[self.spans.partition_point(|span| span.key < key)..];
        let spans = &spans[..spans.partition_point(|span| span.key == key)];
        let get_piece = |span: &Span| &user.get_series(span.selection_index as usize).pieces[span.piece_index as usize];
        let get_rows = |span: &Span| &self.rows[span.indexes.start as usize..span.indexes.end as usize];
        let codes = Vec::from_iter(spans.iter().map(|span| match get_piece(span).source.get_key() {
            FieldColumn::Text { codes, .. } => {
                [codes.get(get_rows(span)[0] as usize)..=codes.get(get_rows(span)[0] as usize)]
            }
            _ => [0..=0],
        }));
        let sources = Vec::from_iter(spans.iter().zip(&codes).map(|(span, code)| {
            let source = get_piece(span).source;
            source.with_test(match source.get_key() {
                _ if !self.tests_codes => RowTest::Listed(get_rows(span)),
                FieldColumn::Text { codes, .. } => {
                    RowTest::all([source.test.clone(), RowTest::from_ranges(*codes, code)])
                }
                _ => source.test.clone(),
            })
        }));
        let pieces = spans.iter().zip(&sources).map(|(span, source)| {
            self.piece_offsets[span.selection_index as usize + 1..].iter_mut().for_each(|offset| *offset += 1);
            let rows = get_rows(span);
            let (first, last) = (rows[0] as usize, rows[rows.len() - 1] as usize);
            let last = if self.tests_codes { get_piece(span).rows().end - 1 } else { last };
            Piece::new(source, first..last + 1, source.timestamps.get(first), source.timestamps.get(last))
        });
        visit(User::new(&pieces.collect::<Vec<_>>(), &self.piece_offsets));
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + get_heap_bytes(&self.is_requested)
            + get_heap_bytes(&self.keyed_rows)
            + get_heap_bytes(&self.spans)
            + get_heap_bytes(&self.rows)
    }
}
