//! Reads the files of a backup, and stages their rows as the parts of a load.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use userseq_client::wire::Load;
use userseq_formats::{Format, Input, ReadOptions, select_rows};
use userseq_loader::{LoadError, Loader, StagedPart, group_into_slices};
use userseq_model::{
    EventBatch, MAX_LOAD_PART_COUNT, RESERVED_COLUMNS, Rename, Schema, Table, Tile, TileChecksums, WriteHistory,
};

use crate::chain::{EarlierBackups, IndexedFile, PartIndex};
use crate::manifest::verify_sha256;
use crate::snapshot::read_parquet_metadata;
use crate::{BackupError, Location, Manifest, PartFile, ReportProgress, Result};

/// One slice of a part is sent while the next is decoded.
const SLICE_CONCURRENCY: usize = 2;

/// The files of one backup.
pub(crate) struct PartReader<'a> {
    pub location: &'a Location,
    pub manifest: &'a Manifest,
    pub earlier_backups: EarlierBackups,
    /// That of the events.
    pub schema: Schema,
    /// See [`Schema::find_escaping_rename`]. `schema` has the new name.
    pub escaping_rename: Option<Rename>,
    /// The number of parts that are read at a time.
    pub concurrency: usize,
    pub report_progress: ReportProgress<'a>,
}

/// A file, and its tiles that are current unless all are.
type Source<'a> = (&'a Location, PartFile, Option<TileChecksums>);

impl PartReader<'_> {
    /// Adds to `load` the parts of `table`, or else of the events, that it lacks.
    pub async fn restore_parts(&self, loader: &Loader<'_>, load: &Load, table: Option<&Table>) -> Result<()> {
        let Manifest { plan, files, .. } = self.manifest;
        // Each part of an incremental backup has its files in its index.
        let parts = if table.is_none() && plan.previous.is_some() {
            Vec::from_iter((0..plan.part_count).map(|part| (part, None)))
        } else {
            let files = files.iter().filter(|file| file.table.as_ref() == table.map(|table| &table.name));
            Vec::from_iter(files.map(|file| (file.part, Some(file.clone()))))
        };
        let load_parts = group_parts(parts);
        let (part_count, mut finished_count) = (load_parts.len() as u64, load.finished_parts.len() as u64);
        let missing_parts = load_parts.into_iter().filter(|(part, _)| load.finished_parts.binary_search(part).is_err());
        let restore_part = async |(load_part, parts): (u32, Vec<(u32, Option<PartFile>)>)| {
            let mut sources = Vec::new();
            for (part, file) in parts {
                match file {
                    Some(file) => sources.push((self.location, file, None)),
                    None => sources.extend(self.list_sources(part).await?),
                }
            }
            self.restore_part(loader, table, load_part, sources).await
        };
        let mut uploads = stream::iter(missing_parts).map(restore_part).buffer_unordered(self.concurrency);
        while uploads.try_next().await?.is_some() {
            finished_count += 1;
            (self.report_progress)(finished_count, part_count);
        }
        Ok(())
    }

    async fn list_sources(&self, part: u32) -> Result<Vec<Source<'_>>> {
        let find_source = |IndexedFile { backup, file, tiles, .. }| {
            let Some(backup) = backup else { return Ok((self.location, file, None)) };
            match self.earlier_backups.find_file(&backup, &file) {
                Some((location, _)) => Ok((location, file, Some(tiles))),
                None => Err(BackupError::Refused(format!("the backup {backup:?} lacks {}", file.format_name()))),
            }
        };
        PartIndex::read(self.location, self.manifest.plan.pin_id, part)
            .await?
            .files
            .into_iter()
            .map(find_source)
            .collect()
    }

    async fn restore_part(
        &self,
        loader: &Loader<'_>,
        table: Option<&Table>,
        part: u32,
        sources: Vec<Source<'_>>,
    ) -> Result<()> {
        let mut schema = self.schema.clone();
        table.inspect(|table| schema.properties = table.columns.clone());
        let (mut readers, mut names, mut event_count) = (Vec::new(), Vec::new(), 0);
        for source @ (_, file, tiles) in &sources {
            event_count += tiles.as_ref().map_or(file.event_count, TileChecksums::count_events);
            names.push(file.format_name());
            let (columns, table_key) = ((schema.clone(), self.escaping_rename.clone()), table.map(|it| it.key.clone()));
            readers.push(open_file(source.clone(), columns, table_key).await?);
        }
        let groups = group_into_slices(readers.into_iter().flatten().map(|batch| batch.map_err(BackupError::from)));
        let StagedPart { totals, history: own_history } =
            loader.stage_part(part, userseq_loader::draw_attempt(None), groups, SLICE_CONCURRENCY, |_| {}).await?;
        if totals.event_count != event_count {
            let reason = format!("it has {} events, expected {event_count}", totals.event_count);
            return Err(BackupError::corrupt(&names.join(" with "), reason));
        }
        // The first part records the dataset's history in place of its own, so that the rows of a feed do not count as loaded
        // ones. A backup of an earlier release has none.
        let mut history = match &self.manifest.plan.write_history {
            saved if *saved == WriteHistory::default() => {
                WriteHistory { respelled_until: own_history.loaded.get_end(), ..WriteHistory::default() }
            }
            saved if table.is_none() && part == 0 => saved.clone(),
            _ => WriteHistory::default(),
        };
        let (saved, append) = (&self.manifest.plan.write_history, self.manifest.plan.dataset.identity.append);
        history.loaded_until = saved.infer_loaded_until(&own_history.loaded);
        history.id_scheme = table.is_none().then(|| saved.infer_id_scheme(append));
        Ok(loader.finish_part(part, &StagedPart { totals, history }).await?)
    }
}

/// Returns each part of the load with its `parts` of the backup. It has several only if a load cannot have that many.
fn group_parts<T>(parts: Vec<(u32, T)>) -> BTreeMap<u32, Vec<(u32, T)>> {
    let (group_size, mut groups) = (parts.len().div_ceil(MAX_LOAD_PART_COUNT) as u32, BTreeMap::<_, Vec<_>>::new());
    for (part, content) in parts {
        // Most groups have one part.
        groups.entry(part / group_size).or_insert_with(|| Vec::with_capacity(1)).push((part, content));
    }
    groups
}

/// Verifies a file, and returns its current rows, whose decoding blocks.
async fn open_file(
    (location, file, tiles): Source<'_>,
    (schema, escaping_rename): (Schema, Option<Rename>),
    table_key: Option<String>,
) -> Result<impl Iterator<Item = userseq_formats::Result<EventBatch>> + Send + use<>> {
    let name = file.format_name();
    let content = location.read_file(&name).await?;
    let open_batches = move || -> Result<_> {
        verify_sha256(&name, &content, &file.sha256)?;
        let mut renames = if table_key.is_none() { list_renames(&name, &content, &schema)? } else { Vec::new() };
        // The files of an earlier release have the property under its stored name.
        if let Some(Rename { stored_name, name }) =
            escaping_rename.filter(|it| renames.iter().all(|(column, _)| *column != it.name))
            && let Some((_, property)) = renames.iter_mut().find(|(column, _)| *column == stored_name)
        {
            *property = name;
        }
        let options = ReadOptions { renames, table_key, ..ReadOptions::default() };
        // The rows of a backup before version 3 get their generated ids here.
        Ok(Input::from_bytes(&name, content, Some(Format::Parquet), &options)?.read_load_batches(&schema)?)
    };
    let select_tiles = move |batch: EventBatch| {
        let Some(tiles) = &tiles else { return Some(batch) };
        let rows = Vec::from_iter((0..batch.len()).filter(|&row| tiles.0.contains_key(&Tile::from_row(&batch, row))));
        (!rows.is_empty()).then(|| select_rows(batch, &rows))
    };
    let batches = tokio::task::spawn_blocking(open_batches).await.map_err(LoadError::from)??;
    Ok(batches.filter_map(move |batch| batch.map(&select_tiles).transpose()))
}

/// Returns the renames that drop the properties that were added while a release before 0.3.0 wrote the backup. The
/// snapshot has no value of them. Every other column keeps its name explicitly, since a rename also matches similar names.
fn list_renames(file_name: &str, content: &Bytes, schema: &Schema) -> Result<Vec<(String, String)>> {
    let metadata = read_parquet_metadata(file_name, content)?;
    let names = metadata.file_metadata().schema_descr().columns().iter().map(|column| column.name());
    let is_later = |name: &str| !RESERVED_COLUMNS.contains(&name) && schema.find_property(name).is_none();
    Ok(names.map(|name| (name.to_owned(), if is_later(name) { "" } else { name }.to_owned())).collect())
}

#[cfg(test)]
mod tests {
    use userseq_formats::{EventWriter, WriteOptions};
    use userseq_model::{Event, EventBatch, OwnedId, PropertyType};

    use super::*;

    #[test]
    fn any_number_of_parts_fits_into_a_load() {
        let limit = MAX_LOAD_PART_COUNT as u32;
        for (part_count, expected_group_count) in [(0, 0), (3, 3), (limit, limit), (limit + 1, limit / 2 + 1)] {
            let groups = group_parts(Vec::from_iter((0..part_count).map(|part| (part, ()))));
            assert!(groups.keys().copied().eq(0..expected_group_count), "{part_count} parts");
            assert!(groups.values().flatten().map(|(part, ())| *part).eq(0..part_count), "{part_count} parts");
        }
    }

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
