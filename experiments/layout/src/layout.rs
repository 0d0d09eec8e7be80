//! What a kernel needs from a layout, and the scan that combines a user's runs.

use crate::dataset::{Event, PROPERTY_COUNT, RUN_COUNT, User};
use crate::packed::PackedColumn;

/// An event found in one run.
#[derive(Clone, Copy)]
pub struct Position {
    pub timestamp: u64,
    pub event_type: usize,
    pub run_index: usize,
    pub row: usize,
}

/// One run's share of a group of users. `user` parameters are indexes into the slice given to `build`.
pub trait Layout: Send {
    fn build(run_index: usize, users: &[User]) -> Self;
    fn count_bytes(&self) -> usize;
    fn list_rows(&self, user: usize, event_type: usize) -> impl Iterator<Item = usize>;
    fn get_position(&self, event_type: usize, row: usize) -> Position;
    fn get_property(&self, event_type: usize, property: usize) -> &PackedColumn;
    /// Finds the user's first event of `event_type` after `origin`, which may lie in another run.
    fn find_next(&self, user: usize, event_type: usize, origin: &Position) -> Option<Position>;
    /// Finds the user's last event of `event_type` before `origin`.
    fn find_previous(&self, user: usize, event_type: usize, origin: &Position) -> Option<Position>;
    /// Finds the user's first event after `origin` whose type differs from that of `origin`.
    fn find_type_change(&self, user: usize, origin: &Position) -> Option<Position>;
}

/// The columns that both layouts store for a list of events grouped by user.
pub struct EventColumns {
    offsets: PackedColumn,
    pub first_timestamps: PackedColumn,
    pub last_timestamps: PackedColumn,
    pub timestamps: PackedColumn,
    pub properties: [PackedColumn; PROPERTY_COUNT],
}

impl EventColumns {
    pub fn build(users: &[User], is_included: impl Fn(&Event) -> bool) -> Self {
        let lists: Vec<Vec<&Event>> =
            users.iter().map(|user| user.events.iter().filter(|event| is_included(event)).collect()).collect();
        let ends = lists.iter().scan(0, |end, list| {
            *end += list.len() as u64;
            Some(*end)
        });
        let get_timestamp = |event: Option<&&Event>| event.map_or(0, |event| event.timestamp);
        Self {
            offsets: PackedColumn::pack([0].into_iter().chain(ends)),
            first_timestamps: PackedColumn::pack(lists.iter().map(|list| get_timestamp(list.first()))),
            last_timestamps: PackedColumn::pack(lists.iter().map(|list| get_timestamp(list.last()))),
            timestamps: PackedColumn::pack(lists.iter().flatten().map(|event| event.timestamp)),
            properties: std::array::from_fn(|property| {
                PackedColumn::pack(lists.iter().flatten().map(|event| event.properties[property]))
            }),
        }
    }

    #[inline]
    pub fn get_rows(&self, user: usize) -> std::ops::Range<usize> {
        self.offsets.get(user) as usize..self.offsets.get(user + 1) as usize
    }

    /// Returns the user's first row at or after `timestamp`; the per-user bounds avoid most searches in other runs.
    #[inline]
    pub fn find_row(&self, user: usize, timestamp: u64) -> usize {
        let rows = self.get_rows(user);
        if timestamp <= self.first_timestamps.get(user) {
            rows.start
        } else if timestamp > self.last_timestamps.get(user) {
            rows.end
        } else {
            self.timestamps.find_lower_bound(rows, timestamp)
        }
    }

    pub fn count_bytes(&self) -> usize {
        let fixed = [&self.offsets, &self.first_timestamps, &self.last_timestamps, &self.timestamps];
        fixed.into_iter().chain(&self.properties).map(PackedColumn::count_bytes).sum()
    }
}

/// All runs of one group of users.
pub struct Block<L> {
    user_keys: Vec<Vec<u64>>,
    runs: Vec<L>,
}

impl<L: Layout> Block<L> {
    pub fn build(users: &[User], has_delta: bool) -> Self {
        let mut block = Self { user_keys: Vec::new(), runs: Vec::new() };
        for run_index in 0..if has_delta { RUN_COUNT } else { 1 } {
            let select_events = |user: &User| User {
                key: user.key,
                events: user
                    .events
                    .iter()
                    .filter(|event| !has_delta || event.run_index == run_index)
                    .copied()
                    .collect(),
            };
            let members: Vec<User> = users.iter().map(select_events).filter(|user| !user.events.is_empty()).collect();
            block.user_keys.push(members.iter().map(|user| user.key).collect());
            block.runs.push(L::build(run_index, &members));
        }
        block
    }

    pub fn count_bytes(&self) -> usize {
        self.runs.iter().map(L::count_bytes).sum::<usize>() + self.user_keys.iter().flatten().count() * 8
    }
}

/// One user's events in every run that has some.
pub struct UserView<'a, L> {
    pub runs: &'a [L],
    /// Pairs of a run and the user's index in it, oldest run first.
    pub parts: &'a [(&'a L, usize)],
}

impl<L: Layout> UserView<'_, L> {
    #[inline]
    pub fn list_events(&self, event_type: usize) -> impl Iterator<Item = Position> {
        self.parts.iter().flat_map(move |(run, user)| {
            run.list_rows(*user, event_type).map(move |row| run.get_position(event_type, row))
        })
    }

    #[inline]
    pub fn find_earliest(&self, find: impl Fn(&L, usize) -> Option<Position>) -> Option<Position> {
        self.parts.iter().filter_map(|(run, user)| find(run, *user)).min_by_key(|position| position.timestamp)
    }

    #[inline]
    pub fn find_first(&self, event_type: usize) -> Option<Position> {
        self.find_earliest(|run, user| Some(run.get_position(event_type, run.list_rows(user, event_type).next()?)))
    }

    #[inline]
    pub fn find_previous(&self, event_type: usize, origin: &Position) -> Option<Position> {
        let candidates = self.parts.iter().filter_map(|(run, user)| run.find_previous(*user, event_type, origin));
        candidates.max_by_key(|position| position.timestamp)
    }

    #[inline]
    pub fn get_value(&self, position: &Position, property: usize) -> u64 {
        self.runs[position.run_index].get_property(position.event_type, property).get(position.row)
    }
}

/// Calls `visit` once per user, merging the runs' sorted user keys.
pub fn scan_users<L: Layout>(blocks: &[Block<L>], mut visit: impl FnMut(&UserView<L>)) {
    let mut parts = Vec::with_capacity(RUN_COUNT);
    for block in blocks {
        let mut cursors = [0; RUN_COUNT];
        while let Some(key) = block.user_keys.iter().zip(cursors).filter_map(|(keys, cursor)| keys.get(cursor)).min() {
            parts.clear();
            for ((run, keys), cursor) in block.runs.iter().zip(&block.user_keys).zip(&mut cursors) {
                if keys.get(*cursor) == Some(key) {
                    parts.push((run, *cursor));
                    *cursor += 1;
                }
            }
            visit(&UserView { runs: &block.runs, parts: &parts });
        }
    }
}
