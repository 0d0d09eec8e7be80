//! `userseq query`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use userseq_client::Client;
use userseq_client::wire::TableSummary;
use userseq_model::{Query, QueryResponse};

use crate::connection::ClientArguments;
use crate::download::{find_file_format, save_download};
use crate::inputs::read_text_file;
use crate::output::{OutputFormat, print_text};
use crate::progress::start_spinner;
use crate::render::render_response;

const EXAMPLES: &str = r#"Queries:
  {"type": "count", "breakdown": ["event_type"], "interval": "day"}
  {"type": "funnel", "steps": [{"event": "impression"}, {"event": "click"}, {"event": "purchase"}], "window": "7d"}
  {"type": "retention", "start": {"event": "click"}, "return": {"event": "page_view"}, "interval": "week"}
  {"type": "paths", "anchor": {"event": "purchase"}, "direction": "backward", "depth": 3}
  {"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue", "touches": [{"event": "click"}],
   "models": ["last_touch", "linear"], "breakdown": ["campaign"]}"#;

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct QueryArguments {
    /// The name of the dataset
    dataset: String,
    /// A file with the query as JSON, - for standard input, or the JSON itself
    file: PathBuf,
    #[command(flatten)]
    output: ResultArguments,
}

impl QueryArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        self.output.run_query(&self.dataset, &read_query(&self.file)?, arguments).await
    }
}

/// Where the result of a query goes.
#[derive(Args)]
pub struct ResultArguments {
    /// Show every row and period of a long table
    #[arg(long)]
    full: bool,
    /// Write a flat result to a .csv, .parquet, .arrow or .ndjson file, or for - as CSV to standard output
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl ResultArguments {
    pub async fn run_query(&self, dataset: &str, query_json: &str, arguments: &ClientArguments) -> Result<()> {
        let (client, spinner) = (arguments.create_reader()?, start_spinner("Running the query"));
        let text = match (&self.output, arguments.format) {
            (Some(path), _) => {
                let download = client.download_result(dataset, query_json, find_file_format(path)?.extension()).await?;
                drop(spinner);
                return save_download(download, path).await;
            }
            (None, OutputFormat::Json) => client.query(dataset, query_json).await?.trim_end().to_owned() + "\n",
            (None, OutputFormat::Table) => render_query(&client, dataset, query_json, self.full).await?,
        };
        drop(spinner);
        print_text(text)
    }
}

/// Runs a query and renders its response.
pub async fn render_query(client: &Client, dataset: &str, query_json: &str, is_full: bool) -> Result<String> {
    let response_json = client.query(dataset, query_json).await?;
    let (mut definition, now) =
        (client.get_dataset_allowing_stale(dataset).await?, jiff::Timestamp::now().as_microsecond());
    if definition.parse_query(query_json, now).is_err() {
        // The answer's snapshot has a table that was since replaced or dropped.
        let snapshot = Query::peek_snapshot(&response_json).map(|sequence| sequence.0);
        definition.tables =
            client.list_tables(dataset, snapshot).await?.tables.iter().map(TableSummary::to_definition).collect();
    }
    let query = definition.parse_query(query_json, now)?;
    Ok(render_response(&query, &QueryResponse::from_json(query.query_type(), &response_json)?, is_full))
}

/// Returns the query in the file `argument`, or `argument` itself if it is a JSON object and names no file.
pub fn read_query(argument: &Path) -> Result<String> {
    match argument.to_str() {
        Some(text) if text.trim_start().starts_with('{') && !argument.exists() => Ok(text.to_owned()),
        _ => read_text_file(argument),
    }
}
