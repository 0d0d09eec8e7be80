//! Copies the whole state to a node that has just started, or is further behind than its parent's changes reach.
//!
//! With minutes of commit records the state has megabytes, and a zone that restarts asks for it all at once. So it is
//! encoded once for all callers, off the network threads, and travels apart from the heartbeats.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::sleep;
use userseq_runtime::{Request, frame};

use crate::context::Context;
use crate::{CatalogState, Position};

/// The timeout doubles after each failure, at most this many times.
const MAX_DOUBLING_COUNT: u32 = 4;

/// Returns an encoded state, which is newer than `position` if the recipient's is.
#[derive(Serialize, Deserialize)]
struct ReadState {
    position: Position,
}

impl Request for ReadState {
    // Without the prefix `catalog.`, so that it does not share a connection with heartbeats.
    const SERVICE: &'static str = "read_catalog_state";
    type Response = Bytes;
}

/// The state that was encoded last, for a few seconds.
#[derive(Default)]
pub(super) struct EncodedState(Mutex<Option<(Position, Bytes)>>);

pub(super) fn start(context: &Arc<Context>) {
    context.serve(|context, ReadState { position }| async move {
        // The encoding goes on if this caller leaves, since the next one needs it too.
        let environment = context.environment().clone();
        environment.spawn(encode_state(context, position)).await.unwrap_or_default()
    });
}

async fn encode_state(context: Arc<Context>, child_position: Position) -> Bytes {
    let mut cached = context.tree.encoded_state.0.lock().await;
    let is_usable = |position: Position| position > child_position && context.feed.has_changes_after(position);
    if let Some((_, bytes)) = cached.as_ref().filter(|(position, _)| is_usable(*position)) {
        return bytes.clone();
    }
    let state = context.feed.get_state();
    let (position, encode) = (state.position, move || Bytes::from(frame::encode(&state)));
    let bytes = context.environment().run_blocking(encode).await;
    *cached = Some((position, bytes.clone()));
    context.environment().spawn(expire_state(context.clone(), position));
    bytes
}

async fn expire_state(context: Arc<Context>, position: Position) {
    sleep(context.config.failure_timeout).await;
    context.tree.encoded_state.0.lock().await.take_if(|(cached_position, _)| *cached_position == position);
}

/// Adopts the state of `parent`, after `failure_count` attempts that failed. Returns whether it arrived.
pub(super) async fn copy_state(context: &Context, parent: &str, failure_count: u32) -> bool {
    let position = context.feed.get_state().position;
    let timeout = context.config.failure_timeout * (2 << failure_count.min(MAX_DOUBLING_COUNT));
    let Ok(bytes) = context.rpc.call_address(parent, &ReadState { position }, timeout).await else { return false };
    let state = context.environment().run_blocking(move || frame::decode::<CatalogState>(&bytes)).await;
    state.map(|state| context.feed.publish(position, Vec::new(), Arc::new(state))).is_ok()
}
