//! Benchmarks a cluster through its URLs, and checks what it answers.
//!
//! All events come from the seeded generator, so the driver never stores them: it records the sequence of each
//! commit, and afterwards regenerates the events shard by shard for the reference engine. `docs/benchmarks.md`
//! describes the method.

mod bulk;
mod critical_paths;
mod dataset;
mod feed;
mod feed_record;
mod feed_report;
mod mix;
mod queries;
mod report;
mod timeline;
mod verify;
mod visibility;
mod workload;

use userseq_client::ClientError;
use userseq_loader::LoadError;

pub use bulk::load_history;
pub use critical_paths::CriticalPathReport;
pub use dataset::{BenchDataset, Target};
pub use feed::BodyEncoding;
pub use feed_record::FeedShard;
pub use feed_report::FeedReport;
pub use mix::{Mix, MixKind, MixQuery, RangeEnd};
pub use report::{LoadReport, Percentiles, QueryReport, Report, Verification};
pub use verify::{Evidence, PartialCheck, Verifier, verify_evidence};
pub use workload::{RunOptions, Workload};

/// The reason that a run did not finish. A failed query is not one: it counts as a miss in the [`Report`].
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// The dataset or the options are not usable for a benchmark.
    #[error("{0}")]
    Configuration(String),
    /// A commit or a control request failed, even with retries.
    #[error(transparent)]
    Request(#[from] ClientError),
    /// A bulk load failed.
    #[error(transparent)]
    Load(#[from] LoadError),
    /// Events cannot be generated or encoded, or a response cannot be parsed.
    #[error(transparent)]
    Data(#[from] userseq_model::Error),
    /// The stored state of the dataset or a response is not the expected JSON.
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// The bytes are not a partial check.
    #[error("not a partial check: {0}")]
    PartialCheck(#[from] userseq_runtime::frame::FrameError),
    /// A background task panicked.
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
}

type Result<T> = std::result::Result<T, BenchError>;

/// Shows the start of a phase with `length` units of work.
fn start_phase(progress: &indicatif::ProgressBar, label: &'static str, length: u64) {
    progress.reset();
    progress.set_prefix(label);
    progress.set_length(length);
}
