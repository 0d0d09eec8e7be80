//! The file `catalog/generations`: orders the lineages of each voter, so that of two processes with one voter id, such as a
//! paused one and a copy of its disk, only the later one counts.
//!
//! Invariants:
//! - A lineage that follows another takes part in Raft only after every other voter has saved its [`Generation`] and then
//!   reported its log. Every quorum of the earlier process includes such a voter.
//! - A voter acknowledges no request and accepts no reply of a generation below the saved one. So its report includes all
//!   that the earlier process can have committed with it, or that it can commit with that process.
//! - Every Raft request carries the sender's generations, and the recipient saves them first. A voter that is promoted
//!   later therefore knows them too.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use userseq_runtime::frame;

use super::machine::to_io_error;
use super::read_file;
use super::restart_record::Lineage;
use crate::context::Context;
use crate::{Position, VoterId};

const PATH: &str = "catalog/generations";

/// The rank of a lineage among those of its voter. The lineage that created the log has none, which ranks lowest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Generation {
    number: u64,
    pub lineage: Lineage,
    /// A membership that includes the voter. Only a later one can have removed it.
    since: Position,
}

pub(super) type Generations = BTreeMap<VoterId, Generation>;

/// The highest generation of each voter that this node has saved.
#[derive(Default)]
pub(super) struct GenerationFile {
    durable: watch::Sender<Generations>,
    write_lock: Arc<Mutex<()>>,
}

impl GenerationFile {
    pub fn get(&self, id: VoterId) -> Option<Generation> {
        self.durable.borrow().get(&id).copied()
    }

    pub fn get_all(&self) -> Generations {
        self.durable.borrow().clone()
    }

    pub fn is_superseded(&self, id: VoterId, generation: Option<Generation>) -> bool {
        self.get(id) > generation
    }

    pub async fn wait_until_superseded(&self, id: VoterId, generation: Option<Generation>) {
        let is_superseded = |generations: &Generations| generations.get(&id) > generation.as_ref();
        self.durable.subscribe().wait_for(is_superseded).await.expect("the sender outlives the wait");
    }
}

/// Reads the file. A damaged one counts as empty, since the other voters supply its content.
pub(super) async fn load_generations(context: &Context) -> io::Result<()> {
    let disk = context.disk.clone();
    let read = move || frame::decode(&read_file(&*disk, PATH)?).map_err(|error| to_io_error(PATH, error));
    match context.environment().run_blocking(read).await {
        Ok(generations) => drop(context.voter.generations.durable.send_replace(generations)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) if error.kind() == io::ErrorKind::InvalidData => tracing::warn!(%error, "ignoring a corrupt file"),
        Err(error) => return Err(error),
    }
    Ok(())
}

/// Saves and returns a generation for `lineage` of this node's voter `id`, above every one that the node knows.
pub(super) async fn create_generation(context: &Context, id: VoterId, lineage: Lineage) -> io::Result<Generation> {
    let number = context.voter.generations.get(id).map_or(0, |generation| generation.number) + 1;
    let since = context.identity.get().voter.map(|role| role.since).unwrap_or_default();
    let generation = Generation { number, lineage, since };
    save_generations(context, &Generations::from([(id, generation)])).await.map(|()| generation)
}

/// Durably raises the saved generations to `generations`, if this node holds a log. A failure takes it out of service.
pub(super) async fn save_generations(context: &Context, generations: &Generations) -> io::Result<()> {
    let file = &context.voter.generations;
    let iter_new = || {
        let higher_entries = generations.iter().filter(|(id, generation)| Some(**generation) > file.get(**id));
        higher_entries.filter(|(id, generation)| is_needed(context, **id, generation))
    };
    if iter_new().next().is_none() {
        return Ok(());
    }
    let guard = file.write_lock.clone().lock_owned().await;
    if iter_new().next().is_none() {
        return Ok(());
    }
    let mut content = file.get_all();
    content.retain(|id, generation| is_needed(context, *id, generation));
    content.extend(iter_new());
    let (disk, durable) = (context.disk.clone(), file.durable.clone());
    let write = move || {
        let _guard = guard;
        disk.write_atomic(PATH, &frame::encode(&content)).map(|()| drop(durable.send_replace(content)))
    };
    let result = context.environment().run_blocking(write).await;
    result.inspect_err(|error| context.take_out_of_service(&format!("catalog storage failed: {error}")))
}

/// Returns whether this node holds a log that may still count voter `id`. The log may be behind the known membership.
fn is_needed(context: &Context, id: VoterId, generation: &Generation) -> bool {
    let voters = context.get_known_voters();
    let is_removed = voters.position > generation.since
        && !voters.nodes.contains_key(&id)
        && context.voter.get_log().is_some_and(|(_, log)| log.get_voters_position() >= voters.position);
    context.identity.get().voter.is_some() && !is_removed
}
