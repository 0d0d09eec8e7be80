//! Rounds that lose one replica of every partition and require service from the other machines.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::future::try_join;
use tokio::time::sleep;
use userseq_catalog::{Partition, REPLICA_COUNT};

use super::{Campaign, MAX_MACHINE_COUNT};
use crate::cluster::ZONE_COUNT;
use crate::{Fault, inject_fault, wait_until};

impl Campaign {
    /// Loses the replicas in a converged cluster.
    pub(super) async fn run_outage(&self) -> Result<()> {
        self.simulation.increment_counter("outages of one replica per partition");
        let disk_fault = self.random.pick([Fault::FailingDisk, Fault::FullDisk(0), Fault::EmptyDisk]);
        self.lose_replicas(Some(disk_fault).filter(|_| self.random.draw_bool(0.5)), None).await
    }

    /// Loses the replicas while machines join or one leaves, or as soon as the status shows that one has returned.
    pub(super) async fn run_outage_during_change(&self) -> Result<()> {
        self.simulation.increment_counter("outages during a change of members");
        let machines = self.cluster.list_machines();
        let index = self.random.choose(&machines).context("the cluster has no machine")?;
        let lose_replicas_soon = async |leaving_machine| {
            self.wait_for_fault_time(self.random.pick([500, 3_000])).await;
            self.lose_replicas(None, leaving_machine).await
        };
        match self.random.draw(0..3) {
            0 if machines.len() > REPLICA_COUNT => {
                try_join(self.simulation.remove_machine(index), lose_replicas_soon(Some(index))).await.map(drop)
            }
            0 | 1 if machines.len() < MAX_MACHINE_COUNT => {
                for _ in 0..self.random.draw(1..=(MAX_MACHINE_COUNT - machines.len()).min(3)) {
                    self.cluster.add_machine();
                }
                lose_replicas_soon(None).await
            }
            _ => {
                let duration = self.random.draw_duration(0..=8_000);
                inject_fault(&self.cluster, &[index], &self.draw_crash_fault(), sleep(duration)).await;
                wait_until("the status to show the return", async || {
                    let status = self.cluster.call(index, |node| async move { node.get_status().await }).await?;
                    ensure!(status.under_replicated_partitions == 0, "it is {status:?}");
                    Ok(())
                })
                .await?;
                self.lose_replicas(None, None).await
            }
        }
    }

    /// Injects `disk_fault`, or else a fault that leaves the disks intact.
    async fn lose_replicas(&self, disk_fault: Option<Fault>, leaving_machine: Option<usize>) -> Result<()> {
        let (indexes, mut survivors) = (self.choose_replica_loss(leaving_machine), self.cluster.list_machines());
        survivors.retain(|index| !indexes.contains(index));
        let isolation = Fault::create_isolation(survivors.clone());
        let fault = disk_fault.unwrap_or_else(|| self.random.pick([self.draw_crash_fault(), Fault::Pause, isolation]));
        survivors.retain(|index| Some(*index) != leaving_machine);
        let check_service = async {
            sleep(self.random.draw_duration(0..=8_000)).await;
            self.simulation.check_service(&survivors).await
        };
        let outcome = inject_fault(&self.cluster, &indexes, &fault, check_service).await;
        outcome.with_context(|| format!("{} of machines {indexes:?}", fault.get_name()))
    }

    /// Returns machines that hold at most one replica of each partition: a zone, or an arbitrary such set. It spares
    /// two zones' machines besides `leaving_machine`, which takes no new data.
    fn choose_replica_loss(&self, leaving_machine: Option<usize>) -> Vec<usize> {
        let (state, mut candidates) = (self.cluster.get_state(), self.cluster.list_machines());
        let mut spared =
            BTreeSet::from_iter(candidates.iter().copied().filter(|index| Some(*index) != leaving_machine));
        if self.random.draw_bool(0.5) {
            let zone = candidates[self.random.draw(0..candidates.len())] % ZONE_COUNT;
            candidates.retain(|index| index % ZONE_COUNT == zone);
        }
        let list_machines = |partition: &Partition| {
            partition.replicas.iter().filter_map(|node_id| self.cluster.find_machine(*node_id)).collect()
        };
        let replica_sets: BTreeSet<BTreeSet<usize>> = state.placement.partitions.iter().map(list_machines).collect();
        tracing::info!("the replica sets are {replica_sets:?}");
        let mut chosen = Vec::new();
        while !candidates.is_empty() {
            let index = candidates.remove(self.random.draw(0..candidates.len()));
            let spared_zones =
                BTreeSet::from_iter(spared.iter().filter(|other| **other != index).map(|other| other % ZONE_COUNT));
            if chosen.is_empty() || spared_zones.len() >= 2 {
                chosen.push(index);
                spared.remove(&index);
                candidates.retain(|other| !replica_sets.iter().any(|set| set.contains(&index) && set.contains(other)));
            }
        }
        chosen
    }
}
