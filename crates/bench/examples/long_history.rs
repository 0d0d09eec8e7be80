//! Runs one store for each window layout through simulated nights, and compares their writes, scans and answers.
//!
//! ```text
//! long_history CONFIG NIGHTS ERASURE_INTERVAL LAYOUT...
//! ```
//!
//! `CONFIG` has the generator's JSON fields `shape`, `day_count`, `live_rate` and `events_per_user`, the last for 30 days.
//! A `LAYOUT` is `single`, or the days of a window, of a step and of the newest rows that stay open, such as `28/7/16`.
//! Each day has 24 live commits. Its night loads the same events, expires a day and, once in `ERASURE_INTERVAL` nights,
//! erases some users; with 0, never. Files are written below `TMPDIR`.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::time::{ClockId, clock_gettime};
use userseq_bench::{Mix, MixKind, RangeEnd};
use userseq_engine::{Engine, Outcome, ScanControl, ScanRequest};
use userseq_generator::{Config, Generator, Shape};
use userseq_model::{DeletionFilter, HashRange, MICROS_PER_DAY, QueryResult, Schema, Sequence, format_timestamp};
use userseq_storage::{ColumnCache, LocalDisk, Slice, Store, StoreOptions, WindowLayout};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CACHE_BYTES: usize = 4 << 30;
const COMMITS_PER_DAY: u64 = 24;
/// Has no common divisor with the usual steps, so that queries meet each phase of a window.
const QUERY_INTERVAL_NIGHTS: u64 = 3;
const QUERIES_PER_NIGHT: usize = 20;
/// Enough to have a user in every file, as a night's erasures do at production's scale.
const ERASED_USER_COUNT: usize = 10;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Parameters {
    shape: Shape,
    day_count: u32,
    live_rate: u64,
    events_per_user: u64,
}

/// The sums over all nights.
#[derive(Default)]
struct Totals {
    day_bytes: u64,
    night_bytes: u64,
    mix_time: Duration,
    week_time: Duration,
    cold_week_bytes: u64,
    query_count: u32,
}

struct Candidate {
    name: String,
    store: Store,
    cache: Arc<ColumnCache>,
    engine: Engine,
    totals: Totals,
}

impl Candidate {
    fn create(name: &str, disk: Arc<LocalDisk>, day_row_count: u64) -> Result<Self> {
        // A production store has far more rows in a day than the default minimum.
        let layout = WindowLayout { min_rows: day_row_count as usize / 8, ..WindowLayout::default() };
        let window_layout = match Vec::from_iter(name.split('/'))[..] {
            ["single"] => WindowLayout { min_rows: usize::MAX, ..layout },
            [window, step, open_length] => WindowLayout {
                window_length: window.parse()?,
                step_length: step.parse()?,
                open_length: open_length.parse()?,
                min_history_length: 0,
                ..layout
            },
            _ => bail!("unknown layout {name:?}: expected `single` or WINDOW/STEP/OPEN"),
        };
        let cache = Arc::new(ColumnCache::new(CACHE_BYTES));
        let options = StoreOptions { window_layout, column_cache: cache.clone(), ..StoreOptions::default() };
        let store = Store::open(disk, &name.replace('/', "-"), HashRange::FULL, options)?;
        Ok(Self { name: name.to_owned(), store, cache, engine: Engine::new(0), totals: Totals::default() })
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

    /// Commits a load and `deletions`, and then does what a node does in the background.
    fn run_night(&mut self, schema: &Schema, slices: &[Slice], deletions: &[Arc<DeletionFilter>]) -> Result<()> {
        let (store, start_bytes) = (&self.store, self.store.statistics().written_bytes);
        store.apply_load(self.get_next_sequence(), store.prepare_load(schema, slices)?)?;
        deletions.iter().try_for_each(|filter| store.apply_deletion(self.get_next_sequence(), filter))?;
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

    /// Runs `week_json` with an empty cache, and then it and `json` warm. Returns both answers.
    fn measure_query(&mut self, schema: &Schema, json: &str, week_json: &str) -> Result<[QueryResult; 2]> {
        [0, CACHE_BYTES].into_iter().for_each(|capacity_bytes| self.cache.set_capacity(capacity_bytes));
        let start_bytes = self.cache.get_statistics().read_bytes;
        self.run_query(schema, week_json)?;
        self.totals.cold_week_bytes += self.cache.get_statistics().read_bytes - start_bytes;
        let (week_result, week_time) = self.run_query(schema, week_json)?;
        self.run_query(schema, json)?;
        let (result, time) = self.run_query(schema, json)?;
        self.totals.week_time += week_time;
        self.totals.mix_time += time;
        self.totals.query_count += 1;
        Ok([result, week_result])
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
    for query in mix.with_range_end(RangeEnd::Now, now).take(QUERIES_PER_NIGHT) {
        let mut week_query: serde_json::Value = serde_json::from_str(&query.json)?;
        week_query["from"] = format_timestamp(now - 7 * MICROS_PER_DAY).into();
        let mut expected = None;
        for candidate in candidates.iter_mut() {
            let results = candidate.measure_query(&schema, &query.json, &week_query.to_string())?;
            let is_equal = *expected.get_or_insert_with(|| results.clone()) == results;
            ensure!(is_equal, "layout {} has another answer to {}", candidate.name, query.json);
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [parameters, night_count, erasure_interval, layouts @ ..] = &arguments[..] else {
        bail!("usage: long_history CONFIG NIGHTS ERASURE_INTERVAL LAYOUT...");
    };
    let Parameters { shape, day_count, live_rate, events_per_user } =
        serde_json::from_str(parameters).context("CONFIG")?;
    let (night_count, erasure_interval): (u64, u64) = (night_count.parse()?, erasure_interval.parse()?);
    let day_row_count = live_rate * 24 * 3600;
    let config = Config {
        day_count,
        live_rate,
        event_count: day_row_count * u64::from(day_count),
        events_per_user: events_per_user * u64::from(day_count) / 30,
        live_batch_size: (day_row_count / COMMITS_PER_DAY) as usize,
        ..Config::from_shape(shape)
    };
    let (generator, directory) = (Generator::new(config)?, tempfile::tempdir()?);
    let (schema, disk) = (generator.schema(), Arc::new(LocalDisk::open(directory.path())?));
    let candidates = layouts.iter().map(|name| Candidate::create(name, disk.clone(), day_row_count));
    let mut candidates = candidates.collect::<Result<Vec<_>>>()?;

    let encode_part = |index| Slice::from_load_batches(&generator.generate_history_batches(index));
    let history = (0..generator.history_part_count()).map(encode_part).collect::<Result<Vec<_>, _>>()?;
    run_in_parallel(&mut candidates, |candidate| candidate.run_night(&schema, &history, &[]))?;
    drop(history);
    candidates.iter_mut().for_each(|candidate| candidate.totals = Totals::default());

    for night in 1..=night_count {
        let batch_indexes = (night - 1) * COMMITS_PER_DAY..night * COMMITS_PER_DAY;
        let batches = Vec::from_iter(batch_indexes.map(|index| generator.generate_live_batch(index)));
        let slices = batches.chunks(1).map(Slice::from_batches).collect::<Result<Vec<_>, _>>()?;
        let elapsed_time = night as i64 * MICROS_PER_DAY;
        let mut deletions = vec![Arc::new(DeletionFilter::Before(generator.history_range().start + elapsed_time))];
        if night.is_multiple_of(erasure_interval) {
            let events = batches[0].iter_events().take(ERASED_USER_COUNT);
            deletions.push(Arc::new(DeletionFilter::Users(events.map(|it| it.user_id.as_id().to_string()).collect())));
        }
        run_in_parallel(&mut candidates, |candidate| {
            candidate.run_day(&schema, &slices)?;
            candidate.run_night(&schema, &slices, &deletions)
        })?;
        if night.is_multiple_of(QUERY_INTERVAL_NIGHTS) {
            measure_queries(&mut candidates, &generator, night, generator.history_range().end + elapsed_time)?;
        }
    }

    println!(
        "layout | bytes per event: stored; written by day; by night | ms per query: mix; 7 days | cold MB, 7 days"
    );
    for Candidate { name, store, totals, .. } in candidates {
        let divide_by_events = |byte_count: u64| byte_count as f64 / (night_count * day_row_count) as f64;
        let divide_by_queries = |sum: f64| sum / f64::from(totals.query_count.max(1));
        println!(
            "{name} | {:.1}; {:.0}; {:.0} | {:.2}; {:.2} | {:.1}",
            store.statistics().disk_bytes as f64 / store.statistics().event_count as f64,
            divide_by_events(totals.day_bytes),
            divide_by_events(totals.night_bytes),
            divide_by_queries(totals.mix_time.as_secs_f64() * 1e3),
            divide_by_queries(totals.week_time.as_secs_f64() * 1e3),
            divide_by_queries(totals.cold_week_bytes as f64 / 1e6),
        );
    }
    Ok(())
}
