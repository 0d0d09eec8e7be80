//! Reads the log once for all stores of this node, whatever the number of its partitions and datasets.
//!
//! A step of the newest epochs is read alone, through the [`Relay`]. A node that is further behind reads a *window* of
//! many steps directly from the holders.
//!
//! Invariant: a store receives rows only if they are exactly those of the segments that its own state lists.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::Instant;
use userseq_catalog::{CatalogState, DatasetId, SegmentId, Sequence};
use userseq_model::{HashRange, Result};
use userseq_storage::MergeInput;

use super::parts::{Part, RangeSet, iter_references};
use super::relay::Relay;
use super::sources::{ReadClass, SegmentSources};
use super::steps::{LiveStep, Step, get_read_byte_limit, plan_step};
use crate::context::Context;
use crate::error::ClusterError;
use crate::slices::SliceFiles;

/// The number of newest epochs that are read through relays.
const LIVE_EPOCH_COUNT: usize = 3;
const MAX_WINDOW_STEP_COUNT: usize = 16;
/// A window takes no further step once it has this fraction of the bytes that a node may read at a time.
const WINDOW_BYTES_DIVISOR: u64 = 4;
/// The holders read whole segments, however few rows a node needs.
const MAX_WINDOW_BYTES: u64 = 512 << 20;
/// The newest windows stay in memory for the stores that have not reached them yet.
const RETAINED_WINDOW_COUNT: usize = 3;

/// One read of consecutive steps, finished or not.
struct Window {
    /// The sequences before and at the end of each step.
    steps: Vec<(Sequence, Sequence)>,
    ranges: RangeSet,
    start_time: Instant,
    parts: Shared<BoxFuture<'static, Arc<[Part]>>>,
}

impl Window {
    fn covers(&self, step: &LiveStep, range: HashRange) -> bool {
        self.steps.contains(&(step.after, step.through)) && self.ranges.covers(range)
    }
}

#[derive(Default)]
struct Windows {
    in_use: Vec<Weak<Window>>,
    /// Oldest first.
    retained: VecDeque<Arc<Window>>,
}

/// The position of one store in the log. It keeps the window that the store is applying in memory.
pub(crate) struct LogCursor {
    dataset_id: DatasetId,
    range: HashRange,
    window: Option<Arc<Window>>,
}

impl LogCursor {
    pub fn new(dataset_id: DatasetId, range: HashRange) -> Self {
        Self { dataset_id, range, window: None }
    }

    pub fn release_window(&mut self) {
        self.window = None;
    }
}

pub(crate) struct LogReader {
    context: Arc<Context>,
    sources: Arc<SegmentSources>,
    relay: Arc<Relay>,
    windows: Mutex<Windows>,
}

impl LogReader {
    pub fn start(context: &Arc<Context>, files: Arc<SliceFiles>) -> Arc<Self> {
        let sources = SegmentSources::start(context, files);
        let relay = Relay::start(context, sources.clone());
        let reader = Arc::new(Self { context: context.clone(), sources, relay, windows: Mutex::default() });
        context.environment().spawn(reader.clone().remove_expired_reads());
        reader
    }

    /// Returns the rows of `step` for the store of `cursor`, among rows of other hash ranges.
    ///
    /// `list_ranges` returns the hash ranges of the stores whose applied sequence is in the given interval. A new read
    /// includes them.
    pub async fn read_step(
        &self,
        state: &CatalogState,
        step: &LiveStep,
        cursor: &mut LogCursor,
        list_ranges: impl FnOnce(Range<Sequence>) -> Vec<HashRange>,
    ) -> Result<Vec<MergeInput>> {
        let window = cursor.window.take().filter(|window| window.covers(step, cursor.range));
        let window = window.unwrap_or_else(|| self.find_or_start_window(state, step, cursor.range, list_ranges));
        let all_parts = window.parts.clone().await;
        let parts = all_parts.iter().filter(|part| part.step_key == (step.through, cursor.dataset_id));
        let actual_ids: BTreeSet<SegmentId> = parts.clone().flat_map(|part| &part.segment_ids).copied().collect();
        let expected_ids: BTreeSet<SegmentId> =
            step.iter_segments(cursor.dataset_id).map(|segment| segment.id).collect();
        if let Some(SegmentId { lease_id, number }) = expected_ids.symmetric_difference(&actual_ids).next() {
            let Windows { in_use, retained } = &mut *self.windows.lock();
            in_use.retain(|other| other.as_ptr() != Arc::as_ptr(&window));
            retained.retain(|other| !Arc::ptr_eq(other, &window));
            return Err(
                ClusterError::MissingData(format!("no holder returned segment {number} of lease {lease_id}")).into()
            );
        }
        cursor.window = Some(window);
        Ok(parts.flat_map(|part| part.inputs.iter().cloned()).collect())
    }

    fn find_or_start_window(
        &self,
        state: &CatalogState,
        step: &LiveStep,
        range: HashRange,
        list_ranges: impl FnOnce(Range<Sequence>) -> Vec<HashRange>,
    ) -> Arc<Window> {
        let Windows { in_use, retained } = &mut *self.windows.lock();
        in_use.retain(|window| window.strong_count() > 0);
        let find_window = |range| in_use.iter().filter_map(Weak::upgrade).find(|window| window.covers(step, range));
        if let Some(window) = find_window(range) {
            return window;
        }
        let is_live = state.iter_epochs(step.after).nth(LIVE_EPOCH_COUNT).is_none();
        let later_steps = if is_live { Vec::new() } else { self.list_later_steps(state, step) };
        let steps = || std::iter::once(step).chain(&later_steps);
        let end = later_steps.last().unwrap_or(step).through;
        // A store that is behind by less than the length of the window reaches it while it is retained.
        let start = if is_live { Sequence::ZERO } else { Sequence(step.after.0.saturating_sub(end.0 - step.after.0)) };
        // Stores that a move creates one after another would otherwise each read the ranges of the earlier ones again.
        let ranges: RangeSet =
            list_ranges(start..end).into_iter().filter(|range| find_window(*range).is_none()).chain([range]).collect();
        let (segments, read_ranges) = (steps().flat_map(iter_references).collect(), ranges.clone());
        let (sources, relay, step_bytes) = (self.sources.clone(), self.relay.clone(), step.byte_count);
        let parts = self.context.environment().spawn(async move {
            match is_live {
                true => relay.read_parts(segments, step_bytes, &read_ranges).await,
                false => sources.read_parts(segments, &read_ranges, ReadClass::CatchUp).await,
            }
        });
        let window = Arc::new(Window {
            steps: steps().map(|step| (step.after, step.through)).collect(),
            ranges,
            start_time: Instant::now(),
            parts: parts.abort_on_drop().map(|parts| parts.unwrap_or_default().into()).boxed().shared(),
        });
        in_use.push(Arc::downgrade(&window));
        if retained.len() == RETAINED_WINDOW_COUNT {
            retained.pop_front();
        }
        retained.push_back(window.clone());
        window
    }

    /// Returns the steps that share a window with `first_step`.
    fn list_later_steps(&self, state: &CatalogState, first_step: &LiveStep) -> Vec<LiveStep> {
        let byte_limit =
            (get_read_byte_limit(state, &self.context.config) / WINDOW_BYTES_DIVISOR).min(MAX_WINDOW_BYTES);
        let (mut steps, mut after, mut byte_count) = (Vec::new(), first_step.through, first_step.byte_count);
        while byte_count < byte_limit
            && steps.len() + 1 < MAX_WINDOW_STEP_COUNT
            && let Some(Step::Live(step)) = plan_step(state, &self.context.config, after)
        {
            (after, byte_count) = (step.through, byte_count + step.byte_count);
            steps.push(step);
        }
        steps
    }

    async fn remove_expired_reads(self: Arc<Self>) {
        let max_age = self.context.settings().rpc_timeout;
        loop {
            self.context.environment().sleep_until_tick(self.context.config.catalog.epoch_interval).await;
            self.windows.lock().retained.retain(|window| window.start_time.elapsed() < max_age);
            self.relay.remove_expired_shares();
        }
    }
}
