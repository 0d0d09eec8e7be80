//! Raft's messages over [`userseq_runtime::Rpc`]. Every response also carries the responder's wall clock.
//!
//! A recipient that waits for its disk says so before the call times out, and the sender repeats the message. So a
//! timeout means that the network or the process has failed, whatever a sync takes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_model::Timestamp;
use userseq_runtime::{Peer, Request, frame};

use super::checkpoint_file::Content;
use super::elections::Elections;
use super::generations::{Generation, Generations, save_generations};
use super::log_store::LogStore;
use super::machine::Checkpoint;
use super::{RaftNode, RunningVoter, Types, Vote, keys, sole_voter};
use crate::context::Context;
use crate::{VoterId, Voters};

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(120);

/// What a voter's latest response showed.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Observation {
    Clock {
        wall_time: Timestamp,
        received_at: Instant,
    },
    /// The node runs, but does not hold the voter's log.
    LogMissing,
}

pub(super) type Observations = Arc<Mutex<BTreeMap<VoterId, Observation>>>;

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
enum Refusal {
    #[error("the node does not hold this Raft log")]
    LogMissing,
    #[error("{0}")]
    Unavailable(String),
    #[error("another process has taken over the sender's voter id")]
    Superseded(Generations),
    #[error("the voter has not synced the message yet")]
    InProgress,
}

trait Message: Serialize + DeserializeOwned + Send + Sync + 'static {
    const SERVICE: &'static str;
    /// Whether the recipient may answer with [`Refusal::InProgress`].
    const IS_REPEATABLE: bool = true;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Returns whether the reply usually waits for the recipient's disk.
    fn needs_sync(&self) -> bool {
        true
    }

    fn deliver(self, voter: &RunningVoter) -> impl Future<Output = Result<Self::Reply, String>> + Send;
}

#[derive(Serialize, Deserialize)]
struct Envelope<M> {
    sender: VoterId,
    /// Corrects the recipient's address of the sender, if the membership has that of a copy of its disk.
    sender_peer: Peer,
    sender_generation: Option<Generation>,
    recipient: VoterId,
    /// The newest committed membership that the sender knows.
    voters: Arc<Voters>,
    generations: Generations,
    message: M,
}

#[derive(Serialize, Deserialize)]
struct Response<R> {
    reply: R,
    /// That of the responder.
    generation: Option<Generation>,
    wall_time: Timestamp,
}

impl<M: Message> Request for Envelope<M> {
    const SERVICE: &'static str = M::SERVICE;
    type Response = Result<Response<M::Reply>, Refusal>;
}

impl Message for AppendEntriesRequest<Types> {
    const SERVICE: &'static str = "catalog.append";
    type Reply = StreamAppendResult<Types>;

    fn needs_sync(&self) -> bool {
        !self.entries.is_empty()
    }

    async fn deliver(self, voter: &RunningVoter) -> Result<Self::Reply, String> {
        let reply = voter.raft.append_entries(self).await.map_err(|error| error.to_string())?;
        if reply.is_ok() {
            voter.record_leader_contact();
        }
        Ok(reply.map_err(Into::into))
    }
}

/// Shows that the recipient answers, without renewing the sender's lease there.
#[derive(Serialize, Deserialize)]
struct Ping;

impl Message for Ping {
    const SERVICE: &'static str = "catalog.ping";
    type Reply = ();

    fn needs_sync(&self) -> bool {
        false
    }

    async fn deliver(self, _: &RunningVoter) -> Result<(), String> {
        Ok(())
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct RequestVote {
    request: VoteRequest<Types>,
    is_pre_vote: bool,
}

impl Message for RequestVote {
    const SERVICE: &'static str = "catalog.vote";
    type Reply = VoteResponse<Types>;

    async fn deliver(self, voter: &RunningVoter) -> Result<Self::Reply, String> {
        voter.check_candidate(self.request.last_log_id)?;
        if !self.is_pre_vote {
            return voter.raft.vote(self.request).await.map_err(|error| error.to_string());
        }
        let reply = voter.raft.pre_vote(self.request).await.map_err(|error| error.to_string())?;
        // A rejection still tells the sender of a higher term or a longer log.
        if reply.vote_granted {
            voter.elections.check_no_election()?;
        }
        Ok(reply)
    }
}

/// One sealed generation of the idempotency keys of the next [`InstallCheckpoint`]. One message with all of them would need
/// several copies of the largest part of a voter's memory.
#[derive(Serialize, Deserialize)]
struct StoreKeys {
    /// The number of generations before it.
    index: usize,
    bytes: Bytes,
}

impl Message for StoreKeys {
    const SERVICE: &'static str = "install_checkpoint.keys";
    const IS_REPEATABLE: bool = false;
    type Reply = ();

    async fn deliver(self, voter: &RunningVoter) -> Result<(), String> {
        voter.received_keys.lock().truncate(self.index);
        let generation = voter.environment.run_blocking(move || keys::Generation::decode(&self.bytes)).await;
        let generation = generation.map_err(|error| format!("the leader's keys are unreadable: {error}"))?;
        voter.received_keys.lock().push_back(generation);
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
struct InstallCheckpoint {
    vote: Vote,
    /// Those of the generations of keys that were sent before, and that `bytes` lacks.
    sealing_times: Vec<Duration>,
    bytes: Bytes,
}

impl Message for InstallCheckpoint {
    // Without the prefix `catalog.`, so that it does not share a connection with heartbeats.
    const SERVICE: &'static str = "install_checkpoint";
    const IS_REPEATABLE: bool = false;
    type Reply = SnapshotResponse<Types>;

    async fn deliver(self, voter: &RunningVoter) -> Result<Self::Reply, String> {
        let content = voter.environment.run_blocking(move || Content::decode(&self.bytes)).await;
        let mut content = content.map_err(|error| format!("the leader's checkpoint is unreadable: {error}"))?;
        content.keys.sealed = std::mem::take(&mut *voter.received_keys.lock());
        content.keys.sealed.truncate(self.sealing_times.len());
        if !content.keys.sealed.iter().map(|generation| generation.sealed_at).eq(self.sealing_times) {
            return Err("the keys of the leader's checkpoint have not all arrived".to_owned());
        }
        // If the log conflicts with the checkpoint's last entry, openraft deletes every entry after its commit index before
        // the checkpoint is durable. That index is not saved, so after a restart those include committed entries. An empty
        // append deletes only the entries from the conflict on. The installation repeats its check of `vote`.
        let prev_log_id = content.meta.last_log_id;
        let request = AppendEntriesRequest { vote: self.vote, prev_log_id, entries: Vec::new(), leader_commit: None };
        let _ = voter.raft.append_entries(request).await.map_err(|error| error.to_string())?;
        let checkpoint = Checkpoint { meta: content.meta.clone(), snapshot: content };
        voter.raft.install_full_snapshot(self.vote, checkpoint).await.map_err(|error| error.to_string())
    }
}

impl Message for TransferLeaderRequest<Types> {
    const SERVICE: &'static str = "catalog.transfer_leader";
    type Reply = TransferLeaderResponse<Types>;

    async fn deliver(self, voter: &RunningVoter) -> Result<Self::Reply, String> {
        voter.check_candidate(self.last_log_id().copied())?;
        voter.raft.handle_transfer_leader(self).await.map_err(|error| error.to_string())
    }
}

pub(super) fn register_services(context: &Arc<Context>) {
    context.serve(receive::<AppendEntriesRequest<Types>>);
    context.serve(receive::<Ping>);
    context.serve(receive::<RequestVote>);
    context.serve(receive::<StoreKeys>);
    context.serve(receive::<InstallCheckpoint>);
    context.serve(receive::<TransferLeaderRequest<Types>>);
}

async fn receive<M: Message>(context: Arc<Context>, envelope: Envelope<M>) -> Result<Response<M::Reply>, Refusal> {
    sole_voter::learn_voters(&context, &envelope.voters).await;
    if context.identity.get().voter.map(|role| role.id) != Some(envelope.recipient) {
        return Err(Refusal::LogMissing);
    }
    let voter = context.voter.get_running().map_err(Refusal::Unavailable)?;
    if voter.id != envelope.recipient {
        return Err(Refusal::Unavailable("the node is replacing its Raft log".to_owned()));
    }
    save_generations(&context, &envelope.generations).await.map_err(|error| Refusal::Unavailable(error.to_string()))?;
    let generations = &context.voter.generations;
    let check_sender = || match generations.is_superseded(envelope.sender, envelope.sender_generation) {
        true => Err(Refusal::Superseded(generations.get_all())),
        false => Ok(()),
    };
    check_sender()?;
    context.addresses.insert(envelope.sender_peer);
    let reply = tokio::select! {
        biased;
        reply = envelope.message.deliver(&voter) => reply.map_err(Refusal::Unavailable)?,
        () = tokio::time::sleep(context.config.failure_timeout / 2), if M::IS_REPEATABLE => {
            return Err(Refusal::InProgress);
        }
    };
    // A later generation may have read this voter's status before the message took effect.
    check_sender()?;
    Ok(Response { reply, generation: voter.generation, wall_time: context.environment().get_wall_time() })
}

#[derive(Clone)]
pub(super) struct Network {
    pub context: Arc<Context>,
    pub voter_id: VoterId,
    pub generation: Option<Generation>,
    pub observations: Observations,
    pub log: LogStore,
    pub elections: Arc<Elections>,
    pub timeout: Duration,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Connection;

    async fn new_client(&mut self, target: u64, node: &RaftNode) -> Connection {
        Connection { network: self.clone(), recipient: VoterId(target), peer: node.peer.clone() }
    }
}

pub(super) struct Connection {
    network: Network,
    recipient: VoterId,
    peer: Peer,
}

impl Connection {
    /// Sends `message` until the recipient has processed it, or this voter no longer has `vote`.
    async fn send_until_synced<M: Message + Clone>(
        &self,
        message: M,
        vote: Vote,
    ) -> Result<M::Reply, Unreachable<Types>> {
        let deadline = Instant::now() + self.network.context.config.disk_stall_timeout;
        loop {
            match self.try_send(message.clone(), self.network.timeout).await {
                Err(Refusal::InProgress) if self.network.log.get_vote() == Some(vote) && Instant::now() < deadline => {}
                result => return result.map_err(|refusal| Unreachable::new(&refusal)),
            }
        }
    }

    async fn send_checkpoint(
        &self,
        vote: Vote,
        mut content: Content,
    ) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        let environment = self.network.context.environment();
        // At least 1 MB/s is expected. A fixed, long timeout would delay the retry of a small, lost checkpoint.
        let get_timeout = |byte_count: usize| {
            (self.network.timeout + Duration::from_micros(byte_count as u64)).min(CHECKPOINT_TIMEOUT)
        };
        let (mut sealing_times, mut key_bytes) = (Vec::new(), 0);
        for (index, generation) in std::mem::take(&mut content.keys.sealed).into_iter().enumerate() {
            sealing_times.push(generation.sealed_at);
            let bytes = Bytes::from(environment.run_blocking(move || frame::encode(&generation)).await);
            key_bytes += bytes.len();
            let timeout = get_timeout(bytes.len());
            self.send(StoreKeys { index, bytes }, timeout).await?;
        }
        let bytes = environment.run_blocking(move || content.encode()).await;
        // The recipient writes the keys only now.
        let timeout = get_timeout(key_bytes + bytes.len());
        self.send(InstallCheckpoint { vote, sealing_times, bytes }, timeout).await
    }

    async fn send<M: Message>(&self, message: M, timeout: Duration) -> Result<M::Reply, Unreachable<Types>> {
        self.try_send(message, timeout).await.map_err(|refusal| Unreachable::new(&refusal))
    }

    async fn try_send<M: Message>(&self, message: M, timeout: Duration) -> Result<M::Reply, Refusal> {
        let context = &self.network.context;
        let envelope = Envelope {
            sender: self.network.voter_id,
            sender_peer: context.get_peer(),
            sender_generation: self.network.generation,
            recipient: self.recipient,
            voters: context.get_known_voters(),
            generations: context.voter.generations.get_all(),
            message,
        };
        let peer = context.addresses.resolve(&self.peer);
        let send_time = Instant::now();
        let response = context.rpc.call(&peer, &envelope, timeout).await;
        context.addresses.record_outcome(&peer, response.is_ok());
        let latency = matches!(response, Ok(Ok(_) | Err(Refusal::InProgress))).then(|| send_time.elapsed());
        self.network.elections.record_call(self.recipient, latency, envelope.message.needs_sync());
        let observe = |observation| self.network.observations.lock().insert(self.recipient, observation);
        match response.map_err(|error| Refusal::Unavailable(error.to_string()))? {
            Ok(response) if context.voter.generations.is_superseded(self.recipient, response.generation) => {
                Err(Refusal::Unavailable("another process has taken over the responder's voter id".to_owned()))
            }
            Ok(Response { reply, wall_time, .. }) => {
                observe(Observation::Clock { wall_time, received_at: Instant::now() });
                Ok(reply)
            }
            Err(refusal) => {
                match &refusal {
                    Refusal::LogMissing => _ = observe(Observation::LogMissing),
                    Refusal::Superseded(generations) => _ = save_generations(context, generations).await,
                    Refusal::Unavailable(_) | Refusal::InProgress => {}
                }
                Err(refusal)
            }
        }
    }
}

impl RaftNetworkV2<Types> for Connection {
    type SnapshotData = Content;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        // A leader that can send, but receives nothing in time, must fall silent, or its followers would never campaign.
        if self.network.elections.is_cut_off() {
            self.send(Ping, self.network.timeout).await?;
            if self.network.elections.is_cut_off() {
                return Err(Unreachable::new(&io::Error::other("most voters do not answer the leader")).into());
            }
        }
        let vote = request.vote;
        Ok(self.send_until_synced(request, vote).await?.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = request.vote;
        Ok(self.send_until_synced(RequestVote { request, is_pre_vote: false }, vote).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.network.elections.check_no_election().map_err(|reason| Unreachable::new(&io::Error::other(reason)))?;
        Ok(self.send(RequestVote { request, is_pre_vote: true }, self.network.timeout).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        checkpoint: Checkpoint,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            reply = self.send_checkpoint(vote, checkpoint.snapshot) => Ok(reply?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.send(request, self.network.timeout).await?)
    }
}
