//! Measures single-threaded read speed: `cargo run --release -p userseq-formats --example read_speed -- FILE`.
//!
//! Reads the file, then its first rows again as 1,000-event request bodies of each format.

use std::time::Instant;

use bytes::Bytes;
use userseq_formats::{Format, Input, ReadOptions, WriteOptions, encode_batches, infer_schema, read_body};
use userseq_model::EventBatch;

/// The allocator of the `userseq` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BODY_EVENT_COUNT: usize = 1000;
const MAX_BODY_COUNT: usize = 100;
const REPEAT_COUNT: usize = 5;

fn main() -> anyhow::Result<()> {
    let path = std::env::args().nth(1).ok_or_else(|| anyhow::anyhow!("usage: read_speed FILE"))?;
    let input = Input::open(&path, &ReadOptions::default())?;
    let start = Instant::now();
    let schema = infer_schema(std::slice::from_ref(&input))?;
    println!("schema inference: {:.2?} on all cores", start.elapsed());
    report_speed(&path, || input.read_batches(&schema)?.map(|batch| Ok(batch?.len())).sum())?;

    let first_batch = input.read_batches(&schema)?.next().transpose()?.unwrap_or_default();
    let events: Vec<_> = first_batch.iter_events().take(BODY_EVENT_COUNT * MAX_BODY_COUNT).collect();
    for format in Format::ALL {
        let encode = |events| {
            encode_batches(&[EventBatch::from_events(&schema, events)], format, &schema, WriteOptions::default())
        };
        let bodies = events
            .chunks(BODY_EVENT_COUNT)
            .map(|events| encode(events).map(Bytes::from))
            .collect::<Result<Vec<_>, _>>()?;
        report_speed(&format!("{} bodies", format.extension()), || {
            bodies.iter().try_for_each(|body| read_body(body.clone(), format, &schema).map(drop))?;
            Ok(events.len())
        })?;
    }
    Ok(())
}

/// Prints the time per event of each run of `read`, which returns its event count.
fn report_speed(label: &str, read: impl Fn() -> anyhow::Result<usize>) -> anyhow::Result<()> {
    print!("{label}, ns per event:");
    for _ in 0..REPEAT_COUNT {
        let start = Instant::now();
        let event_count = read()?;
        print!(" {:.1}", start.elapsed().as_secs_f64() * 1e9 / event_count as f64);
    }
    println!();
    Ok(())
}
