//! `userseq dashboard`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use futures::future::join_all;
use serde_json::value::RawValue;
use userseq_client::Client;
use userseq_client::wire::{Dashboard, DashboardContent, DashboardDefinition, DashboardList, Empty, Report};

use super::query::render_query;
use super::reports::ParameterArguments;
use crate::connection::ClientArguments;
use crate::output::{OutputFormat, print_json, print_outcome, print_text};
use crate::render::{Table, escape_text};

#[derive(Subcommand)]
pub enum DashboardCommand {
    /// Create a dashboard, or change its reports
    Save {
        #[command(flatten)]
        dashboard: DashboardName,
        /// The names of its reports, in order
        #[arg(required = true)]
        reports: Vec<String>,
        /// Give the dashboard to the tokens with this name. It needs the role admin
        #[arg(long, value_name = "NAME")]
        owner: Option<String>,
    },
    /// List the dashboards of a dataset
    List {
        /// The name of the dataset
        dataset: String,
    },
    /// Run all reports of a dashboard
    Run {
        #[command(flatten)]
        dashboard: DashboardName,
        #[command(flatten)]
        parameters: ParameterArguments,
    },
    /// Delete a dashboard, but not its reports
    Delete(DashboardName),
}

#[derive(Args)]
pub struct DashboardName {
    /// The name of the dataset
    dataset: String,
    /// The name of the dashboard
    name: String,
}

impl DashboardCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::Save { dashboard: DashboardName { dataset, name }, reports, owner } => {
                let definition = DashboardDefinition { reports, owner, is_unchecked: false };
                let dashboard = arguments.create_writer()?.put_dashboard(&dataset, &name, &definition).await?;
                print_outcome(arguments.format, &dashboard, "Saved the dashboard.")
            }
            Self::List { dataset } => {
                let dashboards = arguments.create_reader()?.list_dashboards(&dataset, false).await?;
                match arguments.format {
                    OutputFormat::Json => print_json(&DashboardList { dashboards }),
                    OutputFormat::Table => print_text(describe_dashboards(&dashboards)),
                }
            }
            Self::Run { dashboard: DashboardName { dataset, name }, parameters } => {
                let client = arguments.create_reader()?;
                let content = client.get_dashboard(&dataset, &name, &parameters.pairs).await?;
                run_reports(&client, &dataset, content, arguments.format).await
            }
            Self::Delete(DashboardName { dataset, name }) => {
                arguments.create_writer()?.delete_dashboard(&dataset, &name).await?;
                print_outcome(arguments.format, &Empty {}, "Deleted the dashboard.")
            }
        }
    }
}

/// Prints the result of each report that has one, and then fails if any has none.
async fn run_reports(client: &Client, dataset: &str, content: DashboardContent, format: OutputFormat) -> Result<()> {
    let run_report = async |report: &Report| match format {
        OutputFormat::Json => Ok(client.query(dataset, report.query.get()).await?),
        OutputFormat::Table => render_query(client, dataset, report.query.get(), false).await,
    };
    let outcomes = join_all(content.reports.iter().map(run_report)).await;
    let mut failures =
        Vec::from_iter(content.missing_reports.iter().map(|name| format!("report {name:?} does not exist")));
    let mut responses = BTreeMap::new();
    for (Report { name, .. }, outcome) in content.reports.iter().zip(outcomes) {
        match (outcome, format) {
            (Ok(text), OutputFormat::Table) => print_text(format!("{}\n\n{text}\n", escape_text(name)))?,
            (Ok(json), OutputFormat::Json) => {
                responses.insert(name, RawValue::from_string(json).context("the response is not valid JSON")?);
            }
            (Err(error), _) => failures.push(format!("report {name:?} failed: {error:#}")),
        }
    }
    if matches!(format, OutputFormat::Json) {
        print_json(&responses)?;
    }
    ensure!(failures.is_empty(), "{}", failures.join("; "));
    Ok(())
}

fn describe_dashboards(dashboards: &[Dashboard]) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["name", "owner", "reports"]);
    for Dashboard { name, owner, reports } in dashboards {
        table.add_row([escape_text(name), escape_text(owner), escape_text(&reports.join(", "))]);
    }
    table
}
