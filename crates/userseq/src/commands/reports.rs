//! `userseq report`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde_json::json;
use serde_json::value::RawValue;
use userseq_client::wire::{Empty, Report, ReportDefinition, ReportList, ReportParameters};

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
        /// Let a run or a link replace the value at this JSON pointer of the query, as in advertiser=/events/where/0/value
        #[arg(long = "define", value_name = "NAME=POINTER", value_parser = parse_pair)]
        definitions: Vec<(String, String)>,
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
        parameters: ParameterArguments,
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

#[derive(Args)]
pub struct ParameterArguments {
    /// The value of a parameter of the report. Repeat it for a list
    #[arg(long = "param", value_name = "NAME=VALUE", value_parser = parse_pair)]
    pub pairs: Vec<(String, String)>,
}

fn parse_pair(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected a name, '=' and a value")?;
    Ok((name.to_owned(), value.to_owned()))
}

impl ReportCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::Save { report: ReportName { dataset, name }, query, definitions, owner } => {
                let query = RawValue::from_string(read_query(&query)?).context("the query is not valid JSON")?;
                let mut parameters = ReportParameters::new();
                for (name, pointer) in definitions {
                    parameters.entry(name).or_default().push(pointer);
                }
                let definition = ReportDefinition { query, view: None, parameters, owner, is_unchecked: false };
                let report = arguments.create_writer()?.put_report(&dataset, &name, &definition).await?;
                print_outcome(arguments.format, &report, "Saved the report.")
            }
            Self::List { dataset } => {
                let reports = arguments.create_reader()?.list_reports(&dataset, false).await?;
                match arguments.format {
                    OutputFormat::Json => print_json(&ReportList { reports }),
                    OutputFormat::Table => print_text(describe_reports(&reports)),
                }
            }
            Self::Run { report: ReportName { dataset, name }, parameters, output } => {
                let report = arguments.create_reader()?.get_report(&dataset, &name, &parameters.pairs).await?;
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
    table.add_text_columns(["name", "owner", "saved", "link", "parameters"]);
    for Report { name, owner, saved_at, has_link, parameters, .. } in reports {
        table.add_row([
            escape_text(name),
            escape_text(owner),
            saved_at.clone(),
            if *has_link { "yes" } else { "no" }.to_owned(),
            Vec::from_iter(parameters.keys().map(String::as_str)).join(", "),
        ]);
    }
    table
}
