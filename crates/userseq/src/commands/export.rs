//! `userseq export`.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use serde_json::json;
use userseq_client::Export;

use crate::connection::ClientArguments;
use crate::output::print_json;
use crate::progress::start_spinner;
use crate::signals::TerminationSignals;

#[derive(Args)]
pub struct ExportArguments {
    /// The name of the dataset
    dataset: String,
    /// The directory that receives DATASET-snapshot-S.parquet; created if it is missing
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
    /// The snapshot of a recent query [default: the newest]
    #[arg(long, value_name = "S")]
    snapshot: Option<u64>,
}

impl ExportArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let export = arguments.create_reader()?.export(&self.dataset, self.snapshot).await?;
        let snapshot = export.snapshot;
        let path = self.output_directory.join(format!("{}-snapshot-{snapshot}.parquet", self.dataset));
        let outcome = TerminationSignals::install()?.run_interruptibly(save_export(export, &path)).await;
        let byte_count = outcome.with_context(|| format!("cannot export snapshot {snapshot} to {}", path.display()))?;
        print_json(&json!({"snapshot": snapshot, "files": [path], "byte_count": byte_count}))
    }
}

/// Downloads `export` and returns its size. `path` appears only once the file is complete and durable.
async fn save_export(mut export: Export, path: &Path) -> Result<u64> {
    let spinner = start_spinner("Exporting");
    let directory = path.parent().context("the path has no directory")?;
    fs::create_dir_all(directory)?;
    let mut file = tempfile::Builder::new().make_in(directory, |path| fs::File::create_new(path))?;
    let mut byte_count = 0;
    while let Some(chunk) = export.read_chunk().await? {
        file.write_all(&chunk)?;
        byte_count += chunk.len() as u64;
        spinner.set_message(ByteSize(byte_count).to_string());
    }
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(byte_count)
}
