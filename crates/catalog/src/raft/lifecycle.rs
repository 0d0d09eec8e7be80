//! Creates, recovers and deletes this node's Raft log as the committed membership says.
//!
//! Invariants:
//! - An empty log is created for a voter id only by the boot that the membership names, hence at most once.
//! - A log from an earlier boot takes part in Raft only after `recovery`.
//! - A log is deleted only when a committed membership omits it, or when it is corrupt and other voters exist.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use openraft::EntryPayload;
use openraft::impls::leader_id_adv::LeaderId;
use parking_lot::Mutex;
use tokio::time::sleep;
use userseq_runtime::{ClusterId, Environment, NodeId};

use super::generations::{Generation, GenerationFile, create_generation, load_generations, preallocate_files};
use super::log_file::{self, Operation};
use super::log_store::LogStore;
use super::log_transfer::{self, fetch_missing_entries};
use super::machine::StateMachine;
use super::recovery::{self, VoterStatuses};
use super::restart_record::{KnownLineages, Lineage, RestartRecord, lock_records};
use super::{DIRECTORY, Entry, LogId, Membership, RaftNode, RunningVoter, Vote, network, quorum_override, sole_voter};
use crate::context::Context;
use crate::identity::VoterRole;
use crate::{CatalogError, Position, VoterId, Voters, leader};

/// The Raft log that this node holds, if any.
#[derive(Default)]
pub(crate) struct VoterSlot {
    current: Mutex<Option<LocalVoter>>,
    /// Held while the log is created, replaced or deleted.
    pub(super) transition_lock: tokio::sync::Mutex<()>,
    /// The quorum override for which this node is fenced. Changed only under `transition_lock`.
    pub(super) override_id: Mutex<Option<u64>>,
    /// It includes that of the own log, once that is new or confirmed.
    pub(super) lineages: KnownLineages,
    pub(super) generations: GenerationFile,
    /// Whether this process may use the node's restart records. It is set when the first log is opened.
    pub(super) has_record_lock: OnceLock<bool>,
    /// The first membership in which this voter restarted alone since it last had another voter; see `sole_voter`.
    pub(super) unverified_position: Mutex<Option<Position>>,
    /// Whether `sole_voter` has detected a diverged history and is ending this boot.
    pub(super) has_diverged: AtomicBool,
    /// The addresses of the removed and draining members, which a sole voter does not await.
    pub(super) removed_addresses: Mutex<BTreeSet<String>>,
    /// The members in the own log at the start of this boot. It is loaded only if an earlier release wrote the identity.
    pub(super) member_addresses: Mutex<Option<BTreeMap<NodeId, String>>>,
    /// Whether the node had data or a log at the start of this boot. It is set only if an earlier release wrote the identity.
    pub(crate) had_data: OnceLock<bool>,
}

pub(super) struct LocalVoter {
    id: VoterId,
    environment: Environment,
    log: LogStore,
    pub wait_reason: Option<String>,
    pub running: Option<Arc<RunningVoter>>,
    /// See [`super::read_only`].
    pub is_read_only: bool,
}

impl LocalVoter {
    pub fn new(id: VoterId, environment: Environment, log: LogStore) -> Self {
        Self { id, environment, log, wait_reason: None, running: None, is_read_only: false }
    }
}

/// Whether a log may lack something that it once held.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    ThisBoot,
    EarlierBoot,
    /// The voter was stopped for a quorum override, and must learn its outcome from every other voter.
    Fenced,
}

impl VoterSlot {
    /// Returns the Raft instance, or the reason that none runs.
    pub fn get_running(&self) -> Result<Arc<RunningVoter>, String> {
        let running = self.current.lock().as_ref().and_then(|voter| voter.running.clone());
        running.ok_or_else(|| self.describe_wait().unwrap_or_else(|| "this node is not a running voter".to_owned()))
    }

    /// Names the nodes that the recovery of this voter waits for.
    pub fn describe_wait(&self) -> Option<String> {
        self.current.lock().as_ref()?.wait_reason.clone()
    }

    pub(super) fn get_log(&self) -> Option<(VoterId, LogStore)> {
        self.current.lock().as_ref().map(|voter| (voter.id, voter.log.clone()))
    }

    pub(super) fn is_read_only(&self) -> bool {
        self.current.lock().as_ref().is_some_and(|voter| voter.is_read_only)
    }

    pub(super) fn insert(&self, voter: LocalVoter) {
        *self.current.lock() = Some(voter);
    }

    /// Stops Raft and closes the log.
    pub(super) async fn stop(&self) {
        self.stop_tasks().await;
        *self.current.lock() = None;
    }

    /// Stops Raft and waits until it no longer touches the disk.
    pub(super) async fn stop_tasks(&self) {
        let environment = self.current.lock().as_ref().map(|voter| voter.environment.clone());
        if let Some(environment) = environment {
            environment.shut_down();
            environment.wait_until_stopped().await;
        }
    }

    pub(super) fn update(&self, change: impl FnOnce(&mut LocalVoter)) {
        self.current.lock().as_mut().map(change);
    }
}

pub(crate) async fn start(context: &Arc<Context>) -> Result<(), CatalogError> {
    let identity = context.identity.get();
    if let Some(cluster_id) = identity.cluster_id {
        context.rpc.set_identity(cluster_id, context.node_id);
    }
    if identity.address.is_none() {
        let had_data = identity.voter.is_some() || recovery::has_data_files(context).await?;
        context.voter.had_data.get_or_init(|| had_data);
    }
    if let Some(role) = identity.voter {
        load_generations(context).await?;
        let has_other_voters = identity.voters.iter_peers().any(|peer| peer.id != context.node_id);
        match launch(context, role.id, Origin::EarlierBoot).await {
            Err(error)
                if has_other_voters && matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) =>
            {
                tracing::warn!(%error, "discarding the corrupt Raft log; the leader will supply a new one");
                delete_log(context).await?;
            }
            result => result?,
        }
    } else if identity.cluster_id.is_some() {
        // A crash inside `delete_log` leaves files that no purge would ever redact.
        remove_log_directory(context).await?;
    }
    network::register_services(context);
    recovery::register_services(context);
    log_transfer::register_services(context);
    quorum_override::register_services(context);
    let task_context = context.clone();
    context.environment().spawn(async move {
        let Err(error) = follow_membership(&task_context).await;
        task_context.take_out_of_service(&format!("catalog storage failed: {error}"));
    });
    Ok(())
}

/// Makes this node the sole voter of a new cluster, unless it has joined one meanwhile.
pub(crate) async fn found_cluster(context: &Arc<Context>, node_count: usize) -> io::Result<bool> {
    let _guard = context.voter.transition_lock.lock().await;
    if context.identity.get().cluster_id.is_some() {
        return Ok(false);
    }
    let environment = context.environment();
    let (cluster_id, id) = (ClusterId(environment.generate_random()), VoterId(environment.generate_random()));
    let (operations, voters) = create_sole_membership(context, id, Position::default());
    create_log(context, operations).await?;
    let update = context.identity.update(|identity| {
        if identity.cluster_id.is_none() {
            (identity.cluster_id, identity.initial_node_count) = (Some(cluster_id), Some(node_count));
            (identity.voter, identity.voters) = (Some(VoterRole { id, since: voters.position }), Arc::new(voters));
        }
    });
    update.await?;
    let is_founded = context.identity.get().cluster_id == Some(cluster_id);
    if is_founded {
        launch(context, id, Origin::ThisBoot).await?;
    }
    Ok(is_founded)
}

/// Returns the operations that make `id` the only voter, with an entry of `previous.term` that follows `previous.index`.
pub(super) fn create_sole_membership(context: &Context, id: VoterId, previous: Position) -> (Vec<Operation>, Voters) {
    let node = RaftNode { peer: context.get_peer(), first_boot_id: context.boot_id };
    let membership =
        Membership::new(vec![BTreeSet::from([id.0])], BTreeMap::from([(id.0, node)])).expect("the voter has a node");
    let log_id = LogId { leader_id: LeaderId { term: previous.term, node_id: id.0 }, index: previous.index };
    let voters = super::to_voters(&log_id, &membership);
    let vote = Vote { leader_id: log_id.leader_id, committed: true };
    let entry = Entry { log_id, payload: EntryPayload::Membership(membership) };
    (vec![Operation::SaveVote(vote), Operation::Append(vec![entry])], voters)
}

/// Saves every new membership, and takes up or gives up the voter role.
async fn follow_membership(context: &Arc<Context>) -> io::Result<Infallible> {
    let mut position = Position::default();
    loop {
        tokio::select! {
            biased;
            _ = context.feed.wait_until(|state| state.voters.position > position) => {}
            _ = context.identity.wait_until(|identity| identity.voters.position > position) => {}
        }
        let _guard = context.voter.transition_lock.lock().await;
        let voters = context.get_known_voters();
        position = voters.position;
        context.identity.update(|identity| identity.adopt_voters(&voters)).await?;
        sole_voter::stop_if_diverged(context, &voters).await;
        sole_voter::clear_unverified_position(context).await?;
        let role = context.identity.get().voter;
        if role.is_some_and(|role| position > role.since && !voters.nodes.contains_key(&role.id)) {
            delete_log(context).await?;
        }
        let is_invited = |voter: &crate::Voter| voter.is_learner && voter.first_boot_id == context.boot_id;
        if let Some((&id, _)) = voters.nodes.iter().find(|(_, voter)| is_invited(voter))
            && context.identity.get().voter.is_none()
        {
            create_log(context, Vec::new()).await?;
            context.identity.update(|identity| identity.voter = Some(VoterRole { id, since: position })).await?;
            launch(context, id, Origin::ThisBoot).await?;
        }
    }
}

async fn create_log(context: &Context, operations: Vec<Operation>) -> io::Result<()> {
    context.voter.lineages.clear();
    let disk = context.disk.clone();
    let create = move || {
        disk.remove_directory(DIRECTORY)?;
        disk.create_directory(DIRECTORY)?;
        log_file::replace(&*disk, &operations).map(drop)
    };
    context.environment().run_blocking(create).await
}

async fn delete_log(context: &Context) -> io::Result<()> {
    context.voter.stop().await;
    if let Some(role) = context.identity.get().voter {
        remove_record(context, role.id).await?;
    }
    context.identity.update(|identity| identity.voter = None).await?;
    *context.voter.override_id.lock() = None;
    // A former voter learns no later lineage, so its entries would contradict valid restart records.
    context.voter.lineages.clear();
    remove_log_directory(context).await
}

async fn remove_log_directory(context: &Context) -> io::Result<()> {
    let disk = context.disk.clone();
    context.environment().run_blocking(move || disk.remove_directory(DIRECTORY)).await
}

pub(super) async fn remove_record(context: &Context, id: VoterId) -> io::Result<()> {
    let Some(record) = RestartRecord::new(context, id) else { return Ok(()) };
    context.environment().run_blocking(move || record.remove()).await
}

/// Reads and checks the files of voter `id`, and returns them with a new environment for its tasks.
pub(super) async fn open_log(context: &Context, id: VoterId) -> io::Result<(Environment, LogStore, StateMachine)> {
    sole_voter::check_divergence_file(context).await?;
    context.voter.has_record_lock.get_or_init(|| lock_records(context));
    let environment = context.environment().create_child();
    let machine = StateMachine::open(environment.clone(), context.disk.clone(), context.feed.clone()).await?;
    let log = LogStore::open(&environment, context.disk.clone()).await?;
    if machine.get_last_applied() < log.get_last_purged() {
        let message = format!("the checkpoint in {DIRECTORY} is missing, or older than the first entry of the log");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let (disk, last_log_id) = (context.disk.clone(), log.get_last_log_id().max(machine.get_last_applied()));
    let read =
        move || log_file::check_end(&*disk, last_log_id).and_then(|()| sole_voter::read_unverified_position(&*disk));
    // A quorum override raises `since`, and makes this log the cluster's history.
    let since = context.identity.get().voter.map(|role| role.since);
    *context.voter.unverified_position.lock() =
        environment.run_blocking(read).await?.filter(|position| Some(*position) >= since);
    log.track_voters(id, machine.get_membership());
    Ok((environment, log, machine))
}

/// Opens the files of voter `id` and runs it in the background.
pub(super) async fn launch(context: &Arc<Context>, id: VoterId, origin: Origin) -> io::Result<()> {
    let (environment, log, machine) = open_log(context, id).await?;
    preallocate_files(context).await;
    // A crash may come between the installation of a checkpoint and the purge of the entries that it replaces.
    let outdated_log = machine.get_last_applied().filter(|applied| is_log_outdated(log.get_last_log_id(), *applied));
    if let Some(applied) = outdated_log {
        log.write(vec![Operation::Truncate(0), Operation::Purge(applied)]).await?;
    }
    context.voter.insert(LocalVoter::new(id, environment.clone(), log.clone()));
    sole_voter::check_history(context, &context.get_known_voters())?;
    let context = context.clone();
    environment.clone().spawn(async move {
        let Err(error) = run_voter(&context, &environment, id, (log, machine), origin).await;
        context.voter.update(|voter| voter.running = None);
        context.take_out_of_service(&format!("the Raft voter stopped: {error}"));
    });
    Ok(())
}

/// Returns whether the checkpoint at `applied` replaces the whole log, whose uncommitted entries may have a higher term.
pub(super) fn is_log_outdated(last_log_id: Option<LogId>, applied: LogId) -> bool {
    last_log_id.is_none_or(|last| last < applied || last.index < applied.index)
}

async fn run_voter(
    context: &Arc<Context>,
    environment: &Environment,
    id: VoterId,
    (log, machine): (LogStore, StateMachine),
    origin: Origin,
) -> io::Result<Infallible> {
    context.original_absence.wait().await;
    if origin != Origin::ThisBoot && log.is_sole_voter() {
        sole_voter::load_removed_addresses(context, log.clone(), machine.clone()).await?;
    }
    if origin == Origin::EarlierBoot && context.identity.get().address.is_none() {
        recovery::load_member_addresses(context, log.clone(), machine.clone()).await?;
    }
    let resumed_lineage = if origin == Origin::EarlierBoot { resume_lineage(context, id, &log).await? } else { None };
    let mut generation = context.voter.generations.get(id).filter(|newest| Some(newest.lineage) == resumed_lineage);
    let (mut new_lineage, mut min_log_id) = (None, None);
    if resumed_lineage.is_none() {
        remove_record(context, id).await?;
        let lineage = *new_lineage.insert(Lineage(environment.generate_random()));
        context.voter.lineages.insert((id, lineage));
    }
    if let Some(lineage) = new_lineage.filter(|_| origin != Origin::ThisBoot) {
        if log.is_sole_voter() {
            sole_voter::wait_for_leader_contact(context).await;
        }
        // A learner discards the lineages in these statuses.
        let was_learner = !context.get_known_voters().contains(context.node_id);
        let (new_generation, statuses) = announce_generation(context, id, lineage).await?;
        generation = Some(new_generation);
        if was_learner {
            environment.spawn(exchange_lineages(context.clone()));
        }
        if statuses.is_sole_voter(context) {
            sole_voter::save_unverified_position(context, log.get_voters_position()).await?;
        }
        let mut operations = fetch_missing_entries(context, &log, &statuses).await;
        operations.extend(statuses.get_highest_vote().map(Operation::SaveVote));
        log.write(operations).await?;
        min_log_id = statuses.get_highest_log_id();
    } else {
        environment.spawn(exchange_lineages(context.clone()));
    }
    let voter = Arc::new(
        RunningVoter::start(context, environment, (id, generation), (log.clone(), machine), min_log_id).await?,
    );
    context.voter.update(|local| local.running = Some(voter.clone()));
    environment.spawn(enable_elections(context.clone(), voter.clone(), log.clone(), new_lineage));
    environment.spawn(super::redaction::purge_redacted_entries(context.clone(), voter.clone()));
    tokio::select! {
        biased;
        () = context.voter.generations.wait_until_superseded(id, generation) => Err(io::Error::other(
            "another process has started with a copy of this data directory; if it still runs, stop one of the two",
        )),
        error = leader::lead_when_elected(context, &voter) => Err(error),
        error = log.wait_for_failure() => Err(error),
    }
}

/// Returns a generation for `lineage` that is the highest on every voter, and their statuses from after they saved it.
async fn announce_generation(
    context: &Context,
    id: VoterId,
    lineage: Lineage,
) -> io::Result<(Generation, VoterStatuses)> {
    // A generation stops any other process of this voter, so none is created while a voter is unreachable.
    collect_all_statuses(context, id).await.save_generations(context).await?;
    loop {
        let generation = create_generation(context, id, lineage).await?;
        let statuses = collect_all_statuses(context, id).await;
        statuses.save_generations(context).await?;
        if !context.voter.generations.is_superseded(id, Some(generation)) {
            return Ok((generation, statuses));
        }
    }
}

/// Returns the lineage of the restart record, if that and a majority show that `log` lacks nothing that it acknowledged.
/// Returns `None` without a usable record, or once every voter has answered.
///
/// No other voter can confirm that a copy of a sole voter's disk has not run elsewhere, so it also awaits its learners and
/// seeds, and its history stays unverified.
async fn resume_lineage(context: &Context, id: VoterId, log: &LogStore) -> io::Result<Option<Lineage>> {
    let Some(record) = RestartRecord::new(context, id) else { return Ok(None) };
    let (job_record, position) = (record.clone(), log.get_position());
    let Some(lineage) = context.environment().run_blocking(move || job_record.find_lineage(position)).await else {
        return Ok(None);
    };
    let is_newest = || context.voter.generations.get(id).is_none_or(|generation| generation.lineage == lineage);
    let is_confirmed = |statuses: &VoterStatuses| is_newest() && statuses.is_lineage_confirmed(id, lineage);
    let statuses = collect_statuses(context, id, is_confirmed).await;
    statuses.save_generations(context).await?;
    if statuses.is_sole_voter(context) && is_newest() {
        sole_voter::save_unverified_position(context, log.get_voters_position()).await?;
    } else if !is_confirmed(&statuses) {
        return Ok(None);
    }
    context.voter.lineages.insert((id, lineage));
    log.start_recording(record, lineage).await.map(|()| Some(lineage))
}

/// Lets this voter and the others learn each other's lineages, once it is no longer a learner.
async fn exchange_lineages(context: Arc<Context>) {
    context.identity.wait_until(|identity| identity.voters.contains(context.node_id)).await;
    loop {
        let statuses = VoterStatuses::collect(&context).await;
        if statuses.is_sole_voter(&context) || statuses.list_awaited_addresses(&context).is_empty() {
            return;
        }
        sleep(context.config.failure_timeout).await;
    }
}

async fn collect_all_statuses(context: &Context, id: VoterId) -> VoterStatuses {
    collect_statuses(context, id, |_| false).await
}

/// Returns the first statuses that are complete or satisfy `is_sufficient`.
///
/// Does not return while the newest membership omits voter `id`. After an override its log has the former membership,
/// in which it could form a second quorum with the other former voters.
async fn collect_statuses(
    context: &Context,
    id: VoterId,
    is_sufficient: impl Fn(&VoterStatuses) -> bool,
) -> VoterStatuses {
    loop {
        let statuses = VoterStatuses::collect(context).await;
        let awaited_addresses =
            if is_sufficient(&statuses) { Vec::new() } else { statuses.list_awaited_addresses(context) };
        let is_current = statuses.voters.position >= context.get_known_voters().position;
        let is_complete = is_current
            && awaited_addresses.is_empty()
            && !statuses.has_fenced_voter()
            && statuses.voters.nodes.contains_key(&id);
        context.voter.update(|voter| voter.wait_reason = statuses.describe_wait(context, &awaited_addresses));
        if is_complete {
            return statuses;
        }
        sleep(context.config.heartbeat_interval).await;
    }
}

/// Lets the voter campaign once its own log passes the test that it applies to other candidates. It then lacks nothing
/// that an earlier boot acknowledged, so the record of `new_lineage` can start.
async fn enable_elections(
    context: Arc<Context>,
    voter: Arc<RunningVoter>,
    log: LogStore,
    new_lineage: Option<Lineage>,
) {
    let catch_up = async {
        while voter.check_candidate(log.get_last_log_id()).is_err() {
            sleep(context.config.heartbeat_interval).await;
        }
    };
    // The most advanced log may itself lose an uncommitted tail. Every complete set of statuses gives a valid bound.
    let refresh_bound = async {
        loop {
            sleep(context.config.failure_timeout).await;
            voter.lower_min_candidate_log_id(collect_all_statuses(&context, voter.id).await.get_highest_log_id());
        }
    };
    tokio::select! {
        biased;
        () = catch_up => {}
        () = refresh_bound => {}
    }
    context.voter.update(|local| local.wait_reason = None);
    voter.lower_min_candidate_log_id(None);
    voter.raft.runtime_config().elect(true);
    if voter.raft.voter_ids().eq([voter.id.0]) {
        // A failure means that Raft stopped, which `run_voter` reports.
        let _ = voter.raft.trigger().elect(false).await;
    }
    if let Some((record, lineage)) = RestartRecord::new(&context, voter.id).zip(new_lineage) {
        // After a failure the log refuses every write, so Raft stops.
        let _ = log.start_recording(record, lineage).await;
    }
}
