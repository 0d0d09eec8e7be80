//! Seeded runs of the random scenario, and one scripted scenario per known race.

mod catalog_races;
mod membership;
mod overload;
mod program_races;
mod query_races;
mod seeds;
mod stragglers;
mod support;
mod voter_faults;
mod write_races;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
