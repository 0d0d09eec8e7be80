//! Writes a snapshot as a backup that can be resumed and restored.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use userseq_client::wire::TileSelection;
use userseq_client::{Client, ClientError};
use userseq_loader::LoadError;
use userseq_model::ErrorCode;

use crate::chain::{EarlierBackups, IndexedFile, PartIndex, find_obstacle};
use crate::location::FileSizes;
use crate::manifest::{MANIFEST_NAME, PLAN_NAME, compute_sha256, encode_document, read_document, write_document};
use crate::snapshot::{Downloader, PlanScope};
use crate::{
    BackupError, Location, Manifest, PartFile, PreviousBackup, ReportProgress, Result, SnapshotOptions, SnapshotPlan,
};

/// The time within which an interrupted backup can be resumed.
const BACKUP_PIN_DURATION: Duration = Duration::from_secs(3600);
/// A part with more changed tiles is copied whole, since their list would exceed the limit on a request's body.
const MAX_SELECTED_TILE_COUNT: usize = 50_000;

/// Writes a backup of `dataset` to `location`, which must be empty or hold an unfinished backup of it to resume.
///
/// It copies only the events that have changed since the backup `previous`. If that is impossible, it calls `warn` and
/// copies all.
pub async fn save_backup(
    client: &Client,
    dataset: &str,
    (location, previous): (&Location, Option<&Location>),
    options: SnapshotOptions,
    (report_progress, warn): (ReportProgress<'_>, fn(&str)),
) -> Result<Manifest> {
    let mut names = location.list_files().await?;
    // An earlier run has failed at its first write.
    if names.len() == 1 && names.get(PLAN_NAME) == Some(&0) {
        location.remove_file(PLAN_NAME).await?;
        names.clear();
    }
    let plan = if names.is_empty() {
        create_plan(client, dataset, (location, previous), options, warn).await?
    } else {
        read_plan(dataset, location, &names, options).await?
    };
    if let Some(PreviousBackup { name, .. }) = &plan.previous
        && previous.map(|previous| location.find_sibling_name(previous)).transpose()? != Some(name)
    {
        return Err(BackupError::Refused(format!(
            "{location} holds an unfinished backup that continues {name:?}; pass that as --previous, or choose an empty location"
        )));
    }
    // The token must not learn whether there is such a view.
    if client.has_dataset_restriction() {
        warn(
            "the token is limited by --dataset, so the backup lacks any view that also reads a dataset outside its list",
        );
    }
    let (pin_duration, concurrency) = (BACKUP_PIN_DURATION, options.concurrency);
    let downloader = Downloader { client, plan: &plan, table: None, pin_duration, concurrency, report_progress };
    let earlier_names =
        plan.previous.iter().flat_map(|previous| previous.required_backups.iter().chain([&previous.name]));
    let saved_files = names.keys().filter_map(|name| PartFile::parse_name(name));
    let writer = BackupWriter {
        location,
        saved_files: saved_files.map(|file| ((file.table.clone(), file.part), file)).collect(),
        names,
        earlier_backups: EarlierBackups::open(location, earlier_names).await?,
    };
    let describe_error = |error, is_table| match error {
        BackupError::Request(error) if is_permanent(&error, is_table) => BackupError::Refused(format!(
            "the backup in {location} cannot be finished; start another in an empty location: {error}"
        )),
        error => error,
    };
    let mut manifest =
        Manifest { plan: plan.clone(), files: Vec::new(), has_indexes: true, required_backups: BTreeSet::new() };
    // Tables come first, since the pin does not keep one that is replaced or dropped.
    for table in &plan.tables {
        let outcome = writer.save_table(&Downloader { table: Some(table), ..downloader }).await;
        manifest.files.extend(outcome.map_err(|error| describe_error(error, true))?);
    }
    writer.save_events(&downloader, &mut manifest).await.map_err(|error| describe_error(error, false))?;
    write_document(location, MANIFEST_NAME, &manifest).await?;
    plan.release_pin(client).await;
    // The credentials may not allow deletion, and the manifest alone makes the backup complete.
    let _ = location.remove_file(PLAN_NAME).await;
    Ok(manifest)
}

fn is_permanent(error: &ClientError, is_table: bool) -> bool {
    error.code() == Some(ErrorCode::SnapshotExpired) || (is_table && error.code() == Some(ErrorCode::NotFound))
}

/// Writes the files that a location lacks.
struct BackupWriter<'a> {
    location: &'a Location,
    /// Those of the files that it had at the start.
    names: FileSizes,
    /// The Parquet files among them, by table and part.
    saved_files: BTreeMap<(Option<String>, u32), PartFile>,
    earlier_backups: EarlierBackups,
}

impl BackupWriter<'_> {
    async fn save_table(&self, downloader: &Downloader<'_>) -> Result<Vec<PartFile>> {
        let save_part = async |part| Ok(self.save_file(downloader, part, None).await?.0);
        let mut files = downloader.save_parts(save_part).await?;
        downloader.check_event_count(files.iter().map(|file| file.event_count).sum())?;
        files.sort();
        Ok(files)
    }

    /// Adds the files of the events, and the backups that have the others, to `manifest`.
    async fn save_events(&self, downloader: &Downloader<'_>, manifest: &mut Manifest) -> Result<()> {
        let save_part = async |part| {
            let files = self.save_event_part(downloader, part).await?.files.into_iter();
            Ok(Vec::from_iter(files.map(|it| (it.file, it.backup, it.byte_count, it.tiles.count_events()))))
        };
        let mut files = downloader.save_parts(save_part).await?.concat();
        downloader.check_event_count(files.iter().map(|(.., event_count)| event_count).sum())?;
        files.sort();
        manifest.required_backups = files.iter().filter_map(|(_, backup, ..)| backup.clone()).collect();
        // An earlier backup may have been deleted since an index was written.
        let earlier_backups = EarlierBackups::open(self.location, &manifest.required_backups).await?;
        for (file, backup, byte_count, _) in files {
            match backup {
                None => manifest.files.push(file),
                Some(name) if earlier_backups.verify_file(&name, &file, byte_count).await?.is_none() => {
                    return Err(BackupError::Refused(format!(
                        "the backup in {} cannot be finished; start another in an empty location: the backup {name:?} \
                         no longer has {}",
                        self.location,
                        file.format_name()
                    )));
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Writes the changed tiles of `part`, and then its index.
    async fn save_event_part(&self, downloader: &Downloader<'_>, part: u32) -> Result<PartIndex> {
        let SnapshotPlan { dataset, snapshot, part_count, pin_id, previous, .. } = downloader.plan;
        if self.names.contains_key(&PartIndex::format_name(part)) {
            return PartIndex::read(self.location, *pin_id, part).await;
        }
        let all_tiles = downloader.client.list_tiles(&dataset.name, *snapshot, part, *part_count).await?.tiles;
        let (mut tiles, mut files) = (all_tiles.clone(), Vec::new());
        if let Some(previous) = previous {
            files = self.earlier_backups.take_unchanged_tiles(previous, part, &mut tiles).await?;
        }
        if tiles.0.len() > MAX_SELECTED_TILE_COUNT {
            (tiles, files) = (all_tiles, Vec::new());
        }
        if previous.is_none() || !tiles.0.is_empty() {
            let selection = (!files.is_empty()).then(|| TileSelection { tiles: tiles.0.keys().copied().collect() });
            let (file, byte_count) = self.save_file(downloader, part, selection.as_ref()).await?;
            if file.event_count != tiles.count_events() {
                let reason = format!("it has {} events, expected {}", file.event_count, tiles.count_events());
                return Err(BackupError::corrupt(&file.format_name(), reason));
            }
            files.push(IndexedFile { backup: None, file, byte_count: Some(byte_count), tiles });
        }
        let index = PartIndex { pin_id: *pin_id, part, files };
        index.write(self.location).await.map(|()| index)
    }

    /// Returns the file and its size.
    async fn save_file(
        &self,
        downloader: &Downloader<'_>,
        part: u32,
        tiles: Option<&TileSelection>,
    ) -> Result<(PartFile, u64)> {
        let table = downloader.table.map(|plan| plan.table.name.clone());
        if let Some(file) = self.saved_files.get(&(table.clone(), part)) {
            return Ok((file.clone(), self.names[&file.format_name()]));
        }
        let (event_count, content) = downloader.download_part(part, tiles).await?;
        let hashing = tokio::task::spawn_blocking(|| (compute_sha256(&content), content));
        let (sha256, content) = hashing.await.map_err(LoadError::from)?;
        let (file, byte_count) = (PartFile { table, part, event_count, sha256 }, content.len() as u64);
        self.location.write_file(&file.format_name(), content).await.map(|()| (file, byte_count))
    }
}

/// Pins a snapshot, and writes its plan to the empty `location`. Fails if another backup has written one first.
async fn create_plan(
    client: &Client,
    dataset: &str,
    (location, previous): (&Location, Option<&Location>),
    options: SnapshotOptions,
    warn: fn(&str),
) -> Result<SnapshotPlan> {
    let previous = match previous {
        Some(previous) => Some((location.find_sibling_name(previous)?, Manifest::read(previous).await?)),
        None => None,
    };
    let mut plan = SnapshotPlan::create(client, dataset, PlanScope::Backup, options, BACKUP_PIN_DURATION).await?;
    // Asked again after the definition was read, and with a quorum like that.
    let pin = client.create_pin(dataset, plan.pin_id, None, BACKUP_PIN_DURATION).await?;
    if pin.precedes_key && !std::mem::take(&mut plan.dataset.identity.key).is_empty() {
        warn(&format!("the backup lacks the dataset's key, which was declared after snapshot {}", plan.snapshot));
    }
    if let Some((name, manifest)) = previous {
        if let Some(obstacle) = find_obstacle(&plan, &manifest, options) {
            warn(&format!("this is a full backup, since the backup {name:?} cannot be continued: {obstacle}"));
        } else {
            let Manifest { plan: SnapshotPlan { pin_id, part_count, .. }, required_backups, .. } = manifest;
            plan.previous = Some(PreviousBackup { name: name.to_owned(), pin_id, required_backups });
            plan.part_count = part_count;
        }
    }
    location.create_file(PLAN_NAME, encode_document(&plan)).await?;
    // The other backup may also have finished meanwhile, and removed its plan.
    let stored_plan = read_plan(dataset, location, &location.list_files().await?, options).await;
    if stored_plan.as_ref().is_ok_and(|stored_plan| stored_plan.pin_id == plan.pin_id) {
        return Ok(plan);
    }
    plan.release_pin(client).await;
    stored_plan?;
    Err(BackupError::Refused(format!("another backup has begun in {location}; choose an empty location")))
}

/// Reads the plan of the unfinished backup in `location`, whose files are `names`.
async fn read_plan(
    dataset: &str,
    location: &Location,
    names: &FileSizes,
    options: SnapshotOptions,
) -> Result<SnapshotPlan> {
    let refuse = |problem: &str| Err(BackupError::Refused(format!("{location} {problem}; choose an empty location")));
    if names.contains_key(MANIFEST_NAME) {
        return refuse("already holds a complete backup");
    }
    if let Some(name) = names.keys().next().filter(|_| !names.contains_key(PLAN_NAME)) {
        return refuse(&format!("holds other files, such as {name:?}"));
    }
    let plan: SnapshotPlan = read_document(location, PLAN_NAME).await?;
    if plan.dataset.name != dataset || options.snapshot.is_some_and(|snapshot| snapshot != plan.snapshot) {
        return refuse(&format!("holds an unfinished backup of {:?} at snapshot {}", plan.dataset.name, plan.snapshot));
    }
    Ok(plan)
}
