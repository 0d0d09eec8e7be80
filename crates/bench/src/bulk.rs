//! Bulk loads straight from the generator.

use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use userseq_client::Client;
use userseq_client::wire::DatasetDefinition;
use userseq_generator::Generator;
use userseq_loader::Loader;
use userseq_model::EventBatch;

use crate::{BenchError, LoadReport, Result, start_phase};

const MAX_CONCURRENCY: usize = 16;

/// Creates `dataset` and loads the history of `generator` into it.
pub async fn load_history(
    client: &Client,
    dataset: &str,
    generator: &Arc<Generator>,
    progress: &ProgressBar,
) -> Result<LoadReport> {
    let mut definition = DatasetDefinition::from_schema(&generator.schema());
    definition.identity.key = Some(generator.key());
    client.put_dataset(dataset, &definition).await?;
    let (part_count, generator) = (generator.history_part_count(), Arc::clone(generator));
    load_parts(client, dataset, part_count, move |index| generator.generate_history_batches(index), progress).await
}

/// Loads the nightly file of `event_count` events.
pub async fn load_nightly_file(
    client: &Client,
    dataset: &str,
    generator: &Arc<Generator>,
    event_count: u64,
    progress: &ProgressBar,
) -> Result<LoadReport> {
    let (part_count, generator) = (generator.nightly_part_count(event_count), Arc::clone(generator));
    let generate_part = move |index| vec![generator.generate_nightly_part(event_count, index)];
    load_parts(client, dataset, part_count, generate_part, progress).await
}

async fn load_parts(
    client: &Client,
    dataset: &str,
    part_count: usize,
    generate_part: impl Fn(usize) -> Vec<EventBatch> + Clone + Send + 'static,
    progress: &ProgressBar,
) -> Result<LoadReport> {
    start_phase(progress, "Loading", part_count as u64);
    let start_time = Instant::now();
    let concurrency = rayon::current_num_threads().min(MAX_CONCURRENCY);
    let loader = Loader { client, dataset, load_id: client.begin_load(dataset, None).await?.load_id };
    let groups = stream::iter(0..part_count)
        .map(|index| {
            let generate_part = generate_part.clone();
            tokio::task::spawn_blocking(move || generate_part(index))
        })
        .buffered(concurrency)
        .inspect(|_| progress.inc(1))
        .map_ok(|batches| stream::iter(batches).map(|batch| Ok::<_, BenchError>(vec![batch])))
        .try_flatten();
    let staged_part = loader.stage_part(0, userseq_loader::draw_attempt(None), groups, concurrency, |_| {}).await?;
    loader.finish_part(0, &staged_part).await?;
    let staging_seconds = start_time.elapsed().as_secs_f64();
    progress.set_prefix("Committing");
    let commit = loader.commit(Default::default()).await?;
    Ok(LoadReport {
        sequence: commit.sequence,
        event_count: commit.event_count,
        staging_seconds,
        commit_seconds: start_time.elapsed().as_secs_f64() - staging_seconds,
        expiry_sequence: None,
        compaction_seconds: None,
        unfinished_swap_seconds: None,
    })
}
