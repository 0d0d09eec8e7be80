//! A started Raft instance.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use futures::StreamExt;
use openraft::async_runtime::WatchReceiver;
use openraft::{Config, ReadPolicy, SnapshotPolicy};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_model::Timestamp;
use userseq_runtime::{Environment, Peer};

use super::elections::Elections;
use super::generations::Generation;
use super::log_store::LogStore;
use super::machine::StateMachine;
use super::network::{Network, Observation, Observations};
use super::{LogId, Outcome, Raft, keys, runtime, to_position};
use crate::context::Context;
use crate::{CatalogConfig, Command, CommitKey, Position, Sequence, VoterId};

/// The shortest election timeout and the leader's lease, in heartbeat intervals.
const MIN_ELECTION_TIMEOUT_FACTOR: u32 = 3;
const LEASE_FACTOR: u32 = 6;

/// The node cannot serve a command or a read now.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NotLeader {
    pub leader: Option<Peer>,
    pub reason: String,
}

pub(crate) struct RunningVoter {
    pub id: VoterId,
    pub raft: Raft,
    pub(super) generation: Option<Generation>,
    pub(super) environment: Environment,
    pub(super) log: LogStore,
    pub(super) elections: Arc<Elections>,
    /// The oldest last entry that a candidate may have. It stands in for entries that this disk may have lost.
    min_candidate_log_id: Mutex<Option<LogId>>,
    /// The sealed keys of the checkpoint that the leader is sending.
    pub(super) received_keys: Mutex<VecDeque<Arc<keys::Generation>>>,
    observations: Observations,
    last_leader_contact: Mutex<Option<Instant>>,
}

impl RunningVoter {
    /// Starts Raft with elections disabled.
    pub(super) async fn start(
        context: &Arc<Context>,
        environment: &Environment,
        (id, generation): (VoterId, Option<Generation>),
        (log, machine): (LogStore, StateMachine),
        min_candidate_log_id: Option<LogId>,
    ) -> io::Result<Self> {
        let observations = Observations::default();
        let elections = {
            let interval = context.config.heartbeat_interval;
            Elections::new(log.clone(), interval * MIN_ELECTION_TIMEOUT_FACTOR, interval * LEASE_FACTOR)
        };
        let network = Network {
            context: context.clone(),
            voter_id: id,
            generation,
            observations: observations.clone(),
            log: log.clone(),
            elections: elections.clone(),
            timeout: context.config.failure_timeout,
        };
        let config = Arc::new(create_raft_config(&context.config, id).validate().map_err(io::Error::other)?);
        let raft = runtime::enter(environment, Raft::new(id.0, config, network, log.clone(), machine))
            .await
            .map_err(io::Error::other)?;
        let min_candidate_log_id = Mutex::new(min_candidate_log_id);
        let environment = environment.clone();
        Ok(Self {
            id,
            raft,
            generation,
            environment,
            log,
            elections,
            min_candidate_log_id,
            observations,
            received_keys: Mutex::default(),
            last_leader_contact: Mutex::default(),
        })
    }

    pub async fn write(&self, command: Command) -> Result<Outcome, NotLeader> {
        Ok(self.raft.client_write(command).await.map_err(|_| self.describe_refusal())?.data)
    }

    /// Appends `commands` together. Returns their outcomes in order, or fewer of them if Raft stops.
    pub async fn write_many(&self, commands: Vec<Command>) -> Vec<Result<Outcome, NotLeader>> {
        let Ok(results) = self.raft.client_write_many(commands, Default::default()).await else { return Vec::new() };
        let outcomes = results.map(|result| result.ok().and_then(Result::ok).map(|response| response.response));
        outcomes.map(|outcome| outcome.ok_or_else(|| self.describe_refusal())).collect().await
    }

    /// Returns a position that includes every entry committed before the call.
    pub async fn read_position(&self) -> Result<Position, NotLeader> {
        let read = self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(|_| self.describe_refusal())?;
        Ok(to_position(read.log_id()))
    }

    /// Returns the reply to a batch with `key`, if any acknowledged batch has used its name.
    pub async fn find_repeated_reply(&self, key: CommitKey) -> Result<Option<Sequence>, NotLeader> {
        self.read_position().await?;
        let reply =
            self.raft.with_state_machine(move |machine| Box::pin(std::future::ready(machine.find_repeated_reply(key))));
        reply.await.map_err(|_| self.describe_refusal())
    }

    /// Returns whether Raft is delivering entries to this node, so that it need not follow a parent.
    pub fn is_connected(&self, config: &CatalogConfig) -> bool {
        let has_contact =
            self.last_leader_contact.lock().is_some_and(|contact| contact.elapsed() < config.failure_timeout);
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        has_contact
            || metrics
                .last_quorum_acked
                .is_some_and(|acked| openraft::Instant::elapsed(&*acked) < config.failure_timeout)
    }

    /// Returns whether this voter leads and its lease is valid, so that it accepts commands.
    pub fn has_quorum(&self, config: &CatalogConfig) -> bool {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let lease = config.heartbeat_interval * LEASE_FACTOR;
        let has_lease = metrics.last_quorum_acked.is_some_and(|acked| openraft::Instant::elapsed(&*acked) < lease);
        metrics.state.is_leader() && (has_lease || metrics.membership_config.voter_ids().eq([self.id.0]))
    }

    /// Returns whether the node of `voter_id` answered that it does not hold that log.
    pub fn is_log_missing(&self, voter_id: VoterId) -> bool {
        matches!(self.observations.lock().get(&voter_id), Some(Observation::LogMissing))
    }

    /// Returns a lower bound of the current wall time of `voter_id`, if it responded recently.
    pub fn estimate_wall_time(&self, voter_id: VoterId, config: &CatalogConfig) -> Option<Timestamp> {
        let Observation::Clock { wall_time, received_at } = *self.observations.lock().get(&voter_id)? else {
            return None;
        };
        let age = received_at.elapsed();
        (age < config.failure_timeout).then(|| wall_time + age.as_micros() as i64)
    }

    pub(super) fn record_leader_contact(&self) {
        *self.last_leader_contact.lock() = Some(Instant::now());
    }

    pub(super) fn lower_min_candidate_log_id(&self, log_id: Option<LogId>) {
        let mut min_log_id = self.min_candidate_log_id.lock();
        *min_log_id = log_id.min(*min_log_id);
    }

    pub(super) fn check_candidate(&self, last_log_id: Option<LogId>) -> Result<(), String> {
        if last_log_id < *self.min_candidate_log_id.lock() {
            return Err(
                "the candidate lacks entries that this voter may have acknowledged before it restarted".to_owned()
            );
        }
        Ok(())
    }

    pub fn describe_refusal(&self) -> NotLeader {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let leader = metrics.current_leader.and_then(|id| metrics.membership_config.get_node(&id));
        let reason =
            if metrics.current_leader == Some(self.id.0) { "cannot reach a majority" } else { "is not the leader" };
        NotLeader { leader: leader.map(|node| node.peer.clone()), reason: format!("this voter {reason}") }
    }
}

/// A follower campaigns after the leader lease (`election_timeout_max`) plus its election timeout: 9 to 12 heartbeats.
fn create_raft_config(config: &CatalogConfig, id: VoterId) -> Config {
    let heartbeat_interval = (config.heartbeat_interval.as_millis() as u64).max(1);
    // A checkpoint delays the syncs of the log, so the voters write theirs at different times.
    let checkpoint_entry_count = config.checkpoint_entry_count + id.0 % (config.checkpoint_entry_count / 2).max(1);
    Config {
        heartbeat_interval,
        // An append that a follower has acknowledged stands in for a heartbeat.
        heartbeat_min_interval: Some(heartbeat_interval),
        election_timeout_min: u64::from(MIN_ELECTION_TIMEOUT_FACTOR) * heartbeat_interval,
        election_timeout_max: u64::from(LEASE_FACTOR) * heartbeat_interval,
        enable_pre_vote: Some(true),
        // Safe only together with the rules in `recovery`.
        allow_log_reversion: Some(true),
        enable_elect: false,
        enable_leader_restore: Some(false),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(checkpoint_entry_count),
        max_in_snapshot_log_to_keep: config.checkpoint_entry_count / 10,
        ..Config::default()
    }
}
