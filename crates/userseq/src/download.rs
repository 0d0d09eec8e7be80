//! Writes a response to a file or to standard output.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use tempfile::NamedTempFile;
use userseq_client::Export;
use userseq_formats::Format;

use crate::render::escape_text;

/// Returns the format that the extension of `path` names, or CSV for `-`.
pub fn find_file_format(path: &Path) -> Result<Format> {
    if path == "-" {
        return Ok(Format::Csv);
    }
    let format = path.extension().and_then(|extension| extension.to_str()).filter(|extension| *extension != "tsv");
    format
        .and_then(|extension| extension.parse().ok())
        .ok_or_else(|| anyhow!("{}: expected the extension .csv, .ndjson, .parquet or .arrow", path.display()))
}

/// Writes `download` to `path`, or to standard output for `-`. The file appears only once it is complete and durable.
pub async fn save_download(download: Export, path: &Path) -> Result<()> {
    for warning in download.list_warnings() {
        eprintln!("warning: {}", escape_text(&warning));
    }
    if path == "-" {
        return match copy_chunks(download, &mut io::stdout()).await {
            Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => Ok(()),
            outcome => outcome,
        };
    }
    let save = async {
        let directory = path.parent().filter(|directory| *directory != "").unwrap_or(Path::new("."));
        let mut file = NamedTempFile::new_in(directory)?;
        copy_chunks(download, &mut file).await?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        anyhow::Ok(File::open(directory)?.sync_all()?)
    };
    save.await.with_context(|| format!("cannot write {}", path.display()))
}

async fn copy_chunks(mut download: Export, output: &mut impl Write) -> Result<()> {
    while let Some(chunk) = download.read_chunk().await? {
        output.write_all(&chunk)?;
    }
    Ok(output.flush()?)
}
