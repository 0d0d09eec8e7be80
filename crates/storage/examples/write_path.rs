//! Measures the CPU time and the bytes of each stage of the write path, for one replica on one thread.
//!
//! ```text
//! write_path load FILE...                 a bulk load of the files into 16 stores
//! write_path live RATE SECONDS [CONFIG]   a live feed of RATE events/s into one store, a nightly load and its swap;
//!                                         CONFIG is the generator's JSON configuration
//! write_path bot ROWS VALUES              two loads of one user's rows of one timestamp, with VALUES distinct values
//! ```
//!
//! Files are written below `TMPDIR`. `IDS=generated` replaces the event ids by those of files and live batches without
//! any, and `IDS=kafka` gives live rows those of 16 Kafka partitions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::time::{ClockId, clock_gettime};
use userseq_formats::{Input, ReadOptions, infer_schema, take_slice_batches};
use userseq_generator::{Config, Generator};
use userseq_model::{
    Event, EventBatch, GeneratedId, HashRange, Id, IdColumn, OwnedId, PropertyType, Schema, Sequence, SourceId, Value,
};
use userseq_storage::{Disk, LocalDisk, Slice, Store, StoreOptions};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PARTITION_COUNT: usize = 16;
const BATCHES_PER_SEGMENT: usize = 2;
const FLUSH_INTERVAL_EPOCHS: u64 = 60;

/// The CPU time of each stage, in order of first use.
#[derive(Default)]
struct Stages(Vec<(&'static str, Duration)>);

impl Stages {
    fn measure<T>(&mut self, name: &'static str, run: impl FnOnce() -> T) -> T {
        let read_clock = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let start = read_clock();
        let result = run();
        let elapsed = read_clock() - start;
        match self.0.iter_mut().find(|stage| stage.0 == name) {
            Some(stage) => stage.1 += elapsed,
            None => self.0.push((name, elapsed)),
        }
        result
    }

    /// Prints and resets the times.
    fn report(&mut self, event_count: u64) {
        let total = ("total", self.0.iter().map(|stage| stage.1).sum());
        let format_stage =
            |(name, time): (_, Duration)| format!("{name} {:.1}", time.as_nanos() as f64 / event_count as f64);
        println!("ns/event: {}", Vec::from_iter(self.0.drain(..).chain([total]).map(format_stage)).join(", "));
    }
}

/// Replaces the event ids of `batch` if `IDS` is set. `create_id` gets its value and the index of a row.
fn replace_ids(mut batch: EventBatch, create_id: impl Fn(&str, u64) -> GeneratedId) -> EventBatch {
    if let Ok(mode) = std::env::var("IDS") {
        batch.event_ids = IdColumn::default();
        (0..batch.len() as u64).for_each(|row| batch.event_ids.push(Id::Generated(create_id(&mode, row))));
    }
    batch
}

fn assign_file_ids(batch: EventBatch, file_index: u64, first_row: u64) -> EventBatch {
    let source = SourceId::from_parts(&[b"file", &file_index.to_le_bytes()]);
    replace_ids(batch, |_, row| GeneratedId::from_position(source, first_row + row))
}

fn assign_live_ids(batch: EventBatch, batch_index: u64) -> EventBatch {
    let create_source = |index: u64| SourceId::from_parts(&[b"live", &index.to_le_bytes()]);
    let first_row = batch_index * batch.len() as u64;
    replace_ids(batch, |mode, row| match mode {
        "kafka" => GeneratedId { source: create_source((first_row + row) % 16), number: (first_row + row) / 16 },
        _ => GeneratedId { source: create_source(batch_index), number: row },
    })
}

fn measure_load(disk: Arc<dyn Disk>, paths: &[String]) -> Result<()> {
    let inputs: Vec<Input> =
        paths.iter().map(|path| Input::open(path, &ReadOptions::default())).collect::<Result<_, _>>()?;
    let (schema, mut stages) = (infer_schema(&inputs)?, Stages::default());
    let mut staged_slices = vec![Vec::new(); PARTITION_COUNT];
    let batches = inputs.iter().map(|input| input.read_batches(&schema)).collect::<Result<Vec<_>, _>>()?;
    let mut batches = batches
        .into_iter()
        .zip(0..)
        .flat_map(|(batches, file_index)| {
            let mut row_count = 0;
            batches.map(move |batch| {
                let batch = assign_file_ids(batch?, file_index, row_count);
                row_count += batch.len() as u64;
                anyhow::Ok(batch)
            })
        })
        .peekable();
    loop {
        let part = stages.measure("read", || take_slice_batches(&mut batches))?;
        if part.is_empty() {
            break;
        }
        let slice = stages.measure("slice", || Slice::from_load_batches(&part))?;
        stages.measure("validate", || slice.validate(&schema))?;
        for (range, slices) in HashRange::FULL.split(PARTITION_COUNT).zip(&mut staged_slices) {
            let (cut, path) = (stages.measure("cut", || slice.cut(range))?, format!("{range}-{}", slices.len()));
            stages.measure("stage", || disk.write_atomic(&path, cut.as_bytes()))?;
            slices.push(stages.measure("stage", || anyhow::Ok(Slice::decode(disk.read(&path)?)?))?);
        }
    }
    let (mut event_count, mut disk_bytes) = (0, 0);
    for (range, slices) in HashRange::FULL.split(PARTITION_COUNT).zip(&staged_slices) {
        let store = Store::open(disk.clone(), &range.to_string(), range, StoreOptions::default())?;
        stages.measure("build", || store.apply_load(Sequence(1), store.prepare_load(&schema, slices)?))?;
        event_count += store.statistics().event_count;
        disk_bytes += store.statistics().disk_bytes;
    }
    stages.report(event_count);
    let staged_bytes: usize = staged_slices.iter().flatten().map(|slice| slice.as_bytes().len()).sum();
    let [stored, staged] = [disk_bytes, staged_bytes as u64].map(|bytes| bytes as f64 / event_count as f64);
    println!("{event_count} events; bytes/event: stored {stored:.2}, staged {staged:.2}");
    Ok(())
}

/// Counts each user once for every run of the newest snapshot that holds it.
fn count_stored_users(store: &Store) -> Result<usize> {
    let snapshot = store.snapshot(store.applied_sequence())?;
    Ok(snapshot.runs().iter().flat_map(|view| view.run().blocks()).map(|block| block.user_count).sum())
}

fn measure_live(disk: Arc<dyn Disk>, epoch_count: u64, generator: &Generator) -> Result<()> {
    let (schema, config, mut stages) = (generator.schema(), generator.config(), Stages::default());
    let store = Store::open(disk, "store", HashRange::FULL, StoreOptions::default())?;
    let parts = (0..generator.history_part_count())
        .map(|part| Slice::from_batches(&[assign_file_ids(generator.generate_history_part(part), part as u64, 0)]));
    store.apply_load(Sequence(1), store.prepare_load(&schema, &parts.collect::<Result<Vec<_>, _>>()?)?)?;
    let base = store.statistics();

    let batches_per_epoch = config.live_rate.div_ceil(config.live_batch_size as u64);
    let (mut layer_count_sum, mut user_count_sum, mut peak_memory_bytes, mut log_bytes) = (0, 0, 0, 0);
    let base_user_count = count_stored_users(&store)?;
    for epoch in 0..epoch_count {
        let indexes = epoch * batches_per_epoch..(epoch + 1) * batches_per_epoch;
        let batches: Vec<_> =
            indexes.map(|index| assign_live_ids(generator.generate_live_batch(index), index)).collect();
        let segments = batches.chunks(BATCHES_PER_SEGMENT).map(Slice::from_batches);
        let slices = stages.measure("slice", || segments.collect::<Result<Vec<_>, _>>())?;
        log_bytes += slices.iter().map(|slice| slice.as_bytes().len()).sum::<usize>();
        stages.measure("apply", || store.apply_live(Sequence(epoch + 2), &schema, &slices))?;
        store.set_floor(Sequence(epoch.saturating_sub(FLUSH_INTERVAL_EPOCHS)));
        while stages.measure("merge", || store.merge_deltas())? {}
        layer_count_sum += store.statistics().layer_count;
        user_count_sum += count_stored_users(&store)?;
        peak_memory_bytes = peak_memory_bytes.max(store.statistics().memory_bytes);
        if (epoch + 1) % FLUSH_INTERVAL_EPOCHS == 0 {
            stages.measure("flush", || store.flush())?;
        }
    }
    let live_event_count = epoch_count * batches_per_epoch * config.live_batch_size as u64;
    stages.report(live_event_count);
    store.set_floor(Sequence::MAX);
    store.flush()?;
    let end = store.statistics();
    // Small layers inflate the delta, so the amplification is relative to the size of an event in the base.
    let stored_bytes = base.disk_bytes as f64 / base.event_count as f64;
    let written_bytes = (end.written_bytes - base.written_bytes) as f64 / (end.event_count - base.event_count) as f64;
    println!(
        "bytes/event: base {stored_bytes:.2}, runs {written_bytes:.1}, log {:.1}; amplification of runs {:.2}; \
         mean layers {:.1}; mean runs per user {:.2}; peak unflushed {} MB",
        log_bytes as f64 / live_event_count as f64,
        written_bytes / stored_bytes,
        layer_count_sum as f64 / epoch_count as f64,
        user_count_sum as f64 / epoch_count as f64 / base_user_count as f64,
        peak_memory_bytes >> 20,
    );
    if std::env::var_os("IDS").is_none() {
        measure_nightly_load(&store, generator, live_event_count / 3)?;
    }
    store.compact()?;
    let end = store.statistics();
    println!("bytes/event after compaction: {:.2}", end.visible_bytes as f64 / end.event_count as f64);
    Ok(())
}

fn measure_nightly_load(store: &Store, generator: &Generator, event_count: u64) -> Result<()> {
    let (mut stages, sequence) = (Stages::default(), store.applied_sequence().next());
    let parts =
        (0..generator.nightly_part_count(event_count)).map(|part| generator.generate_nightly_part(event_count, part));
    let slices: Vec<Slice> = parts.map(|batch| Slice::from_batches(&[batch])).collect::<Result<_, _>>()?;
    let load = stages.measure("prepare", || store.prepare_load(&generator.schema(), &slices))?;
    stages.measure("commit", || store.apply_load(sequence, load))?;
    stages.report(event_count);
    let expected_count = store.snapshot(sequence)?.count_events()?;
    stages.measure("swap", || store.compact())?;
    stages.report(expected_count);
    ensure!(store.snapshot(sequence)?.count_events()? == expected_count, "the swap changed the event count");
    Ok(())
}

fn measure_bot(disk: Arc<dyn Disk>, row_count: u64, value_count: u64) -> Result<()> {
    const SLICE_ROWS: u64 = 100_000;
    let (schema, mut stages) = (Schema::with_properties([("bid", PropertyType::Integer)])?, Stages::default());
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(1),
        timestamp: 0,
        event_type: "impression".into(),
        event_id: OwnedId::Integer(index),
        properties: [("bid".into(), Value::Integer((index * 7_919 % value_count) as i64))].into(),
    };
    let create_slice = |first_row: u64| {
        let events = Vec::from_iter((first_row..row_count.min(first_row + SLICE_ROWS)).map(create_event));
        Slice::from_load_batches(&[assign_file_ids(EventBatch::from_events(&schema, &events), 0, first_row)])
    };
    let slices: Vec<Slice> = (0..row_count).step_by(SLICE_ROWS as usize).map(create_slice).collect::<Result<_, _>>()?;
    let store = Store::open(disk, "store", HashRange::FULL, StoreOptions::default())?;
    for (name, sequence) in [("load", 1), ("reload", 2)] {
        stages.measure(name, || store.apply_load(Sequence(sequence), store.prepare_load(&schema, &slices)?))?;
    }
    stages.measure("swap", || store.compact())?;
    stages.report(row_count);
    ensure!(store.snapshot(Sequence(2))?.count_events()? == row_count, "the reload changed the event count");
    Ok(())
}

fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(LocalDisk::open(directory.path())?);
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [mode, paths @ ..] if mode == "load" => measure_load(disk, paths),
        [mode, rate, seconds, config @ ..] if mode == "live" => {
            let config = config.first().map_or(Ok(Config::default()), |json| serde_json::from_str(json))?;
            measure_live(disk, seconds.parse()?, &Generator::new(Config { live_rate: rate.parse()?, ..config })?)
        }
        [mode, rows, values] if mode == "bot" => measure_bot(disk, rows.parse()?, values.parse()?),
        _ => {
            bail!("usage: write_path load FILE... | write_path live RATE SECONDS [CONFIG] | write_path bot ROWS VALUES")
        }
    }
}
