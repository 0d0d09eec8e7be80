//! Restores the SQL views of a backup.

use userseq_client::Client;
use userseq_model::ErrorCode;

use crate::{Manifest, Result};

/// The errors that concern one view, and that a repeated restore would get again. They must not block the events.
const REFUSAL_CODES: [ErrorCode; 4] =
    [ErrorCode::Conflict, ErrorCode::Forbidden, ErrorCode::InvalidRequest, ErrorCode::TooLarge];

/// Stores the views of the backup, and returns a warning for each that cannot be restored into `dataset`.
pub(crate) async fn restore_views(client: &Client, dataset: &str, manifest: &Manifest) -> Result<Vec<String>> {
    let (saved_name, mut warnings) = (&manifest.plan.dataset.name, Vec::new());
    for view in &manifest.plan.views {
        let reason = match dataset == saved_name {
            false => format!("it reads the dataset {saved_name:?}"),
            true => match client.restore_view(dataset, view).await {
                Err(error) if error.code().is_some_and(|code| REFUSAL_CODES.contains(&code)) => error.to_string(),
                Err(error) => return Err(error.into()),
                Ok(()) => continue,
            },
        };
        warnings.push(format!("view {:?} is not restored: {reason}; its definition is in the manifest", view.name));
    }
    Ok(warnings)
}
