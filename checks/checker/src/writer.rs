//! Live batches, bulk loads and deletions, with the retries, lost replies and abandoned attempts of real clients.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::Rng;
use userseq_client::wire::{Commit, FinishedPart, LoadCommit, LoadRequest, SliceAddress};
use userseq_client::{Client, generate_idempotency_key};
use userseq_formats::{Format, WriteOptions, encode_batches};
use userseq_model::{Amount, ConflictPolicy, DeletionFilter, ErrorCode, Event, EventBatch, OwnedId, Timestamp, Value};
use userseq_testkit::CommitKind;
use userseq_testkit::history::{Acknowledgement, ReplacementStart, Write};
use userseq_testkit::random::{Random, move_row_to_present, pick};
use userseq_testkit::tables::format_rows;

use crate::load_counts::check_load_counts;
use crate::record::{Operation, get_wall_time};
use crate::session::{Dataset, Session};

const SAMPLED_ROW_COUNT: usize = 5_000;

/// Rows and their encoding.
struct Body {
    batch: EventBatch,
    content_type: &'static str,
    bytes: Bytes,
}

/// Encodes `rows` in a random format.
fn encode_body(dataset: &Dataset, rows: &[Event], random: &mut Random) -> Result<Body> {
    let schema = &userseq_testkit::get_file_schema(&dataset.domain.schema, rows);
    let batch = EventBatch::from_events(schema, rows);
    let options = WriteOptions { occurrence_column: !batch.event_ids.generated_ids.is_empty() };
    let format = pick(random, &[Format::Ndjson, Format::Arrow, Format::Parquet]);
    let bytes = encode_batches(std::slice::from_ref(&batch), format, schema, options)?;
    Ok(Body { batch, content_type: format.content_type(), bytes: bytes.into() })
}

/// Removes the generated ids, which an earlier release cannot read, and the decimal places that release 0.2.0 rounds.
fn adapt_to_earlier_release(dataset: &Dataset, rows: &mut [Event]) {
    let mut sent_rows = dataset.rows_without_ids.lock();
    for row in rows.iter_mut() {
        for value in row.properties.values_mut() {
            if let Value::Decimal(amount) = value {
                amount.0 -= amount.0 % Amount::from_millionths(1).0;
            }
        }
        if row.event_id.as_id().is_generated() {
            row.event_id = OwnedId::MISSING;
            // Unlike the reference, an earlier release merges the equal rows of two commits.
            while sent_rows.contains(row) {
                row.timestamp += 1;
            }
        }
    }
    sent_rows.extend(rows.iter().filter(|row| row.event_id == OwnedId::MISSING).cloned());
}

/// The position of a write in the record.
#[derive(Clone, Copy)]
struct WriteIndex {
    dataset: usize,
    write: usize,
}

impl Session {
    fn generate_rows(&self, dataset: &Dataset, random: &mut Random, max_row_count: usize) -> Vec<Event> {
        let row_count = random.random_range(1..=max_row_count);
        let mut sent_rows = dataset.sent_rows.lock();
        let mut rows = dataset.domain.generate_rows(random, row_count, &sent_rows);
        if self.is_earlier_release() {
            adapt_to_earlier_release(dataset, &mut rows);
        } else {
            // Unlike the reference, a replica drops a live row without an id that equals one of an earlier release.
            let earlier_rows = dataset.rows_without_ids.lock();
            for row in rows.iter_mut().filter(|row| row.event_id.as_id().is_generated()) {
                while earlier_rows.contains(&Event { event_id: OwnedId::MISSING, ..row.clone() }) {
                    row.timestamp += 1;
                }
            }
        }
        if !self.is_earlier_release() && dataset.name == self.datasets[0].name && random.random_bool(0.05) {
            move_row_to_present(random, &mut rows, get_wall_time());
        }
        for row in rows.iter().filter(|row| row.event_id != OwnedId::MISSING).take(20) {
            sent_rows.push(row.clone());
            if sent_rows.len() > SAMPLED_ROW_COUNT {
                sent_rows.swap_remove(random.random_range(0..SAMPLED_ROW_COUNT));
            }
        }
        rows
    }

    fn record_write(
        &self,
        dataset: usize,
        kind: CommitKind,
        mut batches: Vec<EventBatch>,
        sent_at: Timestamp,
    ) -> WriteIndex {
        if self.is_earlier_release() {
            // Its loads replace whole events.
            let names = self.datasets[dataset].domain.schema.properties.iter().map(|property| property.name.clone());
            batches.iter_mut().for_each(|batch| batch.file_columns = Arc::new(names.clone().collect()));
        }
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
        let rows =
            self.generate_rows(&self.datasets[dataset_index], &mut self.fork_random(), self.options.max_batch_rows);
        self.write_live_rows(dataset_index, &rows).await
    }

    /// Commits `rows` as one live batch and returns its sequence.
    pub async fn write_live_rows(&self, dataset_index: usize, rows: &[Event]) -> Result<u64> {
        let _guard = self.live_batch_lock.read().await;
        let (dataset, random) = (&self.datasets[dataset_index], &mut self.fork_random());
        let (body, can_reuse_key) = (&encode_body(dataset, rows, random)?, !self.is_earlier_release());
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
        self.record_acknowledgement(index, commit.clone());
        if random.random_bool(0.05) {
            tokio::time::sleep(Duration::from_millis(random.random_range(0..3_000))).await;
            self.record_acknowledgement(index, self.retry_request(Operation::LiveBatch, send).await?);
        }
        if can_reuse_key && random.random_bool(0.05) {
            tokio::time::sleep(Duration::from_millis(random.random_range(0..3_000))).await;
            self.check_key_reuse(dataset, key, rows, body, commit.sequence).await?;
        }
        Ok(commit.sequence)
    }

    /// Reuses the `key` with which `rows` were committed at `sequence`. Other events must get 409, and `first_body`
    /// that sequence. If either were stored, later answers would differ from the reference.
    async fn check_key_reuse(
        &self,
        dataset: &Dataset,
        key: &str,
        rows: &[Event],
        first_body: &Body,
        sequence: u64,
    ) -> Result<()> {
        let random = &mut self.fork_random();
        let other_rows = dataset.domain.generate_conflicting_rows(random, rows);
        let other_body = encode_body(dataset, &other_rows, random)?;
        for (new_rows, body, expected) in [(&other_rows[..], &other_body, None), (rows, first_body, Some(sequence))] {
            let send = |client: Client| async move {
                match client.send_events(&dataset.name, body.content_type, body.bytes.clone(), Some(key)).await {
                    Err(error) if error.code() == Some(ErrorCode::Conflict) => Ok(None),
                    outcome => outcome.map(|commit| Some(commit.sequence)),
                }
            };
            let actual = self.retry_request(Operation::LiveBatch, send).await?;
            ensure!(
                actual == expected,
                "a reused key got sequence {actual:?}, expected {expected:?}; it had {rows:?}, now {new_rows:?}"
            );
        }
        Ok(())
    }

    /// Commits one bulk load to the dataset `dataset_index` and returns its sequence.
    pub async fn commit_bulk_load(&self, dataset_index: usize) -> Result<u64> {
        self.commit_load(dataset_index, None).await
    }

    /// Like [`Self::commit_bulk_load`], for a load that may replace a time range.
    pub async fn commit_load(&self, dataset_index: usize, replaced_range: Option<Range<Timestamp>>) -> Result<u64> {
        let name = &self.datasets[dataset_index].name;
        let (load_id, kind) = self.begin_load(dataset_index, replaced_range).await?;
        let batches = self.stage_parts(dataset_index, load_id, &kind).await?;
        let index = self.record_write(dataset_index, kind, batches.clone(), get_wall_time());
        let send =
            |client: Client| async move { client.commit_load(name, load_id, ConflictPolicy::KeepFirst.into()).await };
        let has_counts = !self.is_earlier_release();
        let commit_load = || async {
            let LoadCommit { sequence, event_count, counts } = self.retry_request(Operation::BulkLoad, send).await?;
            self.record_acknowledgement(index, Commit { sequence, event_count, ..Commit::default() });
            if has_counts {
                let is_later_deletion = |write: &Write| {
                    matches!(write.kind, CommitKind::Deletion(_) | CommitKind::Replacement { .. })
                        && write.acknowledgements.first().is_none_or(|reply| reply.sequence > sequence)
                };
                let may_be_purged = self.record.lock().histories[dataset_index].writes.iter().any(is_later_deletion);
                check_load_counts(&batches, &counts.context("a load reported no counts")?, may_be_purged)?;
            }
            anyhow::Ok(sequence)
        };
        commit_load().await?;
        commit_load().await
    }

    /// Creates or replaces a random table of the dataset `dataset_index`.
    pub async fn put_table(&self, dataset_index: usize) -> Result<()> {
        let (Dataset { name, domain, .. }, key) = (&self.datasets[dataset_index], &generate_idempotency_key());
        let content = domain.generate_table(&mut self.fork_random());
        let request = &LoadRequest { table: Some(content.table.as_ref().into()), ..LoadRequest::default() };
        let totals = FinishedPart { attempt: 0, slice_count: 1, event_count: content.rows.len() as u64 };
        let body = &Bytes::from(format_rows(&content));
        let index = self.record_write(dataset_index, CommitKind::Table(content), Vec::new(), get_wall_time());
        let send = |client: Client| async move {
            let load = client.begin_load_with(name, Some(key), request).await?;
            if load.finished_parts.is_empty() {
                let address = SliceAddress { part: 0, attempt: 0, slice_index: 0 };
                client.add_load_slice(name, load.load_id, address, Format::Ndjson.content_type(), body.clone()).await?;
                client.finish_load_part(name, load.load_id, 0, totals).await?;
            }
            client.commit_load(name, load.load_id, ConflictPolicy::Fail.into()).await
        };
        let LoadCommit { sequence, event_count, .. } = self.retry_request(Operation::BulkLoad, send).await?;
        self.record_acknowledgement(index, Commit { sequence, event_count, ..Commit::default() });
        Ok(())
    }

    /// Stages a bulk load and aborts it. None of its rows may ever be visible.
    pub async fn abort_bulk_load(&self, dataset_index: usize) -> Result<()> {
        let name = &self.datasets[dataset_index].name;
        let (load_id, kind) = self.begin_load(dataset_index, None).await?;
        let batches = self.stage_parts(dataset_index, load_id, &kind).await?;
        self.record_write(dataset_index, kind, batches, get_wall_time());
        self.retry_request(Operation::BulkLoad, |client| async move { client.abort_load(name, load_id).await }).await
    }

    /// Erases some users or expires old events, through a client that fails over and retries by itself.
    pub async fn delete_events(&self, dataset_index: usize, filter: DeletionFilter) -> Result<()> {
        let dataset = &self.datasets[dataset_index];
        let index = self.record_write(dataset_index, CommitKind::Deletion(filter.clone()), Vec::new(), get_wall_time());
        let commit = self.connect_retrying_client()?.delete_events(&dataset.name, &filter).await;
        self.record_acknowledgement(
            index,
            Commit { sequence: commit.context("a deletion failed")?.sequence, event_count: 0, ..Commit::default() },
        );
        Ok(())
    }

    /// Returns the id of a new load, and what its commit will do.
    async fn begin_load(&self, dataset_index: usize, range: Option<Range<Timestamp>>) -> Result<(u64, CommitKind)> {
        let (name, key, sent_at) = (&self.datasets[dataset_index].name, &generate_idempotency_key(), get_wall_time());
        let request = &LoadRequest { replace: range.as_ref().map(Into::into), ..LoadRequest::default() };
        let begin = |client: Client| async move { client.begin_load_with(name, Some(key), request).await };
        let load = self.retry_request(Operation::BulkLoad, begin).await?;
        let Some(range) = range else { return Ok((load.load_id, CommitKind::Bulk)) };
        let base_sequence = load.replaced_snapshot.context("a replacement has no replaced_snapshot")?;
        let start = ReplacementStart { base_sequence, sent_at, received_at: get_wall_time() };
        self.record.lock().histories[dataset_index].replacement_starts.push(start);
        Ok((load.load_id, CommitKind::Replacement { range, base_sequence }))
    }

    /// Stages the parts of a load, last part first. Returns its rows in input order.
    async fn stage_parts(&self, dataset_index: usize, load_id: u64, kind: &CommitKind) -> Result<Vec<EventBatch>> {
        let (dataset, random) = (&self.datasets[dataset_index], &mut self.fork_random());
        let name = &dataset.name;
        let mut batches = Vec::new();
        for part in (0..random.random_range(1..=3)).rev() {
            if random.random_bool(0.2) {
                // A loader dies before it finishes the part, and another starts over.
                self.stage_slices(dataset, load_id, kind, part, random).await?;
            }
            let (totals, part_batches) = self.stage_slices(dataset, load_id, kind, part, random).await?;
            let finish = |client: Client| async move { client.finish_load_part(name, load_id, part, totals).await };
            self.retry_request(Operation::BulkLoad, finish).await?;
            batches.splice(..0, part_batches);
        }
        Ok(batches)
    }

    async fn stage_slices(
        &self,
        dataset: &Dataset,
        load_id: u64,
        kind: &CommitKind,
        part: u32,
        random: &mut Random,
    ) -> Result<(FinishedPart, Vec<EventBatch>)> {
        let (attempt, slice_count) = (random.random(), random.random_range(1..=2));
        let mut batches = Vec::new();
        for slice_index in 0..slice_count {
            let mut rows = self.generate_rows(dataset, random, self.options.max_batch_rows * 10);
            if let CommitKind::Replacement { range, .. } = kind {
                rows.retain(|row| range.contains(&row.timestamp));
            }
            let body = &encode_body(dataset, &rows, random)?;
            let address = SliceAddress { part, attempt, slice_index };
            let send = |client: Client| async move {
                client.add_load_slice(&dataset.name, load_id, address, body.content_type, body.bytes.clone()).await
            };
            self.retry_request(Operation::BulkLoad, send).await?;
            batches.push(body.batch.clone());
        }
        // The slices of one part are one file, so a row clears a column that only another slice has.
        let names = batches.iter().flat_map(EventBatch::list_file_columns).map(str::to_owned);
        let file_columns = Arc::new(BTreeSet::from_iter(names));
        batches.iter_mut().for_each(|batch| batch.file_columns = file_columns.clone());
        let event_count = batches.iter().map(|batch| batch.len() as u64).sum();
        Ok((FinishedPart { attempt, slice_count, event_count }, batches))
    }
}
