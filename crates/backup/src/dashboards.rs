//! Restores the dashboards of a backup.

use userseq_client::Client;
use userseq_client::wire::{Dashboard, DashboardDefinition};

use crate::{Manifest, Result};

/// Stores the dashboards of the backup, and returns a warning for each whose name another one of `dataset` has.
pub(crate) async fn restore_dashboards(client: &Client, dataset: &str, manifest: &Manifest) -> Result<Vec<String>> {
    let (stored_dashboards, mut warnings) = (client.list_dashboards(dataset, true).await?, Vec::new());
    for Dashboard { name, owner, reports } in &manifest.plan.dashboards {
        if let Some(stored_dashboard) = stored_dashboards.iter().find(|dashboard| dashboard.name == *name) {
            if stored_dashboard.reports != *reports {
                warnings.push(format!("dashboard {name:?} is not restored: another has its name"));
            }
            continue;
        }
        let definition =
            DashboardDefinition { reports: reports.clone(), owner: Some(owner.clone()), is_unchecked: true };
        client.put_dashboard(dataset, name, &definition).await?;
    }
    Ok(warnings)
}
