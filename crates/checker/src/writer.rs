//! Live batches, bulk loads and deletions, with the retries, lost replies and abandoned attempts of real clients.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::Rng;
use userseq_client::wire::{Commit, FinishedPart, SliceAddress};
use userseq_client::{Client, generate_idempotency_key};
use userseq_formats::{Format, WriteOptions, encode_batches};
use userseq_model::{ConflictPolicy, DeletionFilter, Event, EventBatch, Timestamp};
use userseq_testkit::CommitKind;
use userseq_testkit::history::{Acknowledgement, Write};
use userseq_testkit::random::{Random, pick};

use crate::record::{Operation, get_wall_time};
use crate::session::{Dataset, Session};

const SAMPLED_ROW_COUNT: usize = 5_000;

/// Rows and their encoding.
struct Body {
    batch: EventBatch,
    content_type: &'static str,
    bytes: Bytes,
}

fn generate_rows(dataset: &Dataset, random: &mut Random, max_row_count: usize) -> Vec<Event> {
    let row_count = random.random_range(1..=max_row_count);
    let mut sent_rows = dataset.sent_rows.lock();
    let rows = dataset.domain.generate_rows(random, row_count, &sent_rows);
    for row in rows.iter().take(20) {
        sent_rows.push(row.clone());
        if sent_rows.len() > SAMPLED_ROW_COUNT {
            sent_rows.swap_remove(random.random_range(0..SAMPLED_ROW_COUNT));
        }
    }
    rows
}

/// Encodes `rows` in a random format.
fn encode_body(dataset: &Dataset, rows: &[Event], random: &mut Random) -> Result<Body> {
    let batch = EventBatch::from_events(&dataset.domain.schema, rows);
    let format = pick(random, &[Format::Ndjson, Format::Arrow, Format::Parquet]);
    let bytes = encode_batches(std::slice::from_ref(&batch), format, &dataset.domain.schema, WriteOptions::default())?;
    Ok(Body { batch, content_type: format.content_type(), bytes: bytes.into() })
}

/// The position of a write in the record.
#[derive(Clone, Copy)]
struct WriteIndex {
    dataset: usize,
    write: usize,
}

impl Session {
    fn record_write(
        &self,
        dataset: usize,
        kind: CommitKind,
        batches: Vec<EventBatch>,
        sent_at: Timestamp,
    ) -> WriteIndex {
        let writes = &mut self.record.lock().histories[dataset].writes;
        writes.push(Write { kind, batches, sent_at, acknowledgements: Vec::new() });
        WriteIndex { dataset, write: writes.len() - 1 }
    }

    fn record_acknowledgement(&self, index: WriteIndex, Commit { sequence, event_count, .. }: Commit) {
        let acknowledgement = Acknowledgement { sequence, event_count, received_at: get_wall_time() };
        self.record.lock().histories[index.dataset].writes[index.write].acknowledgements.push(acknowledgement);
    }

    /// Commits one random live batch to the dataset `dataset_index` and returns its sequence.
    pub async fn write_live_batch(&self, dataset_index: usize) -> Result<u64> {
        let rows = generate_rows(&self.datasets[dataset_index], &mut self.fork_random(), self.options.max_batch_rows);
        self.write_live_rows(dataset_index, &rows).await
    }

    /// Commits `rows` as one live batch and returns its sequence.
    pub async fn write_live_rows(&self, dataset_index: usize, rows: &[Event]) -> Result<u64> {
        let (dataset, random) = (&self.datasets[dataset_index], &mut self.fork_random());
        let body = &encode_body(dataset, rows, random)?;
        let key = &generate_idempotency_key();
        let send = |client: Client| async move {
            client.send_events(&dataset.name, body.content_type, body.bytes.clone(), Some(key)).await
        };
        let index = self.record_write(dataset_index, CommitKind::Live, vec![body.batch.clone()], get_wall_time());
        if random.random_bool(0.1) {
            // The client disconnects at some point of the commit, and its retry races with the first attempt.
            let timeout = Duration::from_micros(random.random_range(100..20_000));
            if let Ok(Ok(commit)) = tokio::time::timeout(timeout, send(self.pick_node().client)).await {
                self.record_acknowledgement(index, commit);
            }
        }
        let commit = self.retry_request(Operation::LiveBatch, send).await?;
        self.record_acknowledgement(index, commit);
        if random.random_bool(0.05) {
            tokio::time::sleep(Duration::from_millis(random.random_range(0..3_000))).await;
            self.record_acknowledgement(index, self.retry_request(Operation::LiveBatch, send).await?);
        }
        Ok(commit.sequence)
    }

    /// Commits one bulk load to the dataset `dataset_index` and returns its sequence.
    pub async fn commit_bulk_load(&self, dataset_index: usize) -> Result<u64> {
        let name = &self.datasets[dataset_index].name;
        let (load_id, batches) = self.stage_load(dataset_index).await?;
        let index = self.record_write(dataset_index, CommitKind::Bulk, batches, get_wall_time());
        let send = |client: Client| async move {
            client.commit_load(name, load_id, ConflictPolicy::KeepFirst.into()).await.map(|commit| Commit {
                sequence: commit.sequence,
                event_count: commit.event_count,
                conflict_count: 0,
            })
        };
        let commit = self.retry_request(Operation::BulkLoad, send).await?;
        self.record_acknowledgement(index, commit);
        self.record_acknowledgement(index, self.retry_request(Operation::BulkLoad, send).await?);
        Ok(commit.sequence)
    }

    /// Stages a bulk load and aborts it. None of its rows may ever be visible.
    pub async fn abort_bulk_load(&self, dataset_index: usize) -> Result<()> {
        let name = &self.datasets[dataset_index].name;
        let (load_id, batches) = self.stage_load(dataset_index).await?;
        self.record_write(dataset_index, CommitKind::Bulk, batches, get_wall_time());
        self.retry_request(Operation::BulkLoad, |client| async move { client.abort_load(name, load_id).await }).await
    }

    /// Erases some users or expires old events, through a client that fails over and retries by itself.
    pub async fn delete_events(&self, dataset_index: usize, filter: DeletionFilter) -> Result<()> {
        let dataset = &self.datasets[dataset_index];
        let index = self.record_write(dataset_index, CommitKind::Deletion(filter.clone()), Vec::new(), get_wall_time());
        let commit = self.connect_retrying_client()?.delete_events(&dataset.name, &filter).await;
        self.record_acknowledgement(
            index,
            Commit { sequence: commit.context("a deletion failed")?.sequence, event_count: 0, conflict_count: 0 },
        );
        Ok(())
    }

    /// Stages the parts of a new load, last part first. Returns its id and its rows in input order.
    async fn stage_load(&self, dataset_index: usize) -> Result<(u64, Vec<EventBatch>)> {
        let (dataset, random) = (&self.datasets[dataset_index], &mut self.fork_random());
        let (name, key) = (&dataset.name, &generate_idempotency_key());
        let begin = |client: Client| async move { client.begin_load(name, Some(key)).await };
        let load_id = self.retry_request(Operation::BulkLoad, begin).await?.load_id;
        let mut batches = Vec::new();
        for part in (0..random.random_range(1..=3)).rev() {
            if random.random_bool(0.2) {
                // A loader dies before it finishes the part, and another starts over.
                self.stage_slices(dataset, load_id, part, random).await?;
            }
            let (totals, part_batches) = self.stage_slices(dataset, load_id, part, random).await?;
            let finish = |client: Client| async move { client.finish_load_part(name, load_id, part, totals).await };
            self.retry_request(Operation::BulkLoad, finish).await?;
            batches.splice(..0, part_batches);
        }
        Ok((load_id, batches))
    }

    async fn stage_slices(
        &self,
        dataset: &Dataset,
        load_id: u64,
        part: u32,
        random: &mut Random,
    ) -> Result<(FinishedPart, Vec<EventBatch>)> {
        let (attempt, slice_count) = (random.random(), random.random_range(1..=2));
        let mut batches = Vec::new();
        for slice_index in 0..slice_count {
            let body =
                &encode_body(dataset, &generate_rows(dataset, random, self.options.max_batch_rows * 10), random)?;
            let address = SliceAddress { part, attempt, slice_index };
            let send = |client: Client| async move {
                client.add_load_slice(&dataset.name, load_id, address, body.content_type, body.bytes.clone()).await
            };
            self.retry_request(Operation::BulkLoad, send).await?;
            batches.push(body.batch.clone());
        }
        let event_count = batches.iter().map(|batch| batch.len() as u64).sum();
        Ok((FinishedPart { attempt, slice_count, event_count }, batches))
    }
}
