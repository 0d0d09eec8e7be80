//! Log output with simulated time.

use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

/// Prints the simulated seconds since the first log line of the thread, and so of the run.
struct SimulatedTime;

impl FormatTime for SimulatedTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        thread_local!(static START_TIME: Instant = Instant::now());
        write!(writer, "{:8.3}", START_TIME.with(Instant::elapsed).as_secs_f64())
    }
}

/// Prints the log lines that `RUST_LOG` selects, by default none. Only the first call has an effect.
pub(crate) fn install_logger() {
    let filter = EnvFilter::builder().parse_lossy(std::env::var("RUST_LOG").unwrap_or_default());
    let _ = tracing_subscriber::fmt().with_env_filter(filter).with_timer(SimulatedTime).with_target(false).try_init();
}
