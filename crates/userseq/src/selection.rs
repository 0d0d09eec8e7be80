//! The options that select events by time and by a matcher.

use std::ops::Range;

use anyhow::{Context, Result};
use clap::Args;
use jiff::tz::TimeZone;
use userseq_backup::count_events;
use userseq_client::Client;
use userseq_client::wire::ExportFilter;
use userseq_model::{BoundRounding, EventSelection, Schema, TimeBound, Timestamp, build_range};

/// A time range and a matcher, each optional.
#[derive(Args)]
pub struct SelectionArguments {
    /// Only the events from this date or RFC 3339 time on
    #[arg(long, value_name = "TIME")]
    from: Option<String>,
    /// Only the events before this date or RFC 3339 time
    #[arg(long, value_name = "TIME")]
    to: Option<String>,
    /// The IANA time zone of --from and --to if they have no offset [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = TimeZone::get)]
    timezone: Option<TimeZone>,
    /// Only the events that pass this matcher, such as '{"event": "click"}'
    #[arg(long, value_name = "JSON")]
    events: Option<String>,
}

impl SelectionArguments {
    /// Returns whether any option restricts the events.
    pub fn is_present(&self) -> bool {
        self.from.is_some() || self.to.is_some() || self.events.is_some()
    }

    /// Validates the options for a dataset with `schema`.
    pub fn parse(&self, schema: &Schema, rounding: BoundRounding) -> Result<EventSelection> {
        let range = parse_range([("--from", &self.from), ("--to", &self.to)], self.timezone.as_ref(), rounding)?;
        Ok(EventSelection::new(range, self.events.as_deref(), schema)?)
    }
}

/// Parses the two `bounds` of a range, each given with the name of its option.
pub fn parse_range(
    bounds: [(&str, &Option<String>); 2],
    timezone: Option<&TimeZone>,
    rounding: BoundRounding,
) -> Result<Range<Timestamp>> {
    let [from, to] = bounds.map(|(option, text)| {
        let instant =
            text.as_deref().map(|text| TimeBound::parse(text, timezone.unwrap_or(&TimeZone::UTC))?.round(rounding));
        instant.transpose().with_context(|| format!("invalid {option}"))
    });
    Ok(build_range(from?, to?)?)
}

/// Counts the events of the newest snapshot that are in `selection`.
pub async fn count_selected_events(client: &Client, dataset: &str, selection: &EventSelection) -> Result<u64> {
    Ok(count_events(client, dataset, &ExportFilter::new(Some(selection), None), None).await?.0)
}
