//! Assigns events to groups, and sums the counters of each group.

mod code_groups;
pub(super) mod code_order;
pub(super) mod event_sums;
pub(super) mod group_selector;
pub(super) mod group_sums;
pub(super) mod grouper;
pub(super) mod groups;
pub(super) mod hashed_groups;
pub(super) mod id_layout;
pub(super) mod id_table;
pub(super) mod key_split;
mod key_table;
pub(super) mod local_key;
mod run_codes;
pub(super) mod run_sums;
pub(super) mod slots;
