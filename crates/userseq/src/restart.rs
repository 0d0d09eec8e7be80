//! Restarts a node in its own process, so that it needs no supervisor and keeps its process id.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, io};

/// Passes the number of restarts in a row to the next program.
const COUNT_VARIABLE: &str = "USERSEQ_RESTART_COUNT";
const MIN_DELAY: Duration = Duration::from_secs(2);
const MAX_DELAY: Duration = Duration::from_mins(5);

/// Doubles the delay with each restart of a node whose disk keeps failing.
pub struct RestartBackoff {
    /// Whether the node has restarted itself, so that nobody may be there to start it again.
    pub is_restart: bool,
    restart_count: u32,
    start_time: Instant,
}

impl RestartBackoff {
    pub fn read_from_environment() -> Self {
        let restart_count = env::var(COUNT_VARIABLE).ok().and_then(|text| text.parse().ok());
        Self {
            is_restart: restart_count.is_some(),
            restart_count: restart_count.unwrap_or(0),
            start_time: Instant::now(),
        }
    }

    pub fn get_delay(&self) -> Duration {
        MIN_DELAY.saturating_mul(2u32.saturating_pow(self.restart_count)).min(MAX_DELAY)
    }

    /// Returns the count of the next process, after this one has run for `uptime`. A restart that did not wait for the
    /// delay does not count, so the delay never far exceeds the time for which the disk has been failing.
    fn get_next_count(&self, uptime: Duration) -> u32 {
        if uptime > 2 * MAX_DELAY { 0 } else { self.restart_count + u32::from(uptime >= self.get_delay()) }
    }

    /// Replaces the process by a new run of its command line. Returns only if that fails.
    pub fn restart_process(&self) -> io::Error {
        let restart_count = self.get_next_count(self.start_time.elapsed());
        let mut arguments = env::args_os();
        // Unlike the executable's path, this names the running release even if an upgrade has replaced the file.
        Command::new("/proc/self/exe")
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments)
            .env(COUNT_VARIABLE, restart_count.to_string())
            .exec()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_restart_after_the_whole_delay_doubles_it() {
        let backoff = RestartBackoff { is_restart: true, restart_count: 3, start_time: Instant::now() };
        let next_counts = [1, 15, 16, 600, 601].map(|seconds| backoff.get_next_count(Duration::from_secs(seconds)));
        assert_eq!(next_counts, [3, 3, 4, 4, 0]);
    }
}
