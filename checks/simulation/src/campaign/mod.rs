//! The random scenario: rounds of faults and membership changes under a workload, each followed by a full recovery.
//!
//! Faults that only cost time hit any number of machines at once. Faults that destroy data, and wrong clocks, hit one
//! machine per round and only in a cluster of three or more: that is the fault model of `docs/guarantees.md`.

mod faults;
mod outages;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join, join_all, join3, try_join_all};
use tokio::time::sleep;
use userseq_catalog::REPLICA_COUNT;
use userseq_cluster::Node;
use userseq_storage::MemoryDisk;

use crate::cluster::RestartCounts;
use crate::{Cluster, Random, Simulation, wait_until};

const MAX_MACHINE_COUNT: usize = 9;
/// How long the operator watches a cluster before overriding its quorum.
const OPERATOR_DELAY: Duration = Duration::from_secs(20);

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
    let mut campaign =
        Campaign { simulation: simulation.clone(), cluster, random: random.clone(), backups: BTreeMap::new() };
    let (scattered_node_count, partition_factor) = (random.pick([4, 7]), random.pick([1, 1, 2]));
    campaign.cluster.configure(|config| {
        config.catalog.scattered_node_count = scattered_node_count;
        config.catalog.partitions_per_node *= partition_factor;
    });
    campaign.found_cluster().await.context("founding")?;
    simulation.start_workload(random.pick([150, 400].map(Duration::from_millis)));
    if random.draw_bool(0.3) {
        let (background, delay) = (simulation.clone(), random.draw_duration(0..=10_000));
        simulation.spawn(async move {
            sleep(delay).await;
            background.create_dataset("second").await
        });
    }
    for round in 0..campaign.random.draw(1..=3) {
        campaign.run_round().await.with_context(|| format!("round {round}"))?;
    }
    Ok(())
}

impl Campaign {
    async fn found_cluster(&self) -> Result<()> {
        let start = self.simulation.start(self.random.pick([1, 2, 3, 3, 3, 3, 4, 4, 5, 6, 7]));
        if self.random.draw_bool(0.85) {
            return start.await.map(drop);
        }
        join(start, self.inject_random_faults(None, 500)).await.0?;
        self.simulation.wait_until_converged().await
    }

    async fn run_round(&mut self) -> Result<()> {
        let machines = self.cluster.list_machines();
        if machines.len() >= REPLICA_COUNT {
            for &index in &machines {
                self.backups.entry(index).or_default().push(self.cluster.get_disk(index).fork());
            }
        }
        sleep(self.random.draw_duration(0..=3_000)).await;
        let period = self.random.pick([2_000, 8_000, 20_000]);
        match (self.random.draw(0..12), machines.len() >= REPLICA_COUNT) {
            (0..2, true) => self.run_outage().await?,
            (10..12, true) => self.run_outage_during_change().await?,
            (2, true) => self.run_machine_loss(period).await?,
            _ => self.run_mixed_faults(period).await?,
        }
        self.simulation.wait_until_converged().await
    }

    /// Injects faults while machines are added and removed.
    async fn run_mixed_faults(&self, period: u64) -> Result<()> {
        let mut machines = self.cluster.list_machines();
        let max_added_count = (MAX_MACHINE_COUNT - machines.len()).min(3);
        let added_count = if self.random.draw_bool(0.3) { self.random.draw(0..=max_added_count) } else { 0 };
        let removed_count = self.random.pick([0, 0, 0, 0, 0, 1, 1, 3]).min(machines.len() - 1);
        let removed: Vec<usize> =
            (0..removed_count).map(|_| machines.remove(self.random.draw(0..machines.len()))).collect();
        let fault_target = self.random.choose(&machines).filter(|_| machines.len() >= REPLICA_COUNT);

        let additions = (0..added_count).map(|_| async {
            sleep(self.random.draw_duration(0..=period)).await;
            self.simulation.increment_counter("added machines");
            self.cluster.add_machine();
        });
        let removals = removed.into_iter().map(|index| async move {
            sleep(self.random.draw_duration(0..=period)).await;
            self.simulation.increment_counter("removed machines");
            self.simulation.remove_machine(index).await
        });
        let (removals, ..) =
            join3(try_join_all(removals), join_all(additions), self.inject_random_faults(fault_target, period)).await;
        removals.map(drop)
    }

    /// Destroys a machine for good, injects faults into the others, and then has the operator remove it.
    async fn run_machine_loss(&self, period: u64) -> Result<()> {
        let index = self.random.choose(&self.cluster.list_machines()).context("the cluster has no machine")?;
        self.simulation.increment_counter("destroyed machines");
        let restart_counts = self.cluster.list_restart_counts();
        let destruction = async {
            sleep(self.random.draw_duration(0..=period)).await;
            self.cluster.decommission(index);
        };
        join(destruction, self.inject_random_faults(None, period)).await;
        if self.cluster.list_restart_counts() != restart_counts {
            sleep(OPERATOR_DELAY).await;
            if self.is_wait_documented(index, &restart_counts) {
                self.override_quorum_if_awaited(index).await?;
            }
        }
        self.simulation.remove_machine(index).await
    }

    /// Returns whether `docs/guarantees.md` lets commits wait for the machine `dead_index`: it still votes, the voters
    /// that have run since `earlier_counts` are no majority, and more than the process of one voter has restarted.
    fn is_wait_documented(&self, dead_index: usize, earlier_counts: &[RestartCounts]) -> bool {
        let (state, counts) = (self.cluster.get_state(), self.cluster.list_restart_counts());
        if self.cluster.list_machines().into_iter().all(|index| counts[index] != earlier_counts[index]) {
            // No voter has kept running, and no node knows the voters until they have a quorum.
            return true;
        }
        let has_vote =
            |index: &usize| state.voters.iter_peers().any(|peer| peer.address == Cluster::format_address(*index));
        let (running, restarted): (Vec<usize>, Vec<usize>) = self
            .cluster
            .list_machines()
            .into_iter()
            .filter(has_vote)
            .partition(|&index| counts[index] == earlier_counts[index]);
        let has_lost_power = |&index: &usize| counts[index].power_loss_count > earlier_counts[index].power_loss_count;
        has_vote(&dead_index)
            && 2 * running.len() <= state.voters.iter_peers().count()
            && (restarted.len() > 1 || restarted.iter().any(has_lost_power))
    }

    /// A voter that restarts before a dead one is replaced waits for it, or for the operator.
    async fn override_quorum_if_awaited(&self, dead_index: usize) -> Result<()> {
        let names_dead_voter = |message: &str| {
            message.contains("override-quorum") && message.contains(&Cluster::format_address(dead_index))
        };
        for index in self.cluster.list_machines() {
            let read_catalog = |node: Node| async move { Ok(node.catalog().read_linearizable().await?) };
            if self.cluster.call(index, read_catalog).await.is_err_and(|error| names_dead_voter(&error.message)) {
                self.simulation.increment_counter("quorum overrides");
                let override_quorum = |node: Node| async move { Ok(node.catalog().override_quorum().await?) };
                return wait_until("the override", async || Ok(self.cluster.call(index, override_quorum).await?)).await;
            }
        }
        Ok(())
    }
}
