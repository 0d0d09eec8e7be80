//! Runs a range of seeds of the random scenario. With `RUST_LOG=info` and one seed it shows the course of that run.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use userseq_simulation::{Report, run_random_faults, run_scenario, run_seeds};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the random fault scenario on `RAYON_NUM_THREADS` threads, by default one per core.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    first_seed: u64,
    /// The number of seeds.
    #[arg(default_value_t = 1)]
    seed_count: u64,
}

fn run_seed(seed: u64) -> Report {
    let report = run_scenario(seed, run_random_faults);
    if let Some(failure) = &report.failure {
        println!("seed {seed} failed: {failure}");
    }
    report
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count } = Arguments::parse();
    let reports = run_seeds(first_seed..first_seed + seed_count, run_seed);
    let mut totals = BTreeMap::<&str, (u64, u64)>::new();
    for (name, count) in reports.iter().flat_map(|report| &report.counters) {
        let (total, seed_count) = totals.entry(name).or_default();
        (*total, *seed_count) = (*total + count, *seed_count + 1);
    }
    totals.iter().for_each(|(name, (total, seed_count))| println!("{total:>12} {name} (in {seed_count} seeds)"));
    let failure_count = reports.iter().filter(|report| report.failure.is_some()).count();
    let hours = reports.iter().map(|report| report.duration.as_secs_f64()).sum::<f64>() / 3600.0;
    println!("{failure_count} of {seed_count} seeds failed in {hours:.1} simulated hours");
    ExitCode::from(u8::from(failure_count > 0))
}
