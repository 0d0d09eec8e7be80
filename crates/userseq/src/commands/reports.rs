//! `userseq report`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde_json::json;
use serde_json::value::RawValue;
use userseq_client::wire::{Empty, Report, ReportDefinition, ReportList};

use super::query::{ResultArguments, read_query};
use crate::connection::ClientArguments;
use crate::output::{OutputFormat, print_json, print_outcome, print_text};
use crate::render::{Table, escape_text};

#[derive(Subcommand)]
pub enum ReportCommand {
    /// Create a report, or change its query
    Save {
        #[command(flatten)]
        report: ReportName,
        /// A file with the query as JSON, - for standard input, or the JSON itself
        query: PathBuf,
        /// Give the report to the tokens with this name. It needs the role admin
        #[arg(long, value_name = "NAME")]
        owner: Option<String>,
    },
    /// List the reports of a dataset. With --format json, their queries too
    List {
        /// The name of the dataset
        dataset: String,
    },
    /// Run the query of a report
    Run {
        #[command(flatten)]
        report: ReportName,
        #[command(flatten)]
        output: ResultArguments,
    },
    /// Print a new secret URL from which anybody can fetch the result as CSV. It revokes the previous one
    Link(ReportName),
    /// Revoke that URL
    Unlink(ReportName),
    /// Delete a report, with its link
    Delete(ReportName),
}

#[derive(Args)]
pub struct ReportName {
    /// The name of the dataset
    dataset: String,
    /// The name of the report
    name: String,
}

impl ReportCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::Save { report: ReportName { dataset, name }, query, owner } => {
                let query = RawValue::from_string(read_query(&query)?).context("the query is not valid JSON")?;
                let definition = ReportDefinition { query, view: None, owner, is_unchecked: false };
                let report = arguments.create_writer()?.put_report(&dataset, &name, &definition).await?;
                print_outcome(arguments.format, &report, "Saved the report.")
            }
            Self::List { dataset } => {
                let reports = arguments.create_reader()?.list_reports(&dataset).await?;
                match arguments.format {
                    OutputFormat::Json => print_json(&ReportList { reports }),
                    OutputFormat::Table => print_text(describe_reports(&reports)),
                }
            }
            Self::Run { report: ReportName { dataset, name }, output } => {
                let reports = arguments.create_reader()?.list_reports(&dataset).await?;
                let report = reports.iter().find(|report| report.name == name);
                let report = report.with_context(|| format!("report {name:?} does not exist"))?;
                output.run_query(&dataset, report.query.get(), arguments).await
            }
            Self::Link(ReportName { dataset, name }) => {
                let client = arguments.create_writer()?;
                let link = client.create_report_link(&dataset, &name).await?;
                match arguments.format {
                    OutputFormat::Json => {
                        print_json(&json!({"url": client.format_link_url(&link), "expires_at": link.expires_at}))
                    }
                    OutputFormat::Table => print_text(client.format_link_url(&link) + "\n"),
                }
            }
            Self::Unlink(ReportName { dataset, name }) => {
                arguments.create_writer()?.revoke_report_link(&dataset, &name).await?;
                print_outcome(arguments.format, &Empty {}, "Revoked the link.")
            }
            Self::Delete(ReportName { dataset, name }) => {
                arguments.create_writer()?.delete_report(&dataset, &name).await?;
                print_outcome(arguments.format, &Empty {}, "Deleted the report.")
            }
        }
    }
}

fn describe_reports(reports: &[Report]) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["name", "owner", "saved", "link"]);
    for Report { name, owner, saved_at, has_link, .. } in reports {
        table.add_row([
            escape_text(name),
            escape_text(owner),
            saved_at.clone(),
            if *has_link { "yes" } else { "no" }.to_owned(),
        ]);
    }
    table
}
