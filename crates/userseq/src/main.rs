//! The `userseq` command: nodes, local clusters and every client operation.

/// Replaces the standard macro in this crate. That one panics on a full disk or a closed pipe, which would end the process.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        let _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($argument)*)));
    }};
}

mod allocator;
mod commands;
mod config_file;
mod connection;
mod declaration;
mod directory_lock;
mod download;
mod feed_scheme;
mod fingerprint;
mod host_list;
mod inputs;
#[cfg(feature = "kafka")]
mod kafka;
mod local_cluster;
mod logging;
mod output;
mod progress;
#[cfg(all(target_os = "linux", not(target_feature = "crt-static")))]
mod relocations;
mod render;
mod restart;
mod row_counts;
mod selection;
mod signals;
mod upload;

use std::process::ExitCode;

/// The limit of the pool for the short steps of requests. The log, Raft and running scans have pools of their own.
const BASE_BLOCKING_THREAD_COUNT: usize = 12;
const BLOCKING_THREADS_PER_CORE: usize = 6;

fn main() -> ExitCode {
    allocator::start_heap_in_small_pages(count_cores());
    #[cfg(all(target_os = "linux", not(target_feature = "crt-static")))]
    relocations::release_relocations();
    abort_on_panic();
    match commands::CommandLine::parse_with_config_file().and_then(run_command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {}", render::escape_text(&format!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}

/// A broken invariant in one thread must stop the process, not leave a node running without that thread. The build
/// cannot use `panic = "abort"` for this, because a panic in a decoder or a scan only fails its request.
fn abort_on_panic() {
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !userseq_model::is_panic_recoverable() {
            report_panic(panic);
            std::process::abort();
        }
    }));
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, std::num::NonZero::get)
}

fn run_command(command_line: commands::CommandLine) -> anyhow::Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let thread_count = command_line.get_network_thread_count();
    if let Some(thread_count) = thread_count {
        builder.worker_threads(thread_count);
    }
    let core_count = count_cores().max(thread_count.unwrap_or(0));
    builder.max_blocking_threads(BASE_BLOCKING_THREAD_COUNT + BLOCKING_THREADS_PER_CORE * core_count);
    let runtime = builder.enable_all().build()?;
    let format = command_line.get_output_format();
    let outcome = runtime.block_on(command_line.run());
    if let (Err(error), output::OutputFormat::Json) = (&outcome, format) {
        output::print_error_response(error);
    }
    // Dropping the runtime would wait for blocking tasks, such as a read of standard input, that may never end.
    runtime.shutdown_background();
    outcome
}
