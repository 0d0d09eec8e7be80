//! Which rows of a table belong to which user, and the grouping of rows by user.

use std::ops::Range;

use super::sort::sort_by_spread_key;
use crate::StoredId;
use crate::format::{ContainerWriter, IdPool, IdsDescriptor};

/// A user's hash and its id as a word of an [`IdPool`].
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
    pub id_pool: IdPool,
}

impl UserSpans {
    pub fn reserve(&mut self, span_count: usize) {
        self.spans.reserve(span_count);
    }

    #[inline]
    pub fn create_user(&mut self, hash: u64, id: StoredId) -> User {
        User { hash, id_word: self.id_pool.add(id) }
    }

    #[inline]
    pub fn get_id(&self, user: User) -> StoredId<'_> {
        self.id_pool.get(user.id_word)
    }

    pub fn write_ids(&self, writer: &mut ContainerWriter, users: &[User]) -> IdsDescriptor {
        IdsDescriptor::write_words(writer, &Vec::from_iter(users.iter().map(|user| user.id_word)), &self.id_pool)
    }

    /// Assigns `rows` to `user`.
    #[inline]
    pub fn push(&mut self, user: User, rows: Range<usize>) {
        if !rows.is_empty() {
            self.spans.push(Span { user, start: rows.start as u32, end: rows.end as u32 });
        }
    }

    /// Removes all spans and returns their rows by user. The users refer to `id_pool`.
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
