//! Draws what fails, where and when.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use userseq_model::MICROS_PER_SECOND;

use super::Campaign;
use crate::cluster::ZONE_COUNT;
use crate::{Conditions, Crash, Fault, inject_fault};

const STATE_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Campaign {
    /// Injects overlapping faults that begin within `period` milliseconds, and restarts the machines that they stop.
    /// Only `fault_target` loses data or has a wrong clock.
    pub(super) async fn inject_random_faults(&self, fault_target: Option<usize>, period: u64) {
        let faults =
            join_all((0..self.random.draw(1..=8)).map(|_| self.inject_random_fault(fault_target, period))).await;
        if let Some(index) = fault_target.filter(|_| faults.iter().any(|fault| matches!(fault, Fault::Corruption))) {
            // Damage that is still undetected would add to the next round's. The catalog reads its files only at boot.
            let scrub_interval = self.cluster.config.lock().settings.scrub_interval;
            self.cluster.restart(index);
            sleep(2 * scrub_interval).await;
        }
        self.simulation.restart_failed_machines().await;
    }

    /// Waits for a random time or, since those moments are short and delicate, until a reconfiguration takes a step.
    pub(super) async fn wait_for_fault_time(&self, period: u64) {
        sleep(self.random.draw_duration(0..=period)).await;
        if self.random.draw_bool(0.5) {
            let get_versions = || {
                let state = self.cluster.get_state();
                (state.placement.version, state.voters.position, state.member_version, state.position.term)
            };
            let versions = get_versions();
            let wait_for_change = async {
                while get_versions() == versions {
                    sleep(STATE_POLL_INTERVAL).await;
                }
            };
            let _ = timeout(Duration::from_millis(period), wait_for_change).await;
        }
    }

    async fn inject_random_fault(&self, fault_target: Option<usize>, period: u64) -> Fault {
        self.wait_for_fault_time(period).await;
        let (indexes, fault) = match fault_target {
            Some(fault_target) if self.random.draw_bool(0.35) => {
                (vec![fault_target], self.draw_data_fault(fault_target))
            }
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

    pub(super) fn draw_crash_fault(&self) -> Fault {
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

    fn draw_data_fault(&self, fault_target: usize) -> Fault {
        match self.random.draw(0..7) {
            0..2 => Fault::EmptyDisk,
            2..4 => {
                let backups = &self.backups[&fault_target];
                let current_disk = self.cluster.get_disk(fault_target).fork();
                Fault::OldDisk(
                    self.random.choose(backups).filter(|_| self.random.draw_bool(0.7)).unwrap_or(current_disk),
                )
            }
            4..6 => Fault::Corruption,
            _ => Fault::ClockJump(self.random.pick([-86_400, -5, 5, 7_200, 86_400 * 400]) * MICROS_PER_SECOND),
        }
    }
}
