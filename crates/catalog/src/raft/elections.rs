//! Keeps slow disks from causing or prolonging elections. openraft's timers are fixed, and count the time of a sync.
//!
//! Invariants: a voter neither sends nor grants a pre-vote while it takes part in an election, however long that syncs.
//! A leader stops its heartbeats only while the calls to a majority fail, not when they are late. Both rules only drop
//! messages, so safety never rests on them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::log_store::LogStore;
use crate::VoterId;

pub(super) struct Elections {
    voter_id: VoterId,
    log: LogStore,
    /// How long a candidate has to win after this voter has saved its vote.
    timeout: Duration,
    /// Each unanswered request for a vote holds a clone.
    vote_request_token: Arc<()>,
    /// The voters that did not answer the last call to them.
    silent_ids: Mutex<BTreeSet<VoterId>>,
}

impl Elections {
    pub fn new(voter_id: VoterId, log: LogStore, timeout: Duration) -> Arc<Self> {
        Arc::new(Self { voter_id, log, timeout, vote_request_token: Arc::default(), silent_ids: Mutex::default() })
    }

    /// Counts a request of this candidate as unanswered until the result is dropped.
    pub fn track_vote_request(&self) -> Arc<()> {
        self.vote_request_token.clone()
    }

    /// Fails while this voter saves a vote, has just saved one, or is a candidate that awaits votes.
    pub fn check_no_election(&self) -> Result<(), String> {
        let is_candidate = |vote: super::Vote| !vote.committed && vote.leader_id.node_id == self.voter_id.0;
        let awaits_votes =
            self.log.get_vote().is_some_and(is_candidate) && Arc::strong_count(&self.vote_request_token) > 1;
        match awaits_votes || self.log.has_saved_vote_within(self.timeout) {
            true => Err("an election is in progress".to_owned()),
            false => Ok(()),
        }
    }

    pub fn record_outcome(&self, voter_id: VoterId, has_answered: bool) {
        let mut silent_ids = self.silent_ids.lock();
        if has_answered {
            silent_ids.remove(&voter_id)
        } else {
            silent_ids.insert(voter_id)
        };
    }

    /// Returns whether the voters that answer this one are no quorum.
    pub fn is_cut_off(&self) -> bool {
        let silent_ids = self.silent_ids.lock();
        let lacks_majority = |ids: &BTreeSet<VoterId>| 2 * ids.difference(&silent_ids).count() <= ids.len();
        !silent_ids.is_empty() && self.log.list_voter_sets().iter().any(lacks_majority)
    }
}
