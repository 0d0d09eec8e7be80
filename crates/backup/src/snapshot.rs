//! Pins a snapshot and downloads its parts in parallel.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use serde::{Deserialize, Serialize};
use userseq_client::Client;
use userseq_client::wire::{
    Dashboard, Dataset, ExportFilter, OffsetsBySource, Report, TableSummary, TileSelection, View,
};
use userseq_model::query::QueryType;
use userseq_model::{QueryResponse, QueryResult, Timestamp, WriteHistory};

use crate::{BackupError, PreviousBackup, ReportProgress, Result};

pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);

/// Which snapshot to read, and how.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotOptions {
    /// `None` selects the newest.
    pub snapshot: Option<u64>,
    /// The mean number of events in a part. A part is held in memory, and a user is never split.
    pub part_event_count: u64,
    /// The number of parts that are downloaded at a time.
    pub concurrency: usize,
}

/// What a plan covers of its snapshot.
pub(crate) enum PlanScope {
    /// The events and the columns that a filter selects.
    Export(ExportFilter),
    /// All events, the tables and the reports.
    Backup,
}

/// A pinned snapshot and its division into parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotPlan {
    /// The name, schema and settings of the dataset.
    pub dataset: Dataset,
    /// The sequence of the snapshot.
    pub snapshot: u64,
    /// The cluster whose commits `snapshot` counts. `None` in an export, and in a backup of a release before 0.6.0.
    #[serde(default)]
    pub cluster_id: Option<String>,
    /// The number of its events.
    pub event_count: u64,
    /// The number of parts.
    pub part_count: u32,
    /// The random id of the pin, which also identifies the backup.
    pub pin_id: u64,
    /// The offsets that the commits of the snapshot stored. `None` in an export, and in a backup of release 0.1.0.
    pub offsets: Option<OffsetsBySource>,
    /// The `complete_until` of the snapshot, in microseconds. Backups of releases before 0.3.0 omit it.
    pub complete_until: Option<Timestamp>,
    /// The tables of the snapshot. Only a backup has them.
    #[serde(default)]
    pub tables: Vec<TablePlan>,
    /// The reports of the dataset when the backup began. Only a backup has them.
    #[serde(default)]
    pub reports: Vec<Report>,
    /// Its dashboards then. Only a backup has them.
    #[serde(default)]
    pub dashboards: Vec<Dashboard>,
    /// The SQL views that read the dataset when the backup began. Only a backup has them.
    #[serde(default)]
    pub views: Vec<View>,
    /// What the dataset remembered of its writes when the backup began. Only a backup has it.
    #[serde(default)]
    pub write_history: WriteHistory,
    /// Present if the backup is incremental.
    #[serde(default)]
    pub previous: Option<PreviousBackup>,
    /// The events and the columns. A backup has all of them.
    #[serde(skip, default = "ExportFilter::with_generated_ids")]
    pub(crate) filter: ExportFilter,
    /// The renames that the files follow. A backup has the stored names, which never change.
    #[serde(skip)]
    pub(crate) rename_count: usize,
}

/// A table and its division into parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TablePlan {
    /// Its definition and size.
    pub table: TableSummary,
    /// The number of parts.
    pub part_count: u32,
}

impl SnapshotOptions {
    fn count_parts(self, row_count: u64) -> u32 {
        row_count.div_ceil(self.part_event_count.max(1)).clamp(1, u32::MAX.into()) as u32
    }
}

/// Counts the events of `snapshot`, or else of the newest one, that `filter` selects. Returns the response too.
pub async fn count_events(
    client: &Client,
    dataset: &str,
    filter: &ExportFilter,
    snapshot: Option<u64>,
) -> Result<(u64, QueryResponse)> {
    let response =
        QueryResponse::from_json(QueryType::Count, &client.query(dataset, &filter.format_count_query(snapshot)).await?);
    let response = response.map_err(|error| BackupError::corrupt("the response to a count", error))?;
    let QueryResult::Count { rows, .. } = &response.result else { unreachable!("the response was read as a count") };
    Ok((rows.iter().map(|row| row.events).sum(), response))
}

pub(crate) fn read_parquet_metadata(name: &str, content: &Bytes) -> Result<ParquetMetaData> {
    ParquetMetaDataReader::new().parse_and_finish(content).map_err(|error| BackupError::corrupt(name, error))
}

impl SnapshotPlan {
    /// Pins a snapshot of `dataset` for `pin_duration`.
    pub(crate) async fn create(
        client: &Client,
        dataset: &str,
        scope: PlanScope,
        options: SnapshotOptions,
        pin_duration: Duration,
    ) -> Result<Self> {
        let pin_id = rand::random::<u64>() >> (u64::BITS - f64::MANTISSA_DIGITS);
        let snapshot = client.create_pin(dataset, pin_id, options.snapshot, pin_duration).await?.snapshot;
        let offsets = match scope {
            PlanScope::Export(_) => None,
            PlanScope::Backup => Some(client.list_offsets(dataset, Some(snapshot)).await?),
        };
        let cluster_id = match scope {
            PlanScope::Export(_) => None,
            PlanScope::Backup => Some(client.get_last_erasure(dataset).await?.cluster_id),
        };
        let (views, dashboards) = match scope {
            PlanScope::Export(_) => Default::default(),
            PlanScope::Backup => (client.list_views(dataset).await?, client.list_dashboards(dataset, true).await?),
        };
        let has_tables = matches!(scope, PlanScope::Backup);
        let (filter, reports, write_history) = match scope {
            PlanScope::Export(filter) => (filter, Vec::new(), WriteHistory::default()),
            PlanScope::Backup => (
                ExportFilter::with_generated_ids(),
                client.list_reports(dataset, true).await?,
                client.get_write_history(dataset).await?,
            ),
        };
        let list_tables = async || match has_tables {
            true => Ok(client.list_tables(dataset, Some(snapshot)).await?.tables),
            false => Ok(Vec::new()),
        };
        // Both must begin before the snapshot expires, and either may last longer, for which the pin suffices.
        let (tables, (event_count, QueryResponse { complete_until, .. })) =
            tokio::try_join!(list_tables(), count_events(client, dataset, &filter, Some(snapshot)))?;
        let plan_table = |table: TableSummary| TablePlan { part_count: options.count_parts(table.row_count), table };
        let part_count = options.count_parts(event_count);
        // Read after the snapshot, so that the schema has every property of its events.
        let description = client.get_dataset(dataset).await?;
        Ok(Self {
            dataset: description,
            snapshot,
            cluster_id,
            event_count,
            part_count,
            pin_id,
            offsets,
            complete_until,
            tables: tables.into_iter().map(plan_table).collect(),
            reports,
            dashboards,
            views,
            write_history,
            previous: None,
            filter,
            rename_count: 0,
        })
    }

    pub(crate) async fn release_pin(&self, client: &Client) {
        // After a failure the pin expires by itself.
        let _ = client.renew_pin(&self.dataset.name, self.pin_id, Duration::ZERO).await;
    }
}

/// Downloads the parts of one plan.
pub(crate) struct Downloader<'a> {
    pub client: &'a Client,
    pub plan: &'a SnapshotPlan,
    /// The table to download, or none for the events.
    pub table: Option<&'a TablePlan>,
    /// How long the pin outlasts this process.
    pub pin_duration: Duration,
    pub concurrency: usize,
    pub report_progress: ReportProgress<'a>,
}

impl Downloader<'_> {
    pub fn count_parts(&self) -> u32 {
        self.table.map_or(self.plan.part_count, |table| table.part_count)
    }

    /// Returns the row count and the content of `part`, or of its `tiles`.
    pub async fn download_part(&self, part: u32, tiles: Option<&TileSelection>) -> Result<(u64, Bytes)> {
        let (SnapshotPlan { dataset, snapshot, filter, rename_count, .. }, part_count) =
            (self.plan, self.count_parts());
        let content = match self.table {
            Some(TablePlan { table, .. }) => {
                self.client.export_table_part((&dataset.name, &table.name), *snapshot, part, part_count).await?
            }
            None => {
                self.client.export_part((dataset, *rename_count), (filter, tiles), *snapshot, part, part_count).await?
            }
        };
        let metadata = read_parquet_metadata(&format!("part {part}"), &content)?;
        Ok((metadata.file_metadata().num_rows().unsigned_abs(), content))
    }

    /// Calls `save_part` with the number of each part while it keeps the snapshot pinned, and returns the results in any
    /// order.
    pub async fn save_parts<T>(&self, save_part: impl AsyncFn(u32) -> Result<T>) -> Result<Vec<T>> {
        let (part_count, mut finished_count) = (self.count_parts(), 0);
        let downloads = stream::iter(0..part_count).map(|part| save_part(part)).buffer_unordered(self.concurrency);
        let downloads = downloads.inspect(|_| {
            finished_count += 1;
            (self.report_progress)(finished_count, part_count.into());
        });
        self.renew_pin().await?;
        let results = tokio::select! {
            results = downloads.try_collect() => results?,
            Err(error) = self.keep_pinned() => return Err(error),
        };
        // A pin does not survive its dataset, so every part came from the same one.
        self.renew_pin().await.map(|()| results)
    }

    /// Fails unless the parts have, together, `event_count` of the plan, which a query has counted independently.
    pub fn check_event_count(&self, found_count: u64) -> Result<()> {
        let (snapshot, event_count) =
            (self.plan.snapshot, self.table.map_or(self.plan.event_count, |plan| plan.table.row_count));
        if found_count != event_count {
            let reason = format!("its parts have {found_count} events, expected {event_count}");
            return Err(BackupError::corrupt(&format!("the copy of snapshot {snapshot}"), reason));
        }
        Ok(())
    }

    async fn keep_pinned(&self) -> Result<Infallible> {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            self.renew_pin().await?;
        }
    }

    async fn renew_pin(&self) -> Result<()> {
        Ok(self.client.renew_pin(&self.plan.dataset.name, self.plan.pin_id, self.pin_duration).await.map(drop)?)
    }
}
