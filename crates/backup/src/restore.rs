//! Restores a backup as one bulk load, so that the dataset gets all its events or none.

use std::collections::BTreeSet;

use bytes::Bytes;
use tokio::task::JoinSet;
use userseq_client::wire::{
    CommitOptions, ExportFilter, Load, LoadCommit, LoadRequest, OffsetsBySource, Report, ReportDefinition, TableList,
    TableSelection, TableSummary, redact_user_id,
};
use userseq_client::{Client, ClientError};
use userseq_formats::Format;
use userseq_loader::Loader;
use userseq_model::{
    ConflictPolicy, DeclaredKey, ErrorCode, OffsetRange, OffsetUpdate, RESTORE_KEY_PREFIX, Rename, Schema, Table,
    USER_KEY,
};

use crate::chain::EarlierBackups;
use crate::dashboards::restore_dashboards;
use crate::definition::{escape_reserved_name, restore_definition};
use crate::erasures::check_no_later_erasure;
use crate::restore_parts::PartReader;
use crate::snapshot::{RENEWAL_INTERVAL, count_events};
use crate::views::restore_views;
use crate::{BackupError, Location, Manifest, ReportProgress, Result};

/// How a backup is restored.
#[derive(Clone, Copy, Debug)]
pub struct RestoreOptions {
    /// The number of files that are read at a time.
    pub concurrency: usize,
    /// Whether the restore fails if the dataset would count two events of the backup as one.
    pub on_conflict: ConflictPolicy,
    /// Whether the dataset lacks the key of the backup.
    pub omits_key: bool,
    /// Whether the restore may bring back users whom the cluster has erased.
    pub allows_erased_users: bool,
}

/// The result of a restore.
#[derive(Debug)]
pub struct RestoreOutcome {
    /// The commit of the events.
    pub commit: LoadCommit,
    /// Whether an earlier call has made that commit.
    pub is_repeat: bool,
}

/// Loads the backup into `dataset`, which must be missing or empty. `warn` receives what cannot be restored.
///
/// The commit of the events is the last step, so repeating the call either skips the parts that are staged or changes
/// nothing. The time to live is not restored, nor is a table that had lost rows, which queries would otherwise take for
/// complete.
pub async fn restore_backup(
    client: &Client,
    dataset: &str,
    (location, manifest): (&Location, &Manifest),
    options @ RestoreOptions { concurrency, on_conflict, .. }: RestoreOptions,
    (report_progress, warn): (ReportProgress<'_>, fn(&str)),
) -> Result<RestoreOutcome> {
    let (schema, escaping_rename) = escape_reserved_name(create_schema(manifest));
    if let Some(Rename { stored_name, name }) = &escaping_rename {
        warn(&format!("the property {stored_name:?} is restored as {name:?}, since its name is now reserved"));
    }
    let earlier_backups = EarlierBackups::open(location, &manifest.required_backups).await?;
    if let Some(name) = earlier_backups.find_missing_backup() {
        return Err(BackupError::Refused(format!("the backup in {location} needs another, {name:?}, beside it")));
    }
    let reader = PartReader {
        location,
        manifest,
        earlier_backups,
        schema: schema.clone(),
        escaping_rename,
        concurrency,
        report_progress,
    };
    let (has_events, complete_until, tables) = match client.list_tables(dataset, None).await {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => (false, None, None),
        outcome => {
            let tables = outcome?;
            // The snapshot of a slow list may have expired. A list of no table names a new one with every acknowledged commit.
            let empty_selection = TableSelection { name: Some(String::new()), ..TableSelection::default() };
            let snapshot = client.select_tables(dataset, &empty_selection).await?.snapshot;
            let (event_count, response) =
                count_events(client, dataset, &ExportFilter::default(), Some(snapshot)).await?;
            (event_count > 0, response.complete_until, Some(tables))
        }
    };
    let check_erasures = async || {
        if options.allows_erased_users {
            return Ok(());
        }
        let outcome = check_no_later_erasure(client, dataset, &manifest.plan).await;
        if let Err(BackupError::Refused(reason)) = &outcome
            && let Err(error) = drop_restored_user_tables(client, dataset, manifest, warn).await
        {
            return Err(BackupError::Refused(format!(
                "{reason}. The audiences and user tables of dataset {dataset:?} may have those users, and could not be \
                 dropped: {error}"
            )));
        }
        outcome
    };
    let mut stored_reports = Vec::new();
    if !has_events {
        // It never decreases, so periods that the backup lacks would count as complete.
        if complete_until > manifest.plan.complete_until {
            return Err(BackupError::Refused(format!(
                "dataset {dataset:?} has had events, and its complete_until may be later than that of the backup; drop \
                 the dataset, or restore into a new one"
            )));
        }
        if let Some(list @ TableList { tables, .. }) = &tables {
            stored_reports = client.list_reports(dataset, true).await?;
            check_no_other_content(dataset, manifest, tables, &stored_reports)?;
            for table in tables {
                let is_saved = iter_restored_tables(manifest).any(|saved_table| saved_table == table);
                if !is_saved || !is_table_restored(client, dataset, manifest, table, list).await? {
                    return Err(create_content_error(dataset, &table.name, "is not that of the backup"));
                }
            }
        }
        check_erasures().await?;
        let mut identity = manifest.plan.dataset.identity.clone();
        if options.omits_key {
            identity.key = DeclaredKey::default();
        }
        restore_definition(client, dataset, &schema, &identity).await?;
        // Before the events, so that a consumer that starts meanwhile does not read the topic from its beginning.
        if let Some(offsets) = &manifest.plan.offsets {
            restore_offsets(client, dataset, offsets).await?;
        }
    }
    let load_key = format_load_key(manifest);
    let load = client.begin_load(dataset, Some(&load_key)).await?;
    let loader = Loader { client, dataset, load_id: load.load_id };
    match load.committed {
        Some(commit) if has_events || commit.event_count == 0 => return Ok(RestoreOutcome { commit, is_repeat: true }),
        Some(LoadCommit { sequence, .. }) => {
            return Err(BackupError::Refused(format!(
                "dataset {dataset:?} has no events, but commit {sequence} restored this backup into it; \
                 wait until that is visible, or drop the dataset"
            )));
        }
        None if has_events => {
            loader.abort().await?;
            return Err(BackupError::Refused(format!("dataset {dataset:?} has events; restore into a new dataset")));
        }
        None => {}
    }
    // Dropping the set aborts its task.
    let mut renewal = JoinSet::new();
    renewal.spawn(keep_load_open(client.clone(), dataset.to_owned(), load_key));
    for table in iter_restored_tables(manifest) {
        let load = begin_table_load(client, dataset, manifest, table, tables.as_ref()).await?;
        if load.committed.is_none() {
            let (loader, table) = (Loader { load_id: load.load_id, ..loader }, table.to_definition().to_table());
            reader.restore_parts(&loader, &load, Some(&table)).await?;
            loader.commit(CommitOptions::default()).await?;
        }
    }
    for report in &manifest.plan.reports {
        let is_stored = stored_reports.iter().any(|stored_report| stored_report.name == report.name);
        match restore_report(client, dataset, report.clone()).await {
            // An earlier run has stored the same content with another token, which owns it.
            Err(error) if is_stored && error.code() == Some(ErrorCode::Forbidden) => {}
            outcome => outcome?,
        }
    }
    restore_dashboards(client, dataset, manifest).await?.iter().for_each(|warning| warn(warning));
    reader.restore_parts(&loader, &load, None).await?;
    // The files may have taken hours.
    check_erasures().await?;
    // Last before the commit, since dropping the dataset of an abandoned restore leaves its views.
    restore_views(client, dataset, manifest).await?.iter().for_each(|warning| warn(warning));
    let options = CommitOptions {
        complete_until: manifest.plan.complete_until,
        on_conflict,
        is_incomplete: manifest.plan.dataset.warning.is_some(),
        allows_reread: false,
    };
    Ok(RestoreOutcome { commit: client.commit_load(dataset, load.load_id, options).await?, is_repeat: false })
}

/// Returns the idempotency key of the load of events.
fn format_load_key(manifest: &Manifest) -> String {
    format!("{RESTORE_KEY_PREFIX}{}", manifest.plan.pin_id)
}

/// Restarts the inactivity timeout of the load of events, which gets no slice while tables, reports or views are restored.
async fn keep_load_open(client: Client, dataset: String, load_key: String) {
    loop {
        tokio::time::sleep(RENEWAL_INTERVAL).await;
        // If the load is gone, its next slice or its commit reports that.
        let _ = client.resume_load(&dataset, &load_key).await;
    }
}

/// Begins the load of `table` of the backup, or returns the one that an earlier run began. A load whose table `list` shows
/// as dropped or replaced is followed by another, whose key has the sequence of that load's commit.
async fn begin_table_load(
    client: &Client,
    dataset: &str,
    manifest: &Manifest,
    table: &TableSummary,
    list: Option<&TableList>,
) -> Result<Load> {
    let request = LoadRequest { table: Some(table.to_definition()), ..LoadRequest::default() };
    let (pin_id, name) = (manifest.plan.pin_id, &table.name);
    let is_removed =
        |sequence| list.is_some_and(|list| sequence <= list.snapshot && list.sequences.get(name) != Some(&sequence));
    let mut key = format!("{RESTORE_KEY_PREFIX}{pin_id}-{name}");
    loop {
        let load = client.begin_load_with(dataset, Some(&key), &request).await?;
        match load.committed {
            Some(LoadCommit { sequence, .. }) if is_removed(sequence) => {
                key = format!("{RESTORE_KEY_PREFIX}{pin_id}.{sequence}-{name}");
            }
            _ => return Ok(load),
        }
    }
}

/// Returns whether `list` has `table` of the backup from the commit of a restore. Equal columns do not prove equal rows.
async fn is_table_restored(
    client: &Client,
    dataset: &str,
    manifest: &Manifest,
    table: &TableSummary,
    list: &TableList,
) -> Result<bool> {
    let load = begin_table_load(client, dataset, manifest, table, Some(list)).await?;
    match load.committed {
        Some(commit) => Ok(list.sequences.get(&table.name) == Some(&commit.sequence)),
        None => Ok(client.abort_load(dataset, load.load_id).await.map(|()| false)?),
    }
}

/// Drops the audiences and user tables that a restore of the backup has put, and that nobody has replaced. Spares
/// those of a restore that has committed, since later erasures in `dataset` have covered them.
async fn drop_restored_user_tables(client: &Client, dataset: &str, manifest: &Manifest, warn: fn(&str)) -> Result<()> {
    let list = match client.list_tables(dataset, None).await {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => return Ok(()),
        outcome => outcome?,
    };
    match client.resume_load(dataset, &format_load_key(manifest)).await {
        Ok(load) if load.committed.is_some() => return Ok(()),
        Err(error) if error.code() != Some(ErrorCode::NotFound) => return Err(error.into()),
        _ => {}
    }
    for table in iter_restored_tables(manifest).filter(|table| table.key == USER_KEY) {
        if list.sequences.contains_key(&table.name)
            && is_table_restored(client, dataset, manifest, table, &list).await?
        {
            client.drop_table(dataset, &table.name).await?;
            warn(&format!("dropped the restored table {:?}, since it may have erased users", table.name));
        }
    }
    Ok(())
}

fn create_content_error(dataset: &str, name: &str, difference: &str) -> BackupError {
    BackupError::Refused(format!(
        "dataset {dataset:?} has the table or report {name:?}, which {difference}; drop the dataset, or restore into a \
         new one"
    ))
}

fn iter_restored_tables(manifest: &Manifest) -> impl Iterator<Item = &TableSummary> {
    manifest.plan.tables.iter().map(|plan| &plan.table).filter(|table| table.warning.is_none())
}

/// Returns the schema of the backup without the properties that clash with its tables. Those were added after the table
/// was dropped, so the snapshot has no value of them.
fn create_schema(manifest: &Manifest) -> Schema {
    let mut schema = manifest.plan.dataset.to_schema();
    for table in iter_restored_tables(manifest).filter(|table| !table.is_shadowable) {
        let is_allowed = |name: &str| Table::strip_prefix(&table.name, name).is_none();
        schema.properties.retain(|property| is_allowed(&property.name));
        schema.renames.retain(|rename| is_allowed(&rename.name) && is_allowed(&rename.stored_name));
        schema.parsing.aliases.retain(|_, property| is_allowed(property));
    }
    schema
}

/// Fails if `dataset` has one of `tables` or `reports` that the restore would leave in place, or a report that it
/// would change.
fn check_no_other_content(
    dataset: &str,
    manifest: &Manifest,
    tables: &[TableSummary],
    reports: &[Report],
) -> Result<()> {
    let table_names = tables.iter().map(|table| &table.name);
    let report_names = reports.iter().map(|report| &report.name);
    let other_tables = table_names.filter(|name| iter_restored_tables(manifest).all(|table| table.name != **name));
    let other_reports = report_names.filter(|name| manifest.plan.reports.iter().all(|report| report.name != **name));
    if let Some(name) = other_tables.chain(other_reports).next() {
        return Err(create_content_error(dataset, name, "the backup lacks"));
    }
    let get_content = |report: &Report| {
        let view = report.view.as_ref().map(ToString::to_string);
        (report.name.clone(), redact_user_id(report.query.get()), view, report.parameters.clone())
    };
    let saved_contents = BTreeSet::from_iter(manifest.plan.reports.iter().map(get_content));
    match reports.iter().find(|report| !saved_contents.contains(&get_content(report))) {
        Some(report) => Err(create_content_error(dataset, &report.name, "is not that of the backup")),
        None => Ok(()),
    }
}

/// The report keeps its owner only if the client has the role `admin`.
async fn restore_report(
    client: &Client,
    dataset: &str,
    Report { name, owner, query, view, parameters, .. }: Report,
) -> Result<(), ClientError> {
    let definition = ReportDefinition { query, view, parameters, owner: Some(owner), is_unchecked: true };
    match client.put_report(dataset, &name, &definition).await {
        Err(error) if error.code() == Some(ErrorCode::Forbidden) => {
            client.put_report(dataset, &name, &ReportDefinition { owner: None, ..definition }).await?
        }
        outcome => outcome?,
    };
    Ok(())
}

/// Stores those of `sources` that `dataset` lacks. Fails if it has any other offset, from which a consumer would skip or
/// repeat messages.
async fn restore_offsets(client: &Client, dataset: &str, sources: &OffsetsBySource) -> Result<()> {
    let mut missing_offsets = sources.clone();
    for (source, stored_offsets) in client.list_offsets(dataset, None).await? {
        for (partition, offset) in stored_offsets {
            if missing_offsets.get_mut(&source).and_then(|offsets| offsets.remove(&partition)) != Some(offset) {
                return Err(BackupError::Refused(format!(
                    "dataset {dataset:?} is at offset {offset} of partition {partition} of source {source:?}, and the \
                     backup is not; stop its consumers and restore into a new dataset"
                )));
            }
        }
    }
    for (source, offsets) in missing_offsets {
        let ranges = Vec::from_iter(offsets.into_iter().map(|(partition, to)| OffsetRange {
            partition,
            from: None,
            to,
            checksum: None,
            leader_epoch: None,
        }));
        for partitions in ranges.chunks(OffsetUpdate::MAX_PARTITION_COUNT) {
            let update = OffsetUpdate { source: source.clone(), partitions: partitions.to_vec() };
            client.send_events_with_offsets(dataset, Format::Ndjson.content_type(), Bytes::new(), &update).await?;
        }
    }
    Ok(())
}
