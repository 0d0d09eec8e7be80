//! Writes a snapshot as plain Parquet files, or as a backup that can be resumed and restored.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use userseq_client::wire::ExportFilter;
use userseq_client::{Client, ClientError};
use userseq_loader::LoadError;
use userseq_model::ErrorCode;

use crate::manifest::{MANIFEST_NAME, PLAN_NAME, compute_sha256, read_document, write_document};
use crate::snapshot::{Downloader, PlanScope};
use crate::{BackupError, Location, Manifest, PartFile, ReportProgress, Result, SnapshotOptions, SnapshotPlan};

const EXPORT_PIN_DURATION: Duration = Duration::from_secs(120);
/// The hexadecimal digits of a filter's checksum in the name of a file.
const FILTER_DIGIT_COUNT: usize = 12;
/// The time within which an interrupted backup can be resumed.
const BACKUP_PIN_DURATION: Duration = Duration::from_secs(3600);

/// Writes what `filter` selects of a snapshot of `dataset` to `location`, and returns its plan and the name and
/// size of each file. Unless `filter` selects the columns, they include any generated ids.
pub async fn export_snapshot(
    client: &Client,
    dataset: &str,
    location: &Location,
    mut filter: ExportFilter,
    options: SnapshotOptions,
    report_progress: ReportProgress<'_>,
) -> Result<(SnapshotPlan, BTreeMap<String, u64>)> {
    // Credentials that only write cannot list the location.
    let names = location.list_files().await.unwrap_or_default();
    let (pin_duration, concurrency) = (EXPORT_PIN_DURATION, options.concurrency);
    let filter_suffix = if filter == ExportFilter::default() {
        String::new()
    } else {
        let sha256 = compute_sha256(&serde_json::to_vec(&filter).expect("a filter has only strings"));
        format!("-filter-{}", &sha256[..FILTER_DIGIT_COUNT])
    };
    if filter.generated_ids.is_none() && filter.columns.is_none() {
        let history = client.get_write_history(dataset).await?;
        filter.generated_ids = Some(history.loaded.has_generated_ids() || history.live.has_generated_ids());
    }
    let plan = SnapshotPlan::create(client, dataset, PlanScope::Export(filter), options, pin_duration).await?;
    let SnapshotPlan { snapshot, part_count, .. } = plan;
    let downloader = Downloader { client, plan: &plan, table: None, pin_duration, concurrency, report_progress };
    let stem = format!("{dataset}-snapshot-{snapshot}{filter_suffix}");
    if let Some(name) = find_unfinished_export(&names, dataset, (&stem, part_count)) {
        downloader.release_pin().await;
        return Err(BackupError::Refused(format!(
            "it holds only some parts of another export, such as {name:?}, whose events would be in two files; \
             remove them, or choose another location"
        )));
    }
    let save_part = async |part, event_count, content: Bytes| {
        let suffix = if part_count == 1 { String::new() } else { format!("-part-{part:06}-of-{part_count:06}") };
        let (name, byte_count) = (format!("{stem}{suffix}.parquet"), content.len() as u64);
        location.write_file(&name, content).await.map(|()| (event_count, (name, byte_count)))
    };
    let parts = downloader.download_parts((0..part_count).collect(), save_part).await?;
    downloader.release_pin().await;
    downloader.check_event_count(parts.iter().map(|(event_count, _)| event_count).sum())?;
    Ok((plan, parts.into_iter().map(|(_, file)| file).collect()))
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

/// Writes a backup of `dataset` to `location`, which must be empty or hold an unfinished backup of it to resume.
pub async fn save_backup(
    client: &Client,
    dataset: &str,
    location: &Location,
    options: SnapshotOptions,
    report_progress: ReportProgress<'_>,
) -> Result<Manifest> {
    let names = location.list_files().await?;
    let plan = open_plan(client, dataset, location, &names, options).await?;
    let (pin_duration, concurrency) = (BACKUP_PIN_DURATION, options.concurrency);
    let downloader = Downloader { client, plan: &plan, table: None, pin_duration, concurrency, report_progress };
    let mut files = Vec::new();
    // Tables come first, since the pin does not keep one that is replaced or dropped.
    for table in plan.tables.iter().map(Some).chain([None]) {
        let outcome = save_parts(&Downloader { table, ..downloader }, location, &names).await;
        files.extend(outcome.map_err(|error| match error {
            BackupError::Request(error) if is_permanent(&error, table.is_some()) => BackupError::Refused(format!(
                "the backup in {location} cannot be finished; start another in an empty location: {error}"
            )),
            error => error,
        })?);
    }
    let manifest = Manifest { plan: plan.clone(), files };
    write_document(location, MANIFEST_NAME, &manifest).await?;
    downloader.release_pin().await;
    // The credentials may not allow deletion, and the manifest alone makes the backup complete.
    let _ = location.remove_file(PLAN_NAME).await;
    Ok(manifest)
}

fn is_permanent(error: &ClientError, is_table: bool) -> bool {
    error.code() == Some(ErrorCode::SnapshotExpired) || (is_table && error.code() == Some(ErrorCode::NotFound))
}

/// Writes the parts of `downloader` that are not among the files `names` of `location`, and returns all of them.
async fn save_parts(downloader: &Downloader<'_>, location: &Location, names: &[String]) -> Result<Vec<PartFile>> {
    let table = downloader.table.map(|plan| plan.table.name.clone());
    let saved_files = names.iter().filter_map(|name| PartFile::parse_name(name)).filter(|file| file.table == table);
    let mut files: BTreeMap<u32, PartFile> = saved_files.map(|file| (file.part, file)).collect();
    let missing_parts = (0..downloader.count_parts()).filter(|part| !files.contains_key(part)).collect();
    let save_part = async |part, event_count, content: Bytes| {
        let hashing = tokio::task::spawn_blocking(|| (compute_sha256(&content), content));
        let (sha256, content) = hashing.await.map_err(LoadError::from)?;
        let file = PartFile { table: table.clone(), part, event_count, sha256 };
        location.write_file(&file.format_name(), content).await.map(|()| (part, file))
    };
    files.extend(downloader.download_parts(missing_parts, save_part).await?);
    downloader.check_event_count(files.values().map(|file| file.event_count).sum())?;
    Ok(files.into_values().collect())
}

/// Reads the plan of the unfinished backup in `location`, whose files are `names`, or writes a new one.
async fn open_plan(
    client: &Client,
    dataset: &str,
    location: &Location,
    names: &[String],
    options: SnapshotOptions,
) -> Result<SnapshotPlan> {
    if names.is_empty() {
        let plan = SnapshotPlan::create(client, dataset, PlanScope::Backup, options, BACKUP_PIN_DURATION).await?;
        return write_document(location, PLAN_NAME, &plan).await.map(|()| plan);
    }
    let refuse = |problem: &str| Err(BackupError::Refused(format!("{location} {problem}; choose an empty location")));
    if names.iter().any(|name| name == MANIFEST_NAME) {
        return refuse("already holds a complete backup");
    }
    if !names.iter().any(|name| name == PLAN_NAME) {
        return refuse(&format!("holds other files, such as {:?}", names[0]));
    }
    let plan: SnapshotPlan = read_document(location, PLAN_NAME).await?;
    if plan.dataset.name != dataset || options.snapshot.is_some_and(|snapshot| snapshot != plan.snapshot) {
        return refuse(&format!("holds an unfinished backup of {:?} at snapshot {}", plan.dataset.name, plan.snapshot));
    }
    Ok(plan)
}
