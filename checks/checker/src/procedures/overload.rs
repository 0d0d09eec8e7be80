//! A feed that exceeds the capacity of the cluster is refused with 429, and disturbs nothing else.
//!
//! Its events go to a dataset of their own and are too many for the record, so only their number is checked.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::sleep;
use userseq_client::wire::DatasetDefinition;
use userseq_client::{Client, generate_idempotency_key};
use userseq_formats::{Format, WriteOptions, encode_batches};
use userseq_model::query::QueryType;
use userseq_model::{ErrorCode, Event, EventBatch, OwnedId, QueryResponse, Schema};
use userseq_testkit::cluster::{LocalCluster, WAIT_TIMEOUT};

use crate::Workload;
use crate::fault_targets::FaultTargets;
use crate::faults::{Action, define_fault};
use crate::injection::{Injection, STALLED_LAG_SECONDS};
use crate::record::get_wall_time;
use crate::session::Session;

const BATCH_ROW_COUNT: u64 = 20_000;
/// Until the first 429, the number of senders doubles at this interval.
const RAMP_INTERVAL: Duration = Duration::from_secs(2);
const FIRST_SENDER_COUNT: usize = 16;
const MAX_SENDER_COUNT: usize = 512;
/// How long the overload lasts after the first 429.
const OVERLOAD_DURATION: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// What the catalog leader logs when a node misses its heartbeats.
const NODE_DOWN_MESSAGE: &str = "declaring the node down";

struct Feed {
    session: Arc<Session>,
    dataset: String,
    template: EventBatch,
    batch_count: AtomicU64,
    acknowledged_count: AtomicU64,
    refused_count: AtomicU64,
}

pub fn check_overload(cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    let session = &*workload.session;
    let (feed, client) = (Arc::new(Feed::new(workload.session.clone())), session.connect_retrying_client()?);
    let definition = DatasetDefinition::from_schema(&Schema::default());
    workload.wait_for("the dataset exists", async { Ok(client.put_dataset(&feed.dataset, &definition).await?) })?;
    let down_count = cluster.read_log()?.matches(NODE_DOWN_MESSAGE).count();

    let injection = Injection::new(define_fault("overload-feed", Action::None, FaultTargets::None), cluster, workload)?;
    let (duration, recovery_duration) = injection.run(|_| {
        // A runtime of its own keeps the senders from delaying the recorded clients.
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let started_at = Instant::now();
        runtime.block_on(feed.clone().overload_cluster())?;
        let (duration, ended_at) = (started_at.elapsed(), get_wall_time());
        for node in session.list_nodes() {
            let is_current =
                |response: &QueryResponse| response.watermark > ended_at && response.lag_seconds < STALLED_LAG_SECONDS;
            workload.wait_for("the lag is normal", session.wait_for_response(0, &node, is_current))?;
        }
        Ok((duration, started_at.elapsed() - duration))
    })?;

    let count_events = async { Ok(client.query(&feed.dataset, r#"{"type": "count"}"#).await?) };
    let response =
        QueryResponse::from_json(QueryType::Count, &workload.wait_for("the feed is counted", count_events)?)?;
    let (actual, expected) = (response.stats.event_count, feed.acknowledged_count.load(Relaxed) * BATCH_ROW_COUNT);
    ensure!(actual == expected, "the dataset has {actual} events, but {expected} were acknowledged");
    workload.wait_for("the dataset is dropped", async { Ok(client.drop_dataset(&feed.dataset).await?) })?;
    let down_count = cluster.read_log()?.matches(NODE_DOWN_MESSAGE).count() - down_count;
    let note = format!(
        "overload-feed: {expected} events were accepted in {duration:.0?} and {} batches refused; nodes were declared \
         down {down_count} times; the lag was normal {recovery_duration:.1?} later",
        feed.refused_count.load(Relaxed)
    );
    let record = &mut *session.record.lock();
    if down_count == 0 { &mut record.notes } else { &mut record.violations }.push(note);
    Ok(())
}

impl Feed {
    fn new(session: Arc<Session>) -> Self {
        let create_event = |index| Event {
            user_id: OwnedId::Integer(index),
            timestamp: 0,
            event_type: "impression".to_owned(),
            event_id: OwnedId::Integer(index),
            properties: Default::default(),
        };
        let events = Vec::from_iter((0..BATCH_ROW_COUNT).map(create_event));
        let template = EventBatch::from_events(&Schema::default(), &events);
        let [batch_count, acknowledged_count, refused_count] = Default::default();
        let dataset = format!("check_{}_overload", get_wall_time());
        Self { session, dataset, template, batch_count, acknowledged_count, refused_count }
    }

    /// Returns once the overload has lasted for [`OVERLOAD_DURATION`] and every batch has an outcome.
    async fn overload_cluster(self: Arc<Self>) -> Result<()> {
        let (mut senders, started_at) = (JoinSet::new(), Instant::now());
        let (stop, is_stopping) = tokio::sync::watch::channel(false);
        while self.refused_count.load(Relaxed) == 0 {
            ensure!(started_at.elapsed() < WAIT_TIMEOUT, "{} senders got no 429", senders.len());
            for _ in senders.len()..(2 * senders.len()).clamp(FIRST_SENDER_COUNT, MAX_SENDER_COUNT) {
                let (feed, is_stopping) = (self.clone(), is_stopping.clone());
                let client = self.session.connect_node(&self.session.pick_node().url)?.client;
                senders.spawn(async move {
                    while !*is_stopping.borrow() {
                        feed.send_batch(&client).await?;
                    }
                    anyhow::Ok(())
                });
            }
            sleep(RAMP_INTERVAL).await;
        }
        sleep(OVERLOAD_DURATION).await;
        stop.send_replace(true);
        tokio::time::timeout(WAIT_TIMEOUT, senders.join_all()).await?.into_iter().collect()
    }

    /// Sends new events until they are acknowledged. If the first attempt gets 429, they must never appear.
    async fn send_batch(&self, client: &Client) -> Result<()> {
        let mut batch = self.template.clone();
        batch.timestamps.fill(self.batch_count.fetch_add(1, Relaxed) as i64);
        let bytes = Bytes::from(encode_batches(&[batch], Format::Arrow, &Schema::default(), WriteOptions::default())?);
        let (key, mut may_have_committed) = (generate_idempotency_key(), false);
        while let Err(error) =
            client.send_events(&self.dataset, Format::Arrow.content_type(), bytes.clone(), Some(&key)).await
        {
            match error.code() {
                Some(ErrorCode::Overloaded) => _ = self.refused_count.fetch_add(1, Relaxed),
                None | Some(ErrorCode::NoQuorum | ErrorCode::Timeout) => may_have_committed = true,
                Some(_) => bail!("a batch was rejected: {error}"),
            }
            sleep(RETRY_DELAY).await;
            if !may_have_committed {
                return Ok(());
            }
        }
        self.acknowledged_count.fetch_add(1, Relaxed);
        Ok(())
    }
}
