//! The files `catalog/generations-*` order the lineages of each voter, so that of two processes with one voter id, such as a
//! paused one and a copy of its disk, only the later one counts.
//!
//! Invariants:
//! - A lineage that follows another takes part in Raft only after every other voter has saved its [`Generation`] and then
//!   reported its log. Every quorum of the earlier process includes such a voter. [`super::read_only`] has the exception.
//! - A voter acknowledges no request and accepts no reply of a generation below the saved one. So its report includes all
//!   that the earlier process can have committed with it, or that it can commit with that process.
//! - Every Raft request carries the sender's generations, and the recipient saves them first. A voter that is promoted
//!   later therefore knows them too.
//! - The two files are preallocated, so that a full disk can save a generation. A write overwrites the one with the lower
//!   version, so a crash leaves the other intact.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use userseq_disk::Disk;
use userseq_runtime::{JobPriority, frame};

use super::machine::to_io_error;
use super::read_file;
use super::restart_record::Lineage;
use crate::context::Context;
use crate::{Position, VoterId};

const PATHS: [&str; 2] = ["catalog/generations-0", "catalog/generations-1"];
/// The size to which the content of a file is padded. With the length of the padding, it fits one 4 KiB block.
const PADDED_SIZE: usize = 4000;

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

/// Returns the version and the content of the file `path`, unless it is missing or damaged.
fn read_version(disk: &dyn Disk, path: &str) -> io::Result<Option<(u64, Generations)>> {
    let decode = |bytes: &[u8]| frame::decode::<(_, _, Vec<u8>)>(bytes).map_err(|error| to_io_error(path, error));
    match read_file(disk, path).and_then(|bytes| decode(&bytes)) {
        Ok((version, generations, _padding)) => Ok(Some((version, generations))),
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Returns the highest intact version and its content. The other voters supply the content of a damaged file.
fn read_newest_version(disk: &dyn Disk) -> io::Result<(u64, Generations)> {
    Ok(read_version(disk, PATHS[0])?.max(read_version(disk, PATHS[1])?).unwrap_or_default())
}

fn write_version(disk: &dyn Disk, path: &str, version: u64, generations: &Generations) -> io::Result<()> {
    let padding = vec![0u8; PADDED_SIZE.saturating_sub(frame::encode(&(version, generations)).len())];
    disk.overwrite_file(path, &frame::encode(&(version, generations, padding)))
}

pub(super) async fn load_generations(context: &Context) -> io::Result<()> {
    let disk = context.disk.clone();
    let (_, generations) = context.environment().run_blocking(move || read_newest_version(&*disk)).await?;
    context.voter.generations.durable.send_replace(generations);
    Ok(())
}

/// Writes an empty version 0 to each file that is missing or damaged. A voter must report its log even if that fails.
pub(super) async fn preallocate_files(context: &Context) {
    let (disk, guard) = (context.disk.clone(), context.voter.generations.write_lock.clone().lock_owned().await);
    let write = move || {
        let _guard = guard;
        PATHS.into_iter().try_for_each(|path| match read_version(&*disk, path)? {
            Some(_) => Ok(()),
            None => write_version(&*disk, path, 0, &Generations::new()),
        })
    };
    if let Err(error) = context.environment().run_blocking_at(JobPriority::Log, write).await {
        tracing::warn!(%error, "the files {PATHS:?} cannot be preallocated");
    }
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
        let version = read_newest_version(&*disk)?.0 + 1;
        write_version(&*disk, PATHS[version as usize % 2], version, &content)
            .map(|()| drop(durable.send_replace(content)))
    };
    let result = context.environment().run_blocking_at(JobPriority::Log, write).await;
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
