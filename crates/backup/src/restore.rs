//! Restores a backup as one bulk load, so that the dataset gets all its events or none.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use userseq_client::wire::{
    CommitOptions, DatasetDefinition, ExportFilter, Load, LoadCommit, LoadRequest, OffsetsBySource, Report,
    ReportDefinition, TableList, TableSummary, redact_user_id,
};
use userseq_client::{Client, ClientError};
use userseq_formats::{Format, Input, ReadOptions};
use userseq_loader::{LoadError, Loader, StagedPart, group_into_slices};
use userseq_model::{
    ConflictPolicy, ErrorCode, EventBatch, OffsetRange, OffsetUpdate, RESERVED_COLUMNS, RESTORE_KEY_PREFIX, Schema,
    Table, WriteHistory,
};

use crate::manifest::verify_sha256;
use crate::snapshot::{count_events, read_parquet_metadata};
use crate::{BackupError, Location, Manifest, PartFile, ReportProgress, Result};

/// One slice of a part is sent while the next is decoded.
const SLICE_CONCURRENCY: usize = 2;

/// Loads the tables, the reports and then the events of the backup into `dataset`, which must be missing or empty,
/// reading `concurrency` files at a time.
///
/// Repeating the call skips the parts that are staged, or returns the first commit. The time to live is not restored,
/// nor is a table that had lost rows, which queries would otherwise take for complete.
pub async fn restore_backup(
    client: &Client,
    dataset: &str,
    (location, manifest): (&Location, &Manifest),
    concurrency: usize,
    report_progress: ReportProgress<'_>,
) -> Result<LoadCommit> {
    let schema = create_schema(manifest);
    let (has_events, complete_until, tables) = match client.list_tables(dataset, None).await {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => (false, None, None),
        outcome => {
            let tables = outcome?;
            let (event_count, response) =
                count_events(client, dataset, &ExportFilter::default(), Some(tables.snapshot)).await?;
            (event_count > 0, response.complete_until, Some(tables))
        }
    };
    let find_table_sequence = |name: &str| tables.as_ref()?.sequences.get(name).copied();
    let mut stored_reports = Vec::new();
    if !has_events {
        // It never decreases, so periods that the backup lacks would count as complete.
        if complete_until > manifest.plan.complete_until {
            return Err(BackupError::Refused(format!(
                "dataset {dataset:?} has had events, and its complete_until may be later than that of the backup; drop \
                 the dataset, or restore into a new one"
            )));
        }
        if let Some(TableList { tables, .. }) = &tables {
            stored_reports = client.list_reports(dataset).await?;
            check_no_other_content(dataset, manifest, tables, &stored_reports)?;
            for table in tables {
                check_table_is_restored(client, dataset, manifest, table, find_table_sequence(&table.name)).await?;
            }
        }
        let event_order = Some(schema.event_order.clone());
        let identity = (&manifest.plan.dataset.identity).into();
        let definition = DatasetDefinition { event_order, identity, ..DatasetDefinition::from_schema(&schema) };
        let key = client.put_dataset(dataset, &definition).await?.identity.key;
        if key != manifest.plan.dataset.identity.key {
            return Err(BackupError::Refused(format!(
                "dataset {dataset:?} has the key {:?}, which may merge events of the backup; restore into a new dataset, \
                 and then declare the key",
                key.get_names()
            )));
        }
        // Before the events, so that a consumer that starts meanwhile does not read the topic from its beginning.
        if let Some(offsets) = &manifest.plan.offsets {
            restore_offsets(client, dataset, offsets).await?;
        }
    }
    let load = client.begin_load(dataset, Some(&format!("{RESTORE_KEY_PREFIX}{}", manifest.plan.pin_id))).await?;
    let loader = Loader { client, dataset, load_id: load.load_id };
    match load.committed {
        Some(commit) if has_events || commit.event_count == 0 => return Ok(commit),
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
    for table in iter_restored_tables(manifest) {
        let load = begin_table_load(client, dataset, manifest, table).await?;
        if let Some(LoadCommit { sequence, .. }) = load.committed {
            let is_visible = tables.as_ref().is_some_and(|tables| sequence <= tables.snapshot);
            if is_visible && find_table_sequence(&table.name).is_none() {
                return Err(BackupError::Refused(format!(
                    "table {:?} was dropped after commit {sequence} restored it into dataset {dataset:?}; drop the \
                     dataset, or restore into a new one",
                    table.name
                )));
            }
        } else {
            let (loader, table) = (Loader { load_id: load.load_id, ..loader }, table.to_definition().to_table());
            restore_parts(&loader, &load, (location, manifest), Some(&table), concurrency, report_progress).await?;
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
    restore_parts(&loader, &load, (location, manifest), None, concurrency, report_progress).await?;
    let options = CommitOptions {
        complete_until: manifest.plan.complete_until,
        on_conflict: ConflictPolicy::KeepFirst,
        is_incomplete: manifest.plan.dataset.warning.is_some(),
        allows_reread: false,
    };
    Ok(client.commit_load(dataset, load.load_id, options).await?)
}

/// Begins the load of `table` of the backup, or returns the one that an earlier run began.
async fn begin_table_load(client: &Client, dataset: &str, manifest: &Manifest, table: &TableSummary) -> Result<Load> {
    let request = LoadRequest { table: Some(table.to_definition()), ..LoadRequest::default() };
    let key = format!("{RESTORE_KEY_PREFIX}{}-{}", manifest.plan.pin_id, table.name);
    Ok(client.begin_load_with(dataset, Some(&key), &request).await?)
}

/// Fails unless an earlier run has restored `table`, which the commit `sequence` put. Equal columns do not prove equal
/// rows.
async fn check_table_is_restored(
    client: &Client,
    dataset: &str,
    manifest: &Manifest,
    table: &TableSummary,
    sequence: Option<u64>,
) -> Result<()> {
    if let Some(saved_table) = iter_restored_tables(manifest).find(|saved_table| *saved_table == table) {
        let load = begin_table_load(client, dataset, manifest, saved_table).await?;
        match load.committed {
            Some(commit) if Some(commit.sequence) == sequence => return Ok(()),
            Some(_) => {}
            None => client.abort_load(dataset, load.load_id).await?,
        }
    }
    Err(create_content_error(dataset, &table.name, "is not that of the backup"))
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
    for table in iter_restored_tables(manifest) {
        schema.properties.retain(|property| Table::strip_prefix(&table.name, &property.name).is_none());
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
        (report.name.clone(), redact_user_id(report.query.get()), report.view.as_ref().map(ToString::to_string))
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
    Report { name, owner, query, view, .. }: Report,
) -> Result<(), ClientError> {
    let definition = ReportDefinition { query, view, owner: Some(owner), is_unchecked: true };
    match client.put_report(dataset, &name, &definition).await {
        Err(error) if error.code() == Some(ErrorCode::Forbidden) => {
            client.put_report(dataset, &name, &ReportDefinition { owner: None, ..definition }).await?
        }
        outcome => outcome?,
    };
    Ok(())
}

/// Adds to `load` the parts of `table`, or else of the events, that it lacks.
async fn restore_parts(
    loader: &Loader<'_>,
    load: &Load,
    (location, manifest): (&Location, &Manifest),
    table: Option<&Table>,
    concurrency: usize,
    report_progress: ReportProgress<'_>,
) -> Result<()> {
    let mut schema = create_schema(manifest);
    table.inspect(|table| schema.properties = table.columns.clone());
    let files =
        Vec::from_iter(manifest.files.iter().filter(|file| file.table.as_ref() == table.map(|table| &table.name)));
    let missing_files = files.iter().filter(|file| load.finished_parts.binary_search(&file.part).is_err());
    let restore_file = |file: &&PartFile| {
        let (file, table_key) = (PartFile::clone(file), table.map(|table| table.key.clone()));
        let is_first_file = table.is_none() && file.part == 0;
        let history = if is_first_file { manifest.plan.write_history.clone() } else { WriteHistory::default() };
        let history = (manifest.plan.write_history != WriteHistory::default()).then_some(history);
        restore_part(loader, location, (schema.clone(), table_key), file, history)
    };
    let mut uploads = stream::iter(missing_files).map(restore_file).buffer_unordered(concurrency);
    let mut finished_count = load.finished_parts.len() as u64;
    while uploads.try_next().await?.is_some() {
        finished_count += 1;
        report_progress(finished_count, files.len() as u64);
    }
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
        }));
        for partitions in ranges.chunks(OffsetUpdate::MAX_PARTITION_COUNT) {
            let update = OffsetUpdate { source: source.clone(), partitions: partitions.to_vec() };
            client.send_events_with_offsets(dataset, Format::Ndjson.content_type(), Bytes::new(), &update).await?;
        }
    }
    Ok(())
}

/// Returns the renames that drop the properties that were added while a release before 0.3.0 wrote the backup. The
/// snapshot has no value of them. Every other column keeps its name explicitly, since a rename also matches similar names.
fn list_renames(file_name: &str, content: &Bytes, schema: &Schema) -> Result<Vec<(String, String)>> {
    let metadata = read_parquet_metadata(file_name, content)?;
    let names = metadata.file_metadata().schema_descr().columns().iter().map(|column| column.name());
    let is_later = |name: &str| !RESERVED_COLUMNS.contains(&name) && schema.find_property(name).is_none();
    Ok(names.map(|name| (name.to_owned(), if is_later(name) { "" } else { name }.to_owned())).collect())
}

/// Verifies `file`, and returns its batches, whose decoding blocks.
async fn open_part(
    location: &Location,
    (schema, table_key): (Schema, Option<String>),
    file: &PartFile,
) -> Result<impl Iterator<Item = userseq_formats::Result<EventBatch>> + Send + use<>> {
    let (name, sha256) = (file.format_name(), file.sha256.clone());
    let content = location.read_file(&name).await?;
    let open_batches = move || -> Result<_> {
        verify_sha256(&name, &content, &sha256)?;
        let renames = if table_key.is_none() { list_renames(&name, &content, &schema)? } else { Vec::new() };
        let options = ReadOptions { renames, table_key, ..ReadOptions::default() };
        // The rows of a backup before version 3 get their generated ids here.
        Ok(Input::from_bytes(&name, content, Some(Format::Parquet), &options)?.read_load_batches(&schema)?)
    };
    tokio::task::spawn_blocking(open_batches).await.map_err(LoadError::from)?
}

/// The part records `history` in place of its own, so that the rows of a feed do not count as loaded ones. A backup
/// of an earlier release has none.
async fn restore_part(
    loader: &Loader<'_>,
    location: &Location,
    (schema, table_key): (Schema, Option<String>),
    file: PartFile,
    history: Option<WriteHistory>,
) -> Result<()> {
    let batches = open_part(location, (schema, table_key), &file).await?;
    let groups = group_into_slices(batches.map(|batch| batch.map_err(BackupError::from)));
    let StagedPart { totals, history: own_history } =
        loader.stage_part(file.part, userseq_loader::draw_attempt(None), groups, SLICE_CONCURRENCY, |_| {}).await?;
    if totals.event_count != file.event_count {
        return Err(BackupError::corrupt(&file.format_name(), format!("it has {} events", totals.event_count)));
    }
    let history =
        history.unwrap_or(WriteHistory { respelled_until: own_history.loaded.get_end(), ..WriteHistory::default() });
    Ok(loader.finish_part(file.part, &StagedPart { totals, history }).await?)
}

#[cfg(test)]
mod tests {
    use userseq_formats::{EventWriter, WriteOptions};
    use userseq_model::{Event, EventBatch, OwnedId, PropertyType};

    use super::*;

    #[test]
    fn a_later_column_does_not_drop_those_with_similar_names() {
        let names = ["campaign_id", "geo.city", "campaignId", "geo", "userId"].map(|name| (name, PropertyType::String));
        let [schema, later_schema] = [2, 5].map(|count| Schema::with_properties(names[..count].to_vec()).unwrap());
        let events = [Event {
            user_id: OwnedId::parse("ana"),
            timestamp: 1_790_000_000_000_000,
            event_type: "click".into(),
            event_id: OwnedId::Integer(1),
            properties: [("campaign_id".into(), "spring".into()), ("geo.city".into(), "Oslo".into())].into(),
        }];
        let mut writer = EventWriter::new(Vec::new(), Format::Parquet, &later_schema, WriteOptions::default()).unwrap();
        writer.write(&EventBatch::from_events(&later_schema, &events)).unwrap();
        let content = Bytes::from(writer.finish().unwrap());
        let options = ReadOptions { renames: list_renames("part", &content, &schema).unwrap(), ..Default::default() };
        let input = Input::from_bytes("part", content, Some(Format::Parquet), &options).unwrap();
        let batch = input.read_batches(&schema).unwrap().next().unwrap().unwrap();
        assert_eq!(Vec::from_iter(batch.iter_events()), events);
    }
}
