//! `userseq group` and `userseq usage`.

use anyhow::Result;
use clap::{Args, Subcommand};
use userseq_client::wire::{Empty, Group, GroupList, UsageReport};

use crate::connection::ClientArguments;
use crate::output::{OutputFormat, print_json, print_outcome, print_text};
use crate::render::{Table, escape_text};

#[derive(Subcommand)]
pub enum GroupCommand {
    /// Create or replace a group
    Set {
        /// The name of the group
        name: String,
        /// The --name of a token, or a prefix followed by `*` (repeatable)
        #[arg(long = "member", value_name = "NAME", required = true)]
        members: Vec<String>,
        /// The share of the whole group on a busy cluster. A token without a group has 1
        #[arg(long, default_value_t = 1)]
        weight: u32,
        /// The most queries of the group that run at a time [default: no limit]
        #[arg(long, value_name = "COUNT")]
        max_running_queries: Option<u32>,
        /// The most queries of the group that wait at a time [default: no limit]
        #[arg(long, value_name = "COUNT")]
        max_queued_queries: Option<u32>,
    },
    /// Print the groups
    List,
    /// Delete a group
    Delete {
        /// The name of the group
        name: String,
    },
}

impl GroupCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::Set { name, members, weight, max_running_queries, max_queued_queries } => {
                let group = Group { members, weight, max_running_queries, max_queued_queries };
                arguments.create_writer()?.put_group(&name, &group).await?;
                print_outcome(arguments.format, &Empty {}, &format!("Set group {name:?}."))
            }
            Self::List => {
                let list = arguments.create_reader()?.list_groups().await?;
                match arguments.format {
                    OutputFormat::Json => print_json(&list),
                    OutputFormat::Table => print_text(build_group_table(&list)),
                }
            }
            Self::Delete { name } => {
                arguments.create_writer()?.delete_group(&name).await?;
                print_outcome(arguments.format, &Empty {}, &format!("There is now no group {name:?}."))
            }
        }
    }
}

fn build_group_table(list: &GroupList) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["group", "members"]);
    table.add_number_columns(["weight", "max running", "max queued"]);
    for (name, group) in &list.groups {
        let numbers = [Some(group.weight), group.max_running_queries, group.max_queued_queries];
        let [weight, running, queued] =
            numbers.map(|number| number.map_or("-".to_owned(), |number| number.to_string()));
        table.add_row([escape_text(name), escape_text(&group.members.join(", ")), weight, running, queued]);
    }
    table
}

#[derive(Args)]
pub struct UsageArguments {
    /// The number of clock hours, of which the current one is the last
    #[arg(long = "hours", value_name = "1..24", default_value_t = 24)]
    hour_count: u32,
}

impl UsageArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let report = arguments.create_reader()?.get_usage(self.hour_count).await?;
        if report.missing_node_count > 0 {
            eprintln!("warning: the queries that {} nodes coordinated are missing", report.missing_node_count);
        }
        match arguments.format {
            OutputFormat::Json => print_json(&report),
            OutputFormat::Table => print_text(build_usage_table(&report)),
        }
    }
}

fn build_usage_table(report: &UsageReport) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["caller", "group"]);
    table.add_number_columns(["queries", "refused", "CPU seconds", "seconds queued"]);
    for usage in &report.callers {
        table.add_row([
            escape_text(&usage.caller),
            escape_text(usage.group.as_deref().unwrap_or("-")),
            usage.query_count.to_string(),
            usage.refusal_count.to_string(),
            format!("{:.1}", usage.cpu_seconds),
            format!("{:.1}", usage.admission_seconds),
        ]);
    }
    table
}
