//! Writes a snapshot as plain Parquet files.

use std::collections::BTreeMap;
use std::time::Duration;

use userseq_client::Client;
use userseq_client::wire::ExportFilter;

use crate::manifest::compute_sha256;
use crate::snapshot::{Downloader, PlanScope};
use crate::{BackupError, Location, ReportProgress, Result, SnapshotOptions, SnapshotPlan};

const EXPORT_PIN_DURATION: Duration = Duration::from_secs(120);
/// The hexadecimal digits of a filter's checksum in the name of a file.
const FILTER_DIGIT_COUNT: usize = 12;

/// Writes what `filter` selects of a snapshot of `dataset` to `location`, and returns its plan and the name and
/// size of each file. Unless `filter` selects the columns, they include any generated ids.
pub async fn export_snapshot(
    client: &Client,
    dataset: &str,
    location: &Location,
    filter: ExportFilter,
    options: SnapshotOptions,
    report_progress: ReportProgress<'_>,
) -> Result<(SnapshotPlan, BTreeMap<String, u64>)> {
    // Credentials that only write cannot list the location.
    let names = Vec::from_iter(location.list_files().await.unwrap_or_default().into_keys());
    let (pin_duration, concurrency) = (EXPORT_PIN_DURATION, options.concurrency);
    let row_filter = client.get_row_filter();
    let filter_suffix = if filter == ExportFilter::default() && row_filter.is_empty() {
        String::new()
    } else {
        let json = if row_filter.is_empty() {
            serde_json::to_vec(&filter)
        } else {
            serde_json::to_vec(&(&filter, row_filter))
        };
        format!("-filter-{}", &compute_sha256(&json.expect("a filter has only strings"))[..FILTER_DIGIT_COUNT])
    };
    // A deletion removes times from the history, and a write adds them, so it is read on both sides of the snapshot.
    let is_default = filter.generated_ids.is_none() && filter.columns.is_none();
    let had_generated_ids = is_default && (options.snapshot.is_some() || has_generated_ids(client, dataset).await?);
    let mut plan = SnapshotPlan::create(client, dataset, PlanScope::Export(filter), options, pin_duration).await?;
    if is_default {
        plan.filter.generated_ids = Some(had_generated_ids || has_generated_ids(client, dataset).await?);
    }
    plan.rename_count = plan.dataset.renames.len();
    let SnapshotPlan { snapshot, part_count, .. } = plan;
    let downloader = Downloader { client, plan: &plan, table: None, pin_duration, concurrency, report_progress };
    let stem = format!("{dataset}-snapshot-{snapshot}{filter_suffix}");
    if let Some(name) = find_unfinished_export(&names, dataset, (&stem, part_count)) {
        plan.release_pin(client).await;
        return Err(BackupError::Refused(format!(
            "it holds only some parts of another export, such as {name:?}, whose events would be in two files; \
             remove them, or choose another location"
        )));
    }
    let save_part = async |part| {
        let (event_count, content) = downloader.download_part(part, None).await?;
        let suffix = if part_count == 1 { String::new() } else { format!("-part-{part:06}-of-{part_count:06}") };
        let (name, byte_count) = (format!("{stem}{suffix}.parquet"), content.len() as u64);
        location.write_file(&name, content).await.map(|()| (event_count, (name, byte_count)))
    };
    let parts = downloader.save_parts(save_part).await?;
    plan.release_pin(client).await;
    downloader.check_event_count(parts.iter().map(|(event_count, _)| event_count).sum())?;
    Ok((plan, parts.into_iter().map(|(_, file)| file).collect()))
}

/// Returns whether the newest snapshot of `dataset` may have events with neither an `event_id` nor a key.
async fn has_generated_ids(client: &Client, dataset: &str) -> Result<bool> {
    match client.get_write_history(dataset).await {
        // A token with a row filter cannot read it.
        Err(error) if error.code() == Some(userseq_model::ErrorCode::Forbidden) => Ok(true),
        history => Ok(history.map(|it| it.loaded.has_generated_ids() || it.live.has_generated_ids())?),
    }
}

/// Returns one of `names` that belongs to an export of `dataset` that lacks parts, and that the export with the stem
/// and the part count `next_export` does not overwrite.
fn find_unfinished_export<'a>(names: &'a [String], dataset: &str, next_export: (&'a str, u32)) -> Option<&'a str> {
    let parse_name = |name: &'a str| {
        let (stem, suffix) = name.strip_suffix(".parquet")?.rsplit_once("-part-")?;
        let part_count = suffix.split_once("-of-")?.1.parse::<u32>().ok()?;
        stem.strip_prefix(dataset)?.starts_with("-snapshot-").then_some((stem, part_count))
    };
    let mut exports: BTreeMap<_, Vec<&str>> = BTreeMap::new();
    for (export, name) in names.iter().filter_map(|name| Some((parse_name(name)?, name))) {
        exports.entry(export).or_default().push(name);
    }
    exports.remove(&next_export);
    exports.into_iter().find(|((_, part_count), names)| names.len() < *part_count as usize).map(|(_, names)| names[0])
}
