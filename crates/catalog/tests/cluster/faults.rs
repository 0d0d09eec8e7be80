//! Random faults during commits. `CATALOG_SEEDS=FIRST..END` selects other seeds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use userseq_catalog::*;
use userseq_disk::MemoryDisk;
use userseq_runtime::Environment;

use crate::harness::{Cluster, from_seconds, get_address};

const FAULT_COUNT: usize = 12;

struct Run {
    cluster: Cluster,
    random: Environment,
    /// Whether a third of the faults are those of [`Self::restart_beside_silent_node`].
    has_mass_restarts: bool,
    acknowledged: BTreeMap<String, u64>,
    states: BTreeMap<u64, Arc<CatalogState>>,
}

impl Run {
    fn draw(&self, count: usize) -> usize {
        self.random.generate_random() as usize % count
    }

    /// Prefers voters, whose failures matter most.
    fn draw_node(&self) -> usize {
        let voters = if self.cluster.iter_running().count() > 0 { self.cluster.list_voters() } else { Vec::new() };
        voters.get(self.draw(voters.len() + 1)).copied().unwrap_or_else(|| self.draw(self.cluster.nodes.len()))
    }

    async fn inject_fault(&mut self) {
        let (index, other) = (self.draw_node(), self.draw_node());
        if self.has_mass_restarts && self.draw(3) == 0 {
            return self.restart_beside_silent_node(index).await;
        }
        match self.draw(8) {
            0 => self.cluster.kill(index),
            1 | 2 => self.cluster.restart(index).await,
            3 => self.cluster.nodes[index].host.pause(),
            4 => self.cluster.isolate(index),
            5 => self.cluster.network.block_link(&get_address(index), &get_address(other)),
            6 => self.cluster.nodes[index].disk.fail_after(self.draw(8) as u64),
            _ => self.end_faults().await,
        }
    }

    /// Restarts most other nodes, while node `index` is cut off, paused or unable to write.
    async fn restart_beside_silent_node(&mut self, index: usize) {
        self.end_faults().await;
        match self.draw(3) {
            0 => self.cluster.isolate(index),
            1 => self.cluster.nodes[index].host.pause(),
            _ => self.cluster.nodes[index].disk.fail_after(0),
        }
        for other in (0..self.cluster.nodes.len()).filter(|other| *other != index) {
            if self.draw(4) > 0 {
                self.cluster.restart(other).await;
            }
        }
        sleep(Duration::from_millis(self.draw(15_000) as u64)).await;
    }

    async fn end_faults(&mut self) {
        self.cluster.network.unblock_links();
        for index in 0..self.cluster.nodes.len() {
            let node = &self.cluster.nodes[index];
            node.host.resume();
            node.disk.fail_after(u64::from(u32::MAX));
            if node.environment.is_shut_down() || node.catalog.get_out_of_service_reason().is_some() {
                self.cluster.restart(index).await;
            }
        }
    }

    /// Commits a new key or repeats an earlier one, then checks that all nodes have seen one history.
    async fn commit_and_check(&mut self) {
        let (index, key) = (self.draw_node(), format!("key{}", self.draw(2 * self.acknowledged.len() + 1)));
        if !self.cluster.nodes[index].environment.is_shut_down()
            && let Ok(Ok(sequence)) = timeout(from_seconds(2), self.cluster.commit(index, &key)).await
        {
            let newest_sequence = self.acknowledged.values().max().copied();
            let is_reused = self.acknowledged.iter().any(|(other, used)| *other != key && *used == sequence);
            assert!(!is_reused, "sequence {sequence} was acknowledged twice; the newest is {newest_sequence:?}");
            assert_eq!(*self.acknowledged.entry(key).or_insert(sequence), sequence);
        }
        for state in self.cluster.iter_running().map(|node| node.catalog.get_state()) {
            assert_eq!(*self.states.entry(state.position.index).or_insert_with(|| state.clone()), state);
        }
        sleep(Duration::from_millis(1 << self.draw(13))).await;
    }

    /// Each round has at most one lost or reverted disk, at a random moment among the other faults.
    async fn run_round(&mut self) {
        let (fault_target, disk_fault_step) = (self.draw_node(), self.draw(FAULT_COUNT));
        let mut replacement =
            if self.draw(3) == 0 { MemoryDisk::new() } else { self.cluster.nodes[fault_target].disk.fork() };
        for step in 0..FAULT_COUNT {
            if step == disk_fault_step {
                self.cluster.restart_with_disk(fault_target, std::mem::take(&mut replacement)).await;
            } else {
                self.inject_fault().await;
            }
            for _ in 0..self.draw(4) {
                self.commit_and_check().await;
            }
        }
        self.end_faults().await;
        sleep(from_seconds(5)).await;
        self.end_faults().await;
        self.cluster.wait_until_settled().await;
        for (key, sequence) in &self.acknowledged {
            assert_eq!(self.cluster.commit(fault_target, key).await, Ok(*sequence), "{key}");
        }
        let is_healthy = |state: &CatalogState| {
            state.log_floor == state.last_sequence && state.count_under_replicated_partitions() == 0
        };
        self.cluster.wait_until("the cluster is healthy", is_healthy).await;
    }
}

async fn run_seed(seed: u64, node_count: usize, has_mass_restarts: bool) {
    let config = CatalogConfig {
        five_voter_node_count: 9,
        repair_delay: from_seconds(10),
        checkpoint_entry_count: 20,
        ..CatalogConfig::default()
    };
    let cluster = Cluster::start_with(node_count, seed, config).await;
    let random = cluster.network.add_node("random").0.environment().clone();
    let mut run = Run { cluster, random, has_mass_restarts, acknowledged: BTreeMap::new(), states: BTreeMap::new() };
    for _ in 0..3 {
        run.run_round().await;
    }
    assert_eq!(run.cluster.list_voters().len(), if node_count == 9 { 5 } else { 3 });
}

#[test]
fn acknowledged_commits_survive_random_faults() {
    run_seeds(async |seed| run_seed(seed, [3, 3, 4, 6, 9][seed as usize % 5], false).await);
}

#[test]
fn acknowledged_commits_survive_restarts_beside_a_silent_voter() {
    run_seeds(async |seed| run_seed(seed, [3, 9, 9][seed as usize % 3], true).await);
}

fn run_seeds(run_seed: impl AsyncFn(u64)) {
    let seeds = std::env::var("CATALOG_SEEDS").unwrap_or_else(|_| "0..20".to_owned());
    let (first, end) = seeds.split_once("..").expect("CATALOG_SEEDS must be FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap()
            .block_on(run_seed(seed));
    }
}
