//! `userseq demo`.

use std::io::{IsTerminal, stdout};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use console::style;
use serde_json::{Value, json};
use userseq_bench::load_history;
use userseq_client::wire::Commit;
use userseq_client::{Client, ClientOptions};
use userseq_formats::{Format, WriteOptions, encode_batches};
use userseq_generator::{Config, Generator};

use super::generate::parse_count;
use super::query::render_query;
use crate::connection::wait_until_visible;
use crate::local_cluster::{ClusterOptions, LocalCluster, find_free_ports};
use crate::output::print_text;
use crate::progress::start_bar;
use crate::render::format_count;
use crate::signals::TerminationSignals;

const DATASET: &str = "ads";
const NODE_COUNT: usize = 3;
/// The live batches that are acknowledged before the first query.
const INITIAL_BATCH_COUNT: u64 = 20;
const LIVE_BATCH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct DemoArguments {
    /// The number of events to load, such as 300e6
    #[arg(long = "events", value_name = "COUNT", default_value = "5e6", value_parser = parse_count)]
    event_count: u64,
    /// Keep the cluster and the live feed running after the analyses, until Ctrl-C. The default in a terminal
    #[arg(long)]
    keep_running: bool,
}

impl DemoArguments {
    pub async fn run(self) -> Result<()> {
        let generator = Arc::new(Generator::new(Config { event_count: self.event_count, ..Config::default() })?);
        let mut signals = TerminationSignals::install()?;
        let directory = tempfile::Builder::new().prefix("userseq-demo-").tempdir()?;
        let mut cluster =
            LocalCluster::spawn(directory.path(), &find_free_ports(NODE_COUNT)?, ClusterOptions::default())?;
        let outcome = tokio::select! {
            outcome = self.run_steps(&mut cluster, &generator) => outcome,
            () = signals.wait() => Ok(()),
        };
        cluster.stop().await;
        outcome
    }

    async fn run_steps(&self, cluster: &mut LocalCluster, generator: &Arc<Generator>) -> Result<()> {
        cluster.wait_until_ready().await?;
        let urls = cluster.list_urls();
        print_text(format!("Started {NODE_COUNT} nodes in three zones: {}\n", urls.join(", ")))?;
        let client = Client::new(&urls, &ClientOptions::default())?;

        let start_time = Instant::now();
        let commit = load_history(&client, DATASET, generator, &start_bar("Loading", 0)).await?;
        print_text(format!(
            "Loaded {} events of {} users with three replicas in {:.1} s\n",
            format_count(commit.event_count),
            format_count(generator.user_count()),
            start_time.elapsed().as_secs_f64()
        ))?;

        let (mut sequence, mut event_count) = (commit.sequence, 0);
        for index in 0..INITIAL_BATCH_COUNT {
            let commit = send_live_batch(&client, generator, index).await?;
            (sequence, event_count) = (commit.sequence, event_count + commit.event_count);
        }
        wait_until_visible(&client, sequence).await;
        let event_count = format_count(event_count);
        print_text(format!(
            "Sent {event_count} live events, some late or duplicated; more arrive during the queries\n"
        ))?;
        tokio::select! {
            outcome = feed_live_events(&client, generator) => outcome.context("the live feed failed"),
            outcome = self.print_analyses(&client, sequence, &urls) => outcome,
        }
    }

    async fn print_analyses(&self, client: &Client, min_snapshot: u64, urls: &[String]) -> Result<()> {
        for (title, mut query) in list_analyses() {
            let heading = format!("\n{}\n{}\n", style(title).bold().underlined(), style(&query).dim());
            query["min_snapshot"] = json!(min_snapshot);
            print_text(heading + &render_query(client, DATASET, &query.to_string(), false).await?)?;
        }
        if self.keep_running || stdout().is_terminal() {
            print_text(format!(
                "\nOpen the workbench at {}\n\n\
                 The cluster runs until Ctrl-C. In another terminal:\n\n  export USERSEQ_URL={}\n  \
                 userseq query {DATASET} '{{\"type\": \"count\", \"breakdown\": [\"event_type\"]}}'\n",
                style(&urls[0]).bold(),
                urls.join(",")
            ))?;
            std::future::pending::<()>().await;
        }
        print_text(
            "\nNext: `userseq demo --keep-running` for the workbench, or `userseq cluster start` for your own data.\n",
        )
    }
}

fn list_analyses() -> [(&'static str, Value); 4] {
    let [impression, click, page_view, purchase] =
        ["impression", "click", "page_view", "purchase"].map(|name| json!({"event": name}));
    [
        (
            "Funnel: who clicks and buys within 7 days of an impression?",
            json!({"type": "funnel", "steps": [impression, click, purchase], "window": "7d"}),
        ),
        (
            "Retention: who comes back in the weeks after their first purchase?",
            json!({"type": "retention", "start": purchase, "return": click, "interval": "week", "periods": 4}),
        ),
        (
            "Paths: which page leads to a purchase?",
            json!({"type": "paths", "anchor": purchase, "direction": "backward", "events": page_view,
                   "label": "page", "depth": 1, "limit": 5}),
        ),
        (
            "Attribution: which channels earn the revenue?",
            json!({"type": "attribution", "conversion": purchase, "value": "revenue", "touches": [click],
                   "models": ["last_touch", "time_decay"], "breakdown": ["channel"], "limit": 5}),
        ),
    ]
}

async fn send_live_batch(client: &Client, generator: &Generator, index: u64) -> Result<Commit> {
    let batch = generator.generate_live_batch(index);
    let body = encode_batches(&[batch], Format::Ndjson, &generator.schema(), WriteOptions::default())?;
    Ok(client.send_events(DATASET, Format::Ndjson.content_type(), body.into(), None).await?)
}

/// Returns only on an error.
async fn feed_live_events(client: &Client, generator: &Generator) -> Result<()> {
    for index in INITIAL_BATCH_COUNT.. {
        send_live_batch(client, generator, index).await?;
        tokio::time::sleep(LIVE_BATCH_INTERVAL).await;
    }
    Ok(())
}
