//! `userseq generate`, and the data options that it shares with `bench`.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rayon::prelude::*;
use serde_json::json;
use userseq_formats::{EventWriter, Format, WriteOptions};
use userseq_generator::{Config, Generator, IdStyle, Shape};
use userseq_model::{EventBatch, Timestamp, parse_duration, parse_timestamp};

use crate::output::print_json;
use crate::progress::start_bar;

const LIVE_FILE_EVENT_COUNT: u64 = 1_000_000;

/// The size and shape of generated data.
#[derive(Args)]
#[command(next_help_heading = "Data options")]
pub struct DataArguments {
    /// Five properties and large users, or an ad server's logs: 21 properties and mostly tiny users
    #[arg(long, value_name = "narrow|wide", default_value = "narrow")]
    shape: Shape,
    /// The number of events in the history, such as 300e6
    #[arg(long = "events", value_name = "COUNT", default_value_t = Config::default().event_count, value_parser = parse_count)]
    event_count: u64,
    /// Equal options and seeds give equal events on every machine
    #[arg(long, default_value_t = Config::default().seed)]
    seed: u64,
    /// The length of the history
    #[arg(long = "days", value_name = "COUNT", default_value_t = Config::default().day_count)]
    day_count: u32,
    /// The start of the history, in RFC 3339
    #[arg(long, value_name = "TIME", default_value = format_default_start(), value_parser = parse_timestamp)]
    start: Timestamp,
    /// The mean number of events of a user who is not a bot [default: 667; wide: 20]
    #[arg(long, value_name = "COUNT")]
    events_per_user: Option<u64>,
    /// The number of event types
    #[arg(long = "event-types", value_name = "COUNT", default_value_t = Config::default().event_type_count)]
    event_type_count: u32,
    /// The number of campaigns [default: 5000; wide: 200000]
    #[arg(long = "campaigns", value_name = "COUNT")]
    campaign_count: Option<u32>,
    /// The number of pages [default: 10000; wide: 50000]
    #[arg(long = "pages", value_name = "COUNT")]
    page_count: Option<u32>,
    /// The mean chance that a purchase follows a page view [default: 0.017; wide: 0.0017]
    #[arg(long, value_name = "SHARE")]
    purchase_rate: Option<f64>,
    /// The number of bots
    #[arg(long = "bots", value_name = "COUNT", default_value_t = Config::default().bot_count)]
    bot_count: u32,
    /// The number of events of each bot [default: 1/300 of the history, at most 10 million]
    #[arg(long = "bot-events", value_name = "COUNT", value_parser = parse_count)]
    bot_event_count: Option<u64>,
    /// How user ids and event ids are spelled [default: integer; wide: uuid]
    #[arg(long = "ids", value_name = "integer|text|uuid")]
    id_style: Option<IdStyle>,
    /// Give events the property request_id in place of an event_id. A benchmark declares it as the key
    #[arg(long = "declared-key")]
    has_key: bool,
    /// The resolution of timestamps [default: 1ms; wide: 1us]
    #[arg(long = "resolution", value_name = "DURATION", value_parser = parse_duration)]
    timestamp_resolution: Option<i64>,
    /// The share of live events that are up to 48 hours late
    #[arg(long, value_name = "SHARE", default_value_t = Config::default().late_share)]
    late_share: f64,
    /// The share of live events that repeat an earlier one
    #[arg(long, value_name = "SHARE", default_value_t = Config::default().duplicate_share)]
    duplicate_share: f64,
    /// The number of live events in a second of event time [default: 3750; `bench evening`: 1/800,000 of the history]
    #[arg(long, value_name = "RATE", value_parser = parse_count)]
    live_rate: Option<u64>,
    /// The number of events in a live batch
    #[arg(long, value_name = "COUNT", default_value_t = Config::default().live_batch_size)]
    live_batch_size: usize,
}

/// That of 1.2 trillion events to 1.5 million a second.
const HISTORY_TO_LIVE_RATE_RATIO: u64 = 800_000;

fn format_default_start() -> String {
    userseq_model::format_timestamp(Config::default().start)
}

/// Parses a whole number, which may have an exponent: `300e6` or `1.5e6`.
pub fn parse_count(text: &str) -> Result<u64> {
    const MAX_EXACT_FLOAT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
    let is_count = |number: &f64| number.fract() == 0.0 && (0.0..MAX_EXACT_FLOAT).contains(number);
    Ok(text.parse().ok().filter(is_count).context("expected a whole number, such as 5000 or 300e6")? as u64)
}

impl DataArguments {
    /// Like [`Self::create_config`], with a default live rate in proportion to the history.
    pub fn create_scaled_config(&self) -> Config {
        let live_rate = self.live_rate.unwrap_or(self.event_count.div_ceil(HISTORY_TO_LIVE_RATE_RATIO));
        Config { live_rate, ..self.create_config() }
    }

    pub fn create_config(&self) -> Config {
        let defaults = Config::from_shape(self.shape);
        Config {
            shape: self.shape,
            seed: self.seed,
            event_count: self.event_count,
            day_count: self.day_count,
            start: self.start,
            events_per_user: self.events_per_user.unwrap_or(defaults.events_per_user),
            event_type_count: self.event_type_count,
            campaign_count: self.campaign_count.unwrap_or(defaults.campaign_count),
            page_count: self.page_count.unwrap_or(defaults.page_count),
            purchase_rate: self.purchase_rate,
            bot_count: self.bot_count,
            bot_event_count: self.bot_event_count,
            has_key: self.has_key,
            id_style: self.id_style.unwrap_or(defaults.id_style),
            timestamp_resolution: self.timestamp_resolution.unwrap_or(defaults.timestamp_resolution),
            late_share: self.late_share,
            duplicate_share: self.duplicate_share,
            live_rate: self.live_rate.unwrap_or(defaults.live_rate),
            live_batch_size: self.live_batch_size,
        }
    }
}

#[derive(Args)]
pub struct GenerateArguments {
    /// The directory for the files, which have up to about a million events each; - writes one stream to standard output
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
    /// The format of the files
    #[arg(long, value_name = "parquet|arrow|csv|ndjson", default_value = "parquet")]
    file_format: Format,
    /// Write this many events of the live feed, in whole batches, instead of the history
    #[arg(long = "live", value_name = "COUNT", value_parser = parse_count, conflicts_with = "nightly_event_count")]
    live_event_count: Option<u64>,
    /// Write a nightly file of this many events, most of them also in the live feed, instead of the history
    #[arg(long = "nightly", value_name = "COUNT", value_parser = parse_count)]
    nightly_event_count: Option<u64>,
    /// Write only every Nth file, starting with file I (from 0), so that N machines can share the work
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = parse_shard)]
    shard: (usize, usize),
    #[command(flatten)]
    data: DataArguments,
}

pub fn parse_shard(text: &str) -> Result<(usize, usize)> {
    let (index, count) = text.split_once('/').context("expected I/N")?;
    let (index, count) = (index.parse()?, count.parse()?);
    ensure!(index < count, "I must be less than N");
    Ok((index, count))
}

/// The events that a run writes, as numbered parts.
struct Series<'a> {
    name: &'static str,
    part_count: usize,
    generate_part: Box<dyn Fn(usize) -> Vec<EventBatch> + Sync + 'a>,
}

impl GenerateArguments {
    pub fn run(self) -> Result<()> {
        let generator = Generator::new(self.data.create_config())?;
        let Series { name, part_count, generate_part } = self.select_series(&generator);
        let indexes: Vec<usize> = (self.shard.0..part_count).step_by(self.shard.1).collect();
        if self.output_directory == Path::new("-") {
            return self.write_events(&generator, io::stdout(), indexes.into_iter().flat_map(generate_part)).map(drop);
        }
        let directory = &self.output_directory;
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let progress = start_bar("Generating", indexes.len() as u64);
        let write_part = |&index: &usize| {
            let path = directory.join(format!("{name}-{index:05}.{}", self.file_format.extension()));
            let write_file = || self.write_events(&generator, File::create(&path)?, generate_part(index));
            write_file().with_context(|| format!("cannot write {}", path.display())).inspect(|_| progress.inc(1))
        };
        let event_count = indexes.par_iter().with_max_len(1).map(write_part).sum::<Result<u64>>()?;
        drop(progress);
        print_json(&json!({"file_count": indexes.len(), "event_count": event_count}))
    }

    fn select_series<'a>(&self, generator: &'a Generator) -> Series<'a> {
        if let Some(event_count) = self.live_event_count {
            let batch_size = generator.config().live_batch_size as u64;
            let (batch_count, per_part) =
                (event_count.div_ceil(batch_size), LIVE_FILE_EVENT_COUNT.div_ceil(batch_size));
            let generate_part = move |index| {
                let batch_indexes = (index as u64 * per_part..batch_count).take(per_part as usize);
                batch_indexes.map(|batch_index| generator.generate_live_batch(batch_index)).collect()
            };
            let part_count = batch_count.div_ceil(per_part) as usize;
            Series { name: "live", part_count, generate_part: Box::new(generate_part) }
        } else if let Some(event_count) = self.nightly_event_count {
            let generate_part = Box::new(move |index| vec![generator.generate_nightly_part(event_count, index)]);
            Series { name: "nightly", part_count: generator.nightly_part_count(event_count), generate_part }
        } else {
            let generate_part = Box::new(|index| vec![generator.generate_history_part(index)]);
            Series { name: "history", part_count: generator.history_part_count(), generate_part }
        }
    }

    /// Returns the number of events written.
    fn write_events(
        &self,
        generator: &Generator,
        output: impl Write + Send,
        batches: impl IntoIterator<Item = EventBatch>,
    ) -> Result<u64> {
        let (schema, mut event_count) = (generator.schema(), 0);
        let mut writer = EventWriter::new(BufWriter::new(output), self.file_format, &schema, WriteOptions::default())?;
        for batch in batches {
            writer.write(&batch)?;
            event_count += batch.len() as u64;
        }
        writer.finish()?.flush()?;
        Ok(event_count)
    }
}
