//! `userseq queries`. A node knows only the queries that it coordinates, so these commands ask each of `--url`.

use anyhow::{Context, Result};
use clap::Subcommand;
use futures::future::join_all;
use userseq_client::Client;
use userseq_client::wire::{Empty, QueryList, RunningQuery};

use crate::connection::ClientArguments;
use crate::output::{OutputFormat, print_json, print_outcome, print_text};
use crate::render::{Table, escape_text};

#[derive(Subcommand)]
pub enum QueriesCommand {
    /// List the queries that the token may cancel, longest running first
    List,
    /// Stop a query on every node. Its client gets the error `cancelled`
    Cancel {
        /// The id that `queries list` printed
        id: String,
    },
}

impl QueriesCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let queries = list_queries(arguments).await?;
        match (self, arguments.format) {
            (Self::List, OutputFormat::Json) => {
                print_json(&QueryList { queries: queries.into_iter().map(|(query, _)| query).collect() })
            }
            (Self::List, OutputFormat::Table) => print_text(build_query_table(queries.iter().map(|(query, _)| query))),
            (Self::Cancel { id }, format) => {
                let entry = queries.iter().find(|(query, _)| query.id == id);
                let (_, client) = entry.with_context(|| format!("query {id:?} is not running on any node of --url"))?;
                client.cancel_query(&id).await?;
                print_outcome(format, &Empty {}, "Cancelled the query.")
            }
        }
    }
}

/// Returns each query with a client of its coordinator. A node that does not answer is an error only if none does.
async fn list_queries(arguments: &ClientArguments) -> Result<Vec<(RunningQuery, Client)>> {
    let list_node_queries = async |url: &String| -> Result<Vec<_>> {
        let client = arguments.select_url(url).create_reader()?;
        let queries = client.list_queries().await.with_context(|| format!("cannot list the queries of {url}"))?;
        Ok(queries.into_iter().map(|query| (query, client.clone())).collect())
    };
    let mut outcomes = join_all(arguments.get_urls()?.iter().map(list_node_queries)).await;
    if outcomes.iter().all(Result::is_err) {
        return outcomes.swap_remove(0);
    }
    let mut queries = Vec::new();
    for outcome in outcomes {
        match outcome {
            Ok(node_queries) => queries.extend(node_queries),
            Err(error) => eprintln!("warning: {}", escape_text(&format!("{error:#}"))),
        }
    }
    queries.sort_by(|(left, _), (right, _)| right.elapsed_seconds.total_cmp(&left.elapsed_seconds));
    Ok(queries)
}

fn build_query_table<'a>(queries: impl Iterator<Item = &'a RunningQuery>) -> Table {
    let mut table = Table::default();
    table.add_number_columns(["seconds"]);
    table.add_text_columns(["id", "caller", "dataset", "query"]);
    for RunningQuery { id, dataset, caller, elapsed_seconds, query } in queries {
        let single_line = Vec::from_iter(query.split_whitespace()).join(" ");
        table.add_row(
            [&format!("{elapsed_seconds:.1}"), id, caller, dataset, &single_line].map(|text| escape_text(text)),
        );
    }
    table
}
