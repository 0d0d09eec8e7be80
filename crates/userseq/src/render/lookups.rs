//! The tables of users and of one user's events.

use userseq_model::{TimelineRow, UserRow};

use super::table::Table;
use super::text::{escape_text, format_count};

pub fn build_users_table(rows: &[UserRow]) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["user_id"]);
    table.add_number_columns(rows.first().and_then(|row| row.events).map(|_| "events"));
    for row in rows {
        table.add_row([escape_text(&row.user_id)].into_iter().chain(row.events.map(format_count)));
    }
    table
}

pub fn build_timeline_table(rows: &[TimelineRow]) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["timestamp", "event_type", "event_id", "properties"]);
    for row in rows {
        let properties: Vec<String> = row.properties.iter().map(|(name, value)| format!("{name}={value}")).collect();
        let cells = [&row.timestamp, &row.event_type, row.event_id.as_deref().unwrap_or(""), &properties.join(" ")];
        table.add_row(cells.map(escape_text));
    }
    table
}
