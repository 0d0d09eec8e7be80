//! Paths: [`walk`] follows each user's path, [`counts`] counts them on a node, and [`rounds`] finds the exact top
//! paths of the cluster without sending them all. [`replies`] is a node's side of those rounds.

mod buckets;
mod counts;
mod heads;
mod partial;
mod plain;
mod replies;
mod rounds;
#[cfg(test)]
mod tests;
mod walk;

use userseq_model::Query;
use userseq_model::query::{Direction, Paths};

pub(crate) use self::partial::PathPartial;
pub(crate) use self::replies::HashedPaths;
pub(crate) use self::rounds::{Conclusion, PathRound, PathSearch};
pub(crate) use self::walk::PathScanner;
use crate::scan::{Reads, Selection};

const ANCHOR: usize = 0;
const EVENTS: usize = 1;
const END: usize = 2;

pub(crate) fn describe_reads(query: &Query, paths: &Paths) -> Reads {
    let event_times = match paths.direction {
        Direction::Forward => query.range.start..query.range.end + paths.window,
        Direction::Backward => query.range.start - paths.window..query.range.end,
    };
    let mut selections = vec![Selection::new(&paths.anchor, query.range.clone())];
    selections.extend(
        std::iter::once(&paths.events).chain(&paths.end).map(|matcher| Selection::new(matcher, event_times.clone())),
    );
    Reads { selections, operand: Some(paths.label.clone()), ..Reads::default() }
}
