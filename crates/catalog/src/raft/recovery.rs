//! What a restarted voter must learn before it takes part, since its disk may be an old copy.
//!
//! It may have forgotten votes and acknowledgements. Each of them went to a candidate or leader that is itself a
//! voter, so it asks **every** other voter, adopts the highest vote, and supports no candidate (itself included) whose
//! log is behind the most advanced one. A dead voter stops being awaited once the leader has replaced it.
//!
//! An answer counts for the voter whose node id it has. The one exception is a disk that has replaced the voter's at its
//! address, since the voter's own will never answer. That is then the one lost disk, so no other is an old copy. A
//! directory of an earlier release does not record its address, so [`RegistrationRecord`] relies on the asker's log.
//!
//! A voter whose [`super::restart_record`] shows that it has forgotten nothing needs only a majority to confirm that.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use futures::future::join_all;
use openraft::RaftLogReader;
use serde::{Deserialize, Serialize};
use userseq_runtime::frame::FrameError;
use userseq_runtime::{NodeId, Peer, Request, RpcError};

use super::generations::{Generations, save_generations};
use super::log_store::LogStore;
use super::machine::StateMachine;
use super::read_only::make_read_only;
use super::restart_record::Lineage;
use super::{LogId, Vote, sole_voter};
use crate::context::Context;
use crate::{CatalogState, VoterId, Voters, identity};

/// The most seeds that are asked for their status at once.
const MAX_SEED_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
struct GetVoterStatus {
    sender: Peer,
    /// The newest committed membership that the sender knows.
    voters: Arc<Voters>,
    /// That of the sender, unless it is inherited and not confirmed yet.
    lineage: Option<(VoterId, Lineage)>,
    generations: Generations,
}

impl Request for GetVoterStatus {
    const SERVICE: &'static str = "catalog.voter_status";
    type Response = VoterStatus;
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct VoterStatus {
    responder: Peer,
    registration: RegistrationRecord,
    /// The newest membership that the node knows, committed or not.
    pub voters: Arc<Voters>,
    /// The voter sets of `voters`, if the node's log has it. A joint membership has two, the old one first.
    voter_sets: Vec<BTreeSet<VoterId>>,
    /// `None` if the node holds no log, which counts like an empty one.
    pub log: Option<LogStatus>,
    /// The quorum override for which the node is fenced.
    pub override_id: Option<u64>,
    /// The lineage that each voter last named to the responder during its current boot, and the responder's own.
    lineages: BTreeMap<VoterId, Lineage>,
    /// Those that the responder had saved before it read `log`.
    generations: Generations,
    /// Whether the responder leads with a quorum, or receives a leader's entries.
    has_leader: bool,
    /// Whether the responder cannot save generations; see [`super::read_only`].
    pub is_read_only: bool,
}

/// Where a data directory joined or last registered.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
enum RegistrationRecord {
    CurrentAddress,
    OtherAddress,
    /// An earlier release wrote the directory. Only one that has registered has data.
    Unknown {
        has_data: bool,
    },
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct LogStatus {
    pub voter_id: VoterId,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

/// The answers of one round, by address, including this node's.
pub(super) struct VoterStatuses {
    /// The newest membership that anyone knows.
    pub voters: Arc<Voters>,
    pub responses: BTreeMap<String, Result<VoterStatus, RpcError>>,
}

pub(super) fn register_services(context: &Arc<Context>) {
    context.serve(|context, GetVoterStatus { sender, voters, lineage, generations }| async move {
        sole_voter::learn_voters(&context, &voters).await;
        learn_lineage(&context, lineage);
        context.addresses.insert(sender);
        if !context.voter.is_read_only() && save_generations(&context, &generations).await.is_err() {
            // The status shows whether this has succeeded.
            let _ = context.environment().spawn(make_read_only(context.clone())).await;
        }
        get_local_status(&context)
    });
}

/// Returns whether a directory beside the catalog's has an entry.
pub(super) async fn has_data_files(context: &Context) -> io::Result<bool> {
    let disk = context.disk.clone();
    let search_directories = move || {
        let has_entry = |name: &String| disk.list(name).is_ok_and(|names| !names.is_empty());
        Ok(disk.list("")?.iter().filter(|name| *name != identity::DIRECTORY).any(has_entry))
    };
    context.environment().run_blocking(search_directories).await
}

/// Returns the state that all entries of `log` lead to, committed or not.
pub(super) async fn replay_log(
    context: &Context,
    mut log: LogStore,
    machine: StateMachine,
) -> io::Result<CatalogState> {
    let entries = log.try_get_log_entries(..).await?;
    Ok(context.environment().run_blocking(move || machine.compute_state(entries)).await)
}

/// Records the address at which each member last registered according to `log`.
pub(super) async fn load_member_addresses(context: &Context, log: LogStore, machine: StateMachine) -> io::Result<()> {
    let state = replay_log(context, log, machine).await?;
    let addresses = state.members.values().map(|member| (member.peer.id, member.peer.address.clone()));
    *context.voter.member_addresses.lock() = Some(addresses.collect());
    Ok(())
}

/// Only a voter is sure to hear of every later lineage, so no other node may confirm one.
fn learn_lineage(context: &Context, lineage: Option<(VoterId, Lineage)>) {
    if let Some(lineage) = lineage.filter(|_| context.get_known_voters().contains(context.node_id)) {
        context.voter.lineages.insert(lineage);
    }
}

fn get_local_status(context: &Context) -> VoterStatus {
    // Read first, because a fence ends only after the membership that results from it is known.
    let override_id = *context.voter.override_id.lock();
    let (voters, lineages) = (context.get_known_voters(), context.voter.lineages.list_newest());
    let responder = context.get_peer();
    let registration = match context.identity.get().address {
        Some(address) if address == responder.address => RegistrationRecord::CurrentAddress,
        Some(_) => RegistrationRecord::OtherAddress,
        None => RegistrationRecord::Unknown { has_data: context.voter.had_data.get() != Some(&false) },
    };
    let (generations, is_read_only) = (context.voter.generations.get_all(), context.voter.is_read_only());
    let mut status = VoterStatus {
        responder,
        registration,
        voters,
        voter_sets: Vec::new(),
        log: None,
        override_id,
        lineages,
        generations,
        has_leader: context.voter.get_running().is_ok_and(|voter| voter.is_connected(&context.config)),
        is_read_only,
    };
    if let Some((voter_id, log)) = context.voter.get_log() {
        if let Some(voters) = log.find_last_voters().filter(|voters| voters.position > status.voters.position) {
            status.voters = Arc::new(voters);
        }
        if log.get_voters_position() == status.voters.position {
            status.voter_sets = log.list_voter_sets();
        }
        status.log = Some(LogStatus { voter_id, vote: log.get_vote(), last_log_id: log.get_last_log_id() });
    }
    status
}

fn iter_asked_seeds(context: &Context) -> impl Iterator<Item = &String> {
    context.iter_seeds().take(MAX_SEED_COUNT)
}

impl VoterStatus {
    /// Returns whether the responder's data directory joined or last registered at its current address.
    fn is_at_registered_address(&self, context: &Context) -> bool {
        match self.registration {
            RegistrationRecord::CurrentAddress => true,
            RegistrationRecord::OtherAddress => false,
            // One that has data and is unknown has registered in entries that this voter lacks, at any address.
            RegistrationRecord::Unknown { has_data } => {
                context.voter.member_addresses.lock().as_ref().is_some_and(|addresses| {
                    addresses.get(&self.responder.id).map_or(!has_data, |address| *address == self.responder.address)
                })
            }
        }
    }

    fn get_own_lineage(&self) -> Option<(VoterId, Lineage)> {
        let voter_id = self.log?.voter_id;
        Some((voter_id, *self.lineages.get(&voter_id)?))
    }
}

impl VoterStatuses {
    /// Asks the voters that this node knows, then those of any newer membership that they name. Asks the seeds if a
    /// voter is silent, since it may have a new address, or if there is no other voter, since the cluster may have grown.
    pub async fn collect(context: &Context) -> Self {
        let status = get_local_status(context);
        let request = GetVoterStatus {
            sender: context.get_peer(),
            voters: context.get_known_voters(),
            lineage: status.get_own_lineage(),
            generations: status.generations.clone(),
        };
        let mut statuses = Self { voters: status.voters.clone(), responses: BTreeMap::new() };
        statuses.responses.insert(context.rpc.address().to_owned(), Ok(status));
        let timeout = context.config.failure_timeout;
        let mut is_last_round = false;
        loop {
            let mut addresses = BTreeSet::new();
            for peer in statuses.iter_missing_peers(context) {
                let address = context.addresses.resolve(peer).address;
                if statuses.responses.contains_key(&address) {
                    addresses.extend(iter_asked_seeds(context).chain([&peer.address]).cloned());
                }
                addresses.insert(address);
            }
            if statuses.is_sole_voter(context) {
                addresses.extend(iter_asked_seeds(context).cloned());
            }
            addresses.retain(|address| !statuses.responses.contains_key(address));
            if addresses.is_empty() {
                // A read-only voter must report after the others have saved the generations.
                is_last_round = true;
                addresses.extend(statuses.list_read_only_addresses());
                addresses.remove(context.rpc.address());
            }
            let responses =
                join_all(addresses.iter().map(|address| context.rpc.call_address(address, &request, timeout))).await;
            for status in responses.iter().flatten() {
                context.addresses.insert(status.responder.clone());
                learn_lineage(context, status.get_own_lineage());
            }
            statuses.responses.extend(addresses.into_iter().zip(responses));
            let known_voters = statuses.responses.values().flatten().map(|status| &status.voters);
            statuses.voters = known_voters.max_by_key(|voters| voters.position).unwrap_or(&statuses.voters).clone();
            if is_last_round {
                return statuses;
            }
        }
    }

    /// Returns the addresses whose answers are still needed. If there are none, the voter may start.
    pub fn list_awaited_addresses(&self, context: &Context) -> Vec<String> {
        let mut addresses: BTreeSet<String> =
            self.iter_missing_peers(context).map(|peer| context.addresses.resolve(peer).address).collect();
        // A sole voter cannot tell its own disk from a copy that predates the growth of the cluster.
        if self.is_sole_voter(context) {
            let removed_addresses = context.voter.removed_addresses.lock();
            let seeds = iter_asked_seeds(context).filter(|seed| !removed_addresses.contains(*seed));
            let (answering_seeds, silent_seeds): (Vec<&String>, Vec<&String>) =
                seeds.partition(|seed| matches!(self.responses[*seed], Ok(_) | Err(RpcError::Refused(_))));
            if silent_seeds.len() >= answering_seeds.len() {
                addresses.extend(silent_seeds.into_iter().cloned());
            }
        }
        addresses.into_iter().collect()
    }

    /// Saves the generations that the responders know.
    pub async fn save_generations(&self, context: &Context) -> io::Result<()> {
        for status in self.responses.values().flatten() {
            save_generations(context, &status.generations).await?;
        }
        Ok(())
    }

    /// Tells the operator how to end the wait for `addresses`, unless there are none.
    pub fn describe_wait(&self, context: &Context, addresses: &[String]) -> Option<String> {
        for address in addresses {
            if let Some(Err(RpcError::Frame(FrameError::Version { found, supported }))) = self.responses.get(address) {
                return Some(format!(
                    "this voter has protocol version {supported} and waits for {address}, which has version {found}; \
                     run the same release on every node"
                ));
            }
        }
        let (addresses, is_sole_voter) = (addresses.join(", "), self.is_sole_voter(context));
        let remedy = if is_sole_voter { "remove them from --join or run" } else { "run" };
        (!addresses.is_empty()).then(|| {
            format!("this voter restarted and waits for {addresses}; if they are lost for good, {remedy} `cluster override-quorum`")
        })
    }

    /// Returns whether `voter_id`, and other voters who know of no later `lineage` of it, are a majority.
    pub fn is_lineage_confirmed(&self, voter_id: VoterId, lineage: Lineage) -> bool {
        let statuses = || self.responses.values().flatten().filter(|status| status.lineages.contains_key(&voter_id));
        let confirming_ids = statuses().filter_map(|status| Some(status.log?.voter_id)).filter(|id| self.has_vote(id));
        let confirming_ids: BTreeSet<VoterId> = confirming_ids.chain([voter_id]).collect();
        self.has_vote(&voter_id)
            && statuses().all(|status| status.lineages[&voter_id] == lineage)
            && confirming_ids.len() > 1
            && self.is_majority(&confirming_ids)
    }

    /// In a joint membership, a majority of both the old and the new voters also suffices.
    fn is_majority(&self, subset: &BTreeSet<VoterId>) -> bool {
        let is_majority_of = |ids: &BTreeSet<VoterId>| 2 * ids.intersection(subset).count() > ids.len();
        is_majority_of(&self.voters.nodes.keys().copied().filter(|id| self.has_vote(id)).collect())
            || self.find_joint_sets().is_some_and(|voter_sets| voter_sets.iter().all(is_majority_of))
    }

    fn has_vote(&self, id: &VoterId) -> bool {
        self.voters.nodes.get(id).is_some_and(|voter| !voter.is_learner)
    }

    /// Returns the responders that hold the log of a current voter.
    fn iter_voter_statuses(&self) -> impl Iterator<Item = (VoterId, &VoterStatus)> {
        let log_holders = self.responses.values().flatten().filter_map(|status| Some((status.log?.voter_id, status)));
        log_holders.filter(|(id, _)| self.has_vote(id))
    }

    pub fn has_leader(&self) -> bool {
        self.iter_voter_statuses().any(|(_, status)| status.has_leader)
    }

    pub fn list_read_only_addresses(&self) -> Vec<String> {
        let responses = self.responses.iter().filter(|(_, it)| it.as_ref().is_ok_and(|status| status.is_read_only));
        responses.map(|(address, _)| address.clone()).collect()
    }

    pub fn is_sole_voter(&self, context: &Context) -> bool {
        self.voters.iter_peers().all(|peer| peer.id == context.node_id)
    }

    pub fn iter_logs(&self) -> impl Iterator<Item = (&String, LogStatus)> {
        self.responses.iter().filter_map(|(address, response)| Some((address, response.as_ref().ok()?.log?)))
    }

    /// Returns the addresses that hold a log. One that is fenced may be reopening its log.
    pub fn iter_log_holders(&self) -> impl Iterator<Item = &String> {
        let holds_log = |status: &VoterStatus| status.log.is_some() || status.override_id.is_some();
        self.responses
            .iter()
            .filter_map(move |(address, response)| response.as_ref().is_ok_and(holds_log).then_some(address))
    }

    /// Returns whether a current voter is fenced for a quorum override.
    pub fn has_fenced_voter(&self) -> bool {
        self.responses
            .values()
            .flatten()
            .any(|status| status.override_id.is_some() && self.voters.contains(status.responder.id))
    }

    pub fn get_highest_vote(&self) -> Option<Vote> {
        let votes = self.iter_logs().filter_map(|(_, log)| log.vote);
        votes.max_by_key(|vote| (vote.leader_id, vote.committed))
    }

    /// Returns the last entry of the most advanced log among the current voters.
    pub fn get_highest_log_id(&self) -> Option<LogId> {
        self.iter_voter_statuses().filter_map(|(_, status)| status.log?.last_log_id).max()
    }

    /// Returns the voters that have not answered. For a sole voter those are the learners, which may have been promoted.
    fn iter_missing_peers(&self, context: &Context) -> impl Iterator<Item = &Peer> {
        let is_sole_voter = self.is_sole_voter(context);
        let voters = self.voters.nodes.values().filter(move |voter| is_sole_voter || !voter.is_learner);
        voters.map(|voter| &voter.peer).filter(|peer| !self.has_answered(context, &context.addresses.resolve(peer)))
    }

    /// Returns whether `node_id` votes, and not just as the successor of another voter in an unfinished change.
    fn is_established_voter(&self, node_id: NodeId) -> bool {
        self.voters
            .nodes
            .iter()
            .any(|(id, voter)| voter.peer.id == node_id && !voter.is_learner && !self.is_promoted(id))
    }

    fn is_promoted(&self, id: &VoterId) -> bool {
        self.find_joint_sets().is_some_and(|[old_ids, new_ids]| new_ids.contains(id) && !old_ids.contains(id))
    }

    /// Returns the old and the new voters, if the membership is joint and a responder's log has it.
    fn find_joint_sets(&self) -> Option<&[BTreeSet<VoterId>; 2]> {
        let mut statuses =
            self.responses.values().flatten().filter(|status| status.voters.position == self.voters.position);
        statuses.find_map(|status| status.voter_sets.as_slice().try_into().ok())
    }

    /// Returns whether `peer` votes only in an unfinished change, whose membership has it at the address of `predecessor`.
    fn is_successor(&self, peer: &Peer, predecessor: &Peer) -> bool {
        let is_listed = |peer: &Peer| self.voters.iter_peers().any(|voter| voter == peer);
        peer.address == predecessor.address
            && is_listed(peer)
            && is_listed(predecessor)
            && !self.is_established_voter(peer.id)
    }

    fn has_answered(&self, context: &Context, peer: &Peer) -> bool {
        let is_replacement = |status: &VoterStatus| {
            status.responder.address == peer.address
                && status.is_at_registered_address(context)
                && (!self.is_established_voter(status.responder.id) || self.is_successor(peer, &status.responder))
        };
        let has_majority_saved = || {
            let statuses = self.iter_voter_statuses().filter(|(_, status)| self.has_saved_generation(context, status));
            self.is_majority(&statuses.map(|(id, _)| id).collect())
        };
        let is_counted = |status: &&VoterStatus| {
            self.has_saved_generation(context, status) || (status.is_read_only && has_majority_saved())
        };
        let mut statuses = self.responses.values().flatten().filter(is_counted);
        statuses.any(|status| status.responder.id == peer.id || is_replacement(status))
    }

    /// Returns whether the responder of `status` has saved the generation of this voter that it was sent, or holds no log.
    fn has_saved_generation(&self, context: &Context, status: &VoterStatus) -> bool {
        let Ok(VoterStatus { log: Some(own_log), generations, .. }) = &self.responses[context.rpc.address()] else {
            return true;
        };
        status.log.is_none() || status.generations.get(&own_log.voter_id) >= generations.get(&own_log.voter_id)
    }
}
