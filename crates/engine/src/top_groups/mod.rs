//! Finds the exact top groups of a breakdown without gathering all of them.
//!
//! A node with few groups returns them in the first round, and so does one that has scanned all users, since it can
//! drop the others. Any other node returns the sizes of its largest groups and [`Bounds`](bounds::Bounds) on the rest.
//! Users are spread over the nodes by hash, so these usually leave few more candidates than the limit, and the second
//! round fetches their rows. Where sizes are too even for that, even with longer lists, all groups are gathered in
//! [`shards`].

mod bounds;
mod filter;
mod key_index;
mod output;
mod partial;
mod ranking;
mod rounds;
mod rows;
mod shards;
mod top_list;

pub(crate) use self::filter::GroupFilter;
pub(crate) use self::output::GroupOutput;
pub(crate) use self::partial::GroupPartial;
pub(crate) use self::ranking::Ranking;
pub(crate) use self::rounds::{GroupRound, GroupSearch};
pub(crate) use self::rows::GroupRows;
pub(crate) use self::shards::select_result_groups;
