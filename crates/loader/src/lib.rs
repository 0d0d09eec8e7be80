//! The client side of a bulk load: cuts batches into slices, sorts them in parallel and uploads them.
//!
//! Slices are numbered in input order, which decides the copy that wins among duplicates. Nothing is visible before
//! the commit, and the memory in use depends on the concurrency, not on the size of the input.

use std::pin::pin;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::task::JoinError;
use userseq_client::wire::{CommitOptions, FinishedPart, LoadCommit, SLICE_CONTENT_TYPE, SliceAddress};
use userseq_client::{Client, ClientError};
use userseq_formats::take_slice_batches;
use userseq_model::{DeclaredKey, EventBatch, PartHistory, WriteHistory};
use userseq_storage::{Slice, StorageError};

/// The reason that a part was not staged. The load stays open, and the part can be sent again.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The events cannot be encoded as a slice.
    #[error(transparent)]
    Encoding(#[from] StorageError),
    /// The cluster refused a slice or did not answer.
    #[error(transparent)]
    Request(#[from] ClientError),
    /// The batches were parsed under different settings.
    #[error(transparent)]
    Settings(#[from] userseq_model::Error),
    /// A background task panicked.
    #[error(transparent)]
    Task(#[from] JoinError),
}

/// Returns a random attempt for a part, which records the `fingerprint` of its input if that is known.
pub fn draw_attempt(fingerprint: Option<u32>) -> u64 {
    u64::from(fingerprint.unwrap_or_else(rand::random)) << u32::BITS | u64::from(rand::random::<u32>())
}

/// Returns the fingerprint that [`draw_attempt`] recorded in `attempt`.
pub fn get_fingerprint(attempt: u64) -> u32 {
    (attempt >> u32::BITS) as u32
}

/// Groups `batches`, which may block, into the contents of slices.
pub fn group_into_slices<E: From<LoadError> + Send + 'static>(
    batches: impl Iterator<Item = Result<EventBatch, E>> + Send + 'static,
) -> impl Stream<Item = Result<Vec<EventBatch>, E>> {
    stream::try_unfold(batches.fuse().peekable(), |mut batches| async {
        let task = tokio::task::spawn_blocking(move || {
            let group = take_slice_batches(&mut batches)?;
            Ok((!group.is_empty()).then_some((group, batches)))
        });
        task.await.map_err(LoadError::from)?
    })
}

/// A part whose slices are all staged.
pub struct StagedPart {
    /// Its attempt and size.
    pub totals: FinishedPart,
    /// What the commit checks against the dataset's earlier writes, and then adds to them.
    pub history: WriteHistory,
}

/// A bulk load that has been begun.
pub struct Loader<'a> {
    /// The cluster.
    pub client: &'a Client,
    /// The name of the dataset.
    pub dataset: &'a str,
    /// The id that [`Client::begin_load`] returned.
    pub load_id: u64,
}

impl Loader<'_> {
    /// Stages each of `groups` as one slice, with up to `concurrency` being sorted or sent at a time.
    /// `attempt` comes from [`draw_attempt`].
    /// `report_progress` receives the number of events staged so far. Pass the result to [`Self::finish_part`].
    pub async fn stage_part<E: From<LoadError>>(
        &self,
        part: u32,
        attempt: u64,
        groups: impl Stream<Item = Result<Vec<EventBatch>, E>>,
        concurrency: usize,
        report_progress: impl Fn(u64),
    ) -> Result<StagedPart, E> {
        let key = &self.client.get_dataset(self.dataset).await.map_err(LoadError::from)?.identity.key;
        // The node that receives a slice cuts and distributes it, so the URLs take turns.
        let clients = Vec::from_iter((0..self.client.get_url_count()).map(|index| self.client.prefer_url(index)));
        let uploads = groups.zip(stream::iter(0..)).map(|(group, slice_index)| {
            let address = SliceAddress { part, attempt, slice_index };
            let client = &clients[slice_index as usize % clients.len()];
            group.map(|batches| async move { Ok(self.stage_slice(client, address, batches, key.clone()).await?) })
        });
        let mut slices = pin!(uploads.try_buffer_unordered(concurrency));
        let mut history = PartHistory::default();
        let mut totals = FinishedPart { attempt, slice_count: 0, event_count: 0 };
        while let Some((row_count, slice_history)) = slices.try_next().await? {
            history.merge(slice_history);
            totals.slice_count += 1;
            totals.event_count += row_count;
            report_progress(totals.event_count);
        }
        Ok(StagedPart { totals, history: history.finish() })
    }

    async fn stage_slice(
        &self,
        client: &Client,
        address: SliceAddress,
        batches: Vec<EventBatch>,
        key: DeclaredKey,
    ) -> Result<(u64, PartHistory), LoadError> {
        let settings = EventBatch::join_parse_settings(&batches)?;
        if !settings.is_empty() {
            client.record_part_settings(self.dataset, self.load_id, address, &settings).await?;
        }
        let encode_slice = move || (Slice::from_load_batches(&batches), PartHistory::from_batches(&batches, &key));
        let (slice, history) = tokio::task::spawn_blocking(encode_slice).await?;
        let body = slice?.as_bytes().clone();
        Ok((
            client.add_load_slice(self.dataset, self.load_id, address, SLICE_CONTENT_TYPE, body).await?.event_count,
            history,
        ))
    }

    /// Adds a staged part to the load.
    pub async fn finish_part(&self, part: u32, StagedPart { totals, history }: &StagedPart) -> Result<(), ClientError> {
        for piece in history.clone().split() {
            self.client.record_part_history(self.dataset, self.load_id, (part, totals.attempt), &piece).await?;
        }
        self.client.finish_load_part(self.dataset, self.load_id, part, *totals).await
    }

    /// Commits the finished parts atomically.
    pub async fn commit(&self, options: CommitOptions) -> Result<LoadCommit, ClientError> {
        self.client.commit_load(self.dataset, self.load_id, options).await
    }

    /// Discards the load. The cluster also does so for a load that stays idle.
    pub async fn abort(&self) -> Result<(), ClientError> {
        self.client.abort_load(self.dataset, self.load_id).await
    }
}
