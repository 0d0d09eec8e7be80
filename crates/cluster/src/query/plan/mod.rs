//! Decides who scans which hash ranges ([`shares`]), and along which tree the calls reach them ([`subtrees`]).

mod shares;
mod subtrees;
#[cfg(test)]
mod tests;

pub(super) use shares::{Rank, Share, assign_whole_partitions, coalesce_ranges, divide_all_users, divide_ranges};
pub(crate) use shares::{intersect_ranges, list_preferred_ranges, list_segment_ranges, subtract_ranges};
pub(super) use subtrees::{FAN_OUT, cut_subtrees, list_delegates};
