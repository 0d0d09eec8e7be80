//! `userseq consume`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;

use crate::connection::{ClientArguments, wait_until_visible};
use crate::inputs::InputArguments;
use crate::kafka::{Consumer, DeadLetterTopic, Subscription, create_client_config};
use crate::output::print_json;
use crate::signals::TerminationSignals;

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
    /// Read only these partitions [default: all, including those added later]
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    partitions: Vec<u32>,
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
        let mut consumer = Consumer {
            client: arguments.create_writer()?,
            dataset: self.dataset,
            source: self.source.unwrap_or_else(|| self.topic.clone()),
            options,
            dead_letter_topic: self.dead_letter_topic.map(|name| DeadLetterTopic::open(&config, name)).transpose()?,
            subscription: Subscription { config, topic: self.topic, partitions: self.partitions },
            stops_at_end: self.until_end,
            summary: Default::default(),
        };
        let mut signals = TerminationSignals::install()?;
        tokio::select! {
            outcome = consumer.run() => outcome?,
            () = signals.wait() => {}
        }
        if let Some(sequence) = consumer.summary.sequence {
            wait_until_visible(&consumer.client, sequence).await;
        }
        print_json(&consumer.summary)
    }
}
