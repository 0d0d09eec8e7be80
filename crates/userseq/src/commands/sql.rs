//! `userseq sql`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use userseq_client::wire::SqlRequest;

use crate::connection::ClientArguments;
use crate::inputs::read_text_file;
use crate::output::{OutputFormat, print_text};
use crate::progress::start_spinner;
use crate::render::render_sql_response;

const EXAMPLES: &str = r#"Examples:
  userseq sql "SELECT event_type, count(*), count(DISTINCT user_id) FROM ads GROUP BY 1"
  userseq sql --file report.sql"#;

#[derive(Args)]
#[command(after_help = EXAMPLES)]
#[group(required = true, multiple = false)]
pub struct SqlArguments {
    /// One or more statements; the result is that of the last
    sql: Option<String>,
    /// Read the statements from a file, or for - from standard input
    #[arg(long)]
    file: Option<PathBuf>,
}

impl SqlArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let sql = self.file.as_deref().map(read_text_file).transpose()?.or(self.sql).unwrap_or_default();
        let spinner = start_spinner("Running the statement");
        let response = arguments.create_reader()?.run_sql(&SqlRequest { sql, ..SqlRequest::default() }).await?;
        drop(spinner);
        print_text(match arguments.format {
            OutputFormat::Json => serde_json::to_string(&response)? + "\n",
            OutputFormat::Table => render_sql_response(&response)?,
        })
    }
}
