//! Keeps a restore from bringing back users whom its cluster has erased.

use userseq_client::Client;
use userseq_client::wire::LastErasure;
use userseq_model::ErrorCode;

use crate::{BackupError, Result, SnapshotPlan};

/// Fails if the cluster has erased users from a dataset with the name `dataset` or that of the backup, unless the snapshot
/// of `plan` is known to follow that erasure.
pub(crate) async fn check_no_later_erasure(client: &Client, dataset: &str, plan: &SnapshotPlan) -> Result<()> {
    for name in [&plan.dataset.name, dataset] {
        let LastErasure { cluster_id, sequence } = match client.get_last_erasure(name).await {
            // The token is limited to other datasets.
            Err(error) if name != dataset && error.code() == Some(ErrorCode::Forbidden) => continue,
            outcome => outcome?,
        };
        // A backup from before 0.6.0 names no cluster, so its snapshot may be a sequence of another.
        let is_same_cluster = plan.cluster_id.as_ref().is_some_and(|id| *id == cluster_id);
        if let Some(sequence) = sequence.filter(|sequence| !is_same_cluster || *sequence > plan.snapshot) {
            let reason = match is_same_cluster {
                true => format!("after snapshot {} of the backup", plan.snapshot),
                false => {
                    "and the backup is from another cluster, or precedes a quorum override or release 0.6.0".to_owned()
                }
            };
            return Err(BackupError::Refused(format!(
                "commit {sequence} erased users from dataset {name:?}, {reason}, so the restore may bring them back; \
                 restore a later backup, or pass --with-erased-users and then repeat the erasures"
            )));
        }
    }
    Ok(())
}
