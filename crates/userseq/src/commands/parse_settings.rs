//! `userseq dataset parsing`.

use anyhow::{Context, Result};
use clap::Args;
use serde_json::{Value, json};

use crate::connection::ClientArguments;
use crate::output::{OutputFormat, print_json, print_text};
use crate::render::{Table, escape_text};

const EXAMPLES: &str = "Settings:
  decimal_separator=point|comma      date_order=dmy|mdy             timestamp_rounding=round|truncate
  float_labels.COLUMN=integer|text   date_labels.COLUMN=date|text   zero_padding.COLUMN=allow|refuse
  id_spelling.COLUMN=float|text      aliases.COLUMN=PROPERTY

Example:
  userseq dataset parsing ads date_order=dmy 'aliases.Cost ($)=cost' float_labels.version=";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct ParsingArguments {
    /// The name of the dataset
    dataset: String,
    /// A setting to change for later writes, or to remove if VALUE is empty
    #[arg(value_name = "SETTING=VALUE", value_parser = parse_assignment)]
    assignments: Vec<(String, String)>,
    /// Change a setting although live rows without an id would then count twice if they were sent again
    #[arg(long)]
    allow_reread: bool,
}

fn parse_assignment(text: &str) -> Result<(String, String)> {
    let (setting, value) = text.rsplit_once('=').context("expected SETTING=VALUE")?;
    Ok((setting.to_owned(), value.to_owned()))
}

impl ParsingArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let settings = match self.assignments.is_empty() {
            true => arguments.create_reader()?.get_dataset(&self.dataset).await?.parsing,
            false => {
                arguments
                    .create_writer()?
                    .patch_parse_settings(&self.dataset, &self.build_patch()?, self.allow_reread)
                    .await?
            }
        };
        match arguments.format {
            OutputFormat::Json => print_json(&settings),
            OutputFormat::Table => print_text(build_table(&json!(settings))),
        }
    }

    fn build_patch(&self) -> Result<Value> {
        let mut patch = serde_json::Map::new();
        for (setting, value) in &self.assignments {
            let value = json!(Some(value).filter(|value| !value.is_empty()));
            match setting.split_once('.') {
                None => patch.insert(setting.clone(), value),
                Some((name, column)) => {
                    let columns = patch.entry(name).or_insert_with(|| json!({})).as_object_mut();
                    columns
                        .with_context(|| format!("{name} is given with and without a column"))?
                        .insert(column.into(), value)
                }
            };
        }
        Ok(patch.into())
    }
}

fn build_table(settings: &Value) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["setting", "value"]);
    let mut add_row =
        |setting: &str, value: &Value| table.add_row([setting, value.as_str().unwrap_or("(not set)")].map(escape_text));
    for (name, value) in settings.as_object().into_iter().flatten() {
        match value.as_object() {
            Some(columns) => columns.iter().for_each(|(column, value)| add_row(&format!("{name}.{column}"), value)),
            None => add_row(name, value),
        }
    }
    table
}
