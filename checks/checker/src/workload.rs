//! Runs the clients in the background, in an open loop, so that one stuck request does not hold up the others.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::MissedTickBehavior;
use userseq_client::wire::DatasetDefinition;
use userseq_model::DeletionFilter;
use userseq_testkit::cluster::WAIT_TIMEOUT;
use userseq_testkit::history::History;

use crate::Report;
use crate::record::Operation;
use crate::session::Session;
use crate::status::wait_until_healthy;

/// The queries through a client that fails over, for each query to one node.
const FAILOVER_QUERY_SHARE: f64 = 0.2;
/// Exports per second.
const EXPORT_RATE: f64 = 0.1;

/// The rates and sizes of a [`Workload`].
#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadOptions {
    /// Seeds the data, the queries and the choice of nodes.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// The number of datasets to create, each with its own types, values and time zone.
    #[arg(long = "datasets", default_value_t = 3)]
    pub dataset_count: usize,
    /// Live batches per second.
    #[arg(long, default_value_t = 40.0)]
    pub batch_rate: f64,
    /// The most rows of a live batch. A slice of a bulk load has up to ten times as many.
    #[arg(long, default_value_t = 40)]
    pub max_batch_rows: usize,
    /// Bulk loads and deletions per second. About half of the loads are followed by a compaction.
    #[arg(long, default_value_t = 0.3)]
    pub load_rate: f64,
    /// Queries per second.
    #[arg(long, default_value_t = 30.0)]
    pub query_rate: f64,
    /// How far the clock of a node may be from this machine's, in milliseconds.
    #[arg(long, default_value_t = 0)]
    pub clock_tolerance_ms: i64,
    /// The bearer token of a cluster that has a secret.
    #[arg(long, env = "USERSEQ_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Whether the cluster starts with an earlier release.
    #[arg(skip)]
    pub is_earlier_release: bool,
}

/// Clients that keep a cluster busy and record what it tells them.
pub struct Workload {
    pub(crate) session: Arc<Session>,
    runtime: Runtime,
    is_stopping: watch::Sender<bool>,
    loops: Vec<JoinHandle<()>>,
}

impl Workload {
    /// Creates the datasets and starts the clients of the nodes at `urls`.
    pub fn start(urls: &[String], options: WorkloadOptions) -> Result<Self> {
        let session = Arc::new(Session::new(options.clone()));
        *session.nodes.lock() = urls.iter().map(|url| session.connect_node(url)).collect::<Result<_>>()?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let mut workload = Self { session, runtime, is_stopping: watch::Sender::new(false), loops: Vec::new() };
        workload.wait_for("the cluster is healthy", wait_until_healthy(&workload.session))?;
        workload.wait_for("the datasets are created", create_datasets(&workload.session))?;
        workload.repeat_task(options.batch_rate, 256, |session| async move {
            session.write_live_batch(session.pick_dataset()).await.map(drop)
        });
        workload.repeat_task(options.load_rate, 3, run_random_load);
        workload.repeat_task(options.query_rate, 600, |session| async move {
            session.run_random_query(&session.pick_node()).await
        });
        workload.repeat_task(options.query_rate * FAILOVER_QUERY_SHARE, 100, |session| async move {
            session.run_random_query(&session.connect_failover_client()?).await
        });
        workload.repeat_task(
            EXPORT_RATE,
            1,
            |session| async move { session.record_export(session.pick_dataset()).await },
        );
        Ok(workload)
    }

    /// Runs `future`, which fails after a generous timeout with `description`.
    pub(crate) fn wait_for<T>(&self, description: &str, future: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self.runtime.block_on(async { tokio::time::timeout(WAIT_TIMEOUT, future).await });
        outcome.map_err(anyhow::Error::new).flatten().with_context(|| format!("waiting until {description}"))
    }

    /// Starts `rate` tasks per second, unless `max_task_count` are still running. The error of a task is a violation.
    fn repeat_task<F: Future<Output = Result<()>> + Send + 'static>(
        &mut self,
        rate: f64,
        max_task_count: usize,
        create_task: impl Fn(Arc<Session>) -> F + Send + 'static,
    ) {
        let (session, mut is_stopping) = (self.session.clone(), self.is_stopping.subscribe());
        self.loops.push(self.runtime.spawn(async move {
            let mut ticks = tokio::time::interval(Duration::from_secs_f64(1.0 / rate));
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            let mut tasks: JoinSet<Result<()>> = JoinSet::new();
            while !*is_stopping.borrow() || !tasks.is_empty() {
                tokio::select! {
                    _ = ticks.tick() => {
                        if !*is_stopping.borrow() && tasks.len() < max_task_count {
                            tasks.spawn(create_task(session.clone()));
                        }
                    }
                    Some(outcome) = tasks.join_next() => {
                        if let Err(error) = outcome.map_err(anyhow::Error::new).flatten() {
                            session.report_violation(format!("{error:#}"));
                        }
                    }
                    Ok(()) = is_stopping.changed() => {}
                }
            }
        }));
    }

    /// Stops the clients, audits the data and checks the record. Every node must be running again.
    ///
    /// With `has_outside_faults`, a failed query is no violation, because the record does not say which faults caused it.
    pub fn finish(mut self, has_outside_faults: bool) -> Report {
        self.is_stopping.send_replace(true);
        let loops = std::mem::take(&mut self.loops);
        let join_loops = async {
            for handle in loops {
                handle.await?;
            }
            Ok(())
        };
        let outcome = self.wait_for("every write is acknowledged", join_loops).and_then(|()| {
            self.wait_for("every node shows every write", self.session.audit_nodes())?;
            (0..self.session.datasets.len())
                .try_for_each(|index| self.wait_for("the dataset is exported", self.session.record_export(index)))
        });
        outcome.unwrap_or_else(|error| self.session.report_violation(format!("{error:#}")));
        drop(self.runtime);
        Report::new(std::mem::take(&mut self.session.record.lock()), has_outside_faults)
    }
}

async fn create_datasets(session: &Session) -> Result<()> {
    for dataset in &session.datasets {
        let mut definition = DatasetDefinition::from_schema(&dataset.domain.schema);
        definition.identity.append = (!session.is_earlier_release()).then_some(true);
        let definition = &definition;
        let put = |client: userseq_client::Client| async move { client.put_dataset(&dataset.name, definition).await };
        session.retry_request(Operation::Administration, put).await?;
        let clock_tolerance = session.options.clock_tolerance_ms * 1_000;
        session
            .record
            .lock()
            .histories
            .push(History { clock_tolerance, ..History::new(dataset.domain.schema.clone()) });
    }
    Ok(())
}

async fn run_random_load(session: Arc<Session>) -> Result<()> {
    let (dataset_index, mut random) = (session.pick_dataset(), session.fork_random());
    let domain = &session.datasets[dataset_index].domain;
    if random.random_bool(0.15) {
        let filter = domain.generate_deletion(&mut random);
        // Release 0.2.0 neither erases nor replaces a range.
        if !session.is_earlier_release() || !matches!(filter, DeletionFilter::Events(_)) {
            return session.delete_events(dataset_index, filter).await;
        }
    }
    if !session.is_earlier_release() && random.random_bool(0.15) {
        return session.put_table(dataset_index).await;
    }
    if random.random_bool(0.15) {
        return session.abort_bulk_load(dataset_index).await;
    }
    let is_replacement = !session.is_earlier_release() && random.random_bool(0.25);
    session.commit_load(dataset_index, is_replacement.then(|| domain.generate_time_range(&mut random))).await?;
    if random.random_bool(0.5) {
        // A failed compaction is recorded and changes no answer, so it is not retried.
        let node = session.pick_node();
        let compaction = node.client.compact(&session.datasets[dataset_index].name);
        session.attempt_request(Operation::Compaction, &node, compaction).await.ok();
    }
    Ok(())
}
