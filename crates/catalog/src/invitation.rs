//! Brings back a node whose join list no longer leads to the cluster, and whose disk was emptied or names only voters
//! that have left.
//!
//! Invariant: a node is invited only at the address of a member that is down, and not if its join list shows that it
//! looks for another cluster.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_runtime::{Request, RpcError};

use crate::context::Context;
use crate::join::{Discovery, adopt_cluster, describe_cluster};
use crate::{CatalogState, Voters, raft};

#[derive(Serialize, Deserialize)]
struct ListSeeds;

impl Request for ListSeeds {
    const SERVICE: &'static str = "catalog.list_seeds";
    const IS_PUBLIC: bool = true;
    /// The join list; `None` if the node has a cluster.
    type Response = Option<Vec<String>>;
}

#[derive(Serialize, Deserialize)]
struct Invite(Discovery);

impl Request for Invite {
    const SERVICE: &'static str = "catalog.invite";
    const IS_PUBLIC: bool = true;
    type Response = ();
}

/// Exchanges the newest committed memberships. The response stops a leader that a quorum override has superseded.
#[derive(Serialize, Deserialize)]
struct AnnounceVoters(Arc<Voters>);

impl Request for AnnounceVoters {
    const SERVICE: &'static str = "catalog.announce_voters";
    type Response = Arc<Voters>;
}

pub(crate) fn register_services(context: &Arc<Context>) {
    context.serve(|context, AnnounceVoters(voters)| async move {
        raft::learn_voters(&context, &voters).await;
        save_voters(&context, &voters).await;
        context.get_known_voters()
    });
    context.serve(|context, _: ListSeeds| async move {
        context.identity.get().cluster_id.is_none().then(|| context.iter_seeds().cloned().collect())
    });
    context.serve(|context, Invite(discovery)| async move {
        if let Err(error) = adopt_cluster(&context, discovery).await {
            context.take_out_of_service(&error.to_string());
        }
    });
}

pub(crate) async fn save_voters(context: &Context, voters: &Arc<Voters>) {
    if context.out_of_service_reason.get().is_none()
        && let Err(error) = context.identity.update(|identity| identity.adopt_voters(voters)).await
    {
        context.take_out_of_service(&error.to_string());
    }
}

/// Invites the node at `address` if it has no cluster, and its join list is empty or names a present or removed member.
/// If it has a cluster, tells it the voters.
pub(crate) async fn invite_node(context: &Context, state: &CatalogState, address: &str) -> Result<(), RpcError> {
    let timeout = context.config.failure_timeout;
    let Some(seeds) = context.rpc.call_address(address, &ListSeeds, timeout).await? else {
        let voters = context.rpc.call_address(address, &AnnounceVoters(state.voters.clone()), timeout).await?;
        save_voters(context, &voters).await;
        return Ok(());
    };
    if (seeds.is_empty() || state.members.values().any(|member| seeds.contains(&member.peer.address)))
        && let Some(discovery) = describe_cluster(context)
    {
        context.rpc.call_address(address, &Invite(discovery), timeout).await?;
    }
    Ok(())
}
