//! The tables of times to convert and of frequencies.

use userseq_model::query::{Frequency, Funnel};
use userseq_model::{Amount, FrequencyRow, FunnelRow, Query};

use super::analyses::{create_group_table, format_group};
use super::marks::format_period;
use super::table::Table;
use super::text::{format_amount, format_bar, format_count, format_percentage};

/// One row for each bucket of each group and period in which somebody converts.
pub fn build_time_table(query: &Query, funnel: &Funnel, rows: &[FunnelRow]) -> Table {
    let mut table = create_group_table(query, funnel.interval.map(|_| "period"));
    table.add_number_columns(["mean"]);
    table.add_text_columns(["time to convert"]);
    table.add_number_columns(["users", "share"]);
    table.add_text_columns([""]);
    for row in rows {
        let Some(times) = &row.time_to_convert else { continue };
        let Some(mean_seconds) = times.mean_seconds else { continue };
        let mut group_cells = format_group(&row.group, format_period(row.period, row.open, row.partial));
        group_cells.push(format_seconds(mean_seconds));
        let user_counts: Vec<u64> = times.buckets.iter().map(|bucket| bucket.users).collect();
        let mut lower_bound = Amount::default();
        for bucket in &times.buckets {
            let label = match bucket.below_seconds {
                Some(bound) if lower_bound.0 > 0 => {
                    format!("{} to {}", format_seconds(lower_bound), format_seconds(bound))
                }
                Some(bound) => format!("< {}", format_seconds(bound)),
                None => format!(">= {}", format_seconds(lower_bound)),
            };
            lower_bound = bucket.below_seconds.unwrap_or_default();
            let cells = group_cells.iter_mut().map(std::mem::take).chain([label]);
            table.add_row(cells.chain(format_bucket(bucket.users, &user_counts)));
        }
    }
    table
}

/// The reach of each group, then one row for each frequency of each group.
pub fn build_frequency_tables(query: &Query, frequency: &Frequency, rows: &[FrequencyRow]) -> Vec<Table> {
    let [mut totals, mut buckets] = [(); 2].map(|()| create_group_table(query, None));
    totals.add_number_columns(["reach", "events", "mean frequency"]);
    buckets.add_number_columns(["frequency"]);
    buckets
        .add_number_columns(frequency.conversion.iter().flat_map(|_| ["exposures", "converters", "conversion rate"]));
    buckets.add_number_columns(["users", "share"]);
    buckets.add_text_columns([""]);
    for row in rows {
        let mut group_cells = format_group(&row.group, None);
        let mean = format_amount(row.events as f64 / row.reach.max(1) as f64);
        totals.add_row(group_cells.iter().cloned().chain([format_count(row.reach), format_count(row.events), mean]));
        for (index, (&user_count, exposure_count)) in row.users.iter().zip(row.count_exposures()).enumerate() {
            let mut cells: Vec<String> = group_cells.iter_mut().map(std::mem::take).collect();
            cells.push(format!("{}{}", index + 1, if index + 1 == row.users.len() { "+" } else { "" }));
            if let Some(&converter_count) = row.converters.as_ref().and_then(|converters| converters.get(index)) {
                cells.extend([
                    format_count(exposure_count),
                    format_count(converter_count),
                    format_percentage(converter_count as f64, exposure_count as f64),
                ]);
            }
            buckets.add_row(cells.into_iter().chain(format_bucket(user_count, &row.users)));
        }
    }
    vec![totals, buckets]
}

/// Returns the count, the share and the bar of one bucket of the histogram `user_counts`.
fn format_bucket(user_count: u64, user_counts: &[u64]) -> [String; 3] {
    let (total, largest) = (user_counts.iter().sum::<u64>(), user_counts.iter().copied().max().unwrap_or(0));
    [
        format_count(user_count),
        format_percentage(user_count as f64, total as f64),
        format_bar(user_count as f64, largest as f64),
    ]
}

/// Formats `seconds` in the largest unit that it reaches, with at most two decimal places.
fn format_seconds(seconds: Amount) -> String {
    const UNITS: [(f64, &str); 5] = [(86_400.0, "d"), (3_600.0, "h"), (60.0, "m"), (1.0, "s"), (1e-3, "ms")];
    let seconds = seconds.to_f64();
    let (length, unit) = UNITS.into_iter().find(|(length, _)| seconds >= *length).unwrap_or((1e-6, "us"));
    format!("{}{unit}", (seconds / length * 100.0).round() / 100.0)
}
