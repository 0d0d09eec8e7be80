//! Random node settings, scaled down so that a few thousand events reach every threshold.

use std::sync::Arc;
use std::time::Duration;

use userseq_catalog::CatalogConfig;
use userseq_cluster::{NodeConfig, Settings};
use userseq_storage::{ColumnCache, StoreOptions, WindowLayout};

use crate::Random;

/// Draws the settings that all nodes of a run share.
pub(crate) fn generate_config(random: &Random) -> NodeConfig {
    let memory_limit = random.pick([None, None, Some(64 << 20)]);
    let (catalog, mut settings) = (generate_catalog_config(random), generate_settings(random));
    if settings.store.run_rows < 1 << 20 {
        // Whatever the times of a run's events, its stores then have several windows.
        settings.store.window_layout = WindowLayout::create_minimal(16);
    }
    NodeConfig { program_loader: None, catalog, thread_count: 0, memory_limit, settings }
}

fn generate_catalog_config(random: &Random) -> CatalogConfig {
    CatalogConfig {
        initial_partition_count: random.pick([1, 2, 4]),
        partitions_per_node: random.pick([1, 2]),
        max_partition_event_count: random.pick([150, 400, u64::MAX]),
        max_moves_per_node: random.pick([1, 2, 4]),
        five_voter_node_count: random.pick([6, 15]),
        epoch_interval: random.pick([300, 1_000].map(Duration::from_millis)),
        repair_delay: random.pick([2, 6, 300].map(Duration::from_secs)),
        last_copy_repair_delay: random.pick([1, 5].map(Duration::from_secs)),
        snapshot_retention: random.pick([3, 10, 75].map(Duration::from_secs)),
        load_timeout: random.pick([15, 30].map(Duration::from_secs)),
        checkpoint_entry_count: random.pick([20, 200, 20_000]),
        ..CatalogConfig::default()
    }
}

fn generate_settings(random: &Random) -> Settings {
    Settings {
        group_commit_interval: random.pick([10, 200].map(Duration::from_millis)),
        writer_event_count: random.pick([5, 50_000]),
        segment_repair_delay: random.pick([1, 30].map(Duration::from_secs)),
        straggler_timeout: random.pick([0, 3].map(Duration::from_secs)),
        flush_interval: random.pick([1, 3, 8].map(Duration::from_secs)),
        scrub_interval: Duration::from_secs(8),
        repair_bytes_per_second: random.pick([30_000, 250_000_000]),
        download_chunk_bytes: random.pick([2 << 10, 2 << 20]),
        export_page_event_count: random.pick([100, 1 << 20]),
        reserved_disk_bytes: random.pick([0, 20_000]),
        store: StoreOptions {
            block_rows: random.pick([32, 1 << 20]),
            run_rows: random.pick([128, 1 << 20]),
            max_memory_layer_rows: random.pick([50, 1 << 20]),
            min_cached_rows: random.pick([0, 100, 1 << 20]),
            // Scans then keep reading from the disks, and so meet the damage under a running node.
            column_cache: Arc::new(ColumnCache::new(16 << 10)),
            ..StoreOptions::default()
        },
        fan_out: random.pick([2, 16]),
        min_divided_event_count: random.pick([0, u64::MAX]),
        segment_event_count: random.pick([15, 128 << 10]),
        max_pending_event_count: random.pick([30, 2 << 20, 2 << 20]),
        max_visibility_lag: random.pick([2, 15].map(Duration::from_secs)),
        max_unpublished_event_count: random.pick([20, 5_000_000]),
        staged_merge_file_count: random.pick([2, 128]),
        max_load_job_bytes: random.pick([2 << 10, 1 << 30]),
        ..Settings::default()
    }
}
