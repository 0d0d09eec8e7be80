//! The variables of `SET` and `SHOW`.

use std::collections::BTreeMap;
use std::time::Duration;

use datafusion::arrow::array::timezone::Tz;
use userseq_model::{Error, Result, Sequence};

use crate::POSTGRES_VERSION;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
enum Kind {
    /// Clients set it, but it has no effect.
    Ignored,
    /// Only values that start with this are supported.
    Fixed(&'static str),
    TimeZone,
    Timeout,
    Sequence,
}

/// The name, the default and the kind of each variable.
const VARIABLES: [(&str, &str, Kind); 22] = [
    ("timezone", "UTC", Kind::TimeZone),
    ("statement_timeout", "60s", Kind::Timeout),
    ("snapshot", "", Kind::Sequence),
    ("min_snapshot", "", Kind::Sequence),
    ("application_name", "", Kind::Ignored),
    ("client_min_messages", "notice", Kind::Ignored),
    ("extra_float_digits", "1", Kind::Ignored),
    ("lock_timeout", "0", Kind::Ignored),
    ("idle_in_transaction_session_timeout", "0", Kind::Ignored),
    ("default_transaction_read_only", "off", Kind::Ignored),
    ("transaction_read_only", "off", Kind::Ignored),
    ("transaction_isolation", "read committed", Kind::Fixed("read")),
    ("bytea_output", "hex", Kind::Fixed("hex")),
    ("client_encoding", "UTF8", Kind::Fixed("utf")),
    ("server_encoding", "UTF8", Kind::Fixed("utf")),
    ("datestyle", "ISO, YMD", Kind::Fixed("iso")),
    ("intervalstyle", "postgres", Kind::Fixed("postgres")),
    ("integer_datetimes", "on", Kind::Fixed("on")),
    ("max_identifier_length", "256", Kind::Fixed("256")),
    ("search_path", "public", Kind::Fixed("public")),
    ("server_version", POSTGRES_VERSION, Kind::Fixed(POSTGRES_VERSION)),
    ("standard_conforming_strings", "on", Kind::Fixed("on")),
];

/// The valid values that differ from the defaults.
#[derive(Clone, Default)]
pub(super) struct Settings {
    values: BTreeMap<&'static str, String>,
    /// Those that the client gave when it connected.
    initial_values: BTreeMap<&'static str, String>,
    /// The `values` at the start of the open transaction.
    committed_values: Option<BTreeMap<&'static str, String>>,
}

impl Settings {
    pub fn get_value(&self, name: &str) -> Result<&str> {
        let (name, default, _) = find_variable(name)?;
        Ok(self.values.get(name).map_or(default, String::as_str))
    }

    /// Sets a value to which resets return.
    pub fn set_initial_value(&mut self, name: &str, value: &str) -> Result<()> {
        self.set_value(name, Some(value))?;
        self.initial_values.clone_from(&self.values);
        Ok(())
    }

    pub fn reset_values(&mut self) {
        self.values.clone_from(&self.initial_values);
    }

    /// Does nothing within a transaction.
    pub fn begin_transaction(&mut self) {
        self.committed_values.get_or_insert_with(|| self.values.clone());
    }

    pub fn commit_transaction(&mut self) {
        self.committed_values = None;
    }

    pub fn roll_back_transaction(&mut self) {
        if let Some(values) = self.committed_values.take() {
            self.values = values;
        }
    }

    /// `None` restores the initial value.
    pub fn set_value(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        let (name, default, kind) = find_variable(name)?;
        let mut value = value.or(self.initial_values.get(name).map(String::as_str)).unwrap_or(default);
        let zone = jiff::tz::TimeZone::get(value).ok().filter(|_| matches!(kind, Kind::TimeZone));
        value = zone.as_ref().and_then(|zone| zone.iana_name()).unwrap_or(value);
        let (is_valid, expected) = match kind {
            Kind::Ignored => (true, ""),
            Kind::Fixed(prefix) => (value.to_ascii_lowercase().starts_with(prefix), default),
            Kind::TimeZone => (zone.is_some() && value.parse::<Tz>().is_ok(), "a zone such as 'Europe/Paris'"),
            Kind::Timeout => (parse_timeout(value).is_some(), "milliseconds, or a duration such as '5min'"),
            Kind::Sequence => (value.is_empty() || value.parse::<u64>().is_ok(), "a sequence"),
        };
        if !is_valid {
            return Err(Error::invalid_request(format!("{name} cannot be {value:?}; expected {expected}")));
        }
        self.values.insert(name, value.to_owned());
        Ok(())
    }

    pub fn get_timeout(&self) -> Duration {
        self.values.get("statement_timeout").and_then(|value| parse_timeout(value)).unwrap_or(DEFAULT_TIMEOUT)
    }

    pub fn find_sequence(&self, name: &str) -> Option<Sequence> {
        self.values.get(name)?.parse().ok().map(Sequence)
    }
}

/// Returns whether `name` is a variable whose value changes what a statement does.
pub fn is_effective_variable(name: &str) -> bool {
    find_variable(name).is_ok_and(|(_, _, kind)| !matches!(kind, Kind::Ignored | Kind::Fixed(_)))
}

fn find_variable(name: &str) -> Result<(&'static str, &'static str, Kind)> {
    let name = match name.to_ascii_lowercase().as_str() {
        "time zone" => "timezone".to_owned(),
        "transaction isolation level" => "transaction_isolation".to_owned(),
        name => name.to_owned(),
    };
    let variable = VARIABLES.into_iter().find(|(known_name, ..)| *known_name == name);
    variable.ok_or_else(|| Error::invalid_request(format!("there is no variable {name:?}")))
}

/// Zero, which is no limit in PostgreSQL, is the maximum.
fn parse_timeout(text: &str) -> Option<Duration> {
    let parse_units = || text.parse::<jiff::SignedDuration>().ok()?.try_into().ok();
    let timeout = text.parse().ok().map(Duration::from_millis).or_else(parse_units)?;
    Some(if timeout.is_zero() { MAX_TIMEOUT } else { timeout.min(MAX_TIMEOUT) })
}
