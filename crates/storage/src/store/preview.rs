//! Shows the runs that scans are going to read to those who compute something from them in advance.

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::Sequence;

use super::Store;
use super::layer::{Layer, LayerRun};
use crate::Snapshot;

type Callback = dyn Fn(&Snapshot, &Snapshot) + Send + Sync;

/// Holds a callback that stores call before a merge of flushed layers, or a load, becomes visible. Clones share it.
#[derive(Clone, Default)]
pub struct RunObserver(Arc<Mutex<Option<Arc<Callback>>>>);

impl RunObserver {
    /// `callback` gets the store's current runs and its next ones. It may block. Neither is the snapshot of a sequence:
    /// the next runs may have duplicate rows.
    pub fn set_callback(&self, callback: impl Fn(&Snapshot, &Snapshot) + Send + Sync + 'static) {
        *self.0.lock() = Some(Arc::new(callback));
    }
}

impl fmt::Debug for RunObserver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RunObserver").finish_non_exhaustive()
    }
}

impl Store {
    /// Returns the newest snapshot. Unlike [`Self::snapshot`], it does not count as a scan.
    pub fn preview_snapshot(&self) -> Snapshot {
        self.preview_change(&[], &[])
    }

    /// Tells the observer that `runs` are about to replace the layers `inputs`.
    pub(super) fn announce_runs(&self, inputs: &[Layer], runs: &[LayerRun]) {
        let callback = self.options.run_observer.0.lock().clone();
        callback.inspect(|callback| callback(&self.preview_snapshot(), &self.preview_change(inputs, runs)));
    }

    fn preview_change(&self, inputs: &[Layer], runs: &[LayerRun]) -> Snapshot {
        let state = self.state.lock();
        let layers = state.iter_current_layers().filter(|layer| inputs.iter().all(|input| input.id != layer.id));
        let views = layers.flat_map(Layer::iter_latest_views).chain(runs.iter().map(|run| run.get_view(Sequence::MAX)));
        Snapshot::new(state.sequences.applied(), self.hash_range, views.collect())
    }
}
