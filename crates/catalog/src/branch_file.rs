//! The file `catalog/branches`: the [branch ids](crate::CatalogState::get_branch_ids) that this node has seen.
//!
//! Invariant: a node passes them to its RPC endpoint before it serves or sends a request, so that it exchanges none with a
//! cluster that has grown from a copy of a former sole voter's disk.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use userseq_runtime::{BranchId, frame};

use crate::context::Context;
use crate::raft::read_file;

const PATH: &str = "catalog/branches";

/// Reads the file, and keeps it current in the background.
pub(crate) async fn start(context: &Arc<Context>) -> io::Result<()> {
    let disk = context.disk.clone();
    // Without an intact file, the node takes the ids from the next state that it receives.
    let ids: Vec<BranchId> = match context.environment().run_blocking(move || read_file(&*disk, PATH)).await {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData) => Vec::new(),
        bytes => frame::decode(&bytes?).unwrap_or_default(),
    };
    context.rpc.set_branch_ids(&ids);
    let task_context = context.clone();
    context.environment().spawn(async move {
        let Err(error) = save_new_ids(&task_context, ids).await;
        task_context.take_out_of_service(&format!("catalog storage failed: {error}"));
    });
    Ok(())
}

async fn save_new_ids(context: &Context, mut ids: Vec<BranchId>) -> io::Result<Infallible> {
    loop {
        let state = context.feed.wait_until(|state| state.get_branch_ids().len() > ids.len()).await;
        ids = state.get_branch_ids().to_vec();
        context.rpc.set_branch_ids(&ids);
        let (disk, bytes) = (context.disk.clone(), frame::encode(&ids));
        context.environment().run_blocking(move || disk.write_atomic(PATH, &bytes)).await?;
    }
}
