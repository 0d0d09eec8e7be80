//! `userseq schedule`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde_json::value::RawValue;
use userseq_client::wire::{Empty, Schedule, ScheduleDefinition, ScheduleList, ScheduledAudience, ScheduledOutput};

use super::query::read_query;
use super::reports::ParameterArguments;
use crate::connection::ClientArguments;
use crate::output::{OutputFormat, print_json, print_outcome, print_text};
use crate::render::{Table, escape_text};

#[derive(Subcommand)]
pub enum ScheduleCommand {
    /// Create or replace a schedule that saves the audience of its own name
    Audience {
        #[command(flatten)]
        schedule: ScheduleArguments,
        /// A file with the query as JSON, - for standard input, or the JSON itself
        query: PathBuf,
    },
    /// Create or replace a schedule that writes the result of a report to LOCATION/DATASET/NAME/DUE_TIME.FORMAT
    Report {
        #[command(flatten)]
        schedule: ScheduleArguments,
        /// The name of the report
        report: String,
        /// An s3:// prefix within the nodes' --allow-output
        location: String,
        /// csv, parquet, arrow or ndjson
        #[arg(long, value_name = "FORMAT", default_value = "csv")]
        file_format: String,
        #[command(flatten)]
        parameters: ParameterArguments,
    },
    /// List the schedules of a dataset, each with the outcome of its last run
    List {
        /// The name of the dataset
        dataset: String,
    },
    /// Delete a schedule, but not its audience or its files
    Delete(ScheduleName),
}

#[derive(Args)]
pub struct ScheduleName {
    /// The name of the dataset
    dataset: String,
    /// The name of the schedule
    name: String,
}

#[derive(Args)]
pub struct ScheduleArguments {
    #[command(flatten)]
    target: ScheduleName,
    /// The interval, such as 1h or 7d
    #[arg(long, value_name = "DURATION")]
    every: String,
    /// The due time from which the intervals count, such as 2026-11-02T06:00 [default: now]
    #[arg(long, value_name = "TIME")]
    start: Option<String>,
    /// The IANA zone of --start, in which an interval of whole days keeps its time of day [default: UTC]
    #[arg(long, value_name = "ZONE")]
    timezone: Option<String>,
}

impl ScheduleCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::Audience { schedule, query } => {
                let query = RawValue::from_string(read_query(&query)?).context("the query is not valid JSON")?;
                let audience = ScheduledAudience { name: schedule.target.name.clone(), query };
                schedule.put_schedule(Some(audience), None, arguments).await
            }
            Self::Report { schedule, report, location, file_format, parameters } => {
                let output =
                    ScheduledOutput { report, arguments: parameters.pairs, location, format: Some(file_format) };
                schedule.put_schedule(None, Some(output), arguments).await
            }
            Self::List { dataset } => {
                let schedules = arguments.create_reader()?.list_schedules(&dataset).await?;
                match arguments.format {
                    OutputFormat::Json => print_json(&ScheduleList { schedules }),
                    OutputFormat::Table => print_text(describe_schedules(schedules)),
                }
            }
            Self::Delete(ScheduleName { dataset, name }) => {
                arguments.create_writer()?.delete_schedule(&dataset, &name).await?;
                print_outcome(arguments.format, &Empty {}, "Deleted the schedule.")
            }
        }
    }
}

impl ScheduleArguments {
    async fn put_schedule(
        self,
        audience: Option<ScheduledAudience>,
        output: Option<ScheduledOutput>,
        arguments: &ClientArguments,
    ) -> Result<()> {
        let Self { target: ScheduleName { dataset, name }, every, start, timezone } = self;
        let definition = ScheduleDefinition { every, start, timezone, audience, output };
        let schedule = arguments.create_writer()?.put_schedule(&dataset, &name, &definition).await?;
        let expiry =
            schedule.expires_at.as_ref().map(|time| format!(" Its token expires at {time}.")).unwrap_or_default();
        let message = format!("Saved the schedule. It is next due at {}.{expiry}", schedule.next_due_at);
        print_outcome(arguments.format, &schedule, &message)
    }
}

fn describe_schedules(schedules: Vec<Schedule>) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["name", "owner", "task", "every", "next due", "last due", "error"]);
    for Schedule { name, owner, definition, next_due_at, last_due_at, last_error, .. } in schedules {
        let audience = definition.audience.map(|audience| format!("audience {}", audience.name));
        let task = audience.or(definition.output.map(|output| format!("{} to {}", output.report, output.location)));
        let [task, last_due_at, last_error] = [task, last_due_at, last_error].map(Option::unwrap_or_default);
        table.add_row(
            [name, owner, task, definition.every, next_due_at, last_due_at, last_error].map(|text| escape_text(&text)),
        );
    }
    table
}
