//! The faults that the guarantees cover, each with a beginning and an end.

use std::time::Duration;

use userseq_storage::MemoryDisk;

use crate::{Cluster, Conditions, Crash};

/// A fault of one machine, or of the whole network.
#[derive(Clone, Debug)]
pub enum Fault {
    /// The machine crashes, and restarts at the end.
    Crash(Crash),
    /// The machine crashes at one of its next disk operations, and restarts at the end.
    CrashDuringWrite(Crash),
    /// The machine's process is stopped.
    Pause,
    /// The links to these machines are blocked in the given directions.
    Partition {
        /// The machines on the other side.
        peers: Vec<usize>,
        /// Whether the messages to them are blocked.
        blocks_outgoing: bool,
        /// Whether the messages from them are blocked.
        blocks_incoming: bool,
    },
    /// Messages on every link are lost and delayed.
    UnreliableNetwork(Conditions),
    /// The wall clock is off by this many microseconds.
    ClockJump(i64),
    /// Each blocking job waits for up to this long.
    SlowDisk(Duration),
    /// The disk has this many free bytes.
    FullDisk(u64),
    /// Writes and syncs start to fail. The machine is power-cycled at the end.
    FailingDisk,
    /// One byte of a file is inverted, and stays so.
    Corruption,
    /// The machine loses power, and restarts with an empty disk.
    EmptyDisk,
    /// The machine loses power, and restarts with this copy of its disk.
    OldDisk(MemoryDisk),
}

impl Fault {
    /// Returns the name of the variant.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Crash(Crash::Kill) => "kill",
            Self::Crash(Crash::PowerLoss) => "power loss",
            Self::CrashDuringWrite(_) => "crash during a write",
            Self::Pause => "pause",
            Self::Partition { blocks_outgoing: true, blocks_incoming: true, .. } => "partition",
            Self::Partition { .. } => "one-way partition",
            Self::UnreliableNetwork(_) => "unreliable network",
            Self::ClockJump(_) => "clock jump",
            Self::SlowDisk(_) => "slow disk",
            Self::FullDisk(_) => "full disk",
            Self::FailingDisk => "failing disk",
            Self::Corruption => "corruption",
            Self::EmptyDisk => "empty disk",
            Self::OldDisk(_) => "old disk",
        }
    }

    /// Returns the fault that cuts a machine off from `peers` in both directions.
    pub fn create_isolation(peers: Vec<usize>) -> Self {
        Self::Partition { peers, blocks_outgoing: true, blocks_incoming: true }
    }

    /// Starts the fault on machine `index`.
    pub fn begin(&self, cluster: &Cluster, index: usize) {
        tracing::info!("machine {index}: {} begins", self.get_name());
        let (disk, random) = (cluster.get_disk(index), &cluster.random);
        match self {
            Self::Crash(crash) => cluster.crash(index, *crash),
            Self::CrashDuringWrite(crash) => cluster.crash_after(index, random.draw(0..40), *crash),
            Self::Pause => cluster.set_paused(index, true),
            Self::Partition { .. } => self.set_links_blocked(cluster, index, true),
            Self::UnreliableNetwork(conditions) => cluster.network.set_conditions(*conditions),
            Self::ClockJump(offset) => cluster.set_clock_offset(index, *offset),
            Self::SlowDisk(max_delay) => cluster.set_job_delay(index, *max_delay),
            Self::FullDisk(free_bytes) => disk.set_capacity(Some(disk.used_bytes() + free_bytes)),
            Self::FailingDisk => disk.fail_after(random.draw(0..20)),
            Self::Corruption => {
                if let Some(path) = random.choose(&disk.list_all_files()) {
                    tracing::info!("corrupting {path}");
                    disk.corrupt_byte(&path, random.draw(0..usize::MAX)).expect("the file is listed");
                }
            }
            Self::EmptyDisk => cluster.crash(index, Crash::PowerLoss),
            Self::OldDisk(_) => cluster.crash(index, cluster.random.pick([Crash::Kill, Crash::PowerLoss])),
        }
    }

    /// Ends the fault on machine `index`.
    pub fn end(&self, cluster: &Cluster, index: usize) {
        tracing::info!("machine {index}: {} ends", self.get_name());
        match self {
            Self::Crash(crash) | Self::CrashDuringWrite(crash) => {
                cluster.crash(index, *crash);
                cluster.restart(index);
            }
            Self::Pause => cluster.set_paused(index, false),
            Self::Partition { .. } => self.set_links_blocked(cluster, index, false),
            Self::UnreliableNetwork(_) => cluster.network.set_conditions(Conditions::default()),
            Self::ClockJump(_) => cluster.set_clock_offset(index, 0),
            Self::SlowDisk(_) => cluster.set_job_delay(index, Duration::ZERO),
            Self::FullDisk(_) => cluster.get_disk(index).set_capacity(None),
            Self::FailingDisk => Self::Crash(Crash::PowerLoss).end(cluster, index),
            Self::Corruption => {}
            Self::EmptyDisk => cluster.restart_with_disk(index, MemoryDisk::new()),
            Self::OldDisk(disk) => {
                cluster.restart_with_disk(index, disk.fork());
                // The copy may date from a time when the disk was full.
                cluster.get_disk(index).set_capacity(None);
            }
        }
    }

    fn set_links_blocked(&self, cluster: &Cluster, index: usize, is_blocked: bool) {
        let Self::Partition { peers, blocks_outgoing, blocks_incoming } = self else { return };
        let address = Cluster::format_address(index);
        for peer in peers.iter().copied().map(Cluster::format_address) {
            if *blocks_outgoing {
                cluster.network.set_link_blocked(&address, &peer, is_blocked);
            }
            if *blocks_incoming {
                cluster.network.set_link_blocked(&peer, &address, is_blocked);
            }
        }
    }
}

/// Applies `fault` to each machine of `indexes` for as long as `body` runs.
pub async fn inject_fault<T>(cluster: &Cluster, indexes: &[usize], fault: &Fault, body: impl Future<Output = T>) -> T {
    indexes.iter().for_each(|index| fault.begin(cluster, *index));
    let output = body.await;
    indexes.iter().for_each(|index| fault.end(cluster, *index));
    output
}
