//! This node's copy of the state, and the recent changes that its children may still need.
//!
//! Invariants: the position only grows, whether changes come from the local Raft log or from a parent. `changes`
//! leads without a gap from `base` to the current state.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use userseq_runtime::NodeId;

use crate::{CatalogState, Command, Position, Rejection, Voters};

/// A child that is further behind receives the whole state.
const RETAINED_CHANGE_COUNT: usize = 1024;

/// A committed Raft entry, with its idempotency keys already looked up.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    pub position: Position,
    pub leader: Option<NodeId>,
    pub effect: Effect,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Effect {
    None,
    Command(Command),
    Voters(Arc<Voters>),
}

impl Change {
    /// Returns the encoded reply of the command, or no bytes if the change is not a command.
    pub fn apply(&self, state: &mut CatalogState) -> Result<Bytes, Rejection> {
        (state.position, state.leader) = (self.position, self.leader);
        match &self.effect {
            Effect::None => {}
            Effect::Command(command) => return command.apply(state),
            Effect::Voters(voters) => state.voters = voters.clone(),
        }
        Ok(Bytes::new())
    }
}

/// What brings a child from its position to its parent's.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Update {
    Changes(Vec<Arc<Change>>),
    State(Arc<CatalogState>),
}

#[derive(Default)]
pub(crate) struct Feed {
    state: watch::Sender<Arc<CatalogState>>,
    history: Mutex<History>,
}

#[derive(Default)]
struct History {
    base: Position,
    changes: VecDeque<Arc<Change>>,
}

impl Feed {
    pub fn get_state(&self) -> Arc<CatalogState> {
        self.state.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<CatalogState>> {
        self.state.subscribe()
    }

    pub async fn wait_until(&self, mut condition: impl FnMut(&CatalogState) -> bool) -> Arc<CatalogState> {
        let mut receiver = self.subscribe();
        loop {
            // The condition runs outside the channel's lock, so it may read the state again.
            let state = receiver.borrow_and_update().clone();
            if condition(&state) {
                return state;
            }
            receiver.changed().await.expect("the sender outlives the wait");
        }
    }

    /// Adopts `state` if it is newer. `changes` led to it from `start`; it is empty if the state was copied whole.
    pub fn publish(&self, start: Position, changes: Vec<Arc<Change>>, state: Arc<CatalogState>) {
        let mut history = self.history.lock();
        let current = self.get_state().position;
        if state.position <= current {
            return;
        }
        let is_contiguous = changes.iter().any(|change| start == current || change.position == current);
        if is_contiguous {
            history.changes.extend(changes.into_iter().filter(|change| change.position > current));
        } else {
            *history = History { base: state.position, changes: VecDeque::new() };
        }
        let excess_count = history.changes.len().saturating_sub(RETAINED_CHANGE_COUNT);
        let last_dropped = history.changes.drain(..excess_count).next_back();
        history.base = last_dropped.map_or(history.base, |change| change.position);
        self.state.send_replace(state);
    }

    /// Applies a parent's `update` to `start`, the state whose position the parent was given.
    pub fn apply_update(&self, start: &CatalogState, update: Update) {
        match update {
            Update::State(state) => self.publish(start.position, Vec::new(), state),
            Update::Changes(changes) => {
                let mut state = start.clone();
                for change in &changes {
                    // A rejection is the proposer's concern.
                    let _ = change.apply(&mut state);
                }
                self.publish(start.position, changes, Arc::new(state));
            }
        }
    }

    /// Returns the update for a child at `position`.
    pub fn get_update(&self, position: Position) -> Update {
        let history = self.history.lock();
        let start_index = match history.changes.binary_search_by_key(&position, |change| change.position) {
            Ok(index) => index + 1,
            Err(_) if position == history.base => 0,
            Err(_) => return Update::State(self.get_state()),
        };
        Update::Changes(history.changes.range(start_index..).cloned().collect())
    }
}
