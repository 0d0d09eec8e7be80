//! `userseq dataset`.

use anyhow::{Context, Result};
use clap::Subcommand;
use userseq_client::wire::{Dataset, DatasetDefinition, DatasetList, Empty, RenameRequest};
use userseq_model::{DatasetStatus, MICROS_PER_SECOND, PropertyType, format_duration};

use super::deletion::{DropArguments, TimeToLiveArguments};
use super::export::print_warning;
use super::parse_settings::ParsingArguments;
use crate::connection::ClientArguments;
use crate::declaration::DeclarationArguments;
use crate::output::{OutputFormat, print_json, print_outcome, print_text};
use crate::progress::start_spinner;
use crate::render::{Table, escape_text, format_count};

#[derive(Subcommand)]
pub enum DatasetCommand {
    /// List the datasets and their properties
    List,
    /// Create a dataset, add properties to it, or declare how it identifies rows without an event_id
    Put {
        /// The name of the dataset
        dataset: String,
        /// A property and its type: string, integer, decimal, boolean, or unknown until it has a value
        #[arg(value_name = "PROPERTY=TYPE", value_parser = parse_property)]
        properties: Vec<(String, PropertyType)>,
        /// The order of event types that share a timestamp. It is fixed when the dataset is created
        #[arg(long, value_name = "A,B,...", value_delimiter = ',')]
        event_order: Option<Vec<String>>,
        #[command(flatten)]
        declaration: DeclarationArguments,
    },
    /// Rename a property. Writes, native queries and tokens may still use its earlier names
    RenameProperty {
        /// The name of the dataset
        dataset: String,
        /// The current name of the property
        from: String,
        /// Its new name, which no other property may have had
        to: String,
        /// Rename it although SQL views may use the current name, and then fail until they are replaced
        #[arg(long)]
        ignore_views: bool,
    },
    /// Show or change how a dataset's input is parsed, and its column aliases
    Parsing(ParsingArguments),
    /// Count the live corrections that were dropped, and the ids that have several timestamps
    Status {
        /// The name of the dataset
        dataset: String,
        /// Check the ids of all events instead of a sample of about 10 million
        #[arg(long)]
        all_events: bool,
    },
    /// Fold a dataset's delta into its base now, instead of waiting for background compaction
    Compact {
        /// The name of the dataset
        dataset: String,
    },
    /// Delete events once they reach an age, or stop doing so
    TimeToLive(TimeToLiveArguments),
    /// Delete a dataset with all its events
    Drop(DropArguments),
}

fn parse_property(text: &str) -> Result<(String, PropertyType)> {
    let (name, type_name) = text.rsplit_once('=').context("expected PROPERTY=TYPE")?;
    Ok((name.to_owned(), serde_json::from_value(type_name.into())?))
}

impl DatasetCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::List => {
                let datasets = arguments.create_reader()?.list_datasets().await?;
                datasets.iter().filter_map(|dataset| dataset.identity_warning.as_deref()).for_each(print_warning);
                match arguments.format {
                    OutputFormat::Json => print_json(&DatasetList { datasets }),
                    OutputFormat::Table => print_text(build_property_table(&datasets)),
                }
            }
            Self::Put { dataset, properties, event_order, declaration } => {
                let definition = DatasetDefinition {
                    properties: properties.into_iter().collect(),
                    event_order,
                    identity: declaration.to_change(),
                    ..Default::default()
                };
                print_dataset(arguments.create_writer()?.put_dataset(&dataset, &definition).await?, arguments.format)
            }
            Self::RenameProperty { dataset, from, to, ignore_views } => {
                let request = RenameRequest { from, to, ignore_views };
                print_dataset(arguments.create_writer()?.rename_property(&dataset, &request).await?, arguments.format)
            }
            Self::TimeToLive(command) => command.run(arguments).await,
            Self::Parsing(command) => command.run(arguments).await,
            Self::Drop(command) => command.run(arguments).await,
            Self::Status { dataset, all_events } => {
                let spinner = start_spinner("Checking");
                let status = arguments.create_reader()?.get_dataset_status(&dataset, all_events).await?;
                drop(spinner);
                status.warnings.iter().for_each(|warning| print_warning(warning));
                match arguments.format {
                    OutputFormat::Json => print_json(&status),
                    OutputFormat::Table => print_text(build_status_table(&status)),
                }
            }
            Self::Compact { dataset } => {
                let spinner = start_spinner("Compacting");
                arguments.create_writer()?.compact(&dataset).await?;
                drop(spinner);
                print_outcome(arguments.format, &Empty {}, "Compacted the dataset.")
            }
        }
    }
}

fn print_dataset(dataset: Dataset, format: OutputFormat) -> Result<()> {
    match format {
        OutputFormat::Json => print_json(&dataset),
        OutputFormat::Table => print_text(build_property_table(&[dataset])),
    }
}

fn build_status_table(DatasetStatus { live_duplicates, repeated_ids, .. }: &DatasetStatus) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["rows", "count"]);
    for (label, count) in [
        ("dropped live duplicates", live_duplicates.row_count),
        ("  compared", live_duplicates.compared_count),
        ("  with other values", live_duplicates.correction_count),
        ("checked events", repeated_ids.checked_event_count),
        ("  with a repeated id", repeated_ids.event_count),
    ] {
        table.add_row([label.to_owned(), format_count(count)]);
    }
    table
}

fn build_property_table(datasets: &[Dataset]) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["dataset", "property", "type"]);
    for dataset in datasets {
        // Only the first row names the dataset.
        let mut name = escape_text(&dataset.name);
        if let Some(seconds) = dataset.time_to_live_seconds {
            name += &format!(" (time to live {})", format_duration(seconds.cast_signed() * MICROS_PER_SECOND));
        }
        if !dataset.identity.key.is_empty() {
            name += &format!(" (key {})", escape_text(&dataset.identity.key.get_names().join(", ")));
        }
        if dataset.identity.append {
            name += " (append)";
        }
        if dataset.properties.is_empty() {
            table.add_row([name.clone()]);
        }
        let schema = dataset.to_schema();
        for (property, property_type) in &dataset.properties {
            let label = match schema.get_stored_name(property) {
                stored_name if stored_name == property => escape_text(property),
                stored_name => escape_text(&format!("{property} (stored as {stored_name})")),
            };
            table.add_row([std::mem::take(&mut name), label, property_type.to_string()]);
        }
    }
    table
}
