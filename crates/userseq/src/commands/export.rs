//! `userseq export`, `userseq backup` and `userseq restore`.

use std::num::{NonZeroU64, NonZeroUsize};

use anyhow::{Context, Result};
use clap::Args;
use indicatif::ProgressBar;
use serde_json::json;
use userseq_backup::{
    Location, Manifest, RestoreOptions, RestoreOutcome, SnapshotOptions, export_snapshot, restore_backup, save_backup,
};
use userseq_client::Client;
use userseq_client::wire::ExportFilter;
use userseq_model::{BoundRounding, ConflictPolicy};

use crate::connection::{ClientArguments, wait_until_visible};
use crate::output::print_json;
use crate::progress::start_bar;
use crate::render::escape_text;
use crate::selection::SelectionArguments;
use crate::signals::TerminationSignals;

#[derive(Args)]
struct SnapshotArguments {
    /// The name of the dataset
    dataset: String,
    /// A directory, created if it is missing, or s3://BUCKET/PREFIX
    #[arg(value_name = "DIR")]
    location: String,
    /// The snapshot of a recent query [default: the newest]
    #[arg(long, value_name = "S")]
    snapshot: Option<u64>,
    /// The mean number of events in one file
    #[arg(long, value_name = "N", default_value = "4000000")]
    file_events: NonZeroU64,
    /// The number of files downloaded at a time; each keeps up to two cores of the cluster busy
    #[arg(long, value_name = "T", default_value = "8")]
    threads: NonZeroUsize,
}

#[derive(Args)]
pub struct BackupArguments {
    #[command(flatten)]
    snapshot: SnapshotArguments,
    /// Copy only the events that have changed since this backup, which must stay in the same directory or prefix as DIR
    #[arg(long, value_name = "DIR")]
    previous: Option<String>,
}

impl BackupArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let (client, options) = (arguments.create_writer()?, self.snapshot.get_options());
        let open_location = |name: &str| Location::open(name, arguments.get_write_retry_timeout());
        let (location, previous) =
            (open_location(&self.snapshot.location)?, self.previous.as_deref().map(open_location).transpose()?);
        self.snapshot.warn_about_losses(&client).await?;
        let (report_progress, locations) =
            (create_reporter(start_bar("Backing up", 1)), (&location, previous.as_ref()));
        let Manifest { plan, files, required_backups, .. } =
            save_backup(&client, &self.snapshot.dataset, locations, options, (&report_progress, print_warning)).await?;
        drop(report_progress);
        plan.tables.iter().filter_map(|plan| plan.table.warning.as_deref()).for_each(print_warning);
        let event_files = files.iter().filter(|file| file.table.is_none());
        print_json(&json!({
            "snapshot": plan.snapshot,
            "event_count": plan.event_count,
            "copied_event_count": event_files.clone().map(|file| file.event_count).sum::<u64>(),
            "file_count": event_files.count(),
            "required_backups": required_backups,
        }))
    }
}

#[derive(Args)]
pub struct ExportArguments {
    #[command(flatten)]
    snapshot: SnapshotArguments,
    #[command(flatten)]
    selection: SelectionArguments,
    /// Only these properties, after the four reserved columns
    #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
    columns: Option<Vec<String>>,
    /// Add the column _generated_id, by which a load recognises the events without an event_id [default: if there
    /// are any or --snapshot is given, unless --columns is given]
    #[arg(long, value_name = "BOOLEAN", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    generated_ids: Option<bool>,
}

impl ExportArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let schema = arguments.create_reader()?.get_dataset(&self.snapshot.dataset).await?.to_schema();
        let selection = self
            .selection
            .is_present()
            .then(|| self.selection.parse(&schema, BoundRounding::choose_for_query(&schema)))
            .transpose()?;
        let mut filter = ExportFilter::new(selection.as_ref(), self.columns.as_deref());
        filter.generated_ids = self.generated_ids;
        self.snapshot.run_export(filter, arguments).await
    }
}

impl SnapshotArguments {
    async fn run_export(self, filter: ExportFilter, arguments: &ClientArguments) -> Result<()> {
        let (client, location) =
            (arguments.create_reader()?, Location::open(&self.location, arguments.get_write_retry_timeout())?);
        self.warn_about_losses(&client).await?;
        let report_progress = create_reporter(start_bar("Exporting", 1));
        let export = export_snapshot(&client, &self.dataset, &location, filter, self.get_options(), &report_progress);
        let export = async { export.await.with_context(|| format!("cannot export to {location}")) };
        let (plan, files) = TerminationSignals::install()?.run_interruptibly(export).await?;
        drop(report_progress);
        let paths: Vec<String> = files.keys().map(|name| format!("{location}/{name}")).collect();
        print_json(&json!({"snapshot": plan.snapshot, "files": paths, "byte_count": files.values().sum::<u64>()}))
    }

    async fn warn_about_losses(&self, client: &Client) -> Result<()> {
        if let Some(warning) = client.get_dataset(&self.dataset).await?.warning {
            print_warning(&warning);
        }
        Ok(())
    }

    fn get_options(&self) -> SnapshotOptions {
        let (part_event_count, concurrency) = (self.file_events.get(), self.threads.get());
        SnapshotOptions { snapshot: self.snapshot, part_event_count, concurrency }
    }
}

#[derive(Args)]
pub struct RestoreArguments {
    /// The name of the dataset to create, or of an empty one
    dataset: String,
    /// The directory or s3://BUCKET/PREFIX of a backup
    #[arg(value_name = "DIR")]
    location: String,
    /// Also restore the time to live, which at once deletes the events that have reached it since the backup
    #[arg(long)]
    with_time_to_live: bool,
    /// Do not declare the key of the backup, under which some of its events would be one
    #[arg(long)]
    without_key: bool,
    /// Restore even if this cluster has erased users since the backup, which brings them back
    #[arg(long)]
    with_erased_users: bool,
    /// What to do if two events of the backup would be one: commit nothing, or drop the second
    #[arg(long, value_name = "fail|keep-first", default_value = "fail")]
    on_conflict: ConflictPolicy,
    /// The number of files read at a time; each takes about 500 MB
    #[arg(long, value_name = "T", default_value = "4")]
    threads: NonZeroUsize,
}

impl RestoreArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let (client, location) =
            (arguments.create_writer()?, Location::open(&self.location, arguments.get_write_retry_timeout())?);
        let (manifest, concurrency) = (Manifest::read(&location).await?, self.threads.get());
        let snapshot = manifest.plan.snapshot;
        print_warning(&format!(
            "this restores any user who was erased after snapshot {snapshot} of the backup; repeat those erasures, \
             and the revocations of tokens if this is a new cluster with the old secret"
        ));
        let report_progress = create_reporter(start_bar("Restoring", 1));
        let options = RestoreOptions {
            concurrency,
            on_conflict: self.on_conflict,
            omits_key: self.without_key,
            allows_erased_users: self.with_erased_users,
        };
        let RestoreOutcome { commit, is_repeat } =
            restore_backup(&client, &self.dataset, (&location, &manifest), options, (&report_progress, print_warning))
                .await?;
        drop(report_progress);
        if manifest.plan.dataset.warning.is_some() {
            print_warning("the backup is incomplete: an operator had abandoned events of its dataset");
        }
        for warning in manifest.plan.tables.iter().filter_map(|plan| plan.table.warning.as_deref()) {
            print_warning(&format!("{warning}, so it is not restored; put it again"));
        }
        if let Some(duration) = manifest.plan.dataset.time_to_live_seconds.map(|seconds| format!("{seconds}s")) {
            let command = format!("`userseq dataset time-to-live {} {duration}`", self.dataset);
            if self.with_time_to_live && !is_repeat {
                let outcome = client.set_time_to_live(&self.dataset, Some(&duration)).await;
                outcome
                    .with_context(|| format!("the events are restored, but the time to live is not; run {command}"))?;
            } else if client.get_dataset(&self.dataset).await?.time_to_live_seconds.is_none() {
                print_warning(&format!("the backup's time to live of {duration} is not set; {command} sets it"));
            }
        }
        wait_until_visible(&client, commit.sequence).await;
        print_json(&commit)
    }
}

pub fn print_warning(warning: &str) {
    eprintln!("warning: {}", escape_text(warning));
}

fn create_reporter(progress: ProgressBar) -> impl Fn(u64, u64) + Sync {
    move |finished_count, part_count| {
        progress.set_length(part_count);
        progress.set_position(finished_count);
    }
}
