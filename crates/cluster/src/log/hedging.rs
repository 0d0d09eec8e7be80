//! Tells a node that is silent from one that is only busy.
//!
//! Asking another node whenever one is slow would multiply the work of an overloaded cluster. A caller therefore probes
//! the node that it waits for, and turns to another when a probe fails, or only much later.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use userseq_model::{Error, Result};
use userseq_runtime::{NodeId, Request};

use crate::context::Context;

/// The weight of the newest response in the mean latency is the inverse of this.
const SMOOTHING_FACTOR: u32 = 8;
/// A node that answers its probes is awaited for this many probe intervals before another is asked as well.
const MAX_PROBE_INTERVAL_COUNT: u32 = 8;
/// The same while the replicas of other zones are late too, which shows an overload rather than one slow disk.
const MAX_OVERLOADED_INTERVAL_COUNT: u32 = 48;
/// Its request then goes on for at most this many RPC timeouts.
pub(super) const MAX_TIMEOUT_FACTOR: u32 = 4;
/// Calls are long when the cluster is busiest, so the probe interval is at least a call's age divided by this.
const PROBE_BACKOFF_DIVISOR: u32 = 2;

#[derive(Serialize, Deserialize)]
struct CheckInService;

impl Request for CheckInService {
    const SERVICE: &'static str = "log.probe";
    type Response = Result<()>;
}

pub(super) fn register_probe(context: &Arc<Context>) {
    context.register(context, |context, CheckInService| async move { context.check_in_service() });
}

/// Probes `node_id` whenever no call to it has succeeded for an interval, and returns the error of the first probe that
/// fails or takes as long. A node that is busy answering other calls is thus not probed. The interval grows from
/// `min_interval` with the duration of the wait.
pub(super) async fn wait_until_silent(context: &Context, node_id: NodeId, min_interval: Duration) -> Error {
    let start_time = Instant::now();
    let mut contact_time = start_time;
    loop {
        let interval = (start_time.elapsed() / PROBE_BACKOFF_DIVISOR).min(context.settings().rpc_timeout);
        let interval = interval.max(min_interval);
        sleep_until(contact_time + interval).await;
        if let Some(time) = context.get_last_success_time(node_id).filter(|time| *time > contact_time) {
            contact_time = time;
        } else if let Err(error) = context.call(node_id, &CheckInService, interval).await {
            return error;
        } else {
            contact_time = Instant::now();
        }
    }
}

/// The timing of one kind of read. Its probe interval is at least the mean latency of the responses.
pub(crate) struct Hedging {
    min_probe_interval: Duration,
    mean_latency: Mutex<Duration>,
}

impl Hedging {
    pub fn new(min_probe_interval: Duration) -> Self {
        Self { min_probe_interval, mean_latency: Mutex::default() }
    }

    /// Calls `node_id`. The request outlasts the RPC timeout while the node answers probes, so a large read can finish.
    pub async fn call<T, R>(&self, context: &Context, node_id: NodeId, request: &R) -> Result<T>
    where
        R: Request<Response = Result<T>>,
    {
        let (start_time, rpc_timeout) = (Instant::now(), context.settings().rpc_timeout);
        let response = tokio::select! {
            biased;
            response = context.call(node_id, request, rpc_timeout * MAX_TIMEOUT_FACTOR) => response?,
            error = wait_until_silent(context, node_id, rpc_timeout / 2) => return Err(error),
        };
        self.record_latency(start_time.elapsed());
        Ok(response)
    }

    /// Adds the `latency` of a successful read to the mean.
    pub fn record_latency(&self, latency: Duration) {
        let mut mean_latency = self.mean_latency.lock();
        *mean_latency = (*mean_latency * (SMOOTHING_FACTOR - 1) + latency) / SMOOTHING_FACTOR;
    }

    /// Completes when a request that was just sent to `node_id` should also be sent to another node.
    pub async fn wait_until_overdue(&self, context: &Context, node_id: NodeId) {
        let interval = self.min_probe_interval.max(*self.mean_latency.lock());
        let (start_time, closed_sequence) = (Instant::now(), context.catalog.get_state().closed_sequence);
        let wait_for_busy_node = async {
            sleep(interval * MAX_PROBE_INTERVAL_COUNT).await;
            let publication = context.wait_for(|state| (state.published.sequence >= closed_sequence).then_some(()));
            let _ = timeout_at(start_time + interval * MAX_OVERLOADED_INTERVAL_COUNT, publication).await;
        };
        tokio::select! {
            biased;
            _ = wait_until_silent(context, node_id, interval) => {}
            () = wait_for_busy_node => {}
        }
    }
}
