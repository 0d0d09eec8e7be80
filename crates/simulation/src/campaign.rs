//! The random scenario: rounds of faults and membership changes under a workload, each followed by a full recovery.
//!
//! Faults that only cost time hit any number of machines at once. Faults that destroy data, and wrong clocks, hit one
//! machine per round and only in a cluster of three or more: that is the fault model of `docs/guarantees.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join, join_all};
use tokio::time::sleep;
use userseq_catalog::REPLICA_COUNT;
use userseq_model::MICROS_PER_SECOND;
use userseq_storage::MemoryDisk;

use crate::cluster::ZONE_COUNT;
use crate::{Cluster, Conditions, Crash, Fault, Random, Simulation, inject_fault};

const MAX_MACHINE_COUNT: usize = 9;

struct Campaign {
    simulation: Simulation,
    cluster: Cluster,
    random: Random,
    /// Earlier copies of each machine's disk, from times when it was not a sole voter.
    backups: BTreeMap<usize, Vec<MemoryDisk>>,
}

/// Runs one to three random rounds on a cluster of random size.
pub async fn run_random_faults(simulation: Simulation) -> Result<()> {
    let (cluster, random) = (simulation.cluster.clone(), simulation.cluster.random.clone());
    simulation.start(random.pick([1, 2, 3, 3, 3, 3, 4, 4, 5, 6, 7])).await?;
    simulation.start_workload(random.pick([150, 400].map(Duration::from_millis)));
    if random.draw_bool(0.3) {
        let (background, delay) = (simulation.clone(), random.draw_duration(0..=10_000));
        simulation.spawn(async move {
            sleep(delay).await;
            background.create_dataset("second").await
        });
    }
    let mut campaign = Campaign { simulation, cluster, random, backups: BTreeMap::new() };
    for round in 0..campaign.random.draw(1..=3) {
        campaign.run_round().await.with_context(|| format!("round {round}"))?;
    }
    Ok(())
}

impl Campaign {
    async fn run_round(&mut self) -> Result<()> {
        let machines = self.cluster.list_machines();
        if machines.len() >= REPLICA_COUNT {
            for &index in &machines {
                self.backups.entry(index).or_default().push(self.cluster.get_disk(index).fork());
            }
        }
        sleep(self.random.draw_duration(0..=3_000)).await;
        match self.choose_replica_loss() {
            Some(indexes) if self.random.draw_bool(0.25) => self.run_outage(&indexes).await?,
            _ => self.run_mixed_faults().await?,
        }
        self.simulation.wait_until_converged().await
    }

    /// Returns machines that hold at most one replica of each partition: a zone, or an arbitrary such set.
    fn choose_replica_loss(&self) -> Option<Vec<usize>> {
        let (state, mut candidates) = (self.cluster.get_state(), self.cluster.list_machines());
        if candidates.len() < REPLICA_COUNT {
            return None;
        }
        if self.random.draw_bool(0.5) {
            let zone = self.random.choose(&candidates)? % ZONE_COUNT;
            candidates.retain(|index| index % ZONE_COUNT == zone);
        }
        let get_machine = |node_id| self.cluster.find_machine(node_id);
        let groups: Vec<Vec<usize>> = state
            .placement
            .groups
            .iter()
            .map(|group| group.iter().copied().filter_map(get_machine).collect())
            .collect();
        tracing::info!("the replica groups are {groups:?}");
        let mut chosen = Vec::new();
        while let Some(index) = self.random.choose(&candidates) {
            chosen.push(index);
            let shares_group =
                |other: &usize| groups.iter().any(|group| group.contains(&index) && group.contains(other));
            candidates.retain(|other| *other != index && !shares_group(other));
        }
        Some(chosen)
    }

    /// Requires service from the other machines while `indexes` are lost.
    async fn run_outage(&self, indexes: &[usize]) -> Result<()> {
        let mut survivors = self.cluster.list_machines();
        survivors.retain(|index| !indexes.contains(index));
        let isolation = Fault::create_isolation(survivors.clone());
        let fault = self.random.pick([
            self.draw_crash_fault(),
            Fault::Pause,
            isolation,
            Fault::FailingDisk,
            Fault::FullDisk(0),
        ]);
        self.simulation.increment_counter("outages of one replica per partition");
        let check_service = async {
            sleep(self.random.draw_duration(0..=8_000)).await;
            self.simulation.check_service(&survivors).await
        };
        let outcome = inject_fault(&self.cluster, indexes, &fault, check_service).await;
        outcome.with_context(|| format!("{} of machines {indexes:?}", fault.get_name()))
    }

    async fn run_mixed_faults(&self) -> Result<()> {
        let machines = self.cluster.list_machines();
        let max_added_count = (MAX_MACHINE_COUNT - machines.len()).min(3);
        let added_count = if self.random.draw_bool(0.3) { self.random.draw(0..=max_added_count) } else { 0 };
        let removed = self.random.choose(&machines).filter(|_| machines.len() > 1 && self.random.draw_bool(0.25));
        let has_redundancy = machines.len() - usize::from(removed.is_some()) >= REPLICA_COUNT;
        let victim = self.random.choose(&machines).filter(|index| has_redundancy && Some(*index) != removed);
        let period = self.random.pick([2_000, 8_000, 20_000]);

        let faults = (0..self.random.draw(1..=8)).map(|_| self.inject_random_fault(victim, period));
        let additions = (0..added_count).map(|_| async {
            sleep(self.random.draw_duration(0..=period)).await;
            self.simulation.increment_counter("added machines");
            self.cluster.add_machine();
        });
        let disturbance = async {
            let (faults, _) = join(join_all(faults), join_all(additions)).await;
            self.end_round(victim.filter(|_| faults.iter().any(|fault| matches!(fault, Fault::Corruption)))).await;
        };
        let removal = async {
            let Some(index) = removed else { return Ok(()) };
            sleep(self.random.draw_duration(0..=period)).await;
            self.simulation.increment_counter("removed machines");
            self.simulation.remove_machine(index).await
        };
        join(disturbance, removal).await.1
    }

    /// Restarts the machines that went out of service, and lets the `corrupted` one find every damaged file.
    async fn end_round(&self, corrupted: Option<usize>) {
        if let Some(index) = corrupted {
            let scrub_interval = self.cluster.config.lock().settings.scrub_interval;
            sleep(2 * scrub_interval).await;
            // The catalog reads its files only when it starts.
            self.cluster.restart(index);
            sleep(2 * scrub_interval).await;
        }
        self.simulation.restart_failed_machines();
    }

    async fn inject_random_fault(&self, victim: Option<usize>, period: u64) -> Fault {
        sleep(self.random.draw_duration(0..=period)).await;
        let (indexes, fault) = match victim {
            Some(victim) if self.random.draw_bool(0.35) => (vec![victim], self.draw_victim_fault(victim)),
            _ => (self.choose_targets(), self.draw_transient_fault()),
        };
        self.simulation.increment_counter(fault.get_name());
        let duration = self.random.draw_duration(0..=self.random.pick([100, 3_000, 15_000]));
        inject_fault(&self.cluster, &indexes, &fault, sleep(duration)).await;
        fault
    }

    fn choose_targets(&self) -> Vec<usize> {
        let (mut machines, state) = (self.cluster.list_machines(), self.cluster.get_state());
        let index = self.random.choose(&machines).expect("the cluster has a machine");
        let leader = state.leader.and_then(|node_id| self.cluster.find_machine(node_id));
        match (self.random.draw(0..10), leader) {
            (0, _) => {}
            (1, _) => machines.retain(|other| other % ZONE_COUNT == index % ZONE_COUNT),
            (2..5, Some(leader)) => machines = vec![leader],
            _ => machines = vec![index],
        }
        machines
    }

    fn draw_crash_fault(&self) -> Fault {
        Fault::Crash(self.random.pick([Crash::Kill, Crash::PowerLoss]))
    }

    fn draw_transient_fault(&self) -> Fault {
        let random = &self.random;
        match random.draw(0..14) {
            0..3 => self.draw_crash_fault(),
            3..5 => Fault::CrashDuringWrite(random.pick([Crash::Kill, Crash::PowerLoss])),
            5..7 => Fault::Pause,
            7..10 => {
                let share = random.pick([0.5, 1.0]);
                let peers = self.cluster.list_machines().into_iter().filter(|_| random.draw_bool(share)).collect();
                let (blocks_outgoing, blocks_incoming) = random.pick([(true, true), (true, false), (false, true)]);
                Fault::Partition { peers, blocks_outgoing, blocks_incoming }
            }
            10 => Fault::UnreliableNetwork(Conditions {
                loss_probability: random.pick([0.0, 0.02, 0.2]),
                delay_probability: random.pick([0.05, 0.5]),
                max_delay: random.pick([100, 1_000, 12_000].map(Duration::from_millis)),
            }),
            11 => Fault::SlowDisk(random.pick([50, 2_000].map(Duration::from_millis))),
            12 => Fault::FullDisk(random.draw(0..30_000)),
            _ => Fault::FailingDisk,
        }
    }

    fn draw_victim_fault(&self, victim: usize) -> Fault {
        match self.random.draw(0..7) {
            0..2 => Fault::EmptyDisk,
            2..4 => {
                let backups = &self.backups[&victim];
                let current_disk = self.cluster.get_disk(victim).fork();
                Fault::OldDisk(
                    self.random.choose(backups).filter(|_| self.random.draw_bool(0.7)).unwrap_or(current_disk),
                )
            }
            4..6 => Fault::Corruption,
            _ => Fault::ClockJump(self.random.pick([-86_400, -5, 5, 7_200, 86_400 * 400]) * MICROS_PER_SECOND),
        }
    }
}
