//! Queries that return users or events instead of aggregates: the [`heaviest`] users, a [`sample`] of the users behind
//! a number, and one user's [`timeline`].

pub(crate) mod heaviest;
mod ranking;
pub(crate) mod sample;
pub(crate) mod timeline;

use serde::{Deserialize, Serialize};
use userseq_model::Query;
use userseq_model::query::Matcher;

use self::ranking::UserRanking;
use self::timeline::Page;
use crate::scan::{Reads, Selection};

/// The only selection of [`describe_reads`].
const EVENTS: usize = 0;

/// What the lookup found in some hash ranges.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LookupPartial {
    users: UserRanking,
    page: Page,
}

impl LookupPartial {
    pub fn merge(&mut self, other: Self) {
        self.users.merge(other.users);
        self.page.merge(other.page);
    }
}

pub(crate) fn describe_reads(query: &Query, events: &Matcher) -> Reads {
    Reads { selections: vec![Selection::new(events, query.range.clone())], ..Reads::default() }
}
