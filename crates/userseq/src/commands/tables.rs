//! `userseq table` and `userseq audience`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use userseq_client::wire::{LoadRequest, TableCommit, TableDefinition, TableList, TableSelection};
use userseq_formats::{ReadOptions, open_inputs};
use userseq_loader::Loader;
use userseq_model::{ROW_KEY, USER_KEY};

use super::deletion::Confirmation;
use super::export::print_warning;
use super::query::read_query;
use crate::connection::{ClientArguments, wait_until_visible};
use crate::download::{find_file_format, save_download};
use crate::inputs::{InputArguments, infer_schema};
use crate::output::{OutputFormat, print_json, print_text};
use crate::progress::start_spinner;
use crate::render::{Table, escape_text, format_count};
use crate::upload::{ConflictArguments, FileArguments, complete_load};

#[derive(Subcommand)]
pub enum TableCommand {
    /// Create or replace a table, whose columns queries can then use as NAME.COLUMN
    Put {
        #[command(flatten)]
        upload: Box<UploadArguments>,
        /// The key column: a property of the dataset, or user_id for the attributes of users. Without one, only SQL
        /// reads the table
        #[arg(long, value_name = "COLUMN")]
        key: Option<String>,
    },
    #[command(flatten)]
    Shared(SharedCommand),
}

#[derive(Subcommand)]
pub enum AudienceCommand {
    /// Create or replace an audience with all users of a query of the type users, or of the sample of any query
    Save {
        #[command(flatten)]
        table: TableName,
        /// A file with the query as JSON, - for standard input, or the JSON itself
        query: PathBuf,
        #[command(flatten)]
        ownership: OwnerArguments,
    },
    /// Create or replace an audience with the column user_id of files
    Import(UploadArguments),
    #[command(flatten)]
    Shared(SharedCommand),
}

/// An audience is a table, so these apply to both.
#[derive(Subcommand)]
pub enum SharedCommand {
    /// List the tables and audiences of a dataset, with the number of their rows
    List {
        /// The name of the dataset
        dataset: String,
        /// List only those that belong to the tokens with this name
        #[arg(long, value_name = "NAME")]
        owner: Option<String>,
    },
    /// Write all rows to a file
    Export {
        #[command(flatten)]
        table: TableName,
        /// A .csv, .ndjson, .parquet or .arrow file, or - for CSV on standard output
        file: PathBuf,
    },
    /// Remove one, with its rows
    Drop {
        #[command(flatten)]
        table: TableName,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

#[derive(Args)]
pub struct TableName {
    /// The name of the dataset
    dataset: String,
    /// The name of the table or audience
    name: String,
}

#[derive(Args)]
pub struct OwnerArguments {
    /// Replace it whoever owns it, and give it to the tokens with this name, or with '' to all writers. It needs the role
    /// write
    #[arg(long, value_name = "NAME")]
    owner: Option<String>,
}

#[derive(Args)]
pub struct UploadArguments {
    #[command(flatten)]
    table: TableName,
    #[command(flatten)]
    ownership: OwnerArguments,
    #[command(flatten)]
    source: FileArguments,
    #[command(flatten)]
    conflicts: ConflictArguments,
    #[command(flatten)]
    input: InputArguments,
}

impl TableCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::Put { upload, key } => upload.put_table(&key.unwrap_or_default(), true, arguments).await,
            Self::Shared(command) => command.run(arguments).await,
        }
    }
}

impl AudienceCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::Save { table: TableName { dataset, name }, query, ownership } => {
                let (client, spinner) = (arguments.create_writer()?, start_spinner("Saving"));
                let commit =
                    client.save_audience(&dataset, &name, ownership.owner.as_deref(), &read_query(&query)?).await?;
                drop(spinner);
                commit.warning.as_deref().inspect(|warning| print_warning(warning));
                wait_until_visible(&client, commit.sequence).await;
                print_json(&commit)
            }
            Self::Import(upload) => {
                let TableName { dataset, name } = &upload.table;
                if let Some(table) = arguments.create_writer()?.find_table(dataset, name).await? {
                    table.to_definition().check_audience()?;
                }
                upload.put_table(USER_KEY, false, arguments).await
            }
            Self::Shared(command) => command.run(arguments).await,
        }
    }
}

impl SharedCommand {
    async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::List { dataset, owner } => {
                let selection = TableSelection { owner, ..TableSelection::default() };
                let list = arguments.create_reader()?.select_tables(&dataset, &selection).await?;
                match arguments.format {
                    OutputFormat::Json => print_json(&list),
                    OutputFormat::Table => print_text(describe_tables(&list)),
                }
            }
            Self::Export { table: TableName { dataset, name }, file } => {
                let format = find_file_format(&file)?.extension();
                let client = arguments.create_reader()?;
                if let Some(warning) = client.find_table(&dataset, &name).await?.and_then(|table| table.warning) {
                    print_warning(&warning);
                }
                save_download(client.export_table(&dataset, &name, format).await?, &file).await
            }
            Self::Drop { table: TableName { dataset, name }, confirmation } => {
                confirmation.confirm(&format!("the table {name:?}"), &dataset)?;
                let client = arguments.create_writer()?;
                let commit = client.drop_table(&dataset, &name).await?;
                wait_until_visible(&client, commit.sequence).await;
                print_json(&commit)
            }
        }
    }
}

impl UploadArguments {
    /// Unless `keeps_columns`, only the column `key` is read. If `key` is empty, the table is standalone.
    async fn put_table(self, key: &str, keeps_columns: bool, arguments: &ClientArguments) -> Result<()> {
        let (client, TableName { dataset, name }) = (arguments.create_writer()?, &self.table);
        let options = ReadOptions { drops_properties: !keeps_columns, ..self.input.create_read_options()? }
            .adapt_to_table(key, &client.get_dataset(dataset).await?.to_schema());
        let inputs = open_inputs(&self.source.files, &options)?;
        let schema = infer_schema(&inputs)?;
        let (key, (schema, part)) = match key {
            "" => (ROW_KEY, self.source.read_standalone_table(inputs, schema, &options).await?),
            _ => (key, (schema.clone(), self.source.read_part(inputs, &schema).await?)),
        };
        let table = TableDefinition {
            owner: self.ownership.owner.clone(),
            ..TableDefinition::new(name, key, &schema.properties)
        };
        let request = LoadRequest { table: Some(table), ..LoadRequest::default() };
        let loader = Loader {
            client: &client,
            dataset,
            load_id: client.begin_load_with(dataset, None, &request).await?.load_id,
        };
        let upload = part.upload(&loader, 0, None, || self.input.report_rejected_rows(&options));
        let upload = async { Ok(upload.await?.rounded_value_count) };
        let commit = complete_load(&loader, self.conflicts.into(), false, upload).await?.outcome;
        wait_until_visible(&client, commit.sequence).await;
        print_json(&TableCommit::from(commit))
    }
}

fn describe_tables(list: &TableList) -> Table {
    let mut output = Table::default();
    output.add_text_columns(["name", "key"]);
    output.add_number_columns(["rows"]);
    output.add_text_columns(["columns", "owner"]);
    for table in &list.tables {
        table.warning.as_deref().inspect(|warning| print_warning(warning));
        let columns = Vec::from_iter(table.columns.iter().map(|(name, column_type)| format!("{name} ({column_type})")));
        output.add_row([
            table.name.clone(),
            escape_text(&table.key),
            format_count(table.row_count),
            escape_text(&columns.join(", ")),
            escape_text(table.owner.as_deref().unwrap_or_default()),
        ]);
    }
    output
}
