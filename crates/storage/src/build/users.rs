//! Which rows of a table belong to which user, and the grouping of rows by user.

use std::ops::Range;

use userseq_model::{Id, IdColumn, TextColumn};

use super::sort::sort_by_spread_key;

/// A user's hash and its id as a tagged word of [`IdColumn`].
#[derive(Clone, Copy)]
pub(crate) struct User {
    pub hash: u64,
    pub id_word: u64,
}

/// Consecutive rows of one user.
#[derive(Clone, Copy)]
struct Span {
    user: User,
    start: u32,
    end: u32,
}

/// The rows of a table, grouped by user.
#[derive(Default)]
pub(crate) struct UserGroups {
    /// The distinct users, sorted by (hash, id).
    pub users: Vec<User>,
    /// The start of each user in `rows`, followed by the row count.
    pub offsets: Vec<u32>,
    /// Row numbers, ascending within a user.
    pub rows: Vec<u32>,
}

/// The spans of a table, in row order. A row that is in no span is left out of the output.
#[derive(Default)]
pub(super) struct UserSpans {
    spans: Vec<Span>,
    /// The ids that are not integers.
    pub texts: TextColumn,
}

impl UserSpans {
    pub fn reserve(&mut self, span_count: usize) {
        self.spans.reserve(span_count);
    }

    #[inline]
    pub fn create_user(&mut self, hash: u64, id: Id) -> User {
        let id_word = match id {
            Id::Integer(value) => value,
            Id::Derived(occurrence) => IdColumn::DERIVED_TAG | u64::from(occurrence),
            Id::Text(text) => {
                self.texts.push(text);
                IdColumn::TEXT_TAG | (self.texts.len() - 1) as u64
            }
        };
        User { hash, id_word }
    }

    #[inline]
    pub fn get_id(&self, user: User) -> Id<'_> {
        IdColumn::decode_word(user.id_word, |index| self.texts.get(index))
    }

    /// Assigns `rows` to `user`.
    #[inline]
    pub fn push(&mut self, user: User, rows: Range<usize>) {
        if !rows.is_empty() {
            self.spans.push(Span { user, start: rows.start as u32, end: rows.end as u32 });
        }
    }

    /// Assigns those of `rows` to `user` for which `is_excluded` fails.
    fn push_filtered(&mut self, user: User, rows: Range<usize>, is_excluded: impl Fn(usize) -> bool) {
        let mut start = rows.start;
        for row in rows.clone().filter(|&row| is_excluded(row)) {
            self.push(user, start..row);
            start = row + 1;
        }
        self.push(user, start..rows.end);
    }

    pub fn exclude_rows(&mut self, is_excluded: impl Fn(usize) -> bool) {
        for span in std::mem::take(&mut self.spans) {
            self.push_filtered(span.user, span.start as usize..span.end as usize, &is_excluded);
        }
    }

    /// Removes all spans and returns their rows by user. The users refer to `texts`.
    pub fn take_groups(&mut self) -> UserGroups {
        let mut spans = std::mem::take(&mut self.spans);
        if !spans.is_sorted_by_key(|span| span.user.hash) {
            sort_by_spread_key(&mut spans, &mut Vec::new(), |span| span.user.hash);
        }
        let is_collision = |left: User, right: User| {
            (left.hash == right.hash) & (left.id_word != right.id_word) && self.get_id(left) != self.get_id(right)
        };
        let has_collisions = spans.windows(2).any(|pair| is_collision(pair[0].user, pair[1].user));
        if has_collisions {
            spans.sort_by_key(|span| (span.user.hash, self.get_id(span.user)));
        }
        let groups = group_spans(&spans, |left, right| {
            (left.hash != right.hash) | (has_collisions && self.get_id(left) != self.get_id(right))
        });
        spans.clear();
        self.spans = spans;
        groups
    }
}

/// Expands sorted spans. Most are one or two rows long, so the loop avoids branches on their length and their user.
fn group_spans(spans: &[Span], is_other_user: impl Fn(User, User) -> bool) -> UserGroups {
    const UNCONDITIONAL_ROWS: usize = 8;
    let Some(first) = spans.first() else { return UserGroups { offsets: vec![0], ..UserGroups::default() } };
    let row_count: usize = spans.iter().map(|span| (span.end - span.start) as usize).sum();
    let (mut users, mut offsets) = (vec![first.user; spans.len()], vec![0; spans.len() + 1]);
    let mut rows = vec![0; row_count + UNCONDITIONAL_ROWS];
    let (mut user_index, mut previous_user, mut offset) = (0, first.user, 0);
    for span in spans {
        user_index += usize::from(is_other_user(previous_user, span.user));
        (users[user_index], previous_user) = (span.user, span.user);
        let len = (span.end - span.start) as usize;
        rows[offset..][..UNCONDITIONAL_ROWS].iter_mut().zip(span.start..).for_each(|(output, row)| *output = row);
        if len > UNCONDITIONAL_ROWS {
            rows[offset..][..len].iter_mut().zip(span.start..span.end).for_each(|(output, row)| *output = row);
        }
        offset += len;
        offsets[user_index + 1] = offset as u32;
    }
    users.truncate(user_index + 1);
    offsets.truncate(user_index + 2);
    rows.truncate(row_count);
    UserGroups { users, offsets, rows }
}
