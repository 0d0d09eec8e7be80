//! Queries that return users or events instead of aggregates: the [`heaviest`] users, a [`sample`] of the users behind
//! a number, and one user's [`timeline`].

mod heaviest;
mod ranking;
pub(crate) mod sample;
mod timeline;

use userseq_model::Query;
use userseq_model::query::Matcher;

pub(crate) use self::ranking::UserRanking;
pub(crate) use self::timeline::Page;
use crate::scan::{Reads, Selection};

/// The only selection of [`describe_reads`].
const EVENTS: usize = 0;

fn describe_reads(query: &Query, events: &Matcher) -> Reads {
    Reads { selections: vec![Selection::new_required(events, query.range.clone())], ..Reads::default() }
}
