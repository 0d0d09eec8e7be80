//! The tables of counts, funnels, paths and attribution.

use userseq_model::query::{Attribution, AttributionModel, Count, CreditMeasure, Direction, Funnel, Paths, StepOrder};
use userseq_model::{AttributionRow, CountRow, Credit, FlowNodeKind, Flows, FunnelRow, Measure, PathRow, Query, Value};

use super::marks::{format_period, is_funnel_row_open, mark_open};
use super::matcher::describe_matcher;
use super::table::Table;
use super::text::{escape_text, format_amount, format_bar, format_count, format_percentage, group_digits};

/// Starts a table with one column for each breakdown property and, if `period_header` is given, one for the period.
pub fn create_group_table(query: &Query, period_header: Option<&str>) -> Table {
    let mut table = Table::default();
    table.add_text_columns(query.name_group_columns().iter().map(|name| escape_text(name)));
    table.add_text_columns(period_header);
    table
}

/// Returns the cells for the columns of [`create_group_table`].
pub fn format_group(group: &[Value], period: Option<String>) -> Vec<String> {
    let values = group.iter().map(|value| match value {
        Value::Null => "(null)".to_owned(),
        value => escape_text(&value.to_string()),
    });
    values.chain(period).collect()
}

/// One row for each group and period, with its share of the listed events.
pub fn build_count_table(query: &Query, count: &Count, rows: &[CountRow]) -> Table {
    let mut table = create_group_table(query, count.interval.map(|_| "period"));
    table.add_number_columns(["events", "users"]);
    table.add_number_columns(count.sum.iter().map(|field| format!("sum of {}", escape_text(&field.name))));
    for field in &count.measures {
        let names = Measure::AMOUNT_NAMES.map(|name| name.replace('_', " "));
        table.add_number_columns(names.map(|name| format!("{name} of {}", escape_text(&field.name))));
    }
    if rows.len() > 1 {
        table.add_number_columns(["of listed events"]);
        table.add_text_columns([""]);
    }
    let total = rows.iter().map(|row| row.events).sum::<u64>() as f64;
    let largest = rows.iter().map(|row| row.events).max().unwrap_or(0) as f64;
    for row in rows {
        let mut cells = format_group(&row.group, format_period(row.period, row.open, row.partial));
        cells.extend([row.events, row.users].map(format_count));
        cells.extend(row.sum.map(|sum| group_digits(&sum.to_string())));
        let amounts = row.measures.iter().flat_map(Measure::list_amounts);
        cells.extend(amounts.map(|amount| amount.map(|amount| group_digits(&amount.to_string())).unwrap_or_default()));
        if rows.len() > 1 {
            cells.extend([format_percentage(row.events as f64, total), format_bar(row.events as f64, largest)]);
        }
        table.add_row(cells);
    }
    table
}

/// One row for each step of each group and period.
pub fn build_funnel_table(query: &Query, funnel: &Funnel, rows: &[FunnelRow], has_open_window: bool) -> Table {
    let mut table = create_group_table(query, funnel.interval.map(|_| "period"));
    table.add_text_columns(["step"]);
    table.add_number_columns(["users", "of previous", "of first"]);
    table.add_text_columns([""]);
    for row in rows {
        let mut group_cells = format_group(&row.group, format_period(row.period, false, row.partial));
        let first_count = row.users.first().copied().unwrap_or(0) as f64;
        let mut previous_count = None;
        for (index, (step, &user_count)) in funnel.steps.iter().zip(&row.users).enumerate() {
            let reached = user_count as f64;
            let name = match funnel.order {
                StepOrder::Any => format!("any {} of {}", index + 1, funnel.steps.len()),
                _ => format!("{}. {}", index + 1, describe_matcher(step)),
            };
            let step_cells = [
                mark_open(name, is_funnel_row_open(row, has_open_window) && index > 0),
                format_count(user_count),
                previous_count
                    .replace(reached)
                    .map(|previous| format_percentage(reached, previous))
                    .unwrap_or_default(),
                format_percentage(reached, first_count),
                format_bar(reached, first_count),
            ];
            // Only the first step names the group.
            table.add_row(group_cells.iter_mut().map(std::mem::take).chain(step_cells));
        }
    }
    table
}

/// One row for each path. Arrows point from the earlier event to the later one.
pub fn build_paths_table(paths: &Paths, rows: &[PathRow], total_users: u64) -> Table {
    let mut table = Table::default();
    table.add_number_columns(["users", "share"]);
    table.add_text_columns(["", "path"]);
    let arrow = if paths.direction == Direction::Forward { " → " } else { " ← " };
    for row in rows {
        let user_count = row.users as f64;
        table.add_row([
            format_count(row.users),
            format_percentage(user_count, total_users as f64),
            format_bar(user_count, rows[0].users as f64),
            escape_text(&row.path.join(arrow)),
        ]);
    }
    table
}

/// One row for each node of each step.
pub fn build_flows_table(flows: &Flows, total_users: u64) -> Table {
    let mut table = Table::default();
    table.add_number_columns(["step", "users", "share"]);
    table.add_text_columns(["", "label"]);
    for node in &flows.nodes {
        let unlabeled_name = if node.kind == FlowNodeKind::End { "(end)" } else { "(other)" };
        table.add_row([
            node.step.to_string(),
            format_count(node.users),
            format_percentage(node.users as f64, total_users as f64),
            format_bar(node.users as f64, total_users as f64),
            escape_text(node.label.as_deref().unwrap_or(unlabeled_name)),
        ]);
    }
    table
}

/// One table for each model, with each group's share of the total of the measure that ranks the groups.
pub fn build_attribution_tables(
    query: &Query,
    attribution: &Attribution,
    rows: &[AttributionRow],
    total: &Credit,
) -> Vec<Table> {
    let measure = attribution.rank_by.unwrap_or(CreditMeasure::Conversions);
    let get_size =
        |row: &AttributionRow| Credit { conversions: row.conversions, value: row.value }.get_measure(measure);
    let build_table = |rows: &[AttributionRow]| {
        let mut table = Table::default();
        table.add_text_columns(["model"]);
        table.add_text_columns(query.name_group_columns().iter().map(|name| escape_text(name)));
        table.add_text_columns(attribution.interval.map(|_| "period"));
        table.add_number_columns(attribution.value.iter().map(|field| escape_text(&field.name)));
        table.add_number_columns([
            "conversions",
            if measure == CreditMeasure::Value { "share of value" } else { "share" },
        ]);
        table.add_text_columns([""]);
        let largest = rows.iter().map(get_size).max().unwrap_or_default();
        for row in rows {
            let size = get_size(row).to_f64();
            let mut cells = vec![get_model_name(row.model)];
            cells.extend(format_group(&row.group, format_period(row.period, row.open, row.partial)));
            cells.extend(attribution.value.iter().map(|_| format_amount(row.value.to_f64())));
            cells.extend([
                format_amount(row.conversions.to_f64()),
                format_percentage(size, total.get_measure(measure).to_f64()),
                format_bar(size, largest.to_f64()),
            ]);
            table.add_row(cells);
        }
        table
    };
    rows.chunk_by(|left, right| left.model == right.model).map(build_table).collect()
}

fn get_model_name(model: AttributionModel) -> String {
    serde_json::json!(model).as_str().expect("a model serializes as its name").to_owned()
}

/// States the totals of an attribution in one sentence.
pub fn describe_conversions(attribution: &Attribution, total: &Credit, unattributed: &Credit) -> String {
    let [total, unattributed] = [total, unattributed].map(|credit| {
        let count = group_digits(&credit.conversions.to_string());
        match attribution.value {
            Some(_) => format!("{count} worth {}", format_amount(credit.value.to_f64())),
            None => count,
        }
    });
    format!("Conversions: {total}. Without a touch: {unattributed}.")
}
