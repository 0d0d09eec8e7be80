//! This node's copy of the state, and the recent changes that its children may still need.
//!
//! A live commit concerns nobody until its epoch closes, and the log floor is never urgent. Both are *deferred*: they
//! travel down the tree with the next other change, unless a node demands them for a linearizable read.
//!
//! Invariants: the position only grows, whether changes come from the local Raft log or from a parent. `changes`
//! leads without a gap from `base` to the current state.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use userseq_runtime::NodeId;
use userseq_runtime::frame::{self, FrameError};

use crate::{CatalogState, Command, Position, Rejection, Voters};

/// A child that is further behind, by the catalog's clock or by the memory of the changes, needs the whole state.
const RETENTION: Duration = Duration::from_secs(600);
const MAX_RETAINED_BYTES: usize = 16 << 20;
/// An update takes no further change once it has this size, so that it arrives within the timeout of a poll.
const MAX_UPDATE_BYTES: usize = 256 << 10;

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
            Effect::Voters(voters) => state.set_voters(voters.clone()),
        }
        Ok(Bytes::new())
    }
}

/// A [`Change`] in the form in which it is retained and sent, so that no node encodes it again.
pub(crate) struct EncodedChange {
    position: Position,
    /// The catalog's clock after the change.
    clock: Duration,
    is_deferred: bool,
    bytes: Bytes,
}

impl EncodedChange {
    pub fn encode(change: &Change, clock: Duration) -> Self {
        Self::new(change, clock, frame::encode(change).into_boxed_slice().into())
    }

    fn new(change: &Change, clock: Duration, bytes: Bytes) -> Self {
        let is_deferred =
            matches!(change.effect, Effect::Command(Command::CommitSegments(_) | Command::AdvanceLogFloor(_)));
        Self { position: change.position, clock, is_deferred, bytes }
    }

    fn count_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

#[derive(Default)]
pub(crate) struct Feed {
    state: watch::Sender<Arc<CatalogState>>,
    history: Mutex<History>,
    /// The newest position that this node or one below it is waiting for.
    pub demand: watch::Sender<Position>,
}

#[derive(Default)]
struct History {
    base: Position,
    changes: VecDeque<EncodedChange>,
    byte_count: usize,
    /// The position of the last change that is not deferred.
    prompt_position: Position,
}

impl History {
    fn push(&mut self, change: EncodedChange) {
        let clock = change.clock;
        if !change.is_deferred {
            self.prompt_position = change.position;
        }
        self.byte_count += change.count_memory_bytes();
        self.changes.push_back(change);
        while let Some(oldest) = self.changes.front()
            && (self.byte_count > MAX_RETAINED_BYTES || oldest.clock + RETENTION < clock)
        {
            (self.base, self.byte_count) = (oldest.position, self.byte_count - oldest.count_memory_bytes());
            self.changes.pop_front();
        }
    }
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

    /// Makes the changes up to `position` travel to this node at once, even if they are deferred.
    pub fn raise_demand(&self, position: Position) {
        self.demand.send_if_modified(|demand| std::mem::replace(demand, position.max(*demand)) < position);
    }

    /// Returns whether a child at `position` lacks a change that is not deferred.
    pub fn has_prompt_change(&self, position: Position) -> bool {
        self.history.lock().prompt_position > position
    }

    /// Returns whether the changes after `position`, which this node has passed, are still retained.
    pub fn has_changes_after(&self, position: Position) -> bool {
        self.history.lock().base <= position
    }

    /// Adopts `state` if it is newer. `changes` led to it from `start`; it is empty if the state was copied whole.
    pub fn publish(&self, start: Position, changes: Vec<EncodedChange>, state: Arc<CatalogState>) {
        let mut history = self.history.lock();
        let current = self.get_state().position;
        if state.position <= current {
            return;
        }
        let is_contiguous = changes.iter().any(|change| start == current || change.position == current);
        if is_contiguous {
            changes.into_iter().filter(|change| change.position > current).for_each(|change| history.push(change));
        } else {
            *history = History { base: state.position, prompt_position: state.position, ..History::default() };
        }
        self.state.send_replace(state);
    }

    /// Applies a parent's encoded `changes` to `start`, the state whose position the parent was given.
    pub fn apply_changes(&self, start: &CatalogState, changes: Vec<Bytes>) -> Result<(), FrameError> {
        let mut state = start.clone();
        let apply_change = |bytes: Bytes| {
            let change: Change = frame::decode(&bytes)?;
            // A rejection is the proposer's concern.
            let _ = change.apply(&mut state);
            Ok(EncodedChange::new(&change, state.clock, bytes))
        };
        let changes = changes.into_iter().map(apply_change).collect::<Result<_, FrameError>>()?;
        self.publish(start.position, changes, Arc::new(state));
        Ok(())
    }

    /// Returns the next encoded changes for a child at `position`, or `None` if it needs the whole state.
    pub fn list_changes(&self, position: Position) -> Option<Vec<Bytes>> {
        let history = self.history.lock();
        let start_index = match history.changes.binary_search_by_key(&position, |change| change.position) {
            Ok(index) => index + 1,
            // A new node would otherwise replay the cluster's first minutes.
            Err(_) if position == history.base && position != Position::default() => 0,
            Err(_) => return None,
        };
        let mut byte_count = 0;
        let changes = history.changes.range(start_index..).map(|change| change.bytes.clone()).take_while(|bytes| {
            byte_count += bytes.len();
            byte_count - bytes.len() < MAX_UPDATE_BYTES
        });
        Some(changes.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append_changes(feed: &Feed, change_count: u64, clock_step: Duration) {
        for _ in 0..change_count {
            let mut state = CatalogState::clone(&feed.get_state());
            let start = state.position;
            let change =
                Change { position: Position { term: 1, index: start.index + 1 }, leader: None, effect: Effect::None };
            change.apply(&mut state).unwrap();
            state.clock += clock_step;
            feed.publish(start, vec![EncodedChange::encode(&change, state.clock)], Arc::new(state));
        }
    }

    #[test]
    fn a_child_that_is_minutes_behind_catches_up_in_bounded_updates() {
        let (parent, child) = (Feed::default(), Feed::default());
        append_changes(&parent, 1, Duration::ZERO);
        child.publish(Position::default(), Vec::new(), parent.get_state());
        append_changes(&parent, 60_000, Duration::from_millis(5));
        let mut update_count = 0;
        while child.get_state().position < parent.get_state().position {
            let changes = parent.list_changes(child.get_state().position).unwrap();
            assert!(changes.iter().map(Bytes::len).sum::<usize>() < MAX_UPDATE_BYTES + 100);
            child.apply_changes(&child.get_state(), changes).unwrap();
            update_count += 1;
        }
        assert!(update_count > 1);
    }

    #[test]
    fn changes_expire_by_the_clock() {
        let feed = Feed::default();
        append_changes(&feed, 700, Duration::from_secs(1));
        assert_eq!(feed.list_changes(Position { term: 1, index: 98 }), None);
        assert_eq!(feed.list_changes(Position { term: 1, index: 99 }).map(|changes| changes.len()), Some(601));
    }
}
