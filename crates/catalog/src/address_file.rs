//! The file `catalog/address`: the address at which this data directory last registered or, before that, joined.
//!
//! It tells a disk that has replaced another at one address from a member that has just received a reused address.

use std::io;
use std::sync::atomic::Ordering;

use userseq_runtime::frame;

use crate::context::Context;

const PATH: &str = "catalog/address";

/// Records the current address if the node has no cluster yet, and otherwise compares it with the recorded one.
pub(crate) async fn open(context: &Context) -> io::Result<()> {
    if context.identity.get().cluster_id.is_none() {
        return save_address(context).await;
    }
    let disk = context.disk.clone();
    let bytes = context.environment().run_blocking(move || disk.read(PATH)).await;
    // A missing or damaged file only withholds the node's answers from the recovery of voters, until it has registered.
    if bytes.is_ok_and(|bytes| bytes == frame::encode(context.rpc.address())) {
        context.is_address_saved.store(true, Ordering::Relaxed);
    }
    Ok(())
}

/// Durably records the current address, unless it is the recorded one.
pub(crate) async fn save_address(context: &Context) -> io::Result<()> {
    if !context.is_address_saved.load(Ordering::Relaxed) {
        let (disk, bytes) = (context.disk.clone(), frame::encode(context.rpc.address()));
        context.environment().run_blocking(move || disk.write_atomic(PATH, &bytes)).await?;
        context.is_address_saved.store(true, Ordering::Relaxed);
    }
    Ok(())
}
