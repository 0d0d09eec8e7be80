//! Sends queries in an open loop and records their outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_client::Client;
use userseq_model::QueryStats;

use crate::mix::MixQuery;
use crate::{BenchDataset, Result};

const SAMPLE_COUNT_PER_SHAPE: usize = 2;

/// One query. A miss has no latency.
pub struct Measurement {
    pub shape: &'static str,
    pub query_json: String,
    pub due_time: Instant,
    pub latency_seconds: Option<f64>,
    pub stats: QueryStats,
}

/// A query and its response, kept for the reference.
#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub shape: String,
    pub query_json: String,
    pub response_json: String,
}

/// The outcomes of the queries of one run.
#[derive(Default)]
pub struct QueryLog {
    pub measurements: Vec<Measurement>,
    /// The number of failures with each message.
    pub error_counts: BTreeMap<String, u64>,
    /// Each snapshot that was read, with each event count that a response reported for it.
    pub event_counts: BTreeSet<(u64, u64)>,
    /// For each shape, the answers with the lowest sample ranks.
    samples: BTreeMap<&'static str, BTreeMap<u64, Answer>>,
}

struct Outcome {
    query: MixQuery,
    due_time: Instant,
    latency: Duration,
    response: std::result::Result<String, userseq_client::ClientError>,
}

#[derive(Deserialize)]
struct ResponseSummary {
    snapshot: u64,
    stats: QueryStats,
}

impl QueryLog {
    /// Returns the sampled answers.
    pub fn take_samples(&mut self) -> Vec<Answer> {
        std::mem::take(&mut self.samples).into_values().flat_map(BTreeMap::into_values).collect()
    }

    fn add(&mut self, Outcome { query, due_time, latency, response }: Outcome) -> Result<()> {
        let MixQuery { shape, json: query_json, sample_rank } = query;
        let (latency_seconds, stats) = match response {
            Ok(response_json) => {
                let ResponseSummary { snapshot, stats } = serde_json::from_str(&response_json)?;
                self.event_counts.insert((snapshot, stats.event_count));
                let samples = self.samples.entry(shape).or_default();
                samples.insert(
                    sample_rank,
                    Answer { shape: shape.to_owned(), query_json: query_json.clone(), response_json },
                );
                if samples.len() > SAMPLE_COUNT_PER_SHAPE {
                    samples.pop_last();
                }
                (Some(latency.as_secs_f64()), stats)
            }
            Err(error) => {
                *self.error_counts.entry(error.to_string()).or_default() += 1;
                (None, QueryStats::default())
            }
        };
        self.measurements.push(Measurement { shape, query_json, due_time, latency_seconds, stats });
        Ok(())
    }
}

/// Yields `queries` at the times of a Poisson process with `rate` arrivals a second, each with its due time.
pub fn schedule_randomly(
    queries: impl Iterator<Item = MixQuery>,
    rate: f64,
    seed: u64,
) -> impl Stream<Item = (MixQuery, Instant)> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let arrivals = queries.scan(Instant::now(), move |due_time, query| {
        *due_time += Duration::try_from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate).ok()?;
        Some((query, *due_time))
    });
    stream::iter(arrivals).then(async |(query, due_time)| {
        tokio::time::sleep_until(due_time).await;
        (query, due_time)
    })
}

/// Sends each of `arrivals` without waiting for earlier ones. Latency counts from the due time, so a stalled driver
/// or cluster cannot hide the queries that it delayed.
pub async fn run_queries(
    dataset: &BenchDataset,
    arrivals: impl Stream<Item = (MixQuery, Instant)>,
    progress: &ProgressBar,
) -> Result<QueryLog> {
    let tasks = arrivals.zip(stream::iter(dataset.readers.iter().cycle())).map(|((query, due_time), client)| {
        tokio::spawn(send_query(client.clone(), dataset.name.clone(), query, due_time))
    });
    let add_outcome = async |mut log: QueryLog, outcome| {
        progress.inc(1);
        log.add(outcome).map(|()| log)
    };
    tasks.buffer_unordered(usize::MAX).err_into().try_fold(QueryLog::default(), add_outcome).await
}

async fn send_query(client: Client, dataset: String, query: MixQuery, due_time: Instant) -> Outcome {
    let response = client.query(&dataset, &query.json).await;
    Outcome { query, due_time, latency: due_time.elapsed(), response }
}
