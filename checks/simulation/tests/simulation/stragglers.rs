//! Queries on many machines whose scans cost time. The final checks of each run compare every answer with the reference.
//!
//! `--nocapture` prints the figures of each phase.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};
use userseq_catalog::CatalogConfig;
use userseq_cluster::Settings;
use userseq_model::{Error, ErrorCode};
use userseq_simulation::{Client, Cluster, Random, ScanCost, Simulation};

use crate::support::*;

const MACHINE_COUNT: usize = 30;
const SEEDS: Range<u64> = 0..2;
const FULL_MACHINE_COUNT: usize = 300;
const ROWS_PER_MACHINE: usize = 50;
const UNITS_PER_MACHINE: u32 = 16;
/// The milliseconds that each query takes on an even share, about as the analyst mix does at 125 million events per core.
const QUERY_COSTS: [u64; 10] = [30, 40, 45, 55, 60, 65, 75, 80, 100, 185];
/// It divides the default `limit`, so the queries of the final checks cost nothing.
const MAX_COST_MILLISECONDS: u64 = 1_000;
/// Loads are fractions of the rate at which the scans fill every core.
const NORMAL_LOAD: f64 = 0.6;
const WARM_UP_SECONDS: u64 = 20;

const SLOW_PHASE_SECONDS: u64 = 100;
const SLOW_MACHINE_COUNT: usize = 3;
const SLOW_SPEED: f64 = 0.4;
const SLOW_PERIOD_MILLISECONDS: RangeInclusive<u64> = 10_000..=60_000;
/// The most by which slow machines may multiply the 99th percentile of the latency.
const MAX_SLOWDOWN_FACTOR: u32 = 3;

const CONTROL_SECONDS: u64 = 30;
const SATURATION_SECONDS: u64 = 30;
const OVERLOAD_SECONDS: u64 = 60;
const THROUGHPUT_WINDOW_SECONDS: u64 = 15;
/// Of the rate at which the scans fill every core.
const MIN_PEAK_THROUGHPUT: f64 = 0.8;
/// Of the peak.
const MIN_OVERLOAD_THROUGHPUT: f64 = 0.9;
const RECOVERY_SECONDS: u64 = 20;
/// The most by which an earlier overload may multiply the 99th percentile of the latency.
const MAX_RECOVERED_FACTOR: u32 = 2;

#[test]
fn slow_machines_fail_no_query_and_add_little_latency() {
    check_seeds(SEEDS, async |simulation| check_slow_machines(simulation, MACHINE_COUNT).await);
}

#[test]
#[ignore = "takes minutes"]
fn slow_machines_fail_no_query_and_add_little_latency_at_full_size() {
    check_seeds(SEEDS, async |simulation| check_slow_machines(simulation, FULL_MACHINE_COUNT).await);
}

#[test]
fn an_overload_keeps_the_throughput_and_the_latency_recovers() {
    check_seeds(SEEDS, async |simulation| check_overload(simulation, MACHINE_COUNT).await);
}

#[test]
#[ignore = "takes minutes"]
fn an_overload_keeps_the_throughput_and_the_latency_recovers_at_full_size() {
    check_seeds(SEEDS, async |simulation| check_overload(simulation, FULL_MACHINE_COUNT).await);
}

/// One machine has no peer that could take over.
#[test]
fn a_scan_takes_its_cost_divided_by_the_speed_and_waits_for_earlier_scans() {
    check_seeds(SEEDS, async |simulation| {
        let driver = Driver::start(&simulation, 1).await?;
        for (speed, expected_milliseconds) in [(1.0, [400, 800]), (0.8, [500, 1_000])] {
            set_speed(&simulation.cluster, 0, speed);
            let outcomes = join_all([0, 100].map(async |delay| {
                sleep(Duration::from_millis(delay)).await;
                driver.send_query(0, 400).await
            }))
            .await;
            for (outcome, expected) in outcomes.iter().zip(expected_milliseconds) {
                let actual = (outcome.end_time - outcomes[0].start_time).as_millis();
                // The scan of the second query gets its first unit at once.
                ensure!((expected..expected + 100).contains(&actual), "{actual} ms at speed {speed}, not {expected}");
            }
        }
        Ok(())
    });
}

async fn check_slow_machines(simulation: Simulation, machine_count: usize) -> Result<()> {
    let driver = Driver::start(&simulation, machine_count).await?;
    let control = driver.run_phase("control", NORMAL_LOAD, SLOW_PHASE_SECONDS).await;
    let slow_periods = (0..SLOW_MACHINE_COUNT).map(|sequence_index| driver.inject_slow_periods(sequence_index));
    let (slow, _) = join(driver.run_phase("slow", NORMAL_LOAD, SLOW_PHASE_SECONDS), join_all(slow_periods)).await;
    slow.check_latency(&control, MAX_SLOWDOWN_FACTOR)
}

async fn check_overload(simulation: Simulation, machine_count: usize) -> Result<()> {
    let driver = Driver::start(&simulation, machine_count).await?;
    let control = driver.run_phase("control", NORMAL_LOAD, CONTROL_SECONDS).await;
    let saturation = driver.run_phase("saturation", 1.0, SATURATION_SECONDS).await;
    let recover = async {
        sleep_seconds(OVERLOAD_SECONDS).await;
        driver.run_phase("recovery", NORMAL_LOAD, RECOVERY_SECONDS).await
    };
    let (overload, _) = join(driver.run_phase("overload", 2.0, OVERLOAD_SECONDS), recover).await;
    let recovered = driver.run_phase("recovered", NORMAL_LOAD, CONTROL_SECONDS).await;

    let unexpected_error = overload.iter_errors().find(|error| error.code != ErrorCode::Overloaded);
    ensure!(unexpected_error.is_none(), "an admitted query failed: {unexpected_error:?}");
    let throughputs = overload.list_throughputs();
    let mean = throughputs.iter().sum::<f64>() / throughputs.len() as f64;
    ensure!(mean <= 1.0, "the mean throughput is {mean:.3} of the capacity, so some scanned hashes cost nothing");
    let peak = throughputs.iter().copied().chain(saturation.list_throughputs()).fold(0.0, f64::max);
    ensure!(peak >= MIN_PEAK_THROUGHPUT, "the peak throughput is {peak:.2} of the capacity");
    ensure!(
        throughputs.iter().all(|throughput| *throughput >= MIN_OVERLOAD_THROUGHPUT * peak),
        "the throughputs of the overload are {throughputs:.2?}, and the peak is {peak:.2}"
    );
    recovered.check_latency(&control, MAX_RECOVERED_FACTOR)
}

/// A query's `limit`, which has no effect on a count without groups, carries its cost.
fn set_speed(cluster: &Cluster, index: usize, speed: f64) {
    let cost = ScanCost {
        unit_count: cluster.list_machines().len() as u64 * u64::from(UNITS_PER_MACHINE),
        get_unit_duration: |query| {
            Duration::from_millis(query.limit as u64 % MAX_COST_MILLISECONDS) / UNITS_PER_MACHINE
        },
        speed,
    };
    cluster.set_scan_cost(index, cost);
}

/// Its arrivals and slow periods depend on the seed alone, so that different designs get the same ones.
struct Driver {
    cluster: Cluster,
    client: Client,
    machine_count: usize,
    seed: u64,
}

impl Driver {
    async fn start(simulation: &Simulation, machine_count: usize) -> Result<Self> {
        let cluster = simulation.cluster.clone();
        let seed = cluster.random.draw(0..u64::from(u32::MAX));
        cluster.configure(|config| {
            (config.catalog, config.memory_limit) = (CatalogConfig::default(), None);
            config.settings = Settings { min_divided_event_count: 0, ..Settings::default() };
        });
        let row_count = ROWS_PER_MACHINE * machine_count;
        let client = simulation.start_with_users(machine_count, row_count).await?;
        client.ingest(row_count).await;
        simulation.wait_until_converged().await?;
        (0..machine_count).for_each(|index| set_speed(&cluster, index, 1.0));
        let driver = Self { cluster, client, machine_count, seed };
        driver.run_phase("warm-up", NORMAL_LOAD, WARM_UP_SECONDS).await;
        Ok(driver)
    }

    /// Sends queries as a Poisson process for `seconds`, without retries. Phases of equal `load` get the same arrivals.
    async fn run_phase(&self, name: &'static str, load: f64, seconds: u64) -> Phase {
        let (random, start_time, queries) = (Random::new(self.seed), Instant::now(), FuturesUnordered::new());
        let mean_interval = Duration::from_millis(QUERY_COSTS.iter().sum()).div_f64(load * QUERY_COSTS.len() as f64);
        let mut due_time = start_time;
        while due_time < start_time + Duration::from_secs(seconds) {
            let (index, cost) = (random.draw(0..self.machine_count), random.pick(QUERY_COSTS));
            queries.push(async move {
                sleep_until(due_time).await;
                self.send_query(index, cost).await
            });
            due_time += mean_interval.mul_f64(-f64::ln(1.0 - random.draw(0.0..1.0)));
        }
        let phase = Phase { name, start_time, seconds, outcomes: queries.collect().await };
        println!(
            "{} machines, driver seed {}, {name}: {} of {} failed; p50 {:.2?}, p99 {:.2?}; throughputs {:.2?}",
            self.machine_count,
            self.seed,
            phase.iter_errors().count(),
            phase.outcomes.len(),
            phase.get_latency(0.5),
            phase.get_latency(0.99),
            phase.list_throughputs(),
        );
        phase
    }

    async fn send_query(&self, index: usize, cost_milliseconds: u64) -> Outcome {
        let (start_time, json) =
            (Instant::now(), format!(r#"{{"type": "count", "cache": false, "limit": {cost_milliseconds}}}"#));
        let error = self.client.query(index, json).await.err();
        Outcome { start_time, end_time: Instant::now(), cost: Duration::from_millis(cost_milliseconds), error }
    }

    /// Slows one machine after another for [`SLOW_PHASE_SECONDS`]. Each `sequence_index` has its own machines.
    async fn inject_slow_periods(&self, sequence_index: usize) {
        let random = Random::new(self.seed + 1 + sequence_index as u64);
        let end_time = Instant::now() + Duration::from_secs(SLOW_PHASE_SECONDS);
        let candidate_count = self.machine_count / SLOW_MACHINE_COUNT;
        while Instant::now() < end_time {
            let index = sequence_index * candidate_count + random.draw(0..candidate_count);
            set_speed(&self.cluster, index, SLOW_SPEED);
            sleep_until(end_time.min(Instant::now() + random.draw_duration(SLOW_PERIOD_MILLISECONDS))).await;
            set_speed(&self.cluster, index, 1.0);
        }
    }
}

struct Outcome {
    start_time: Instant,
    end_time: Instant,
    cost: Duration,
    error: Option<Error>,
}

struct Phase {
    name: &'static str,
    start_time: Instant,
    seconds: u64,
    outcomes: Vec<Outcome>,
}

impl Phase {
    fn iter_errors(&self) -> impl Iterator<Item = &Error> {
        self.outcomes.iter().filter_map(|outcome| outcome.error.as_ref())
    }

    fn iter_answers(&self) -> impl Iterator<Item = &Outcome> {
        self.outcomes.iter().filter(|outcome| outcome.error.is_none())
    }

    /// Returns the `quantile` of the latencies of the answered queries, by nearest rank.
    fn get_latency(&self, quantile: f64) -> Duration {
        let mut latencies = Vec::from_iter(self.iter_answers().map(|answer| answer.end_time - answer.start_time));
        latencies.sort_unstable();
        let rank = (quantile * latencies.len() as f64).ceil() as usize;
        latencies.get(rank.saturating_sub(1)).copied().unwrap_or(Duration::MAX)
    }

    /// Returns the answers of each window as a fraction of the capacity. An answer is weighted by its cost, which removes
    /// the noise of the mix, and any gain from refusing only costly queries.
    fn list_throughputs(&self) -> Vec<f64> {
        let window = Duration::from_secs(THROUGHPUT_WINDOW_SECONDS);
        let compute_throughput = |index| {
            let start_time = self.start_time + window * index as u32;
            let answers =
                self.iter_answers().filter(|answer| (start_time..start_time + window).contains(&answer.end_time));
            answers.map(|answer| answer.cost).sum::<Duration>().div_duration_f64(window)
        };
        (0..self.seconds / THROUGHPUT_WINDOW_SECONDS).map(compute_throughput).collect()
    }

    /// Requires that no query of either phase has failed, and a 99th percentile within `max_factor` of that of `control`.
    fn check_latency(&self, control: &Self, max_factor: u32) -> Result<()> {
        for phase in [control, self] {
            let errors = Vec::from_iter(phase.iter_errors());
            ensure!(
                errors.is_empty(),
                "{} queries of phase {:?} failed, first: {}",
                errors.len(),
                phase.name,
                errors[0]
            );
        }
        let [latency, control_latency] = [self, control].map(|phase| phase.get_latency(0.99));
        ensure!(
            latency <= control_latency * max_factor,
            "the p99 of phase {:?} is {latency:?}, against {control_latency:?} in the control",
            self.name
        );
        Ok(())
    }
}
