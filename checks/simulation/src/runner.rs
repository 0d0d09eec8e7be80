//! Runs scenarios, each on a paused runtime of its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rayon::prelude::*;
use tokio::time::{Instant, timeout};

use crate::config::generate_config;
use crate::logging::install_logger;
use crate::scheduler::Scheduler;
use crate::{Cluster, Random, Simulation};

/// The simulated time after which a scenario that waits without a timeout of its own has failed.
const SCENARIO_TIMEOUT: Duration = Duration::from_secs(1_800);

/// What happened in one run. Two runs of one seed have equal reports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The seed.
    pub seed: u64,
    /// The first check that failed, or the message of a panic.
    pub failure: Option<String>,
    /// The simulated time.
    pub duration: Duration,
    /// A hash of the time and route of every message between nodes.
    pub digest: u64,
    /// How often each fault, operation and RPC occurred.
    pub counters: BTreeMap<&'static str, u64>,
}

/// Runs `scenario` and the final checks under `seed`.
pub fn run_scenario(seed: u64, scenario: impl AsyncFnOnce(Simulation) -> Result<()>) -> Report {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let runtime = runtime.expect("a runtime without I/O always builds");
    let _guard = runtime.enter();
    let (random, start_time) = (Random::new(seed), Instant::now());
    let scheduler = Scheduler::new(random.clone());
    let simulation = Simulation::new(Cluster::new(scheduler.clone(), random.clone(), generate_config(&random)));
    let main = async {
        timeout(SCENARIO_TIMEOUT, scenario(simulation.clone())).await.context("the scenario did not finish")??;
        simulation.finish().await
    };
    let outcome = catch_unwind(AssertUnwindSafe(|| runtime.block_on(scheduler.run(main)))).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        Err(anyhow!("panic: {}", message.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default()))
    });
    let report = Report {
        seed,
        failure: outcome.err().map(|error| format!("{error:#}")),
        duration: start_time.elapsed(),
        digest: simulation.cluster.network.get_digest(),
        counters: simulation.collect_counters(),
    };
    simulation.cluster.shut_down();
    scheduler.drop_tasks();
    report
}

/// Calls `run` for each of `seeds` on all cores, and returns the reports in order.
///
/// Each run gets a thread outside the pool: the history check uses rayon, and a pool thread that waits for it would
/// start another run inside the current one.
pub fn run_seeds(seeds: Range<u64>, run: impl Fn(u64) -> Report + Sync) -> Vec<Report> {
    install_logger();
    let pool = rayon::ThreadPoolBuilder::new().build().expect("the threads start");
    let run_on_thread = |seed| {
        let run = &run;
        std::thread::scope(|scope| scope.spawn(move || run(seed)).join().expect("run_scenario catches panics"))
    };
    pool.install(|| seeds.collect::<Vec<_>>().into_par_iter().with_max_len(1).map(run_on_thread).collect())
}
