//! Runs real [`userseq_cluster::Node`]s and their [`userseq_service::Services`] in one thread on a simulated clock,
//! network and disk, so that a seed determines a whole run.
//!
//! [`run_scenario`] gives a scenario a [`Simulation`], whose [`Client`] records every request and response. After the
//! scenario it ends all faults, requires the cluster to recover, and checks the record against the reference engine.
//! [`run_random_faults`] is the scenario of the seeded runs; the tests also script their own.

mod campaign;
mod client;
mod cluster;
mod config;
mod fault;
mod host;
mod job;
mod logging;
mod network;
mod processor;
mod progress;
mod random;
mod runner;
mod scan_thread;
mod scheduler;
mod simulation;

pub use campaign::run_random_faults;
pub use client::{Client, LoadPlan};
pub use cluster::Cluster;
pub use fault::{Fault, inject_fault};
pub use host::Crash;
pub use network::{Conditions, Interference, Network};
pub use processor::MessageCost;
pub use progress::wait_until;
pub use random::Random;
pub use runner::{Report, run_scenario, run_seeds};
pub use scan_thread::ScanCost;
pub use simulation::Simulation;
