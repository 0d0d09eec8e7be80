//! One run: the traffic of a workload, then the check of its answers.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{FutureExt, Stream, StreamExt, stream, try_join};
use indicatif::ProgressBar;
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use tokio::sync::watch;
use tokio::time::Instant;
use userseq_client::Client;
use userseq_formats::Format;
use userseq_model::query::QueryType;
use userseq_model::{QueryResponse, format_timestamp};

use crate::bulk::load_nightly_file;
use crate::dataset::{Extent, create_expiry_filter};
use crate::feed::{BodyEncoding, Feed, FeedSender};
use crate::feed_record::{BatchRange, FeedShard};
use crate::feed_report::FeedMeasurement;
use crate::mix::{Mix, MixKind, MixQuery, RangeEnd};
use crate::queries::{Answer, QueryLog, run_queries, schedule_randomly};
use crate::timeline::format_timeline;
use crate::verify::Evidence;
use crate::visibility::SnapshotHistory;
use crate::{
    BenchDataset, BenchError, CriticalPathReport, FeedReport, LoadReport, QueryReport, Report, Result, start_phase,
};

const SWAP_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A feed without a schedule reserves this many batches for each one in flight.
const RESERVED_BATCHES_PER_REQUEST: u64 = 16;

/// The traffic that decides how long a run lasts. The analyst mix and the live feed run beside it.
#[derive(Clone, Debug)]
pub enum Workload {
    /// The analyst mix.
    Mix {
        /// The number of queries.
        query_count: usize,
    },
    /// The analyst mix and the live feed, for a fixed time. Several drivers can share the feed.
    TimedMix {
        /// The time after which nothing more is sent.
        duration: Duration,
        /// This driver's part of the feed. Only the first driver sends queries.
        shard: FeedShard,
    },
    /// Queries sent all at once, in place of the analyst mix.
    Dashboard {
        /// The number of queries.
        query_count: usize,
        /// The number of different ones among them.
        distinct_count: usize,
    },
    /// Live batches sent as fast as the cluster acknowledges them, in place of the live feed.
    Ingest {
        /// The formats, which are measured one after another.
        formats: Vec<Format>,
        /// The number of events in each format.
        event_count: u64,
        /// The number of batches in flight.
        concurrency: usize,
    },
    /// What is missing of the first day of the live feed, as fast as the cluster acknowledges it, and no query.
    Evening {
        /// The number of batches in flight.
        concurrency: usize,
    },
    /// A nightly load, an optional expiry, then the base swap.
    Nightly {
        /// The number of events in the file.
        event_count: u64,
        /// Whether the oldest day that the dataset still has expires.
        has_expiry: bool,
        /// The longest wait for the swaps, which large stores spread over a long time.
        swap_timeout: Option<Duration>,
    },
}

/// The settings that all workloads share.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// Seeds the queries, their arrival times and the sample that is checked.
    pub seed: u64,
    /// Which queries are sent.
    pub mix: MixKind,
    /// Where their ranges lie.
    pub range_end: RangeEnd,
    /// The queries a second of the analyst mix; zero sends none.
    pub query_rate: f64,
    /// The events a second of the live feed, from all drivers together; zero sends none.
    pub live_rate: f64,
    /// The encoding of the live feed.
    pub live_encoding: BodyEncoding,
    /// Whether queries may be answered from caches.
    pub is_cache_allowed: bool,
}

/// What was sent and received.
struct Traffic {
    queries: QueryLog,
    feeds: Vec<Feed>,
    nightly_load: Option<LoadReport>,
    elapsed_seconds: f64,
    cpu_seconds: f64,
}

struct Run<'a> {
    dataset: &'a BenchDataset,
    options: &'a RunOptions,
    mix: Mix,
    /// What earlier runs added to the dataset.
    earlier_extent: Extent,
    shard: FeedShard,
    start_time: Instant,
    /// Is set when the workload's own traffic has ended.
    end_time: watch::Sender<Option<Instant>>,
}

impl BenchDataset {
    /// Runs `workload` on the dataset, which must have been prepared and must have no other writer than the
    /// drivers that share its feed. The report has no verification yet; pass the evidence to [`crate::verify_evidence`].
    pub async fn run(
        &self,
        workload: &Workload,
        options: &RunOptions,
        progress: &ProgressBar,
    ) -> Result<(Report, Evidence)> {
        let shard = if let Workload::TimedMix { shard, .. } = *workload { shard } else { FeedShard::WHOLE };
        let earlier_extent = self.get_committed_extent().await;
        let feed_time = self.generator.get_feed_time(earlier_extent.get_next_batch_index());
        let mix = Mix::new(options.mix, options.seed, &self.generator, options.is_cache_allowed)?;
        let run = Run {
            dataset: self,
            options,
            mix: mix.with_range_end(options.range_end, feed_time),
            earlier_extent,
            shard,
            start_time: self.get_start_instant()?,
            end_time: watch::Sender::new(None),
        };
        tokio::time::sleep_until(run.start_time).await;
        let reader = &self.readers[shard.index as usize % self.readers.len()];
        let (traffic, snapshots) = SnapshotHistory::record(reader, run.send_traffic(workload, progress)).await;
        let mut traffic = traffic?;
        let final_count = self.count_events().await?;
        let feeds = traffic.feeds.iter().filter(|feed| !feed.batches.is_empty());
        let feeds = Vec::from_iter(feeds.map(|feed| FeedMeasurement::new(feed, &snapshots)));
        let final_response = QueryResponse::from_json(QueryType::Count, &final_count.response_json)?;
        traffic.queries.event_counts.insert((final_response.snapshot, final_response.stats.event_count));
        let report = Report {
            elapsed_seconds: traffic.elapsed_seconds,
            driver_cpu_seconds: traffic.cpu_seconds,
            event_count: final_response.stats.event_count,
            queries: QueryReport::summarize_shapes(options.mix, &traffic.queries.measurements),
            critical_paths: CriticalPathReport::summarize_answers(&traffic.queries.measurements),
            query_errors: std::mem::take(&mut traffic.queries.error_counts),
            feeds: FeedReport::summarize_feeds(&feeds),
            verification: None,
            timeline: format_timeline(&traffic.queries.measurements, &traffic.feeds, &snapshots),
            nightly_load: traffic.nightly_load.take(),
        };
        let live_commits = traffic.feeds.iter().flat_map(|feed| &feed.batches);
        let evidence = Evidence {
            config: self.get_config().clone(),
            earlier_extent: run.earlier_extent,
            live_ranges: traffic.feeds.iter().map(|feed| feed.range).collect(),
            feeds,
            live_commits: live_commits.map(|commit| (commit.sequence, commit.batch_index)).collect(),
            nightly_commits: match (workload, &report.nightly_load) {
                (&Workload::Nightly { event_count, .. }, Some(load)) => vec![(load.sequence, event_count)],
                _ => Vec::new(),
            },
            expiry_sequences: report.nightly_load.iter().filter_map(|load| load.expiry_sequence).collect(),
            answers: traffic
                .queries
                .take_samples()
                .into_iter()
                .chain((shard.index == 0).then_some(final_count))
                .collect(),
            event_counts: traffic.queries.event_counts,
        };
        Ok((report, evidence))
    }

    /// Converts the configured start time, or returns the present.
    fn get_start_instant(&self) -> Result<Instant> {
        let Some(timestamp) = self.start_time else { return Ok(Instant::now()) };
        let start_time = UNIX_EPOCH + Duration::from_micros(timestamp.max(0) as u64);
        let delay = start_time.duration_since(SystemTime::now()).map_err(|error| {
            let (start_time, excess) = (format_timestamp(timestamp), error.duration());
            BenchError::Configuration(format!("the driver was ready {excess:.1?} after the start time {start_time}"))
        })?;
        Ok(Instant::now() + delay)
    }

    /// Counts every event with a query of its own, which the reference checks like the sampled ones.
    async fn count_events(&self) -> Result<Answer> {
        let query_json = json!({"type": "count", "breakdown": ["event_type"], "sum": "revenue"}).to_string();
        let response_json = self.writers[0].query(&self.name, &query_json).await?;
        Ok(Answer { shape: "final_count".to_owned(), query_json, response_json })
    }
}

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

impl Run<'_> {
    /// Returns once everything that it committed is visible.
    async fn send_traffic(&self, workload: &Workload, progress: &ProgressBar) -> Result<Traffic> {
        let start_cpu_seconds = read_cpu_seconds();
        let (queries, feeds, nightly_load) = match *workload {
            Workload::Mix { query_count } => {
                start_phase(progress, "Querying", query_count as u64);
                let queries = run_queries(self.dataset, self.schedule_mix().take(query_count), progress);
                try_join!(self.finish_after(queries), self.run_background_feed(), async { Ok(None) })?
            }
            Workload::TimedMix { duration, .. } => {
                let timer = self.finish_after(self.wait_for_duration(duration, progress)).map(|()| Ok(None));
                try_join!(self.run_background_queries(), self.run_background_feed(), timer)?
            }
            Workload::Dashboard { query_count, distinct_count } => {
                start_phase(progress, "Querying", query_count as u64);
                let distinct_queries: Vec<MixQuery> = self.mix.clone().take(distinct_count).collect();
                let due_time = Instant::now();
                let arrivals = distinct_queries.into_iter().cycle().take(query_count).map(|query| (query, due_time));
                let queries = run_queries(self.dataset, stream::iter(arrivals), progress);
                try_join!(self.finish_after(queries), self.run_background_feed(), async { Ok(None) })?
            }
            Workload::Ingest { ref formats, event_count, concurrency } => {
                let feeds = self.ingest_formats(formats, event_count, concurrency, progress);
                try_join!(self.run_background_queries(), self.finish_after(feeds), async { Ok(None) })?
            }
            Workload::Evening { concurrency } => {
                let sent_count = self.earlier_extent.get_next_batch_index();
                let batch_count = self.dataset.generator.day_batch_count().saturating_sub(sent_count);
                let event_count = batch_count * self.dataset.get_config().live_batch_size as u64;
                let formats = Vec::from_iter((batch_count > 0).then_some(self.options.live_encoding.format));
                (QueryLog::default(), self.ingest_formats(&formats, event_count, concurrency, progress).await?, None)
            }
            Workload::Nightly { event_count, has_expiry, swap_timeout } => {
                let load = self.finish_after(async {
                    let load = self.run_night(event_count, has_expiry, progress).await?;
                    Ok(Some(self.wait_for_swaps(load, swap_timeout.unwrap_or(Duration::MAX), progress).await))
                });
                try_join!(self.run_background_queries(), self.run_background_feed(), load)?
            }
        };
        let (elapsed_seconds, cpu_seconds) =
            (self.start_time.elapsed().as_secs_f64(), read_cpu_seconds() - start_cpu_seconds);
        self.dataset.record_commits().await?;
        Ok(Traffic { queries, feeds, nightly_load, elapsed_seconds, cpu_seconds })
    }

    async fn finish_after<T>(&self, work: impl Future<Output = T>) -> T {
        let outcome = work.await;
        self.end_time.send_replace(Some(Instant::now()));
        outcome
    }

    async fn wait_for_duration(&self, duration: Duration, progress: &ProgressBar) {
        start_phase(progress, "Running", duration.as_secs());
        for second in 1..=duration.as_secs() {
            tokio::time::sleep_until(self.start_time + Duration::from_secs(second)).await;
            progress.inc(1);
        }
        tokio::time::sleep_until(self.start_time + duration).await;
    }

    /// Returns the time at which the workload's own traffic ended.
    async fn wait_until_finished(&self) -> Instant {
        let mut end_time = self.end_time.subscribe();
        end_time.wait_for(Option::is_some).await.ok().and_then(|time| *time).expect("the run holds the sender")
    }

    fn schedule_mix(&self) -> impl Stream<Item = (MixQuery, Instant)> {
        let query_rate = if self.shard.index == 0 { self.options.query_rate } else { 0.0 };
        schedule_randomly(self.mix.clone(), query_rate, self.options.seed)
    }

    async fn run_background_queries(&self) -> Result<QueryLog> {
        let arrivals = self.schedule_mix().take_until(self.wait_until_finished());
        run_queries(self.dataset, arrivals, &ProgressBar::hidden()).await
    }

    async fn run_background_feed(&self) -> Result<Vec<Feed>> {
        let batch_rate = self.options.live_rate / self.dataset.get_config().live_batch_size as f64;
        if batch_rate == 0.0 {
            return Ok(Vec::new());
        }
        let sender = self.create_sender(self.earlier_extent.get_next_batch_index(), self.options.live_encoding);
        Ok(vec![sender.send_on_schedule(batch_rate, self.start_time, self.wait_until_finished().shared()).await?])
    }

    fn create_sender(&self, base_index: u64, encoding: BodyEncoding) -> FeedSender<'_> {
        let range = BatchRange { base_index, shard: self.shard, batch_count: 0 };
        FeedSender { dataset: self.dataset, range, encoding }
    }

    async fn ingest_formats(
        &self,
        formats: &[Format],
        event_count: u64,
        concurrency: usize,
        progress: &ProgressBar,
    ) -> Result<Vec<Feed>> {
        let batch_count = event_count.div_ceil(self.dataset.get_config().live_batch_size as u64);
        start_phase(progress, "Ingesting", batch_count * formats.len() as u64);
        let (mut feeds, mut base_index) = (Vec::new(), self.earlier_extent.get_next_batch_index());
        for &format in formats {
            let sender = self.create_sender(base_index, BodyEncoding { format, ..self.options.live_encoding });
            let schedule = stream::repeat(None).take(batch_count as usize).inspect(|_| progress.inc(1));
            let feed =
                sender.send_batches(schedule, concurrency, RESERVED_BATCHES_PER_REQUEST * concurrency as u64).await?;
            base_index = feed.range.get_end_index();
            feeds.push(feed);
        }
        Ok(feeds)
    }

    async fn run_night(&self, event_count: u64, has_expiry: bool, progress: &ProgressBar) -> Result<LoadReport> {
        let BenchDataset { name, generator, load_client, .. } = self.dataset;
        self.dataset.reserve(|extent| extent.nightly_event_counts.push(event_count)).await?;
        let mut load = load_nightly_file(load_client, name, generator, event_count, progress).await?;
        if has_expiry {
            let day_count = self.earlier_extent.bulk.expired_day_count + 1;
            let filter = create_expiry_filter(generator, day_count)?;
            self.dataset.reserve(|extent| extent.expired_day_count = day_count).await?;
            load.expiry_sequence = Some(load_client.delete_events(name, &filter).await?.sequence);
        }
        Ok(load)
    }

    /// Adds the time of the swaps to `load`, if they end within `timeout`.
    async fn wait_for_swaps(&self, load: LoadReport, timeout: Duration, progress: &ProgressBar) -> LoadReport {
        progress.set_prefix("Swapping");
        let (start_time, sequence) = (Instant::now(), load.expiry_sequence.unwrap_or(load.sequence));
        let swaps = async {
            for client in &self.dataset.readers {
                while is_swap_pending(client, sequence).await {
                    tokio::time::sleep(SWAP_POLL_INTERVAL).await;
                }
            }
            start_time.elapsed().as_secs_f64()
        };
        match tokio::time::timeout(timeout, swaps).await {
            Ok(seconds) => LoadReport { compaction_seconds: Some(seconds), ..load },
            Err(_) => LoadReport { unfinished_swap_seconds: Some(timeout.as_secs_f64()), ..load },
        }
    }
}

/// Returns whether the node of `client` has yet to see the commit `sequence`, or to swap a base. One that is down has not.
async fn is_swap_pending(client: &Client, sequence: u64) -> bool {
    let read_gauge = async |name| client.read_gauge(name).await.ok().flatten();
    read_gauge("userseq_snapshot").await.is_some_and(|snapshot| snapshot < sequence as f64)
        || read_gauge("userseq_pending_swaps").await.is_some_and(|store_count| store_count > 0.0)
}
