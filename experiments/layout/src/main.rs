//! Builds the same events in two layouts, each compacted and with a delta, and times the kernels on all four.

mod dataset;
mod kernels;
mod layout;
mod packed;
mod per_type;
mod sequence;

use cpu_time::ThreadTime;
use rayon::prelude::*;

use dataset::User;
use kernels::Kernel;
use layout::{Block, Layout};
use per_type::PerTypeLayout;
use sequence::SequenceLayout;

/// About 670,000 events.
const BLOCK_USER_COUNT: usize = 1_000;
const REPEAT_COUNT: usize = 3;
const KERNELS: [Kernel; 6] = [
    Kernel::Funnel { window_days: 30 },
    Kernel::Funnel { window_days: 1 },
    Kernel::Retention,
    Kernel::Paths,
    Kernel::LastTouch,
    Kernel::Reach,
];

struct Variant {
    name: &'static str,
    byte_count: usize,
    run_kernel: Box<dyn Fn(Kernel) -> Vec<u64>>,
}

fn map_blocks<T: Send>(user_sizes: &[usize], convert: impl Fn(&[User]) -> T + Sync) -> Vec<T> {
    let generate_block = |(block_index, sizes): (usize, &[usize])| {
        let keys = (block_index * BLOCK_USER_COUNT) as u64..;
        convert(&keys.zip(sizes).map(|(key, size)| dataset::generate_user(key, *size)).collect::<Vec<_>>())
    };
    user_sizes.par_chunks(BLOCK_USER_COUNT).enumerate().map(generate_block).collect()
}

fn build_variant<L: Layout + 'static>(name: &'static str, user_sizes: &[usize], has_delta: bool) -> Variant {
    let blocks = map_blocks(user_sizes, |users| Block::<L>::build(users, has_delta));
    let byte_count = blocks.iter().map(Block::count_bytes).sum();
    Variant { name, byte_count, run_kernel: Box::new(move |kernel| kernel.run(&blocks)) }
}

/// Returns each variant's sorted thread CPU times in nanoseconds. Panics if two answers differ.
fn time_kernel(kernel: Kernel, variants: &[Variant]) -> Vec<Vec<u128>> {
    let expected = (variants[0].run_kernel)(kernel);
    let mut times = vec![Vec::new(); variants.len()];
    for _ in 0..REPEAT_COUNT {
        for (variant, times) in variants.iter().zip(&mut times) {
            let start = ThreadTime::now();
            let answer = (variant.run_kernel)(kernel);
            times.push(start.elapsed().as_nanos());
            assert!(answer == expected, "{kernel:?}: {} disagrees with {}", variant.name, variants[0].name);
        }
    }
    times.iter_mut().for_each(|times| times.sort_unstable());
    times
}

fn print_row(label: &str, cells: impl Iterator<Item = String>) {
    println!("| {label} | {} |", cells.collect::<Vec<_>>().join(" | "));
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let requested_count = std::env::args().nth(1).ok_or("usage: layout-experiment EVENT_COUNT")?.parse()?;
    let user_sizes = dataset::generate_user_sizes(requested_count);
    let count_events = |first_run_index: usize| -> f64 {
        let count_block = |users: &[User]| {
            users.iter().flat_map(|user| &user.events).filter(|event| event.run_index >= first_run_index).count()
        };
        map_blocks(&user_sizes, count_block).iter().sum::<usize>() as f64
    };
    let event_count = count_events(0);
    println!("{event_count} events, {} users, {:.1}% delta", user_sizes.len(), 100.0 * count_events(1) / event_count);

    let variants = [
        build_variant::<SequenceLayout>("sequence", &user_sizes, false),
        build_variant::<SequenceLayout>("sequence + delta", &user_sizes, true),
        build_variant::<PerTypeLayout>("per type", &user_sizes, false),
        build_variant::<PerTypeLayout>("per type + delta", &user_sizes, true),
    ];
    print_row("ns per event: median (range)", variants.iter().map(|variant| variant.name.to_owned()));
    print_row("---", variants.iter().map(|_| "---".to_owned()));
    for kernel in KERNELS {
        let format_times = |times: Vec<u128>| {
            let [min, median, max] =
                [0, REPEAT_COUNT / 2, REPEAT_COUNT - 1].map(|rank| times[rank] as f64 / event_count);
            format!("{median:.2} ({min:.2}-{max:.2})")
        };
        print_row(&format!("{kernel:?}"), time_kernel(kernel, &variants).into_iter().map(format_times));
    }
    print_row(
        "bytes per event",
        variants.iter().map(|variant| format!("{:.2}", variant.byte_count as f64 / event_count)),
    );
    Ok(())
}
