//! `userseq bench`, `userseq bench-verify` and `userseq bench-report`.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use indicatif::ProgressBar;
use serde_json::json;
use userseq_bench::{
    BenchDataset, BodyEncoding, Evidence, FeedShard, Mix, MixKind, PartialCheck, RangeEnd, Report, RunOptions, Target,
    Verification, Verifier, Workload, verify_evidence,
};
use userseq_formats::Format;
use userseq_generator::{Config, Generator};
use userseq_model::{Timestamp, parse_timestamp};

use super::generate::{DataArguments, parse_count, parse_shard};
use crate::connection::{ClientArguments, parse_duration, read_token};
use crate::output::{OutputFormat, print_json, print_text};
use crate::progress::start_bar;
use crate::render::{render_feeds, render_load, render_report, render_verification};

const DASHBOARD_QUERY_COUNT: usize = 600;
const MIX_QUERY_COUNT: usize = 3_000;
/// A nightly file is one day of a 30-day history.
const HISTORY_TO_NIGHTLY_RATIO: u64 = 30;

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    /// The analyst mix, open loop, with the live feed on
    Mix,
    /// Many queries at once, few of them distinct, with the live feed on
    Dashboard,
    /// Live batches as fast as they are acknowledged, in each format, with the analyst mix on
    Ingest,
    /// A nightly load and the base swap, with the analyst mix and the live feed on
    Nightly,
    /// Only send the first day of the live feed, as fast as it is acknowledged
    Evening,
    /// Only load the dataset, as the other modes do if it is missing
    Load,
    /// Only print the queries of the mix, one to a line. It needs no cluster
    List,
}

#[derive(Args)]
pub struct BenchArguments {
    /// What to measure
    #[arg(value_enum, default_value = "mix")]
    mode: Mode,
    /// The dataset. The data options apply only when it is created; NAME_state records them
    #[arg(long, value_name = "NAME", default_value = "bench")]
    dataset: String,
    /// Use a dataset that was loaded from `userseq generate` with the same data options
    #[arg(long)]
    already_loaded: bool,
    /// Ten common shapes; the same with one advertiser in half of them; or random steps and options
    #[arg(long, value_name = "analyst|advertiser|random", default_value = "analyst")]
    mix: MixKind,
    /// Whether ranges end where the live feed is (in list mode, after its first day), or anywhere in the history
    #[arg(long, value_name = "now|random", default_value = "now")]
    range_end: RangeEnd,
    /// Queries a second, on average; 0 sends none
    #[arg(long = "rate", value_name = "RATE", default_value = "10", value_parser = parse_rate)]
    query_rate: f64,
    /// The number of queries [default: 3000 in mix mode, 600 in dashboard mode]
    #[arg(long = "queries", value_name = "COUNT")]
    query_count: Option<usize>,
    /// In mix mode, send queries and the feed for this long, such as 10m. In nightly mode, wait at most this long for
    /// the swaps
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, conflicts_with = "query_count")]
    duration: Option<Duration>,
    /// Start the traffic at this time, such as 2026-11-01T12:00:00Z
    #[arg(long = "start-at", value_name = "TIME", value_parser = parse_timestamp)]
    start_time: Option<Timestamp>,
    /// Send the Ith of N shares of the feed (from 0), beside N-1 drivers with the same options. Only driver 0 queries
    #[arg(long, value_name = "I/N", value_parser = parse_shard, requires_all = ["duration", "start_time", "evidence"])]
    feed_shard: Option<(usize, usize)>,
    /// The number of distinct queries in dashboard mode
    #[arg(long = "distinct-queries", value_name = "COUNT", default_value = "30")]
    distinct_count: NonZeroUsize,
    /// Seeds the queries and their arrival times [default: random, and printed]
    #[arg(long, value_name = "SEED")]
    query_seed: Option<u64>,
    /// Live events a second; 0 sends none [default: the dataset's --live-rate]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    feed_rate: Option<f64>,
    /// The formats of live batches. Ingest mode measures each; the other modes use the first
    #[arg(long, value_name = "FORMAT,...", value_delimiter = ',', default_value = "arrow,ndjson,csv,parquet")]
    feed_formats: Vec<Format>,
    /// Compress live batches with zstd
    #[arg(long = "compress-feed")]
    is_feed_compressed: bool,
    /// The number of events sent in each format in ingest mode
    #[arg(long = "ingest-events", value_name = "COUNT", default_value = "10e6", value_parser = parse_count)]
    ingest_event_count: u64,
    /// The number of batches in flight in ingest and evening mode
    #[arg(long, value_name = "COUNT", default_value = "128")]
    concurrency: NonZeroUsize,
    /// The number of events in the nightly file [default: a thirtieth of the history]
    #[arg(long = "nightly-events", value_name = "COUNT", value_parser = parse_count)]
    nightly_event_count: Option<u64>,
    /// In nightly mode, also erase the oldest day of the history
    #[arg(long = "expire")]
    has_expiry: bool,
    /// Bypass every cache of results
    #[arg(long)]
    no_cache: bool,
    /// Skip the comparison with the reference engine
    #[arg(long)]
    no_verify: bool,
    /// Save the commits and the sampled answers for `bench-verify`, instead of checking them now
    #[arg(long, value_name = "FILE", conflicts_with = "no_verify")]
    evidence: Option<PathBuf>,
    /// Save the start and the duration of every request, as CSV
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    #[command(flatten)]
    data: DataArguments,
}

fn parse_rate(text: &str) -> Result<f64> {
    let rate: f64 = text.parse()?;
    ensure!(rate == 0.0 || (1e-3..1e10).contains(&rate), "expected 0, or a rate from 0.001 to 1e10");
    Ok(rate)
}

impl BenchArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let seed = self.query_seed.unwrap_or_else(|| rand::random::<u32>().into());
        if let Mode::List = self.mode {
            let generator = Generator::new(self.data.create_config())?;
            let mix = Mix::new(self.mix, seed, &generator, !self.no_cache)?
                .with_range_end(self.range_end, generator.get_feed_time(generator.day_batch_count()));
            let queries = mix.take(self.query_count.unwrap_or(MIX_QUERY_COUNT));
            return print_text(String::from_iter(queries.map(|query| query.json + "\n")));
        }
        ensure!(
            self.duration.is_none() || matches!(self.mode, Mode::Mix | Mode::Nightly),
            "--duration applies only to mix and nightly mode"
        );
        let urls = arguments.get_urls()?.to_vec();
        let target = Target { urls, token: read_token(), dataset: self.dataset.clone(), start_time: self.start_time };
        let is_evening = matches!(self.mode, Mode::Evening);
        let new_config = if is_evening { self.data.create_scaled_config() } else { self.data.create_config() };
        let dataset = BenchDataset::open(&target, new_config, self.already_loaded).await?;
        let progress = start_bar("Preparing", 0);
        let history_load = dataset.prepare(&progress).await?;
        let config = dataset.get_config();
        let options = RunOptions {
            seed,
            mix: self.mix,
            range_end: self.range_end,
            query_rate: self.query_rate,
            live_rate: self.feed_rate.unwrap_or(config.live_rate as f64),
            live_encoding: BodyEncoding { format: self.feed_formats[0], is_compressed: self.is_feed_compressed },
            is_cache_allowed: !self.no_cache,
        };
        let report = match self.create_workload(config) {
            Some(workload) => {
                let (report, evidence) = dataset.run(&workload, &options, &progress).await?;
                self.timeline.iter().try_for_each(|path| write_file(path, report.timeline.as_bytes()))?;
                Some(Report { verification: self.handle_evidence(evidence, &progress).await?, ..report })
            }
            None => None,
        };
        drop(progress);
        match arguments.format {
            OutputFormat::Json => print_json(
                &json!({"data": config, "history_load": history_load, "query_seed": options.seed, "run": report}),
            )?,
            OutputFormat::Table => {
                print_text(history_load.map(|load| render_load("History", &load)).unwrap_or_default())?;
                print_text(report.as_ref().map(|report| render_report(report, options.seed)).unwrap_or_default())?;
            }
        }
        report.and_then(|report| report.verification).as_ref().map_or(Ok(()), check_verification)
    }

    async fn handle_evidence(&self, evidence: Evidence, progress: &ProgressBar) -> Result<Option<Verification>> {
        if let Some(path) = &self.evidence {
            write_file(path, &serde_json::to_vec(&evidence)?)?;
        }
        if self.no_verify || self.evidence.is_some() {
            return Ok(None);
        }
        verify_in_background(evidence, progress.clone()).await.map(Some)
    }

    fn get_feed_shard(&self) -> FeedShard {
        self.feed_shard
            .map_or(FeedShard::WHOLE, |(index, count)| FeedShard { index: index as u64, count: count as u64 })
    }

    fn create_workload(&self, config: &Config) -> Option<Workload> {
        Some(match self.mode {
            Mode::Mix => match self.duration {
                Some(duration) => Workload::TimedMix { duration, shard: self.get_feed_shard() },
                None => Workload::Mix { query_count: self.query_count.unwrap_or(MIX_QUERY_COUNT) },
            },
            Mode::Dashboard => Workload::Dashboard {
                query_count: self.query_count.unwrap_or(DASHBOARD_QUERY_COUNT),
                distinct_count: self.distinct_count.get(),
            },
            Mode::Ingest => Workload::Ingest {
                formats: self.feed_formats.clone(),
                event_count: self.ingest_event_count,
                concurrency: self.concurrency.get(),
            },
            Mode::Nightly => Workload::Nightly {
                event_count: self.nightly_event_count.unwrap_or(config.event_count / HISTORY_TO_NIGHTLY_RATIO),
                has_expiry: self.has_expiry,
                swap_timeout: self.duration,
            },
            Mode::Evening => Workload::Evening { concurrency: self.concurrency.get() },
            Mode::Load | Mode::List => return None,
        })
    }
}

#[derive(Args)]
pub struct BenchVerifyArguments {
    /// Files that `bench --evidence` wrote in consecutive runs, in their order, for every driver of each
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Compare only a sample of this many answers of each run. Every event count is checked in any case
    #[arg(long = "answers", value_name = "COUNT")]
    answer_count: Option<usize>,
    /// Compare no answer of this shape. The reference holds every distinct path of all users in memory
    #[arg(long = "skip-shape", value_name = "NAME")]
    skipped_shapes: Vec<String>,
    /// Run the reference on only the Ith of N shares of the users (from 0), so that N machines can share the work
    #[arg(long, value_name = "I/N", value_parser = parse_shard, requires = "partial_output")]
    shard: Option<(usize, usize)>,
    /// Take the reference's results from these partial checks of the same runs
    #[arg(long = "merge", value_name = "FILE", num_args = 1.., conflicts_with = "shard")]
    partial_inputs: Vec<PathBuf>,
    /// Save the reference's results as a partial check, instead of comparing them
    #[arg(long = "save-partial", value_name = "FILE")]
    partial_output: Option<PathBuf>,
}

impl BenchVerifyArguments {
    pub fn run(self, arguments: &ClientArguments) -> Result<()> {
        let evidence = read_evidence(&self.files, self.answer_count.unwrap_or(usize::MAX), &self.skipped_shapes)?;
        let verifier = Verifier::new(&evidence)?;
        let check = self.compute_or_merge_checks(&verifier)?;
        if let Some(path) = &self.partial_output {
            return write_file(path, &check.encode());
        }
        let verification = verifier.compare_answers(check)?;
        match arguments.format {
            OutputFormat::Json => print_json(&json!(verification))?,
            OutputFormat::Table => print_text(render_verification(&verification))?,
        }
        check_verification(&verification)
    }

    fn compute_or_merge_checks(&self, verifier: &Verifier) -> Result<PartialCheck> {
        let read_check = |path| read_file(path, |bytes| Ok(PartialCheck::decode(bytes)?));
        let Some((first_path, other_paths)) = self.partial_inputs.split_first() else {
            let (part_index, part_count) = self.shard.unwrap_or((0, 1));
            return Ok(verifier.compute_part(part_index, part_count, &start_bar("Preparing", 0))?);
        };
        other_paths.iter().try_fold(read_check(first_path)?, |check, path| {
            check.merge(read_check(path)?).with_context(|| path.display().to_string())
        })
    }
}

#[derive(Args)]
pub struct BenchReportArguments {
    /// Files that `bench --evidence` wrote in consecutive runs, in their order, for every driver of each
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

impl BenchReportArguments {
    pub fn run(self, arguments: &ClientArguments) -> Result<()> {
        let feeds = read_evidence(&self.files, 0, &[])?.summarize_feeds();
        match arguments.format {
            OutputFormat::Json => print_json(&json!({"feeds": feeds})),
            OutputFormat::Table => print_text(render_feeds(&feeds)),
        }
    }
}

/// Merges the evidence in `paths`, of which there is at least one, keeping `answer_count` answers of each.
fn read_evidence(paths: &[PathBuf], answer_count: usize, skipped_shapes: &[String]) -> Result<Evidence> {
    let read_sample = |path, earlier: Option<&Evidence>| -> Result<Evidence> {
        let mut evidence: Evidence = read_file(path, |bytes| Ok(serde_json::from_slice(bytes)?))?;
        evidence.sample_answers(answer_count, skipped_shapes, earlier);
        Ok(evidence)
    };
    let mut evidence = read_sample(&paths[0], None)?;
    for path in &paths[1..] {
        evidence.append(read_sample(path, Some(&evidence))?).with_context(|| path.display().to_string())?;
    }
    Ok(evidence)
}

fn read_file<T>(path: &Path, decode: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
    let bytes = fs::read(path).map_err(anyhow::Error::from);
    bytes.and_then(|bytes| decode(&bytes)).with_context(|| format!("cannot read {}", path.display()))
}

fn write_file(path: &Path, bytes: &[u8]) -> Result<()> {
    fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

async fn verify_in_background(evidence: Evidence, progress: ProgressBar) -> Result<Verification> {
    Ok(tokio::task::spawn_blocking(move || verify_evidence(&evidence, &progress)).await??)
}

fn check_verification(verification: &Verification) -> Result<()> {
    let mismatch_count = verification.mismatches.len();
    ensure!(mismatch_count == 0, "the run is void: {mismatch_count} results differ from the reference");
    Ok(())
}
