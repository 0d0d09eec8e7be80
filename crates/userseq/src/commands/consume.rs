//! `userseq consume`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::future::OptionFuture;
use tokio::net::TcpListener;

use crate::connection::{ClientArguments, wait_until_visible};
use crate::inputs::{InputArguments, count_cores};
use crate::kafka::{Consumer, DeadLetterTopic, Topic, create_client_config, serve_metrics};
use crate::output::print_json;
use crate::signals::TerminationSignals;

/// Each has its own connections to the brokers, and up to about 150 MB of messages.
const MAX_DEFAULT_WORKER_COUNT: usize = 8;

#[derive(Args)]
pub struct ConsumeArguments {
    /// The name of an existing dataset
    dataset: String,
    /// The Kafka brokers
    #[arg(long, value_name = "HOST:PORT,...")]
    brokers: String,
    /// The topic. Each message is one event, as a JSON object
    #[arg(long)]
    topic: String,
    /// Read only these partitions, and their share of those added later [default: all]
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    partitions: Vec<u32>,
    /// The number of partitions that are read, parsed and committed at a time [default: the cores, up to 8]
    #[arg(long, value_name = "T")]
    threads: Option<NonZeroUsize>,
    /// Serve the lag of each partition at /metrics on this address, without TLS or a token
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
    /// The name under which the dataset stores the offsets. A new name starts at the beginning [default: the topic]
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
    /// Copy invalid messages to this topic and continue, instead of failing
    #[arg(long, value_name = "TOPIC")]
    dead_letter_topic: Option<String>,
    /// librdkafka properties, such as credentials, as one NAME=VALUE per line
    #[arg(long, value_name = "FILE")]
    kafka_config: Option<PathBuf>,
    /// Exit once every partition has been read to its end
    #[arg(long)]
    until_end: bool,
    #[command(flatten)]
    input: InputArguments,
}

impl ConsumeArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        ensure!(!self.input.has_rejected_rows(), "--rejected-rows applies to files; use --dead-letter-topic");
        let options = self.input.create_read_options()?;
        ensure!(options.header.is_none(), "--header applies to CSV files, and messages are JSON");
        ensure!(self.dead_letter_topic.as_ref() != Some(&self.topic), "--dead-letter-topic must differ from --topic");
        let config = create_client_config(&self.brokers, self.kafka_config.as_deref())?;
        let consumer = Arc::new(Consumer {
            client: arguments.create_writer()?,
            dataset: self.dataset,
            source: self.source.unwrap_or_else(|| self.topic.clone()),
            options,
            dead_letter_topic: self.dead_letter_topic.map(|name| DeadLetterTopic::open(&config, name)).transpose()?,
            topic: Topic { config, name: self.topic },
            partitions: self.partitions.into_iter().collect(),
            worker_count: self.threads.map_or_else(|| count_cores().min(MAX_DEFAULT_WORKER_COUNT), usize::from),
            stops_at_end: self.until_end,
            summary: Default::default(),
        });
        let listener = OptionFuture::from(self.metrics_listen.map(TcpListener::bind)).await.transpose();
        let listener = listener.context("cannot listen on --metrics-listen")?;
        let metrics_server = OptionFuture::from(listener.map(|listener| serve_metrics(consumer.clone(), listener)));
        let mut signals = TerminationSignals::install()?;
        tokio::select! {
            outcome = consumer.run() => outcome?,
            Some(outcome) = metrics_server => outcome?,
            () = signals.wait() => ensure!(!self.until_end, "interrupted by a signal before the end of the topic"),
        }
        let summary = consumer.summary.lock().clone();
        if let Some(sequence) = summary.sequence {
            wait_until_visible(&consumer.client, sequence).await;
        }
        print_json(&summary)
    }
}
