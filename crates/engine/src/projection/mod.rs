//! Counts distinct users per group without visiting users.
//!
//! A *projection* is a copy, in memory, of the events of some types, ordered by one property, its *key*, and then by
//! user. It has only a coarse time for each event, and a few bits for the *attributes* that queries filter or group by.
//! The conditions of a query become a bitmap over its rows, one addition per word reduces that to a bit for each key and
//! user, and a group's counts are population counts.
//!
//! The later steps of a funnel may have small projections with exact times, whose rows are
//! [linked](links) to each other's. Its [chains] are then bitmaps too.
//!
//! A projection is divided by user hash into [cells](cell), and a cell by run into [parts](part), whose
//! [overlaps](overlap) make a user count once. Hidden rows change only a part's [visibility]. The [cache] chooses the
//! projections from the queries that arrive, and a scan builds no more of them than its [budget]. No answer depends on
//! them. `journal/projections.md` has the measurements and the rejected designs.

mod binding;
mod buckets;
mod budget;
mod build;
mod cache;
#[cfg(test)]
mod cache_tests;
mod cell;
mod chains;
mod columns;
mod count;
mod exact_times;
mod id_runs;
mod kernels;
mod links;
mod nearest;
mod overlap;
mod part;
mod planning;
mod ranked_mask;
mod rows;
mod selection;
mod time_scale;
mod visibility;
mod warm_up;

pub(crate) use self::binding::Inputs;
pub(crate) use self::cache::ProjectionCache;
pub use self::cache::ProjectionStatistics;
pub(crate) use self::count::ProjectedCount;
pub(crate) use self::planning::Counted;
pub(crate) use self::warm_up::build_projection;
pub use self::warm_up::{BuildPriority, ProjectionDefinition};
