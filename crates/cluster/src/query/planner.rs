//! Applies the [plan](super::plan) to what this node knows: the catalog, the health of its peers and dataset sizes.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_catalog::{CatalogState, DatasetId};
use userseq_model::{Error, ErrorCode, HashRange, Result};
use userseq_runtime::NodeId;

use super::health::HealthMonitor;
use super::plan::{Call, Candidate, FAN_OUT, Layout, Rank, Routing};
use super::protocol::{DatasetSize, Round};
use crate::context::Context;

/// Four levels of delegation reach a million nodes. The limit bounds the tree when nodes disagree on the placement.
const MAX_TREE_DEPTH: u8 = 4;
const MAX_CACHED_LAYOUT_COUNT: usize = 256;

/// The nodes that were already asked for some ranges, and why they did not answer.
pub(super) type Exclusions = BTreeMap<NodeId, Error>;
/// The placement version and the requested ranges.
type LayoutKey = (u64, Vec<HashRange>);

pub(super) struct Planner {
    context: Arc<Context>,
    health: Arc<HealthMonitor>,
    /// The layouts that delegate.
    layouts: Mutex<BTreeMap<LayoutKey, Arc<Layout>>>,
    dataset_sizes: Mutex<BTreeMap<DatasetId, DatasetSize>>,
}

impl Planner {
    pub fn new(context: Arc<Context>, health: Arc<HealthMonitor>) -> Self {
        Self { context, health, layouts: Mutex::default(), dataset_sizes: Mutex::default() }
    }

    pub fn get_dataset_size(&self, dataset_id: DatasetId) -> Option<DatasetSize> {
        self.dataset_sizes.lock().get(&dataset_id).copied()
    }

    /// Keeps `size` unless a newer one is known.
    pub fn record_dataset_size(&self, dataset_id: DatasetId, size: DatasetSize) {
        self.dataset_sizes.lock().entry(dataset_id).and_modify(|known| *known = size.max(*known)).or_insert(size);
    }

    pub fn plan_calls(&self, round: &Round, ranges: &[HashRange], exclusions: &Exclusions) -> Result<Vec<Call>> {
        let state = self.context.catalog.get_state();
        // The coordinator's rotation selects a zone, and its delegates stay in theirs.
        let delegate = state.members.get(&self.context.node_id()).filter(|_| round.depth > 0);
        let describe_node = |node_id| {
            let (peer, member) = (state.get_peer(node_id)?.clone(), state.members.get(&node_id)?);
            let rank = match member.is_up() {
                _ if exclusions.contains_key(&node_id) => Rank::Excluded,
                false => Rank::Down,
                true => self.health.get_rank(&peer),
            };
            Some(Candidate { peer, rank, is_preferred: delegate.is_some_and(|delegate| delegate.zone == member.zone) })
        };
        let group_count = state.placement.groups.len().max(1) as u64;
        let min_event_count = self.context.settings().min_divided_event_count;
        let is_small = round.dataset_size.is_some_and(|size| size.event_count / group_count < min_event_count);
        let routing = Routing { rotation: round.rotation, divides_ranges: state.members.len() <= FAN_OUT || !is_small };
        let layout = self.get_layout(&state, ranges, round.depth < MAX_TREE_DEPTH);
        layout.plan_calls(routing, describe_node).map_err(|range| describe_exhaustion(range, exclusions))
    }

    fn get_layout(&self, state: &CatalogState, ranges: &[HashRange], may_delegate: bool) -> Arc<Layout> {
        let key = (state.placement.version, ranges.to_vec());
        if let Some(layout) = self.layouts.lock().get(&key).filter(|_| may_delegate) {
            return Arc::clone(layout);
        }
        let get_zone = |node_id| state.members.get(&node_id).map(|member| &member.zone);
        let layout = Arc::new(Layout::new(&state.placement, ranges, may_delegate, get_zone));
        if layout.is_delegation {
            let mut layouts = self.layouts.lock();
            if layouts.len() == MAX_CACHED_LAYOUT_COUNT {
                layouts.pop_first();
            }
            layouts.insert(key, Arc::clone(&layout));
        }
        layout
    }
}

/// Explains why no replica of `range` answered.
fn describe_exhaustion(range: HashRange, exclusions: &Exclusions) -> Error {
    let reasons: Vec<&str> = exclusions.values().map(|error| error.message.as_str()).collect();
    let message = format!("no replica of hash range {range} can answer ({})", reasons.join("; "));
    Error::new(ErrorCode::PartitionUnavailable, message)
}
