//! Asserts the invariants that the submodules state, after every command.
//!
//! Only builds with debug assertions do so, which include the tests and the simulation. In production, a committed
//! command that panicked would end every node, and again at each restart.

use std::collections::BTreeSet;
use std::sync::Arc;

use userseq_model::HashRange;

use super::{CatalogState, Lifecycle, LoadStatus};

impl CatalogState {
    /// Panics unless the state is valid, and a valid successor of `previous`.
    pub(super) fn assert_invariants(&self, previous: &Self) {
        self.assert_sequences(previous);
        if self.member_version != previous.member_version {
            self.assert_members();
        }
        if !Arc::ptr_eq(&self.placement, &previous.placement) {
            self.assert_placement(previous);
        }
        if !self.datasets.ptr_eq(&previous.datasets) {
            self.assert_schemas(previous);
        }
        if !self.loads.ptr_eq(&previous.loads) {
            self.assert_loads(previous);
        }
        assert!(previous.revoked_token_names.is_subset(&self.revoked_token_names), "a revocation was removed");
    }

    fn assert_sequences(&self, previous: &Self) {
        let list_sequences = |state: &Self| {
            let published = state.published.sequence;
            [state.get_snapshot_floor(), state.log_floor, published, state.closed_sequence, state.last_sequence]
        };
        let (sequences, previous_sequences) = (list_sequences(self), list_sequences(previous));
        assert!(
            sequences[1..].is_sorted() && sequences[0] <= sequences[2],
            "sequences are out of order: {sequences:?}"
        );
        assert!(
            previous_sequences.iter().zip(&sequences).all(|(before, after)| before <= after),
            "sequences went back from {previous_sequences:?} to {sequences:?}"
        );
        assert!(self.published.watermark >= previous.published.watermark, "the watermark went back");
        assert!(self.clock >= previous.clock && self.last_id >= previous.last_id, "clock or last_id went back");
    }

    fn assert_members(&self) {
        let mut addresses = BTreeSet::new();
        for member in self
            .members
            .values()
            .filter(|member| member.lifecycle != Lifecycle::Replaced && !member.peer.address.is_empty())
        {
            assert!(addresses.insert(&member.peer.address), "two members have the address of {}", member.peer);
        }
    }

    fn assert_placement(&self, previous: &Self) {
        let partitions = &self.placement.partitions;
        assert!(
            self.placement.version > previous.placement.version || self.placement == previous.placement,
            "the placement changed within version {}",
            self.placement.version
        );
        assert!(
            partitions.is_empty() && previous.placement.partitions.is_empty()
                || partitions.is_sorted_by_key(|partition| partition.range.first)
                    && HashRange::FULL.is_tiled_by(partitions.iter().map(|partition| partition.range)),
            "the partitions do not tile the hash space: {partitions:?}"
        );
        for partition in partitions {
            let node_count = BTreeSet::from_iter(partition.iter_nodes()).len();
            assert!(
                !partition.replicas.is_empty() && node_count == partition.iter_nodes().count(),
                "a partition has no replica, or a node twice: {partition:?}"
            );
        }
    }

    fn assert_schemas(&self, previous: &Self) {
        for before in previous.datasets.values() {
            let Ok(after) = self.get_dataset_by_id(before.id) else { continue };
            let (before, after) = (&before.schema, &after.schema);
            let mut properties = before.properties.iter().zip(&after.properties);
            assert!(
                before.properties.len() <= after.properties.len()
                    && properties.all(|(before, after)| after.property_type.holds(before.property_type)),
                "a schema narrowed from {before:?} to {after:?}"
            );
        }
    }

    fn assert_loads(&self, previous: &Self) {
        for (load_id, before) in previous.loads.iter().filter(|(_, load)| load.status != LoadStatus::Open) {
            let Some(after) = self.loads.get(load_id) else { continue };
            let is_committed_now =
                before.status == LoadStatus::Sealed && matches!(after.status, LoadStatus::Committed(_));
            assert!(
                after.status == before.status || is_committed_now,
                "load {load_id} went from {:?} to {:?}",
                before.status,
                after.status
            );
            assert!(after.parts == before.parts, "the parts of the sealed load {load_id} changed");
        }
    }
}
