//! Keeps slow disks from causing or prolonging elections. openraft's timers are fixed, and count the time of a sync.
//!
//! Invariants:
//! - A voter neither sends nor grants a pre-vote while it saves a vote, or just afterwards. A candidate that awaits a
//!   slow voter thus has no rival, unless a majority can do without that voter.
//! - A leader stops its heartbeats while the network or the processes of a majority are too slow for its lease, but
//!   never for their disks.
//!
//! Both rules only drop messages, so safety never rests on them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::log_store::LogStore;
use crate::VoterId;

pub(super) struct Elections {
    log: LogStore,
    /// How long a candidate has to win after this voter has saved its vote.
    timeout: Duration,
    lease: Duration,
    /// The voters whose last call failed or was late.
    late_voters: Mutex<BTreeMap<VoterId, Lateness>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lateness {
    /// The answer took over two thirds of the lease, which is then lapsed most of the time.
    Slow,
    /// The call failed, or took longer than the lease.
    Silent,
}

impl Elections {
    pub fn new(log: LogStore, timeout: Duration, lease: Duration) -> Arc<Self> {
        Arc::new(Self { log, timeout, lease, late_voters: Mutex::default() })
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
        let mut late_voters = self.late_voters.lock();
        match latency {
            Some(latency) if latency <= self.lease * 2 / 3 => _ = late_voters.remove(&voter_id),
            Some(latency) if latency <= self.lease && !needs_sync => _ = late_voters.insert(voter_id, Lateness::Slow),
            Some(_) if needs_sync => {}
            _ => _ = late_voters.insert(voter_id, Lateness::Silent),
        }
    }

    /// Returns whether the voters that answer this one in time are no quorum. A slow answer is in time unless the
    /// other voters that answer could elect a leader without this one.
    pub fn is_cut_off(&self) -> bool {
        let late_voters = self.late_voters.lock();
        let lacks_majority = |ids: &BTreeSet<VoterId>| {
            let count_voters = |lateness| ids.iter().filter(|id| late_voters.get(id).copied() == lateness).count();
            let (timely_count, slow_count) = (count_voters(None), count_voters(Some(Lateness::Slow)));
            let majority = ids.len() / 2 + 1;
            // With exactly a majority of answering voters, every quorum includes this one.
            timely_count < majority && timely_count + slow_count != majority
        };
        !late_voters.is_empty() && self.log.list_voter_sets().iter().any(lacks_majority)
    }
}
