//! Keeps a copy of a data directory from displacing its original.
//!
//! A node that starts at a new address neither registers nor votes while a process with its node id is in service at the
//! address that the directory last registered. This protects availability only: if the original does not answer, the
//! generations of `raft` ensure that one of the two counts.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use userseq_runtime::{Peer, Request};

use crate::context::Context;

#[derive(Serialize, Deserialize)]
struct CheckInService;

impl Request for CheckInService {
    const SERVICE: &'static str = "catalog.check_in_service";
    /// False while the responder itself waits for an original, so that an alias of its own address does not block it.
    type Response = bool;
}

/// Sets [`Context::original_absence`] once no original answers.
pub(crate) fn start(context: &Arc<Context>) {
    context.serve(|context, CheckInService| async move {
        context.original_absence.initialized() && context.out_of_service_reason.get().is_none()
    });
    let Some(address) = context.identity.get().address.filter(|address| address != context.rpc.address()) else {
        return drop(context.original_absence.set(()));
    };
    let (context, original) = (context.clone(), Peer { id: context.node_id, address });
    context.environment().clone().spawn(async move {
        while matches!(context.rpc.call(&original, &CheckInService, context.config.failure_timeout).await, Ok(true)) {
            let reason = format!("this data directory is a copy of {original}, which is running; stop one of the two");
            if context.readiness.send_replace(Err(reason.clone())) != Err(reason.clone()) {
                tracing::warn!("{reason}");
            }
            sleep(context.config.failure_timeout / 2).await;
        }
        let _ = context.original_absence.set(());
    });
}
