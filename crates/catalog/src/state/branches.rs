//! Identifies each growth of the cluster from one voter to several, since a copy of a sole voter's disk can grow too.
//!
//! Invariant: the branch ids of one history only gain elements. Of two nodes of that history, however old their disks, one
//! therefore has a prefix of the other's ids.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_runtime::BranchId;

use super::{CatalogState, Proposal, Voters};
use crate::Rejection;

/// The growths of the cluster.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Branches {
    ids: Arc<Vec<BranchId>>,
    /// Whether the last of `ids` was drawn after the last membership with a sole voter.
    is_current: bool,
}

impl CatalogState {
    /// Returns the id of each recorded growth, oldest first.
    pub fn get_branch_ids(&self) -> &[BranchId] {
        &self.branches.ids
    }

    /// Returns whether [`RecordBranch`] would have an effect. It has none after a quorum override, which may have lost an
    /// id that returning nodes have.
    pub(crate) fn needs_branch_id(&self) -> bool {
        !self.branches.is_current && self.voters.list_node_ids().len() > 1 && self.get_last_override().is_none()
    }

    /// Applies a committed membership.
    pub(crate) fn set_voters(&mut self, voters: Arc<Voters>) {
        self.branches.is_current &= voters.list_node_ids().len() > 1;
        self.voters = voters;
    }
}

/// Gives the last growth of the cluster an id, unless it has one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordBranch {
    pub(crate) id: BranchId,
}

impl Proposal for RecordBranch {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        if state.needs_branch_id() {
            Arc::make_mut(&mut state.branches.ids).push(self.id);
            state.branches.is_current = true;
        }
        Ok(())
    }
}
