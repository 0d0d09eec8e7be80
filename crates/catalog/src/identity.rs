//! The file `catalog/identity`: who this data directory is, and where it last saw the voters.
//!
//! Invariants: `node_id` never changes and `cluster_id` is set once. `voter` is set only after the Raft log exists,
//! and cleared before the log is deleted.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use userseq_disk::Disk;
use userseq_runtime::{ClusterId, Encoding, Environment, JobPriority, NodeId};

use crate::{CatalogError, Position, VoterId, Voters, migration};

pub(crate) const DIRECTORY: &str = "catalog";
const PATH: &str = "catalog/identity";
/// Earlier releases refuse this version, and so never open a data directory that this release may have changed.
const VERSION: u8 = 4;
/// That of release 0.5.0, which has the same payload.
const FIRST_TAGGED_VERSION: u8 = 3;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub node_id: NodeId,
    pub cluster_id: Option<ClusterId>,
    /// The argument of `init` on the founder, until the cluster has a second voter.
    pub initial_node_count: Option<usize>,
    /// The newest committed Raft membership seen.
    pub voters: Arc<Voters>,
    pub voter: Option<VoterRole>,
    /// The address at which this data directory last registered or, before that, joined. It tells a disk that has
    /// replaced another at one address from a member that has just received a reused address. `None` in the directory of
    /// an earlier release, until it registers.
    #[serde(default)]
    pub address: Option<String>,
}

impl Identity {
    fn encode(&self) -> Vec<u8> {
        Encoding::Tagged.encode(VERSION, self)
    }

    /// Records the committed membership `voters`, unless a newer one is known.
    pub fn adopt_voters(&mut self, voters: &Arc<Voters>) {
        if voters.position > self.voters.position {
            self.initial_node_count = self.initial_node_count.filter(|_| voters.iter_peers().count() < 2);
            self.voters = voters.clone();
        }
    }
}

/// The Raft log that this node holds.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct VoterRole {
    pub id: VoterId,
    /// A membership that includes `id`. Only a later one can end the role.
    pub since: Position,
}

pub(crate) struct IdentityFile {
    environment: Environment,
    disk: Arc<dyn Disk>,
    durable: watch::Sender<Identity>,
    write_lock: Arc<Mutex<()>>,
}

impl IdentityFile {
    /// Reads the file, or creates it with a new node id.
    pub async fn open(environment: Environment, disk: Arc<dyn Disk>) -> Result<Self, CatalogError> {
        let node_id = NodeId(environment.generate_random());
        Self::open_with(environment, disk, move |disk| read_or_create(disk, node_id)).await
    }

    /// Reads the file, and leaves it in the version that it has.
    pub async fn read(environment: Environment, disk: Arc<dyn Disk>) -> Result<Self, CatalogError> {
        Self::open_with(environment, disk, |disk| decode_identity(&disk.read(PATH)?)).await
    }

    async fn open_with(
        environment: Environment,
        disk: Arc<dyn Disk>,
        read_identity: impl FnOnce(&dyn Disk) -> Result<Identity, CatalogError> + Send + 'static,
    ) -> Result<Self, CatalogError> {
        let job_disk = disk.clone();
        let identity = environment.run_blocking(move || read_identity(&*job_disk)).await?;
        Ok(Self { environment, disk, durable: watch::Sender::new(identity), write_lock: Arc::default() })
    }

    pub fn get(&self) -> Identity {
        self.durable.borrow().clone()
    }

    pub async fn wait_until(&self, condition: impl FnMut(&Identity) -> bool) -> Identity {
        self.durable.subscribe().wait_for(condition).await.expect("the sender outlives the wait").clone()
    }

    pub async fn wait_for_cluster_id(&self) -> ClusterId {
        self.wait_until(|identity| identity.cluster_id.is_some()).await.cluster_id.expect("the condition holds")
    }

    /// Applies `change` durably. It completes even if the future is dropped during the write.
    pub async fn update(&self, change: impl FnOnce(&mut Identity)) -> io::Result<()> {
        let guard = self.write_lock.clone().lock_owned().await;
        let mut identity = self.get();
        change(&mut identity);
        if identity == *self.durable.borrow() {
            return Ok(());
        }
        let (disk, durable) = (self.disk.clone(), self.durable.clone());
        let write = move || {
            let _guard = guard;
            disk.write_atomic(PATH, &identity.encode())?;
            durable.send_replace(identity);
            Ok(())
        };
        self.environment.run_blocking_at(JobPriority::Log, write).await
    }
}

fn decode_identity(bytes: &[u8]) -> Result<Identity, CatalogError> {
    let identity = match bytes.first() {
        Some(VERSION..) => Encoding::Tagged.decode(VERSION, bytes),
        Some(&FIRST_TAGGED_VERSION) => Encoding::Tagged.decode(FIRST_TAGGED_VERSION, bytes),
        _ => migration::decode_identity(bytes),
    };
    identity.map_err(|error| CatalogError::Storage(format!("{PATH}: {error}")))
}

fn read_or_create(disk: &dyn Disk, node_id: NodeId) -> Result<Identity, CatalogError> {
    match disk.read(PATH) {
        Ok(bytes) => {
            // The previous process may have been killed between the rename of the file and the sync of its directory.
            disk.sync_directory(DIRECTORY)?;
            let identity = decode_identity(&bytes)?;
            if bytes.first() < Some(&VERSION) {
                disk.write_atomic(PATH, &identity.encode())?;
            }
            Ok(identity)
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let identity = Identity {
                node_id,
                cluster_id: None,
                initial_node_count: None,
                voters: Arc::default(),
                voter: None,
                address: None,
            };
            disk.create_directory(DIRECTORY)?;
            disk.write_atomic(PATH, &identity.encode())?;
            Ok(identity)
        }
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use userseq_disk::MemoryDisk;
    use userseq_runtime::frame;

    use super::*;

    #[test]
    fn identities_of_earlier_releases_are_read_and_rewritten() {
        let disk = MemoryDisk::new();
        let identity = read_or_create(&disk, NodeId(1)).unwrap();
        let fields = (NodeId(1), None::<ClusterId>, None::<usize>, Voters::default(), None::<VoterRole>);
        for (bytes, address) in [
            (frame::encode(&fields), None),
            (frame::encode_with_version(2, &(&fields, "n0:1")), Some("n0:1")),
            (Encoding::Tagged.encode(FIRST_TAGGED_VERSION, &identity), None),
        ] {
            disk.write_atomic(PATH, &bytes).unwrap();
            let expected = Identity { address: address.map(String::from), ..identity.clone() };
            assert_eq!(read_or_create(&disk, NodeId(2)).unwrap(), expected);
            assert_eq!(disk.read(PATH).unwrap()[0], VERSION);
            assert_eq!(read_or_create(&disk, NodeId(2)).unwrap(), expected);
        }
    }

    #[test]
    fn an_identity_that_was_read_survives_a_power_loss() {
        let disk = MemoryDisk::new();
        let expected = Identity { initial_node_count: Some(3), ..read_or_create(&disk, NodeId(1)).unwrap() };
        let mut file = disk.create_file("catalog/identity.tmp").unwrap();
        file.append(&expected.encode()).unwrap();
        file.sync().unwrap();
        disk.rename("catalog/identity.tmp", PATH).unwrap();
        assert_eq!(read_or_create(&disk.restart(), NodeId(2)).unwrap(), expected);
        assert_eq!(read_or_create(&disk.lose_power(), NodeId(2)).unwrap(), expected);
    }
}
