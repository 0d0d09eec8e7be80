//! Termination signals.

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Handlers for SIGINT and SIGTERM. Once they are installed, those signals no longer end the process by themselves.
pub struct TerminationSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl TerminationSignals {
    /// Installs the handlers.
    pub fn install() -> Result<Self> {
        let install_handler = |kind| signal(kind).context("cannot install a signal handler");
        Ok(Self {
            interrupt: install_handler(SignalKind::interrupt())?,
            terminate: install_handler(SignalKind::terminate())?,
        })
    }

    /// Waits for either signal.
    pub async fn wait(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
        }
    }

    /// Runs `work`, but cancels it and returns an error if a signal arrives first.
    pub async fn run_interruptibly<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            result = work => result,
            () = self.wait() => bail!("interrupted by a signal"),
        }
    }
}
