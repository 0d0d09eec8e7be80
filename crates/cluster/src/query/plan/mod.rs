//! Decides who scans which hash ranges ([`shares`], [`division`]), and along which tree the calls reach them ([`subtrees`]).

mod division;
mod segments;
mod shares;
mod subtrees;
#[cfg(test)]
mod tests;

pub(super) use division::Division;
pub(crate) use segments::add_margins;
pub(super) use segments::{Rank, list_stored_ranges};
pub(super) use shares::{Share, assign_whole_partitions, divide_ranges, reassign_moved_ranges};
pub(super) use subtrees::{FAN_OUT, cut_subtrees, list_delegates};
