//! Programs run through the query tree.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use userseq_cluster::{Node, NodeConfig};
use userseq_engine::{Program, ProgramLoader, ProgramRequest, ScanControl, ScanError, Unit};
use userseq_model::{ErrorCode, HashRange, Principal, Result};

use crate::harness::{Cluster, DATASET, create_config, create_schema, retry};

/// Outputs the hash range of each of its units.
#[derive(Debug, Default)]
struct RangeLister(Mutex<Vec<u8>>);

impl ProgramLoader for RangeLister {
    fn load_program(&self, _: &ProgramRequest, _: &ScanControl) -> Result<Arc<dyn Program>, ScanError> {
        Ok(Arc::new(Self::default()))
    }
}

impl Program for RangeLister {
    fn add_unit(&self, Unit { range, sources }: Unit) -> Result<(), ScanError> {
        let overlaps = sources[0].iter().filter_map(|(_, source_range)| source_range.intersect(range));
        assert_eq!(overlaps.map(|overlap| overlap.width()).sum::<u128>(), range.width());
        self.add_output([range.first.to_le_bytes(), range.last.to_le_bytes()].concat().into())
    }

    fn add_output(&self, output: Bytes) -> Result<(), ScanError> {
        self.0.lock().extend(output);
        Ok(())
    }

    fn take_output(&self) -> Result<Bytes, ScanError> {
        Ok(std::mem::take(&mut *self.0.lock()).into())
    }
}

/// Returns the ranges of the units of one run, in ascending order.
async fn list_units(node: &Node) -> Result<Vec<HashRange>> {
    let state = node.catalog().get_state();
    let request = ProgramRequest::new(Bytes::new(), vec![(state.datasets[DATASET].id.0, create_schema())]);
    let (partial, _) = node.run_program(&Principal::for_loopback(), (request, ""), state.published.sequence).await?;
    let bytes = partial.get_outputs().concat();
    let hashes = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
    let mut ranges = Vec::from_iter(hashes.chunks(2).map(|pair| HashRange::new(pair[0], pair[1])));
    ranges.sort();
    Ok(ranges)
}

fn assert_tiling(ranges: &[HashRange]) {
    assert_eq!((ranges[0].first, ranges[ranges.len() - 1].last), (0, u64::MAX));
    assert!(ranges.windows(2).all(|pair| pair[0].last + 1 == pair[1].first), "{ranges:?}");
}

#[tokio::test(start_paused = true)]
async fn the_units_of_a_program_tile_the_hash_space_despite_a_dead_zone() {
    let mut config = NodeConfig { program_loader: Some(Arc::new(RangeLister::default())), ..create_config() };
    config.settings.min_divided_event_count = 0;
    let mut cluster = Cluster::start(24, config).await;
    cluster.ingest(0, 0..600).await;
    cluster.wait_until_log_is_truncated().await;
    assert_tiling(&list_units(cluster.node(5)).await.unwrap());
    for index in (0..24).step_by(3) {
        cluster.cut_power(index).await;
    }
    for index in (0..24).filter(|index| index % 3 != 0) {
        assert_tiling(&retry(async || list_units(cluster.node(index)).await).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_without_a_loader_refuses_programs() {
    let mut cluster = Cluster::start(1, create_config()).await;
    cluster.ingest(0, 0..10).await;
    cluster.wait_until_log_is_truncated().await;
    assert_eq!(list_units(cluster.node(0)).await.unwrap_err().code, ErrorCode::InvalidRequest);
}
