//! Keeps slow disks from causing or prolonging elections. openraft's timers are fixed, and count the time of a sync.
//!
//! Invariants:
//! - A voter neither sends nor grants a pre-vote while it saves a vote, or just afterwards. A candidate that awaits a
//!   slow voter thus has no rival, unless a majority can do without that voter.
//! - A leader stops its heartbeats while the network or the processes of a majority are too slow for its lease, but
//!   never for their disks.
//!
//! Both rules only drop messages, so safety never rests on them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::log_store::LogStore;
use crate::VoterId;

pub(super) struct Elections {
    log: LogStore,
    /// How long a candidate has to win after this voter has saved its vote.
    timeout: Duration,
    /// With longer round trips, a leader's lease is lapsed most of the time.
    max_round_trip: Duration,
    /// The voters whose last call failed or was late.
    silent_ids: Mutex<BTreeSet<VoterId>>,
}

impl Elections {
    pub fn new(log: LogStore, timeout: Duration, lease: Duration) -> Arc<Self> {
        Arc::new(Self { log, timeout, max_round_trip: lease * 2 / 3, silent_ids: Mutex::default() })
    }

    /// Fails while this voter saves a vote, or has just saved one.
    pub fn check_no_election(&self) -> Result<(), String> {
        match self.log.has_saved_vote_within(self.timeout) {
            true => Err("an election is in progress".to_owned()),
            false => Ok(()),
        }
    }

    /// Records a call that was answered after `latency`, or that failed. A late answer to a message that `needs_sync`
    /// shows nothing.
    pub fn record_call(&self, voter_id: VoterId, latency: Option<Duration>, needs_sync: bool) {
        match latency {
            Some(latency) if latency <= self.max_round_trip => _ = self.silent_ids.lock().remove(&voter_id),
            Some(_) if needs_sync => {}
            _ => _ = self.silent_ids.lock().insert(voter_id),
        }
    }

    /// Returns whether the voters that answer this one in time are no quorum.
    pub fn is_cut_off(&self) -> bool {
        let silent_ids = self.silent_ids.lock();
        let lacks_majority = |ids: &BTreeSet<VoterId>| 2 * ids.difference(&silent_ids).count() <= ids.len();
        !silent_ids.is_empty() && self.log.list_voter_sets().iter().any(lacks_majority)
    }
}
