//! `userseq status`.

use anyhow::Result;
use bytesize::ByteSize;
use userseq_client::Client;
use userseq_client::wire::{ClusterStatus, Loss, NodeStatus};

use crate::output::{OutputFormat, print_json, print_text};
use crate::render::{Table, escape_text, format_count};

pub async fn print_status(client: &Client, format: OutputFormat) -> Result<()> {
    let mut cluster = client.get_cluster().await?;
    cluster.nodes.sort_by(|left, right| left.url.cmp(&right.url));
    match format {
        OutputFormat::Json => print_json(&cluster),
        OutputFormat::Table => print_text(render_status(&cluster)),
    }
}

/// Names `node` by its id if it is down and shares its URL, which `remove-node` resolves to the member that has it now.
pub(super) fn format_displaced_name(cluster: &ClusterStatus, node: &NodeStatus) -> Option<String> {
    let is_displaced = node.state == "down" && cluster.nodes.iter().any(|it| it.url == node.url && it.id != node.id);
    is_displaced.then(|| format!("{} (was {})", node.id, node.url))
}

fn render_status(cluster: &ClusterStatus) -> String {
    let mut table = Table::default();
    table.add_text_columns(["node", "zone", "state", "voter"]);
    table.add_number_columns(["partitions", "events", "disk"]);
    for node in &cluster.nodes {
        let name = format_displaced_name(cluster, node).unwrap_or_else(|| node.url.clone());
        let state = if node.is_unresponsive && node.state == "up" { "unresponsive" } else { &node.state };
        let texts = [name.as_str(), &node.zone, state, if node.voter { "yes" } else { "no" }].map(escape_text);
        let sizes = match node.is_unresponsive {
            true => ["-"; 2].map(str::to_owned),
            false => [format_count(node.event_count), ByteSize(node.disk_bytes).to_string()],
        };
        table.add_row(texts.into_iter().chain([format_count(node.partition_count)]).chain(sizes));
    }
    format!(
        "{table}\n{} partitions, {} under-replicated, {} unavailable\nsnapshot {}, watermark {} (lag {:.1} s)\ncluster id {}\n{}",
        cluster.partition_count,
        cluster.under_replicated_partitions,
        cluster.unavailable_partitions,
        cluster.snapshot,
        escape_text(&cluster.watermark),
        cluster.lag_seconds,
        escape_text(&cluster.cluster_id),
        cluster.losses.iter().map(render_loss).collect::<String>(),
    )
}

fn render_loss(loss: &Loss) -> String {
    let commits = match (&loss.commits, loss.interval) {
        (Some(sequences), _) => format!("the commits {sequences:?}"),
        (None, Some([after, through])) if after < through => format!("the commits {} to {through}", after + 1),
        (None, Some([after, _])) => format!("some commits after {after}, in a quorum override"),
        (None, None) => format!("all commits before {}", loss.sequence),
    };
    let (dataset, range) = (escape_text(&loss.dataset), escape_text(&loss.range));
    format!("LOST from {dataset}: {commits}, for {:.2}% of the users (hashes {range})\n", 100.0 * loss.user_share)
}
