//! Refuses events that a dataset of release 0.2.0 already has in another spelling.

use userseq_catalog::Dataset;
use userseq_formats::list_reload_checks;
use userseq_model::{EventBatch, Result};

use super::Api;

/// Looks up only the events that can predate the upgrade, so that other writes never wait for a query.
pub(super) async fn check_reload(api: &Api, dataset: &Dataset, batches: &[EventBatch]) -> Result<()> {
    let Some(upgrade_time) = api.node.catalog().get_state().find_upgrade_time(dataset) else { return Ok(()) };
    for check in list_reload_checks(batches).iter().filter(|check| check.timestamp <= upgrade_time) {
        let response = api.node.query(&dataset.name, &check.format_query()).await?;
        check.verify(&serde_json::to_string(&**response).expect("a response serializes"))?;
    }
    Ok(())
}
