//! The result of a SQL statement.

use console::style;
use serde_json::value::RawValue;
use userseq_client::wire::{SqlRead, SqlResponse};

use super::render_warnings;
use super::table::Table;
use super::text::escape_text;

const NUMBER_TYPE_PREFIXES: [&str; 4] = ["Int", "UInt", "Float", "Decimal"];

pub fn render_sql_response(response: &SqlResponse) -> serde_json::Result<String> {
    if response.columns.is_empty() {
        return Ok(format!("{}\n", response.command));
    }
    let mut table = Table::default();
    for column in &response.columns {
        match NUMBER_TYPE_PREFIXES.iter().any(|prefix| column.type_name.starts_with(prefix)) {
            true => table.add_number_columns([escape_text(&column.name)]),
            false => table.add_text_columns([escape_text(&column.name)]),
        }
    }
    let format_cell = |json: &RawValue| match serde_json::from_str::<Option<String>>(json.get()) {
        Ok(text) => escape_text(&text.unwrap_or_default()),
        Err(_) => escape_text(json.get()),
    };
    for row in &response.rows {
        table.add_row(serde_json::from_str::<Vec<&RawValue>>(row.get())?.into_iter().map(format_cell));
    }
    let Some(SqlRead { snapshot, watermark, lag_seconds, warnings, .. }) = &response.read else {
        return Ok(table.to_string());
    };
    let footer = format!("snapshot {snapshot}, watermark {watermark} (lag {lag_seconds:.1} s)");
    Ok(format!("{table}{}{}\n", render_warnings(warnings), style(footer).dim()))
}
