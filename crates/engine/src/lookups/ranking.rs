//! The users with the lowest ranks.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use userseq_model::{QueryResult, UserRow};
use userseq_storage::StoredId;

/// Holds at most `limit + 1` users; the extra one shows that the result is truncated. Ties are ordered by id, bytewise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UserRanking {
    limit: usize,
    users: BTreeSet<(u64, String)>,
}

impl UserRanking {
    pub fn new(limit: usize) -> Self {
        Self { limit, users: BTreeSet::new() }
    }

    /// Returns the highest rank that a new user can have and be kept.
    pub fn get_max_rank(&self) -> u64 {
        self.users.last().filter(|_| self.users.len() > self.limit).map_or(u64::MAX, |(rank, _)| *rank)
    }

    pub fn add_user(&mut self, rank: u64, id: StoredId) {
        self.users.insert((rank, id.spell(&mut Default::default()).to_string()));
        self.drop_excess();
    }

    pub fn merge(&mut self, other: Self) {
        self.limit = self.limit.max(other.limit);
        self.users.extend(other.users);
        self.drop_excess();
    }

    fn drop_excess(&mut self) {
        while self.users.len() > self.limit.saturating_add(1) {
            self.users.pop_last();
        }
    }

    /// `get_event_count` derives the field `events` from a rank.
    pub fn build_result(self, get_event_count: impl Fn(u64) -> Option<u64>) -> QueryResult {
        let truncated = self.users.len() > self.limit;
        let users = self.users.into_iter().take(self.limit);
        let rows = users.map(|(rank, user_id)| UserRow { user_id, events: get_event_count(rank) }).collect();
        QueryResult::Users { rows, truncated }
    }
}
