//! The clients of one dataset. They retry as real ones do, and record what they send and receive.

mod audit;
mod body;
mod load;
mod retention;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::sleep;
use userseq_api::{Commit, DatasetDefinition, DeletionRequest};
use userseq_formats::Format;
use userseq_model::{Error, ErrorCode, Event, EventBatch, MICROS_PER_SECOND, QueryResponse, Result};
use userseq_service::RequestKey;
use userseq_testkit::CommitKind;
use userseq_testkit::history::{Acknowledgement, History, Read, RefusedRead, Write};
use userseq_testkit::random::{Domain, DomainSize, move_row_to_present};

use self::body::Body;
pub use self::load::LoadPlan;
use crate::Cluster;
use crate::cluster::Endpoint;

pub(crate) const USER_COUNT: usize = 60;
const DOMAIN_SIZE: DomainSize = DomainSize { user_count: USER_COUNT, max_tick_count: 64, max_step_count: 3 };
/// The share of successful writes whose reply the client treats as lost, so that it sends them again.
const REPEAT_PROBABILITY: f64 = 0.1;
/// The share of acknowledged batches whose idempotency key is then sent with other events.
const KEY_REUSE_PROBABILITY: f64 = 0.05;

struct Record {
    history: History,
    /// Every row generated, from which later commits draw duplicates and corrections.
    generated_rows: Vec<Event>,
    /// The body of each live batch, by the index of its write.
    live_bodies: BTreeMap<usize, Body>,
    /// Errors that no fault explains.
    unexpected_errors: Vec<String>,
    pending_write_count: usize,
    /// The machines whose last response was an error.
    failing_machines: BTreeSet<usize>,
}

/// The clients of one dataset. Cheap to clone.
#[derive(Clone)]
pub struct Client {
    cluster: Cluster,
    dataset: &'static str,
    domain: Arc<Domain>,
    /// The share of writes that have an event near the present.
    present_share: f64,
    record: Arc<Mutex<Record>>,
}

impl Client {
    /// Creates the dataset `dataset` with a random schema. Its events are drawn from `user_count` users.
    pub(crate) async fn create_dataset(cluster: Cluster, dataset: &'static str, user_count: usize) -> Self {
        let size = DomainSize { user_count, ..DOMAIN_SIZE };
        let domain = Arc::new(cluster.random.with_generator(|random| Domain::generate(random, size)));
        let history = History::new(domain.schema.clone());
        let record = Record {
            history,
            generated_rows: Vec::new(),
            live_bodies: BTreeMap::new(),
            unexpected_errors: Vec::new(),
            pending_write_count: 0,
            failing_machines: BTreeSet::new(),
        };
        let present_share = cluster.random.pick([0.0, 0.0, 0.2]);
        let client = Self { cluster, dataset, domain, present_share, record: Arc::new(Mutex::new(record)) };
        let put_dataset = |Endpoint { writes, principal, .. }| {
            let definition = client.create_definition();
            async move { writes.put_dataset(&principal, dataset, definition, false, RequestKey::default()).await }
        };
        client.retry_until_success(put_dataset).await;
        client
    }

    fn create_definition(&self) -> DatasetDefinition {
        let mut definition = DatasetDefinition::from_schema(&self.domain.schema);
        // The feed and the loads have rows without ids at the same times.
        definition.identity.append = Some(true);
        definition
    }

    /// Returns a client of the same dataset whose every write has an event near the present.
    pub fn with_present_events(self) -> Self {
        Self { present_share: 1.0, ..self }
    }

    /// Sends a live batch of `row_count` random rows until it is acknowledged, and returns its sequence.
    pub async fn ingest(&self, row_count: usize) -> u64 {
        self.ingest_via(self.choose_machine(), row_count).await
    }

    /// Like [`Self::ingest`], with the first attempt on machine `index`.
    pub async fn ingest_via(&self, index: usize, row_count: usize) -> u64 {
        let batches = self.generate_batches(self.cluster.random.pick([1, 1, 1, 2]), row_count);
        self.ingest_batches(index, None, batches).await
    }

    /// Like [`Self::ingest`], with every attempt on machine `index`, so that none waits for a paused machine.
    pub async fn ingest_only_via(&self, index: usize, row_count: usize) -> u64 {
        self.ingest_batches(index, Some(index), self.generate_batches(1, row_count)).await
    }

    /// Like [`Self::ingest_via`], for the rows of the first write with other users. Their commit is
    /// then the only catalog command that they need.
    pub async fn ingest_similar_rows_via(&self, index: usize) -> u64 {
        let first_batch = self.record.lock().history.writes[0].batches[0].clone();
        let batch = self.generate_batches(1, first_batch.len()).remove(0);
        self.ingest_batches(index, None, vec![EventBatch { user_ids: batch.user_ids, ..first_batch }]).await
    }

    async fn ingest_batches(&self, mut index: usize, retry_index: Option<usize>, batches: Vec<EventBatch>) -> u64 {
        let write_index = self.begin_write(CommitKind::Live, batches);
        let sequence = loop {
            match self.send_live_batch(index, write_index).await {
                Ok(sequence) => break sequence,
                Err(_) => index = retry_index.unwrap_or(self.choose_retry_machine().await),
            }
        };
        // These run in the background, since back-pressure refuses them for as long as a scenario stalls the replicas.
        let client = self.clone();
        self.cluster.scheduler.spawn(async move {
            while client.cluster.random.draw_bool(REPEAT_PROBABILITY) {
                client.resend(sequence).await;
            }
            if client.cluster.random.draw_bool(KEY_REUSE_PROBABILITY) {
                client.check_key_reuse(write_index).await;
            }
        });
        sequence
    }

    /// Like [`Self::ingest`], but gives up if the first attempt gets 429. The batch must then never appear.
    pub async fn try_ingest(&self, row_count: usize) -> Option<u64> {
        let write_index = self.begin_write(CommitKind::Live, self.generate_batches(1, row_count));
        let mut outcome = self.send_live_batch(self.choose_machine(), write_index).await;
        if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded) {
            self.record.lock().pending_write_count -= 1;
            return None;
        }
        while outcome.is_err() {
            outcome = self.send_live_batch(self.choose_retry_machine().await, write_index).await;
        }
        outcome.ok()
    }

    /// Sends other events with the key of the acknowledged write `write_index`, which must be a conflict.
    async fn check_key_reuse(&self, write_index: usize) {
        let batches = self.record.lock().history.writes[write_index].batches.clone();
        let rows = Vec::from_iter(batches.iter().flat_map(EventBatch::iter_events));
        let rows = self.cluster.random.with_generator(|random| self.domain.generate_conflicting_rows(random, &rows));
        let body =
            self.encode_body(&Format::ALL, &self.domain.schema, &[EventBatch::from_events(&self.domain.schema, &rows)]);
        let send = |endpoint| {
            let commit = body.clone().commit(endpoint, self.dataset, Some(write_index.to_string()));
            async move {
                match commit.await {
                    Err(error) if error.code == ErrorCode::Conflict => Ok(None),
                    outcome => outcome.map(Some),
                }
            }
        };
        if let Some(Commit { sequence, .. }) = self.retry_until_success(send).await {
            let message = format!("other events with the key of write {write_index} got sequence {sequence}");
            self.record.lock().unexpected_errors.push(message);
        }
    }

    /// Sends the live batch that has `sequence` again, with its idempotency key, and returns the new reply's sequence.
    pub async fn resend(&self, sequence: u64) -> u64 {
        let has_sequence = |write: &Write| write.acknowledgements.iter().any(|reply| reply.sequence == sequence);
        let write_index = self.record.lock().history.writes.iter().position(has_sequence);
        loop {
            let index = self.choose_retry_machine().await;
            if let Ok(sequence) = self.send_live_batch(index, write_index.expect("a write has the sequence")).await {
                return sequence;
            }
        }
    }

    /// Sends a random erasure or expiry until it is acknowledged, and returns its sequence.
    pub async fn delete_events(&self) -> u64 {
        let filter = self.cluster.random.with_generator(|random| self.domain.generate_deletion(random));
        let (dataset, write_index) = (self.dataset, self.begin_write(CommitKind::Deletion(filter.clone()), Vec::new()));
        let delete_events = |Endpoint { writes, principal, .. }| {
            let key = RequestKey::new(Some(write_index.to_string()), "delete".to_owned(), dataset.to_owned());
            let request = DeletionRequest::from(&filter);
            async move { writes.delete_events(&principal, dataset, request, key).await }
        };
        loop {
            let sequence = self.retry_until_success(delete_events).await.sequence;
            self.record_receipt(write_index, sequence, 0);
            if !self.cluster.random.draw_bool(REPEAT_PROBABILITY) {
                return sequence;
            }
        }
    }

    /// Creates a dataset, writes to it and drops it while another batch is in flight. This must not affect any other.
    pub async fn use_temporary_dataset(&self) -> Result<()> {
        let (definition, body) = (
            self.create_definition(),
            self.encode_body(&Format::ALL, &self.domain.schema, &self.generate_batches(1, 5)),
        );
        let name = format!("temporary{}", self.cluster.random.draw(0..2));
        let run = |endpoint: Endpoint| async move {
            let Endpoint { writes, principal, .. } = &endpoint;
            let commit_batch = || body.clone().commit(endpoint.clone(), &name, None);
            writes.put_dataset(principal, &name, definition, false, RequestKey::default()).await?;
            commit_batch().await?;
            futures::future::try_join(commit_batch(), writes.drop_dataset(principal, &name, None)).await
        };
        self.cluster.call_services(self.choose_machine(), run).await.map(drop)
    }

    /// Sends `query_json` to machine `index`, once.
    pub async fn query(&self, index: usize, query_json: String) -> Result<QueryResponse> {
        let (dataset, json, sent_at) = (self.dataset, query_json.clone(), self.cluster.clock.get_time());
        let cluster = self.cluster.clone();
        let query = |Endpoint { queries, principal, .. }| async move {
            let mut response = match queries.run_query(&principal, dataset, &json).await {
                // The history decides whether the reference refuses the query too.
                Err(error) if error.code == ErrorCode::TooLarge => return Ok(Err(error)),
                answer => QueryResponse::clone(&*answer.map_err(|error| error.with_context(&json))?),
            };
            if cluster.get_clock_offset(index) != 0 {
                // The lag is read off the node's wrong clock. The watermark must be right regardless.
                response.lag_seconds =
                    (cluster.clock.get_time() - response.watermark) as f64 / MICROS_PER_SECOND as f64;
            }
            Ok(Ok(response))
        };
        let outcome =
            self.call(index, query).await.inspect_err(|error| self.check_expiry(index, &query_json, error))?;
        let (node, received_at) = (Cluster::format_address(index), self.cluster.clock.get_time());
        let history = &mut self.record.lock().history;
        match outcome.clone() {
            Ok(response) => history.reads.push(Read { node, query_json, sent_at, received_at, response }),
            Err(_) => history.refused_reads.push(RefusedRead { node, query_json, sent_at, received_at }),
        }
        outcome
    }

    /// Counts the events on machine `index`, at a snapshot of at least `min_snapshot`, bypassing the caches.
    pub async fn count_events(&self, index: usize, min_snapshot: u64) -> Result<QueryResponse> {
        let json = format!(r#"{{"type": "count", "min_snapshot": {min_snapshot}, "cache": false, "timeout": "5s"}}"#);
        self.query(index, json).await
    }

    /// Sends a random query to a random machine, at the newest snapshot, a recent one or a required one.
    pub async fn send_random_query(&self) -> Result<QueryResponse> {
        let random = &self.cluster.random;
        let last_snapshot =
            self.record.lock().history.reads.iter().rev().nth(random.draw(0..10)).map(|read| read.response.snapshot);
        let (snapshot, mut min_snapshot) = match (random.draw(0..6), last_snapshot) {
            (0, Some(snapshot)) => (Some(snapshot), None),
            (2, Some(snapshot)) => (Some(self.choose_retained_snapshot().unwrap_or(snapshot)), None),
            (1, _) => (None, Some(self.get_last_sequence())),
            _ => (None, None),
        };
        let (tables, table_sequence) = self.record.lock().history.list_tables(snapshot.unwrap_or(u64::MAX));
        let tables = if random.draw_bool(0.5) { tables } else { Vec::new() };
        if snapshot.is_none() && !tables.is_empty() {
            min_snapshot = min_snapshot.max(Some(table_sequence));
        }
        let mut query = random.with_generator(|random| self.domain.generate_query_with_tables(random, &tables));
        for (name, sequence) in [("snapshot", snapshot), ("min_snapshot", min_snapshot)] {
            if let Some(sequence) = sequence {
                query[name] = sequence.into();
            }
        }
        self.query(self.choose_machine(), query.to_string()).await
    }

    /// Asks a random machine to fold the delta into the base, once.
    pub async fn compact(&self) -> Result<()> {
        let dataset = self.dataset;
        self.call(self.choose_machine(), |endpoint| async move { endpoint.node.compact(dataset).await }).await
    }

    /// Returns the highest acknowledged sequence.
    pub fn get_last_sequence(&self) -> u64 {
        self.record.lock().history.iter_acknowledged().map(|(_, reply)| reply.sequence).max().unwrap_or(0)
    }

    /// Returns the number of writes that must commit and have no acknowledgement yet.
    pub fn count_pending_writes(&self) -> usize {
        self.record.lock().pending_write_count
    }

    async fn send_live_batch(&self, index: usize, write_index: usize) -> Result<u64> {
        let (body, key) = (self.record.lock().live_bodies[&write_index].clone(), Some(write_index.to_string()));
        let commit = self.call(index, |endpoint| body.commit(endpoint, self.dataset, key)).await?;
        Ok(self.record_receipt(write_index, commit.sequence, commit.event_count))
    }

    fn generate_batches(&self, batch_count: usize, row_count: usize) -> Vec<EventBatch> {
        let earlier_rows = &mut self.record.lock().generated_rows;
        let random = &self.cluster.random;
        let mut rows = random.with_generator(|random| self.domain.generate_rows(random, row_count, earlier_rows));
        if random.draw_bool(self.present_share) {
            random.with_generator(|random| move_row_to_present(random, &mut rows, self.cluster.clock.get_time()));
        }
        earlier_rows.extend_from_slice(&rows);
        rows.chunks(row_count.div_ceil(batch_count))
            .map(|rows| EventBatch::from_events(&self.domain.schema, rows))
            .collect()
    }

    fn begin_write(&self, kind: CommitKind, batches: Vec<EventBatch>) -> usize {
        let mut record = self.record.lock();
        let write_index = record.history.writes.len();
        if matches!(kind, CommitKind::Live) {
            record.live_bodies.insert(write_index, self.encode_body(&Format::ALL, &self.domain.schema, &batches));
        }
        record.pending_write_count += 1;
        record.history.writes.push(Write {
            kind,
            batches,
            sent_at: self.cluster.clock.get_time(),
            acknowledgements: Vec::new(),
        });
        write_index
    }

    fn record_receipt(&self, write_index: usize, sequence: u64, event_count: u64) -> u64 {
        tracing::debug!("write {write_index} to {} is acknowledged with sequence {sequence}", self.dataset);
        let record = &mut *self.record.lock();
        let acknowledgements = &mut record.history.writes[write_index].acknowledgements;
        record.pending_write_count -= usize::from(acknowledgements.is_empty());
        acknowledgements.push(Acknowledgement { sequence, event_count, received_at: self.cluster.clock.get_time() });
        sequence
    }

    /// Calls a machine with a valid request. An error that blames the request is a violation.
    async fn call<T, F>(&self, index: usize, request: impl FnOnce(Endpoint) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let response = self.cluster.call_services(index, request).await;
        self.record.lock().failing_machines.remove(&index);
        response.inspect_err(|error| {
            self.record.lock().failing_machines.insert(index);
            tracing::debug!("machine {index} returned {:?}: {error}", error.code);
            if !is_explained_by_fault(error) && !self.cluster.has_failed(index) {
                self.record
                    .lock()
                    .unexpected_errors
                    .push(format!("machine {index} returned {:?}: {error}", error.code));
            }
        })
    }

    async fn retry_until_success<T, F>(&self, request: impl Fn(Endpoint) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let mut index = self.choose_machine();
        loop {
            match self.call(index, &request).await {
                Ok(response) => return response,
                Err(_) => index = self.choose_retry_machine().await,
            }
        }
    }

    /// Like a client that fails over, mostly avoids the machines that fail.
    pub(crate) fn choose_machine(&self) -> usize {
        let (random, machines) = (&self.cluster.random, self.cluster.list_machines());
        let mut healthy_machines = machines.clone();
        healthy_machines.retain(|index| !self.record.lock().failing_machines.contains(index));
        let healthy_machine = random.choose(&healthy_machines).filter(|_| random.draw_bool(0.9));
        healthy_machine.or_else(|| random.choose(&machines)).expect("the cluster has a machine")
    }

    async fn choose_retry_machine(&self) -> usize {
        sleep(self.cluster.random.draw_duration(10..=1_000)).await;
        self.choose_machine()
    }
}

fn is_explained_by_fault(error: &Error) -> bool {
    use ErrorCode::{NoQuorum, Overloaded, PartitionUnavailable, SnapshotExpired, Timeout};
    matches!(error.code, NoQuorum | Overloaded | PartitionUnavailable | SnapshotExpired | Timeout)
}
