//! Probes that must succeed: that work continues, and that in the end the data is exactly what was acknowledged.

use std::time::Duration;

use anyhow::Result;
use userseq_client::wire::ExportFilter;
use userseq_client::{Client, ClientError};
use userseq_formats::{Format, read_body};
use userseq_model::{EventBatch, QueryResponse, format_timestamp};
use userseq_testkit::history::Export;

use crate::reader::create_audit_query;
use crate::record::{Operation, get_wall_time};
use crate::session::{Dataset, Node, Session};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl Session {
    /// Queries `node` until a response satisfies `is_expected`.
    pub async fn wait_for_response(
        &self,
        dataset_index: usize,
        node: &Node,
        is_expected: impl Fn(&QueryResponse) -> bool,
    ) -> Result<()> {
        while !self
            .run_query(dataset_index, node, create_audit_query())
            .await?
            .is_ok_and(|response| is_expected(&response))
        {
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until the watermark of `node` has passed the present in every dataset.
    pub async fn wait_until_current(&self, node: &Node) -> Result<()> {
        let now = get_wall_time();
        for dataset_index in 0..self.datasets.len() {
            self.wait_for_response(dataset_index, node, |response| response.watermark > now).await?;
        }
        Ok(())
    }

    /// Commits a live batch and a bulk load, and waits until each of `nodes` shows both.
    pub async fn wait_for_progress(&self, nodes: &[Node]) -> Result<()> {
        let dataset_index = self.pick_dataset();
        let (live_sequence, bulk_sequence) =
            tokio::try_join!(self.write_live_batch(dataset_index), self.commit_bulk_load(dataset_index))?;
        for node in nodes {
            self.wait_for_response(dataset_index, node, |response| {
                response.snapshot >= live_sequence.max(bulk_sequence)
            })
            .await?;
        }
        Ok(())
    }

    /// With no write in flight, checks that the watermark of every node passes the present, so that its answers cover
    /// every acknowledged write.
    pub async fn audit_nodes(&self) -> Result<()> {
        for node in self.list_nodes() {
            self.wait_until_current(&node).await?;
        }
        Ok(())
    }

    /// Records an export of the newest snapshot.
    pub async fn record_export(&self, dataset_index: usize) -> Result<()> {
        self.record_export_through(dataset_index, None).await
    }

    /// Like [`Self::record_export`], but only through `node` if it is given. A node exports its own replicas.
    pub async fn record_export_through(&self, dataset_index: usize, node: Option<&Node>) -> Result<()> {
        let dataset = &self.datasets[dataset_index];
        // Earlier releases cannot export the occurrence numbers.
        let has_generated_ids = !self.is_earlier_release();
        let download =
            |client| download_export(node.map_or(client, |node| node.client.clone()), &dataset.name, has_generated_ids);
        let (snapshot, bytes) = self.retry_request(Operation::Export, download).await?;
        let source = format!("an export at {}", format_timestamp(get_wall_time()));
        let export = Export {
            has_generated_ids,
            source,
            snapshot,
            batches: decode_export(bytes, dataset)?,
            answers: Vec::new(),
        };
        self.record.lock().histories[dataset_index].exports.push(export);
        Ok(())
    }
}

pub fn decode_export(bytes: Vec<u8>, dataset: &Dataset) -> Result<Vec<EventBatch>> {
    Ok(read_body(bytes.into(), Format::Parquet, &dataset.domain.schema)?.batches)
}

/// Returns the newest snapshot and its Parquet file.
pub async fn download_export(
    client: Client,
    dataset: &str,
    has_generated_ids: bool,
) -> Result<(u64, Vec<u8>), ClientError> {
    let filter = if has_generated_ids { ExportFilter::with_generated_ids() } else { ExportFilter::default() };
    let (mut export, mut bytes) = (client.export_with_filter(dataset, None, &filter).await?, Vec::new());
    while let Some(chunk) = export.read_chunk().await? {
        bytes.extend_from_slice(&chunk);
    }
    Ok((export.snapshot, bytes))
}
