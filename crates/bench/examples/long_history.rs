//! Runs one store for each history length and window layout through simulated nights, and compares their writes, scans
//! and answers.
//!
//! ```text
//! long_history CONFIG NIGHTS DAYS:LAYOUT...
//! ```
//!
//! `CONFIG` is the JSON form of [`Parameters`]. `DAYS` is at least 60, which the queries reach. A `LAYOUT` is `single`, or
//! the days of a window, of a step and of the newest rows that stay open, and the blocks of a sealed run: `28/7/16/1`.
//! Each day has 24 live commits, which the queries follow. Its night loads the same events, expires a day and erases
//! users. Files are written below `TMPDIR`.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use userseq_bench::{Mix, MixKind, RangeEnd};
use userseq_engine::{Engine, Outcome, ScanControl, ScanRequest};
use userseq_generator::{Config, Generator, Shape};
use userseq_model::{
    DeletionFilter, HashRange, MICROS_PER_DAY, QueryResult, Schema, Sequence, Timestamp, format_timestamp,
};
use userseq_storage::{ColumnCache, LocalDisk, Slice, Store, StoreOptions, WindowLayout};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CACHE_BYTES: usize = 4 << 30;
const COMMITS_PER_DAY: u64 = 24;
/// Has no common divisor with the usual steps, so that queries meet each phase of a window.
const QUERY_INTERVAL_NIGHTS: u64 = 3;
const QUERIES_PER_NIGHT: usize = 20;
/// The queries of each night are timed in this many rounds.
const ROUND_COUNT: usize = 3;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    shape: Shape,
    /// Events per second.
    live_rate: u64,
    /// In 30 days.
    events_per_user: u64,
    /// The share of the users that each night erases.
    erased_share: f64,
    /// Divides the rows of a run and multiplies `erased_share`, so that a small store has an erased user in as large a
    /// share of its runs as a large one.
    scale: usize,
}

/// The sums over all nights.
#[derive(Default)]
struct Totals {
    day_bytes: u64,
    night_bytes: u64,
    mix_times: [Duration; ROUND_COUNT],
    week_times: [Duration; ROUND_COUNT],
    cold_week_bytes: u64,
    query_count: u32,
}

struct Candidate {
    name: String,
    day_count: u32,
    store: Store,
    cache: Arc<ColumnCache>,
    engine: Engine,
    totals: Totals,
}

impl Candidate {
    fn create(name: &str, disk: Arc<LocalDisk>, day_row_count: u64, scale: usize) -> Result<Self> {
        let (defaults, (day_count, layout_name)) = (StoreOptions::default(), name.split_once(':').context("no DAYS")?);
        // A production store has far more rows in a day than the default minimum.
        let layout = WindowLayout { min_rows: day_row_count as usize / 8, ..WindowLayout::default() };
        let window_layout = match Vec::from_iter(layout_name.split('/'))[..] {
            ["single"] => WindowLayout { min_rows: usize::MAX, ..layout },
            [window, step, open_length, block_count] => WindowLayout {
                window_length: window.parse()?,
                step_length: step.parse()?,
                open_length: open_length.parse()?,
                run_rows: block_count.parse::<usize>()? * defaults.block_rows / scale,
                ..layout
            },
            _ => bail!("unknown layout {layout_name:?}: expected `single` or WINDOW/STEP/OPEN/BLOCKS"),
        };
        let (cache, run_rows) = (Arc::new(ColumnCache::new(CACHE_BYTES)), defaults.run_rows / scale);
        let options = StoreOptions { window_layout, run_rows, column_cache: cache.clone(), ..defaults };
        let store = Store::open(disk, &name.replace(['/', ':'], "-"), HashRange::FULL, options)?;
        let (name, day_count) = (name.to_owned(), day_count.parse()?);
        Ok(Self { name, day_count, store, cache, engine: Engine::new(0), totals: Totals::default() })
    }

    fn get_next_sequence(&self) -> Sequence {
        self.store.applied_sequence().next()
    }

    fn release_history(&self) -> Result<()> {
        self.store.set_floor(self.store.applied_sequence());
        Ok(self.store.flush().map(drop)?)
    }

    fn run_day(&mut self, schema: &Schema, slices: &[Slice]) -> Result<()> {
        let start_bytes = self.store.statistics().written_bytes;
        for slice in slices.chunks(1) {
            self.store.apply_live(self.get_next_sequence(), schema, slice)?;
            self.release_history()?;
            while self.store.merge_deltas()? {}
        }
        self.totals.day_bytes += self.store.statistics().written_bytes - start_bytes;
        Ok(())
    }

    /// Commits a load, the expiry that is due at `now` and an erasure, and then does what a node does in the background.
    fn run_night(
        &mut self,
        schema: &Schema,
        slices: &[Slice],
        now: Timestamp,
        user_ids: &BTreeSet<String>,
    ) -> Result<()> {
        let (store, start_bytes) = (&self.store, self.store.statistics().written_bytes);
        store.apply_load(self.get_next_sequence(), store.prepare_load(schema, slices)?)?;
        store.merge_replaced_deltas(true)?;
        let cutoff = now - i64::from(self.day_count) * MICROS_PER_DAY;
        for filter in [DeletionFilter::Before(cutoff), DeletionFilter::Users(user_ids.clone())] {
            store.apply_deletion(self.get_next_sequence(), &Arc::new(filter))?;
        }
        store.flush()?;
        store.swap_base()?;
        store.purge(store.applied_sequence())?;
        self.release_history()?;
        self.totals.night_bytes += store.statistics().written_bytes - start_bytes;
        Ok(())
    }

    /// Returns the answer, and the CPU time that it took.
    fn run_query(&self, schema: &Schema, json: &str) -> Result<(QueryResult, Duration)> {
        let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (start_time, mut request) = (read_clock(), ScanRequest::new(rand::random(), json, schema)?);
        let inputs = [(self.store.snapshot(self.store.applied_sequence())?, HashRange::FULL)];
        loop {
            match request.finish(self.engine.scan(&request, &inputs, &ScanControl::new(CACHE_BYTES))?, 0)? {
                Outcome::Done { result, .. } => return Ok((result, read_clock() - start_time)),
                Outcome::NextRound(next_request) => request = next_request,
            }
        }
    }

    /// Runs `json` with an empty cache of columns.
    fn measure_cold_query(&mut self, schema: &Schema, json: &str) -> Result<()> {
        [0, CACHE_BYTES].into_iter().for_each(|capacity_bytes| self.cache.set_capacity(capacity_bytes));
        let start_bytes = self.cache.get_statistics().read_bytes;
        self.run_query(schema, json)?;
        self.totals.cold_week_bytes += self.cache.get_statistics().read_bytes - start_bytes;
        self.totals.query_count += 1;
        Ok(())
    }
}

fn run_in_parallel(candidates: &mut [Candidate], run: impl Fn(&mut Candidate) -> Result<()> + Sync) -> Result<()> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(candidates.iter_mut().map(|candidate| scope.spawn(|| run(candidate))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a store has panicked"))
    })
}

fn measure_queries(candidates: &mut [Candidate], generator: &Generator, seed: u64, now: i64) -> Result<()> {
    let (schema, mix) = (generator.schema(), Mix::new(MixKind::Analyst, seed, generator, false)?);
    let mut queries = Vec::new();
    for query in mix.with_range_end(RangeEnd::Now, now).take(QUERIES_PER_NIGHT) {
        let mut week_query: serde_json::Value = serde_json::from_str(&query.json)?;
        week_query["from"] = format_timestamp(now - 7 * MICROS_PER_DAY).into();
        queries.push([query.json, week_query.to_string()]);
    }
    run_in_parallel(candidates, |candidate| {
        queries.iter().try_for_each(|[_, week_json]| candidate.measure_cold_query(&schema, week_json))?;
        queries.iter().flatten().try_for_each(|json| candidate.run_query(&schema, json).map(drop))
    })?;
    for (round, [json, week_json]) in (0..ROUND_COUNT).flat_map(|round| queries.iter().map(move |query| (round, query)))
    {
        let mut expected = None;
        for candidate in candidates.iter_mut() {
            let ((result, time), (week_result, week_time)) =
                (candidate.run_query(&schema, json)?, candidate.run_query(&schema, week_json)?);
            candidate.totals.mix_times[round] += time;
            candidate.totals.week_times[round] += week_time;
            let results = [result, week_result];
            let is_equal = *expected.get_or_insert_with(|| results.clone()) == results;
            ensure!(is_equal, "{} has another answer to {json}", candidate.name);
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [parameters, night_count, names @ ..] = &arguments[..] else {
        bail!("usage: long_history CONFIG NIGHTS DAYS:LAYOUT...");
    };
    let Parameters { shape, live_rate, events_per_user, erased_share, scale } =
        serde_json::from_str(parameters).context("CONFIG")?;
    let (night_count, day_row_count, directory) =
        (night_count.parse::<u64>()?, live_rate * 24 * 3600, tempfile::tempdir()?);
    let disk = Arc::new(LocalDisk::open(directory.path())?);
    let candidates = names.iter().map(|name| Candidate::create(name, disk.clone(), day_row_count, scale));
    let mut candidates = candidates.collect::<Result<Vec<_>>>()?;
    let day_count = candidates.iter().map(|candidate| candidate.day_count).max().context("no DAYS:LAYOUT")?;
    let generator = Generator::new(Config {
        day_count,
        live_rate,
        event_count: day_row_count * u64::from(day_count),
        events_per_user: events_per_user * u64::from(day_count) / 30,
        live_batch_size: (day_row_count / COMMITS_PER_DAY) as usize,
        ..Config::from_shape(shape)
    })?;

    let (schema, mut history, mut user_ids) = (generator.schema(), Vec::new(), BTreeSet::new());
    for batches in (0..generator.history_part_count()).map(|index| generator.generate_history_batches(index)) {
        history.push(Slice::from_load_batches(&batches)?);
        let ids = batches.iter().flat_map(|batch| (0..batch.len()).map(|row| batch.user_ids.get(row)));
        user_ids.extend(HashSet::<_>::from_iter(ids).into_iter().map(|id| id.to_string()));
    }
    // One at a time, since each first stores the longest history.
    for candidate in &mut candidates {
        candidate.run_night(&schema, &history, generator.history_range().end, &BTreeSet::new())?;
        candidate.totals = Totals::default();
    }
    drop(history);

    let mut random = ChaCha8Rng::seed_from_u64(0);
    for night in 1..=night_count {
        let batch_indexes = (night - 1) * COMMITS_PER_DAY..night * COMMITS_PER_DAY;
        let batches = Vec::from_iter(batch_indexes.map(|index| generator.generate_live_batch(index)));
        let slices = batches.chunks(1).map(Slice::from_batches).collect::<Result<Vec<_>, _>>()?;
        let now = generator.history_range().end + night as i64 * MICROS_PER_DAY;
        run_in_parallel(&mut candidates, |candidate| candidate.run_day(&schema, &slices))?;
        if night.is_multiple_of(QUERY_INTERVAL_NIGHTS) {
            measure_queries(&mut candidates, &generator, night, now)?;
        }
        let erased_ids = user_ids.iter().filter(|_| random.random_bool(erased_share * scale as f64)).cloned().collect();
        run_in_parallel(&mut candidates, |candidate| candidate.run_night(&schema, &slices, now, &erased_ids))?;
    }

    println!(
        "store | runs | bytes per event: stored; written by day; by night | ms per query: mix; 7 days | cold MB, 7 days"
    );
    for Candidate { name, store, totals, .. } in candidates {
        let divide_by_events = |byte_count: u64| byte_count as f64 / (night_count * day_row_count) as f64;
        let divide_by_queries = |sum: f64| sum / f64::from(totals.query_count.max(1));
        let to_milliseconds = |time: Duration| divide_by_queries(time.as_secs_f64() * 1e3);
        println!(
            "{name} | {} | {:.1}; {:.0}; {:.0} | {:.2?}; {:.2?} | {:.1}",
            store.statistics().run_count,
            store.statistics().disk_bytes as f64 / store.statistics().event_count as f64,
            divide_by_events(totals.day_bytes),
            divide_by_events(totals.night_bytes),
            totals.mix_times.map(to_milliseconds),
            totals.week_times.map(to_milliseconds),
            divide_by_queries(totals.cold_week_bytes as f64 / 1e6),
        );
    }
    Ok(())
}
